// One orbital node's write-once log of decisions, which all gateways append to.
//
// Batch INDEX is two records. Creating INDEX.intent wins the right to decide the batch, and requires having
// read every earlier batch. Any gateway then exposes its objects in order and creates INDEX.commit, which
// holds the decisions that took effect. If a staged object is lost or corrupt, its decision and the later
// ones of its stream are left out of the commit, and those transfers stay undecided.
//
// At multiples of kSnapshotInterval, INDEX.snapshot holds the effect of all earlier batches, so that a
// gateway which is far behind need not read them.
#pragma once

#include "archive/object_store/record_log.h"
#include "archive/publication/publisher.h"

namespace obt {

inline constexpr std::uint64_t kSnapshotInterval = 256;
inline constexpr std::size_t kMaximumBatchRestatements = 1024;
inline constexpr std::string_view kIntentSuffix = ".intent";

enum class DecisionKind {
  kPublish,
  kAbandon,
  kRecover,  // The push is superseded, and its file goes to recovered/.
  kSkip,     // The push stays pending, and the cursor moves to just before it, or to recovered_push.
  kReserve,  // The stream has a file with this sequence number, and no record of it.
  kMaximum = kReserve,
};

struct Decision {
  Manifest manifest;
  DecisionKind kind = DecisionKind::kPublish;
  // 0 for an abandonment ahead of its predecessors. A second decision later gives it a sequence number.
  std::uint64_t sequence = 0;
  WallTime time;
  bool is_order_unproven = false;
  bool is_missing = false;
  std::uint64_t fingerprint = 0;  // Of the staged object's receipt. 0 without one, and up to release 0.4.0.
  std::optional<ChainEnd> recovered_push;  // An earlier push, which was recovered while its node was removed.

  bool is_early_abandonment() const { return kind == DecisionKind::kAbandon && sequence == 0; }
  bool ends_transfer() const {
    return kind != DecisionKind::kSkip && kind != DecisionKind::kReserve && !is_early_abandonment();
  }

  OBT_FIELDS(manifest, kind, sequence, time, is_order_unproven, is_missing, fingerprint, recovered_push)
  OBT_VERSION_1_FIELDS(manifest, kind, sequence, time)
};

struct Proposal {
  Decision decision;
  std::optional<StagedObject> object;

  OBT_FIELDS(decision, object)
};

struct ChainUpdate {
  std::vector<ChainDecision> decisions;
  SurveyOutcome survey = SurveyOutcome::kPartial;
  std::map<std::string, std::vector<ChainEnd>> chain_ends;  // By stream.
  Lineage report;  // While a survey delays the decisions. The other members are then empty.

  OBT_FIELDS(decisions, survey, chain_ends, report)
};

struct StreamSnapshot {
  StreamCursor cursor;
  std::vector<Manifest> abandonments;  // Those without a sequence number.

  OBT_FIELDS(cursor, abandonments)
};

// How far the pushes of one node id are decided. It moves between logs when the node is renamed.
struct NodeOrder {
  std::map<std::string, StreamSnapshot> streams;
  ChainOrder chains;
  std::uint64_t generation = 0;  // 1 in the node's first log, and higher after each move.

  OBT_FIELDS(streams, chains, generation)
};

// Assigns the log to `node`. With next_name, it states instead that `node` moves to the log of that name.
struct LogAssignmentChange {
  NodeId node = kNoNode;
  NodeId previous_node = kNoNode;  // For a reader whose state is from release 0.3.0 or earlier.
  std::optional<NodeOrder> order;  // From the node's previous log.
  std::string next_name;

  OBT_FIELDS(node, previous_node, order, next_name)
};

struct FormerNode {
  NodeOrder order;  // Empty if the node has only tried to move here.
  std::string next_name;

  OBT_FIELDS(order, next_name)
};

// A log belongs to a name, and decides the pushes of one node id at a time. See log_assignment.h.
struct LogAssignment {
  NodeId node = kNoNode;
  std::uint64_t generation = 0;  // 0 if `node` is inferred from the decisions.
  std::map<NodeId, FormerNode> former_nodes;

  OBT_FIELDS(node, generation, former_nodes)
};

struct IntentRecord {
  NodeId author = kNoNode;
  std::vector<Proposal> proposals;
  std::optional<ChainUpdate> chain_update;
  std::uint64_t reopened_epoch = 0;  // With this batch, the log has what the node knew when that epoch began.
  std::optional<LogAssignmentChange> assignment;  // It precedes the rest of the batch.

