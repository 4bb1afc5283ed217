// A socket that changes only where datagrams go.
#pragma once

#include "base/core/datagram_socket.h"

namespace obt {

class SocketDecorator : public DatagramSocket {
 public:
  explicit SocketDecorator(DatagramSocket& socket) : socket_(socket) {}

  void set_decryptor(const SharedDecryptor& decryptor) final { socket_.set_decryptor(decryptor); }
  Duration get_receive_delay() const final { return socket_.get_receive_delay(); }
  std::size_t get_buffer_bytes() const final { return socket_.get_buffer_bytes(); }
  std::size_t get_header_bytes(NodeId peer) final { return socket_.get_header_bytes(peer); }

 protected:
  DatagramSocket& get_socket() const { return socket_; }

 private:
  DatagramSocket& socket_;
};

}  // namespace obt
