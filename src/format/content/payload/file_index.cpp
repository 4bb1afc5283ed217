#include "format/content/payload/file_index.h"

#include <deque>
#include <future>

#include "format/content/payload/block_reader.h"

namespace obt {
namespace {

class RangeSource {
 public:
  RangeSource(RangeReader read_range, std::uint64_t size_bytes, std::size_t read_ahead_count)
      : read_range_(std::move(read_range)), size_bytes_(size_bytes), read_ahead_count_(read_ahead_count) {}

  std::size_t read_bytes(MutableByteView bytes) {
    if (chunk_.empty()) {
      start_reads();
      if (reads_.empty()) return 0;
      std::future<Buffer> read = std::move(reads_.front());
      reads_.pop_front();
      chunk_ = read.get();
    }
    const std::size_t count = std::min(bytes.size(), chunk_.size());
    std::copy_n(chunk_.data(), count, bytes.data());
    chunk_ = chunk_.get_slice(count, chunk_.size() - count);
    return count;
  }

 private:
  void start_reads() {
    for (; offset_ < size_bytes_ && reads_.size() <= read_ahead_count_; offset_ += kBulkChunkBytes) {
      reads_.push_back(std::async(
          read_ahead_count_ > 0 ? std::launch::async | std::launch::deferred : std::launch::deferred,
          [this, offset = offset_] {
            Buffer chunk = Buffer::allocate_aligned(std::min(kBulkChunkBytes, size_bytes_ - offset));
            read_range_(offset, chunk.get_view());
            return chunk;
          }));
    }
  }

  const RangeReader read_range_;
  const std::uint64_t size_bytes_;
  const std::size_t read_ahead_count_;
  std::uint64_t offset_ = 0;  // Of the next read to start.
  Buffer chunk_;
  std::deque<std::future<Buffer>> reads_;  // Last, because their destructors wait for the running reads.
};

}  // namespace

ByteSource create_range_source(RangeReader read_range, std::uint64_t size_bytes, int read_ahead_count) {
  return std::bind_front(&RangeSource::read_bytes,
                         std::make_shared<RangeSource>(std::move(read_range), size_bytes, read_ahead_count));
}

std::vector<IndexedBlock> index_file(const ByteSource& source, const Sha256Digest& sha256) {
  std::vector<IndexedBlock> index;
  Sha256Hasher hasher;
  for (BlockReader reader(source, kByteBlockBytes); !reader.is_at_end();) {
    const InputBlock block = reader.read_block();
    const ByteView bytes = block.bytes.get_view();
    hasher.append_bytes(bytes);
    if (index.size() < kMaximumIndexedBlockCount)
      index.push_back(create_index_entry(block, compute_crc32c(bytes)));
  }
  if (hasher.get_digest() != sha256)
    throw Error(ErrorCode::kMalformedData, "the file no longer has sha256={}", format_hex(sha256));
  return index;
}

}  // namespace obt
