// The floating-point element types that the codec models.
#pragma once

#include <array>
#include <cstddef>

namespace obt {

// The values are part of the payload format.
enum class FloatType { kBf16, kFp16, kFp32, kFp8E4M3, kFp8E5M2, kMaximum = kFp8E5M2 };

// From the highest bit: a sign, the exponent and the mantissa. Elements are little-endian.
struct FloatFormat {
  int exponent_bits = 0;
  int mantissa_bits = 0;
};

constexpr FloatFormat get_float_format(FloatType type) {
  constexpr std::array<FloatFormat, 5> kFormats = {{{8, 7}, {5, 10}, {8, 23}, {4, 3}, {5, 2}}};
  return kFormats.at(static_cast<std::size_t>(type));
}

constexpr std::size_t get_element_bytes(FloatType type) {
  const FloatFormat format = get_float_format(type);
  return (1 + format.exponent_bits + format.mantissa_bits) / 8;
}

}  // namespace obt
