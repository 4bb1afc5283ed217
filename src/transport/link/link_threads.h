// The threads that run a node's links, each with its own event loop and socket. Every other part of the node
// runs on the engine's thread.
#pragma once

#include "base/config/cluster_config.h"
#include "base/core/datagram_socket.h"
#include "base/core/event_loop.h"
#include "base/core/stream_socket.h"

namespace obt {

// The devices of one link thread. Once the threads run, no other thread may use them.
struct LinkDevices {
  const ClusterConfig& cluster;
  EventLoop& loop;
  DatagramSocket& socket;
  StreamNetwork* streams = nullptr;  // Required for links of protocol "tcp".
};

// `batch` holds datagrams of datagram_size bytes; the last may be shorter.
using DatagramHandler = std::function<void(SourceAddress source, ByteView batch, std::size_t datagram_size)>;

// Start the threads after the link layer is created, and stop them before it is destroyed.
class LinkThreads {
 public:
  virtual ~LinkThreads() = default;
  virtual std::size_t get_thread_count() const = 0;
  virtual LinkDevices get_devices(std::size_t thread_index) = 0;
  virtual void set_datagram_handler(std::size_t thread_index, DatagramHandler handler) = 0;

  // Callbacks from one thread to another run in the order of posting.
  virtual void post_from_engine(std::size_t thread_index, std::function<void()> callback) = 0;
  virtual void post_between_threads(std::size_t thread_index, std::function<void()> callback) = 0;
  virtual void post_to_engine(std::function<void()> callback) = 0;
};

std::size_t choose_link_thread_count(const ClusterConfig& cluster, NodeId self, std::size_t core_count);
// The thread of the link to `peer`, and the thread of the link that sent `datagram`.
std::size_t select_link_thread(NodeId peer, std::size_t thread_count);
std::size_t select_link_thread(ByteView datagram, std::size_t thread_count);

}  // namespace obt
