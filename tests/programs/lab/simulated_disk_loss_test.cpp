// Stream order after an orbital node loses its disk, while other faults hide the older transfers.
#include "programs/lab/simulated_fleet.h"

namespace obt {
namespace {

using enum EventAction;
using testing::EndsWith;
using testing::HasSubstr;

struct SimulatedDiskLossTest : SimulatedFleet {
  // Row 1 reaches only gs-1, which is partitioned. Row 2 follows the disk loss, and goes through gs-2.
  Report run_hidden_transfer(Direction direction, EventAction disk_loss, Duration partition_duration) {
    scenario.transfers = {{500ms, kSatellite, direction, "stream", 1000},
                          {6s, kSatellite, direction, "stream", 1000}};
    scenario.contacts = scenario.plan = {};
    add_pass(kStation, 1s, 3s);
    for (const Duration start : {7s, 25s, 70s, 100s}) add_pass(kOtherStation, start, start + 5s);
    scenario.events = {{0s, kPartition, kStation, partition_duration}, {4s, disk_loss, kSatellite, 1s}};
    return run_fleet();
  }

  static ScenarioEvent make_clock_step(Duration time, Duration offset = -1h) {
    return {.time = time, .action = kClockSkew, .target = kSatellite, .clock_offset = offset};
  }

  static void expect_rows_in_order(const Report& report) {
    EXPECT_THAT(report.rows[0].path, EndsWith("/00000001/row-1.bin"));
    EXPECT_THAT(report.rows[1].path, EndsWith("/00000002/row-2.bin"));
  }

