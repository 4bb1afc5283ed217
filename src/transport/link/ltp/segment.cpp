#include "transport/link/ltp/segment.h"

#include <bit>

namespace obt::ltp {
namespace {

constexpr std::size_t kMaximumSdnvBytes = 10;
constexpr std::uint16_t kUndefinedTypeMask = 1 << 5 | 1 << 6 | 1 << 10 | 1 << 11;

// Visits the header's fields in wire order. Its one-byte fields are below 128, and so equal their SDNVs.
void visit_fields(const Segment& segment, auto visit_field) {
  const auto visit = [&](auto... fields) { (visit_field(static_cast<std::uint64_t>(fields)), ...); };
  constexpr int kExtensionCounts = 0;
  visit(segment.type, segment.originator, segment.session_number, kExtensionCounts);
  if (is_data(segment.type)) {
    visit(segment.client_service, segment.range.begin, segment.range.size());
    if (is_checkpoint(segment.type)) visit(segment.checkpoint_serial, segment.report_serial);
  } else if (segment.type == SegmentType::kReport) {
    visit(segment.report_serial, segment.checkpoint_serial, segment.range.end, segment.range.begin,
          segment.claims.size());
    for (const Range claim : segment.claims) visit(claim.begin - segment.range.begin, claim.size());
  } else if (segment.type == SegmentType::kReportAcknowledgment) {
    visit(segment.report_serial);
  } else if (is_cancel(segment.type)) {
    visit(segment.reason);
  }
}

std::uint64_t read_sdnv(Decoder& decoder) {
  std::uint64_t value = 0;
  for (std::size_t index = 0; index < kMaximumSdnvBytes && std::countl_zero(value) >= 7; ++index) {
    const std::uint8_t byte = decoder.read_raw(1)[0];
    value = value << 7 | (byte & 0x7f);
    if (byte < 0x80) return value;
  }
  throw Error(ErrorCode::kMalformedData, "SDNV exceeds 64 bits");
}

// Sections 3.2.1 and 3.2.2.
std::uint64_t read_nonzero_serial(Decoder& decoder, std::string_view name) {
  const std::uint64_t serial = read_sdnv(decoder);
  if (serial == 0) throw Error(ErrorCode::kMalformedData, "LTP segment has {}=0", name);
  return serial;
}

// Reads an offset from the start of `bounds` and a length.
Range read_range(Decoder& decoder, Range bounds) {
  const std::uint64_t offset = read_sdnv(decoder);
  const std::uint64_t length = read_sdnv(decoder);
  if (length == 0 || offset > bounds.size() || length > bounds.size() - offset) {
    throw Error(ErrorCode::kMalformedData, "LTP range offset={} length={} is empty or exceeds {} bytes",
                offset, length, bounds.size());
  }
  return {bounds.begin + offset, bounds.begin + offset + length};
}

void skip_extensions(Decoder& decoder, int extension_count) {
  for (; extension_count > 0; --extension_count) {
    decoder.read_raw(1);
    decoder.read_raw(read_sdnv(decoder));
  }
}

void read_data(Decoder& decoder, Segment& segment) {
  segment.client_service = read_sdnv(decoder);
  segment.range = read_range(decoder, {0, UINT64_MAX});
  if (is_checkpoint(segment.type)) {
    segment.checkpoint_serial = read_nonzero_serial(decoder, "checkpoint_serial");
    segment.report_serial = read_sdnv(decoder);
  }
  segment.data = decoder.read_raw(segment.range.size());
}

void read_report(Decoder& decoder, Segment& segment) {
  segment.report_serial = read_nonzero_serial(decoder, "report_serial");
  segment.checkpoint_serial = read_sdnv(decoder);
  segment.range.end = read_sdnv(decoder);
  segment.range.begin = read_sdnv(decoder);
  if (segment.range.begin >= segment.range.end) {
    throw Error(ErrorCode::kMalformedData, "LTP report has lower_bound={}, not below upper_bound={}",
                segment.range.begin, segment.range.end);
  }
  for (std::uint64_t claim_count = read_sdnv(decoder); claim_count > 0; --claim_count) {
    const Range claim = read_range(decoder, segment.range);
    if (!segment.claims.empty() && claim.begin < segment.claims.back().end) {
      throw Error(ErrorCode::kMalformedData, "LTP claim at offset={} precedes the previous claim's end={}",
                  claim.begin, segment.claims.back().end);
    }
    segment.claims.add_range(claim);
  }
}

}  // namespace

std::size_t get_sdnv_size(std::uint64_t value) { return (std::bit_width(value | 1) + 6) / 7; }

std::size_t get_header_size(const Segment& segment) {
  std::size_t size = 0;
  visit_fields(segment, [&](std::uint64_t value) { size += get_sdnv_size(value); });
  return size;
}

std::size_t write_header(const Segment& segment, MutableByteView output) {
  std::size_t size = 0;
  visit_fields(segment, [&](std::uint64_t value) {
    std::size_t remaining_bytes = get_sdnv_size(value);
    OBT_CHECK(size + remaining_bytes <= output.size());
    while (--remaining_bytes > 0) output[size++] = 0x80 | (value >> (7 * remaining_bytes));
    output[size++] = value & 0x7f;
  });
  return size;
}

Segment read_segment(Decoder& decoder) {
  const std::uint8_t control_byte = decoder.read_raw(1)[0];
  if (control_byte > 0x0f || (kUndefinedTypeMask >> control_byte & 1)) {
    throw Error(ErrorCode::kMalformedData, "LTP control_byte={:#x} has an undefined version or type",
                control_byte);
  }
  Segment segment{.type = static_cast<SegmentType>(control_byte),
                  .originator = read_sdnv(decoder),
                  .session_number = read_sdnv(decoder)};
  const std::uint8_t extension_counts = decoder.read_raw(1)[0];
  skip_extensions(decoder, extension_counts >> 4);
  if (is_data(segment.type)) {
    read_data(decoder, segment);
  } else if (segment.type == SegmentType::kReport) {
    read_report(decoder, segment);
  } else if (segment.type == SegmentType::kReportAcknowledgment) {
    segment.report_serial = read_nonzero_serial(decoder, "report_serial");
  } else if (is_cancel(segment.type)) {
    segment.reason = static_cast<CancelReason>(decoder.read_raw(1)[0]);
  }
  skip_extensions(decoder, extension_counts & 0x0f);
  return segment;
}

}  // namespace obt::ltp
