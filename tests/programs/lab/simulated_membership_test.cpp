// The stations that a survey waits for after a disk loss, and changes of the fleet's members and keys.
#include "programs/lab/simulated_fleet.h"

namespace obt {
namespace {

using enum EventAction;
using testing::EndsWith;

// Row 1 is published, so the wipe at 20 s is evident. Row 2 precedes the wipe, and row 3 follows it.
struct SimulatedCustodyScopeTest : SimulatedFleet {
  static constexpr NodeId kThirdStation = 5;
  static constexpr Duration kReturnTime = 100s;

  SimulatedCustodyScopeTest() {
    scenario.nodes.push_back({"gs-3", Role::kStation});
    for (const Duration time : {0s, 10s, 22s}) add_push(1000, time);
    add_pass(kStation, 1s, 4s);
    add_pass(kThirdStation, 30s, 130s);
    scenario.events = {{20s, kWipe, kSatellite, 1s}};
  }

  void add_unplanned_pass(NodeId station) {
    add_pass(station, 11s, 15s);
    scenario.plan.pop_back();
  }

  void add_outage(EventAction action, NodeId node, Duration start, Duration end) {
    scenario.events.push_back({start, action, node, end - start});
    std::ranges::stable_sort(scenario.events, {}, &ScenarioEvent::time);
  }

  void expect_wait_for_second_row() {
    const Report report = run_fleet();
    EXPECT_THAT(report.rows[1].path, EndsWith("/00000002/row-2.bin"));
    EXPECT_GT(report.rows[2].visible_time, kReturnTime);
  }

