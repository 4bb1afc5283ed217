#include "custody/messaging/messages.h"

#include "base/core/rounding.h"

namespace obt {

IntervalSet convert_to_segments(const IntervalSet& ranges, const PayloadDescriptor& descriptor) {
  IntervalSet segments;
  for (const Range range : ranges) {
    segments.add_range({divide_rounding_up(range.begin, descriptor.segment_bytes),
                        divide_rounding_up(range.end, descriptor.segment_bytes)});
  }
  return segments;
}

IntervalSet convert_to_ranges(const IntervalSet& segments, const PayloadDescriptor& descriptor) {
  const std::uint64_t segment_count = divide_rounding_up(descriptor.size_bytes, descriptor.segment_bytes);
  const auto get_offset = [&](std::uint64_t index) {
    return index < segment_count ? index * descriptor.segment_bytes : descriptor.size_bytes;
  };
  IntervalSet ranges;
  for (const Range indices : segments) ranges.add_range({get_offset(indices.begin), get_offset(indices.end)});
  return ranges;
}

}  // namespace obt
