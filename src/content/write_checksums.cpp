#include "content/write_checksums.h"

#include "core/error.h"

namespace obt {

void WriteChecksums::add_write(std::uint64_t offset, ByteView bytes) {
  const Write write{bytes.size(), compute_crc32c(bytes)};
  const std::scoped_lock lock(mutex_);
  writes_[offset] = write;
}

std::vector<BlockingJob> WriteChecksums::create_read_back_jobs(FileSystem& file_system,
                                                               const Path& path) const {
  const std::shared_ptr<File> file = file_system.open_file(path, OpenMode::kRead, CacheMode::kDirect);
  const std::uint64_t size_bytes =
      writes_.empty() ? 0 : writes_.rbegin()->first + writes_.rbegin()->second.size_bytes;
  if (file->get_size() != size_bytes)
    throw Error(ErrorCode::kUnavailable, "{} was modified: it does not have size_bytes={}", path.string(),
                size_bytes);
  std::vector<BlockingJob> jobs;
  jobs.reserve(writes_.size());
  for (const auto& entry : writes_) {
    jobs.emplace_back([file, path, offset = entry.first, write = entry.second] {
      const Buffer buffer = Buffer::allocate_aligned(kBulkChunkBytes);
      std::uint32_t crc = 0;
      for (std::size_t position = 0; position < write.size_bytes; position += buffer.size()) {
        const std::size_t count = file->read_at(offset + position, buffer.get_view());
        crc = compute_crc32c(buffer.get_view().first(std::min(count, write.size_bytes - position)), crc);
      }
      if (crc != write.crc)
        throw Error(ErrorCode::kUnavailable, "{} was modified after offset {}", path.string(), offset);
    });
  }
  return jobs;
}

}  // namespace obt
