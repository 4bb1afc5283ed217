#include "programs/lab/emulator/udp_port.h"

#include <linux/sock_diag.h>
#include <netdb.h>

#include <bit>

#include "base/platform/udp_offload.h"

namespace obt {

bool AddressOrder::operator()(const SocketAddress& first, const SocketAddress& second) const {
  using Representation = std::array<std::uint32_t, sizeof first.storage / sizeof(std::uint32_t)>;
  return std::bit_cast<Representation>(first.storage) < std::bit_cast<Representation>(second.storage);
}

SocketAddress create_loopback_address(int family) {
  SocketAddress address =
      resolve_address(family == AF_INET ? "127.0.0.1:1" : "[::1]:1", HostLookup::kNumericOnly);
  address.storage.sin6_port = 0;
  return address;
}

std::string to_string(const SocketAddress& address) {
  std::array<char, NI_MAXHOST> host{};
  getnameinfo(address.get(), address.size, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
  return address.get_family() == AF_INET6 ? fmt::format("[{}]:{}", host.data(), get_port(address))
                                          : fmt::format("{}:{}", host.data(), get_port(address));
}

SocketAddress bind_socket(int socket, SocketAddress address) {
  const std::string operation = "bind address " + to_string(address);
  check_system_call(bind(socket, address.get(), address.size), operation);
  check_system_call(getsockname(socket, reinterpret_cast<sockaddr*>(&address.storage), &address.size),
                    "read a socket's address");
  return address;
}

UdpPort::UdpPort(const SocketAddress& address, bool is_shared)
    : socket_(socket(address.get_family(), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
              "create a UDP socket") {
  if (is_shared) allow_sharing();
  address_ = bind_socket(socket_.get(), address);
  configure_udp_socket(socket_.get());
}

void UdpPort::allow_sharing() { set_socket_option(socket_.get(), SOL_SOCKET, SO_REUSEPORT, 1); }

std::optional<ReceivedBatch> UdpPort::receive_batch(MutableByteView buffer) {
  SocketAddress source{.size = address_.size};
  iovec vector{buffer.data(), buffer.size()};
  ControlBuffer controls;
  msghdr message{&source.storage, source.size, &vector, 1, &controls, sizeof controls};
  const ssize_t size = recvmsg(socket_.get(), &message, 0);
  if (size < 0) return std::nullopt;

  // The bounds limit the effect of a step of the wall clock.
  const Duration delay = std::clamp<Duration>(measure_receive_delay(message), 0s, 1s);
  return ReceivedBatch{source, buffer.first(size), get_datagram_size(message, size),
                       std::chrono::steady_clock::now() - delay};
}

bool UdpPort::send_batch(const SocketAddress& destination, ByteView bytes, std::size_t datagram_size) {
  return send_segmented_batch(socket_.get(), destination, bytes, datagram_size);
}

std::uint64_t UdpPort::get_drop_count() const {
  std::array<std::uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t size = sizeof values;
  check_system_call(getsockopt(socket_.get(), SOL_SOCKET, SO_MEMINFO, values.data(), &size),
                    "read SO_MEMINFO");
  return values[SK_MEMINFO_DROPS];
}

}  // namespace obt
