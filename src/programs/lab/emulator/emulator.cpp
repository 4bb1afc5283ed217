#include "programs/lab/emulator/emulator.h"

#include <sys/epoll.h>
#include <sys/resource.h>

#include <thread>

#include "base/platform/send_threads.h"
#include "programs/lab/emulator/delay_line.h"
#include "programs/lab/emulator/packet_capture.h"

namespace obt {
namespace {

// A datagram is released up to this late, so that it shares a send call with its successors.
constexpr Duration kBatchingDelay = 200us;
constexpr Duration kStopPollInterval = 100ms;
constexpr int kThreadNiceness = -15;
constexpr int kBatchesPerPoll = 64;  // Bounds how long one port delays releases.

}  // namespace

struct ProxyEndpoint;

struct ProxySocket {
  ProxyEndpoint& receiver;
  UdpPort port;
};

struct ProxyEndpoint {
  ProxyEndpoint(EmulatorEndpoint endpoint_config, int family) : config(std::move(endpoint_config)) {
    OBT_CHECK(config.thread_count == 1 || !config.ingress);
    if (!config.address.empty()) address = resolve_address(config.address, HostLookup::kBlocking, family);
    const SocketAddress proxy_address =
        config.proxy_address.empty() ? create_loopback_address(family)
                                     : resolve_address(config.proxy_address, HostLookup::kBlocking, family);
    sockets.push_back({*this, UdpPort(proxy_address)});
    while (sockets.size() < config.thread_count) {
      get_port().allow_sharing();
      sockets.push_back({*this, UdpPort(get_port().get_address(), true)});
    }
  }

  UdpPort& get_port() { return sockets.front().port; }

  SocketAddress get_address() {
    const std::scoped_lock lock(mutex);
    return address;
  }

  EmulatorEndpoint config;
  std::deque<ProxySocket> sockets;
  std::mutex mutex;  // Guards `address` and config.egress, which all workers use.
  SocketAddress address;
};

void raise_emulator_priority() { setpriority(PRIO_PROCESS, gettid(), kThreadNiceness); }

struct Emulator::Network {
  Duration get_time() const { return std::chrono::steady_clock::now() - origin.load(); }

  ProxyEndpoint* find_sender(const ProxyEndpoint& receiver, const SocketAddress& source) {
    if (endpoints.size() != 2) {
      const auto entry = endpoints_by_address.find(source);
      return entry == endpoints_by_address.end() ? nullptr : entry->second;
    }
    ProxyEndpoint& sender = &receiver == &endpoints.front() ? endpoints.back() : endpoints.front();
    if (sender.config.address.empty()) {
      const std::scoped_lock lock(sender.mutex);
      sender.address = source;
    }
    return &sender;
  }

  std::deque<ProxyEndpoint> endpoints;
  std::map<SocketAddress, ProxyEndpoint*, AddressOrder> endpoints_by_address;
  std::map<NodePair, Channel> channels;  // Each is used by one worker only.
  PartitionSchedule partitions{{}};
  std::optional<PacketCapture> capture;
  std::atomic<MonotonicTime> origin{std::chrono::steady_clock::now() + 24h};
};

// One thread that handles all datagrams that reach its sockets.
class Emulator::Worker {
 public:
  explicit Worker(Network& network)
      : network_(network), thread_([this](const std::stop_token& stop) { run_loop(stop); }) {}

  void add_socket(ProxySocket& socket) {
    epoll_event event{.events = EPOLLIN, .data = {.ptr = &socket}};
    check_system_call(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket.port.get_descriptor(), &event),
                      "poll a proxy port");
  }

  void request_stop() { thread_.request_stop(); }

  const EmulatorStatistics& join_thread() {
    thread_.join();
    statistics_.delivered_count -= send_threads_.get_failed_datagram_count();
    statistics_.overrun_count += send_threads_.get_failed_datagram_count();
    return statistics_;
  }

 private:
  struct Route {
    ProxyEndpoint* sender;
    ProxyEndpoint* receiver;
    bool needs_ingress;  // The datagrams have yet to cross the receiver's ingress channel.

    auto operator<=>(const Route&) const = default;
  };

