#include "format/content/member_checksums.h"

#include <algorithm>
#include <bit>
#include <boost/endian/conversion.hpp>

#include "base/core/units.h"
#include "base/platform/source_file.h"
#include "base/wire/serialization.h"

namespace obt {

void MemberChecksumBuilder::append_bytes(ByteView bytes) {
  while (!bytes.empty()) {
    const Range header = walker_.get_header_range();
    if (offset_ == header.begin && offset_ > 0 && !is_entry_open_) {
      const MemberSpan previous = spans_.empty() ? MemberSpan() : spans_.back();
      spans_.push_back({{previous.range.end, offset_}, previous.end_crc, crc_});
      if (spans_.size() >= 2 * kMaximumMemberSpanCount) merge_spans(kMaximumMemberSpanCount);
    }
    const bool is_in_header = offset_ >= header.begin;
    const ByteView part =
        bytes.first(std::min(bytes.size(), (is_in_header ? header.end : header.begin) - offset_));
    crc_ = compute_crc64(part, crc_);
    offset_ += part.size();
    bytes = bytes.subspan(part.size());
    if (is_in_header) header_.insert(header_.end(), part.begin(), part.end());
    if (header_.size() == kTarBlockBytes) handle_header();
  }
}

// After a pax header that overrides a size, the walker reads content as a header. If that is all zeros, the
// archive goes on far beyond its supposed trailer, which encode_checksums() notices.
void MemberChecksumBuilder::handle_header() {
  has_trailer_ = std::ranges::count(header_, 0) == std::ssize(header_);
  is_entry_open_ = is_tar_extension_header(header_);
  walker_.parse_header(std::exchange(header_, {}));
}

void MemberChecksumBuilder::merge_spans(std::size_t maximum_count) {
  while (spans_.size() > maximum_count) {
    std::vector<MemberSpan> merged_spans;
    for (const MemberSpan& span : spans_) {
      if (merged_spans.empty() || span.range.end - merged_spans.back().range.begin > merged_span_bytes_) {
        merged_spans.push_back(span);
      } else {
        merged_spans.back().range.end = span.range.end;
        merged_spans.back().end_crc = span.end_crc;
      }
    }
    spans_ = std::move(merged_spans);
    if (spans_.size() > maximum_count) merged_span_bytes_ += kTarBlockBytes + merged_span_bytes_ / 4;
  }
}

Bytes MemberChecksumBuilder::encode_checksums() {
  if (!has_trailer_ || spans_.empty() || offset_ - spans_.back().range.end > kMebibyte) return {};
  merge_spans(kMaximumMemberSpanCount);
  Encoder encoder;
  for (const MemberSpan& span : spans_) {
    encoder.write_varint(span.range.size() / kTarBlockBytes);
    encoder.write_raw(
        std::bit_cast<std::array<std::uint8_t, sizeof(crc_)>>(boost::endian::native_to_big(span.end_crc)));
  }
  return encoder.take_bytes();
}

std::vector<MemberSpan> decode_member_spans(ByteView member_checksums, std::uint64_t archive_bytes) {
  std::vector<MemberSpan> spans;
  try {
    MemberSpan span;
    for (Decoder decoder(member_checksums); !decoder.get_remaining().empty(); spans.push_back(span)) {
      const std::uint64_t block_count = decoder.read_varint();
      if (block_count == 0 || block_count > (archive_bytes - span.range.end) / kTarBlockBytes) return {};
      span = {{span.range.end, span.range.end + block_count * kTarBlockBytes},
              span.end_crc,
              boost::endian::load_big_u64(decoder.read_raw(sizeof(span.end_crc)).data())};
    }
  } catch (const Error&) {
    return {};
  }
  return spans;
}

}  // namespace obt
