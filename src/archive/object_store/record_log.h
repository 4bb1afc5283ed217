// A sequence of write-once records in the store, which every gateway reads and appends to. Creating record
// INDEX decides it, and requires having read every earlier record.
//
// The store must keep each record that it has acknowledged. If one is missing, damaged or different, the
// log throws until the record is back or an epoch accepts its loss. Records behind a snapshot may expire.
#pragma once

#include "archive/object_store/log_registry.h"
#include "archive/object_store/record_format.h"

namespace obt {

// A log's key is kDeletionLogKey or a child of one of the other three.
inline constexpr const char* kPublicationLogsKey = "records";
inline constexpr const char* kPullLogsKey = "pulls";
inline constexpr const char* kFleetLogsKey = "logs";
inline constexpr const char* kDeletionLogKey = "deletions";
inline constexpr const char* kMoveLogKey =
    "logs/moves";  // It gets a record when the store's location changes.
inline constexpr const char* kLogNodesKey = "log_nodes";      // See log_assignment.h.
inline constexpr const char* kShardListsKey = "shard_lists";  // The records of pull logs refer to them.
inline constexpr std::string_view kSnapshotSuffix = ".snapshot";

std::string format_log_key(Direction direction, std::string_view node_name);
const AcceptedLog& get_accepted_log(const Epoch& epoch, const std::string& key);
bool is_log_key(const std::string& key);
std::vector<std::string> list_log_keys(ObjectStore& store);  // Blocks and throws Error.

struct LogProgress {
  LogPosition end;
  bool is_at_end = false;     // No later record existed when the read began.
  bool is_appended = false;   // The only record is the one that the caller has appended.
  bool is_restarted = false;  // A new epoch has begun, so the read began at index 0.
  // Set if the next record is gone, and the snapshot with this index replaces it.
  std::optional<std::uint64_t> snapshot_index;
};

template <typename Record>
struct LogSegment : LogProgress {
  std::vector<Record> records;  // Consecutive, up to `end`.
};

// Methods block, are thread-safe and throw Error. In a store without a LogRegistry, as an inbox's is, a
// missing record only ends the log.
class RecordLog {
 public:
  // Returns the content of a damaged record, if other data in the store proves it.
  using Rebuilder = std::function<std::optional<Bytes>(std::uint64_t index)>;

  RecordLog(ObjectStore& store, std::string key, Rebuilder rebuilder = nullptr)
      : store_(store), key_(std::move(key)), rebuilder_(std::move(rebuilder)) {}

  // Reads a bounded number of records.
  template <typename Record>
  LogSegment<Record> read_records(const LogPosition& position) const {
    const LogSegment<Bytes> encoded = read_encoded_records(position);
    LogSegment<Record> segment{LogProgress(encoded)};
    for (const Bytes& bytes : encoded.records) segment.records.push_back(decode_record<Record>(key_, bytes));
    return segment;
  }

  // `position` is the log's end, just after read_records() or check_position(). If another gateway was
  // faster, this equals read_records().
  template <typename Record>
  LogSegment<Record> append_record(const LogPosition& position, Record record) const {
    const std::optional<LogPosition> end = create_record(position, encode_record(record));
    if (!end) return read_records<Record>(position);
    LogSegment<Record> segment{{.end = *end, .is_at_end = true, .is_appended = true}};
    segment.records.push_back(std::move(record));
    return segment;
  }

  std::optional<Bytes> read_record(std::uint64_t index) const;  // nullopt if it is missing or damaged.
  // Throws unless the store matches `position` and the log's unverified receipts. Returns false if
  // read_records() must precede an append.
  bool check_position(const LogPosition& position) const;
  bool matches_position(const LogPosition& position, const Epoch& epoch) const;
  // The log as it is now, for a new epoch. should_read_records: damaged records count as lost too.
  AcceptedLog survey_records(bool should_read_records) const;

  ObjectStore& get_store() const { return store_; }
  const std::string& get_key() const { return key_; }
  std::string format_key(std::uint64_t index) const;
  std::string format_key(std::uint64_t index, std::string_view suffix) const;

 private:
  // What it takes to confirm that an absent record is the end of the log.
  enum class EndSearch { kProbe, kList, kDone };
  struct Listing {
    IntervalSet record_indices;
    std::set<std::uint64_t> snapshot_indices;
  };

  LogSegment<Bytes> read_encoded_records(LogPosition position) const;
  std::optional<LogPosition> create_record(const LogPosition& position, ByteView record) const;
  LogPosition advance_position(const LogPosition& position, ByteView record) const;
  std::uint32_t compute_checksum(ByteView record) const;
  std::vector<BlockingJob> create_verification_jobs(const LogPosition& position, const Epoch& epoch) const;
  bool has_later_record(std::uint64_t index) const;
  std::optional<std::uint64_t> find_snapshot_after(std::uint64_t index) const;
  Listing list_records() const;
  [[noreturn]] void report_loss(const LogPosition& position) const;

  ObjectStore& store_;
  LogRegistry* registry_ = store_.find_log_registry();
  std::string key_;
  Rebuilder rebuilder_;
  mutable std::atomic<EndSearch> end_search_ = EndSearch::kProbe;
};

}  // namespace obt
