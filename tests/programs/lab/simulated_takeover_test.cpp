// An idle contact takes over the ranges of one whose rate has collapsed.
#include "programs/lab/simulated_fleet.h"

namespace obt {
namespace {

struct SimulatedTakeoverTest : SimulatedFleet {
  static constexpr Duration kCollapseTime = 2s;

  // Both contacts stay open for a minute, but one direction of kStation falls to 150 kbit/s.
  void add_overlapping_passes(BitRate ScenarioContact::*rate) {
    for (const auto& [station, start, end] : std::vector<std::tuple<NodeId, Duration, Duration>>{
             {kOtherStation, 1s, 60s}, {kStation, 1s, kCollapseTime}, {kStation, kCollapseTime, 60s}}) {
      add_pass(station, start, end);
      scenario.plan.back().*rate = scenario.contacts.back().*rate = BitRate::from_mbps(20);
    }
    scenario.contacts.back().*rate = BitRate{150'000};
  }
};
OBT_TEST_BOTH_PROTOCOLS(SimulatedTakeoverTest);

// The fast contact alone would finish at 4.4 s.
constexpr std::uint64_t kSizeBytes = 8'000'000;

TEST_P(SimulatedTakeoverTest, PushDoesNotWaitForTheSlowContact) {
  add_overlapping_passes(&ScenarioContact::downlink);
  add_push(kSizeBytes);
  const Metrics metrics = expect_all_visible();
  EXPECT_LT(to_seconds(metrics.push_latency->maximum), 5);
  EXPECT_LT(metrics.duplicate_fraction, 0.05);
}

TEST_P(SimulatedTakeoverTest, PullDoesNotWaitForTheSlowContact) {
  add_overlapping_passes(&ScenarioContact::uplink);
  scenario.transfers.push_back({0s, kSatellite, Direction::kPull, "shards", kSizeBytes});
  const Metrics metrics = expect_all_visible();
  EXPECT_LT(to_seconds(metrics.pull_latency->maximum), 8);
  EXPECT_LT(metrics.duplicate_fraction, 0.05);
}

}  // namespace
}  // namespace obt
