// AES-256-GCM with a 64-bit nonce and a 96-bit tag.
#pragma once

#include <array>
#include <optional>

#include "core/bytes.h"

struct gcm_key_data;  // NOLINT(readability-identifier-naming): intel-ipsec-mb's name.

namespace obt {

class Aes256Gcm {
 public:
  static constexpr std::size_t kTagBytes = 12;
  using Key = std::array<std::uint8_t, 32>;

  explicit Aes256Gcm(const Key& key);

  // `message` is the plaintext followed by space for the tag.
  void encrypt_in_place(std::uint64_t nonce, ByteView associated_data, MutableByteView message) const;
  // `message` is the ciphertext followed by the tag. Returns the part of `output` that holds the plaintext,
  // or nullopt if the tag does not match.
  std::optional<ByteView> decrypt_message(std::uint64_t nonce, ByteView associated_data, ByteView message,
                                          MutableByteView output) const;

 private:
  std::shared_ptr<gcm_key_data> expanded_key_;
};

}  // namespace obt
