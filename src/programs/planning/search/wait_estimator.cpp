#include "programs/planning/search/wait_estimator.h"

#include <array>
#include <utility>

namespace obt {
namespace {

// A less likely failure is not enumerated: the pass then counts with its mean capacity.
constexpr float kMinimumBranchProbability = 0.004F;
constexpr std::size_t kMaximumBranchCount = 48;
constexpr int kMinimumJitterStepCount = 3;
constexpr int kMaximumJitterStepCount = 24;
constexpr Seconds kMaximumJitterStep = 480;
constexpr float kMinimumCapacityMargin = 0.01F;
constexpr float kSquaredWaitWeight = 0.002F;  // For each square minute. It limits the longest waits.
constexpr float kUnsentPushSeconds = 3600;    // After the period, for a push of which nothing was sent.

// One combination of failed and working passes.
struct Branch {
  float probability;
  float sent_bytes;
};

// The nominal capacity that a push needs is uniformly distributed in this range.
struct Requirement {
  float minimum_bytes = 0;
  float maximum_bytes = 0;
  float density = 1 / (maximum_bytes - minimum_bytes);

  float clamp_bytes(float size_bytes) const {
    return std::min(std::max(size_bytes, minimum_bytes), maximum_bytes);
  }
  float get_unfinished_probability(const Branch& branch) const {
    return branch.probability * (maximum_bytes - clamp_bytes(branch.sent_bytes)) * density;
  }
  float get_mean_unsent_bytes(const Branch& branch) const {
    return (clamp_bytes(branch.sent_bytes) + maximum_bytes) / 2 - branch.sent_bytes;
  }
};

float find_time_of_bytes(const Slot& slot, float size_bytes) {
  if (size_bytes >= slot.end_bytes) return slot.end;
  const RateStep* step = slot.steps;
  while (step[1].start < slot.end && step[1].preceding_bytes <= size_bytes) ++step;
  return step->start + (size_bytes - step->preceding_bytes) / std::max(step->bytes_per_second, 1.0F);
}

}  // namespace

// Moments of the time from the nominal push time to the last byte.
struct WaitEstimator::Completion {
  float mean = 0;
  float mean_square = 0;
  float leftover_bytes = 0;
  Seconds last_time = 0;

  void add_outcome(float probability, float seconds) {
    mean += probability * seconds;
    mean_square += probability * seconds * seconds;
  }
};

WaitEstimate WaitEstimator::estimate_wait(const Timeline& contacts, const PushQuery& push) {
  const int step_count =
      std::clamp(2 * push.spread / kMaximumJitterStep, kMinimumJitterStepCount, kMaximumJitterStepCount);
  std::span<const Slot> slots = contacts.get_slots().subspan(contacts.find_index(push.time - push.spread));
  WaitEstimate estimate;
  Completion completion;
  // The trapezoidal rule. Without samples at both ends, the search would not allow for the latest pushes.
  for (int sample = 0; sample <= step_count; ++sample) {
    const float weight = (sample == 0 || sample == step_count ? 0.5F : 1.0F) / step_count;
    const float offset = push.spread * (2.0F * sample / step_count - 1);
    const float time = push.time + offset;
    // Samples between the same two contacts complete at the same time.
    if (sample == 0 || (!slots.empty() && slots.front().start < time)) {
      while (!slots.empty() && slots.front().end <= time) slots = slots.subspan(1);
      completion = estimate_completion(slots, push, time);
    }
    const float minutes = (completion.mean - offset) / 60;
    const float square_minutes =
        (completion.mean_square - offset * (2 * completion.mean - offset)) / (60 * 60);
    estimate.cost += weight * (minutes + kSquaredWaitWeight * square_minutes);
    estimate.leftover_bytes += weight * completion.leftover_bytes;
    estimate.last_time = std::max(estimate.last_time, completion.last_time);
  }
  return estimate;
}

WaitEstimator::Completion WaitEstimator::estimate_completion(std::span<const Slot> slots,
                                                             const PushQuery& push, float start_time) {
  const Requirement requirement{push.size_bytes,
                                push.size_bytes * (1 + std::max(capacity_margin_, kMinimumCapacityMargin))};
  std::array<Branch, kMaximumBranchCount> branches;
  branches[0] = {1, 0};
  std::size_t count = 1;
  const auto sum_unsent_bytes = [&] {
    float size_bytes = 0;
    for (const Branch& branch : std::span(branches).first(count))
      size_bytes +=
          requirement.get_unfinished_probability(branch) * requirement.get_mean_unsent_bytes(branch);
    return size_bytes;
  };

  Completion completion;
  bool is_before_next_push = true;
  for (const Slot& slot : slots) {
    if (slot.start >= push.next_push_time && std::exchange(is_before_next_push, false))
      completion.leftover_bytes = sum_unsent_bytes();
    const float start_bytes =
        slot.start < start_time ? compute_preceding_bytes(slot.steps, start_time) : slot.start_bytes;
    step_count_ += count;
    // Backwards, so that it visits no branch that it appends or moves.
    for (std::size_t index = count; index-- > 0;) {
      Branch& branch = branches[index];
      float capacity_bytes = slot.end_bytes - start_bytes;
      if (requirement.get_unfinished_probability(branch) * slot.failure_probability >=
              kMinimumBranchProbability &&
          count < kMaximumBranchCount) {
        branches[count++] = {branch.probability * slot.failure_probability, branch.sent_bytes};
        branch.probability *= 1 - slot.failure_probability;
      } else {
        capacity_bytes *= 1 - slot.failure_probability;
      }
      const float earlier_bytes = std::exchange(branch.sent_bytes, branch.sent_bytes + capacity_bytes);
      if (branch.sent_bytes <= requirement.minimum_bytes) continue;
      const float lower_bytes = requirement.clamp_bytes(earlier_bytes);
      const float upper_bytes = requirement.clamp_bytes(branch.sent_bytes);
      const float time =
          find_time_of_bytes(slot, start_bytes + (lower_bytes + upper_bytes) / 2 - earlier_bytes);
      completion.add_outcome(branch.probability * (upper_bytes - lower_bytes) * requirement.density,
                             time - push.time);
      if (branch.sent_bytes >= requirement.maximum_bytes) branch = branches[--count];
    }
    completion.last_time = slot.end;
    if (count == 0) return completion;
  }
  if (is_before_next_push) completion.leftover_bytes = sum_unsent_bytes();
  for (const Branch& branch : std::span(branches).first(count)) {
    completion.add_outcome(
        requirement.get_unfinished_probability(branch),
        end_time_ - push.time +
            kUnsentPushSeconds * requirement.get_mean_unsent_bytes(branch) / push.size_bytes);
  }
  completion.last_time = end_time_;
  return completion;
}

}  // namespace obt
