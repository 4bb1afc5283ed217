// Priority changes of a push that fills the downlink.
#include "programs/lab/simulated_fleet.h"

namespace obt {
namespace {

using SimulatedPriorityTest = SimulatedFleet;
OBT_TEST_BOTH_PROTOCOLS(SimulatedPriorityTest);

TEST_P(SimulatedPriorityTest, EachChangeTakesEffectDuringTheContact) {
  add_push(15 * kBytesPerSecond);
  add_pass(kStation, 1s, 30s);
  for (const NodeId first_node : {kArchive, kSatellite}) {
    simulation_case.priority_changes = {{first_node, 3s, 0, 1}, {kArchive, 6s, 0, 9}};
    std::vector<std::int32_t> priorities;
    options.inspect_nodes = [&](const SimulationContext& context, SimulatedNodes& nodes) {
      if (context.get_time() != 5s && context.get_time() != 8s) return;
      for (const NodeId node : {kSatellite, kArchive}) {
        nodes.at(node).get_engine().get_catalog().visit_statuses(
            [&](const TransferStatus& status) { priorities.push_back(status.priority); });
      }
    };
    expect_all_visible();
    EXPECT_THAT(priorities, testing::ElementsAre(1, 1, 9, 9));
  }
}

}  // namespace
}  // namespace obt
