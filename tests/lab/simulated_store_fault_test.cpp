// Restores of the store that undo a publication just after it was logged.
#include "lab/simulated_fleet.h"

namespace obt {
namespace {

using enum EventAction;

// run_fleet() fails if any node lists an absent file as visible.
using SimulatedStoreFaultTest = SimulatedFleet;
OBT_TEST_BOTH_PROTOCOLS(SimulatedStoreFaultTest);

TEST_P(SimulatedStoreFaultTest, RunningGatewayDetectsARestoreBeforeItRaisesThePosition) {
  add_pass(kStation, 1s, 40s);
  add_push(1000);
  add_push(1000, 8200ms);
  for (const Duration restore_time : {8400ms, 8600ms, 8800ms}) {
    simulation_case.store_fault = {StoreFaultType::kRestore, restore_time, 7s};
    run_fleet();
  }
}

TEST_P(SimulatedStoreFaultTest, NodeLearnsThatARestoredArchiveAbandonedItsPublishedPush) {
  add_pass(kStation, 1s, 10s);
  add_pass(kStation, 30s, 60s);
  for (const Duration time : {0s, 6s, 9s}) add_push(1000, time);
  simulation_case.store_fault = {StoreFaultType::kRestore, 8s, 5s};
  scenario.events = {{8s, kRollback, kArchive, 5s}};
  scenario.events[0].snapshot_time = 5s;
  simulation_case.stream_releases = {{kArchive, 20s, 2}};
  EXPECT_EQ(run_fleet().rows[2].state, RowState::kVisible);
}

}  // namespace
}  // namespace obt
