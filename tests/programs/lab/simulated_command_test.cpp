// Operators' commands, decommissions and drains, while gateways and the store fail.
#include <gtest/gtest-spi.h>

#include "programs/lab/simulated_fleet.h"

namespace obt {
namespace {

using enum EventAction;
using testing::EndsWith;
using testing::HasSubstr;

struct SimulatedCommandTest : SimulatedFleet {
  static constexpr NodeId kOtherArchive = kArchive + 1;
  static constexpr std::array kGatewayPairs{NodePair(kArchive, kOtherArchive),
                                            NodePair(kOtherArchive, kArchive)};
  using Action = std::function<void(Engine&)>;

  SimulatedCommandTest() {
    options.inspect_nodes = [this](const SimulationContext& context, SimulatedNodes& nodes) {
      for (const auto& [time, node, action] : actions) {
        if (time == context.get_time()) action(nodes.at(node).get_engine());
      }
    };
  }

  void run_at(Duration time, NodeId node, Action action) {
    actions.emplace_back(time, node, std::move(action));
  }

  void add_pull(std::uint64_t size_bytes, Duration time, NodeId gateway = kNoNode) {
    scenario.transfers.push_back({time, kSatellite, Direction::kPull, "shards", size_bytes});
    scenario.transfers.back().ordered_by = gateway;
  }

  static TransferStatus get_last_status(Engine& engine) {
    const std::vector<TransferStatus> statuses = engine.get_catalog().list_statuses({}).statuses;
    return statuses.at(statuses.size() - 1);
  }

  // Row 2 reaches only gs-1, which then stays silent until 90 s. Row 3 follows a disk loss, through gs-2.
  void expect_station_is_awaited() {
    for (const Duration time : {0s, 22s, 32s}) add_push(1000, time);
    add_pass(kOtherStation, 1s, 4s);
    add_pass(kStation, 23s, 26s);
    add_pass(kOtherStation, 35s, 110s);
    scenario.events.insert(scenario.events.end(),
                           {{20s, kPartition, kStation, 70s}, {28s, kWipe, kSatellite, 1s}});
    const Report report = run_fleet();
    EXPECT_THAT(report.rows[1].path, EndsWith("/00000002/row-2.bin"));
    EXPECT_THAT(report.rows[2].path, EndsWith("/00000003/row-3.bin"));
  }

