#include "archive/object_store/directory/partial_blocks.h"

#include <algorithm>

namespace obt {

void PartialBlocks::write_at(BulkWriter& writer, std::uint64_t offset, ByteView bytes,
                             std::uint64_t file_bytes) {
  const ByteView head = bytes.first(std::min(bytes.size(), -offset % kDirectIoAlignment));
  const ByteView tail = bytes.last((bytes.size() - head.size()) % kDirectIoAlignment);
  writer.write_at(offset + head.size(), bytes.subspan(head.size(), bytes.size() - head.size() - tail.size()));
  write_partial_block(writer, offset, head, file_bytes);
  write_partial_block(writer, offset + bytes.size() - tail.size(), tail, file_bytes);
}

void PartialBlocks::write_partial_block(BulkWriter& writer, std::uint64_t offset, ByteView bytes,
                                        std::uint64_t file_bytes) {
  if (bytes.empty()) return;
  const std::uint64_t block_offset = offset - offset % kDirectIoAlignment;
  const Range block_range{block_offset, block_offset + kDirectIoAlignment};
  const std::shared_ptr<Block> block = find_or_create_block(block_offset);
  const std::scoped_lock block_lock(block->mutex);
  const IntervalSet written_ranges = find_written_ranges_(block_range);
  if (block_range.end > file_bytes || !(written_ranges - block->known_ranges).empty()) block->bytes = {};
  if (block->bytes.empty()) {
    writer.write_at(offset, bytes);
  } else {
    std::copy_n(bytes.data(), bytes.size(), block->bytes.data() + (offset - block_offset));
    writer.write_at(block_offset, block->bytes.get_view());
  }
  block->known_ranges.add_range({offset, offset + bytes.size()});
  if (!(block->known_ranges | written_ranges).contains_range(block_range)) return;
  const std::scoped_lock lock(mutex_);
  blocks_.erase(block_offset);
}

std::shared_ptr<PartialBlocks::Block> PartialBlocks::find_or_create_block(std::uint64_t block_offset) {
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<Block>& block = blocks_[block_offset];
  if (block) return block;
  block = std::make_shared<Block>();
  block->bytes = Buffer::allocate_aligned(kDirectIoAlignment);
  std::fill_n(block->bytes.data(), block->bytes.size(), 0);
  return block;
}

}  // namespace obt
