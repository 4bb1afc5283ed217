#include "transport/routing/push_advice.h"

#include <gtest/gtest.h>

namespace obt {
namespace {

TEST(PushAdviceTest, CountsTheMeasuredTimeOfPushAndTheDecodingOfTheFile) {
  constexpr std::uint64_t kFileBytes = 40'000'000'000;
  IngestMeter meter;
  EXPECT_EQ(meter.estimate_ingest_time(kFileBytes), 81s);
  meter.record_push(kFileBytes / 10, 20s);
  meter.record_push(kFileBytes / 10, 4s);
  meter.record_push(1000, 1s);
  const WallTime pass_start(1'800'000'000s);
  const ClusterConfig cluster{.nodes = {{.id = 1}, {.id = 2, .role = Role::kStation}}};
  const ContactPlan plan(
      0, {{1, 2, pass_start, pass_start + 500s, BitRate::from_mbps(900), BitRate::from_mbps(20)}});
  const PushAdvice advice = advise_push(cluster, plan,
                                        {.node = 1,
                                         .now = pass_start - 1h,
                                         .window = 2h,
                                         .size_bytes = kFileBytes,
                                         .payload_bytes = kFileBytes / 40,
                                         .ingest_time = meter.estimate_ingest_time(kFileBytes)});
  EXPECT_EQ(advice.push_time, pass_start - 201s);
  EXPECT_NEAR(to_seconds(advice.eta.value() - pass_start), 50, 2);
}

TEST(PushAdviceTest, HasAnEtaForAPushThatNeedsHundredsOfPasses) {
  const WallTime now(1'800'000'000s);
  std::vector<Contact> rows;
  for (WallTime start = now; start < now + 2000min; start += 1min)
    rows.push_back({1, 2, start, start + 6s, BitRate::from_mbps(8), BitRate::from_mbps(1)});
  const ClusterConfig cluster{.nodes = {{.id = 1}, {.id = 2, .role = Role::kStation}}};
  const ContactPlan plan(0, rows);
  AdviceRequest request{.node = 1, .now = now, .window = 5min, .payload_bytes = 3'000'000'000};
  EXPECT_GT(advise_push(cluster, plan, request).eta, now + 500min);
  request.payload_bytes *= 10;
  EXPECT_FALSE(advise_push(cluster, plan, request).eta);
}

}  // namespace
}  // namespace obt
