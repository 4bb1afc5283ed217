// The operating system's cryptographic random source.
#pragma once

#include <sodium/randombytes.h>

#include "base/core/random.h"

namespace obt {

class SystemRandom : public RandomSource {
 public:
  void fill_bytes(MutableByteView bytes) override { randombytes_buf(bytes.data(), bytes.size()); }
};

}  // namespace obt