  bool is_empty() const { return proposals.empty() && !chain_update && reopened_epoch == 0; }
  OBT_FIELDS(author, proposals, chain_update, reopened_epoch, assignment)
  OBT_VERSION_1_FIELDS(author, kRetiredField<TransferId>, proposals)
};

struct CommitRecord {
  std::vector<Decision> decisions;
  std::vector<TransferId> lost_ids;  // Their staged objects could not be exposed.
  std::optional<ChainUpdate> chain_update;
  std::uint64_t reopened_epoch = 0;
  std::optional<LogAssignmentChange> assignment;

  OBT_FIELDS(decisions, lost_ids, chain_update, reopened_epoch, assignment)
  OBT_VERSION_1_FIELDS(kRetiredField<TransferId>, decisions, lost_ids)
};

struct SnapshotRecord {
  LogPosition position;
  std::map<std::string, StreamSnapshot> streams;
  ChainOrder chains;
  std::uint64_t reopened_epoch = 0;
  LogAssignment assignment;

  OBT_FIELDS(position, streams, chains, reopened_epoch, assignment)
  OBT_VERSION_1_FIELDS(position, streams)
};

// The key of a pull in the inbox, of a visible push, or of a recovered one if `sequence` is 0.
std::string format_decided_key(const std::string& node_name, const Manifest& manifest,
                               std::uint64_t sequence);
std::optional<PublicationOutcome> to_outcome(const Decision& decision, const std::string& node_name,
                                             const ObjectStore& store);
Decision to_decision(const PublicationOutcome& outcome);
void advance_cursor(StreamCursor& cursor, const ChainOrder& chains, const Decision& decision);
// Snapshots become rarer as they grow, so that their cost for each batch is bounded.
bool is_snapshot_due(std::uint64_t next_index, std::size_t stream_count);

bool has_object(ObjectStore& store, const ObjectDescriptor& descriptor);  // With that content. It blocks.
// The commit that the intent and its objects prove, if they do. It blocks.
std::optional<Bytes> rebuild_commit(ObjectStore& store, const std::string& intent_key);
// Any log of the store. A publication log rebuilds a damaged commit if its intent and its objects prove it.
RecordLog open_log(ObjectStore& store, const std::string& key);

struct BatchSegment : LogSegment<CommitRecord> {
  bool has_open_batch = false;             // The next batch has the intent of another gateway, and no commit.
  std::optional<Error> takeover_error;     // The store is too full to finish the next batch.
  std::optional<SnapshotRecord> snapshot;  // The one that snapshot_index names.
};

enum class Takeover { kNone, kOwnBatch, kAnyBatch };

// Methods block, are thread-safe and throw Error.
class PublicationLog {
 public:
  PublicationLog(ObjectStore& store, const std::string& node_name, NodeId self);

  // Reads a bounded number of batches, and finishes an open one that `takeover` allows.
  BatchSegment read_batches(const LogPosition& position, Takeover takeover = Takeover::kOwnBatch) const;
  // Decides the batch at `position`. If that batch exists, this equals read_batches().
  BatchSegment append_batch(const LogPosition& position, const IntentRecord& intent) const;
  void write_snapshot(const SnapshotRecord& snapshot) const;
  // A snapshot after `position` that at least history_batch_count batches follow; normally the last such.
  std::optional<SnapshotRecord> find_snapshot(const LogPosition& position,
                                              std::uint64_t history_batch_count) const;
  std::map<std::string, std::uint64_t> list_highest_sequences() const;  // Of each stream's visible files.
  // Only for a log with one writer, which no longer needs the batches before end_index.
  void remove_batches(std::uint64_t end_index) const;
  const std::string& get_key() const { return commits_.get_key(); }

 private:
  std::optional<SnapshotRecord> read_snapshot(std::uint64_t index, std::uint64_t epoch) const;
  std::size_t expose_stream(std::span<const Proposal* const> proposals, StagingOrigin origin) const;
  void check_empty_log(std::uint64_t epoch) const;
  void forget_exposures() const;
  CommitRecord expose_objects(const IntentRecord& intent, StagingOrigin origin) const;
  BatchSegment finish_batch(const LogPosition& position, const IntentRecord& intent,
                            StagingOrigin origin) const;

  ObjectStore& store_;
  std::string node_name_;
  RecordLog commits_;
  NodeId self_;
  mutable std::mutex exposure_mutex_;
  // The staging names that have appeared and have no commit yet. A consumer may have taken their files when a
  // failed batch is repeated.
  mutable std::set<std::string> exposed_names_;
};

}  // namespace obt
