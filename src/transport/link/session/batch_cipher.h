// Encrypts or decrypts whole batches of data packets, on any thread.
//
// A nonce is a function of the packet number in the header, which the link thread has assigned.
#pragma once

#include "transport/link/session/session_cipher.h"

namespace obt {

// For the packets of kind kSegment in one key epoch of one session.
class BatchCipher final : public BatchEncryptor {
 public:
  BatchCipher(const SessionCipher& cipher, std::uint64_t packet_number, const SessionToken& receiver_token);

  bool has_packet(std::uint64_t packet_number) const { return packet_number / kPacketsPerKey == epoch_; }
  void encrypt_batch(MutableByteView batch, std::size_t datagram_size) const override;
  // Decrypts in place. Returns false and leaves `batch` unchanged unless every datagram is authentic.
  bool decrypt_batch(MutableByteView batch, std::size_t datagram_size) const;

 private:
  bool has_datagram(ByteView datagram) const;
  bool decrypt_datagram(MutableByteView datagram) const;

  Aes256Gcm key_;
  std::uint64_t epoch_;
  std::uint8_t sender_hint_;
  SessionToken receiver_token_;
};

}  // namespace obt
