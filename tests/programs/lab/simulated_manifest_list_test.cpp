// Streams that have more pending files than one ManifestList holds.
#include "programs/lab/simulated_fleet.h"

namespace obt {
namespace {

using SimulatedManifestListTest = SimulatedFleet;
OBT_TEST_BOTH_PROTOCOLS(SimulatedManifestListTest);

TEST_P(SimulatedManifestListTest, LongNewBranchWithLowerIdsDoesNotHideTheOldBranch) {
  add_push(1000);
  for (int index = 0; index < 500; ++index) add_push(10'000, 6s);
  add_pass(kStation, 1s, 3s);
  add_pass(kStation, 7s, 70s);
  scenario.nodes[kStation - 1].backhaul = BitRate::from_mbps(8);
  scenario.events = {
      {0s, EventAction::kPartition, kStation, 18s},
      {4s, EventAction::kWipe, kSatellite, 1s},
      {.time = 4500ms, .action = EventAction::kClockSkew, .target = kSatellite, .clock_offset = -1h}};
  expect_all_visible();
}

}  // namespace
}  // namespace obt
