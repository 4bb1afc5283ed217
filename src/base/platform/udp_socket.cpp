#include "base/platform/udp_socket.h"

#include <spdlog/spdlog.h>

#include "base/platform/udp_offload.h"

namespace obt {
namespace {

constexpr Duration kMaximumReceiveDuration = 1ms;
constexpr std::size_t kReceiveSlotCount = 16;
constexpr std::size_t kReceiveSlotBytes = 64 * kKibibyte;  // The most that UDP_GRO coalesces.

constexpr std::size_t kSufficientBufferBytes = kSocketBufferBytes / 4;
constexpr std::uint64_t kMinimumAccumulationBytes = kKibibyte;
constexpr std::uint64_t kMaximumAccumulationBytes = 2 * kMebibyte;
constexpr BitRate kMinimumAccumulationRate{8'000'000};

int read_buffer_bytes(int socket, int option) {
  int size_bytes = 0;
  socklen_t option_size = sizeof size_bytes;
  getsockopt(socket, SOL_SOCKET, option, &size_bytes, &option_size);
  return size_bytes;
}

}  // namespace

UdpSocket::UdpSocket(const SocketAddress& listen_address, const ClusterConfig& cluster, NodeId self,
                     EventLoop& loop, PortUse port_use)
    : loop_(loop),
      socket_(socket(listen_address.get_family(), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
              "create a UDP socket"),
      resolver_(cluster, self, listen_address.get_family(), loop),
      receive_buffer_(Buffer::allocate(kReceiveSlotCount * kReceiveSlotBytes)) {
  configure_udp_socket(socket_.get());
  buffer_bytes_ =
      std::min(read_buffer_bytes(socket_.get(), SO_RCVBUF), read_buffer_bytes(socket_.get(), SO_SNDBUF));
  if (buffer_bytes_ < kSufficientBufferBytes) {
    spdlog::info(
        "a socket buffer of {} bytes drops packets on fast links; set net.core.rmem_max and "
        "net.core.wmem_max to {}",
        buffer_bytes_, kSocketBufferBytes);
  }
  set_socket_option(socket_.get(), IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  if (listen_address.get_family() == AF_INET6) {
    set_socket_option(socket_.get(), IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_DO);
    set_socket_option(socket_.get(), IPPROTO_IPV6, IPV6_V6ONLY, 0);  // Peers may have IPv4 addresses.
  }
  set_socket_option(socket_.get(), SOL_SOCKET, SO_REUSEPORT, port_use == PortUse::kShared);
  const std::string operation = "bind UDP address " + cluster.get_node(self).listen;
  check_system_call(bind(socket_.get(), listen_address.get(), listen_address.size), operation);
}

void UdpSocket::send_datagrams(NodeId peer, ByteView batch, std::size_t datagram_size) {
  const SocketAddress* address = resolver_.find_address(peer);
  if (address == nullptr) return;
  recent_sent_bytes_ += batch.size();
  if (!send_segmented_batch(socket_.get(), *address, batch, datagram_size))
    report_send_error(peer, datagram_size, errno);
}

std::size_t UdpSocket::get_header_bytes(NodeId peer) {
  const SocketAddress* address = resolver_.find_address(peer);
  const bool is_ipv6 = address != nullptr && address->get_family() == AF_INET6 &&
                       !IN6_IS_ADDR_V4MAPPED(&address->storage.sin6_addr);
  return is_ipv6 ? kIpv6UdpHeaderBytes : kIpv4UdpHeaderBytes;
}

void UdpSocket::report_send_error(NodeId peer, std::size_t datagram_size, int error_number) {
  // MTU discovery expects larger datagrams to fail.
  if (error_number == EMSGSIZE && datagram_size + get_header_bytes(peer) > kSafeMtu) return;
  if (loop_.get_time() < next_error_report_time_) return;
  next_error_report_time_ = loop_.get_time() + 60s;
  spdlog::warn("cannot send to peer={} with datagram_size={}: {}", peer, datagram_size,
               std::strerror(error_number));
}

Duration UdpSocket::receive_datagrams(const BatchHandler& handler) {
  const std::uint64_t initial_bytes = received_bytes_;
  const MonotonicTime now = loop_.get_time();
  const Duration interval = now - std::exchange(last_receive_time_, now);
  while (receive_messages(handler)) {
    if (loop_.get_time() >= now + kMaximumReceiveDuration) return 0s;
  }
  return update_accumulation_time(now, interval, received_bytes_ - initial_bytes);
}

Duration UdpSocket::update_accumulation_time(MonotonicTime now, Duration interval,
                                             std::uint64_t received_bytes) {
  // The lower bound keeps a quick exchange of small messages from counting as steady traffic.
  if (received_bytes + std::exchange(recent_sent_bytes_, 0) >=
      std::max(kMinimumAccumulationBytes, compute_capacity_bytes(kMinimumAccumulationRate, interval))) {
    steady_until_ = now + kReceiveAccumulationTime;
  }
  if (now >= steady_until_ || buffer_bytes_ < kSufficientBufferBytes) return 0s;
  return from_seconds(std::min(to_seconds(kReceiveAccumulationTime),
                               to_seconds(interval) * kMaximumAccumulationBytes / (received_bytes + 1)));
}

bool UdpSocket::receive_messages(const BatchHandler& handler) {
  std::array<mmsghdr, kReceiveSlotCount> messages{};
  std::array<iovec, kReceiveSlotCount> vectors{};
  std::array<sockaddr_in6, kReceiveSlotCount> sources{};
  std::array<ControlBuffer, kReceiveSlotCount> controls;
  for (std::size_t index = 0; index < kReceiveSlotCount; ++index) {
    vectors[index] = {receive_buffer_.data() + index * kReceiveSlotBytes, kReceiveSlotBytes};
    messages[index].msg_hdr = {.msg_name = &sources[index],
                               .msg_namelen = sizeof(sockaddr_in6),
                               .msg_iov = &vectors[index],
                               .msg_iovlen = 1,
                               .msg_control = &controls[index],
                               .msg_controllen = sizeof(ControlBuffer)};
  }
  const int message_count = recvmmsg(socket_.get(), messages.data(), messages.size(), 0, nullptr);
  for (int index = 0; index < message_count; ++index) {
    mmsghdr& message = messages[index];
    if (message.msg_len == 0) continue;
    received_bytes_ += message.msg_len;
    receive_delay_ = measure_receive_delay(message.msg_hdr);
    const std::string_view source(reinterpret_cast<const char*>(&sources[index]),
                                  message.msg_hdr.msg_namelen);
    handler(std::hash<std::string_view>{}(source),
            receive_buffer_.get_view().subspan(index * kReceiveSlotBytes, message.msg_len),
            get_datagram_size(message.msg_hdr, message.msg_len));
  }
  return std::cmp_equal(message_count, kReceiveSlotCount);
}

}  // namespace obt
