// Histories in which a custodian is lost, restarts or cannot publish.
#include "custody/messaging/gateway_assignment.h"
#include "programs/lab/scenario_file.h"
#include "programs/lab/simulated_fleet.h"

namespace obt {
namespace {

struct SimulatedCustodyTest : SimulatedFleet {
  // Returns the gateway that owns the satellite while both work.
  NodeId add_second_gateway() {
    scenario.nodes.push_back({"archive-2", Role::kArchive});
    return rank_gateways({kSatellite}, {kArchive, kArchive + 1}).at(kSatellite).front();
  }

  // Part of the first push crosses to kStation, and the second push evicts that part in orbit.
  void evict_part_of_first_push() {
    scenario.nodes.front().storage_bytes = 6 * kBytesPerSecond;
    add_push(5 * kBytesPerSecond);
    add_pass(kStation, 1s, 5s);
    add_push(3 * kBytesPerSecond, 8s);
    add_pass(kOtherStation, 60s, 75s);
  }

  // Of the first push, at each second.
  void sample_single_copy_bytes() {
    options.inspect_nodes = [this](const SimulationContext& context, const SimulatedNodes& nodes) {
      if (!nodes.at(kArchive).is_running()) return;
      const TransferId id = context.observation.transfers.front().reply->id;
      if (const auto status = nodes.at(kArchive).get_engine().get_catalog().find_status(id))
        single_copy_bytes[context.get_time()] = status->single_copy_bytes;
    };
  }

  Report run_scenario(const std::string& name) {
    scenario = read_scenario(Path("scenarios") / name);
    scenario.protocol = GetParam();
    return run_fleet();
  }

