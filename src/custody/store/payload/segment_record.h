// What the store keeps beside each segment: its hash states and its checksum.
#pragma once

#include <boost/endian/arithmetic.hpp>

#include "base/core/rounding.h"
#include "format/manifest/fragment.h"

namespace obt {

// The memory layout is the disk format. Both states are kept, because adjacent fragments may disagree.
struct SegmentRecord {
  HashState begin_state{};
  HashState end_state{};
  boost::endian::little_uint32_t data_crc = 0;
  boost::endian::little_uint32_t record_crc = 0;  // Of the fields above, seeded with the segment index.

  bool operator==(const SegmentRecord&) const = default;
};
static_assert(sizeof(SegmentRecord) == 72);

inline MutableByteView get_record_bytes(std::span<SegmentRecord> records) {
  return {reinterpret_cast<std::uint8_t*>(records.data()), records.size_bytes()};
}

inline std::uint64_t count_segments(std::uint64_t size_bytes, std::uint32_t segment_bytes) {
  return divide_rounding_up(size_bytes, segment_bytes);
}

// Segment `index` of `data`, which starts at a segment boundary.
MutableByteView get_segment(const Buffer& data, std::size_t index, std::uint32_t segment_bytes);

// Both require inner_states.
SegmentRecord create_segment_record(const Fragment& fragment, std::size_t index);
std::vector<SegmentRecord> create_segment_records(const Fragment& fragment);

// Checks record_crc, and corrects an error within one byte. Returns false if the record is unusable.
bool correct_segment_record(SegmentRecord& record, std::uint64_t segment_index);

}  // namespace obt
