// Ordered, verified, atomic publication of complete payloads: to the archive, or to an orbital node's inbox.
#pragma once

#include "config/cluster_config.h"
#include "core/random.h"
#include "manifest/manifest.h"
#include "store/custody_store.h"

namespace obt {

class Archive;

// A decision that is durable in the write-once log. A visible outcome's object is exposed and durable.
struct PublicationOutcome {
  Manifest manifest;
  TransferState state = TransferState::kVisible;  // kVisible or kAbandoned.
  std::uint64_t sequence = 0;                     // 0 if abandoned before its predecessors were decided.
  std::string path;                               // Absolute path or s3:// URL; empty if abandoned.
  WallTime time;
};

// Callbacks may call the Publisher, and never run from within one of its methods.
class PublisherClient {
 public:
  virtual ~PublisherClient() = default;
  // Reports decisions of every gateway, at least once each. The publisher then forgets the transfer. Its log
  // position is stored in the same commit as the records that this callback writes.
  virtual void handle_outcome(const PublicationOutcome& outcome) = 0;
  // Whether handle_outcome() has reported `id`, in this or an earlier process.
  virtual bool has_outcome(const TransferId& id) const = 0;
  // Archive only: how many outcomes it keeps. Older decisions in the logs may go unreported.
  virtual std::size_t get_history_capacity() const { return 0; }
  // Whether this process is the one that should finish the interrupted batches of the node's log.
  virtual bool is_owner(NodeId /*orbital_node*/) const { return true; }
  // Stored bytes or the hash chain failed verification. The client releases and refetches these ranges.
  virtual void handle_corrupt_ranges(const TransferId& id, const IntervalSet& ranges) = 0;
  // The verified payload cannot be published (an invalid tar or zstd stream). It blocks until abandoned.
  virtual void handle_failure(const TransferId& id, const std::string& reason) = 0;
  virtual void handle_local_copy_mismatch(const TransferId& id) = 0;
  // Archive only. Before a manifest with is_first_since_boot is published, the client passes the older
  // manifests that stations hold to add_manifest(), then calls back. is_fork_evident: the log or the pending
  // manifests already show another branch of the stream.
  virtual void collect_manifests(const Manifest& manifest, bool is_fork_evident,
                                 std::function<void()> callback) = 0;
  // Archive only, for a transfer that does not descend from visible_id, the last visible file of its stream.
  // Returns whether it is proven to be newer. Otherwise it waits, and add_manifest() repeats this call, which
  // must not call the Publisher.
  virtual bool verify_order(const TransferId& id, const TransferId& visible_id) { return id > visible_id; }
};

// Call it on the loop's thread only. It retries object store errors without limit. It keeps pending
// transfers in memory only: the client repeats its calls after a restart.
//
// A transfer is published once all its transitive predecessors are decided. Of several such transfers in one
// stream (a fork), the orphaned ones go first, then the lowest id, and the others wait.
class Publisher {
 public:
  virtual ~Publisher() = default;
  // Adds or updates a pending transfer. A manifest without content only holds its position in the stream.
  virtual void add_manifest(const Manifest& manifest) = 0;
  // Inbox only: takes a refused transfer out of its stream. It uses no sequence number. The client calls
  // add_manifest() with the new predecessor of its successor.
  virtual void remove_manifest(const TransferId& id) = 0;
  virtual void notify_progress(const TransferId& id) = 0;  // The store's durable ranges grew.
  virtual void mark_orphaned(const TransferId& id) = 0;    // Its orbital node no longer knows it.
  // Competes with publication, and is decided without waiting for predecessors.
  virtual void request_abandonment(const TransferId& id) = 0;
  // Publishes `id` from the complete payload of pending transfer source_id, which has equal content.
  virtual void supply_from_payload(const TransferId& id, const TransferId& source_id) = 0;
  // Inbox only: publishes a verified copy of `path` instead of a payload.
  virtual void supply_from_file(const TransferId& id, const Path& path) = 0;
  // Reads what other gateways logged for the node. It finishes an interrupted publication soon afterwards.
  virtual void refresh_outcomes(NodeId orbital_node, std::function<void()> callback) = 0;
  // The undecided transfer that `id` directly waits for. Its manifest may be unknown. Constant time.
  virtual std::optional<TransferId> find_blocker(const TransferId& id) const = 0;
  virtual bool has_read_logs() const = 0;  // Whether every decision from before its creation is reported.
};

struct PublisherEnvironment {
  const ClusterConfig& cluster;
  NodeId self;
  EventLoop& loop;
  RandomSource& random;
  FileSystem& file_system;  // Holds the node's data directory.
  CustodyStore& store;
};

std::unique_ptr<Publisher> create_archive_publisher(const PublisherEnvironment& environment, Archive& archive,
                                                    PublisherClient& client);
std::unique_ptr<Publisher> create_inbox_publisher(const PublisherEnvironment& environment,
                                                  PublisherClient& client);

}  // namespace obt
