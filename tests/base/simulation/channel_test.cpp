#include "base/simulation/channel.h"

#include <gtest/gtest.h>

namespace obt {
namespace {

constexpr std::size_t kFullPayloadBytes = 1472;
constexpr BitRate kPacketPerMillisecond = BitRate::from_mbps(12);

TEST(ChannelTest, AppliesWindowMtuSerializationAndDelay) {
  Channel channel({{.start = 1s, .end = 2s, .rate = kPacketPerMillisecond, .delay = 30ms}}, 1500, 1);
  EXPECT_EQ(channel.transmit_datagram(999ms, kFullPayloadBytes), std::nullopt);
  EXPECT_EQ(channel.transmit_datagram(1s, kFullPayloadBytes + 1), std::nullopt);
  EXPECT_EQ(channel.transmit_datagram(1s, kFullPayloadBytes), 1031ms);
  EXPECT_EQ(channel.transmit_datagram(1s, kFullPayloadBytes), 1032ms);
  EXPECT_EQ(channel.transmit_datagram(1999ms, kFullPayloadBytes), 2030ms);
  EXPECT_EQ(channel.transmit_datagram(1999ms, kFullPayloadBytes), std::nullopt);
  EXPECT_EQ(channel.get_counters().closed_packets, 2);
  EXPECT_EQ(channel.get_counters().oversized_packets, 1);
  EXPECT_EQ(channel.get_counters().delivered_bytes, 4500);
}

TEST(ChannelTest, QueueHolds50MillisecondsAndAtLeast8Packets) {
  for (const auto& [mbps, expected_count] : {std::pair{12.0, 50}, {0.12, 8}, {0.0, 0}}) {
    Channel channel({{.rate = BitRate::from_mbps(mbps)}}, 1500, 1);
    for (int index = 0; index < 100; ++index) channel.transmit_datagram(0s, kFullPayloadBytes);
    EXPECT_EQ(channel.get_counters().delivered_packets, expected_count);
  }
}

TEST(ChannelTest, PacketContinuesAtTheRateOfAnAdjacentWindow) {
  Channel channel({{.end = 1s, .rate = kPacketPerMillisecond}, {.start = 1s, .rate = BitRate::from_mbps(6)}},
                  1500, 1);
  EXPECT_EQ(channel.transmit_datagram(999500us, kFullPayloadBytes), 1001ms);
  EXPECT_EQ(channel.transmit_datagram(999500us, kFullPayloadBytes), 1003ms);
}

TEST(ChannelTest, QueueKeepsItsLimitJustBeforeTheRateRises) {
  Channel channel({{.end = 1s, .rate = BitRate{6'000}}, {.start = 1s, .rate = kPacketPerMillisecond}}, 1500,
                  1);
  for (int index = 0; index < 1000; ++index) channel.transmit_datagram(900ms, kFullPayloadBytes);
  EXPECT_LE(channel.get_counters().delivered_packets, 9);
}

TEST(ChannelTest, ShallowQueueDelaysAndPolicerPassesTheSameBurst) {
  for (const auto& [kind, last_arrival] :
       {std::pair(LimiterKind::kQueue, 3ms), {LimiterKind::kPolicer, 0ms}}) {
    Channel channel({{.rate = kPacketPerMillisecond, .limiter = {3ms, kind}}}, 1500, 1);
    for (int index = 0; index < 2; ++index) channel.transmit_datagram(0s, kFullPayloadBytes);
    EXPECT_EQ(channel.transmit_datagram(0s, kFullPayloadBytes), last_arrival);
    EXPECT_FALSE(channel.transmit_datagram(0s, kFullPayloadBytes));
    EXPECT_TRUE(channel.transmit_datagram(1ms, kFullPayloadBytes));
  }
}

TEST(ChannelTest, Ipv6HeadersCountTowardTheMtu) {
  Channel channel({{}}, 1500, 1, kIpv6UdpHeaderBytes);
  EXPECT_TRUE(channel.transmit_datagram(0s, 1452));
  EXPECT_FALSE(channel.transmit_datagram(0s, 1453));
}

TEST(ChannelTest, BitErrorsLoseLargePacketsMoreOften) {
  for (const auto& [packet_bytes, expected_count] : {std::pair(1500, 94'176), {9000, 69'768}}) {
    Channel channel({{.bit_error_rate = 5e-6}}, 9000, 1);
    for (int index = 0; index < 100'000; ++index)
      channel.transmit_datagram(index * 1ms, packet_bytes - kIpv4UdpHeaderBytes);
    EXPECT_NEAR(channel.get_counters().delivered_packets, expected_count, 500);
  }
}

TEST(ChannelTest, LossHasTheConfiguredFractionAndBurstLength) {
  for (const auto& [burst_packets, expected_length] : {std::pair{1.0, 1 / 0.92}, {10.0, 10.0}}) {
    Channel channel({{.loss_fraction = 0.08, .burst_packets = burst_packets}}, 1500, 7);
    constexpr int kPacketCount = 1'000'000;
    double lost_count = 0;
    double burst_count = 0;
    bool is_previous_lost = false;
    for (int index = 0; index < kPacketCount; ++index) {
      const bool is_lost = !channel.transmit_datagram(index * 1ms, 100);
      lost_count += is_lost;
      burst_count += is_lost && !is_previous_lost;
      is_previous_lost = is_lost;
    }
    EXPECT_NEAR(lost_count / kPacketCount, 0.08, 0.003);
    EXPECT_NEAR(lost_count / burst_count, expected_length, expected_length * 0.03);
  }
}

}  // namespace
}  // namespace obt
