// Restores of the store, and expired records, at exact points of a push's history.
#include "programs/lab/simulated_fleet.h"
#include "roles/gateway/fleet/fleet_reader.h"

namespace obt {
namespace {

using enum EventAction;

// run_fleet() fails if any node lists an absent file as visible.
using SimulatedStoreFaultTest = SimulatedFleet;
OBT_TEST_BOTH_PROTOCOLS(SimulatedStoreFaultTest);

TEST_P(SimulatedStoreFaultTest, RunningGatewayDetectsARestoreJustAfterAPublication) {
  add_pass(kStation, 1s, 40s);
  add_push(1000);
  add_push(1000, 8200ms);
  for (const Duration restore_time : {8400ms, 8600ms, 8800ms}) {
    simulation_case.store_faults = {{StoreFaultType::kRestore, restore_time, 7s}};
    run_fleet();
  }
}

// Only the witnesses of its log know of the second push: the satellite has no further pass.
TEST_P(SimulatedStoreFaultTest, FewOfManyStationsRevealARestoreToANewGateway) {
  for (int index = 3; index <= 12; ++index)
    scenario.nodes.push_back({fmt::format("gs-{}", index), Role::kStation});
  add_pass(kStation, 1s, 12s);
  add_push(1000);
  add_push(1000, 7s);
  scenario.duration = 40s;
  scenario.events = {{20s, kWipe, kArchive, 2s}};
  simulation_case.store_faults = {{StoreFaultType::kRestore, 20s, 5s}};
  bool is_noticed = false;
  options.inspect_nodes = [&](const SimulationContext& context, const SimulatedNodes& nodes) {
    if (context.get_time() < scenario.duration && nodes.at(kArchive).is_running())
      is_noticed |= nodes.at(kArchive).get_engine().is_store_rolled_back();
  };
  run_fleet();
  EXPECT_TRUE(is_noticed);
}

TEST_P(SimulatedStoreFaultTest, RestartedGatewayLoadsOnlyItsOwnLogsAfterARestore) {
  constexpr NodeId kOtherGateway = kArchive + 1;
  constexpr std::size_t kSatelliteCount = 8;
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  for (std::size_t index = 2; index <= kSatelliteCount; ++index)
    scenario.nodes.push_back({fmt::format("sat-{}", index), Role::kOrbital});
  add_pass(kStation, 1s, 40s);
  add_push(1000);
  add_push(1000, 7s);
  add_push(1000, 30s);
  simulation_case.store_faults = {{StoreFaultType::kRestore, 10s, 5s}};
  scenario.events = {{25s, kKill, kOtherGateway, 1s}};
  std::size_t loaded_count = 0;
  options.inspect_nodes = [&](const SimulationContext& context, const SimulatedNodes& nodes) {
    if (context.get_time() == 39s) loaded_count = nodes.at(kOtherGateway).get_engine().list_log_ends().size();
  };
  EXPECT_EQ(run_fleet().rows[2].state, RowState::kVisible);
  EXPECT_EQ(loaded_count, kSatelliteCount / 2);
}

TEST_P(SimulatedStoreFaultTest, NodeShowsThatItsCheckpointDoesNotFitIntoTheStore) {
  add_pass(kStation, 1s, 40s);
  add_push(400'000, 5s);
  scenario.transfers.back().content = ContentKind::kCheckpoint;
  std::string reason;
  options.inspect_nodes = [&](const SimulationContext& context, SimulatedNodes& nodes) {
    SimulatedFileSystem& disk = nodes.at(kArchive).get_store_disk();
    if (context.get_time() == 4s) disk.set_capacity(disk.get_used_bytes() + 200'000);
    if (context.get_time() != 12s) return;
    nodes.at(kSatellite).get_engine().get_catalog().visit_statuses([&](const TransferStatus& status) {
      reason = status.reason.text;
    });
  };
  simulation_case.store_faults = {{.type = StoreFaultType::kFull, .time = 3900ms, .duration = 9s}};
  expect_all_visible();
  EXPECT_THAT(reason, testing::HasSubstr("No space left on device for size_bytes="));
}

TEST_P(SimulatedStoreFaultTest, NodeLearnsThatARestoredArchiveAbandonedItsPublishedPush) {
  add_pass(kStation, 1s, 10s);
  add_pass(kStation, 30s, 60s);
  for (const Duration time : {0s, 6s, 9s}) add_push(1000, time);
  simulation_case.store_faults = {{StoreFaultType::kRestore, 8s, 5s}};
  scenario.events = {{8s, kRollback, kArchive, 5s}};
  scenario.events[0].snapshot_time = 5s;
  simulation_case.stream_releases = {{kArchive, 20s, 2}};
  EXPECT_EQ(run_fleet().rows[2].state, RowState::kVisible);
}

TEST_P(SimulatedStoreFaultTest, PushOfAnEarlierChainKeepsItsOrderWhenTheLinkRecordIsLost) {
  add_pass(kStation, 1s, 5s);
  add_pass(kStation, 10s, 13s);
  add_pass(kStation, 40s, 70s);
  add_push(1000);
  add_push(8 * kBytesPerSecond, 6s);
  add_push(1000, 30s);
  scenario.events = {{8s, kKill, kSatellite, 1s}, {20s, kWipe, kArchive, 1s}};
  for (const StoreFaultType type : {StoreFaultType::kRestore, StoreFaultType::kExpiry}) {
    simulation_case.store_faults = {{type, 20s, type == StoreFaultType::kRestore ? 900ms : 7000ms}};
    const Report report = run_fleet();
    EXPECT_THAT(report.rows[1].path, testing::EndsWith("/00000002/row-2.bin"));
    EXPECT_THAT(report.rows[2].path, testing::EndsWith("/00000003/row-3.bin"));
  }
}

TEST_P(SimulatedStoreFaultTest, NodeLearnsOfMoreMissingFilesThanOneNoticeHolds) {
  add_pass(kStation, 1s, 10s);
  add_pass(kStation, 30s, 60s);
  for (int count = 0; count < 300; ++count) add_push(100);
  simulation_case.store_faults = {{StoreFaultType::kRestore, 15s, 500ms}};
  simulation_case.must_drain = true;
  run_fleet();
}

TEST_P(SimulatedStoreFaultTest, StoreOutageOfOneGatewayIsNoRollbackAndEndsWithEqualCatalogs) {
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  add_pass(kStation, 1s, 60s);
  for (int count = 0; count < 40; ++count) add_push(1000, count * 1s);
  simulation_case.must_drain = true;
  options.inspect_nodes = [](const SimulationContext&, const SimulatedNodes& nodes) {
    for (const NodeId gateway : {kArchive, NodeId{kArchive + 1}}) {
      Engine& engine = nodes.at(gateway).get_engine();
      EXPECT_FALSE(engine.is_store_rolled_back());
      for (const CatalogEvent& event : engine.get_catalog().wait_for_events(0, 100, 0s))
        EXPECT_EQ(engine.get_catalog().read_status(event.status.id)->state, event.status.state);
    }
  };
  for (const NodeId gateway : {kArchive, NodeId{kArchive + 1}}) {
    simulation_case.device_faults = {{DeviceFaultType::kStoreOutage, gateway, 10s, 15s}};
    expect_all_visible();
  }
}

TEST_P(SimulatedStoreFaultTest, IdleGatewaySoonReportsTheEndOfItsStoreOutage) {
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  add_pass(kStation, 40s, 45s);
  add_push(1000, 40s);
  simulation_case.device_faults = {{DeviceFaultType::kStoreOutage, kArchive, 5s, 18s}};
  std::set<Duration> listed_times;
  options.inspect_nodes = [&](const SimulationContext& context, SimulatedNodes& nodes) {
    nodes.at(kArchive + 1)
        .get_engine()
        .get_fleet_reader()
        .collect_overview({}, [&, time = context.get_time()](const RpcResult<FleetOverview>& overview) {
          for (const NodeSummary& summary : overview.reply.summaries) {
            for (const ProblemGroup& group : summary.problems) {
              if (group.kind == "store_unavailable") listed_times.insert(time);
            }
          }
        });
  };
  expect_all_visible();
  ASSERT_FALSE(listed_times.empty());
  EXPECT_LE(*listed_times.rbegin(), 26s);
}

TEST_P(SimulatedStoreFaultTest, SpillToASlowStoreIsNoSlowDisk) {
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  add_pass(kStation, 10s, 60s);
  add_push(10 * kBytesPerSecond, 10s);
  for (const NodeId gateway : {kArchive, NodeId{kArchive + 1}}) {
    scenario.nodes[gateway - 1].storage_bytes = 150'000;
    simulation_case.device_faults.push_back({DeviceFaultType::kSlowStore, gateway, 11s, 15s});
  }
  options.inspect_nodes = [](const SimulationContext&, const SimulatedNodes& nodes) {
    const NodeSnapshot snapshot = nodes.at(kArchive).get_engine().get_snapshot();
    for (const NodeSummary& summary : snapshot.nodes) {
      for (const ProblemGroup& group : summary.problems)
        ASSERT_THAT(group.examples.at(0).message, testing::Not(testing::HasSubstr("s on its disk")));
    }
  };
  expect_all_visible();
}

// Row 2 is spilled, and waits for row 1, which is at the partitioned gs-2.
TEST_P(SimulatedStoreFaultTest, GatewayThatStartsWithoutItsStoreFindsItsSpilledPayloadLater) {
  scenario.nodes[kArchive - 1].storage_bytes = 150'000;
  add_pass(kOtherStation, 1s, 3s);
  add_pass(kStation, 5s, 9s);
  add_pass(kStation, 40s, 70s);
  add_push(5 * kBytesPerSecond);
  add_push(300'000, 4s);
  scenario.transfers[1].priority = 5;
  scenario.events = {{0s, kPartition, kOtherStation, 30s},
                     {12s, kWipe, kSatellite, 1s},
                     {12s, kWipe, kStation, 1s},
                     {15s, kKill, kArchive, 1s}};
  simulation_case.store_faults = {{StoreFaultType::kUnmount, 15s, 0s, 5s}};
  expect_all_visible();
}

// Row 2 waits for row 1, which is at the partitioned gs-2. Each gateway spills it while the other is down.
TEST_P(SimulatedStoreFaultTest, SpillsOfTwoGatewaysAreOneCopy) {
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  for (const NodeId gateway : {kArchive, NodeId{kArchive + 1}})
    scenario.nodes[gateway - 1].storage_bytes = 150'000;
  add_pass(kOtherStation, 1s, 3s);
  add_pass(kStation, 5s, 9s);
  add_pass(kStation, 80s, 110s);
  add_push(5 * kBytesPerSecond);
  add_push(300'000, 4s);
  scenario.transfers[1].priority = 5;
  scenario.events = {{0s, kPartition, kOtherStation, 75s},
                     {12s, kKill, kArchive, 10s},
                     {25s, kKill, kArchive + 1, 10s},
                     {45s, kWipe, kStation, 1s}};
  std::uint64_t station_bytes = 0;
  options.inspect_nodes = [&](const SimulationContext& context, const SimulatedNodes& nodes) {
    if (context.get_time() >= 60s && context.get_time() < 70s)
      station_bytes = nodes.at(kStation).get_engine().get_snapshot().nodes.front().used_bytes;
  };
  expect_all_visible();
  EXPECT_GE(station_bytes, 300'000);
}

// gs-1 has a part of the push, and then cannot commit. The rest crosses gs-2, which loses its disk.
TEST_P(SimulatedStoreFaultTest, StationThatAnswersNoAuditDoesNotStopARebuild) {
  add_pass(kStation, 1s, 2s);
  add_pass(kOtherStation, 5s, 8s);
  add_pass(kOtherStation, 80s, 110s);
  add_push(8 * kBytesPerSecond);
  scenario.events = {{15s, kWipe, kOtherStation, 1s}};
  simulation_case.device_faults = {{DeviceFaultType::kFullDisk, kStation, 1500ms, 70s}};
  std::uint64_t station_bytes = 0;
  options.inspect_nodes = [&](const SimulationContext& context, const SimulatedNodes& nodes) {
    if (context.get_time() >= 50s && context.get_time() < 60s)
      station_bytes = nodes.at(kOtherStation).get_engine().get_snapshot().nodes.front().used_bytes;
  };
  expect_all_visible();
  EXPECT_GE(station_bytes, kBytesPerSecond);
}

TEST_P(SimulatedStoreFaultTest, CopiesOfAStationWithAFailedDiskAreRebuilt) {
  add_pass(kStation, 1s, 4s);
  add_pass(kOtherStation, 80s, 110s);
  add_push(8 * kBytesPerSecond);
  std::uint64_t station_bytes = 0;
  simulation_case.device_faults = {{DeviceFaultType::kSlowDisk, kStation, 2900ms, 60s},
                                   {DeviceFaultType::kPowerLoss, kStation, 60s, 1s}};
  options.inspect_nodes = [&](const SimulationContext& context, const SimulatedNodes& nodes) {
    SimulatedFileSystem& disk = nodes.at(kStation).get_disk();
    if (context.get_time() == 3s) disk.fail_from_operation(disk.get_operation_count());
    if (context.get_time() == 50s)
      station_bytes = nodes.at(kOtherStation).get_engine().get_snapshot().nodes.front().used_bytes;
  };
  expect_all_visible();
  EXPECT_GE(station_bytes, kBytesPerSecond);
}

}  // namespace
}  // namespace obt
