// A ground node whose disk fails while its process runs must not block a stream.
#include "custody/messaging/gateway_assignment.h"
#include "programs/lab/simulated_fleet.h"

namespace obt {
namespace {

struct SimulatedFailedDiskTest : SimulatedFleet {
  // Every disk operation of `node` fails from failure_time until it restarts at 90 s.
  void expect_visible_before_repair(NodeId node, Duration failure_time) {
    // kSlowDisk records the period of the fault for the checker.
    simulation_case.device_faults = {{DeviceFaultType::kSlowDisk, node, failure_time, 90s - failure_time},
                                     {DeviceFaultType::kPowerLoss, node, 90s, 1s}};
    std::vector<TransferState> states;
    options.inspect_nodes = [&](const SimulationContext& context, const SimulatedNodes& nodes) {
      SimulatedFileSystem& disk = nodes.at(node).get_disk();
      if (context.get_time() == failure_time) disk.fail_from_operation(disk.get_operation_count());
      if (context.get_time() != 85s) return;
      nodes.at(kSatellite).get_engine().get_catalog().visit_statuses([&](const TransferStatus& status) {
        states.push_back(status.state);
      });
    };
    expect_all_visible();
    EXPECT_THAT(states, testing::ElementsAre(TransferState::kVisible));
  }
};
OBT_TEST_BOTH_PROTOCOLS(SimulatedFailedDiskTest);

TEST_P(SimulatedFailedDiskTest, SecondHolderForwardsForAStationWithAFailedDisk) {
  add_pass(kStation, 5s, 12s);
  add_pass(kOtherStation, 60s, 80s);
  add_pass(kOtherStation, 100s, 120s);
  add_push(2 * kBytesPerSecond);
  scenario.events = {{2s, EventAction::kKill, kArchive, 20s}};
  expect_visible_before_repair(kStation, 18s);
}

TEST_P(SimulatedFailedDiskTest, SourceRepairsWhatOnlyAGatewayWithAFailedDiskHolds) {
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  scenario.nodes[kStation - 1].storage_bytes = kBytesPerSecond;
  add_pass(kStation, 5s, 10s);
  add_pass(kOtherStation, 40s, 84s);
  add_pass(kOtherStation, 100s, 120s);
  add_push(6 * kBytesPerSecond);
  expect_visible_before_repair(rank_gateways({kSatellite}, {kArchive, kArchive + 1}).at(kSatellite).front(),
                               14s);
}

}  // namespace
}  // namespace obt
