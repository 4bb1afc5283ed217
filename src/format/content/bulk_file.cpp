#include "format/content/bulk_file.h"

#include <algorithm>
#include <cstring>

#include "base/core/rounding.h"

namespace obt {
namespace {

// The size of an aligned buffer for size_bytes, or for one chunk of them.
std::size_t compute_buffer_size(std::uint64_t size_bytes) {
  const std::size_t size = std::clamp<std::uint64_t>(size_bytes, 1, kBulkChunkBytes);
  return round_up_to_multiple(size, kDirectIoAlignment);
}

// The whole blocks in `range`. If it has none, the result is empty and at its end.
Range find_whole_blocks(Range range) {
  const Range blocks{round_up_to_multiple(range.begin, kDirectIoAlignment),
                     range.end - range.end % kDirectIoAlignment};
  return blocks.empty() ? Range{range.end, range.end} : blocks;
}

bool is_block_aligned(const std::uint8_t* address) {
  return reinterpret_cast<std::uintptr_t>(address) % kDirectIoAlignment == 0;
}

}  // namespace

Buffer allocate_file_buffer(std::uint64_t offset, std::size_t size_bytes) {
  const std::size_t misalignment = offset % kDirectIoAlignment;
  return Buffer::allocate_aligned(misalignment + size_bytes).get_slice(misalignment, size_bytes);
}

std::uint64_t read_direct_range(File& direct_file, Range range, const ByteSink& sink) {
  if (range.empty()) return 0;
  const Buffer buffer = Buffer::allocate_aligned(compute_buffer_size(range.size() + kDirectIoAlignment));
  std::uint64_t offset = range.begin;
  while (offset < range.end) {
    const std::size_t misalignment = offset % kDirectIoAlignment;
    const std::size_t end = std::min(misalignment + range.end - offset, buffer.size());
    const MutableByteView blocks = buffer.get_view().first(round_up_to_multiple(end, kDirectIoAlignment));
    const std::size_t count =
        std::clamp(direct_file.read_at(offset - misalignment, blocks), misalignment, end);
    sink(blocks.first(count).subspan(misalignment));
    offset += count - misalignment;
    if (count < end) break;
  }
  return offset - range.begin;
}

std::size_t read_uncached(FileSystem& file_system, const Path& path, std::uint64_t offset,
                          MutableByteView bytes) {
  const auto file = file_system.open_file(path, OpenMode::kRead, CacheMode::kDirect);
  const Range range{offset, std::clamp(file->get_size(), offset, offset + bytes.size())};
  Range blocks = find_whole_blocks(range);
  if (!is_block_aligned(bytes.data() + (blocks.begin - offset))) blocks = {range.end, range.end};
  std::uint8_t* end = bytes.data();
  const ByteSink append_chunk = [&](ByteView chunk) { end = std::copy_n(chunk.data(), chunk.size(), end); };
  read_direct_range(*file, {range.begin, blocks.begin}, append_chunk);
  if (!blocks.empty() && is_block_aligned(end)) end += file->read_at(blocks.begin, {end, blocks.size()});
  read_direct_range(*file, {blocks.end, range.end}, append_chunk);
  return end - bytes.data();
}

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
  const Range blocks = find_whole_blocks({offset, offset + bytes.size()});
  const ByteView head = bytes.first(blocks.begin - offset);
  const ByteView tail = bytes.subspan(blocks.end - offset);
  if (!blocks.empty()) write_whole_blocks(blocks.begin, bytes.subspan(head.size(), blocks.size()));
  if (!head.empty()) buffered_file_->write_at(offset, head);
  if (!tail.empty()) buffered_file_->write_at(blocks.end, tail);
}

void BulkWriter::write_whole_blocks(std::uint64_t offset, ByteView bytes) {
  if (is_block_aligned(bytes.data())) return direct_file_->write_at(offset, bytes);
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