  void expect_no_wait() { EXPECT_LT(run_fleet().rows[2].visible_time.value_or(kReturnTime), 33s); }
};
OBT_TEST_BOTH_PROTOCOLS(SimulatedCustodyScopeTest);

TEST_P(SimulatedCustodyScopeTest, UnrelatedStationIsNotAwaited) {
  add_pass(kStation, 11s, 15s);
  const std::vector<ScenarioEvent> events = scenario.events;
  for (const Duration failure_time : {0s, 8s}) {
    scenario.events = events;
    add_outage(kKill, kOtherStation, failure_time, kReturnTime);
    expect_no_wait();
    add_outage(kKill, kArchive, 17s, 18s);
    add_outage(kKill, kStation, 17s, 18s);
    expect_no_wait();
  }
}

TEST_P(SimulatedCustodyScopeTest, StationOfAnUnplannedPassIsAwaited) {
  add_unplanned_pass(kOtherStation);
  scenario.transfers[1].time = 13s;
  add_outage(kPartition, kOtherStation, 12s, kReturnTime);
  expect_wait_for_second_row();
}

// The second holder of row 2 is cut off too, so only the witness knows that a record is missing.
TEST_P(SimulatedCustodyScopeTest, UnplannedPassTakesCustodyWhileTheArchiveIsDown) {
  constexpr NodeId kFourthStation = 6;
  scenario.nodes.push_back({"gs-4", Role::kStation});
  for (const NodeId witness : {kStation, kThirdStation}) scenario.nodes[witness - 1].storage_bytes = 100'000;
  add_unplanned_pass(kOtherStation);
  add_outage(kKill, kArchive, 8s, 19s);
  for (const NodeId holder : {kOtherStation, kFourthStation})
    add_outage(kPartition, holder, 16s, kReturnTime);
  expect_wait_for_second_row();
}

TEST_P(SimulatedCustodyScopeTest, UnplannedPassTakesCustodyWhileTheStoreIsDown) {
  add_unplanned_pass(kOtherStation);
  simulation_case.device_faults = {{DeviceFaultType::kStoreOutage, kArchive, 8s, 11s}};
  add_outage(kKill, kOtherStation, 16s, kReturnTime);
  EXPECT_THAT(run_fleet().rows[1].path, EndsWith("/00000002/row-2.bin"));
}

TEST_P(SimulatedCustodyScopeTest, CutOffStationTakesNothingOutsideItsScope) {
  add_unplanned_pass(kOtherStation);
  add_outage(kPartition, kOtherStation, 8s, kReturnTime);
  options.inspect_nodes = [](const SimulationContext& context, const SimulatedNodes& nodes) {
    if (context.get_time() == 15s || context.get_time() == 25s) {
      EXPECT_EQ(nodes.at(kOtherStation).lists_problem("custody_withheld", ""), context.get_time() == 15s);
    }
    if (context.get_time() > kReturnTime) return;
    for (const ObservedTraceEvent& entry : context.observation.trace) EXPECT_NE(entry.node, kOtherStation);
  };
  expect_no_wait();
}

TEST_P(SimulatedCustodyScopeTest, SecondHolderIsAwaitedOnceTheFirstIsLost) {
  add_pass(kStation, 11s, 15s);
  add_outage(kKill, kArchive, 8s, 19s);
  add_outage(kKill, kThirdStation, 8s, 19s);
  add_outage(kPartition, kOtherStation, 16s, kReturnTime);
  const std::vector<ScenarioEvent> events = scenario.events;
  for (const EventAction loss : {kWipe, kRollback}) {
    scenario.events = events;
    add_outage(loss, kStation, 17s, 18s);
    std::ranges::find(scenario.events, 17s, &ScenarioEvent::time)->snapshot_time = 500ms;
    expect_wait_for_second_row();
  }
  scenario.events = events;
  add_outage(kKill, kStation, 17s, 1h);
  simulation_case.decommissions = {{kArchive, 25s, kStation}};
  expect_wait_for_second_row();
  simulation_case.decommissions.clear();
  simulation_case.fleet_changes = {{FleetChangeType::kRemoval, 25s, kStation}};
  expect_wait_for_second_row();
}

struct SimulatedMembershipTest : SimulatedFleet {
  // Returns the time at which the node has the same fleet version as the gateway, after that has changed.
  std::optional<Duration> run_until_current(NodeId node, std::uint64_t minimum_version_number) {
    std::optional<Duration> time;
    options.inspect_nodes = [&](const SimulationContext& context, const SimulatedNodes& nodes) {
      const auto get_version = [&](NodeId id) { return nodes.at(id).get_membership().get_version(); };
      if (!time && nodes.at(node).is_running() && get_version(node) == get_version(kArchive) &&
          get_fleet_version_number(get_version(node)) >= minimum_version_number)
        time = context.get_time();
    };
    expect_all_visible();
    return time;
  }
};
OBT_TEST_BOTH_PROTOCOLS(SimulatedMembershipTest);

// Both stations and the gateway replace their keys twice. With seed 1 the satellite has the key directory of
// an earlier release or the fleet key, and with seed 4 the other.
TEST_P(SimulatedMembershipTest, SilentSatelliteCatchesUpAfterTwoRotations) {
  simulation_case.fleet_changes = {{FleetChangeType::kRotation, 5s}, {FleetChangeType::kRotation, 60s}};
  add_push(100'000, 10s);
  add_pass(kStation, 120s, 125s);
  for (const std::uint64_t seed : {1, 4}) {
    scenario.seed = seed;
    EXPECT_LE(run_until_current(kSatellite, 8).value_or(1h), 122s);
  }
}

TEST_P(SimulatedMembershipTest, StationCatchesUpAfterMissingARotation) {
  simulation_case.fleet_changes = {{FleetChangeType::kRotation, 5s}};
  scenario.events = {{1s, kKill, kOtherStation, 59s}};
  add_push(100'000, 10s);
  add_pass(kOtherStation, 65s, 70s);
  EXPECT_LE(run_until_current(kOtherStation, 4).value_or(1h), 62s);
}

TEST_P(SimulatedMembershipTest, NodesReturnWithEmptyDisksAfterARotation) {
  simulation_case.fleet_changes = {{FleetChangeType::kRotation, 2s}};
  add_pass(kStation, 1s, 50s);
  add_pass(kStation, 60s, 70s);
  add_push(100'000, 62s);
  for (const NodeId node : {kSatellite, kStation, kArchive}) {
    scenario.events = {{52s, kWipe, node, 1s}};
    expect_all_visible();
  }
}

TEST_P(SimulatedMembershipTest, SatelliteMeetsOnlyAStationThatItHasNeverHeardOf) {
  simulation_case.fleet_changes = {{FleetChangeType::kApply, 1s}};
  simulation_case.station_addition = {kOtherStation, 5s};
  add_push(100'000);
  add_pass(kOtherStation, 20s, 30s);
  scenario.replacement_plans["new.csv"] = scenario.plan;
  scenario.events = {{.time = 10s, .action = kLoadPlan, .target = kArchive, .plan_file = "new.csv"}};
  EXPECT_LE(run_until_current(kSatellite, 2).value_or(1h), 24s);

  // By the station's clock, the pass has ended before it begins.
  scenario.events.push_back(
      {.time = 15s, .action = kClockSkew, .target = kOtherStation, .clock_offset = 245s});
  EXPECT_LE(run_until_current(kSatellite, 2).value_or(1h), 24s);
}

// The crosslinks begin after two forced rotations. With seed 1 the satellites have the key directories of an
// earlier release or the fleet key, and with seed 4 the other.
TEST_P(SimulatedMembershipTest, SatellitesWithOnlyCrosslinksCatchUpAfterForcedRotations) {
  NodeId last_node = kSatellite;
  for (const char* name : {"sat-2", "sat-3"}) {
    scenario.nodes.push_back({name, Role::kOrbital});
    const auto node = static_cast<NodeId>(scenario.nodes.size());
    ScenarioCrosslink crosslink{std::exchange(last_node, node), node, 60s, 1h, BitRate::from_mbps(16)};
    scenario.crosslink_plan.push_back(crosslink);
    crosslink.delay = 12ms;
    scenario.crosslinks.push_back(crosslink);
  }
  simulation_case.fleet_changes = {{FleetChangeType::kRotation, 2s}, {FleetChangeType::kRotation, 30s}};
  add_pass(kStation, 1s, 100s);
  add_push(100'000, 10s);
  scenario.transfers.back().node = last_node;
  for (const std::uint64_t seed : {1, 4}) {
    scenario.seed = seed;
    EXPECT_LE(run_until_current(last_node, 8).value_or(1h), 75s);
  }
}

}  // namespace
}  // namespace obt