  void run_loop(const std::stop_token& stop) {
    raise_emulator_priority();
    std::array<epoll_event, 64> events;
    while (!stop.stop_requested()) {
      const Duration wake_time = release_due_datagrams();
      const timespec timeout{.tv_nsec =
                                 std::clamp(wake_time - network_.get_time(), 0ns, kStopPollInterval).count()};
      const int event_count = epoll_pwait2(epoll_.get(), events.data(), events.size(), &timeout, nullptr);
      bool is_drained = event_count > 0;
      for (int index = 0; index < event_count; ++index) {
        is_drained &= receive_batches(*static_cast<ProxySocket*>(events[index].data.ptr));
      }
      // Under traffic it waits on a timer, so that senders do not pay for waking this thread for each
      // datagram.
      if (is_drained) std::this_thread::sleep_for(std::min(wake_time - network_.get_time(), kBatchingDelay));
    }
  }

  // Returns whether the port is now empty.
  bool receive_batches(ProxySocket& socket) {
    ProxyEndpoint& receiver = socket.receiver;
    for (int count = 0; count < kBatchesPerPoll; ++count) {
      const std::optional<ReceivedBatch> batch = socket.port.receive_batch(receive_buffer_);
      if (!batch) return true;
      if (ProxyEndpoint* sender = network_.find_sender(receiver, batch->source))
        route_batch(*sender, receiver, *batch);
    }
    return false;
  }

  // Uses the kernel's arrival time, so that a stall of this thread neither idles a channel nor fills its
  // queue.
  void route_batch(ProxyEndpoint& sender, ProxyEndpoint& receiver, const ReceivedBatch& batch) {
    const Duration time = batch.arrival_time - network_.origin.load();
    const NodePair pair{sender.config.id, receiver.config.id};
    if (network_.partitions.is_partitioned(pair.first, time) ||
        network_.partitions.is_partitioned(pair.second, time)) {
      return;
    }
    if (const auto entry = network_.channels.find(pair); entry != network_.channels.end()) {
      transmit_batch(entry->second, {&sender, &receiver, false}, time, batch);
    } else if (sender.config.egress) {
      const std::scoped_lock lock(sender.mutex);
      transmit_batch(*sender.config.egress, {&sender, &receiver, receiver.config.ingress.has_value()}, time,
                     batch);
    }
  }

  void transmit_batch(Channel& channel, const Route& route, Duration time, const ReceivedBatch& batch) {
    ByteView remaining = batch.bytes;
    do {
      const ByteView datagram = remaining.first(std::min(remaining.size(), batch.datagram_size));
      transmit_datagram(channel, route, time, datagram);
      remaining = remaining.subspan(datagram.size());
    } while (!remaining.empty());
  }

  void transmit_datagram(Channel& channel, const Route& route, Duration time, ByteView datagram) {
    const std::optional<Duration> arrival_time = channel.transmit_datagram(time, datagram.size());
    if (!arrival_time) return;
    const auto [entry, is_new] = lines_.try_emplace(route);
    entry->second.push_datagram(*arrival_time, datagram);
    if (is_new) release_schedule_.emplace(*arrival_time + kBatchingDelay, route);
  }

  // Returns the time of the next release.
  Duration release_due_datagrams() {
    const Duration now = network_.get_time();
    while (!release_schedule_.empty() && release_schedule_.begin()->first <= now) {
      const Route route = release_schedule_.extract(release_schedule_.begin()).mapped();
      DelayLine& line = lines_.at(route);
      line.release_datagrams(now,
                             [&](auto batch, const Buffer& bytes) { forward_batch(route, batch, bytes); });
      if (line.empty()) {
        lines_.erase(route);
      } else {
        release_schedule_.emplace(line.get_next_release_time() + kBatchingDelay, route);
      }
    }
    send_threads_.flush_batches();
    return release_schedule_.empty() ? kUnlimitedDuration : release_schedule_.begin()->first;
  }

