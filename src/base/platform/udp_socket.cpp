#include "base/platform/udp_socket.h"

#include <spdlog/spdlog.h>

#include "base/platform/udp_offload.h"

namespace obt {
namespace {

constexpr Duration kMaximumReceiveDuration = 1ms;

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
      resolver_(cluster, self, listen_address.get_family(), loop) {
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
  send_threads_.record_batch(loop_.get_time(), batch.size());
  if (send_threads_.should_queue_batch()) {
    send_threads_.queue_batch({socket_.get(), *address, Buffer::copy_from(batch), datagram_size});
    return flush_timer_.arm_after(0s);
  }
  if (!send_segmented_batch(socket_.get(), *address, batch, datagram_size))
    report_send_error(peer, datagram_size, errno);
}

void UdpSocket::send_plaintext(NodeId peer, const Buffer& batch, std::size_t datagram_size,
                               const SharedEncryptor& encryptor) {
  const SocketAddress* address = resolver_.find_address(peer);
  if (address == nullptr) return;
  recent_sent_bytes_ += batch.size();
  send_threads_.record_batch(loop_.get_time(), batch.size());
  send_threads_.queue_batch({socket_.get(), *address, batch, datagram_size, encryptor});
  flush_timer_.arm_after(0s);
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
    // The receive threads may empty the socket, so the next call must not wait until it is readable.
    if (loop_.get_time() >= now + kMaximumReceiveDuration) return receive_threads_.is_active() ? 1ns : 0ns;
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
  if (receive_threads_.is_active()) {
    receive_threads_.take_messages(messages_);
  } else {
    messages_->read_socket(socket_.get());
    if (messages_->is_full() && receive_detector_.get_thread_count() > 0)
      receive_threads_.start_reading(receive_detector_.get_thread_count());
  }
  const std::size_t read_bytes = messages_->count_bytes();
  received_bytes_ += read_bytes;
  receive_detector_.record_bytes(loop_.get_time(), read_bytes);
  for (std::size_t index = 0; index < messages_->get_count(); ++index) {
    const ReceivedMessages::Message message = messages_->get_message(index);
    receive_delay_ = message.receive_delay;
    if (message.decryptor != nullptr) {
      message.decryptor->handle_plaintext(message.batch, message.datagram_size);
    } else if (!message.batch.empty()) {
      handler(message.source, message.batch, message.datagram_size);
    }
  }
  return messages_->is_full() || receive_threads_.is_active();
}

}  // namespace obt
