#include "store/payload/payload_storage.h"

#include <spdlog/spdlog.h>

namespace obt {

PayloadStorage::CheckedFragment PayloadStorage::read_checked_fragment(Range range) {
  if (!is_valid_fragment_range(descriptor_, range)) {
    throw Error(ErrorCode::kInvalidArgument, "range [{}, {}) is not whole segments of payload {}",
                range.begin, range.end, to_string(descriptor_.id));
  }
  const std::uint32_t segment_bytes = descriptor_.segment_bytes;
  RawSegments raw = read_segments(range);
  CheckedFragment checked{{.descriptor = descriptor_, .offset = range.begin, .data = raw.data}};
  IntervalSet ranges_without_states;
  bool was_record_valid = false;
  for (std::size_t index = 0; index < raw.records.size(); ++index) {
    SegmentRecord& record = raw.records[index];
    const ByteView segment = get_segment(raw.data, index, segment_bytes);
    const std::uint64_t offset = range.begin + index * segment_bytes;
    const bool is_record_valid = correct_segment_record(record, offset / segment_bytes);
    const bool follows_valid_record = std::exchange(was_record_valid, is_record_valid);
    if (!is_record_valid) {
      ranges_without_states.add_range({offset, offset + segment.size()});
    } else if (follows_valid_record && raw.records[index - 1].end_state != record.begin_state) {
      ranges_without_states.add_range(
          {offset - segment_bytes, offset + segment.size()});  // The chain breaks.
    } else if (compute_crc32c(segment) != record.data_crc) {
      checked.corrupt_ranges.add_range({offset, offset + segment.size()});
    }
    if (index > 0) checked.fragment.inner_states.push_back(record.begin_state);
  }
  checked.fragment.begin_state = raw.records.front().begin_state;
  checked.fragment.end_state = raw.records.back().end_state;
  if (has_parity_ && !checked.corrupt_ranges.empty()) repair_fragment(checked);
  checked.corrupt_ranges |= ranges_without_states;
  return checked;
}

Fragment PayloadStorage::read_fragment(Range range) {
  CheckedFragment checked = read_checked_fragment(range);
  if (!checked.corrupt_ranges.empty()) {
    throw Error(ErrorCode::kMalformedData, "ranges {} of payload {} fail their checksums",
                checked.corrupt_ranges.to_string(), to_string(descriptor_.id));
  }
  return std::move(checked.fragment);
}

void PayloadStorage::repair_fragment(CheckedFragment& checked) {
  const std::uint64_t stripe_bytes = kStripeSegments * descriptor_.segment_bytes;
  const Range hull{checked.corrupt_ranges.front().begin, checked.corrupt_ranges.back().end};
  for (std::uint64_t index = hull.begin / stripe_bytes; index * stripe_bytes < hull.end; ++index) {
    for (const auto& [offset, segment] : repair_stripe(index)) {
      const Range range{offset, offset + segment.size()};
      if (!checked.corrupt_ranges.contains_range(range)) continue;
      std::ranges::copy(segment, checked.fragment.data.data() + (offset - checked.fragment.offset));
      checked.corrupt_ranges.remove_range(range);
    }
  }
}

std::map<std::uint64_t, Bytes> PayloadStorage::repair_stripe(std::uint64_t stripe_index) {
  const std::uint64_t stripe_bytes = kStripeSegments * descriptor_.segment_bytes;
  const Range stripe{stripe_index * stripe_bytes,
                     std::min((stripe_index + 1) * stripe_bytes, descriptor_.size_bytes)};
  StripeParity parity(descriptor_.size_bytes, descriptor_.segment_bytes);
  read_parity(stripe_index, parity.get_bytes());
  const std::vector<StripeParity::Erasure> erasures = subtract_intact_segments(stripe, parity);
  std::optional<std::vector<Bytes>> segments = parity.recover_segments(erasures);
  if (!segments) return {};

  std::map<std::uint64_t, Bytes> repaired_segments;
  for (std::size_t index = 0; index < erasures.size(); ++index) {
    const std::uint64_t offset = stripe.begin + erasures[index].index * descriptor_.segment_bytes;
    spdlog::warn("repaired the corrupt segment at offset {} of payload {} from parity", offset,
                 to_string(descriptor_.id));
    try {
      overwrite_segment(offset, (*segments)[index]);
    } catch (const Error& error) {
      spdlog::warn("the repaired segment was not written back: {}", error.what());
    }
    repaired_segments[offset] = std::move((*segments)[index]);
  }
  return repaired_segments;
}

std::vector<StripeParity::Erasure> PayloadStorage::subtract_intact_segments(Range stripe,
                                                                            StripeParity& parity) {
  const std::uint32_t segment_bytes = descriptor_.segment_bytes;
  std::vector<StripeParity::Erasure> erasures;
  for (std::uint64_t offset = stripe.begin; offset < stripe.end; offset += kMebibyte) {
    RawSegments raw = read_segments({offset, std::min(offset + kMebibyte, stripe.end)});
    for (std::size_t index = 0; index < raw.records.size(); ++index) {
      const std::uint64_t segment_index = offset / segment_bytes + index;
      const ByteView segment = get_segment(raw.data, index, segment_bytes);
      StripeParity::Erasure erasure{segment_index % kStripeSegments, segment.size()};
      if (correct_segment_record(raw.records[index], segment_index)) {
        erasure.expected_crc = raw.records[index].data_crc;
      }
      if (compute_crc32c(segment) == erasure.expected_crc) {
        parity.add_segment(erasure.index, segment);
      } else {
        erasures.push_back(erasure);
      }
    }
  }
  return erasures;
}

}  // namespace obt