  void forward_batch(const Route& route, std::span<const DelayLine::Datagram> batch,
                     const Buffer& batch_bytes) {
    if (!route.needs_ingress) return deliver_batch(*route.sender, *route.receiver, batch, batch_bytes);
    for (const auto& [time, bytes] : batch) {
      transmit_datagram(*route.receiver->config.ingress, {route.sender, route.receiver, false}, time, bytes);
    }
  }

  void deliver_batch(ProxyEndpoint& sender, ProxyEndpoint& receiver,
                     std::span<const DelayLine::Datagram> batch, const Buffer& bytes) {
    const SocketAddress destination = receiver.get_address();
    if (destination.size == 0) return;
    const Duration now = network_.get_time();
    const std::size_t datagram_size = batch.front().bytes.size();
    send_threads_.record_batch(std::chrono::steady_clock::now(), bytes.size());
    if (send_threads_.should_queue_batch()) {
      send_threads_.queue_batch({sender.get_port().get_descriptor(), destination, bytes, datagram_size});
    } else if (!sender.get_port().send_batch(destination, bytes.get_view(), datagram_size)) {
      statistics_.overrun_count += batch.size();
      return;
    }
    statistics_.delivered_count += batch.size();

    for (const DelayLine::Datagram& datagram : batch) {
      // Before time 0, set_origin() steps the clock.
      const Duration lateness = datagram.release_time < 0s ? 0s : now - datagram.release_time;
      statistics_.total_lateness += lateness;
      statistics_.maximum_lateness = std::max(statistics_.maximum_lateness, lateness);
      if (network_.capture)
        network_.capture->record_datagram(sender.get_address(), destination, datagram.bytes);
    }
  }

  Network& network_;
  FileDescriptor epoll_{epoll_create1(EPOLL_CLOEXEC), "create an epoll instance"};
  std::array<std::uint8_t, 64 * kKibibyte> receive_buffer_;
  SendThreads send_threads_;
  std::map<Route, DelayLine> lines_;                 // None is empty.
  std::multimap<Duration, Route> release_schedule_;  // One entry for each line.
  EmulatorStatistics statistics_;
  std::jthread thread_;
};

Emulator::Emulator(EmulatorConfig config) : network_(std::make_unique<Network>()) {
  network_->channels = std::move(config.channels);
  network_->partitions = std::move(config.partitions);
  if (!config.capture_path.empty()) network_->capture.emplace(config.capture_path);
  for (EmulatorEndpoint& endpoint_config : config.endpoints) {
    ProxyEndpoint& endpoint =
        network_->endpoints.emplace_back(std::move(endpoint_config), config.uses_ipv6 ? AF_INET6 : AF_INET);

    network_->endpoints_by_address[endpoint.address] = &endpoint;
  }

  while (workers_.size() < config.thread_count) workers_.push_back(std::make_unique<Worker>(*network_));
  std::size_t socket_count = 0;
  for (ProxyEndpoint& endpoint : network_->endpoints) {
    for (ProxySocket& socket : endpoint.sockets)
      workers_[socket_count++ % workers_.size()]->add_socket(socket);
  }
}

Emulator::~Emulator() { stop_forwarding(); }

std::string Emulator::get_proxy_address(NodeId id) const {
  const auto endpoint =
      std::ranges::find(network_->endpoints, id, [](const ProxyEndpoint& each) { return each.config.id; });
  OBT_CHECK(endpoint != network_->endpoints.end());
  return to_string(endpoint->get_port().get_address());
}

void Emulator::set_origin(MonotonicTime origin) { network_->origin = origin; }

EmulatorStatistics Emulator::stop_forwarding() {
  EmulatorStatistics statistics;
  for (const auto& worker : workers_) worker->request_stop();
  for (const auto& worker : workers_) statistics += worker->join_thread();
  workers_.clear();
  network_->capture.reset();
  for (const auto& [pair, channel] : network_->channels) statistics.channels[pair] = channel.get_counters();
  for (ProxyEndpoint& endpoint : network_->endpoints) {
    if (endpoint.config.egress) statistics.ground += endpoint.config.egress->get_counters();
    for (const ProxySocket& socket : endpoint.sockets)
      statistics.overrun_count += socket.port.get_drop_count();
  }
  return statistics;
}

}  // namespace obt
