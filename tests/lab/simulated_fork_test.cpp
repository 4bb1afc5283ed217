// Stream order after an orbital node loses its disk, while other faults hide the older transfers.
#include "lab/simulated_fleet.h"
#include "status/status_text.h"

namespace obt {
namespace {

using enum EventAction;
using testing::EndsWith;
using testing::StartsWith;

struct SimulatedForkTest : SimulatedFleet {
  // Row 1 reaches only gs-1, which is partitioned. Row 2 follows the disk loss, and goes through gs-2.
  Report run_partitioned_fork(Direction direction, EventAction disk_loss, Duration partition_duration) {
    scenario.transfers = {{500ms, kSatellite, direction, "stream", 1000},
                          {6s, kSatellite, direction, "stream", 1000}};
    scenario.contacts = scenario.plan = {};
    add_pass(kStation, 1s, 3s);
    for (const Duration start : {7s, 25s, 70s, 100s}) add_pass(kOtherStation, start, start + 5s);
    scenario.events = {{0s, kPartition, kStation, partition_duration}, {4s, disk_loss, kSatellite, 1s}};
    return run_fleet();
  }

  static ScenarioEvent make_clock_step(Duration time) {
    return {.time = time, .action = kClockSkew, .target = kSatellite, .clock_offset = -1h};
  }

  static void expect_rows_in_order(const Report& report) {
    EXPECT_THAT(report.rows[0].path, EndsWith("/00000001/row-1.bin"));
    EXPECT_THAT(report.rows[1].path, EndsWith("/00000002/row-2.bin"));
  }

