#include "base/platform/tcp_socket.h"

#include <linux/tcp.h>
#include <poll.h>
#include <sys/epoll.h>

#include <boost/endian/conversion.hpp>

namespace obt {
namespace {

constexpr std::string_view kPrefaceMagic = "OBTG";
// Without it, a receiver wakes for every few packets.
constexpr Duration kEventCoalescingDelay = 1ms;

std::size_t check_count(ssize_t count) {
  if (count < 0 && errno != EAGAIN) throw Error(ErrorCode::kUnavailable, "{}", std::strerror(errno));
  return std::max<ssize_t>(count, 0);
}

}  // namespace

TcpSocket::TcpSocket(SocketPoller& poller, FileDescriptor socket, Bytes preface)
    : poller_(poller), socket_(std::move(socket)), unsent_preface_(std::move(preface)) {
  set_socket_option(socket_.get(), IPPROTO_TCP, TCP_NODELAY, 1);
}

std::size_t TcpSocket::read_bytes(MutableByteView bytes) {
  const ssize_t count = recv(socket_.get(), bytes.data(), bytes.size(), 0);
  if (count == 0) throw Error(ErrorCode::kUnavailable, "the peer closed the connection");
  return check_count(count);
}

std::size_t TcpSocket::write_bytes(ByteView bytes) {
  if (!unsent_preface_.empty()) {
    unsent_preface_.erase(unsent_preface_.begin(),
                          unsent_preface_.begin() + send_bytes(unsent_preface_, MSG_MORE));
  }
  return unsent_preface_.empty() ? send_bytes(bytes, 0) : 0;
}

void TcpSocket::set_unsent_limit(std::size_t size_bytes) {
  set_socket_option(socket_.get(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, static_cast<int>(size_bytes));
}

TransportSample TcpSocket::sample_transport() const {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket_.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return {.round_trip = info.tcpi_rtt * 1us,
          .round_trip_deviation = info.tcpi_rttvar * 1us,
          .minimum_round_trip = info.tcpi_min_rtt * 1us,
          .silence_duration = std::min(info.tcpi_last_data_recv, info.tcpi_last_ack_recv) * 1ms,
          .buffer_limited_duration = (info.tcpi_rwnd_limited + info.tcpi_sndbuf_limited) * 1us,
          .received_segment_count = info.tcpi_data_segs_in,
          .retransmitted_segment_count = info.tcpi_total_retrans,
          .unacknowledged_bytes = std::uint64_t{info.tcpi_unacked} * info.tcpi_snd_mss,
          .has_unsent_bytes = info.tcpi_notsent_bytes > 0};
}

bool TcpSocket::set_congestion_control(CongestionControl control) {
  socklen_t size = default_congestion_control_.size() - 1;
  if (default_congestion_control_.front() == 0)
    getsockopt(socket_.get(), IPPROTO_TCP, TCP_CONGESTION, default_congestion_control_.data(), &size);
  const std::string_view name =
      control == CongestionControl::kBbr ? "bbr" : default_congestion_control_.data();
  return setsockopt(socket_.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0;
}

bool TcpSocket::has_peer_closed() const {
  pollfd request{.fd = socket_.get(), .events = POLLRDHUP};
  return poll(&request, 1, 0) > 0;
}

void TcpSocket::set_receive_buffer(std::size_t size_bytes) {
  set_socket_option(socket_.get(), SOL_SOCKET, SO_RCVBUF, static_cast<int>(size_bytes));
}

std::size_t TcpSocket::send_bytes(ByteView bytes, int flags) {
  return check_count(send(socket_.get(), bytes.data(), bytes.size(), flags | MSG_NOSIGNAL));
}

SocketPoller::SocketPoller(SystemEventLoop& loop)
    : loop_(loop), epoll_(epoll_create1(EPOLL_CLOEXEC), "create an epoll instance") {
  loop_.watch_descriptor(epoll_.get(), [this] { dispatch_events(); });
}

void SocketPoller::set_handler(int descriptor, std::function<void()> handler) {
  if (!handlers_.insert_or_assign(descriptor, std::move(handler)).second) return;
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLET, .data = {.fd = descriptor}};
  epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event);  // If it fails, the connection times out.
}

void SocketPoller::remove_handler(int descriptor) {
  if (handlers_.erase(descriptor) > 0) epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
}

void SocketPoller::dispatch_events() {
  std::array<epoll_event, 256> events;
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(), 0);
  for (int index = 0; index < count; ++index) {
    const auto item = handlers_.find(int{events[index].data.fd});
    if (item == handlers_.end()) continue;
    const std::function<void()> handler = item->second;  // It may remove itself.
    handler();
  }
  if (count > 0) loop_.suspend_descriptor(epoll_.get(), kEventCoalescingDelay);
}

std::optional<NodeId> decode_preface(const ConnectionPreface& preface) {
  if (!as_text(preface).starts_with(kPrefaceMagic)) return std::nullopt;
  return boost::endian::load_big_u32(&preface[kPrefaceMagic.size()]);
}

std::unique_ptr<TcpSocket> connect_tcp_socket(SocketPoller& poller, const SocketAddress& address,
                                              NodeId self) {
  FileDescriptor descriptor(socket(address.get_family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                            "create a socket");
  // Its ephemeral port must not keep another node on this machine from listening there.
  set_socket_option(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  if (connect(descriptor.get(), address.get(), address.size) != 0 && errno != EINPROGRESS) {
    throw Error(ErrorCode::kUnavailable, "{}", std::strerror(errno));
  }
  Bytes preface(sizeof(ConnectionPreface));
  std::ranges::copy(kPrefaceMagic, preface.begin());
  boost::endian::store_big_u32(&preface[kPrefaceMagic.size()], self);
  return std::make_unique<TcpSocket>(poller, std::move(descriptor), std::move(preface));
}

std::unique_ptr<TcpSocket> adopt_tcp_socket(SocketPoller& poller, FileDescriptor socket) {
  return std::make_unique<TcpSocket>(poller, std::move(socket), Bytes());
}

}  // namespace obt
