// Integer arithmetic that rounds up or saturates.
#pragma once

#include <algorithm>
#include <cstdint>

namespace obt {

constexpr std::uint64_t divide_rounding_up(std::uint64_t dividend, std::uint64_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

constexpr std::uint64_t round_up_to_multiple(std::uint64_t value, std::uint64_t unit) {
  return divide_rounding_up(value, unit) * unit;
}

constexpr std::uint64_t subtract_saturating(std::uint64_t minuend, std::uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

}  // namespace obt
