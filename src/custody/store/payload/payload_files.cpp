#include "custody/store/payload/payload_files.h"

#include <charconv>

#include "custody/store/disk_space.h"

namespace obt {
namespace {

constexpr std::array kContentFiles = {PayloadFile::kData, PayloadFile::kStates, PayloadFile::kParity};
constexpr std::uint64_t kRecordsPerCopy = 16384;

}  // namespace

PayloadFiles::PayloadFiles(std::shared_ptr<FileCache> file_cache, const Path& data_directory,
                           std::uint64_t file_number)
    : file_cache_(std::move(file_cache)),
      directory_(get_directory(data_directory)),
      file_number_(file_number) {}

std::uint64_t PayloadFiles::parse_file_number(const std::string& name) {
  std::uint64_t number = 0;
  std::from_chars(name.data(), name.data() + name.size(), number);
  return number;
}

Path PayloadFiles::get_path(PayloadFile kind) const {
  constexpr std::array kExtensions = {"data", "states", "parity", "pending"};
  return fmt::format("{}/{:012}.{}", directory_, file_number_, kExtensions[static_cast<std::size_t>(kind)]);
}

std::shared_ptr<File> PayloadFiles::open_file(PayloadFile kind, OpenMode mode) const {
  return file_cache_->open_file(get_path(kind), mode,
                                kind == PayloadFile::kStates ? CacheMode::kBuffered : CacheMode::kDirect);
}

void PayloadFiles::create_pending_file() const {
  file_cache_->get_file_system().open_file(get_path(PayloadFile::kPending), OpenMode::kCreateIfMissing,
                                           CacheMode::kBuffered);
}

void PayloadFiles::create_files(std::initializer_list<PayloadFile> kinds) const {
  for (const PayloadFile kind : kinds) open_file(kind, OpenMode::kCreateIfMissing);
  file_cache_->get_file_system().sync_directory(directory_);
}

bool PayloadFiles::may_hold_acknowledged_data(bool has_lost_commits) const {
  FileSystem& file_system = file_cache_->get_file_system();
  // After a crash, the pending file can outlast the commit that listed the payload.
  return (has_lost_commits || !file_system.get_status(get_path(PayloadFile::kPending))) &&
         std::ranges::any_of(kContentFiles, [&](PayloadFile kind) {
           return file_system.get_status(get_path(kind)).value_or(FileStatus{}).size_bytes > 0;
         });
}

bool PayloadFiles::close_if_deleted() const {
  if (file_cache_->get_file_system().get_status(get_path(PayloadFile::kData))) return false;
  file_cache_->remove_file(get_path(PayloadFile::kData));
  return true;
}

bool PayloadFiles::is_hard_linked() const {
  const auto status = file_cache_->get_file_system().get_status(get_path(PayloadFile::kData));
  return status && status->link_count > 1;
}

void PayloadFiles::require_space(std::uint64_t size_bytes) const {
  require_payload_space(file_cache_->get_file_system(), directory_, size_bytes);
}

std::uint64_t PayloadFiles::measure_space() const {
  return measure_payload_space(file_cache_->get_file_system(), Path(directory_).parent_path());
}

void PayloadFiles::write_data(std::uint64_t offset, std::vector<ByteView> parts) const {
  std::vector<Buffer> aligned_copies;
  std::uint64_t size_bytes = 0;
  for (ByteView& part : parts) {
    size_bytes += part.size();
    if (reinterpret_cast<std::uintptr_t>(part.data()) % kDirectIoAlignment == 0) continue;
    std::copy_n(part.data(), part.size(),
                aligned_copies.emplace_back(Buffer::allocate_aligned(part.size())).data());
    part = aligned_copies.back().get_view();
  }
  // The last partial block is buffered, so that the file never has bytes beyond the payload.
  const ByteView tail = parts.back().last(size_bytes % kDirectIoAlignment);
  parts.back() = parts.back().first(parts.back().size() - tail.size());
  if (parts.back().empty()) parts.pop_back();
  open_file(PayloadFile::kData)->write_parts_at(offset, parts);
  if (tail.empty()) return;
  const auto file =
      file_cache_->open_file(get_path(PayloadFile::kData), OpenMode::kReadWrite, CacheMode::kBuffered);
  write_over_unreadable_blocks(*file, offset + size_bytes - tail.size(), tail);
}

void PayloadFiles::write_records(std::uint64_t first_segment_index, std::span<SegmentRecord> records) const {
  write_over_unreadable_blocks(*open_file(PayloadFile::kStates), first_segment_index * sizeof(SegmentRecord),
                               get_record_bytes(records));
}

std::vector<SegmentRecord> PayloadFiles::read_records(std::uint64_t first_segment_index,
                                                      std::size_t count) const {
  std::vector<SegmentRecord> records(count);
  try {
    read_readable_blocks(*open_file(PayloadFile::kStates), first_segment_index * sizeof(SegmentRecord),
                         get_record_bytes(records));
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) throw;
  }
  return records;
}

bool PayloadFiles::write_record_backup(std::uint64_t segment_count) const {
  bool are_records_intact = true;
  for (std::uint64_t first_index = 0; first_index < segment_count; first_index += kRecordsPerCopy) {
    std::vector<SegmentRecord> records =
        read_records(first_index, std::min(kRecordsPerCopy, segment_count - first_index));
    for (std::size_t index = 0; index < records.size(); ++index) {
      are_records_intact &= correct_segment_record(records[index], first_index + index);
    }
    write_records(first_index + get_backup_distance(segment_count), records);
  }
  return are_records_intact;
}

void PayloadFiles::remove_pending_file() const { file_cache_->remove_file(get_path(PayloadFile::kPending)); }

void PayloadFiles::remove_files() const {
  for (const PayloadFile kind : kContentFiles) file_cache_->remove_file(get_path(kind));
  file_cache_->get_file_system().sync_directory(directory_);
  remove_pending_file();
}

}  // namespace obt
