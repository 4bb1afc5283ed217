#include "base/platform/tcp_listener.h"

namespace obt {
namespace {

constexpr Duration kPrefaceTimeout = 5s;
constexpr Duration kAcceptRetryInterval = 1s;
constexpr std::size_t kMaximumConnectionCount = 512;

}  // namespace

TcpListener::TcpListener(const SocketAddress& address, EventLoop& loop, SocketPoller& poller, Handler handler)
    : loop_(loop),
      poller_(poller),
      handler_(std::move(handler)),
      socket_(socket(address.get_family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
              "create a socket") {
  set_socket_option(socket_.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  check_system_call(bind(socket_.get(), address.get(), address.size), "bind the TCP port");
  check_system_call(listen(socket_.get(), kMaximumConnectionCount), "listen on the TCP port");
  poller_.set_handler(socket_.get(), [this] { timer_.arm_after(0s); });
}

SocketAddress TcpListener::get_address() const {
  SocketAddress address{.size = sizeof address.storage};
  getsockname(socket_.get(), reinterpret_cast<sockaddr*>(&address.storage), &address.size);
  return address;
}

void TcpListener::accept_connections() {
  while (!connections_.empty() && (connections_.size() >= kMaximumConnectionCount ||
                                   connections_.begin()->second.expiry <= loop_.get_time())) {
    remove_connection(connections_.begin()->first);
  }
  const int descriptor = accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
  if (descriptor < 0) {
    if (errno != EAGAIN || !connections_.empty()) timer_.arm_after(kAcceptRetryInterval);
    return;
  }
  const std::uint64_t number = ++connection_count_;
  connections_[number] = {std::make_shared<FileDescriptor>(descriptor, "accept"),
                          loop_.get_time() + kPrefaceTimeout};
  poller_.set_handler(descriptor, [this, number] { read_preface(number); });
  timer_.arm_after(0s);
}

void TcpListener::read_preface(std::uint64_t number) {
  const std::shared_ptr<FileDescriptor> socket = connections_.at(number).socket;
  ConnectionPreface preface{};
  const ssize_t count = recv(socket->get(), preface.data(), preface.size(), MSG_PEEK);
  if (count < 0 ? errno == EAGAIN : count > 0 && count < std::ssize(preface)) return;
  remove_connection(number);
  recv(socket->get(), preface.data(), preface.size(), 0);
  if (const std::optional<NodeId> peer = decode_preface(preface)) handler_(*peer, socket);
}

void TcpListener::remove_connection(std::uint64_t number) {
  poller_.remove_handler(connections_.at(number).socket->get());
  connections_.erase(number);
}

}  // namespace obt
