// The sending side of a node's UDP socket.
#pragma once

#include "base/core/bytes.h"
#include "base/core/units.h"

namespace obt {

inline constexpr std::size_t kIpv4UdpHeaderBytes = 28;
inline constexpr std::size_t kIpv6UdpHeaderBytes = 48;
// Every IPv6 path carries it (RFC 8200), and so does almost every IPv4 path.
inline constexpr std::size_t kSafeMtu = 1280;
inline constexpr std::size_t kMaximumBatchBytes = 65507;  // The limits of one UDP_SEGMENT send.
inline constexpr std::size_t kMaximumBatchDatagrams = 64;
// Under steady traffic the socket is read this often, because a wake-up costs more than decrypting a burst.
inline constexpr Duration kReceiveAccumulationTime = 8ms;

// An opaque digest of a received datagram's source address. It is not authenticated, and behind a modem or
// an emulator several peers may share it.
using SourceAddress = std::uint64_t;

// `batch` holds datagrams of datagram_size bytes; the last may be shorter.
class BatchEncryptor {
 public:
  virtual ~BatchEncryptor() = default;
  virtual void encrypt_batch(MutableByteView batch, std::size_t datagram_size) const = 0;  // On any thread.
};

struct BatchDecryptor {
  // Runs on any thread. With false, the batch is unchanged and goes to the socket's usual handler.
  std::function<bool(MutableByteView batch, std::size_t datagram_size)> decrypt_batch;
  // Runs instead of that handler, on its thread and in the order of arrival.
  std::function<void(ByteView batch, std::size_t datagram_size)> handle_plaintext;
};

using SharedEncryptor = std::shared_ptr<const BatchEncryptor>;
using SharedDecryptor = std::shared_ptr<const BatchDecryptor>;

class DatagramSocket {
 public:
  virtual ~DatagramSocket() = default;
  // Sends `batch` to the configured address of `peer` as datagrams of datagram_size bytes; the last may be
  // shorter. Never blocks and never fragments: a datagram that cannot be sent is lost.
  virtual void send_datagrams(NodeId peer, ByteView batch, std::size_t datagram_size) = 0;
  // While it is true, send_plaintext() encrypts on other threads. Batches still leave in the order of the
  // calls.
  virtual bool has_send_threads() const { return false; }
  virtual void send_plaintext(NodeId peer, const Buffer& batch, std::size_t datagram_size,
                              const SharedEncryptor& encryptor) {
    encryptor->encrypt_batch(batch.get_view(), datagram_size);
    send_datagrams(peer, batch.get_view(), datagram_size);
  }
  // Replaces the previous one. The socket uses it only while it receives on several threads.
  virtual void set_decryptor(const SharedDecryptor& /*decryptor*/) {}
  // How long the datagrams that are being handled waited in the receive buffer.
  virtual Duration get_receive_delay() const { return {}; }
  // The smaller of the send and receive buffers.
  virtual std::size_t get_buffer_bytes() const { return SIZE_MAX; }
  virtual std::size_t get_header_bytes(NodeId /*peer*/) { return kIpv4UdpHeaderBytes; }  // Of IP and UDP.
};

}  // namespace obt
