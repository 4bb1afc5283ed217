// One orbital node's write-once log of decisions, which all gateways append to.
//
// Batch INDEX is two records. Creating INDEX.intent wins the right to decide the batch, and requires having
// read every earlier batch. Any gateway then exposes its objects in order and creates INDEX.commit, which
// holds the decisions that took effect. If a staged object is lost or corrupt, its decision and the later
// ones of its stream are left out of the commit, and those transfers stay undecided.
//
// Every kSnapshotInterval batches, INDEX.snapshot holds the effect of all earlier batches, so that a gateway
// which is far behind need not read them.
#pragma once

#include <set>

#include "manifest/manifest.h"
#include "object_store/object_store.h"
#include "order/stream_order.h"

namespace obt {

inline constexpr const char* kRecordsKey = "records";  // Its children are the names of the logs.
inline constexpr std::uint64_t kSnapshotInterval = 256;

struct Decision {
  Manifest manifest;
  bool is_abandoned = false;
  // 0 for an abandonment ahead of its predecessors. A second decision later gives it a sequence number.
  std::uint64_t sequence = 0;
  WallTime time;

  OBT_FIELDS(manifest, is_abandoned, sequence, time)
};

struct Proposal {
  Decision decision;
  std::optional<StagedObject> object;  // Absent for an abandonment.

  OBT_FIELDS(decision, object)
};

struct IntentRecord {
  NodeId author = kNoNode;
  TransferId maximum_id;  // No higher id has a sequence number in this batch or an earlier one.
  std::vector<Proposal> proposals;

  OBT_FIELDS(author, maximum_id, proposals)
};

struct CommitRecord {
  TransferId maximum_id;
  std::vector<Decision> decisions;
  std::vector<TransferId> lost_ids;  // Their staged objects could not be exposed.

  OBT_FIELDS(maximum_id, decisions, lost_ids)
};

struct StreamSnapshot {
  StreamPosition position;
  std::vector<Manifest> abandonments;  // Those without a sequence number.

  OBT_FIELDS(position, abandonments)
};

struct PublicationLogPosition {
  std::uint64_t next_index = 0;
  TransferId maximum_id;  // That of batch next_index - 1.

  OBT_FIELDS(next_index, maximum_id)
};

struct SnapshotRecord {
  PublicationLogPosition position;
  std::map<std::string, StreamSnapshot> streams;

  OBT_FIELDS(position, streams)
};

struct LogSegment {
  std::vector<CommitRecord> commits;  // Consecutive batches.
  bool is_at_end = false;             // No later batch was committed when the read began.
  bool has_open_batch = false;        // The next batch has the intent of another gateway, and no commit.
};

enum class Takeover { kOwnBatch, kAnyBatch };

// Methods block, are thread-safe and throw Error.
class PublicationLog {
 public:
  PublicationLog(ObjectStore& store, const std::string& name, NodeId self);

  // Reads a bounded number of batches from `index`, and finishes an open one that `takeover` allows.
  LogSegment read_batches(std::uint64_t index, Takeover takeover = Takeover::kOwnBatch) const;
  // Decides batch `index`. If that batch exists, this equals read_batches().
  LogSegment append_batch(std::uint64_t index, const IntentRecord& intent) const;
  // The decisions before batch end_index that gave sequence numbers to `ids`, in log order.
  std::vector<Decision> find_decisions(std::uint64_t end_index, std::set<TransferId> ids) const;
  void write_snapshot(const SnapshotRecord& snapshot) const;
  // A snapshot after batch `index` that at least history_batch_count batches follow; normally the last such.
  std::optional<SnapshotRecord> find_snapshot(std::uint64_t index, std::uint64_t history_batch_count) const;
  // Only for a log with one writer, which no longer needs the batches before end_index.
  void remove_batches(std::uint64_t end_index) const;

 private:
  std::string format_key(std::uint64_t index, std::string_view kind) const;
  std::optional<CommitRecord> read_commit(std::uint64_t index) const;
  std::vector<CommitRecord> read_commits(std::uint64_t index) const;  // A bounded number of consecutive ones.
  CommitRecord expose_objects(const IntentRecord& intent, StagingOrigin origin) const;
  CommitRecord finish_batch(std::uint64_t index, const IntentRecord& intent, StagingOrigin origin) const;

  ObjectStore& store_;
  std::string key_;
  NodeId self_;
};

}  // namespace obt
