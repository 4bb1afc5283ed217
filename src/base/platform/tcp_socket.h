// Non-blocking TCP connections on a SystemEventLoop.
#pragma once

#include "base/core/stream_socket.h"
#include "base/platform/socket_address.h"
#include "base/platform/system_event_loop.h"

namespace obt {

// Calls a descriptor's handler whenever it becomes readable or writable. Create it before the loop runs.
class SocketPoller {
 public:
  explicit SocketPoller(SystemEventLoop& loop);

  void set_handler(int descriptor, std::function<void()> handler);
  void remove_handler(int descriptor);

 private:
  void dispatch_events();

  SystemEventLoop& loop_;
  FileDescriptor epoll_;
  std::unordered_map<int, std::function<void()>> handlers_;
};

class TcpSocket final : public StreamSocket {
 public:
  TcpSocket(SocketPoller& poller, FileDescriptor socket, Bytes preface);
  ~TcpSocket() override { poller_.remove_handler(socket_.get()); }

  void set_ready_handler(std::function<void()> handler) override {
    poller_.set_handler(socket_.get(), std::move(handler));
  }
  std::size_t read_bytes(MutableByteView bytes) override;
  std::size_t write_bytes(ByteView bytes) override;
  void set_unsent_limit(std::size_t size_bytes) override;
  TransportSample sample_transport() const override;
  bool set_congestion_control(CongestionControl control) override;
  void set_receive_buffer(std::size_t size_bytes);
  bool has_peer_closed() const;  // Even if its data is still unread.

 private:
  std::size_t send_bytes(ByteView bytes, int flags);

  SocketPoller& poller_;
  FileDescriptor socket_;
  Bytes unsent_preface_;
  std::array<char, 16> default_congestion_control_{};  // Its name, once it has been replaced.
};

// A connection starts with the id of the node that opened it, so that the listener can choose its thread.
using ConnectionPreface = std::array<std::uint8_t, 8>;
std::optional<NodeId> decode_preface(const ConnectionPreface& preface);

// `poller` must outlive the result.
std::unique_ptr<TcpSocket> connect_tcp_socket(SocketPoller& poller, const SocketAddress& address,
                                              NodeId self);
std::unique_ptr<TcpSocket> adopt_tcp_socket(SocketPoller& poller, FileDescriptor socket);

}  // namespace obt
