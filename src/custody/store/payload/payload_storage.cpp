#include "custody/store/payload/payload_storage.h"

#include <spdlog/spdlog.h>

namespace obt {

PayloadStorage::CheckedFragment PayloadStorage::read_checked_fragment(Range range,
                                                                      const FragmentTransform& transform) {
  if (!is_valid_fragment_range(descriptor_, range)) {
    throw Error(ErrorCode::kInvalidArgument, "range [{}, {}) is not whole segments of payload {}",
                range.begin, range.end, to_string(descriptor_.id));
  }
  if (auto transformed = transform ? try_transform_range(range, transform) : std::nullopt)
    return *std::move(transformed);
  CheckedFragment checked = check_segments(range, read_segments(range));
  if (!checked.corrupt_ranges.empty()) checked = check_segments(range, recover_segments(range));
  if (!checked.corrupt_ranges.empty() && has_parity_) repair_fragment(checked);
  if (checked.corrupt_ranges.empty() && transform) transform(checked.fragment);
  return checked;
}

// `transform` verifies the data, which saves a pass over it. After any failure the caller reads it again, to
// locate and repair the damage.
std::optional<PayloadStorage::CheckedFragment> PayloadStorage::try_transform_range(
    Range range, const FragmentTransform& transform) {
  CheckedFragment checked = check_segments(range, read_segments(range), /*checks_data=*/false);
  if (!checked.corrupt_ranges.empty()) return std::nullopt;
  try {
    transform(checked.fragment);
  } catch (const Error&) {
    return std::nullopt;
  }
  return checked;
}

Range PayloadStorage::get_stripe(std::uint64_t offset) const {
  const std::uint64_t stripe_bytes = kStripeSegments * descriptor_.segment_bytes;
  const std::uint64_t begin = offset - offset % stripe_bytes;
  return {begin, std::min(begin + stripe_bytes, descriptor_.size_bytes)};
}

PayloadStorage::CheckedFragment PayloadStorage::check_segments(Range range, RawSegments raw,
                                                               bool checks_data) const {
  const std::uint32_t segment_bytes = descriptor_.segment_bytes;
  CheckedFragment checked{{.descriptor = descriptor_, .offset = range.begin, .data = raw.data}};
  bool was_record_valid = false;
  for (std::size_t index = 0; index < raw.records.size(); ++index) {
    SegmentRecord& record = raw.records[index];
    const ByteView segment = get_segment(raw.data, index, segment_bytes);
    const std::uint64_t offset = range.begin + index * segment_bytes;
    const bool is_record_valid = correct_segment_record(record, offset / segment_bytes);
    const bool follows_valid_record = std::exchange(was_record_valid, is_record_valid);
    const Range segment_range{offset, offset + segment.size()};
    if (is_record_valid && follows_valid_record && raw.records[index - 1].end_state != record.begin_state) {
      checked.corrupt_ranges.add_range({offset - segment_bytes, segment_range.end});  // The chain breaks.
    } else if (!is_record_valid || !raw.is_readable(segment_range) ||
               (checks_data && compute_crc32c(segment) != record.data_crc)) {
      checked.corrupt_ranges.add_range(segment_range);
    }
    if (index > 0) checked.fragment.inner_states.push_back(record.begin_state);
    checked.fragment.checksums.push_back(
        compute_segment_checksum(offset, record.begin_state, record.end_state, record.data_crc));
  }
  checked.fragment.begin_state = raw.records.front().begin_state;
  checked.fragment.end_state = raw.records.back().end_state;
  if (!checked.corrupt_ranges.empty()) {
    checked.cause = raw.unreadable.ranges.empty() ? "stored data fails its checksum" : raw.unreadable.cause;
  }
  return checked;
}

Fragment PayloadStorage::read_fragment(Range range) {
  CheckedFragment checked = read_checked_fragment(range);
  if (!checked.corrupt_ranges.empty()) {
    throw Error(ErrorCode::kMalformedData, "ranges {} of payload {} are lost: {}",
                checked.corrupt_ranges.to_string(), to_string(descriptor_.id), checked.cause);
  }
  return std::move(checked.fragment);
}

void PayloadStorage::repair_fragment(CheckedFragment& checked) {
  const Range hull{checked.corrupt_ranges.front().begin, checked.corrupt_ranges.back().end};
  for (std::uint64_t begin = hull.begin; begin < hull.end; begin = get_stripe(begin).end) {
    for (const auto& [offset, segment] : repair_stripe(get_stripe(begin))) {
      const Range range{offset, offset + segment.size()};
      if (!checked.corrupt_ranges.contains_range(range)) continue;
      std::ranges::copy(segment, checked.fragment.data.data() + (offset - checked.fragment.offset));
      checked.corrupt_ranges.remove_range(range);
    }
  }
}

std::map<std::uint64_t, Bytes> PayloadStorage::repair_stripe(Range stripe) {
  StripeParity parity(descriptor_.size_bytes, descriptor_.segment_bytes);
  read_parity(get_stripe_index(stripe.begin), parity.get_bytes());
  const std::vector<StripeParity::Erasure> erasures = subtract_intact_segments(stripe, parity);
  std::optional<std::vector<Bytes>> segments = parity.recover_segments(erasures);
  if (!segments) return {};

  std::map<std::uint64_t, Bytes> repaired_segments;
  for (std::size_t index = 0; index < erasures.size(); ++index) {
    if (!erasures[index].expected_crc) continue;  // Without its record, it has no hash states.
    const std::uint64_t offset = stripe.begin + erasures[index].index * descriptor_.segment_bytes;
    spdlog::warn("event=segment_repaired id={} offset={}", to_string(descriptor_.id), offset);
    try {
      overwrite_segment(offset, (*segments)[index]);
    } catch (const Error& error) {
      spdlog::warn("the repaired segment was not written back: {}", error.what());
    }
    has_repaired_ = true;
    repaired_segments[offset] = std::move((*segments)[index]);
  }
  return repaired_segments;
}

std::vector<StripeParity::Erasure> PayloadStorage::subtract_intact_segments(Range stripe,
                                                                            StripeParity& parity) {
  const std::uint32_t segment_bytes = descriptor_.segment_bytes;
  std::vector<StripeParity::Erasure> erasures;
  for (std::uint64_t offset = stripe.begin; offset < stripe.end; offset += kMebibyte) {
    RawSegments raw = recover_segments({offset, std::min(offset + kMebibyte, stripe.end)});
    for (std::size_t index = 0; index < raw.records.size(); ++index) {
      const std::uint64_t segment_index = offset / segment_bytes + index;
      const ByteView segment = get_segment(raw.data, index, segment_bytes);
      StripeParity::Erasure erasure{segment_index % kStripeSegments, segment.size()};
      if (correct_segment_record(raw.records[index], segment_index)) {
        erasure.expected_crc = raw.records[index].data_crc;
      }
      const std::uint64_t begin = segment_index * segment_bytes;
      if (raw.is_readable({begin, begin + segment.size()}) &&
          compute_crc32c(segment) == erasure.expected_crc) {
        parity.add_segment(erasure.index, segment);
      } else {
        erasures.push_back(erasure);
      }
    }
  }
  return erasures;
}

}  // namespace obt
