// The versions of loaded plans. The plan with the higher version replaces the other; plan.csv is version 0.
#pragma once

#include <algorithm>
#include <cstdint>

namespace obt {

// Release 0.2 used DTN times in milliseconds. Each of them is lower, whatever the clock showed.
inline constexpr std::uint64_t kFirstCountedPlanVersion = 10'000'000'000'000;
// A version is a count of loads followed by six random digits, which distinguish concurrent loads.
inline constexpr std::uint64_t kPlanVersionStep = 1'000'000;

constexpr std::uint64_t compute_next_plan_version(std::uint64_t highest_version, std::uint64_t random_value) {
  const std::uint64_t load_count = std::max(highest_version, kFirstCountedPlanVersion) / kPlanVersionStep;
  return (load_count + 1) * kPlanVersionStep + random_value % kPlanVersionStep;
}

}  // namespace obt
