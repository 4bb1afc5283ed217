// The expected wait of one push on a node's contacts, over its jitter, failed passes and uncertain capacity.
// It enumerates the likely outcomes, because a search would overfit a fixed sample of them.
#pragma once

#include "programs/planning/search/timeline.h"

namespace obt {

struct PushQuery {
  Seconds time = 0;
  Seconds spread = 0;
  float size_bytes = 0;  // With what earlier pushes have left.
  Seconds next_push_time = 0;
};

struct WaitEstimate {
  float cost = 0;            // Minutes, with a surcharge for long waits.
  float leftover_bytes = 0;  // Expected to be unsent at the next push.
  Seconds last_time = 0;     // No later contact affects the estimate.
};

class WaitEstimator {
 public:
  WaitEstimator(Seconds end_time, double capacity_margin)
      : end_time_(end_time), capacity_margin_(capacity_margin) {}

  WaitEstimate estimate_wait(const Timeline& contacts, const PushQuery& push);
  std::uint64_t get_step_count() const { return step_count_; }  // A measure of the work so far.

 private:
  struct Completion;

  Completion estimate_completion(std::span<const Slot> slots, const PushQuery& push, float start_time);

  Seconds end_time_;
  float capacity_margin_;
  std::uint64_t step_count_ = 0;
};

}  // namespace obt
