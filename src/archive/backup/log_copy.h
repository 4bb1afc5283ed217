// The part of an archive's copy that reads and compares the logs and the epochs, from a cursor on.
#pragma once

#include "archive/backup/copy_cursor.h"
#include "archive/backup/log_follower.h"
#include "archive/files/deletion_record.h"
#include "archive/object_store/record_log.h"

namespace obt {

// What the records from the cursor on say, and what the cursor has kept of the earlier ones.
struct LogContents {
  // By key. An unnoticed restore can give several committed pushes one key. An uncommitted one is alone.
  std::map<std::string, std::vector<LoggedFile>> files;
  std::map<std::uint64_t, DeletionRecord> deletions;  // The source's intact records, by index.
  std::set<TransferId> decided_ids;
  // Records that neither store has intact, unless they have expired or an epoch accepts that.
  CopyErrors errors;
  UnwrittenLogs unwritten_logs;
};

// Methods block and throw Error.
class LogCopy {
 public:
  LogCopy(StoreCopier& copier, const CopyCursor& cursor);

  // Reads the records that earlier calls have not found. Deletions come first, so the files that supersede
  // the deleted ones are known too. Throws kAlreadyExists if the destination has a record that the source
  // never had.
  void read_new_records();
  // False if a record after the cursor is gone, the destination has lost one before it, or an epoch has
  // begun. Files may then exist that no record after the cursor names.
  bool is_cursor_sufficient() const { return is_cursor_sufficient_ || cursor_.log_ends.empty(); }
  LogContents& get_contents() { return contents_; }
  // Writes those that follow_logs() has left, without the deletions from end_deletion_index on.
  void write_remaining_records(std::uint64_t end_deletion_index);
  void save_log_ends(std::uint64_t end_deletion_index, CopyCursor& next_cursor) const;

 private:
  struct Log {
    std::uint64_t begin_index = 0;
    std::uint64_t end_index = 0;
    IntervalSet intact_indices;
    std::uint64_t snapshot_index = 0;  // Of the newest intact snapshot.
  };
  struct Record;

  void read_epochs();
  void read_log(const std::string& log_key, Log& log);
  Record read_record(const RecordLog& source_log, std::uint64_t index,
                     const std::set<std::string>& copied_keys, std::uint64_t end_index) const;
  void read_snapshot(const std::string& key, const std::set<std::string>& copied_keys, Log& log);
  void add_record(const RecordLog& source_log, const Record& record, Log& log);
  void report_gaps(const RecordLog& source_log, const Log& log);

  StoreCopier& copier_;
  const CopyCursor& cursor_;
  ObjectStore& source_ = copier_.get_source();
  ObjectStore& destination_ = copier_.get_destination();
  KeyList epoch_keys_;
  std::map<std::string, Log> logs_;
  Epoch epoch_;
  std::mutex mutex_;  // Guards the remaining members while logs are read.
  LogContents contents_;
  bool is_cursor_sufficient_ = true;
};

}  // namespace obt
