#include "custody/store/payload/segment_record.h"

namespace obt {
namespace {

std::uint32_t compute_record_crc(SegmentRecord& record, std::uint64_t segment_index) {
  return compute_crc32c(get_record_bytes({&record, 1}).first(offsetof(SegmentRecord, record_crc)),
                        static_cast<std::uint32_t>(segment_index));
}

}  // namespace

MutableByteView get_segment(const Buffer& data, std::size_t index, std::uint32_t segment_bytes) {
  const MutableByteView rest = data.get_view().subspan(index * segment_bytes);
  return rest.first(std::min<std::size_t>(rest.size(), segment_bytes));
}

SegmentRecord create_segment_record(const Fragment& fragment, std::size_t index) {
  const std::uint32_t segment_bytes = fragment.descriptor.segment_bytes;
  const ByteView segment = get_segment(fragment.data, index, segment_bytes);
  const std::uint64_t offset = fragment.offset + index * segment_bytes;
  SegmentRecord record{.begin_state = fragment.get_state_at(offset),
                       .end_state = fragment.get_state_at(offset + segment.size()),
                       .data_crc = compute_crc32c(segment)};
  // The next custodian's checksum derives from the record, so a change since the verification would spread.
  if (fragment.descriptor.is_encrypted &&
      compute_segment_checksum(offset, record.begin_state, record.end_state, record.data_crc) !=
          fragment.checksums.at(index)) {
    throw Error(ErrorCode::kIo, "the segment at offset {} of payload {} changed in memory", offset,
                to_string(fragment.descriptor.id));
  }
  record.record_crc = compute_record_crc(record, offset / segment_bytes);
  return record;
}

std::vector<SegmentRecord> create_segment_records(const Fragment& fragment) {
  std::vector<SegmentRecord> records(count_segments(fragment.data.size(), fragment.descriptor.segment_bytes));
  for (std::size_t index = 0; index < records.size(); ++index)
    records[index] = create_segment_record(fragment, index);
  return records;
}

bool correct_segment_record(SegmentRecord& record, std::uint64_t segment_index) {
  const auto is_valid = [&] { return record.record_crc == compute_record_crc(record, segment_index); };
  if (is_valid()) return true;
  if (record == SegmentRecord{}) return false;  // A hole in the file.
  // Each of the 72 * 255 single-byte errors has its own CRC-32C syndrome.
  for (std::uint8_t& byte : get_record_bytes({&record, 1})) {
    const std::uint8_t original = byte;
    while (++byte != original) {
      if (is_valid()) return true;
    }
  }
  return false;
}

}  // namespace obt
