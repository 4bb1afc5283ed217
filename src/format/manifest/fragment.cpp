#include "format/manifest/fragment.h"

#include <bit>

namespace obt {

const ChainState& Fragment::get_state_at(std::uint64_t boundary) const {
  if (boundary == offset) return begin_state;
  if (boundary == get_range().end) return end_state;
  const std::uint64_t index = (boundary - offset) / descriptor.segment_bytes - 1;
  OBT_CHECK(boundary % descriptor.segment_bytes == 0 && index < inner_states.size());
  return inner_states[index];
}

bool is_valid_descriptor(const PayloadDescriptor& descriptor) {
  return descriptor.size_bytes <= kMaximumPayloadBytes && std::has_single_bit(descriptor.segment_bytes) &&
         descriptor.segment_bytes >= kMinimumSegmentBytes && descriptor.segment_bytes <= kMaximumSegmentBytes;
}

bool is_valid_fragment_range(const PayloadDescriptor& descriptor, Range range) {
  return is_valid_descriptor(descriptor) && !range.empty() && range.end <= descriptor.size_bytes &&
         range.begin % descriptor.segment_bytes == 0 &&
         (range.end % descriptor.segment_bytes == 0 || range.end == descriptor.size_bytes);
}

Fragment slice_fragment(const Fragment& fragment, Range range) {
  Fragment slice{.descriptor = fragment.descriptor,
                 .offset = range.begin,
                 .data = fragment.data.get_slice(range.begin - fragment.offset, range.size()),
                 .begin_state = fragment.get_state_at(range.begin),
                 .end_state = fragment.get_state_at(range.end),
                 .payload_tag = fragment.payload_tag};
  const std::uint32_t segment_bytes = fragment.descriptor.segment_bytes;
  for (std::uint64_t boundary = range.begin + segment_bytes; boundary < range.end;
       boundary += segment_bytes) {
    slice.inner_states.push_back(fragment.get_state_at(boundary));
  }
  return slice;
}

}  // namespace obt
