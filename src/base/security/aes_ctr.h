// AES-256 in counter mode. A counter block is a 96-bit nonce and a big-endian 32-bit counter that starts
// at 1.
#pragma once

#include <array>

#include "base/core/bytes.h"

namespace obt {

// Several threads may use one object at once.
class Aes256Ctr {
 public:
  using Key = std::array<std::uint8_t, 32>;
  using Nonce = std::array<std::uint8_t, 12>;

  explicit Aes256Ctr(const Key& key);

  // Encrypts or decrypts. `output` has the size of `input`, which is not empty, and may be the same memory.
  void transform_bytes(const Nonce& nonce, ByteView input, MutableByteView output) const;

 private:
  struct ExpandedKey;

  std::shared_ptr<ExpandedKey> expanded_key_;
};

}  // namespace obt
