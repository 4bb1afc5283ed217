// Carries introductions between ground nodes whose path passes only TCP, perhaps only in one direction. Each
// connection names no node in its preface, and has only introductions, each after its 16-bit size.
#pragma once

#include <list>

#include "base/core/stream_socket.h"
#include "transport/link/link_set.h"

namespace obt {

class IntroductionExchange {
 public:
  IntroductionExchange(const LinkSetEnvironment& environment, LinkSetClient& client)
      : environment_(environment), client_(client) {}

  void accept_connection(std::unique_ptr<StreamSocket> socket) { add_connection(kNoNode, std::move(socket)); }
  void send_introduction(NodeId peer, ByteView datagram);  // It may be lost.

 private:
  struct Connection {
    NodeId peer = kNoNode;  // Of an accepted one, what its first bytes claim.
    std::unique_ptr<StreamSocket> socket;
    MonotonicTime expiry;
    Bytes input;
    Bytes output;
  };

  Connection& add_connection(NodeId peer, std::unique_ptr<StreamSocket> socket);
  void poll_connections();
  void exchange_bytes(Connection& connection);

  const LinkSetEnvironment& environment_;
  LinkSetClient& client_;
  std::list<Connection> connections_;  // Oldest first.
  Timer timer_{environment_.loop, [this] { poll_connections(); }};
};

}  // namespace obt
