// The cost of many transfers that wait for the archive.
#include "lab/simulated_fleet.h"

namespace obt {
namespace {

using SimulatedBacklogTest = SimulatedFleet;
OBT_TEST_BOTH_PROTOCOLS(SimulatedBacklogTest);

TEST_P(SimulatedBacklogTest, AuditsOfIdlePushesTakeLittleUplink) {
  add_pass(kStation, 1s, 121s);
  scenario.events.push_back({0s, EventAction::kKill, kArchive, 115s});
  for (int index = 0; index < 300; ++index) add_push(1000);
  for (Duration time = 0s; time < 115s; time += 1s) add_push(1000, time);
  EXPECT_LT(expect_all_visible().feedback_fraction.value(), 0.012);
}

}  // namespace
}  // namespace obt
