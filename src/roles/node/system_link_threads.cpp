#include "roles/node/system_link_threads.h"

#include <linux/filter.h>
#include <spdlog/spdlog.h>

#include "base/core/parallel_jobs.h"
#include "transport/link/session/packet_format.h"

namespace obt {
namespace {

// The waits of all relays add up, and the source's rate control takes their variation for a queue.
constexpr Duration kRelayAccumulationTime = 1ms;
constexpr Duration kListenRetryInterval = 500ms;
constexpr std::uint64_t kListenFailuresPerLogLine = 120;

// select_link_thread() as a classic BPF program. Its result indexes the sockets in the order of their bind().
void attach_thread_selector(int socket, std::uint32_t thread_count) {
  std::array<sock_filter, 6> instructions{
      {BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, kSenderHintCount, 1, 0),
       BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 1), BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, kSenderHintCount),
       BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, thread_count), BPF_STMT(BPF_RET | BPF_A, 0)}};
  const sock_fprog program{instructions.size(), instructions.data()};
  check_system_call(setsockopt(socket, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program),
                    "set SO_ATTACH_REUSEPORT_CBPF");
}

}  // namespace

SystemLinkThreads::SystemLinkThreads(const ClusterConfig& cluster, NodeId self, SystemEventLoop& engine_loop,
                                     std::function<void()> before_post)
    : engine_loop_(engine_loop), before_post_(std::move(before_post)) {
  if (cluster.has_crosslinks() && cluster.get_node(self).role == Role::kOrbital)
    maximum_accumulation_time_ = kRelayAccumulationTime;
  const SocketAddress address = resolve_address(cluster.get_node(self).listen, HostLookup::kBlocking);
  const std::size_t thread_count = choose_link_thread_count(cluster, self, count_usable_cores());
  // The first bind() is exclusive, so it fails if another process has the port.
  const int descriptor = threads_.emplace_back(cluster, self, address, PortUse::kExclusive, is_listening_)
                             .socket.get_descriptor();
  const auto uses_tcp = [&](const NodeConfig& peer) {
    return peer.id != self && cluster.get_link_protocol(self, peer.id) == LinkProtocol::kTcp;
  };
  if (std::ranges::any_of(cluster.nodes, uses_tcp)) start_listening(address, /*failure_count=*/0);
  if (thread_count == 1) return;
  set_socket_option(descriptor, SOL_SOCKET, SO_REUSEPORT, 1);
  while (threads_.size() < thread_count)
    threads_.emplace_back(cluster, self, address, PortUse::kShared, is_listening_);
  attach_thread_selector(descriptor, thread_count);
}

// Another program's outgoing connection may have the port for a while. This node can still connect to its
// peers.
void SystemLinkThreads::start_listening(const SocketAddress& address, std::uint64_t failure_count) {
  LinkThread& first = threads_.front();
  try {
    listener_.emplace(address, first.loop, first.streams.get_poller(),
                      [this](NodeId peer, const auto& socket) {
                        LinkThread& link = threads_[select_link_thread(peer, threads_.size())];
                        link.loop.post_callback(
                            [&link, peer, socket] { link.streams.accept_socket(peer, std::move(*socket)); });
                      });
    is_listening_ = true;
  } catch (const Error& error) {
    if (failure_count % kListenFailuresPerLogLine == 0)
      spdlog::error("event=tcp_listen_failed port={} cause=\"{}\"", ntohs(address.storage.sin6_port),
                    error.what());
    first.loop.schedule_callback(
        first.loop.get_time() + kListenRetryInterval,
        [this, address, failure_count] { start_listening(address, failure_count + 1); });
  }
}

void SystemLinkThreads::start_threads() {
  for (LinkThread& link : threads_) {
    link.thread = std::thread([&link] {
      pthread_setname_np(pthread_self(), "obt-link");
      link.loop.run_until_stopped();
    });
  }
}

void SystemLinkThreads::stop_threads() {
  for (LinkThread& link : threads_) {
    link.loop.post_callback([&link] { link.loop.request_stop(); });
    if (link.thread.joinable()) link.thread.join();
  }
}

void SystemLinkThreads::set_cluster(const ClusterConfig& cluster) {
  for (LinkThread& link : threads_) {
    link.loop.post_callback([&link, copy = cluster]() mutable {
      link.cluster = std::move(copy);
      link.socket.handle_cluster_change();
      link.streams.handle_cluster_change();
    });
  }
}

void SystemLinkThreads::set_wall_clock_offset(Duration offset) {
  for (LinkThread& link : threads_)
    link.loop.post_callback([&link, offset] { link.loop.set_wall_clock_offset(offset); });
}

LinkDevices SystemLinkThreads::get_devices(std::size_t thread_index) {
  LinkThread& link = threads_[thread_index];
  return {link.cluster, link.loop, link.socket, &link.streams};
}

void SystemLinkThreads::set_datagram_handler(std::size_t thread_index, DatagramHandler handler) {
  LinkThread& link = threads_[thread_index];
  link.loop.watch_descriptor(link.socket.get_descriptor(), [this, &link, handler = std::move(handler)] {
    const Duration delay = std::min(link.socket.receive_datagrams(handler), maximum_accumulation_time_);
    if (delay > 0s) link.loop.suspend_descriptor(link.socket.get_descriptor(), delay);
  });
}

void SystemLinkThreads::post_from_engine(std::size_t thread_index, std::function<void()> callback) {
  before_post_();
  post_between_threads(thread_index, std::move(callback));
}

void SystemLinkThreads::post_between_threads(std::size_t thread_index, std::function<void()> callback) {
  threads_[thread_index].loop.post_callback(std::move(callback));
}

void SystemLinkThreads::post_to_engine(std::function<void()> callback) {
  engine_loop_.post_callback(std::move(callback));
}

}  // namespace obt
