// A pull log's records without those of finished pulls, so that a new follower can serve after reading only
// the log's end. It is a cache: the log keeps every record. Functions block and throw Error.
#pragma once

#include "roles/gateway/pull/pull_log.h"

namespace obt {

inline constexpr const char* kPullSnapshotsKey = "pull_snapshots";
// A snapshot also precedes the log's end by at least this many records, so that its reader knows the outcomes
// that are still on their way to other nodes.
inline constexpr std::uint64_t kPullSnapshotInterval = 256;

struct PullSnapshot {
  LogPosition end;
  std::uint64_t last_ticket_number = 0;
  std::vector<PullRecord> records;

  void add_records(std::vector<PullRecord> new_records);
  OBT_FIELDS(end, last_ticket_number, records)
};

// Returns nullopt unless the store has a snapshot that can replace the records before its end.
std::optional<PullSnapshot> read_pull_snapshot(const RecordLog& log);
// Advances the snapshot by a bounded number of records. Returns false if it must advance further.
bool update_pull_snapshot(const RecordLog& log, const LogPosition& log_end);

}  // namespace obt
