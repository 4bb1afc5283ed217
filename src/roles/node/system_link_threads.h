// The link threads of a real node. Their sockets share one UDP port, and the kernel selects among them.
#pragma once

#include <deque>
#include <thread>

#include "base/platform/system_event_loop.h"
#include "base/platform/tcp_listener.h"
#include "base/platform/tcp_network.h"
#include "base/platform/udp_socket.h"
#include "transport/link/link_threads.h"

namespace obt {

class SystemLinkThreads final : public LinkThreads {
 public:
  // before_post runs on the engine's thread before any of its calls can reach the network.
  SystemLinkThreads(const ClusterConfig& cluster, NodeId self, SystemEventLoop& engine_loop,
                    std::function<void()> before_post);
  ~SystemLinkThreads() override { stop_threads(); }

  void start_threads();
  void stop_threads();
  void set_cluster(const ClusterConfig& cluster);
  void set_wall_clock_offset(Duration offset);

  std::size_t get_thread_count() const override { return threads_.size(); }
  LinkDevices get_devices(std::size_t thread_index) override;
  void set_datagram_handler(std::size_t thread_index, DatagramHandler handler) override;
  void post_from_engine(std::size_t thread_index, std::function<void()> callback) override;
  void post_between_threads(std::size_t thread_index, std::function<void()> callback) override;
  void post_to_engine(std::function<void()> callback) override;

 private:
  struct LinkThread {
    LinkThread(ClusterConfig initial_cluster, NodeId self, const SocketAddress& address, PortUse port_use,
               const std::atomic<bool>& is_listening)
        : cluster(std::move(initial_cluster)),
          socket(address, cluster, self, loop, port_use),
          streams(cluster, self, address.get_family(), loop, is_listening) {}

    ClusterConfig cluster;
    SystemEventLoop loop{HeapTrimming::kNever};
    UdpSocket socket;
    TcpNetwork streams;
    std::thread thread;
  };

  void start_listening(const SocketAddress& address, std::uint64_t failure_count);

  SystemEventLoop& engine_loop_;
  std::function<void()> before_post_;
  Duration maximum_accumulation_time_ = kReceiveAccumulationTime;
  std::atomic<bool> is_listening_ = false;
  std::deque<LinkThread> threads_;
  std::optional<TcpListener> listener_;  // On the first thread.
};

}  // namespace obt
