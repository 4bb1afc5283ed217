// AES-256-GCM under the key of one session.
#pragma once

#include "link/session/packet_format.h"
#include "security/key_ring.h"

struct gcm_key_data;  // NOLINT(readability-identifier-naming): intel-ipsec-mb's name.

namespace obt {

class SessionCipher {
 public:
  SessionCipher(const PairKey& pair_key, const SessionId& session, NodeId receiver);

  const SessionToken& get_token() const { return token_; }
  const PairKey& get_pair_key() const { return pair_key_; }
  // `message` is the plaintext followed by space for the tag. packet_number is the nonce.
  void encrypt_in_place(std::uint64_t packet_number, ByteView associated_data, MutableByteView message) const;
  // `message` is the ciphertext followed by the tag. Returns the part of `output` that holds the plaintext,
  // or nullopt if the tag does not match.
  std::optional<ByteView> decrypt_message(std::uint64_t packet_number, ByteView associated_data,
                                          ByteView message, MutableByteView output) const;

 private:
  PairKey pair_key_;
  SessionToken token_{};
  std::shared_ptr<gcm_key_data> expanded_key_;
};

// What a packet with a short header authenticates besides its content.
using ShortAssociatedData = std::array<std::uint8_t, kShortHeaderBytes + sizeof(SessionToken)>;
ShortAssociatedData build_associated_data(const ShortHeader& header, const SessionToken& receiver_token);

}  // namespace obt
