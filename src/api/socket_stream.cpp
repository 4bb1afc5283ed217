#include "api/socket_stream.h"

#include <fcntl.h>
#include <poll.h>

#include <boost/asio/error.hpp>
#include <boost/asio/read.hpp>

namespace obt {
namespace {

constexpr Duration kLingerTimeout = 2s;  // For each kLingerBytes, so that a trickle holds no connection.
constexpr std::size_t kLingerBytes = 64 * kKibibyte;

std::size_t check_result(ssize_t result, SocketStream::SystemError& error) {
  error.assign(result < 0 ? errno : 0, boost::beast::system_category());
  return std::max<ssize_t>(result, 0);
}

}  // namespace

bool SocketStream::is_tls_handshake_next() {
  if (!wait_for_event(POLLIN, read_deadline_))
    throw boost::beast::system_error(boost::asio::error::timed_out);
  std::uint8_t record_type = 0;
  return recv(socket_, &record_type, 1, MSG_PEEK) == 1 && record_type == SSL3_RT_HANDSHAKE;
}

void SocketStream::accept_tls(SSL_CTX* context) {
  fcntl(socket_, F_SETFL, O_NONBLOCK);
  tls_.reset(SSL_new(context));
  SSL_set_fd(tls_.get(), socket_);
  if (const SystemError error = run_tls_call([this] { return SSL_accept(tls_.get()); }, read_deadline_))
    throw boost::beast::system_error(error, "TLS handshake");
}

void SocketStream::set_read_timeout(Duration timeout) {
  read_deadline_ = std::chrono::steady_clock::now() + timeout;
}

void SocketStream::set_reset_on_close(bool should_reset) const {
  const linger option{.l_onoff = should_reset};
  setsockopt(socket_, SOL_SOCKET, SO_LINGER, &option, sizeof option);
}

bool SocketStream::is_connected() const {
  pollfd descriptor{.fd = socket_, .events = POLLRDHUP};
  return poll(&descriptor, 1, 0) <= 0;
}

bool SocketStream::is_reset() const {
  pollfd descriptor{.fd = socket_};
  return poll(&descriptor, 1, 0) > 0;
}

void SocketStream::close_input() const { shutdown(socket_, SHUT_RD); }

void SocketStream::close_output() {
  if (tls_) {
    // SSL_shutdown() returns 0 once it has sent close_notify. The client's own is not awaited.
    std::ignore = run_tls_call([this] { return SSL_shutdown(tls_.get()) >= 0 ? 1 : -1; }, std::nullopt);
    tls_.reset();
    fcntl(socket_, F_SETFL, 0);
  }
  shutdown(socket_, SHUT_WR);
}

void SocketStream::discard_input() {
  close_output();
  Bytes scratch(kLingerBytes);
  for (SystemError error; !error;) {
    set_read_timeout(kLingerTimeout);
    boost::asio::read(*this, boost::asio::buffer(scratch), error);
  }
}

std::size_t SocketStream::read_bytes(void* data, std::size_t size, SystemError& error) {
  if (tls_) {
    std::size_t count = 0;
    error = run_tls_call([&] { return SSL_read_ex(tls_.get(), data, size, &count); }, read_deadline_);
    return count;
  }
  if (read_deadline_ && !wait_for_event(POLLIN, read_deadline_)) {
    error = boost::asio::error::timed_out;
    return 0;
  }
  const ssize_t result = recv(socket_, data, size, 0);
  if (result != 0) return check_result(result, error);
  error = boost::asio::error::eof;
  return 0;
}

std::size_t SocketStream::write_vectors(std::span<iovec> vectors, SystemError& error) {
  if (!tls_) {
    const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
    return check_result(sendmsg(socket_, &message, MSG_NOSIGNAL), error);
  }
  // A header has a vector for each field. Joined, they need one TLS record and one system call.
  std::string joined_bytes;
  std::string_view bytes;
  for (const iovec& vector : vectors) {
    bytes = {static_cast<const char*>(vector.iov_base), vector.iov_len};
    if (vectors.size() > 1) bytes = joined_bytes.append(bytes);
  }
  std::size_t count = 0;
  error = run_tls_call([&] { return SSL_write_ex(tls_.get(), bytes.data(), bytes.size(), &count); },
                       std::nullopt);
  return count;
}

SocketStream::SystemError SocketStream::run_tls_call(const std::function<int()>& call,
                                                     std::optional<MonotonicTime> deadline) {
  while (true) {
    ERR_clear_error();
    const int result = SSL_get_error(tls_.get(), call());
    if (result == SSL_ERROR_NONE) return {};
    if (result == SSL_ERROR_ZERO_RETURN) return boost::asio::error::eof;
    if (result != SSL_ERROR_WANT_READ && result != SSL_ERROR_WANT_WRITE)
      return boost::asio::error::connection_aborted;
    if (!wait_for_event(result == SSL_ERROR_WANT_READ ? POLLIN : POLLOUT, deadline))
      return boost::asio::error::timed_out;
  }
}

bool SocketStream::wait_for_event(short event, std::optional<MonotonicTime> deadline) const {
  pollfd descriptor{.fd = socket_, .events = event};
  if (!deadline) return poll(&descriptor, 1, -1) > 0;
  const Duration timeout = *deadline - std::chrono::steady_clock::now();
  return timeout >= 0s && poll(&descriptor, 1, static_cast<int>(timeout / 1ms)) > 0;
}

}  // namespace obt