  static void expect_first_row_overtaken(const Report& report, RowState expected_state) {
    EXPECT_EQ(report.rows[0].state, expected_state);
    EXPECT_THAT(report.rows.back().path, testing::HasSubstr("/00000001/"));
  }
};
OBT_TEST_BOTH_PROTOCOLS(SimulatedDiskLossTest);

TEST_P(SimulatedDiskLossTest, AwaitsStationWhoseContactTheDiskForgot) {
  for (const Direction direction : {Direction::kPush, Direction::kPull}) {
    for (const EventAction disk_loss : {kWipe, kRollback})
      expect_rows_in_order(run_hidden_transfer(direction, disk_loss, 20s));
  }
}

TEST_P(SimulatedDiskLossTest, NoTimeoutEndsTheWaitForASilentStation) {
  for (const Direction direction : {Direction::kPush, Direction::kPull}) {
    for (const EventAction disk_loss : {kWipe, kRollback})
      expect_rows_in_order(run_hidden_transfer(direction, disk_loss, 90s));
  }
  scenario.drain = 1h;
  const Report report = run_hidden_transfer(Direction::kPush, kWipe, 2h);
  EXPECT_EQ(report.rows[1].state, RowState::kPending);
  EXPECT_THAT(report.rows[1].reason, HasSubstr("waiting for gs-1"));
}

TEST_P(SimulatedDiskLossTest, DecommissionEndsTheWaitAndALateFileIsRecovered) {
  simulation_case.decommissions = {{kArchive, 20s, kStation}};
  expect_first_row_overtaken(run_hidden_transfer(Direction::kPush, kWipe, 60s), RowState::kRecovered);
  expect_first_row_overtaken(run_hidden_transfer(Direction::kPull, kWipe, 60s), RowState::kRefused);
}

TEST_P(SimulatedDiskLossTest, AbandoningPredecessorsEndsTheWaitFromEitherEnd) {
  for (const NodeId node : {kArchive, kSatellite}) {
    simulation_case.stream_releases = {{node, 20s, 1}};
    expect_first_row_overtaken(run_hidden_transfer(Direction::kPush, kWipe, 60s), RowState::kRecovered);
  }
}

// No planned pass hints at row 2, and the node reaches gs-2 at once.
TEST_P(SimulatedDiskLossTest, WipedNodeAwaitsEveryStationWhateverThePlanAndTheKeys) {
  for (const Duration time : {0s, 4s, 9s, 60s}) add_push(1000, time);
  add_pass(kStation, 1s, 6s);
  add_pass(kOtherStation, 9s, 150s);
  scenario.plan.erase(scenario.plan.begin());
  scenario.events = {{3s, kPartition, kStation, 120s}, {7s, kWipe, kSatellite, 1s}};
  for (const auto& rotation_times : {std::vector<Duration>{}, {20s, 30s, 40s}}) {
    simulation_case.key_rotation_times = rotation_times;
    const Report report = run_fleet();
    for (std::size_t number = 1; number <= report.rows.size(); ++number)
      EXPECT_THAT(report.rows[number - 1].path, EndsWith(fmt::format("/{0:08}/row-{0}.bin", number)));
  }
}

TEST_P(SimulatedDiskLossTest, PushAcceptedIn1970IsPublishedAfterARebootWithTheRightTime) {
  for (const Duration time : {0s, 6s}) add_push(1000, time);
  add_pass(kStation, 1s, 3s);
  add_pass(kStation, 10s, 15s);
  scenario.events = {{4s, kWipe, kSatellite, 1s},
                     make_clock_step(4s, -kSimulationEpoch.time_since_epoch()),
                     {7s, kKill, kSatellite, 1s},
                     make_clock_step(7s, 0s)};
  expect_rows_in_order(run_fleet());
}

// The node evicts row 1 for row 2, while only the two partitioned stations hold it.
TEST_P(SimulatedDiskLossTest, FileWhoseCopiesAreUnreachableWaitsInsteadOfFailing) {
  constexpr NodeId kThirdStation = 5;
  scenario.nodes.push_back({"gs-3", Role::kStation});
  scenario.nodes[kSatellite - 1].storage_bytes = 1'000'000;
  add_push(600'000);
  add_push(600'000, 12s);
  add_pass(kStation, 1s, 11s);
  add_pass(kThirdStation, 20s, 130s);
  scenario.events = {{0s, kKill, kArchive, 15s},
                     {0s, kKill, kThirdStation, 15s},
                     {14s, kPartition, kStation, 90s},
                     {14s, kPartition, kOtherStation, 90s}};
  std::set<std::string> reasons;
  options.inspect_nodes = [&](const SimulationContext&, const SimulatedNodes& nodes) {
    for (const NodeId node : {kSatellite, kArchive}) {
      if (!nodes.at(node).is_running()) continue;
      nodes.at(node).get_engine().get_catalog().visit_pending_statuses([&](const TransferStatus& status) {
        EXPECT_NE(status.state, TransferState::kFailed) << status.reason.text;
        reasons.insert(status.reason.text);
      });
    }
  };
  expect_all_visible();
  EXPECT_THAT(reasons, testing::Contains(HasSubstr("waiting for gs-1, gs-2, which may hold the only copy")));
}

// Row 2 is the first of its process, so the manifest of row 3 does not show that row 1 exists.
TEST_P(SimulatedDiskLossTest, AbandoningAPushWithoutItsManifestLetsNoSuccessorOvertake) {
  for (const Duration time : {0s, 2s, 8s}) add_push(1000, time);
  add_pass(kStation, 3s, 5s);
  add_pass(kOtherStation, 8s, 10s);
  scenario.contacts.back().uplink = {};
  add_pass(kOtherStation, 40s, 45s);
  scenario.events = {{0s, kPartition, kStation, 30s},
                     {1s, kKill, kSatellite, 100ms},
                     {6s, kKill, kSatellite, 100ms},
                     {12s, kAbandon, kArchive}};
  scenario.events.back().transfer_index = 1;
  const Report report = run_fleet();
  EXPECT_THAT(report.rows[0].path, EndsWith("/00000001/row-1.bin"));
  EXPECT_EQ(report.rows[1].state, RowState::kAbandoned);
  EXPECT_THAT(report.rows[2].path, EndsWith("/00000003/row-3.bin"));
}

TEST_P(SimulatedDiskLossTest, PartitionedGatewayLearnsWhatTheDestroyedOwnerPublished) {
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  for (const Duration time : {4s, 30s}) add_push(1000, time);
  for (const Duration start : {4s, 30s}) add_pass(kStation, start, start + 5s);
  for (const auto& [first, second] : {NodePair(kArchive, kArchive + 1), NodePair(kArchive + 1, kArchive)}) {
    scenario.events = {{3s, kPartition, first, 20s}, {20s, kKill, second}};
    expect_rows_in_order(run_fleet());
  }
}

// After the pause, the contact's timeout and the peer's next packet are handled in one loop iteration.
TEST_P(SimulatedDiskLossTest, GroundContactThatClosesAndOpensAtOnceLosesNothing) {
  add_push(2 * kBytesPerSecond);
  add_pass(kStation, 1s, 30s);
  for (const NodeId node : {kStation, kArchive}) {
    scenario.events = {{2s, kPause, node, 15s}};
    expect_all_visible();
  }
}

TEST_P(SimulatedDiskLossTest, PlainRestartAwaitsNoStationThatMissedItsPasses) {
  add_push(1000, 32s);
  for (const Duration start : {1s, 10s, 20s}) add_pass(kStation, start, start + 2s);
  add_pass(kOtherStation, 35s, 37s);
  scenario.events = {{5s, kKill, kStation}, {25s, kKill, kArchive, 1s}, {30s, kKill, kSatellite, 1s}};
  expect_all_visible();
}

TEST_P(SimulatedDiskLossTest, PlainRestartAwaitsNoDestroyedStation) {
  add_push(1000);
  add_push(1000, 6s);
  add_pass(kStation, 1s, 3s);
  add_pass(kOtherStation, 9s, 12s);
  scenario.events = {{2s, kKill, kStation}, {5s, kKill, kSatellite, 1s}};
  EXPECT_LT(run_fleet().rows[1].visible_time.value(), 9500ms);
}

TEST_P(SimulatedDiskLossTest, AbandoningAnOvertakenPushDoesNotPublishItsSuccessor) {
  for (const Duration time : {0s, 0s, 6s}) add_push(1000, time);
  add_pass(kStation, 1s, 3s);
  add_pass(kOtherStation, 7s, 80s);
  scenario.events = {{0s, kPartition, kStation, 60s},
                     {4s, kWipe, kSatellite, 1s},
                     make_clock_step(4s),
                     {70s, kAbandon, kArchive}};
  simulation_case.decommissions = {{kArchive, 20s, kStation}};
  const Report report = run_fleet();
  EXPECT_EQ(report.rows[0].state, RowState::kRecovered);
  EXPECT_EQ(report.rows[1].state, RowState::kRecovered);
  EXPECT_EQ(report.rows[2].state, RowState::kVisible);
}

TEST_P(SimulatedDiskLossTest, PushOnADiskThatComesBackIsNotPublishedLate) {
  add_push(1000);
  add_push(1000, 4s);
  add_pass(kStation, 5s, 7s);
  add_pass(kStation, 10s, 14s);
  scenario.events = {{2s, kWipe, kSatellite, 1s}, {8s, kRollback, kSatellite, 1s}};
  scenario.events.back().snapshot_time = 1s;
  expect_first_row_overtaken(run_fleet(), RowState::kRecovered);
}

TEST_P(SimulatedDiskLossTest, KeepsOrderAcrossAWipeAClockStepAndARestart) {
  add_pass(kStation, 1s, 3s);
  add_pass(kStation, 10s, 25s);
  scenario.events = {{4s, kWipe, kSatellite, 1s}, make_clock_step(4s), {7s, kKill, kSatellite, 1s}};
  add_push(800'000);
  add_push(10, 6s);
  expect_rows_in_order(run_fleet());
  for (ScenarioTransfer& transfer : scenario.transfers) transfer.direction = Direction::kPull;
  const Report report = run_fleet();
  EXPECT_THAT(report.rows[0].path, EndsWith("/00000001/row-1.bin"));
  EXPECT_EQ(report.rows[1].state, RowState::kRefused);  // A disk that has returned would look the same.
}

TEST_P(SimulatedDiskLossTest, LatePullIsNotQueuedBehindANewerOneWithALowerId) {
  scenario.transfers = {{0s, kSatellite, Direction::kPull, "shards", 1000},
                        {6s, kSatellite, Direction::kPull, "shards", 3'000'000}};
  add_pass(kStation, 1s, 3s);
  for (const Duration start : {7s, 40s}) add_pass(kOtherStation, start, start + 2s);
  add_pass(kOtherStation, 70s, 90s);
  scenario.events = {{0s, kPartition, kStation, 60s},
                     {4s, kWipe, kSatellite, 1s},
                     make_clock_step(4s),
                     {50s, kKill, kSatellite, 1s}};
  expect_first_row_overtaken(run_fleet(), RowState::kRefused);
  scenario.transfers.back().size_bytes = 1000;  // It is then visible before the restart.
  expect_first_row_overtaken(run_fleet(), RowState::kRefused);
}

TEST_P(SimulatedDiskLossTest, LostPullDoesNotFollowItsReadoptedOrderPastANewPull) {
  for (const Duration time : {500ms, 3000ms, 7000ms})
    scenario.transfers.push_back({time, kSatellite, Direction::kPull, "shards", 600'000});
  scenario.transfers.front().ordered_by = kArchive;
  add_pass(kStation, 2s, 4s);
  add_pass(kStation, 20s, 40s);
  scenario.events = {{1s, kPartition, kArchive, 15s}, {5s, kWipe, kSatellite, 1s}};
  expect_all_visible();
}

TEST_P(SimulatedDiskLossTest, PushBehindALostManifestIsPublishedAfterARollback) {
  for (const Duration time : {0s, 7s, 9s}) add_push(1000, time);
  add_pass(kStation, 1s, 3s);
  add_pass(kStation, 6s, 10s);
  scenario.contacts.back().uplink = {};
  drop_packets({kSatellite, kStation}, 6s, 9s);
  add_pass(kStation, 15s, 300s);
  scenario.duration = 20s;
  scenario.drain = 280s;
  scenario.events = {{11s, kRollback, kSatellite, 1s}};
  scenario.events.front().snapshot_time = 5s;
  simulation_case.must_drain = true;
  const Report report = run_fleet();
  EXPECT_EQ(report.rows[1].path, "");
  EXPECT_THAT(report.rows[2].path, EndsWith("/00000003/row-3.bin"));
  scenario.events.insert(scenario.events.begin(),
                         {4s, kKill, kSatellite, 100ms});  // Row 1 is from another process.
  EXPECT_THAT(run_fleet().rows[2].path, EndsWith("/00000003/row-3.bin"));
}

TEST_P(SimulatedDiskLossTest, AbandoningTheFirstPushOfANewBranchDoesNotOvertakeTheOldBranch) {
  for (const Duration time : {0s, 3s, 7s, 7s}) add_push(1000, time);
  add_pass(kStation, 1s, 4s);
  scenario.contacts.back().uplink = {};
  drop_packets({kSatellite, kStation}, 1s, 2500ms);
  add_pass(kStation, 10s, 20s);
  scenario.events = {{5s, kWipe, kSatellite, 1s}, {8s, kAbandon, kSatellite}};
  scenario.events.back().transfer_index = 2;
  const Report report = run_fleet();
  EXPECT_EQ(report.rows[2].state, RowState::kAbandoned);
  EXPECT_EQ(report.rows[3].state, RowState::kPending);
}

TEST_P(SimulatedDiskLossTest, PrefetchedOrderNeedsNoGateway) {
  scenario.transfers = {{.time = 1s,
                         .node = kSatellite,
                         .direction = Direction::kPull,
                         .stream = "shards",
                         .size_bytes = 100'000,
                         .ordered_by = kArchive}};
  add_pass(kStation, 8s, 12s);
  scenario.events = {{4s, kKill, kArchive}};
  expect_all_visible();
}

TEST_P(SimulatedDiskLossTest, HiddenPullIsRefusedBehindAVisiblePullWithALowerId) {
  for (const Duration time : {0s, 8s, 14s})
    scenario.transfers.push_back({time, kSatellite, Direction::kPull, "shards", 1000});
  add_pass(kOtherStation, 1s, 3s);
  scenario.contacts.back().uplink = {};
  add_pass(kStation, 8s, 10s);
  for (const Duration start : {15s, 55s, 80s, 100s}) add_pass(kOtherStation, start, start + 4s);
  scenario.events = {{7s, kPartition, kStation, 65s},
                     {12s, kWipe, kSatellite, 1s},
                     make_clock_step(12s),
                     {65s, kKill, kSatellite, 1s}};
  const Report report = run_fleet();
  EXPECT_EQ(report.rows[1].state, RowState::kRefused);
  EXPECT_THAT(report.rows[2].path, EndsWith("/00000002/row-3.bin"));
}

TEST_P(SimulatedDiskLossTest, BranchesOfTwoDiskLossesDoNotWaitForEachOther) {
  for (const Duration time : {0s, 7s, 9s, 13s}) add_push(1000, time);
  add_pass(kStation, 1s, 3s);
  add_pass(kStation, 6s, 10s);
  scenario.contacts.back().uplink = {};
  drop_packets({kSatellite, kStation}, 6s, 9s);
  add_pass(kStation, 13s, 15s);
  add_pass(kStation, 25s, 900s);
  scenario.duration = 30s;
  scenario.drain = 870s;
  scenario.events = {
      {0s, kKill, kArchive, 20s}, {11s, kWipe, kSatellite, 1s}, {17s, kRollback, kSatellite, 1s}};
  scenario.events.back().snapshot_time = 5s;
  simulation_case.must_drain = true;
  for (const RowOutcome& row : run_fleet().rows) EXPECT_NE(row.state, RowState::kPending);
}

TEST_P(SimulatedDiskLossTest, ReturningGatewayAdoptsAbandonmentMadeWithoutTheManifest) {
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  add_push(3 * kBytesPerSecond);
  add_pass(kStation, 1s, 2s);
  add_pass(kStation, 6s, 7s);
  scenario.contacts.back().uplink = {};
  add_pass(kStation, 25s, 400s);
  scenario.duration = 30s;
  scenario.drain = 370s;
  simulation_case.must_drain = true;
  for (const auto& [first, second] : {NodePair(kArchive, kArchive + 1), NodePair(kArchive + 1, kArchive)}) {
    scenario.events = {{0s, kKill, first, 20s},
                       {4s, kKill, second, 260s},
                       {4s, kWipe, kStation, 1s},
                       {9s, kWipe, kSatellite, 1s}};
    simulation_case.decommissions = {{first, 30s, second}};
    EXPECT_EQ(run_fleet().rows[0].state, RowState::kAbandoned);
  }
}

TEST_P(SimulatedDiskLossTest, RollbackDoesNotReviveAnAbandonedPull) {
  scenario.transfers = {{0s, kSatellite, Direction::kPull, "shards", 1000}};
  add_pass(kStation, 3s, 5s);
  add_pass(kStation, 10s, 15s);
  scenario.events = {{2s, kAbandon, kSatellite}, {6s, kRollback, kSatellite, 1s}};
  scenario.events.back().snapshot_time = 1s;
  simulation_case.must_drain = true;
  EXPECT_EQ(run_fleet().rows[0].state, RowState::kAbandoned);
}

// This is why a restarted node leaves the decision to the archive, even if its disk says that nothing was
// sent.
TEST_P(SimulatedDiskLossTest, RolledBackNodeDoesNotReportAVisiblePushAsAbandoned) {
  add_push(1000);
  add_pass(kStation, 2s, 3s);
  add_pass(kStation, 10s, 12s);
  scenario.events = {{4s, kRollback, kSatellite, 1s}, {6s, kAbandon, kSatellite}};
  scenario.events.front().snapshot_time = 1s;
  std::vector<TransferStatus> statuses;
  options.inspect_nodes = [&](const SimulationContext&, const SimulatedNodes& nodes) {
    if (nodes.at(kSatellite).is_running())
      statuses = nodes.at(kSatellite).get_engine().get_catalog().list_statuses({}).statuses;
  };
  expect_all_visible();
  EXPECT_EQ(statuses.at(0).state, TransferState::kVisible);
}

}  // namespace
}  // namespace obt
