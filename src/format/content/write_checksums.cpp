#include "format/content/write_checksums.h"

namespace obt {

void WriteChecksums::Write::read_back(FileSystem& file_system, const Path& path, std::uint64_t offset,
                                      const ByteSink& sink) const {
  std::uint32_t actual_crc = 0;
  const auto append_chunk = [&](ByteView chunk) {
    actual_crc = compute_crc32c(chunk, actual_crc);
    sink(chunk);
  };
  const auto file = file_system.open_file(path, OpenMode::kRead, CacheMode::kDirect);
  if (read_direct_range(*file, {offset, offset + size_bytes}, append_chunk) != size_bytes ||
      actual_crc != crc)
    throw Error(ErrorCode::kUnavailable, "{} was modified after offset {}", path.string(), offset);
}

std::uint64_t WriteChecksums::get_end_offset() const {
  return writes.empty() ? 0 : writes.rbegin()->first + writes.rbegin()->second.size_bytes;
}

IntervalSet WriteChecksums::find_written_ranges(Range range) const {
  IntervalSet ranges;
  auto write = writes.upper_bound(range.begin);
  if (write != writes.begin()) --write;
  for (; write != writes.end() && write->first < range.end; ++write)
    ranges.add_range({write->first, write->first + write->second.size_bytes});
  return ranges & range;
}

std::vector<BlockingJob> WriteChecksums::create_read_back_jobs(FileSystem& file_system,
                                                               const Path& path) const {
  std::vector<BlockingJob> jobs;
  jobs.reserve(writes.size());
  for (const auto& entry : writes) {
    jobs.emplace_back([&file_system, path, entry] {
      entry.second.read_back(file_system, path, entry.first, [](ByteView) {});
    });
  }
  return jobs;
}

FileStatus check_file_size(FileSystem& file_system, const Path& path, std::uint64_t size_bytes) {
  const std::optional<FileStatus> status = file_system.get_status(path);
  if (status && status->size_bytes == size_bytes) return *status;
  throw Error(ErrorCode::kUnavailable, "{} was modified: it does not have size_bytes={}", path.string(),
              size_bytes);
}

}  // namespace obt
