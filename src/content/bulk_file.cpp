#include "content/bulk_file.h"

#include <algorithm>
#include <cstring>

#include "core/rounding.h"

namespace obt {
namespace {

// The size of an aligned buffer for size_bytes, or for one chunk of them.
std::size_t compute_buffer_size(std::uint64_t size_bytes) {
  const std::size_t size = std::clamp<std::uint64_t>(size_bytes, 1, kBulkChunkBytes);
  return round_up_to_multiple(size, kDirectIoAlignment);
}

}  // namespace

BulkReader::BulkReader(FileSystem& file_system, const Path& path, CacheMode cache_mode)
    : file_(file_system.open_file(path, OpenMode::kRead, cache_mode)),
      buffer_(Buffer::allocate_aligned(compute_buffer_size(file_->get_size()))) {}

ByteView BulkReader::read_chunk() {
  if (is_at_end_) return {};
  const std::size_t size = file_->read_at(offset_, buffer_.get_view());
  offset_ += size;
  is_at_end_ = size < buffer_.size();
  return buffer_.get_view().first(size);
}

void BulkReader::read_to_end(const ByteSink& sink) {
  for (ByteView chunk = read_chunk(); !chunk.empty(); chunk = read_chunk()) sink(chunk);
}

BulkWriter::BulkWriter(FileSystem& file_system, const Path& path)
    : buffered_file_(file_system.open_file(path, OpenMode::kCreateIfMissing, CacheMode::kBuffered)),
      direct_file_(file_system.open_file(path, OpenMode::kReadWrite, CacheMode::kDirect)) {}

void BulkWriter::write_at(std::uint64_t offset, ByteView bytes) {
  const std::size_t aligned_size = bytes.size() / kDirectIoAlignment * kDirectIoAlignment;
  if (aligned_size > 0) write_whole_blocks(offset, bytes.first(aligned_size));
  if (aligned_size < bytes.size())
    buffered_file_->write_at(offset + aligned_size, bytes.subspan(aligned_size));
}

void BulkWriter::write_whole_blocks(std::uint64_t offset, ByteView bytes) {
  if (reinterpret_cast<std::uintptr_t>(bytes.data()) % kDirectIoAlignment == 0)
    return direct_file_->write_at(offset, bytes);
  const Buffer buffer = Buffer::allocate_aligned(compute_buffer_size(bytes.size()));
  for (std::size_t position = 0; position < bytes.size(); position += buffer.size()) {
    const ByteView chunk = bytes.subspan(position, std::min(bytes.size() - position, buffer.size()));
    std::memcpy(buffer.data(), chunk.data(), chunk.size());
    direct_file_->write_at(offset + position, buffer.get_view().first(chunk.size()));
  }
}

void ChunkAssembler::append_bytes(ByteView bytes) {
  while (!bytes.empty()) {
    const ByteView prefix = bytes.first(std::min(bytes.size(), chunk_bytes_ - pending_bytes_.size()));
    bytes = bytes.subspan(prefix.size());
    if (prefix.size() == chunk_bytes_) {
      emit_chunk(prefix);
      continue;
    }
    pending_bytes_.insert(pending_bytes_.end(), prefix.begin(), prefix.end());
    if (pending_bytes_.size() == chunk_bytes_) flush_chunk();
  }
}

std::uint64_t ChunkAssembler::flush_chunk() {
  if (!pending_bytes_.empty()) emit_chunk(pending_bytes_);
  pending_bytes_.clear();
  return offset_;
}

void ChunkAssembler::emit_chunk(ByteView chunk) {
  sink_(offset_, chunk);
  offset_ += chunk.size();
}

}  // namespace obt
