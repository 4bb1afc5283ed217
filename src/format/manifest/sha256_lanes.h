// SHA-256's compression function on 16 independent inputs at once, one in each AVX-512 lane. No packaged
// library's multi-buffer SHA-256 accepts and returns intermediate states (journal/hash-chain.md).
#pragma once

#include "format/manifest/fragment.h"

namespace obt {

struct HashStep {
  const std::uint8_t* data = nullptr;
  HashState state{};
};

// Advances each step's state over size_bytes of its data, a multiple of 64.
void advance_hash_states(std::span<HashStep> steps, std::size_t size_bytes);

}  // namespace obt