  std::vector<std::tuple<Duration, NodeId, Action>> actions;
};
OBT_TEST_BOTH_PROTOCOLS(SimulatedCommandTest);

TEST_P(SimulatedCommandTest, AbandonmentSurvivesAGatewayThatHangsAndDies) {
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  add_pass(kStation, 30s, 40s);
  for (const auto& [healthy, hanging] : kGatewayPairs) {
    scenario.transfers.clear();
    add_pull(100'000, 3s, healthy);
    scenario.events = {{9s, kPause, hanging, 9s}, {10s, kAbandon, healthy}, {17s, kKill, hanging, 5s}};
    EXPECT_EQ(run_fleet().rows[0].state, RowState::kAbandoned);
  }
}

TEST_P(SimulatedCommandTest, AbandonmentSurvivesTheDiskOfTheOnlyGateway) {
  add_pull(100'000, 3s, kArchive);
  add_pass(kStation, 30s, 40s);
  scenario.events = {{10s, kAbandon, kArchive}, {11s, kWipe, kArchive, 1s}};
  EXPECT_EQ(run_fleet().rows[0].state, RowState::kAbandoned);
}

// The owner and its standby know a pull, but only the owner knows a pending push.
TEST_P(SimulatedCommandTest, AbandonmentAtAPartitionedGatewayReachesTheOwnerOrIsRejected) {
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  add_push(4 * kBytesPerSecond);
  add_pull(kBytesPerSecond, 0s);
  add_pass(kStation, 3s, 5s);
  add_pass(kStation, 30s, 40s);
  TransferId push_id;
  std::vector<std::string> errors;
  run_at(8s, kSatellite, [&](Engine& engine) {
    push_id = engine.get_catalog().list_statuses({.direction = Direction::kPush}).statuses.at(0).id;
  });
  std::multiset<RowState> push_states;
  for (const NodeId gateway : {kArchive, kOtherArchive}) {
    scenario.events = {{9s, kPartition, gateway, 60s}, {10s, kAbandon, gateway}, {10s, kAbandon, gateway}};
    scenario.events.back().transfer_index = 1;
    const Report report = run_fleet();
    push_states.insert(report.rows[0].state);
    EXPECT_EQ(report.rows[1].state, RowState::kAbandoned);
    if (report.rows[0].state == RowState::kAbandoned) continue;
    run_at(12s, gateway, [&](Engine& engine) {
      if (engine.get_catalog().find_status(push_id)) return;
      engine.abandon_transfer(
          push_id, [](const TransferStatus&) { ADD_FAILURE(); },
          [&](const Error& error) { errors.emplace_back(error.what()); });
    });
    run_fleet();
  }
  EXPECT_EQ(push_states.count(RowState::kAbandoned), 1);
  EXPECT_THAT(errors.at(0), testing::HasSubstr("is unreachable, and may know it"));
}

TEST_P(SimulatedCommandTest, CommandIsNotAcknowledgedWithoutTheStore) {
  add_pull(100'000, 3s, kArchive);
  add_pass(kStation, 30s, 40s);
  simulation_case.device_faults = {{DeviceFaultType::kStoreOutage, kArchive, 8s, 15s}};
  int error_count = 0;
  run_at(10s, kArchive, [&](Engine& engine) {
    engine.abandon_transfer(
        get_last_status(engine).id, [](const TransferStatus&) { ADD_FAILURE(); },
        [&](const Error&) { ++error_count; });
  });
  run_at(16s, kArchive, [&](Engine&) { EXPECT_EQ(error_count, 1); });
  expect_all_visible();
}

TEST_P(SimulatedCommandTest, PrioritySurvivesTheGatewayAndDoesNotUndoALaterChange) {
  add_push(20 * kBytesPerSecond);
  for (const Duration start : {1s, 15s, 30s}) add_pass(kStation, start, start + 4s);
  simulation_case.priority_changes = {{kArchive, 10s, 0, 5}, {kSatellite, 22s, 0, 7}};
  scenario.events = {{11s, kWipe, kArchive, 1s}, {11s, kKill, kStation, 1s}, {24s, kKill, kArchive, 1s}};
  std::vector<std::int32_t> priorities;
  for (const Duration time : {20s, 35s})
    run_at(time, kSatellite, [&](Engine& engine) { priorities.push_back(get_last_status(engine).priority); });
  run_fleet();
  EXPECT_THAT(priorities, testing::ElementsAre(5, 7));
}

TEST_P(SimulatedCommandTest, PriorityThatIsResetBeforeAContactStaysReset) {
  add_push(20 * kBytesPerSecond);
  for (const Duration start : {1s, 20s}) add_pass(kStation, start, start + 4s);
  simulation_case.priority_changes = {{kArchive, 10s, 0, 5}, {kArchive, 15s, 0, 0}};
  std::optional<std::int32_t> priority;
  run_at(25s, kSatellite, [&](Engine& engine) { priority = get_last_status(engine).priority; });
  run_fleet();
  EXPECT_EQ(priority, 0);
}

TEST_P(SimulatedCommandTest, FailedPushesDelayNoCommand) {
  constexpr std::size_t kFailedCount = 70;
  for (std::size_t index = 0; index < kFailedCount; ++index)
    add_push(index == 0 ? 5 * kBytesPerSecond : 100'000);
  add_pull(10'000'000, 8s);
  add_pass(kStation, 1s, 4s);
  add_pass(kStation, 10s, 25s);
  scenario.events = {{5s, kWipe, kSatellite, 1s}, {22s, kAbandon, kArchive}};
  scenario.events.back().transfer_index = kFailedCount;
  run_at(21s, kArchive, [&](Engine& engine) {
    EXPECT_EQ(engine.get_catalog().get_counts().by_state[TransferState::kFailed], kFailedCount);
  });
  EXPECT_EQ(run_fleet().rows.back().state, RowState::kAbandoned);
}

TEST_P(SimulatedCommandTest, StationThatIsDecommissionedWhileAliveIsStillAwaited) {
  simulation_case.decommissions = {{kArchive, 19s, kStation}};
  scenario.events = {{20s, kKill, kArchive, 1s}};
  expect_station_is_awaited();
}

TEST_P(SimulatedCommandTest, StationIsAwaitedAgainAfterItsDrainIsCancelled) {
  run_at(5s, kStation, [](Engine& engine) { EXPECT_TRUE(engine.set_draining(true)); });
  run_at(6s, kStation, [](Engine& engine) { EXPECT_FALSE(engine.set_draining(true)); });
  run_at(15s, kStation, [](Engine& engine) { engine.set_draining(false); });
  expect_station_is_awaited();
}

TEST_P(SimulatedCommandTest, NoStreamAwaitsAStationThatWasDrainedAndStopped) {
  for (const Duration time : {0s, 14s}) add_push(1000, time);
  add_pass(kStation, 1s, 4s);
  add_pass(kOtherStation, 20s, 30s);
  run_at(5s, kStation, [](Engine& engine) { engine.set_draining(true); });
  scenario.events = {{7s, kKill, kStation}, {10s, kWipe, kSatellite, 1s}, {10s, kWipe, kArchive, 1s}};
  EXPECT_LT(run_fleet().rows[1].visible_time.value(), 25s);
}

TEST_P(SimulatedCommandTest, DrainedStationTakesNoCustodyBeforeItsReturnIsRecorded) {
  add_push(1000, 8s);
  add_pass(kStation, 12s, 60s);
  simulation_case.device_faults = {{DeviceFaultType::kStoreOutage, kArchive, 8s, 20s}};
  run_at(5s, kStation, [](Engine& engine) { engine.set_draining(true); });
  run_at(10s, kStation, [](Engine& engine) { engine.set_draining(false); });
  run_at(25s, kSatellite, [](Engine& engine) { EXPECT_EQ(get_last_status(engine).custody_bytes, 0); });
  expect_all_visible();
}

TEST_P(SimulatedCommandTest, DrainEndsWhileAPushThatUsedTheStationIsUnfinished) {
  add_push(10 * kBytesPerSecond);
  add_pass(kStation, 1s, 6s);
  add_pass(kOtherStation, 30s, 45s);
  run_at(10s, kStation, [](Engine& engine) {
    engine.set_draining(true);
    EXPECT_GT(engine.count_handover_bytes(), 0);
  });
  run_at(20s, kStation, [](Engine& engine) {
    EXPECT_FALSE(engine.set_draining(true));
    EXPECT_EQ(engine.count_handover_bytes(), 0);
  });
  expect_all_visible();
}

TEST_P(SimulatedCommandTest, EmptyFileContinuesAfterADrainIsCancelled) {
  add_push(0, 8s);
  add_push(1000, 9s);
  add_pass(kStation, 1s, 40s);
  run_at(5s, kStation, [](Engine& engine) { engine.set_draining(true); });
  run_at(14s, kSatellite, [](Engine& engine) {
    EXPECT_THAT(get_last_status(engine).reason.text, HasSubstr("drain of gs-1"));
  });
  run_at(15s, kStation, [](Engine& engine) { engine.set_draining(false); });
  expect_all_visible();
}

TEST_P(SimulatedCommandTest, PassWithoutAnUplinkEndsADecommission) {
  add_push(1000);
  add_push(10 * kBytesPerSecond, 12s);
  add_pass(kStation, 1s, 4s);
  add_pass(kStation, 20s, 24s);
  add_pass(kStation, 50s, 65s);
  drop_packets({kStation, kSatellite}, 10s, 40s);
  simulation_case.decommissions = {{kArchive, 10s, kSatellite}};
  run_at(40s, kArchive,
         [](Engine& engine) { EXPECT_EQ(get_last_status(engine).state, TransferState::kQueued); });
  expect_all_visible();
}

TEST_P(SimulatedCommandTest, PassWithoutAnUplinkEndsADecommissionDespiteAPartitionAndClockSkew) {
  add_push(1000);
  add_push(10 * kBytesPerSecond, 12s);
  add_pass(kStation, 1s, 4s);
  add_pass(kStation, 20s, 24s);
  add_pass(kStation, 50s, 65s);
  drop_packets({kStation, kSatellite}, 10s, 40s);
  simulation_case.decommissions = {{kArchive, 10s, kSatellite}};
  run_at(40s, kArchive,
         [](Engine& engine) { EXPECT_EQ(get_last_status(engine).state, TransferState::kQueued); });
  scenario.events = {{.time = 5s, .action = kClockSkew, .target = kArchive, .clock_offset = 1h},
                     {6s, kPartition, kStation, 24s}};
  expect_all_visible();
}

// An expected failure: journal/bugs/clock-skew-ends-decommission.md.
TEST_P(SimulatedCommandTest, PassOverAPartitionedStationEndsADecommissionAfterAGatewayRestart) {
  add_push(1000);
  add_push(10 * kBytesPerSecond, 12s);
  add_pass(kStation, 1s, 4s);
  add_pass(kStation, 20s, 24s);
  add_pass(kStation, 50s, 65s);
  drop_packets({kStation, kSatellite}, 10s, 40s);
  simulation_case.decommissions = {{kArchive, 10s, kSatellite}};
  TransferState state = TransferState::kQueued;
  run_at(45s, kArchive, [&](Engine& engine) { state = get_last_status(engine).state; });
  scenario.events = {{6s, kPartition, kStation, 24s}, {26s, kKill, kArchive, 1s}};
  expect_all_visible();
  EXPECT_EQ(state, TransferState::kQueued);

  // Expected to fail: if the gateway is down from the command until after the pass, no duration orders them.
  scenario.events.back() = {11s, kKill, kArchive, 16s};
  expect_all_visible();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(state, TransferState::kQueued), "state");
}

TEST_P(SimulatedCommandTest, PassBeforeADecommissionDoesNotEndIt) {
  add_push(10 * kBytesPerSecond);
  add_pass(kStation, 1s, 5s);
  add_pass(kStation, 50s, 65s);
  drop_packets({kStation, kSatellite}, 0s, 40s);
  simulation_case.decommissions = {{kArchive, 7s, kSatellite}};
  run_at(40s, kArchive,
         [](Engine& engine) { EXPECT_EQ(get_last_status(engine).state, TransferState::kFailed); });
  // The station reports the pass, or reads its last packets, after the command.
  for (const EventAction action : {kPartition, kPause}) {
    scenario.events = {{.time = 0s, .action = kClockSkew, .target = kStation, .clock_offset = 4s},
                       {4s, action, kStation, 10s}};
    expect_all_visible();
    scenario.events.back().duration = 25s;
    for (const Duration time : {12s, 20s}) scenario.events.push_back({time, kKill, kArchive, 1s});
    expect_all_visible();
  }
}

TEST_P(SimulatedCommandTest, PushesResumeIfASatelliteReturnsAfterADiskLossAndADecommission) {
  add_push(1000);
  add_push(10 * kBytesPerSecond, 12s);
  add_push(1000, 40s);
  add_pass(kStation, 1s, 4s);
  add_pass(kStation, 20s, 24s);
  add_pass(kStation, 50s, 70s);
  drop_packets({kStation, kSatellite}, 5s, 40s);
  scenario.events = {{8s, kWipe, kSatellite, 1s}};
  simulation_case.decommissions = {{kArchive, 35s, kSatellite}};
  expect_all_visible();
}

TEST_P(SimulatedCommandTest, PullToADecommissionedSatelliteFailsAndCanBeAbandoned) {
  add_pull(1000, 3s, kArchive);
  add_pass(kStation, 30s, 40s);
  simulation_case.decommissions = {{kArchive, 10s, kSatellite}};
  std::vector<TransferState> states;
  run_at(12s, kArchive, [&](Engine& engine) { states.push_back(get_last_status(engine).state); });
  for (const Duration abandonment_time : {5s, 15s}) {
    scenario.events = {{1s, kKill, kSatellite}, {abandonment_time, kAbandon, kArchive}};
    EXPECT_EQ(run_fleet().rows[0].state, RowState::kAbandoned);
  }
  EXPECT_THAT(states, testing::ElementsAre(TransferState::kAbandoned, TransferState::kFailed));
}

TEST_P(SimulatedCommandTest, SatelliteThatWasOffDuringAPassIsNotSaidToHaveLostItsDisk) {
  for (const Duration time : {0s, 32s}) add_push(1000, time);
  for (const Duration start : {1s, 20s}) add_pass(kStation, start, start + 3s);
  add_pass(kOtherStation, 35s, 50s);
  scenario.events = {{6s, kKill, kStation}, {10s, kKill, kSatellite, 20s}};
  const std::string reason = run_fleet().rows[1].reason;
  EXPECT_THAT(reason,
              testing::AllOf(HasSubstr("gs-1"), HasSubstr("planned pass"), testing::Not(HasSubstr("disk"))));
}

TEST_P(SimulatedCommandTest, RetryOfALoggedGroundRequestIsNeverRefused) {
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  add_pull(1000, 10s, kArchive);
  add_pass(kStation, 40s, 50s);
  scenario.events = {{8s, kPartition, kOtherArchive, 20s}};
  simulation_case.device_faults = {{DeviceFaultType::kStoreOutage, kOtherArchive, 8s, 20s}};
  std::string message;
  run_at(12s, kOtherArchive, [&](Engine& engine) {
    engine.submit_pull(
        kSatellite, {.stream = "shards", .name = "row-1.bin", .idempotency_key = "row-1.bin"},
        [](const TransferStatus& status) { ADD_FAILURE() << status.reason.text; },
        [&](const Error& error) { message = error.what(); });
  });
  run_at(18s, kOtherArchive, [&](Engine&) { EXPECT_THAT(message, HasSubstr("the same idempotency key")); });
  expect_all_visible();
}

}  // namespace
}  // namespace obt
