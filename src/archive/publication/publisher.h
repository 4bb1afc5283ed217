// Ordered, verified, atomic publication of complete payloads: to the archive, or to an orbital node's inbox.
#pragma once

#include "base/config/cluster_config.h"
#include "base/core/problem.h"
#include "base/core/random.h"
#include "custody/order/lineage.h"
#include "custody/order/stream_cursor.h"
#include "custody/store/custody_store.h"
#include "format/manifest/payload_cipher.h"

namespace obt {

class NodePublisher;
class ObjectStore;
class StagingCleaner;
class StreamPublisher;
struct BatchSegment;
struct LogPosition;
struct PublisherContext;
struct SnapshotRecord;

// A decision that is durable in the write-once log. Its object, if it has one, is exposed and durable.
struct PublicationOutcome {
  Manifest manifest;  // Its orbital_node may be an id that node_name no longer has.
  TransferState state = TransferState::kVisible;  // kVisible, kAbandoned or kRecovered.
  std::uint64_t sequence = 0;  // 0 if recovered, or abandoned before its predecessors were decided.
  std::string path;            // Absolute path or s3:// URL; empty if abandoned.
  WallTime time;
  std::string node_name;
  bool is_order_unproven = false;
  bool is_missing = false;     // The store has lost its object: see NodePublisher::restate_outcomes().
  bool is_own_commit = false;  // This process has just exposed the object, if there is one, and committed it.
  std::uint64_t fingerprint = 0;  // As in Decision.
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
  virtual bool is_recovered(const TransferId& /*id*/) const { return false; }
  virtual std::uint64_t get_fleet_version() const { return 0; }
  // The store lacks the base of this delta. The call is repeated every few seconds until it has the base.
  virtual void handle_missing_base(const TransferId& /*id*/) {}
  // The staging of `id`, or without it the node's log, is retried after `error`; or with nullopt works again.
  virtual void handle_store_error(NodeId /*orbital_node*/, const std::optional<TransferId>& /*id*/,
                                  const std::optional<Error>& /*error*/) {}
  // For a manifest with `encryption`. Throws, with the cause, while the node lacks the secret.
  virtual std::shared_ptr<const PayloadCipher> create_cipher(const Manifest& manifest) const {
    throw Error(ErrorCode::kUnavailable, "transfer {} is encrypted", to_string(manifest.id));
  }

  // An inbox needs none of the remaining methods.

  // Whether the publisher reads the node's log from its start. It loads any other when that is first needed.
  virtual bool is_initial_node(NodeId /*orbital_node*/) const { return true; }
  // The log has these batches from `start` on. The call precedes those of handle_outcome() for them.
  virtual void handle_batches(NodeId /*orbital_node*/, const std::string& /*node_name*/,
                              const LogPosition& /*start*/, const BatchSegment& /*segment*/) {}
  // Calls back once has_outcome() covers `ids`. The decisions before a snapshot may go unreported.
  virtual void load_outcomes(const std::vector<TransferId>& /*ids*/, const std::function<void()>& callback) {
    callback();
  }
  // The sequence number of a visible push whose file the store has lost, or 0.
  virtual std::uint64_t get_missing_sequence(const TransferId& /*id*/) const { return 0; }
  // The sequence number of the push's predecessor, after load_outcomes() for the push; or 0.
  virtual std::uint64_t get_predecessor_sequence(const Manifest& /*manifest*/) const { return 0; }
  // Whether an outcome has that sequence number. It blocks.
  virtual bool is_sequence_used(const std::string& /*node_name*/, const std::string& /*stream*/,
                                std::uint64_t /*sequence*/) const {
    return false;
  }
  // Whether this process is the one that should finish the interrupted batches of the node's log.
  virtual bool is_owner(NodeId /*orbital_node*/) const { return true; }
  virtual bool is_decommissioned(NodeId /*orbital_node*/) const { return false; }
  // The other gateways that may have outcomes and chains which the logs of this epoch lack.
  virtual std::vector<NodeId> list_unrecovered_gateways() const { return {}; }
  // Passes the last manifest of each stream and chain that a ground node holds to add_manifest(), then calls
  // back. It replaces the node's previous request.
  virtual void start_survey(const SurveyRequest& request) { request.callback(true); }
  virtual void cancel_survey(NodeId /*orbital_node*/) {}
  virtual void handle_chain_decisions(NodeId /*orbital_node*/) {}
  // `id` is the first pending transfer of its stream, and what it waits for has changed.
  virtual void handle_obstacle(NodeId /*orbital_node*/, const TransferId& /*id*/,
                               const Obstacle& /*obstacle*/) {}
  // `id` begins a later chain of a stream whose first pending transfer has changed, so it may wait for
  // another.
  virtual void handle_predecessor_change(const TransferId& /*id*/) {}
};

// A push that a successor or a survey names, and whose manifest has not arrived.
struct MissingPush {
  Manifest manifest;  // Unsigned and without content. It serves only to abandon the push.
  bool is_predecessor_known = false;
};

// The space in the store that a push needs. can_link tells whether a plain file can be a link to its payload.
std::uint64_t estimate_staging_bytes(const Content& content, bool can_link);

struct PublisherEnvironment {
  const ClusterConfig& cluster;
  NodeId self;
  EventLoop& loop;
  RandomSource& random;
  FileSystem& file_system;  // Holds the node's data directory.
  CustodyStore& store;
  ProblemRegistry& problems;
};

// Call it on the loop's thread only. It retries object store errors without limit. It keeps pending
// transfers in memory only: the client repeats its calls after a restart.
//
// The archive orders a stream by its manifests' positions, and an inbox by the calls of add_manifest().
class Publisher {
 public:
  // Without archive_store, it publishes to the inbox of this orbital node.
  Publisher(const PublisherEnvironment& environment, PublisherClient& client,
            const std::shared_ptr<ObjectStore>& archive_store = nullptr);
  ~Publisher();

