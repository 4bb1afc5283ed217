// The contacts of one antenna or one node.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "base/core/error.h"

namespace obt {

using Seconds = std::int32_t;  // A duration, or a time since the whole second in which the period starts.
using PassIndex = std::uint32_t;

struct Window {
  Seconds start = 0;
  Seconds end = 0;

  Seconds get_duration() const { return end - start; }
  bool is_empty() const { return end <= start; }
  Window intersect(Window other) const { return {std::max(start, other.start), std::min(end, other.end)}; }
  bool operator==(const Window&) const = default;
};

// One rate of a pass. It lasts until the next step; the last step of a pass only marks its end.
struct RateStep {
  float start = 0;
  float bytes_per_second = 0;
  float preceding_bytes = 0;  // The capacity of the pass before `start`.
};

// The capacity of a pass before `time`, which must lie within it.
inline float compute_preceding_bytes(const RateStep* steps, float time) {
  while (steps[1].start < time) ++steps;
  return steps->preceding_bytes + (time - steps->start) * steps->bytes_per_second;
}

// A booked contact, with copies of what the wait estimate reads.
struct Slot : Window {
  PassIndex pass_index = 0;
  float failure_probability = 0;
  float start_bytes = 0;  // The capacity of the pass before `start`.
  float end_bytes = 0;
  const RateStep* steps = nullptr;
};

class Timeline {
 public:
  explicit Timeline(Seconds gap) : gap_(gap) {}

  Seconds get_gap() const { return gap_; }                    // Required between two slots.
  std::span<const Slot> get_slots() const { return slots_; }  // Sorted and disjoint.
  // The index of the first slot that ends after `time`.
  std::size_t find_index(Seconds time) const {
    return std::ranges::upper_bound(slots_, time, {}, &Slot::end) - slots_.begin();
  }
  // The first slot that is less than the gap away from `window`, or null.
  const Slot* find_conflict(Window window) const {
    const std::size_t index = find_index(window.start - gap_);
    return index < slots_.size() && slots_[index].start < window.end + gap_ ? &slots_[index] : nullptr;
  }
  // The part of `limit` into which the slot at `window` can grow.
  Window find_free_window(Window window, Window limit) const {
    const std::size_t index = find_index(window.start);
    if (index > 0) limit.start = std::max(limit.start, slots_[index - 1].end + gap_);
    if (index + 1 < slots_.size()) limit.end = std::min(limit.end, slots_[index + 1].start - gap_);
    return limit;
  }

  // Either of `window` and `slot` may be empty.
  void replace_slot(Window window, const Slot& slot) {
    if (!window.is_empty()) {
      const auto position = slots_.begin() + find_index(window.start);
      OBT_CHECK(position != slots_.end() && position->pass_index == slot.pass_index);
      if (!window.intersect(slot).is_empty()) {
        *position = slot;
        return;
      }
      slots_.erase(position);
    }
    if (!slot.is_empty()) slots_.insert(slots_.begin() + find_index(slot.start), slot);
  }

 private:
  Seconds gap_;
  std::vector<Slot> slots_;
};

}  // namespace obt
