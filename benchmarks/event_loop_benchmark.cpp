// Measures the node runtime without the protocol: timer lateness, worker round trips, and UDP on loopback.
// Usage: event_loop_benchmark
#include <algorithm>
#include <thread>

#include "base/platform/system_event_loop.h"
#include "base/platform/udp_socket.h"

namespace obt {
namespace {

constexpr std::size_t kSampleCount = 2000;
constexpr std::size_t kDatagramBytes = 1472;

void print_percentiles(std::string_view label, std::vector<Duration> samples) {
  std::ranges::sort(samples);
  fmt::print("{}: p50={} us p99={} us\n", label, samples[samples.size() / 2] / 1us,
             samples[samples.size() * 99 / 100] / 1us);
}

void measure_latencies() {
  SystemEventLoop loop;
  std::vector<Duration> timer_delays;
  std::vector<Duration> job_delays;
  MonotonicTime due_time = loop.get_time();
  std::function<void()> take_sample = [&] {
    const MonotonicTime start = loop.get_time();
    timer_delays.push_back(start - due_time);
    loop.submit_work(
        WorkLane::kRead, [] {},
        [&, start](const std::optional<Error>&) {
          job_delays.push_back(loop.get_time() - start);
          if (job_delays.size() == kSampleCount) loop.request_stop();
          due_time = loop.get_time() + 500us;
          loop.schedule_callback(due_time, take_sample);
        });
  };
  take_sample();
  loop.run_until_stopped();
  print_percentiles("timer lateness", timer_delays);
  print_percentiles("worker round trip", job_delays);
}

void measure_udp_throughput() {
  constexpr Duration kDuration = 2s;
  ClusterConfig cluster{.nodes = {{.id = 1}, {.id = 2}}};
  SocketAddress address = resolve_address("127.0.0.1:1", HostLookup::kNumericOnly);
  address.storage.sin6_port = 0;
  SystemEventLoop send_loop;
  SystemEventLoop receive_loop;
  UdpSocket sender(address, cluster, 1, send_loop);
  UdpSocket receiver(address, cluster, 2, receive_loop);
  getsockname(receiver.get_descriptor(), reinterpret_cast<sockaddr*>(&address.storage), &address.size);
  cluster.nodes[1].listen = fmt::format("127.0.0.1:{}", ntohs(address.storage.sin6_port));

  const Bytes batch(kMaximumBatchBytes / kDatagramBytes * kDatagramBytes);
  std::function<void()> send_batch = [&] {
    sender.send_datagrams(2, batch, kDatagramBytes);
    send_loop.schedule_callback(send_loop.get_time(), send_batch);
  };
  send_batch();
  std::uint64_t received_bytes = 0;
  receive_loop.watch_descriptor(receiver.get_descriptor(), [&] {
    receiver.receive_datagrams(
        [&](SourceAddress, ByteView bytes, std::size_t) { received_bytes += bytes.size(); });
  });
  for (SystemEventLoop* loop : {&send_loop, &receive_loop}) {
    loop->schedule_callback(loop->get_time() + kDuration, [loop] { loop->request_stop(); });
  }
  const std::jthread send_thread([&] { send_loop.run_until_stopped(); });
  receive_loop.run_until_stopped();
  fmt::print("UDP received: {:.1f} Gbit/s\n", 8e-9 * received_bytes / to_seconds(kDuration));
}

}  // namespace
}  // namespace obt

int main() {
  obt::measure_latencies();
  obt::measure_udp_throughput();
}
