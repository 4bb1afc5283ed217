// The files of a large payload: its bytes, its segment records and its parity.
#pragma once

#include "base/core/block_io.h"
#include "custody/store/file_cache.h"
#include "custody/store/payload/segment_record.h"

namespace obt {

// kPending is empty. It exists until a commit lists the payload, and so proves that nothing was acknowledged.
enum class PayloadFile { kData, kStates, kParity, kPending };

// Methods block and are thread-safe. A payload that is removed and stored again gets a new file_number.
class PayloadFiles {
 public:
  PayloadFiles(std::shared_ptr<FileCache> file_cache, const Path& data_directory, std::uint64_t file_number);

  static Path get_directory(const Path& data_directory) { return data_directory / "payload"; }
  static std::uint64_t parse_file_number(const std::string& name);  // 0 if it is not a payload file's name.

  std::uint64_t get_file_number() const { return file_number_; }
  Path get_path(PayloadFile kind) const;
  std::shared_ptr<File> open_file(PayloadFile kind, OpenMode mode = OpenMode::kReadWrite) const;
  void create_pending_file() const;
  // Creates those that are missing, and syncs the directory.
  void create_files(std::initializer_list<PayloadFile> kinds) const;
  bool close_if_deleted() const;  // Returns whether the data file is missing.
  bool is_hard_linked() const;
  // False if the files are empty, or pending while no commit is lost.
  bool may_hold_acknowledged_data(bool has_lost_commits) const;
  void require_space(std::uint64_t size_bytes) const;  // Throws kStorageExhausted.
  std::uint64_t measure_space() const;                 // As CustodyStore::get_available_disk_bytes() does.

  // Writes adjacent parts, each of whole segments. A part whose address is not aligned for direct I/O is
  // copied.
  void write_data(std::uint64_t offset, std::vector<ByteView> parts) const;
  void write_records(std::uint64_t first_segment_index, std::span<SegmentRecord> records) const;
  std::vector<SegmentRecord> read_records(std::uint64_t first_segment_index,
                                          std::size_t count) const;  // Zero if unreadable.
  // Appends the backup of a complete payload's records, unsynced. Returns false if a record is corrupt.
  bool write_record_backup(std::uint64_t segment_count) const;
  // What to add to a segment's index to address its record's backup. No block holds both a record and a
  // backup.
  static std::uint64_t get_backup_distance(std::uint64_t segment_count) {
    return segment_count + divide_rounding_up(kDiskBlockBytes, sizeof(SegmentRecord));
  }
  void remove_pending_file() const;
  void remove_files() const;  // Durably.

 private:
  std::shared_ptr<FileCache> file_cache_;
  std::string directory_;
  std::uint64_t file_number_;
};

}  // namespace obt
