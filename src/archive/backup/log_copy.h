// The part of an archive's copy that reads, compares and writes the logs and the epochs.
#pragma once

#include "archive/backup/store_copier.h"
#include "archive/files/deletion_record.h"
#include "archive/object_store/record_log.h"

namespace obt {

struct LoggedFile {
  ObjectDescriptor descriptor;
  TransferId id;
  bool is_committed = false;  // Otherwise only an intent or a lost commit names it, and it need not exist.
};

struct LogContents {
  // By key. An unnoticed restore can give several committed pushes one key. An uncommitted one is alone.
  std::map<std::string, std::vector<LoggedFile>> files;
  std::map<std::uint64_t, DeletionRecord> deletions;  // The source's intact records, by index.
  std::set<TransferId> decided_ids;
  CopyErrors
      errors;  // Records that neither store has intact, unless they have expired or an epoch accepts that.
};

// Methods block and throw Error.
class LogCopy {
 public:
  explicit LogCopy(StoreCopier& copier) : copier_(copier) {}

  // Reads the records that earlier calls have not found. Deletions come first, so the files that supersede
  // the deleted ones are known too. Throws kAlreadyExists if the destination has a record that the source
  // never had.
  void read_new_records();
  const LogContents& get_contents() const { return contents_; }
  // Writes each log in order, so an interruption leaves no gap. It omits the deletions from
  // end_deletion_index on.
  void write_records(std::uint64_t end_deletion_index);

 private:
  struct Log {
    IntervalSet intact_indices;
    std::uint64_t snapshot_index = 0;  // Of the newest intact snapshot.
    std::set<std::string> read_keys;
    // The records that the destination lacks. A value is set if the source's record had to be rebuilt.
    std::map<std::string, std::optional<Bytes>> unwritten_records;
  };
  struct Record;

  void read_epochs();
  void read_log(const std::string& log_key);
  Record read_record(const RecordLog& source_log, const std::string& key, std::uint64_t end_index) const;
  void add_record(const std::string& log_key, const Record& record);
  void write_log(const Log& log, std::uint64_t end_index);
  [[noreturn]] void refuse_destination(const std::string& key) const;

  StoreCopier& copier_;
  ObjectStore& source_ = copier_.get_source();
  ObjectStore& destination_ = copier_.get_destination();
  KeyList epoch_keys_;
  Epoch epoch_;
  std::map<std::string, Log> logs_;
  LogContents contents_;
};

}  // namespace obt
