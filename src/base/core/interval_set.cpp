#include "base/core/interval_set.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <span>

namespace obt {
namespace {

using RangeSpan = std::span<const Range>;

// The ranges that overlap the interval from the first to the last offset of `other`.
RangeSpan select_overlapping(RangeSpan ranges, RangeSpan other) {
  if (other.empty()) return {};
  return {std::ranges::upper_bound(ranges, other.front().begin, {}, &Range::end),
          std::ranges::lower_bound(ranges, other.back().end, {}, &Range::begin)};
}

// Sweeps over the boundaries of both lists, and keeps the offsets for which is_member(in_left, in_right).
template <typename Predicate>
std::vector<Range> combine_ranges(RangeSpan left, RangeSpan right, Predicate is_member) {
  const auto get_boundary = [](RangeSpan ranges, std::size_t index) {
    if (index == 2 * ranges.size()) return UINT64_MAX;
    return index % 2 == 0 ? ranges[index / 2].begin : ranges[index / 2].end;
  };
  std::vector<Range> result;
  result.reserve(std::max(left.size(), right.size()));
  bool was_member = false;
  for (std::size_t left_index = 0, right_index = 0;;) {
    const std::uint64_t left_boundary = get_boundary(left, left_index);
    const std::uint64_t right_boundary = get_boundary(right, right_index);
    const std::uint64_t offset = std::min(left_boundary, right_boundary);
    if (was_member) result.back().end = offset;
    if (offset == UINT64_MAX) return result;
    if (left_boundary == offset) ++left_index;
    if (right_boundary == offset) ++right_index;
    const bool is_now_member = is_member(left_index % 2 == 1, right_index % 2 == 1);
    if (is_now_member && !was_member) result.push_back({offset, offset});
    was_member = is_now_member;
  }
}

}  // namespace

IntervalSet::IntervalSet(std::initializer_list<Range> ranges) {
  for (const Range range : ranges) add_range(range);
}

void IntervalSet::add_range(Range range) {
  if (range.empty()) return;
  const auto first = std::ranges::lower_bound(ranges_, range.begin, {}, &Range::end);
  const auto last = std::ranges::upper_bound(ranges_, range.end, {}, &Range::begin);
  if (first == last) {
    ranges_.insert(first, range);
    return;
  }
  *first = {std::min(range.begin, first->begin), std::max(range.end, (last - 1)->end)};
  ranges_.erase(first + 1, last);
}

void IntervalSet::remove_range(Range range) {
  if (range.empty()) return;
  const auto first = std::ranges::upper_bound(ranges_, range.begin, {}, &Range::end);
  const auto last = std::ranges::lower_bound(ranges_, range.end, {}, &Range::begin);
  if (first == last) return;
  const Range lower_remainder{first->begin, range.begin};
  const Range upper_remainder{range.end, (last - 1)->end};
  auto position = ranges_.erase(first, last);
  if (!upper_remainder.empty()) position = ranges_.insert(position, upper_remainder);
  if (!lower_remainder.empty()) ranges_.insert(position, lower_remainder);
}

bool IntervalSet::contains_range(Range range) const {
  return range.empty() || find_first_overlap(range) == range;
}

Range IntervalSet::find_first_overlap(Range range) const {
  const auto candidate = std::ranges::upper_bound(ranges_, range.begin, {}, &Range::end);
  if (candidate == ranges_.end() || candidate->begin >= range.end) return {};
  return {std::max(candidate->begin, range.begin), std::min(candidate->end, range.end)};
}

std::uint64_t IntervalSet::count_bytes() const {
  std::uint64_t byte_count = 0;
  for (const Range range : ranges_) byte_count += range.size();
  return byte_count;
}

IntervalSet IntervalSet::get_prefix(std::uint64_t byte_count) const {
  IntervalSet prefix;
  for (const Range range : ranges_) {
    if (byte_count == 0) break;
    const std::uint64_t length = std::min(byte_count, range.size());
    prefix.ranges_.push_back({range.begin, range.begin + length});
    byte_count -= length;
  }
  return prefix;
}

std::string IntervalSet::to_string() const {
  std::string text = "{";
  for (const Range range : ranges_) text += fmt::format("[{},{})", range.begin, range.end);
  return text + "}";
}

IntervalSet& IntervalSet::operator|=(const IntervalSet& other) {
  if (other.size() == 1) add_range(other.front());
  if (other.size() > 1) ranges_ = combine_ranges(ranges_, other.ranges_, std::logical_or());
  return *this;
}

IntervalSet& IntervalSet::operator-=(const IntervalSet& other) {
  const RangeSpan removed = select_overlapping(other.ranges_, ranges_);
  if (removed.size() == 1) remove_range(removed.front());
  if (removed.size() > 1) ranges_ = combine_ranges(ranges_, removed, std::greater());
  return *this;
}

IntervalSet& IntervalSet::operator&=(const IntervalSet& other) {
  ranges_ = combine_ranges(select_overlapping(ranges_, other.ranges_),
                           select_overlapping(other.ranges_, ranges_), std::logical_and());
  return *this;
}

IntervalSet operator|(IntervalSet left, const IntervalSet& right) { return std::move(left |= right); }
IntervalSet operator-(IntervalSet left, const IntervalSet& right) { return std::move(left -= right); }
IntervalSet operator&(IntervalSet left, const IntervalSet& right) { return std::move(left &= right); }

}  // namespace obt
