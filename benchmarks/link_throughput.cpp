// Measures one ground link between two link sets on loopback sockets, each on one thread, without disks.
// Usage: link_throughput [MTU] [FIRST_PORT]
#include <thread>

#include "base/platform/process_settings.h"
#include "base/platform/system_event_loop.h"
#include "base/platform/system_random.h"
#include "base/platform/udp_socket.h"
#include "base/security/node_key_ring.h"
#include "transport/link/link_set.h"

namespace obt {
namespace {

constexpr NodeId kSender = 1;
constexpr NodeId kReceiver = 2;
constexpr Duration kRunDuration = 4s;
constexpr std::size_t kSourceBytes = 256 * kMebibyte;  // Larger than the processor's caches.

class Endpoint final : LinkSetClient, DatagramSocket {
 public:
  Endpoint(const ClusterConfig& cluster, NodeId self, std::size_t mtu)
      : self_(self),
        mtu_(mtu),
        keys_(create_seeded_key_set(self, 1)),
        socket_(resolve_address(cluster.get_node(self).listen, HostLookup::kBlocking), cluster, self, loop_) {
    if (self == kSender) std::ranges::fill((source_ = Buffer::allocate(kSourceBytes)).get_view(), 1);
    link_ = create_link_set(
        {{cluster, loop_, *this}, self, random_.draw_value<BootId>(), keys_, random_, problems_}, *this);
    loop_.watch_descriptor(socket_.get_descriptor(), [this] {
      socket_.receive_datagrams(std::bind_front(&LinkSet::handle_datagrams, link_.get()));
    });
  }

  // Returns the thread's CPU seconds.
  double run_loop() {
    const MonotonicTime end_time = loop_.get_time() + kRunDuration;
    if (self_ == kSender) link_->request_contact(kReceiver, end_time);
    loop_.schedule_callback(end_time, [this] { loop_.request_stop(); });
    const double start_seconds = get_thread_seconds();
    loop_.run_until_stopped();
    return get_thread_seconds() - start_seconds;
  }

  std::uint64_t received_bytes = 0;

 private:
  static double get_thread_seconds() {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
  }
  void send_datagrams(NodeId peer, ByteView batch, std::size_t datagram_size) override {
    if (datagram_size + kIpv4UdpHeaderBytes <= mtu_) socket_.send_datagrams(peer, batch, datagram_size);
  }
  std::optional<OutboundBundle> take_bundle(NodeId) override {
    if (self_ != kSender) return std::nullopt;
    const std::uint64_t token = next_token_++;
    return OutboundBundle{{.payload = source_.get_slice(token * kMebibyte % kSourceBytes, kMebibyte)}, token};
  }
  void handle_bundle(NodeId, const Buffer& bundle) override { received_bytes += bundle.size(); }
  void handle_contact_state(NodeId, ContactState) override {}
  void handle_bundle_outcome(NodeId, std::uint64_t, BundleOutcome) override {}
  void handle_blind_loss(NodeId, std::uint64_t) override {}
  void handle_partial_delivery(NodeId, std::uint64_t, const IntervalSet&) override {}
  void handle_partial_bundle(NodeId, const PartialBundle&) override {}
  void handle_control_message(NodeId, ByteView) override {}
  void handle_beacon_payload(NodeId, ByteView) override {}
  void handle_status_change(NodeId) override {}
  bool may_transmit(NodeId) const override { return true; }

  NodeId self_;
  std::size_t mtu_;
  SystemEventLoop loop_;
  SystemRandom random_;
  NodeKeyRing keys_;
  UdpSocket socket_;
  Buffer source_;
  std::uint64_t next_token_ = 0;
  ProblemRegistry problems_;
  std::unique_ptr<LinkSet> link_;
};

void run_benchmark(std::size_t mtu, int first_port) {
  apply_process_settings();
  const ClusterConfig cluster{
      .protocol = LinkProtocol::kCompact,
      .nodes = {{"sender", kSender, Role::kStation, fmt::format("127.0.0.1:{}", first_port)},
                {"receiver", kReceiver, Role::kArchive, fmt::format("127.0.0.1:{}", first_port + 1)}},
      .ground_protocol = LinkProtocol::kCompact};
  Endpoint sender(cluster, kSender, mtu);
  Endpoint receiver(cluster, kReceiver, mtu);
  double receiver_seconds = 0;
  std::thread thread([&] { receiver_seconds = receiver.run_loop(); });
  const double sender_seconds = sender.run_loop();
  thread.join();
  const double gigabytes = receiver.received_bytes / 1e9;
  fmt::print("mtu={} goodput_gbps={:.1f} sender_cpu_s_per_gb={:.2f} receiver_cpu_s_per_gb={:.2f}\n", mtu,
             gigabytes * 8 / to_seconds(kRunDuration), sender_seconds / gigabytes,
             receiver_seconds / gigabytes);
}

}  // namespace
}  // namespace obt

int main(int argc, char** argv) {
  obt::run_benchmark(argc > 1 ? std::stoul(argv[1]) : 1500, argc > 2 ? std::stoi(argv[2]) : 14556);
}
