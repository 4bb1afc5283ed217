// A bound IPv4 UDP socket of the emulator, with segmentation offload and kernel receive timestamps.
#pragma once

#include "core/bytes.h"
#include "core/units.h"
#include "platform/file_descriptor.h"
#include "platform/socket_address.h"

namespace obt {

// Both members are in host byte order.
struct Ipv4Address {
  std::uint32_t host = 0;
  std::uint16_t port = 0;

  auto operator<=>(const Ipv4Address&) const = default;
};

Ipv4Address resolve_ipv4_address(const std::string& text);  // HOST:PORT.
std::string to_string(Ipv4Address address);
Ipv4Address bind_socket(int socket, Ipv4Address address);  // Returns the address with its assigned port.

struct ReceivedBatch {
  Ipv4Address source;
  ByteView bytes;
  std::size_t datagram_size = 0;  // The last datagram may be shorter.
  MonotonicTime arrival_time;
};

class UdpPort {
 public:
  // With is_shared, it joins a port that called allow_sharing(). The kernel assigns each source to one
  // socket.
  explicit UdpPort(Ipv4Address address, bool is_shared = false);

  void allow_sharing();
  std::optional<ReceivedBatch> receive_batch(MutableByteView buffer);  // Does not block.
  // Thread-safe. Returns false if the kernel did not accept the batch.
  bool send_batch(Ipv4Address destination, ByteView bytes, std::size_t datagram_size);
  std::uint64_t get_drop_count() const;  // Receive buffer overflows. The kernel counts a batch as one.
  Ipv4Address get_address() const { return address_; }
  int get_descriptor() const { return socket_.get(); }

 private:
  FileDescriptor socket_;
  Ipv4Address address_;
};

}  // namespace obt
