// The StreamNetwork of one link thread of a real node.
#pragma once

#include "base/platform/peer_resolver.h"
#include "base/platform/tcp_socket.h"

namespace obt {

class TcpNetwork final : public StreamNetwork {
 public:
  TcpNetwork(const ClusterConfig& cluster, NodeId self, int family, SystemEventLoop& loop,
             const std::atomic<bool>& is_listening)
      : self_(self), is_listening_(is_listening), poller_(loop), resolver_(cluster, self, family, loop) {}

  std::unique_ptr<StreamSocket> connect_to_peer(NodeId peer) override { return connect_as(self_, peer); }
  std::unique_ptr<StreamSocket> connect_anonymously(NodeId peer) override {
    return connect_as(kNoNode, peer);
  }
  void set_accept_handler(AcceptHandler handler) override { accept_handler_ = std::move(handler); }
  bool is_listening() const override { return is_listening_; }

  void accept_socket(NodeId peer, FileDescriptor socket) {
    accept_handler_(peer, adopt_tcp_socket(poller_, std::move(socket)));
  }
  void handle_cluster_change() { resolver_.expire_addresses(); }
  SocketPoller& get_poller() { return poller_; }

 private:
  std::unique_ptr<StreamSocket> connect_as(NodeId claimed_id, NodeId peer) {
    const SocketAddress* address = resolver_.find_address(peer);
    if (address == nullptr) throw Error(ErrorCode::kUnavailable, "its host name is not resolved");
    return connect_tcp_socket(poller_, *address, claimed_id);
  }

  NodeId self_;
  const std::atomic<bool>& is_listening_;
  SocketPoller poller_;
  PeerResolver resolver_;
  AcceptHandler accept_handler_;
};

}  // namespace obt
