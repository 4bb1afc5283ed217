#include "format/manifest/fragment.h"

#include <bit>
#include <boost/endian/conversion.hpp>

#include "base/core/rounding.h"

namespace obt {

const HashState& Fragment::get_state_at(std::uint64_t boundary) const {
  if (boundary == offset) return begin_state;
  if (boundary == get_range().end) return end_state;
  const std::uint64_t index = (boundary - offset) / descriptor.segment_bytes - 1;
  OBT_CHECK(boundary % descriptor.segment_bytes == 0 && index < inner_states.size());
  return inner_states[index];
}

std::size_t Fragment::count_segments() const {
  return divide_rounding_up(data.size(), descriptor.segment_bytes);
}

Range Fragment::get_segment_range(std::size_t index) const {
  const std::uint64_t begin = offset + index * descriptor.segment_bytes;
  return {begin, std::min(begin + descriptor.segment_bytes, get_range().end)};
}

MutableByteView Fragment::get_bytes(Range range) const {
  return data.get_view().subspan(range.begin - offset, range.size());
}

PayloadDescriptor describe_plaintext(PayloadDescriptor descriptor) {
  descriptor.is_encrypted = false;
  return descriptor;
}

std::uint32_t compute_segment_checksum(std::uint64_t offset, const HashState& begin_state,
                                       const HashState& end_state, std::uint32_t data_crc) {
  std::array<std::uint8_t, 2 * sizeof(HashState) + sizeof offset> trailer;
  std::ranges::copy(end_state, std::ranges::copy(begin_state, trailer.begin()).out);
  boost::endian::store_big_u64(&trailer[2 * sizeof(HashState)], offset);
  return compute_crc32c(trailer, data_crc);
}

std::vector<std::uint32_t> compute_segment_checksums(const Fragment& fragment) {
  std::vector<std::uint32_t> checksums(fragment.count_segments());
  for (std::size_t index = 0; index < checksums.size(); ++index) {
    const Range range = fragment.get_segment_range(index);
    checksums[index] =
        compute_segment_checksum(range.begin, fragment.get_state_at(range.begin),
                                 fragment.get_state_at(range.end), compute_crc32c(fragment.get_bytes(range)));
  }
  return checksums;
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
  if (!fragment.checksums.empty()) {
    const auto first = fragment.checksums.begin() + (range.begin - fragment.offset) / segment_bytes;
    slice.checksums.assign(first, first + slice.count_segments());
  }
  return slice;
}

}  // namespace obt
