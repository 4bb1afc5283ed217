// Reliable byte streams between ground nodes: TCP, or its model in virtual time.
#pragma once

#include "core/bytes.h"
#include "core/units.h"

namespace obt {

// No method blocks. Destroying it closes the connection.
class StreamSocket {
 public:
  virtual ~StreamSocket() = default;
  // The handler runs when a short read or write is worth repeating. It must not destroy the socket.
  virtual void set_ready_handler(std::function<void()> handler) = 0;
  // Both return a count of bytes, and throw kUnavailable once the connection has failed or ended.
  virtual std::size_t read_bytes(MutableByteView bytes) = 0;
  virtual std::size_t write_bytes(ByteView bytes) = 0;
  // Writes are short while about this much waits to be sent. Bytes in flight do not count.
  virtual void set_unsent_limit(std::size_t size_bytes) = 0;
};

class StreamNetwork {
 public:
  // `peer` is what the connecting end claims to be.
  using AcceptHandler = std::function<void(NodeId peer, std::unique_ptr<StreamSocket>)>;

  virtual ~StreamNetwork() = default;
  // Starts to connect. Throws if that fails at once.
  virtual std::unique_ptr<StreamSocket> connect_to_peer(NodeId peer) = 0;
  virtual void set_accept_handler(AcceptHandler handler) = 0;
  virtual bool is_listening() const { return true; }  // Whether peers can connect to this node.
};

}  // namespace obt
