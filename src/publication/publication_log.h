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

#include "object_store/object_store.h"
#include "publication/publisher.h"

namespace obt {

inline constexpr const char* kRecordsKey = "records";  // Its children are the names of the logs.
inline constexpr std::uint64_t kSnapshotInterval = 256;

enum class DecisionKind {
  kPublish,
  kAbandon,
  kRecover,  // The push is superseded, and its file goes to recovered/.
  kSkip,     // The push stays pending, and the cursor moves to just before it.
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

  OBT_FIELDS(manifest, kind, sequence, time, is_order_unproven, is_missing)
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

  OBT_FIELDS(decisions, survey, chain_ends)
};

struct IntentRecord {
  NodeId author = kNoNode;
  std::vector<Proposal> proposals;
  std::optional<ChainUpdate> chain_update;

  bool is_empty() const { return proposals.empty() && !chain_update; }
  OBT_FIELDS(author, proposals, chain_update)
  OBT_VERSION_1_FIELDS(author, kRetiredField<TransferId>, proposals)
};

struct CommitRecord {
  std::vector<Decision> decisions;
  std::vector<TransferId> lost_ids;  // Their staged objects could not be exposed.
  std::optional<ChainUpdate> chain_update;

  OBT_FIELDS(decisions, lost_ids, chain_update)
  OBT_VERSION_1_FIELDS(kRetiredField<TransferId>, decisions, lost_ids)
};

struct StreamSnapshot {
  StreamCursor cursor;
  std::vector<Manifest> abandonments;  // Those without a sequence number.

  OBT_FIELDS(cursor, abandonments)
};

struct PublicationLogPosition {
  std::uint64_t next_index = 0;
  std::optional<std::uint32_t> checksum;  // Of the previous batch.
  bool follows_gap = false;               // The previous batch is known to be lost.

  OBT_FIELDS(next_index, checksum, follows_gap)
  OBT_VERSION_1_FIELDS(next_index, kRetiredField<TransferId>)
};

struct SnapshotRecord {
  PublicationLogPosition position;
  std::map<std::string, StreamSnapshot> streams;
  ChainOrder chains;

  OBT_FIELDS(position, streams, chains)
  OBT_VERSION_1_FIELDS(position, streams)
};

// The key of a pull in the inbox, of a visible push, or of a recovered one if `sequence` is 0.
std::string format_decided_key(const std::string& node_name, const Manifest& manifest,
                               std::uint64_t sequence);
std::optional<PublicationOutcome> to_outcome(const Decision& decision, const std::string& node_name,
                                             const ObjectStore& store);
Decision to_decision(const PublicationOutcome& outcome);
// Snapshots become rarer as they grow, so that their cost for each batch is bounded.
bool is_snapshot_due(std::uint64_t next_index, std::size_t stream_count);

struct LogSegment {
  std::vector<CommitRecord> commits;  // Consecutive batches.
  bool is_at_end = false;             // No later batch was committed when the read began.
  bool has_open_batch = false;        // The next batch has the intent of another gateway, and no commit.
};

std::uint32_t compute_checksum(const CommitRecord& commit);
// The first of stored_batches from `index` on, or `index` if there is none.
std::uint64_t skip_lost_batches(const IntervalSet& stored_batches, std::uint64_t index);

enum class Takeover { kOwnBatch, kAnyBatch };

// Methods block, are thread-safe and throw Error.
class PublicationLog {
 public:
  PublicationLog(ObjectStore& store, const std::string& name, NodeId self);

  // Reads a bounded number of batches from `index`, and finishes an open one that `takeover` allows.
  LogSegment read_batches(std::uint64_t index, Takeover takeover = Takeover::kOwnBatch) const;
  // Decides batch `index`. If that batch exists, this equals read_batches().
  LogSegment append_batch(std::uint64_t index, const IntentRecord& intent) const;
  std::optional<CommitRecord> read_commit(std::uint64_t index) const;
  std::vector<CommitRecord> read_commits(std::uint64_t index) const;  // A bounded number of consecutive ones.
  IntervalSet list_batches() const;                                   // The committed ones.
  bool has_position(
      const PublicationLogPosition& position) const;  // False if the store has lost the batch before it.
  std::optional<SnapshotRecord> read_snapshot(std::uint64_t index) const;  // nullopt if it is damaged.
  void write_snapshot(const SnapshotRecord& snapshot) const;
  // A snapshot after batch `index` that at least history_batch_count batches follow; normally the last such.
  std::optional<SnapshotRecord> find_snapshot(std::uint64_t index, std::uint64_t history_batch_count) const;
  // Only for a log with one writer, which no longer needs the batches before end_index.
  void remove_batches(std::uint64_t end_index) const;

 private:
  std::string format_key(std::uint64_t index, std::string_view kind) const;
  CommitRecord expose_objects(const IntentRecord& intent, StagingOrigin origin) const;
  CommitRecord finish_batch(std::uint64_t index, const IntentRecord& intent, StagingOrigin origin) const;

  ObjectStore& store_;
  std::string key_;
  NodeId self_;
};

}  // namespace obt
