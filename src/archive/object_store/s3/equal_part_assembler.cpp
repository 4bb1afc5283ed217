#include "archive/object_store/s3/equal_part_assembler.h"

#include "base/core/error.h"

namespace obt {

// The end of the range goes first, because the next range's part stays in memory until it has those bytes.
void EqualPartAssembler::write_range(std::uint64_t offset, ByteView bytes) {
  while (!bytes.empty()) {
    const std::uint64_t last_part_offset = (offset + bytes.size() - 1) / part_bytes_ * part_bytes_;
    const std::size_t head_bytes = std::max(offset, last_part_offset) - offset;
    write_within_part(offset + head_bytes, bytes.subspan(head_bytes));
    bytes = bytes.first(head_bytes);
  }
}

void EqualPartAssembler::write_within_part(std::uint64_t offset, ByteView bytes) {
  const std::size_t part_index = offset / part_bytes_;
  const Range index_range{part_index, part_index + 1};
  Buffer assembled_part;
  std::unique_lock lock(mutex_);
  if (emitted_indexes_.contains_range(index_range)) return;
  if (bytes.size() < part_bytes_) {
    const Range range{offset % part_bytes_, offset % part_bytes_ + bytes.size()};
    IncompletePart& part = incomplete_parts_[part_index];
    if (part.bytes.empty()) part.bytes = Buffer::allocate(part_bytes_);
    if (!part.written_ranges.contains_range(range))  // Otherwise another thread may be sending them.
      std::copy_n(bytes.data(), bytes.size(), part.bytes.data() + range.begin);
    part.written_ranges.add_range(range);
    if (part.written_ranges.count_bytes() < part_bytes_) return;
    assembled_part = part.bytes;
    bytes = assembled_part.get_view();
  }
  lock.unlock();
  sink_(part_index, bytes);
  lock.lock();
  incomplete_parts_.erase(part_index);
  emitted_indexes_.add_range(index_range);
}

void EqualPartAssembler::flush_last_part() {
  if (incomplete_parts_.empty()) return;
  const auto last_part = incomplete_parts_.extract(incomplete_parts_.begin());
  const IntervalSet& ranges = last_part.mapped().written_ranges;
  OBT_CHECK(incomplete_parts_.empty() && ranges.contains_range({0, ranges.count_bytes()}));
  sink_(last_part.key(), last_part.mapped().bytes.get_view().first(ranges.count_bytes()));
}

}  // namespace obt
