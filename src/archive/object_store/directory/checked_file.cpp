#include "archive/object_store/directory/checked_file.h"

namespace obt {

std::uint64_t CheckedFile::read_modification_stamp() const {
  return file_system_.get_status(path_).value_or(FileStatus()).modification_stamp;
}

// A modification stamp that changes while no write runs voids the earlier read-backs.
void CheckedFile::detect_foreign_change() {
  if (running_write_count_ == 0 && !checked_offsets_.empty() &&
      read_modification_stamp() != modification_stamp_)
    checked_offsets_.clear();
}

void CheckedFile::write_at(std::uint64_t offset, ByteView bytes, std::optional<Range> preallocated_range,
                           bool reads_back) {
  const WriteChecksums::Write write{bytes.size(), compute_crc32c(bytes)};
  std::unique_lock lock(mutex_);
  detect_foreign_change();
  if (running_write_count_ == 0) writer_.emplace(file_system_, path_);
  ++running_write_count_;
  lock.unlock();
  if (preallocated_range) {
    if (!preallocated_range->empty()) writer_->preallocate_range(*preallocated_range);
    partial_blocks_.write_at(*writer_, offset, bytes,
                             file_system_.get_status(path_).value_or(FileStatus()).size_bytes);
  } else {
    writer_->write_at(offset, bytes);
  }
  lock.lock();
  checksums_.writes[offset] = write;
  needs_sync_ = true;
  checked_offsets_.erase(offset);
  if (reads_back) checked_offsets_.insert(offset);
  if (--running_write_count_ == 0) {
    writer_.reset();
    if (!checked_offsets_.empty()) modification_stamp_ = read_modification_stamp();
  }
  lock.unlock();
  if (reads_back) write.read_back(file_system_, path_, offset, [](ByteView) {});
}

std::vector<BlockingJob> CheckedFile::take_read_back_jobs() {
  const std::scoped_lock lock(mutex_);
  detect_foreign_change();
  if (checked_offsets_.empty()) modification_stamp_ = read_modification_stamp();
  WriteChecksums unchecked;
  for (const auto& [offset, write] : checksums_.writes) {
    if (checked_offsets_.insert(offset).second) unchecked.writes[offset] = write;
  }
  return unchecked.create_read_back_jobs(file_system_, path_);
}

void CheckedFile::repeat_read_backs() {
  const std::scoped_lock lock(mutex_);
  checked_offsets_.clear();
}

WriteChecksums CheckedFile::get_checksums() const {
  const std::scoped_lock lock(mutex_);
  return checksums_;
}

WriteChecksums CheckedFile::save_checksums(std::vector<Path>& unsynced_paths) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(needs_sync_, false)) unsynced_paths.push_back(path_);
  return checksums_;
}

IntervalSet CheckedFile::find_written_ranges(Range range) const {
  const std::scoped_lock lock(mutex_);
  return checksums_.find_written_ranges(range);
}

}  // namespace obt
