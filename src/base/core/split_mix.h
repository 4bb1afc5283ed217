// SplitMix64 (Steele, Lea and Flood, 2014): a seeded generator with 8 bytes of state and random access.
#pragma once

#include <cstdint>

namespace obt {

// Returns output number `index` of the sequence for `seed`. Also derives independent seeds from one.
constexpr std::uint64_t compute_split_mix(std::uint64_t seed, std::uint64_t index) {
  std::uint64_t value = seed + (index + 1) * 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

class SplitMix64 {
 public:
  explicit SplitMix64(std::uint64_t seed) : seed_(seed) {}

  std::uint64_t draw_integer() { return compute_split_mix(seed_, index_++); }
  double draw_fraction() { return static_cast<double>(draw_integer() >> 11) * 0x1p-53; }  // In [0, 1).

 private:
  std::uint64_t seed_;
  std::uint64_t index_ = 0;
};

}  // namespace obt
