// The links of one link thread. Its client is on that thread too, and is called synchronously.
#pragma once

#include "transport/link/link_layer.h"
#include "transport/link/rate/planned_windows.h"

namespace obt {

struct LinkSetEnvironment : LinkDevices {
  NodeId self;
  BootId boot_id;
  const KeyRing& keys;
  RandomSource& random;
  ProblemRegistry& problems;
  std::size_t thread_index = 0;
  std::size_t thread_count = 1;

  bool owns_link(NodeId peer) const { return select_link_thread(peer, thread_count) == thread_index; }
};

// take_bundle() is called when the pacer can send the bundle's first packet.
class LinkSetClient : public LinkClient {
 public:
  virtual void handle_status_change(NodeId peer) = 0;
  virtual bool may_transmit(NodeId peer) const = 0;
  virtual bool is_overloaded() const { return false; }  // It holds too much received data.
};

// A callback may call any method. Only handle_datagrams() and timers invoke callbacks.
class LinkSet : public ContactControl {
 public:
  // `batch` holds datagrams of datagram_size bytes; the last may be shorter.
  virtual void handle_datagrams(SourceAddress source, ByteView batch, std::size_t datagram_size) = 0;
  virtual void set_windows(SharedWindows windows) = 0;
  // Sends `datagram` inside the link's protocol, if that is tcp or plain-ltp. The peer's client gets it in
  // handle_introduction(). Only the first link thread is called.
  virtual void tunnel_introduction(NodeId /*peer*/, ByteView /*datagram*/) {}
};

std::unique_ptr<LinkSet> create_link_set(const LinkSetEnvironment& environment, LinkSetClient& client);

}  // namespace obt
