// Keyed BLAKE2b, for key derivation and message authentication.
#pragma once

#include <sodium/crypto_generichash.h>

#include "base/core/bytes.h"

namespace obt {

// Hashes the concatenation of `parts`. `Digest` is an array of 16 to 64 bytes.
template <typename Digest>
Digest compute_keyed_hash(ByteView key, std::initializer_list<ByteView> parts) {
  Digest digest;
  crypto_generichash_state state;
  crypto_generichash_init(&state, key.data(), key.size(), digest.size());
  for (const ByteView part : parts) crypto_generichash_update(&state, part.data(), part.size());
  crypto_generichash_final(&state, digest.data(), digest.size());
  return digest;
}

}  // namespace obt
