// Recovery, without an operator, from lost machines, lost disks and corruption.
#include "programs/lab/simulated_fleet.h"

namespace obt {
namespace {

using SimulatedRecoveryTest = SimulatedFleet;
OBT_TEST_BOTH_PROTOCOLS(SimulatedRecoveryTest);

TEST_P(SimulatedRecoveryTest, LosingAnyGroundMachineLosesNoFile) {
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  // The source must evict its retained copies while thin backhauls keep data on the stations.
  scenario.nodes[0].storage_bytes = 1'400'000;
  scenario.nodes[1].backhaul = scenario.nodes[2].backhaul = BitRate::from_mbps(3);
  add_push(1'000'000);
  add_push(800'000, 3s);
  for (int index = 0; index < 20; ++index) add_pass(kStation + index % 2, 1s + index * 30s, 5s + index * 30s);
  for (NodeId node = kStation; node <= scenario.nodes.size(); ++node) {
    for (const Duration time : {3200ms, 3600ms, 4500ms}) {
      SCOPED_TRACE(testing::Message() << "node=" << node << " time=" << to_seconds(time));
      scenario.events = {{time, EventAction::kWipe, node}};
      expect_all_visible();
    }
  }
}

TEST_P(SimulatedRecoveryTest, RetainedCopyRepairsWipedStation) {
  add_push(kBytesPerSecond);
  add_pass(kStation, 1s, 3s);
  add_pass(kOtherStation, 20s, 24s);
  scenario.events = {{0s, EventAction::kPartition, kStation, 5s}, {4s, EventAction::kWipe, kStation, 1s}};
  EXPECT_EQ(expect_all_visible().downlink.repair_bytes, kBytesPerSecond);
}

TEST_P(SimulatedRecoveryTest, RepairAfterALongPartitionIsCountedOnTheGround) {
  add_push(kBytesPerSecond);
  add_pass(kStation, 1s, 3s);
  add_pass(kOtherStation, 60s, 65s);
  std::uint64_t reported_bytes = 0;
  options.inspect_nodes = [&](const SimulationContext&, const SimulatedNodes& nodes) {
    reported_bytes = nodes.at(kArchive).get_engine().get_snapshot().counters.at("orbital_repair_bytes");
  };
  for (const auto& [duration, expected_bytes] : {std::pair(55s, 0UL), {100s, kBytesPerSecond}}) {
    scenario.events = {{0s, EventAction::kPartition, kStation, duration}};
    EXPECT_EQ(expect_all_visible().downlink.repair_bytes, expected_bytes);
    EXPECT_EQ(reported_bytes, expected_bytes);
  }
}

TEST_P(SimulatedRecoveryTest, ParityRepairsOnlyCopyInOrbit) {
  add_pass(kStation, 2s, 5s);
  scenario.events = {{1s, EventAction::kCorrupt, kSatellite}};
  for (const std::uint64_t size_bytes : {1, 100'000, 2'000'000}) {
    scenario.transfers.clear();
    add_push(size_bytes);
    std::size_t fault_count = 0;
    options.inspect_nodes = [&](const SimulationContext& context, const SimulatedNodes&) {
      fault_count = context.observation.faults.size();
    };
    expect_all_visible();
    EXPECT_EQ(fault_count, 1);
  }
}

TEST_P(SimulatedRecoveryTest, CorruptionOnStationCostsOneSegment) {
  add_push(kBytesPerSecond);
  add_pass(kStation, 1s, 3s);
  add_pass(kOtherStation, 20s, 24s);
  scenario.events = {{0s, EventAction::kPartition, kStation, 5s}, {4s, EventAction::kCorrupt, kStation}};
  const std::uint64_t repair_bytes = expect_all_visible().downlink.repair_bytes;
  EXPECT_GT(repair_bytes, 0);
  EXPECT_LE(repair_bytes, kMaximumSegmentBytes);
}

TEST_P(SimulatedRecoveryTest, ForkPublishesOlderFileFirst) {
  scenario.nodes[1].backhaul = BitRate::from_mbps(0.5);
  add_push(kBytesPerSecond);
  add_push(1000, 6s);
  add_pass(kStation, 1s, 3s);
  add_pass(kOtherStation, 7s, 9s);
  scenario.plan.pop_back();  // Otherwise the node would keep the first file for the faster backhaul.
  scenario.drain = 60s;
  for (const EventAction action : {EventAction::kWipe, EventAction::kRollback}) {
    // The clock step gives the newer file the lower id.
    scenario.events = {
        {4s, action, kSatellite, 1s},
        {.time = 4s, .action = EventAction::kClockSkew, .target = kSatellite, .clock_offset = -1h}};
    const Report report = run_fleet();
    EXPECT_EQ(report.rows[0].path, "/archive/objects/sat/stream/00000001/row-1.bin");
    EXPECT_EQ(report.rows[1].path, "/archive/objects/sat/stream/00000002/row-2.bin");
  }
}

TEST_P(SimulatedRecoveryTest, ForkPublishesOlderBranchThatStartsWithAbandonedFile) {
  add_push(1000);
  add_push(1000);
  add_push(1000, 6s);
  add_pass(kStation, 1s, 3s);
  add_pass(kStation, 7s, 20s);
  scenario.events = {
      {0s, EventAction::kKill, kArchive, 10s},
      {500ms, EventAction::kAbandon, kSatellite},
      {4s, EventAction::kWipe, kSatellite, 1s},
      {.time = 4s, .action = EventAction::kClockSkew, .target = kSatellite, .clock_offset = -1h}};
  const Report report = run_fleet();
  EXPECT_EQ(report.rows[1].path, "/archive/objects/sat/stream/00000002/row-2.bin");
  EXPECT_EQ(report.rows[2].path, "/archive/objects/sat/stream/00000003/row-3.bin");
}

TEST_P(SimulatedRecoveryTest, FileThatLostItsOnlyCopyFailsAndBlocksUntilAbandoned) {
  add_push(3 * kBytesPerSecond);
  add_push(1000, 6s);
  add_pass(kStation, 1s, 2s);
  add_pass(kOtherStation, 7s, 12s);
  scenario.duration = 60s;
  scenario.events = {{4s, EventAction::kWipe, kSatellite, 1s}};
  Report report = run_fleet();
  EXPECT_EQ(report.rows[0].state, RowState::kFailed);
  EXPECT_EQ(report.rows[1].state, RowState::kPending);
  scenario.events.push_back({50s, EventAction::kAbandon, kArchive});
  report = run_fleet();
  EXPECT_EQ(report.rows[0].state, RowState::kAbandoned);
  EXPECT_EQ(report.rows[1].state, RowState::kVisible);
}

TEST_P(SimulatedRecoveryTest, FlipRightAfterPowerLossKeepsAcceptedPush) {
  add_push(100'000);
  add_pass(kStation, 3s, 5s);
  simulation_case.device_faults = {{DeviceFaultType::kPowerLoss, kSatellite, 10ms, 2s}};
  scenario.events = {{1s, EventAction::kCorrupt, kSatellite}};
  expect_all_visible();
}

TEST_P(SimulatedRecoveryTest, GroundOrderSurvivesLossOfEitherGateway) {
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  add_pass(kStation, 20s, 24s);
  scenario.plan.clear();  // No station holds the order in advance.
  for (const NodeId gateway : {kArchive, kArchive + 1}) {
    scenario.transfers = {{.node = kSatellite,
                           .direction = Direction::kPull,
                           .stream = "shards",
                           .size_bytes = 1000,
                           .ordered_by = gateway}};
    scenario.events = {{2s, EventAction::kWipe, gateway}};
    expect_all_visible();
  }
}

TEST_P(SimulatedRecoveryTest, GroundOrdersKeepTheirOrderBetweenGateways) {
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  add_pass(kStation, 1s, 12s);
  simulation_case.ground_loss_fraction = 0.2;
  for (const NodeId gateway : {kArchive, kArchive + 1}) {
    scenario.transfers.clear();
    for (Duration time = 2s; time < 3s; time += 20ms) {
      scenario.transfers.push_back({.time = time,
                                    .node = kSatellite,
                                    .direction = Direction::kPull,
                                    .stream = "shards",
                                    .size_bytes = 100,
                                    .ordered_by = gateway});
    }
    expect_all_visible();
  }
}

TEST_P(SimulatedRecoveryTest, GatewayLearnsOfPullThatEndedWhileItWasCutOff) {
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  scenario.transfers = {{0s, kSatellite, Direction::kPull, "shards", 500'000}};
  add_pass(kStation, 1s, 2s);
  add_pass(kStation, 10s, 14s);
  scenario.drain = 120s;
  simulation_case.must_drain = true;
  for (const NodeId gateway : {kArchive, kArchive + 1}) {
    scenario.events = {{3s, EventAction::kPartition, gateway, 15s}};
    expect_all_visible();
  }
}

TEST_P(SimulatedRecoveryTest, GatewayListsPullsThatBeganAndEndedInItsAbsence) {
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  for (Duration time = 0s; time < 40s; time += 1s)
    scenario.transfers.push_back({time, kSatellite, Direction::kPull, "shards", 1000});
  add_pass(kStation, 1s, 45s);
  std::map<NodeId, std::uint64_t> visible_counts;
  options.inspect_nodes = [&](const SimulationContext&, const SimulatedNodes& nodes) {
    for (const auto& [id, node] : nodes) {
      if (node.is_running())
        visible_counts[id] = node.get_engine().get_catalog().get_counts().by_state[TransferState::kVisible];
    }
  };
  for (const EventAction action : {EventAction::kKill, EventAction::kPause, EventAction::kPartition}) {
    for (const NodeId gateway : {kArchive, kArchive + 1}) {
      scenario.events = {{15s, action, gateway, 15s}};
      expect_all_visible();
      for (const NodeId id : {kArchive, kArchive + 1})
        EXPECT_EQ(visible_counts[id], 40)
            << "action=" << static_cast<int>(action) << " target=" << gateway << " id=" << id;
    }
  }
}

TEST_P(SimulatedRecoveryTest, AnotherGatewayTakesOverWithin3Seconds) {
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  add_pass(kStation, 20s, 40s);
  for (Duration time = 25s; time < 35s; time += 250ms) add_push(10'000, time);
  for (const EventAction action : {EventAction::kWipe, EventAction::kPause}) {
    for (const NodeId gateway : {kArchive, kArchive + 1}) {
      for (const Duration time : {24900ms, 27100ms}) {  // The station's contacts are dormant at the first.
        scenario.events = {{time, action, gateway, 6s}};
        EXPECT_LT(expect_all_visible().push_latency->maximum, 3s);
      }
    }
  }
}

TEST_P(SimulatedRecoveryTest, GatewayThatWasCutOffCausesNoRepair) {
  add_push(100'000);
  add_pass(kStation, 1s, 2s);
  add_pass(kOtherStation, 19s, 23s);
  scenario.events = {{0s, EventAction::kPartition, kArchive, 20s}};
  drop_packets({kStation, kArchive}, 20s, 21s);
  EXPECT_EQ(expect_all_visible().downlink.repair_bytes, 0);
}

}  // namespace
}  // namespace obt
