#include "transport/link/tcp/transport_monitor.h"

#include <gtest/gtest.h>

namespace obt {
namespace {

struct FakeSocket final : StreamSocket {
  void set_ready_handler(std::function<void()>) override {}
  std::size_t read_bytes(MutableByteView) override { return 0; }
  std::size_t write_bytes(ByteView) override { return 0; }
  void set_unsent_limit(std::size_t) override {}
  TransportSample sample_transport() const override { return sample; }
  bool set_congestion_control(CongestionControl requested) override {
    if (requested == CongestionControl::kBbr && !allows_bbr) return false;
    control = requested;
    return true;
  }

  TransportSample sample{.round_trip = 150ms, .minimum_round_trip = 150ms, .has_unsent_bytes = true};
  CongestionControl control = CongestionControl::kHostDefault;
  bool allows_bbr = true;
};

struct TransportMonitorTest : testing::Test {
  // Each second has one retransmission if has_loss.
  void run_for(Duration duration, bool has_loss) {
    for (const MonotonicTime end_time = now + duration; now < end_time; now += 1s) {
      monitor.poll_socket(now, socket);
      socket.sample.retransmitted_segment_count += has_loss ? 1 : 0;
      socket.sample.buffer_limited_duration += is_buffer_full ? 1s : 0s;
      monitor.poll_socket(now + 500ms, socket);
    }
  }

  MonotonicTime now;
  bool is_buffer_full = false;
  FakeSocket socket;
  TransportMonitor monitor;
};

TEST_F(TransportMonitorTest, RandomLossSelectsBbrUntilItEnds) {
  run_for(3s, /*has_loss=*/true);
  EXPECT_EQ(socket.control, CongestionControl::kBbr);
  EXPECT_EQ(monitor.get_limit(now), TransportLimit::kNone);
  run_for(61s, /*has_loss=*/false);
  EXPECT_EQ(socket.control, CongestionControl::kHostDefault);
  run_for(3s, /*has_loss=*/true);
  EXPECT_EQ(socket.control, CongestionControl::kBbr);
}

TEST_F(TransportMonitorTest, OverflowOfAShortQueueKeepsTheHostDefault) {
  socket.sample.round_trip = 160ms;
  run_for(30s, /*has_loss=*/true);
  EXPECT_EQ(socket.control, CongestionControl::kHostDefault);
}

TEST_F(TransportMonitorTest, JitterIsNotAQueue) {
  socket.sample.round_trip = 160ms;
  socket.sample.round_trip_deviation = 5ms;
  run_for(3s, /*has_loss=*/true);
  EXPECT_EQ(socket.control, CongestionControl::kBbr);
}

TEST_F(TransportMonitorTest, NextConnectionOnALossyPathStartsWithBbr) {
  run_for(3s, /*has_loss=*/true);
  socket = {};
  monitor.start_connection();
  run_for(1s, /*has_loss=*/false);
  EXPECT_EQ(socket.control, CongestionControl::kBbr);
}

TEST_F(TransportMonitorTest, RefusedBbrIsALimitUntilTheHostAllowsIt) {
  socket.allows_bbr = false;
  run_for(3s, /*has_loss=*/true);
  EXPECT_EQ(monitor.get_limit(now), TransportLimit::kCongestionControl);
  socket.allows_bbr = true;
  run_for(3s, /*has_loss=*/true);
  EXPECT_EQ(socket.control, CongestionControl::kBbr);
  EXPECT_EQ(monitor.get_limit(now), TransportLimit::kNone);
}

TEST_F(TransportMonitorTest, FullBuffersAreALimitUnlessTheReceiverIsBusy) {
  is_buffer_full = true;
  run_for(10s, /*has_loss=*/false);
  EXPECT_EQ(monitor.get_limit(now), TransportLimit::kNone);
  socket.sample.unacknowledged_bytes = 3 * kMebibyte;
  run_for(10s, /*has_loss=*/false);
  EXPECT_EQ(monitor.get_limit(now), TransportLimit::kSocketBuffers);
  is_buffer_full = false;
  run_for(61s, /*has_loss=*/false);
  EXPECT_EQ(monitor.get_limit(now), TransportLimit::kNone);
}

TEST_F(TransportMonitorTest, OnlyDataSegmentsShowThatThePeerRuns) {
  run_for(1s, /*has_loss=*/false);
  EXPECT_EQ(monitor.get_segment_arrival_time(), MonotonicTime::min());
  ++socket.sample.received_segment_count;
  socket.sample.silence_duration = 200ms;
  monitor.poll_socket(now, socket);
  EXPECT_EQ(monitor.get_segment_arrival_time(), now - 200ms);
}

}  // namespace
}  // namespace obt
