#include "roles/station/push/forwarding_meter.h"

#include <gmock/gmock.h>

namespace obt {
namespace {

struct ForwardingMeterTest : testing::Test {
  // Two seconds at 1 MB/s.
  ForwardingMeterTest() {
    meter.record_backlog_start(now);
    for (int count = 0; count < 20; ++count) meter.record_acknowledgment(now += 100ms, 100'000);
  }

  ForwardingMeter meter;
  MonotonicTime now{1h};
};

TEST_F(ForwardingMeterTest, DelayFollowsTheRateAndGrowsDuringAStall) {
  EXPECT_EQ(meter.estimate_delay(now, 3'000'000), 3s);
  EXPECT_EQ(meter.estimate_delay(now + 2s, 3'000'000), 15s);
}

TEST_F(ForwardingMeterTest, IdlePeriodDoesNotCountAsAStall) {
  meter.record_backlog_start(now + 1min);
  EXPECT_EQ(meter.estimate_delay(now + 61s, 1000), 1s);
}

}  // namespace
}  // namespace obt
