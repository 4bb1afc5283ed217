// Numbers, encrypts and batches the packets that this node sends to one peer.
#pragma once

#include "transport/link/session/batch_cipher.h"
#include "transport/link/session/datagram_batch.h"

namespace obt {

class OutboundSession {
 public:
  OutboundSession(const PairKey& pair_key, const SessionId& id, NodeId peer, DatagramBatch& batch)
      : id_(id), peer_(peer), cipher_(pair_key, id, peer), batch_(batch) {}

  const SessionCipher& get_cipher() const { return cipher_; }
  std::uint64_t get_next_packet_number() const { return next_packet_number_; }
  void bind_to_peer(const SessionToken& peer_token) {
    peer_token_ = peer_token;
    encryptor_.reset();
  }

  // Write a packet's content here, then call send_packet() with its size.
  MutableByteView get_content_buffer() const;
  // Both return the datagram's size.
  std::size_t send_packet(PacketKind kind, std::size_t content_size);
  std::size_t send_beacon(std::uint8_t first_byte, const Beacon& beacon);

 private:
  SessionId id_;
  NodeId peer_;
  SessionCipher cipher_;
  DatagramBatch& batch_;
  SessionToken peer_token_{};
  std::uint64_t next_packet_number_ = 0;
  SharedEncryptor encryptor_;  // For the send threads. Null until they need it.
  std::uint64_t encryptor_epoch_ = 0;
};

}  // namespace obt
