// Accepts TCP connections, and reads their prefaces.
#pragma once

#include "base/platform/tcp_socket.h"

namespace obt {

class TcpListener {
 public:
  // The socket is shared so that the handler can post it to another thread.
  using Handler = std::function<void(NodeId claimed_peer, const std::shared_ptr<FileDescriptor>& socket)>;

  // Throws kIo if it cannot listen on `address`.
  TcpListener(const SocketAddress& address, EventLoop& loop, SocketPoller& poller, Handler handler);

  SocketAddress get_address() const;

 private:
  struct Connection {
    std::shared_ptr<FileDescriptor> socket;
    MonotonicTime expiry;
  };

  void accept_connections();
  void read_preface(std::uint64_t number);
  void remove_connection(std::uint64_t number);

  EventLoop& loop_;
  SocketPoller& poller_;
  Handler handler_;
  FileDescriptor socket_;
  std::map<std::uint64_t, Connection> connections_;  // Those without a preface, oldest first.
  std::uint64_t connection_count_ = 0;
  Timer timer_{loop_, [this] { accept_connections(); }};
};

}  // namespace obt