  // Adds or updates a pending transfer. A manifest without content only holds its position in the stream.
  void add_manifest(const Manifest& manifest);
  void remove_manifest(const TransferId& id);  // The transfer leaves its stream without a sequence number.
  void notify_progress(const TransferId& id);  // The store's durable ranges grew.
  // Competes with publication, and is decided without waiting for predecessors.
  void request_abandonment(const TransferId& id);
  // Abandons whatever is undecided before the push, and ends its wait for silent ground nodes.
  void abandon_predecessors(const TransferId& id);
  // Publishes `id` from the complete payload of pending transfer source_id, which has equal content.
  void supply_from_payload(const TransferId& id, const TransferId& source_id);
  // Inbox only: publishes a verified copy of `path` instead of a payload.
  void supply_from_file(const TransferId& id, const Path& path);
  // Inbox only: publishes the complete payload copy_id, which has `content` and belongs to no transfer.
  void supply_from_copy(const TransferId& id, const TransferId& copy_id, const Content& content);
  // While it is set, the logs take only restatements. Each call makes the publisher read the loaded logs.
  void set_recovering(bool is_recovering);
  NodePublisher& get_node(NodeId orbital_node);         // Loads its log. The node must be in the cluster.
  NodePublisher* find_node(NodeId orbital_node) const;  // Null unless its log is loaded.
  bool has_log_state(NodeId orbital_node) const;        // Its log is loaded, or was by an earlier process.
  std::map<std::string, std::uint64_t> list_log_ends() const;  // Of the loaded logs, by name.

  Obstacle find_obstacle(const TransferId& id) const;
  // The first pending transfer of the stream of `id`, or nullopt if `id` waits for none that is to be
  // published.
  std::optional<TransferId> find_stream_head(const TransferId& id) const;
  // Only for the obstacle that handle_obstacle() last reported for a stream.
  std::optional<MissingPush> find_missing_push(const TransferId& id) const;
  std::vector<TransferId> list_missing_ids() const;
  // The object store error after which the transfer's staging or its node's log is being retried.
  std::optional<std::string> find_error(const TransferId& id) const;
  bool is_store_saturated() const;  // Whether staging is, or just was, behind the arriving data.
  // Whether the initial nodes' decisions from before its creation are reported.
  bool has_read_logs() const { return unread_nodes_.empty(); }

 private:
  StreamPublisher* find_stream(const TransferId& id) const;

  const std::shared_ptr<ObjectStore> object_store_;
  const std::unique_ptr<PublisherContext> context_;
  const std::unique_ptr<StagingCleaner> cleaner_;
  std::map<std::string, std::shared_ptr<SnapshotRecord>> stored_states_;  // Of the logs that are not loaded.
  std::map<NodeId, std::unique_ptr<NodePublisher>> nodes_;
  std::set<NodeId> unread_nodes_;
};

}  // namespace obt