  std::map<Duration, std::uint64_t> single_copy_bytes;
};
OBT_TEST_BOTH_PROTOCOLS(SimulatedCustodyTest);

TEST_P(SimulatedCustodyTest, GatewayRebuildsALostCopyWithinSeconds) {
  evict_part_of_first_push();
  const std::array<std::optional<Duration>, 2> outage_durations{500ms, std::nullopt};
  for (const std::optional<Duration> outage_duration : outage_durations) {
    scenario.events = {{20s, EventAction::kWipe, kStation, outage_duration},
                       {25s, EventAction::kWipe, kArchive, 1s}};
    expect_all_visible();
  }
}

TEST_P(SimulatedCustodyTest, RestartedGatewayRebuildsACopyThatWasLostWhileItWasDown) {
  evict_part_of_first_push();
  scenario.events = {{15s, EventAction::kKill, kArchive, 10s},
                     {20s, EventAction::kWipe, kStation, 1s},
                     {30s, EventAction::kWipe, kArchive, 1s}};
  expect_all_visible();
}

// The satellite learns over kOtherStation that the second copy is lost, and does not hear kStation.
TEST_P(SimulatedCustodyTest, OrbitKeepsRangesWhoseSecondHolderReportedTheirLoss) {
  scenario.nodes.front().storage_bytes = 6 * kBytesPerSecond;
  add_push(5 * kBytesPerSecond);
  add_pass(kStation, 1s, 5s);
  add_pass(kOtherStation, 12s, 15s);
  add_push(3 * kBytesPerSecond, 16s);  // It fits only if the satellite evicts what kStation acknowledged.
  add_pass(kOtherStation, 60s, 75s);
  const ScenarioEvent station_loss{8s, EventAction::kWipe, kStation, 20s};
  const std::map<NodeId, std::vector<ScenarioEvent>> events_by_second_holder = {
      {kArchive, {station_loss, {8s, EventAction::kWipe, kArchive, 1s}}},
      {kOtherStation,
       {{500ms, EventAction::kKill, kArchive, 30s},
        station_loss,
        {8s, EventAction::kWipe, kOtherStation, 1s}}}};
  for (const auto& [second_holder, events] : events_by_second_holder) {
    scenario.events = events;
    const Report report = run_fleet();
    EXPECT_EQ(to_string(report.rows[0].state), "visible") << "second_holder=" << second_holder;
    EXPECT_EQ(to_string(report.rows[1].state), "refused") << "second_holder=" << second_holder;
  }
}

TEST_P(SimulatedCustodyTest, SingleCopyBytesIncludeWhatCannotBeRebuiltYet) {
  evict_part_of_first_push();
  scenario.events = {{10s, EventAction::kKill, kOtherStation, 30s}, {20s, EventAction::kWipe, kStation, 30s}};
  sample_single_copy_bytes();
  expect_all_visible();
  EXPECT_LT(single_copy_bytes.at(19s), 2 * kBytesPerSecond);
  EXPECT_EQ(single_copy_bytes.at(25s), 5 * kBytesPerSecond);
  EXPECT_EQ(single_copy_bytes.at(45s), single_copy_bytes.at(19s));
}

TEST_P(SimulatedCustodyTest, RangesThatPassedThroughASmallStationAreNotCopiedBack) {
  scenario.nodes[kStation - 1].storage_bytes = 2 * kBytesPerSecond;
  add_push(10 * kBytesPerSecond);
  add_pass(kStation, 1s, 8s);
  add_pass(kStation, 30s, 38s);
  std::uint64_t copied_bytes = 0;
  options.inspect_nodes = [&](const SimulationContext&, const SimulatedNodes& nodes) {
    copied_bytes = nodes.at(kOtherStation).get_engine().get_snapshot().counters.at("stored_bytes");
  };
  expect_all_visible();
  EXPECT_EQ(copied_bytes, 0);
}

TEST_P(SimulatedCustodyTest, GatewayRestartCausesNoRepairFromOrbit) {
  scenario.nodes[kStation - 1].storage_bytes = 2 * kBytesPerSecond;
  add_push(12 * kBytesPerSecond);
  add_pass(kStation, 1s, 40s);
  scenario.events = {{10s, EventAction::kKill, kArchive, 10s}};
  EXPECT_LT(expect_all_visible().duplicate_fraction, 0.01);
  scenario.events.front().target = add_second_gateway();
  EXPECT_LT(expect_all_visible().duplicate_fraction, 0.01);
}

TEST_P(SimulatedCustodyTest, OrbitRepairsWhatOnlyADestroyedGatewayHeld) {
  scenario.nodes[kStation - 1].storage_bytes = 2 * kBytesPerSecond;
  add_push(12 * kBytesPerSecond);
  add_pass(kStation, 1s, 120s);
  scenario.events = {{10s, EventAction::kKill, add_second_gateway()}};
  expect_all_visible();
}

TEST_P(SimulatedCustodyTest, GatewayThatCannotPublishHandsOverWithinFiveSeconds) {
  const NodeId owner = add_second_gateway();
  add_pass(kStation, 1s, 70s);
  add_push(5 * kBytesPerSecond, 5s);  // It is nearly complete at the owner when the fault begins.
  for (const Duration time : {11s, 30s, 60s}) add_push(1000, time);
  for (const DeviceFaultType type : {DeviceFaultType::kStoreOutage, DeviceFaultType::kFullDisk}) {
    simulation_case.device_faults = {{type, owner, 10s, 40s}};
    const Report report = run_fleet();
    for (std::size_t index = 0; index < report.rows.size(); ++index) {
      EXPECT_LT(to_seconds(report.rows[index].visible_time.value_or(1h)),
                std::max(15.0, to_seconds(scenario.transfers[index].time) + 1))
          << to_string(type) << " index=" << index;
    }
  }
}

TEST_P(SimulatedCustodyTest, OrbitEvictsWhileTheOnlyGatewayIsFullAndCannotPublish) {
  scenario.nodes.front().storage_bytes = 3 * kBytesPerSecond;
  scenario.nodes[kArchive - 1].storage_bytes = 2 * kBytesPerSecond;
  add_pass(kStation, 1s, 70s);
  for (Duration time = 10s; time < 40s; time += 3s) add_push(kBytesPerSecond, time);
  simulation_case.device_faults = {{DeviceFaultType::kStoreOutage, kArchive, 5s, 45s}};
  expect_all_visible();
}

TEST_P(SimulatedCustodyTest, ThinBackhaulRefusesNoPushDuringAnArchiveOutage) {
  for (const RowOutcome& row : run_scenario("outage_uneven_backhauls").rows)
    EXPECT_EQ(to_string(row.state), "visible") << row.reason;
}

TEST_P(SimulatedCustodyTest, EightGatewaysGetEqualLoads) {
  std::map<NodeId, std::uint64_t> stored_bytes;
  options.inspect_nodes = [&](const SimulationContext& context, const SimulatedNodes& nodes) {
    for (const NodeId gateway : context.cluster.list_nodes(Role::kArchive))
      stored_bytes[gateway] = nodes.at(gateway).get_engine().get_snapshot().counters.at("stored_bytes");
  };
  for (const RowOutcome& row : run_scenario("eight_gateways").rows) EXPECT_EQ(row.state, RowState::kVisible);
  const double mean_bytes = 48.0 * scenario.transfers.front().size_bytes / 8;
  for (const auto& [gateway, size_bytes] : stored_bytes) EXPECT_LE(size_bytes, 1.15 * mean_bytes);
}

TEST_P(SimulatedCustodyTest, NodeWithManyStreamsDoesNotTakeTheBackhaul) {
  scenario.nodes[kStation - 1].backhaul = BitRate::from_mbps(1);
  scenario.nodes.push_back({"sat-2", Role::kOrbital});
  const auto other_satellite = static_cast<NodeId>(scenario.nodes.size());
  add_pass(kStation, 1s, 15s);
  add_pass(kStation, 12s, 80s);
  scenario.plan.back().node = scenario.contacts.back().node = other_satellite;
  for (int index = 0; index < 3000; ++index)
    scenario.transfers.push_back({0s, kSatellite, Direction::kPush, fmt::format("job-{}", index), 2000});
  scenario.transfers.push_back({13s, other_satellite, Direction::kPush, "stream", 10'000});
  const Report report = run_fleet();
  EXPECT_GT(report.metrics.push_latency->maximum, 50s);
  EXPECT_LT(report.rows.back().visible_time.value_or(1h), 20s);
}

// With half of the downlink, the checkpoint would be complete at 26 s.
TEST_P(SimulatedCustodyTest, NewStreamsDoNotStarveALargeFile) {
  EXPECT_LT(run_scenario("checkpoint_among_jobs").rows.front().visible_time.value_or(1h), 33s);
}

TEST_P(SimulatedCustodyTest, SmallFileOvertakesTheBacklogOfAStation) {
  const Report report = run_scenario("small_file_behind_backlog");
  EXPECT_LT(report.rows.back().visible_time.value_or(1h) - scenario.transfers.back().time, 2s);
}

}  // namespace
}  // namespace obt
