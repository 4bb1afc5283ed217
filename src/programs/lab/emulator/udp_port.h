// A bound UDP socket of the emulator, with segmentation offload and kernel receive timestamps.
#pragma once

#include "base/core/bytes.h"
#include "base/core/units.h"
#include "base/platform/file_descriptor.h"
#include "base/platform/socket_address.h"

namespace obt {

// Orders addresses, so that they can be map keys.
struct AddressOrder {
  bool operator()(const SocketAddress& first, const SocketAddress& second) const;
};

SocketAddress create_loopback_address(int family = AF_INET);  // With port 0.
inline std::uint16_t get_port(const SocketAddress& address) { return ntohs(address.storage.sin6_port); }
std::string to_string(const SocketAddress& address);
SocketAddress bind_socket(int socket, SocketAddress address);  // Returns the address with its assigned port.

struct ReceivedBatch {
  SocketAddress source;
  ByteView bytes;
  std::size_t datagram_size = 0;  // The last datagram may be shorter.
  MonotonicTime arrival_time;
};

class UdpPort {
 public:
  // With is_shared, it joins a port that called allow_sharing(). The kernel assigns each source to one
  // socket.
  explicit UdpPort(const SocketAddress& address, bool is_shared = false);

  void allow_sharing();
  std::optional<ReceivedBatch> receive_batch(MutableByteView buffer);  // Does not block.
  // Thread-safe. Returns false if the kernel did not accept the batch.
  bool send_batch(const SocketAddress& destination, ByteView bytes, std::size_t datagram_size);
  std::uint64_t get_drop_count() const;  // Receive buffer overflows. The kernel counts a batch as one.
  SocketAddress get_address() const { return address_; }
  int get_descriptor() const { return socket_.get(); }

 private:
  FileDescriptor socket_;
  SocketAddress address_;
};

}  // namespace obt
