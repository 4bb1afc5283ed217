// Beast's SyncStream on an accepted socket, with or without TLS. Asio's own synchronous calls have no
// timeout.
#pragma once

#include <openssl/ssl.h>
#include <sys/uio.h>

#include <boost/beast/core/buffers_prefix.hpp>
#include <boost/beast/core/buffers_range.hpp>
#include <boost/beast/core/error.hpp>

#include "base/core/bytes.h"
#include "base/core/units.h"
#include "base/security/openssl_pointer.h"

namespace obt {

class SocketStream {
 public:
  using SystemError = boost::beast::error_code;

  explicit SocketStream(int socket) : socket_(socket) {}

  int get_socket() const { return socket_; }
  bool is_tls_handshake_next();       // Waits for the first byte.
  void accept_tls(SSL_CTX* context);  // Throws if the handshake fails.
  bool is_encrypted() const { return tls_ != nullptr; }

  void set_read_timeout(Duration timeout);
  void set_reset_on_close(bool should_reset) const;
  bool is_connected() const;
  bool is_reset() const;  // Unlike a client that has only closed its output, it awaits no response.
  void close_input() const;
  void close_output();
  // Closing with unread input would reset the connection before the client has read the response.
  void discard_input();

  template <typename Buffers>
  std::size_t read_some(const Buffers& buffers, SystemError& error) {
    const boost::asio::mutable_buffer buffer = boost::beast::buffers_front(buffers);
    return read_bytes(buffer.data(), buffer.size(), error);
  }

  template <typename Buffers>
  std::size_t write_some(const Buffers& buffers, SystemError& error) {
    std::vector<iovec> vectors;
    for (const boost::asio::const_buffer buffer : boost::beast::buffers_range_ref(buffers))
      vectors.push_back({const_cast<void*>(buffer.data()), buffer.size()});
    return write_vectors(vectors, error);
  }

  // Beast's type traits require the throwing overloads, but never call them.
  template <typename Buffers>
  std::size_t read_some(const Buffers& buffers);
  template <typename Buffers>
  std::size_t write_some(const Buffers& buffers);

 private:
  std::size_t read_bytes(void* data, std::size_t size, SystemError& error);
  std::size_t write_vectors(std::span<iovec> vectors, SystemError& error);
  SystemError run_tls_call(const std::function<int()>& call, std::optional<MonotonicTime> deadline);
  bool wait_for_event(short event, std::optional<MonotonicTime> deadline) const;

  int socket_;
  OpensslPointer<SSL> tls_{nullptr, SSL_free};  // With it, socket_ is non-blocking.
  std::optional<MonotonicTime> read_deadline_;
};

}  // namespace obt
