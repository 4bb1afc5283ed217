#include "archive/publication/hash_chain_verifier.h"

#include "format/manifest/hash_chain.h"

namespace obt {

HashChainVerifier::HashChainVerifier(const Content& content)
    : payload_bytes_(content.payload_bytes),
      unmatched_states_{{0, {kInitialHashState}}, {payload_bytes_, {content.payload_sha256}}} {}

bool HashChainVerifier::verify_part(PayloadReader& reader, Range part, const ByteSink& sink) {
  bool is_valid = true;
  for (std::uint64_t offset = part.begin; offset < part.end; offset += kMaximumFragmentBytes) {
    const Range range{offset, std::min(offset + kMaximumFragmentBytes, part.end)};
    const std::optional<Fragment> fragment = read_valid_fragment(reader, range);
    if (!fragment) record_corrupt_segments(reader, range);
    is_valid &= fragment && match_boundaries(*fragment);
    if (is_valid) sink(fragment->data.get_view());
  }
  return is_valid;
}

std::optional<Fragment> HashChainVerifier::read_verified_part(PayloadReader& reader, Range part) {
  if (const std::optional<Fragment> fragment = read_valid_fragment(reader, part))
    return match_boundaries(*fragment) ? fragment : std::nullopt;
  if (!verify_part(reader, part, [](ByteView) {}))
    return std::nullopt;  // Shorter reads locate the corruption.
  throw Error(ErrorCode::kUnavailable, "two reads of payload range [{}, {}) differ", part.begin, part.end);
}

IntervalSet HashChainVerifier::get_corrupt_ranges() const {
  const std::scoped_lock lock(mutex_);
  return corrupt_ranges_;
}

std::optional<Fragment> HashChainVerifier::read_valid_fragment(PayloadReader& reader, Range range) const {
  try {
    Fragment fragment = reader.read_fragment(range);
    // The checksums of an encrypted fragment prove nothing about the digest.
    if (fragment.descriptor.size_bytes == payload_bytes_ && !fragment.descriptor.is_encrypted &&
        verify_fragment(fragment))
      return fragment;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kMalformedData && error.get_code() != ErrorCode::kNotFound) throw;
  }
  return std::nullopt;
}

void HashChainVerifier::record_corrupt_segments(PayloadReader& reader, Range range) {
  IntervalSet segments;
  const std::uint64_t unit_bytes = reader.get_discard_unit_bytes();
  for (std::uint64_t offset = range.begin; offset < range.end; offset += unit_bytes) {
    const Range segment{offset, std::min(offset + unit_bytes, range.end)};
    if (!read_valid_fragment(reader, segment)) segments.add_range(segment);
  }
  const std::scoped_lock lock(mutex_);
  corrupt_ranges_ |= segments.empty() ? IntervalSet(range) : segments;
}

bool HashChainVerifier::match_boundaries(const Fragment& fragment) {
  return add_verified_range(
      {fragment.offset, fragment.get_range().end, fragment.begin_state, fragment.end_state});
}

bool HashChainVerifier::add_verified_range(const VerifiedRange& range) {
  const std::uint64_t side_bytes = std::min(range.end - range.begin, kMaximumFragmentBytes);
  const bool is_begin_match =
      match_boundary_state(range.begin, {range.begin_state, {range.begin, range.begin + side_bytes}});
  const bool is_end_match =
      match_boundary_state(range.end, {range.end_state, {range.end - side_bytes, range.end}});
  return is_begin_match && is_end_match;
}

// Either side of a break in the hash chain may be the wrong one, so both are corrupt.
bool HashChainVerifier::match_boundary_state(std::uint64_t boundary, const BoundaryState& boundary_state) {
  const std::scoped_lock lock(mutex_);
  const auto [other, is_first] = unmatched_states_.emplace(boundary, boundary_state);
  if (is_first) return true;
  const bool is_match = other->second.state == boundary_state.state;
  if (!is_match) corrupt_ranges_ |= IntervalSet{boundary_state.range, other->second.range};
  unmatched_states_.erase(other);
  return is_match;
}

}  // namespace obt
