// A reproducible RandomSource, with the distributions that simulations draw from.
#pragma once

#include "base/core/random.h"
#include "base/core/split_mix.h"
#include "base/core/units.h"

namespace obt {

// It avoids the standard library's distributions, which differ between implementations.
class SeededRandom final : public RandomSource {
 public:
  explicit SeededRandom(std::uint64_t seed) : generator_(seed) {}

  void fill_bytes(MutableByteView bytes) override;
  Bytes draw_bytes(std::size_t size);
  std::uint64_t draw_bits() { return generator_.draw_integer(); }
  std::uint64_t draw_integer(std::uint64_t minimum, std::uint64_t maximum);  // Both bounds are inclusive.
  double draw_real(double minimum, double maximum);
  Duration draw_duration(Duration minimum, Duration maximum);
  bool draw_bool(double probability) { return draw_real(0, 1) < probability; }

  template <typename T>
  T draw_element(const std::vector<T>& elements) {
    return elements.at(draw_integer(0, elements.size() - 1));
  }

 private:
  SplitMix64 generator_;
};

}  // namespace obt
