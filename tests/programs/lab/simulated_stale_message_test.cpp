// A message that arrives after the outage which it reports must cause no repair.
#include "programs/lab/simulated_fleet.h"

namespace obt {
namespace {

using enum EventAction;

using SimulatedStaleMessageTest = SimulatedFleet;
OBT_TEST_BOTH_PROTOCOLS(SimulatedStaleMessageTest);

TEST_P(SimulatedStaleMessageTest, SignalPostedDuringGatewayOutageWithdrawsNothing) {
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  scenario.nodes[kStation - 1].storage_bytes = 500'000;
  add_push(4 * kBytesPerSecond);
  add_pass(kStation, 1s, 3s);
  add_pass(kStation, 10s, 12s);  // The station posts its signals when a contact without an uplink closes.
  scenario.contacts.back().uplink = {};
  add_pass(kStation, 40s, 50s);
  for (const NodeId gateway : {kArchive, kArchive + 1}) {
    scenario.events = {{5s, kKill, gateway, 12s}};
    EXPECT_EQ(expect_all_visible().downlink.repair_bytes, 0);
  }
}

TEST_P(SimulatedStaleMessageTest, GatewayReplyReadAfterPauseRevokesNothing) {
  add_push(20'000);
  add_pass(kStation, 1s, 2s);
  add_pass(kOtherStation, 10s, 50s);
  for (Duration pause_time = 10'060ms; pause_time < 10'800ms; pause_time += 40ms) {
    scenario.events = {{0s, kPartition, kStation, 2s},
                       {1500ms, kKill, kStation, 12s},
                       {pause_time, kPause, kSatellite, 25s}};
    EXPECT_EQ(expect_all_visible().downlink.repair_bytes, 0);
  }
}

}  // namespace
}  // namespace obt
