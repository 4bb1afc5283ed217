// The three files of a large payload: its bytes, its segment records and its parity.
#pragma once

#include "store/file_cache.h"
#include "store/payload/segment_record.h"

namespace obt {

enum class PayloadFile { kData, kStates, kParity };

// Methods block and are thread-safe. A payload that is removed and stored again gets a new file_number.
class PayloadFiles {
 public:
  PayloadFiles(std::shared_ptr<FileCache> file_cache, const Path& data_directory, std::uint64_t file_number);

  static Path get_directory(const Path& data_directory) { return data_directory / "payload"; }
  static std::uint64_t parse_file_number(const std::string& name);  // 0 if it is not a payload file's name.

  std::uint64_t get_file_number() const { return file_number_; }
  Path get_path(PayloadFile kind) const;
  std::shared_ptr<File> open_file(PayloadFile kind, OpenMode mode = OpenMode::kReadWrite) const;
  bool is_hard_linked() const;
  void require_space(std::uint64_t size_bytes) const;  // Throws kStorageExhausted.

  // Writes adjacent parts, each of whole segments. A part whose address is not aligned for direct I/O is
  // copied.
  void write_data(std::uint64_t offset, std::vector<ByteView> parts) const;
  void write_records(std::uint64_t first_segment_index, std::span<SegmentRecord> records) const;
  std::vector<SegmentRecord> read_records(std::uint64_t first_segment_index, std::size_t count) const;
  void sync_directory() const;
  void remove_files() const;

 private:
  std::shared_ptr<FileCache> file_cache_;
  std::string directory_;
  std::uint64_t file_number_;
};

}  // namespace obt
