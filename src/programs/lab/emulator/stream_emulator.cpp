#include "programs/lab/emulator/stream_emulator.h"

#include <spdlog/spdlog.h>

#include "programs/lab/emulator/emulator.h"
#include "programs/lab/emulator/udp_port.h"

namespace obt {
namespace {

constexpr Duration kQueueDuration = 10ms;  // It keeps a backhaul busy when a timer is late.
constexpr Duration kPartitionPollInterval = 20ms;
constexpr Duration kSynInterval = 1s;
constexpr Duration kCleanupInterval = 1s;
constexpr Duration kPartitionedLifetime = 15s;   // By then both ends have timed out.
constexpr std::size_t kReceiveBufferChunks = 8;  // The buffer adds to the queue.
constexpr std::size_t kMinimumReceiveBufferBytes = 64 * kKibibyte;

}  // namespace

class StreamEmulator::Direction {
 public:
  Direction(StreamEmulator& emulator, NodePair pair, StreamSocket& source, StreamSocket& sink)
      : emulator_(emulator), pair_(pair), source_(source), sink_(sink) {}

  // Returns when to call it again, unless a socket becomes ready first. Throws when the connection has ended.
  MonotonicTime forward_chunks(MonotonicTime now) {
    if (!write_chunks(now)) return MonotonicTime::max();
    read_chunks(now);
    if (read_error_ && chunks_.empty()) throw Error(*read_error_);
    return std::min(read_time_ > now ? read_time_ : MonotonicTime::max(),
                    chunks_.empty() ? MonotonicTime::max() : chunks_.front().arrival_time);
  }

 private:
  struct Chunk {
    Buffer bytes;
    MonotonicTime arrival_time;
  };

  // Returns false if the receiver is full.
  bool write_chunks(MonotonicTime now) {
    for (; !chunks_.empty() && chunks_.front().arrival_time <= now; chunks_.pop_front()) {
      Buffer& bytes = chunks_.front().bytes;
      const std::size_t count = sink_.write_bytes(bytes.get_view());
      bytes = bytes.get_slice(count, bytes.size() - count);
      if (!bytes.empty()) return false;
    }
    return true;
  }

  void read_chunks(MonotonicTime now) {
    for (std::size_t index = 0; index < kReceiveBufferChunks; ++index) {
      if (read_error_ || read_time_ > now) return;
      const Buffer buffer = Buffer::allocate(emulator_.model_.get_chunk_bytes(pair_));
      std::size_t count = 0;
      try {
        count = source_.read_bytes(buffer.get_view());
      } catch (const Error& error) {
        read_error_ = error;
      }
      if (count == 0) return;
      const std::scoped_lock lock(emulator_.model_mutex_);
      const auto [end_time, arrival_time] =
          emulator_.model_.transmit_chunk(pair_, now.time_since_epoch(), count);
      chunks_.push_back({buffer.get_slice(0, count), MonotonicTime(arrival_time)});
      read_time_ = MonotonicTime(end_time) - kQueueDuration;
    }
    read_time_ = std::max(read_time_, now + 1ns);  // The socket has more.
  }

  StreamEmulator& emulator_;
  const NodePair pair_;
  StreamSocket& source_;
  StreamSocket& sink_;
  std::deque<Chunk> chunks_;
  MonotonicTime read_time_;
  std::optional<Error> read_error_;
};

class StreamEmulator::Relay {
 public:
  Relay(StreamEmulator& emulator, EventLoop& loop, SocketPoller& poller, NodePair pair, FileDescriptor client,
        const SocketAddress& target)
      : emulator_(emulator),
        loop_(loop),
        poller_(poller),
        pair_(pair),
        target_(target),
        client_(adopt_tcp_socket(poller, std::move(client))) {
    configure_socket(*client_);
  }

  bool is_closed() const { return client_ == nullptr; }

 private:
  void configure_socket(TcpSocket& socket) {
    socket.set_receive_buffer(
        std::max(kMinimumReceiveBufferBytes, kReceiveBufferChunks * emulator_.model_.get_chunk_bytes(pair_)));
    socket.set_ready_handler([this] { timer_.arm_after(0s); });
  }

