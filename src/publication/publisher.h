// Ordered, verified, atomic publication of complete payloads: to the archive, or to an orbital node's inbox.
#pragma once

#include "config/cluster_config.h"
#include "core/random.h"
#include "order/lineage.h"
#include "order/stream_cursor.h"
#include "store/custody_store.h"

namespace obt {

class Archive;

// A decision that is durable in the write-once log. Its object, if it has one, is exposed and durable.
struct PublicationOutcome {
  Manifest manifest;  // Its orbital_node may be an id that node_name no longer has.
  TransferState state = TransferState::kVisible;  // kVisible, kAbandoned or kRecovered.
  std::uint64_t sequence = 0;  // 0 if recovered, or abandoned before its predecessors were decided.
  std::string path;            // Absolute path or s3:// URL; empty if abandoned.
  WallTime time;
  std::string node_name;
  bool is_order_unproven = false;
  bool is_missing = false;  // The store has lost its object: see Publisher::restate_outcomes().
};

// Which silent ground nodes a survey waits for.
enum class SurveyScope { kReachableNodes, kUnrecordedPasses, kAllNodes };

struct SurveyRequest {
  NodeId orbital_node = kNoNode;
  SurveyScope scope = SurveyScope::kAllNodes;
  std::vector<ChainHeader> headers;  // Of the undecided chains.
  std::function<void(bool have_all_answered)> callback;
};

// Callbacks never run from within a method of the Publisher. Those that are not const may call it.
class PublisherClient {
 public:
  virtual ~PublisherClient() = default;
  // Reports decisions of every gateway, at least once each. The publisher then forgets the transfer. Its log
  // position is stored in the same commit as the records that this callback writes.
  virtual void handle_outcome(const PublicationOutcome& outcome) = 0;
  // Whether handle_outcome() has reported `id`, in this or an earlier process.
  virtual bool has_outcome(const TransferId& id) const = 0;
  // Stored bytes or the hash chain failed verification. The client releases and refetches these ranges.
  virtual void handle_corrupt_ranges(const TransferId& id, const IntervalSet& ranges) = 0;
  // The verified payload cannot be published (an invalid tar or zstd stream). It blocks until abandoned.
  virtual void handle_failure(const TransferId& id, const std::string& reason) = 0;
  virtual void handle_local_copy_mismatch(const TransferId& id) = 0;
  // The store lacks the base of this delta. The call is repeated every few seconds until it has the base.
  virtual void handle_missing_base(const TransferId& /*id*/) {}
  // The staging of `id`, or without it the node's log, is retried after `error`; or with nullopt works again.
  virtual void handle_store_error(NodeId /*orbital_node*/, const std::optional<TransferId>& /*id*/,
                                  const std::optional<Error>& /*error*/) {}

  // An inbox needs none of the remaining methods.

  // How many recent outcomes has_outcome() knows. Older decisions in the logs may go unreported.
  virtual std::size_t get_history_capacity() const { return 0; }
  // Calls back once has_outcome() covers `ids`, however old their decisions are.
  virtual void load_outcomes(const std::vector<TransferId>& /*ids*/, const std::function<void()>& callback) {
    callback();
  }
  // Whether this process is the one that should finish the interrupted batches of the node's log.
  virtual bool is_owner(NodeId /*orbital_node*/) const { return true; }
  virtual bool is_decommissioned(NodeId /*orbital_node*/) const { return false; }
  // Passes the last manifest of each stream and chain that a ground node holds to add_manifest(), then calls
  // back. It replaces the node's previous request.
  virtual void start_survey(const SurveyRequest& request) { request.callback(true); }
  virtual void cancel_survey(NodeId /*orbital_node*/) {}
  virtual bool is_archive_new() const { return true; }                  // So it cannot have lost a whole log.
  virtual void handle_lost_records(const std::string& /*evidence*/) {}  // It leads to restart_log().
  virtual void handle_chain_decisions(NodeId /*orbital_node*/) {}
  // `id` is the first pending transfer of its stream, and what it waits for has changed.
  virtual void handle_obstacle(NodeId /*orbital_node*/, const TransferId& /*id*/,
                               const Obstacle& /*obstacle*/) {}
};

// A push that a successor or a survey names, and whose manifest has not arrived.
struct MissingPush {
  Manifest manifest;  // Unsigned and without content. It serves only to abandon the push.
  bool is_predecessor_known = false;
};

// Call it on the loop's thread only. It retries object store errors without limit. It keeps pending
// transfers in memory only: the client repeats its calls after a restart.
//
// The archive orders a stream by its manifests' positions, and an inbox by the calls of add_manifest().
class Publisher {
 public:
  virtual ~Publisher() = default;
  // Adds or updates a pending transfer. A manifest without content only holds its position in the stream.
  virtual void add_manifest(const Manifest& manifest) = 0;
  // Inbox only: takes a refused transfer out of its stream. It uses no sequence number.
  virtual void remove_manifest(const TransferId& id) = 0;
  virtual void notify_progress(const TransferId& id) = 0;  // The store's durable ranges grew.
  // Competes with publication, and is decided without waiting for predecessors.
  virtual void request_abandonment(const TransferId& id) = 0;
  // Abandons whatever is undecided before the push, and ends its wait for silent ground nodes.
  virtual void abandon_predecessors(const TransferId& id) = 0;
  // Publishes `id` from the complete payload of pending transfer source_id, which has equal content.
  virtual void supply_from_payload(const TransferId& id, const TransferId& source_id) = 0;
  // Inbox only: publishes a verified copy of `path` instead of a payload.
  virtual void supply_from_file(const TransferId& id, const Path& path) = 0;
  // Reads what other gateways logged for the node. It finishes an interrupted publication soon afterwards.
  virtual void refresh_outcomes(NodeId orbital_node, std::function<void()> callback) = 0;
  // Logs outcomes whose records the store has lost, before any other decision and without a guard.
  virtual void restate_outcomes(NodeId orbital_node, const std::vector<PublicationOutcome>& outcomes,
                                std::function<void()> callback) = 0;
  // Reads the node's log again from its start, and logs only restatements until resume_log().
  virtual void restart_log(NodeId orbital_node) = 0;
  virtual void resume_log(NodeId orbital_node) = 0;

  // Takes the chains of the node's disk, which restore their order if the log has lost it.
  virtual void set_disk_history(NodeId orbital_node, const ClosedChains& closed, const Lineage& lineage) = 0;
  // Takes the lineage of the node's running process. Returns nullopt while the log is being read.
  virtual std::optional<ChainSummary> exchange_lineage(NodeId orbital_node, const Lineage& lineage) = 0;
  // Whether the chain is linked, and waits for no survey.
  virtual bool is_chain_open(NodeId orbital_node, const ChainId& chain) const = 0;

  virtual Obstacle find_obstacle(const TransferId& id) const = 0;
  // Only for the obstacle that handle_obstacle() last reported for a stream.
  virtual std::optional<MissingPush> find_missing_push(const TransferId& id) const = 0;
  virtual std::vector<TransferId> list_missing_ids() const = 0;
  // The object store error after which the transfer's staging or its node's log is being retried.
  virtual std::optional<std::string> find_error(const TransferId& id) const = 0;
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