  static void expect_first_row_overtaken(const Report& report, RowState expected_state) {
    EXPECT_EQ(report.rows[0].state, expected_state);
    EXPECT_THAT(report.rows[0].reason, StartsWith(std::string(kOvertakenReason)));
    EXPECT_THAT(report.rows.back().path, testing::HasSubstr("/00000001/"));
  }
};
OBT_TEST_BOTH_PROTOCOLS(SimulatedForkTest);

TEST_P(SimulatedForkTest, DISABLED_AwaitsStationWhoseContactTheDiskForgot) {
  for (const Direction direction : {Direction::kPush, Direction::kPull}) {
    for (const EventAction disk_loss : {kWipe, kRollback})
      expect_rows_in_order(run_partitioned_fork(direction, disk_loss, 20s));
  }
}

TEST_P(SimulatedForkTest, TransferThatTurnsUpAfterItsSuccessorNeverBecomesVisible) {
  for (const EventAction disk_loss : {kWipe, kRollback}) {
    expect_first_row_overtaken(run_partitioned_fork(Direction::kPush, disk_loss, 60s), RowState::kFailed);
    expect_first_row_overtaken(run_partitioned_fork(Direction::kPull, disk_loss, 90s), RowState::kRefused);
  }
}

TEST_P(SimulatedForkTest, PlainRestartAwaitsNoDestroyedStation) {
  add_push(1000);
  add_push(1000, 6s);
  add_pass(kStation, 1s, 3s);
  add_pass(kOtherStation, 9s, 12s);
  scenario.events = {{2s, kKill, kStation}, {5s, kKill, kSatellite, 1s}};
  EXPECT_LT(run_fleet().rows[1].visible_time.value(), 9500ms);
}

TEST_P(SimulatedForkTest, AbandoningAnOvertakenPushDoesNotPublishItsSuccessor) {
  add_push(1000);
  add_push(1000);
  add_push(1000, 6s);
  add_pass(kStation, 1s, 3s);
  add_pass(kOtherStation, 7s, 80s);
  scenario.events = {{0s, kPartition, kStation, 60s},
                     {4s, kWipe, kSatellite, 1s},
                     make_clock_step(4s),
                     {70s, kAbandon, kArchive}};
  const Report report = run_fleet();
  EXPECT_EQ(report.rows[0].state, RowState::kAbandoned);
  EXPECT_EQ(report.rows[1].state, RowState::kFailed);
  EXPECT_EQ(report.rows[2].state, RowState::kVisible);
}

TEST_P(SimulatedForkTest, PushOnADiskThatComesBackIsNotPublishedLate) {
  add_push(1000);
  add_push(1000, 4s);
  add_pass(kStation, 5s, 7s);
  add_pass(kStation, 10s, 14s);
  scenario.events = {{2s, kWipe, kSatellite, 1s}, {8s, kRollback, kSatellite, 1s}};
  scenario.events.back().snapshot_time = 1s;
  expect_first_row_overtaken(run_fleet(), RowState::kFailed);
}

TEST_P(SimulatedForkTest, DISABLED_KeepsOrderAcrossAWipeAClockStepAndARestart) {
  add_pass(kStation, 1s, 3s);
  add_pass(kStation, 10s, 25s);
  scenario.events = {{4s, kWipe, kSatellite, 1s}, make_clock_step(4s), {7s, kKill, kSatellite, 1s}};
  add_push(800'000);
  add_push(10, 6s);
  expect_rows_in_order(run_fleet());
  for (ScenarioTransfer& transfer : scenario.transfers) transfer.direction = Direction::kPull;
  expect_first_row_overtaken(run_fleet(), RowState::kRefused);
}

TEST_P(SimulatedForkTest, LatePullIsNotQueuedBehindANewerOneWithALowerId) {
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

TEST_P(SimulatedForkTest, LostPullDoesNotFollowItsReadoptedOrderPastANewPull) {
  for (const Duration time : {500ms, 3000ms, 7000ms})
    scenario.transfers.push_back({time, kSatellite, Direction::kPull, "shards", 600'000});
  scenario.transfers.front().ordered_by = kArchive;
  add_pass(kStation, 2s, 4s);
  add_pass(kStation, 20s, 40s);
  scenario.events = {{1s, kPartition, kArchive, 15s}, {5s, kWipe, kSatellite, 1s}};
  expect_all_visible();
}

TEST_P(SimulatedForkTest, PushBehindALostManifestIsPublishedAfterARollback) {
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

TEST_P(SimulatedForkTest, AbandoningTheFirstPushOfANewBranchDoesNotOvertakeTheOldBranch) {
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

// The rollback brings row 1 back, after its successors could have become visible.
TEST_P(SimulatedForkTest, DISABLED_LostPullsDoNotOvertakeAPredecessorThatNoGroundNodeKnows) {
  for (const Duration time : {0s, 3s, 3s})
    scenario.transfers.push_back({time, kSatellite, Direction::kPull, "shards", 1000});
  add_pass(kStation, 1s, 4s);
  scenario.contacts.back().uplink = {};
  drop_packets({kSatellite, kStation}, 1s, 2500ms);
  for (const Duration start : {10s, 130s}) add_pass(kStation, start, start + 5s);
  scenario.events = {{5s, kWipe, kSatellite, 1s}};
  const Report report = run_fleet();
  for (const RowOutcome& row : std::span(report.rows).subspan(1)) {
    EXPECT_EQ(row.state, RowState::kRefused);
    EXPECT_THAT(row.reason, EndsWith("was not recovered"));
  }
  scenario.events.push_back({20s, kRollback, kSatellite, 1s});
  scenario.events.back().snapshot_time = 500ms;
  expect_rows_in_order(run_fleet());
}

TEST_P(SimulatedForkTest, PrefetchedOrderNeedsNoGateway) {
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

TEST_P(SimulatedForkTest, DISABLED_LostPullStillAwaitsItsAuditAfterARestart) {
  scenario.transfers = {{0s, kSatellite, Direction::kPull, "shards", 600'000}};
  add_pass(kStation, 1s, 2s);
  add_pass(kOtherStation, 2s, 3s);  // The audit waits for this station.
  add_pass(kStation, 7s, 9s);
  add_pass(kStation, 15s, 20s);
  scenario.events = {{0s, kKill, kOtherStation},
                     {4s, kWipe, kSatellite, 1s},
                     {12s, kKill, kArchive},
                     {13s, kKill, kSatellite, 1s}};
  EXPECT_EQ(run_fleet().rows[0].state, RowState::kPending);
}

TEST_P(SimulatedForkTest, HiddenPullIsRefusedBehindAVisiblePullWithALowerId) {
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

TEST_P(SimulatedForkTest, BranchesOfTwoDiskLossesDoNotWaitForEachOther) {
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

TEST_P(SimulatedForkTest, ReturningGatewayAdoptsAbandonmentMadeWithoutTheManifest) {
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
    EXPECT_EQ(run_fleet().rows[0].state, RowState::kAbandoned);
  }
}

TEST_P(SimulatedForkTest, RollbackDoesNotReviveAnAbandonedPull) {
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
TEST_P(SimulatedForkTest, RolledBackNodeDoesNotReportAVisiblePushAsAbandoned) {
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
