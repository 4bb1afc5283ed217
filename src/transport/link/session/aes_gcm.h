// AES-256-GCM with a 64-bit nonce and a 96-bit tag.
#pragma once

#include <array>
#include <boost/endian/conversion.hpp>
#include <optional>

#include "base/core/bytes.h"

namespace obt {

// Several threads may use one object at once.
class Aes256Gcm {
 public:
  static constexpr std::size_t kTagBytes = 12;
  using Key = std::array<std::uint8_t, 32>;

  static void check_processor();  // Throws if it lacks a required instruction. So does the constructor.

  explicit Aes256Gcm(const Key& key);

  // `message` is the plaintext followed by space for the tag.
  void encrypt_in_place(std::uint64_t nonce, ByteView associated_data, MutableByteView message) const;
  // `message` is the ciphertext followed by the tag. Returns the part of `output` that holds the plaintext,
  // or nullopt if the tag does not match. It writes `output` in both cases, which may be `message`.
  std::optional<ByteView> decrypt_message(std::uint64_t nonce, ByteView associated_data, ByteView message,
                                          MutableByteView output) const;

 private:
  struct ExpandedKey;

  static std::array<std::uint8_t, 12> encode_nonce(std::uint64_t nonce) {
    std::array<std::uint8_t, 12> bytes{};
    boost::endian::store_little_u64(bytes.data(), nonce);
    return bytes;
  }

  std::shared_ptr<ExpandedKey> expanded_key_;
};

}  // namespace obt
