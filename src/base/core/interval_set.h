// A set of byte offsets, stored as sorted, disjoint, non-adjacent, non-empty half-open ranges.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <string>
#include <vector>

namespace obt {

struct Range {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;

  std::uint64_t size() const { return end - begin; }
  bool empty() const { return end <= begin; }
  bool operator==(const Range&) const = default;
};

class IntervalSet {
 public:
  IntervalSet() = default;
  IntervalSet(Range range) { add_range(range); }
  IntervalSet(std::initializer_list<Range> ranges);

  void add_range(Range range);
  void remove_range(Range range);
  bool contains_range(Range range) const;
  Range find_first_overlap(Range range) const;  // Empty if there is none.
  std::uint64_t count_bytes() const;
  IntervalSet get_prefix(std::uint64_t byte_count) const;  // The lowest byte_count offsets.
  std::string to_string() const;

  IntervalSet& operator|=(const IntervalSet& other);
  IntervalSet& operator-=(const IntervalSet& other);
  IntervalSet& operator&=(const IntervalSet& other);
  bool operator==(const IntervalSet&) const = default;

  auto begin() const { return ranges_.begin(); }
  auto end() const { return ranges_.end(); }
  const Range& front() const { return ranges_.front(); }
  const Range& back() const { return ranges_.back(); }
  std::size_t size() const { return ranges_.size(); }  // The number of ranges.
  bool empty() const { return ranges_.empty(); }
  void clear() { ranges_.clear(); }

 private:
  std::vector<Range> ranges_;
};

IntervalSet operator|(IntervalSet left, const IntervalSet& right);
IntervalSet operator-(IntervalSet left, const IntervalSet& right);
IntervalSet operator&(IntervalSet left, const IntervalSet& right);

}  // namespace obt
