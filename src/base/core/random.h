// The source of boot ids, transfer ids and jitter: cryptographic in production, seeded in simulation.
#pragma once

#include "base/core/bytes.h"

namespace obt {

class RandomSource {
 public:
  virtual ~RandomSource() = default;
  virtual void fill_bytes(MutableByteView bytes) = 0;  // Thread-safe in production.

  template <typename T>
  T draw_value() {
    static_assert(std::has_unique_object_representations_v<T>);
    T value{};
    fill_bytes({reinterpret_cast<std::uint8_t*>(&value), sizeof value});
    return value;
  }
};

}  // namespace obt