  void connect_to_target() {
    server_ = connect_tcp_socket(poller_, target_, pair_.first);
    configure_socket(*server_);
    directions_.emplace_back(emulator_, pair_, *client_, *server_);
    directions_.emplace_back(emulator_, NodePair{pair_.second, pair_.first}, *server_, *client_);
  }

  void forward_chunks() {
    const MonotonicTime now = loop_.get_time();
    if (emulator_.is_partitioned(pair_, now)) {
      // A SYN does not cross a partition, so the target never sees an attempt that the client gives up.
      if (now >= forward_time_ + kPartitionedLifetime || (!server_ && client_->has_peer_closed()))
        return close_sockets();
      return timer_.arm_after(server_ ? kPartitionPollInterval : kSynInterval);
    }
    forward_time_ = now;
    try {
      if (!server_) connect_to_target();
      for (Direction& direction : directions_) {
        if (const MonotonicTime time = direction.forward_chunks(now); time != MonotonicTime::max())
          timer_.arm_at(time);
      }
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kUnavailable && !emulator_.has_reported_failure_.exchange(true))
        spdlog::warn("the lab drops ground connections, which distorts the results: {}", error.what());
      close_sockets();
    }
  }

  void close_sockets() {
    timer_.cancel();
    directions_.clear();
    client_.reset();
    server_.reset();
  }

  StreamEmulator& emulator_;
  EventLoop& loop_;
  SocketPoller& poller_;
  const NodePair pair_;
  const SocketAddress target_;
  std::unique_ptr<TcpSocket> client_;
  std::unique_ptr<TcpSocket> server_;  // Null until the attempt has reached the target.
  std::list<Direction> directions_;
  MonotonicTime forward_time_ = loop_.get_time();
  Timer timer_{loop_, [this] { forward_chunks(); }};
};

struct StreamEmulator::Worker {
  SystemEventLoop loop{HeapTrimming::kNever};
  SocketPoller poller{loop};
  std::list<Relay> relays;
  Timer cleanup_timer{loop, [this] { relays.remove_if(std::mem_fn(&Relay::is_closed)); }};
  std::thread thread;
};

StreamEmulator::StreamEmulator(const Scenario& scenario, ClusterConfig& cluster, std::size_t thread_count)
    : partitions_(scenario.events), model_(scenario) {
  while (workers_.size() < thread_count) workers_.push_back(std::make_unique<Worker>());
  for (NodeConfig& node : cluster.nodes) {
    if (node.role == Role::kOrbital) continue;
    const auto handler = [this, id = node.id, target = resolve_address(node.listen, HostLookup::kNumericOnly),
                          node_count = cluster.nodes.size()](NodeId sender, const auto& socket) {
      if (sender != kNoNode && sender <= node_count) add_relay({sender, id}, target, socket);
    };
    const SocketAddress address = create_loopback_address(scenario.uses_ipv6 ? AF_INET6 : AF_INET);
    node.ground_address = to_string(
        listeners_.emplace_back(address, workers_[0]->loop, workers_[0]->poller, handler).get_address());
  }
  for (const auto& worker : workers_) {
    worker->thread = std::thread([&loop = worker->loop] {
      raise_emulator_priority();
      loop.run_until_stopped();
    });
  }
}

StreamEmulator::~StreamEmulator() {
  for (const auto& worker : workers_) {
    worker->loop.post_callback([&loop = worker->loop] { loop.request_stop(); });
    worker->thread.join();
  }
}

void StreamEmulator::add_relay(NodePair pair, const SocketAddress& target,
                               const std::shared_ptr<FileDescriptor>& socket) {
  Worker& worker = *workers_[(pair.first + pair.second) % workers_.size()];
  worker.loop.post_callback([this, &worker, pair, target, socket] {
    worker.relays.emplace_back(*this, worker.loop, worker.poller, pair, std::move(*socket), target);
    worker.cleanup_timer.arm_after(kCleanupInterval);
  });
}

bool StreamEmulator::is_partitioned(NodePair pair, MonotonicTime now) const {
  const Duration time = now - origin_.load();
  return partitions_.is_partitioned(pair.first, time) || partitions_.is_partitioned(pair.second, time);
}

}  // namespace obt
