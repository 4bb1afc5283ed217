#include "base/simulation/seeded_random.h"

#include <cstring>

namespace obt {

void SeededRandom::fill_bytes(MutableByteView bytes) {
  for (; bytes.size() >= sizeof(std::uint64_t); bytes = bytes.subspan(sizeof(std::uint64_t))) {
    const std::uint64_t bits = draw_bits();
    std::memcpy(bytes.data(), &bits, sizeof bits);
  }
  for (std::uint8_t& byte : bytes) byte = static_cast<std::uint8_t>(draw_bits());
}

Bytes SeededRandom::draw_bytes(std::size_t size) {
  Bytes bytes(size);
  fill_bytes(bytes);
  return bytes;
}

std::uint64_t SeededRandom::draw_integer(std::uint64_t minimum, std::uint64_t maximum) {
  return minimum + static_cast<std::uint64_t>(((__uint128_t{maximum - minimum} + 1) * draw_bits()) >> 64);
}

double SeededRandom::draw_real(double minimum, double maximum) {
  return minimum + (maximum - minimum) * generator_.draw_fraction();
}

Duration SeededRandom::draw_duration(Duration minimum, Duration maximum) {
  return minimum + Duration(draw_integer(0, (maximum - minimum).count()));
}

}  // namespace obt
