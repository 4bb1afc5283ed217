// The token and the packet keys of one session.
#pragma once

#include "base/security/key_ring.h"
#include "transport/link/session/packet_format.h"

namespace obt {

// AES-GCM's confidentiality limit in RFC 9001, section 6.6. Each such epoch of packet numbers has its own
// key.
inline constexpr std::uint64_t kPacketsPerKey = std::uint64_t{1} << 23;

class SessionCipher {
 public:
  SessionCipher(const PairKey& pair_key, const SessionId& session, NodeId receiver);

  const SessionToken& get_token() const { return token_; }
  const PairKey& get_pair_key() const { return pair_key_; }
  NodeId get_sender() const { return session_.sender; }
  const Aes256Gcm& select_key(std::uint64_t packet_number) const;
  // Both are as in Aes256Gcm. The nonce is the index of packet_number in its epoch.
  void encrypt_in_place(std::uint64_t packet_number, ByteView associated_data,
                        MutableByteView message) const {
    select_key(packet_number).encrypt_in_place(packet_number % kPacketsPerKey, associated_data, message);
  }
  std::optional<ByteView> decrypt_message(std::uint64_t packet_number, ByteView associated_data,
                                          ByteView message, MutableByteView output) const {
    return select_key(packet_number)
        .decrypt_message(packet_number % kPacketsPerKey, associated_data, message, output);
  }

 private:
  struct EpochKey {
    std::uint64_t epoch;
    Aes256Gcm cipher;
  };

  PairKey pair_key_;
  SessionId session_;
  NodeId receiver_;
  SessionToken token_;
  // A truncated packet number expands to the current epoch or an adjacent one, so a forged packet cannot
  // evict the current key.
  mutable std::array<std::optional<EpochKey>, 2> keys_;
};

// What a packet with a short header authenticates besides its content.
using ShortAssociatedData = std::array<std::uint8_t, kShortHeaderBytes + sizeof(SessionToken)>;
inline ShortAssociatedData build_associated_data(const ShortHeader& header,
                                                 const SessionToken& receiver_token) {
  ShortAssociatedData data{};
  write_short_header(header, data);
  if (header.kind != PacketKind::kBlindSegment) {
    std::copy_n(receiver_token.data(), receiver_token.size(), data.begin() + kShortHeaderBytes);
  }
  return data;
}

}  // namespace obt
