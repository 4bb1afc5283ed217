#include "lab/emulator/udp_port.h"

#include <linux/sock_diag.h>

#include <cstring>

#include "platform/udp_offload.h"

namespace obt {
namespace {

Ipv4Address to_ipv4_address(const sockaddr_in& address) {
  return {ntohl(address.sin_addr.s_addr), ntohs(address.sin_port)};
}

SocketAddress to_socket_address(Ipv4Address address) {
  const sockaddr_in native{
      .sin_family = AF_INET, .sin_port = htons(address.port), .sin_addr = {htonl(address.host)}};
  SocketAddress result{.size = sizeof native};
  std::memcpy(&result.storage, &native, sizeof native);
  return result;
}

}  // namespace

Ipv4Address resolve_ipv4_address(const std::string& text) {
  sockaddr_in native{};
  std::memcpy(&native, resolve_address(text, HostLookup::kBlocking, AF_INET).get(), sizeof native);
  return to_ipv4_address(native);
}

std::string to_string(Ipv4Address address) {
  const std::uint32_t host = address.host;
  return fmt::format("{}.{}.{}.{}:{}", host >> 24, host >> 16 & 0xff, host >> 8 & 0xff, host & 0xff,
                     address.port);
}

Ipv4Address bind_socket(int socket, Ipv4Address address) {
  SocketAddress native = to_socket_address(address);
  check_system_call(bind(socket, native.get(), native.size), "bind address " + to_string(address));
  sockaddr_in bound{};
  check_system_call(getsockname(socket, reinterpret_cast<sockaddr*>(&bound), &native.size),
                    "read a socket's address");
  return to_ipv4_address(bound);
}

UdpPort::UdpPort(Ipv4Address address, bool is_shared)
    : socket_(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "create a UDP socket") {
  if (is_shared) allow_sharing();
  address_ = bind_socket(socket_.get(), address);
  configure_udp_socket(socket_.get());
}

void UdpPort::allow_sharing() { set_socket_option(socket_.get(), SOL_SOCKET, SO_REUSEPORT, 1); }

std::optional<ReceivedBatch> UdpPort::receive_batch(MutableByteView buffer) {
  sockaddr_in source{};
  iovec vector{buffer.data(), buffer.size()};
  ControlBuffer controls;
  msghdr message{&source, sizeof source, &vector, 1, &controls, sizeof controls};
  const ssize_t size = recvmsg(socket_.get(), &message, 0);
  if (size < 0) return std::nullopt;

  // The bounds limit the effect of a step of the wall clock.
  const Duration delay = std::clamp<Duration>(measure_receive_delay(message), 0s, 1s);
  return ReceivedBatch{to_ipv4_address(source), buffer.first(size), get_datagram_size(message, size),
                       std::chrono::steady_clock::now() - delay};
}

bool UdpPort::send_batch(Ipv4Address destination, ByteView bytes, std::size_t datagram_size) {
  return send_segmented_batch(socket_.get(), to_socket_address(destination), bytes, datagram_size);
}

std::uint64_t UdpPort::get_drop_count() const {
  std::array<std::uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t size = sizeof values;
  check_system_call(getsockopt(socket_.get(), SOL_SOCKET, SO_MEMINFO, values.data(), &size),
                    "read SO_MEMINFO");
  return values[SK_MEMINFO_DROPS];
}

}  // namespace obt
