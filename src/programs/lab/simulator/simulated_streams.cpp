#include "programs/lab/simulator/simulated_streams.h"

namespace obt {
namespace {

constexpr Duration kMinimumDelay = 50us;
constexpr Duration kRetransmissionTimeout = 200ms;
constexpr Duration kSynTimeout = 1s;
constexpr int kMaximumRetransmissionCount = 6;
constexpr std::size_t kReceiveBufferBytes = 4 * kMebibyte;

}  // namespace

// Bytes in the order of their arrival.
class BufferQueue {
 public:
  std::size_t get_size() const { return size_bytes_; }

  void add_buffer(const Buffer& buffer) {
    size_bytes_ += buffer.size();
    if (!buffer.empty()) buffers_.push_back(buffer);
  }

  std::size_t take_bytes(MutableByteView output) {
    std::size_t total = 0;
    while (total < output.size() && !buffers_.empty()) {
      Buffer& front = buffers_.front();
      const std::size_t count = std::min(front.size(), output.size() - total);
      std::copy_n(front.data(), count, &output[total]);
      total += count;
      front = front.get_slice(count, front.size() - count);
      if (front.empty()) buffers_.pop_front();
    }
    size_bytes_ -= total;
    return total;
  }

 private:
  std::deque<Buffer> buffers_;
  std::size_t size_bytes_ = 0;
};

// One direction of a connection.
class SimulatedStreams::Pipe : public std::enable_shared_from_this<Pipe> {
 public:
  Pipe(SimulatedStreams& network, NodePair pair) : network_(network), pair_(pair) {}

  // Data follows one round trip after the SYN has passed.
  void send_syn(const std::function<void()>& accept_connection) {
    is_waiting_ = true;
    if (is_closed_) return;
    const bool has_passed = network_.filter_(pair_, 0) && network_.filter_({pair_.second, pair_.first}, 0);
    const Duration round_trip = 2 * (network_.model_.get_delay(pair_) + kMinimumDelay);
    network_.scheduler_.schedule_after(has_passed ? round_trip : kSynTimeout, [=, self = shared_from_this()] {
      if (!has_passed) return self->send_syn(accept_connection);
      accept_connection();
      self->send_chunk();
    });
  }

  std::size_t write_bytes(ByteView bytes) {
    if (unsent_.get_size() >= unsent_limit) {
      is_writer_blocked_ = true;
      return 0;
    }
    unsent_.add_buffer(Buffer::copy_from(bytes));
    if (!is_waiting_) send_chunk();
    return bytes.size();
  }

  std::size_t read_bytes(MutableByteView bytes) {
    if (received_.get_size() == 0 && has_ended_)
      throw Error(ErrorCode::kUnavailable, "the peer closed the connection");
    return received_.take_bytes(bytes);
  }

  void close_pipe() {
    is_closed_ = true;
    if (!is_waiting_) send_chunk();
  }

  std::size_t unsent_limit = kReceiveBufferBytes;
  std::function<void()> notify_reader;
  std::function<void()> notify_writer;

 private:
  // An empty chunk ends the stream.
  void send_chunk() {
    is_waiting_ = false;
    if ((unsent_.get_size() == 0 && !is_closed_) || retransmission_count_ > kMaximumRetransmissionCount)
      return;
    const Duration now = network_.scheduler_.get_elapsed_time();
    const std::size_t size_bytes = std::min(unsent_.get_size(), network_.model_.get_chunk_bytes(pair_));
    const std::optional<Duration> delay = network_.filter_(pair_, size_bytes);
    if (!delay || received_.get_size() >= kReceiveBufferBytes)
      return wait_until(now + get_retransmission_delay());
    retransmission_count_ = 0;

    const Buffer chunk = Buffer::allocate(size_bytes);
    unsent_.take_bytes(chunk.get_view());
    const auto [end_time, arrival_time] = network_.model_.transmit_chunk(pair_, now, size_bytes);
    last_arrival_time_ = std::max(last_arrival_time_, arrival_time + kMinimumDelay + *delay);
    network_.scheduler_.schedule_at(last_arrival_time_, [self = shared_from_this(), chunk] {
      self->received_.add_buffer(chunk);
      self->has_ended_ = chunk.empty();
      if (self->notify_reader) self->notify_reader();
    });
    if (!chunk.empty()) wait_until(end_time);
    if (unsent_.get_size() < unsent_limit && std::exchange(is_writer_blocked_, false) && notify_writer)
      notify_writer();
  }

  // The first retransmission is a fast one.
  Duration get_retransmission_delay() {
    const int count = retransmission_count_++;
    return 2 * (network_.model_.get_delay(pair_) + kMinimumDelay) +
           kRetransmissionTimeout * ((1 << count) / 2);
  }

  void wait_until(Duration time) {
    is_waiting_ = true;
    network_.scheduler_.schedule_at(time, [self = shared_from_this()] { self->send_chunk(); });
  }

  SimulatedStreams& network_;
  const NodePair pair_;
  BufferQueue unsent_;
  BufferQueue received_;
  Duration last_arrival_time_{};
  int retransmission_count_ = 0;
  bool is_waiting_ = false;
  bool is_writer_blocked_ = false;
  bool is_closed_ = false;
  bool has_ended_ = false;
};

class SimulatedStreams::Socket final : public StreamSocket {
 public:
  Socket(EventLoop& loop, std::shared_ptr<Pipe> input, std::shared_ptr<Pipe> output)
      : input_(std::move(input)), output_(std::move(output)), timer_(loop, [this] { handler_(); }) {}
  ~Socket() override {
    input_->notify_reader = output_->notify_writer = nullptr;
    output_->close_pipe();
  }

  void set_ready_handler(std::function<void()> handler) override {
    handler_ = std::move(handler);
    input_->notify_reader = output_->notify_writer = [this] { timer_.arm_after(0s); };
  }
  std::size_t read_bytes(MutableByteView bytes) override { return input_->read_bytes(bytes); }
  std::size_t write_bytes(ByteView bytes) override { return output_->write_bytes(bytes); }
  void set_unsent_limit(std::size_t size_bytes) override { output_->unsent_limit = size_bytes; }

 private:
  const std::shared_ptr<Pipe> input_;
  const std::shared_ptr<Pipe> output_;
  std::function<void()> handler_;
  Timer timer_;
};

void SimulatedStreams::add_process(NodeId node, SimulatedEventLoop& loop,
                                   StreamNetwork::AcceptHandler handler) {
  processes_[node] = {&loop, std::move(handler)};
}

std::unique_ptr<StreamSocket> SimulatedStreams::connect_nodes(NodePair pair) {
  const auto forward = std::make_shared<Pipe>(*this, pair);
  const auto backward = std::make_shared<Pipe>(*this, NodePair{pair.second, pair.first});
  forward->send_syn([this, pair, forward, backward] {
    const auto process = processes_.find(pair.second);
    if (process == processes_.end()) return backward->close_pipe();
    const auto socket = std::make_shared<std::unique_ptr<Socket>>(
        std::make_unique<Socket>(*process->second.loop, forward, backward));
    process->second.loop->run_callback([handler = process->second.accept_handler, pair, socket] {
      handler(pair.first, std::move(*socket));
    });
  });
  return std::make_unique<Socket>(*processes_.at(pair.first).loop, backward, forward);
}

}  // namespace obt
