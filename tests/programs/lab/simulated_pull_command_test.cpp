// Ground requests and commands keep the order of a stream's pulls, and take effect once.
#include <gtest/gtest-spi.h>

#include "programs/lab/simulated_fleet.h"
#include "programs/lab/simulator/history_minimizer.h"

namespace obt {
namespace {

using enum EventAction;
using testing::HasSubstr;

struct SimulatedPullCommandTest : SimulatedFleet {
  static constexpr NodeId kOtherArchive = kArchive + 1;
  using Action = std::function<void(Engine&)>;

  SimulatedPullCommandTest() {
    options.inspect_nodes = [this](const SimulationContext& context, SimulatedNodes& nodes) {
      for (const auto& [time, node, action] : actions) {
        if (time == context.get_time()) action(nodes.at(node).get_engine());
      }
    };
  }

  void add_pull(Duration time, std::uint64_t size_bytes, NodeId gateway = kNoNode,
                std::string stream = "shards") {
    scenario.transfers.push_back({time, kSatellite, Direction::kPull, std::move(stream), size_bytes});
    scenario.transfers.back().ordered_by = gateway;
  }

  // The node is off during a planned pass over gs-1, which stays silent until 60 s. Its later pulls wait for
  // it.
  void add_history_wait() {
    add_push(1000);
    add_pass(kOtherStation, 1s, 4s);
    add_pass(kStation, 12s, 14s);
    add_pass(kOtherStation, 22s, 80s);
    scenario.events = {{6s, kPartition, kStation, 54s}, {10s, kKill, kSatellite, 10s}};
  }

  static TransferStatus get_status(Engine& engine, std::size_t row_index) {
    return engine.get_catalog()
        .list_statuses({.file_name = fmt::format("row-{}.bin", row_index + 1)})
        .statuses.at(0);
  }

  std::vector<std::tuple<Duration, NodeId, Action>> actions;
};
INSTANTIATE_TEST_SUITE_P(, SimulatedPullCommandTest, testing::Values(LinkProtocol::kCompact),
                         [](const auto& test_info) { return std::string(to_string(test_info.param)); });

// The gateway gets the repetition while it reads the log, or after it has dropped that pull from its memory.
TEST_P(SimulatedPullCommandTest, KeyMatchesAPullThatIsNoLongerAmongTheRecentStatuses) {
  simulation_case.recent_status_count = 2;
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  for (int index = 0; index < 10; ++index) add_pull(2s, 1000, kArchive);
  add_pass(kStation, 3s, 8s);
  add_pass(kStation, 30s, 35s);
  scenario.events = {{1s, kKill, kOtherArchive, 18'999ms}};
  std::vector<TransferId> ids;
  for (const Duration time : {20s, 25s}) {
    actions.emplace_back(time, kOtherArchive, [&](Engine& engine) {
      engine.submit_pull(
          kSatellite, {.stream = "shards", .name = "row-1.bin", .idempotency_key = "row-1.bin"},
          [&](const TransferStatus& status) { ids.push_back(status.id); },
          [](const Error& error) { ADD_FAILURE() << error.what(); });
    });
  }
  actions.emplace_back(29s, kArchive,
                       [&](Engine& engine) { EXPECT_EQ(ids, std::vector(2, get_status(engine, 0).id)); });
  expect_all_visible();
}

TEST_P(SimulatedPullCommandTest, KeyOfAnOldPullSurvivesTheLossOfTheCatalog) {
  simulation_case.recent_status_count = 2;
  for (int index = 0; index < 10; ++index) add_pull(2s, 1000, kArchive);
  add_pass(kStation, 3s, 8s);
  add_pass(kStation, 30s, 35s);
  scenario.events = {{12s, kKill, kArchive, 4s}};
  options.inspect_nodes = [run_actions = options.inspect_nodes](const SimulationContext& context,
                                                                SimulatedNodes& nodes) {
    if (context.get_time() == 14s)
      nodes.at(kArchive).restore_snapshot({.files = nodes.at(kArchive).take_snapshot().files});
    run_actions(context, nodes);
  };
  std::vector<TransferStatus> original_statuses;
  actions.emplace_back(11s, kArchive, [&](Engine& engine) {
    for (std::size_t index = 0; index < 10; ++index) original_statuses.push_back(get_status(engine, index));
  });
  std::size_t reply_count = 0;
  actions.emplace_back(20s, kArchive, [&](Engine& engine) {
    for (const TransferStatus& original : original_statuses) {
      engine.submit_pull(
          kSatellite, {.stream = "shards", .name = original.name, .idempotency_key = original.name},
          [&](const TransferStatus& status) {
            ++reply_count;
            EXPECT_EQ(status, original);
          },
          [](const Error& error) { ADD_FAILURE() << error.what(); });
    }
  });
  expect_all_visible();
  EXPECT_EQ(reply_count, 10);
}

TEST_P(SimulatedPullCommandTest, GroundRequestFollowsAListedPullWithoutATicket) {
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  add_history_wait();
  add_pull(23s, 1000);
  add_pull(30s, 1000);
  for (const NodeId gateway : {kArchive, kOtherArchive}) {
    scenario.transfers.back().ordered_by = gateway;
    const Report report = run_fleet();
    EXPECT_THAT(report.rows[1].path, HasSubstr("/00000001/"));
    EXPECT_THAT(report.rows[2].path, HasSubstr("/00000002/"));
  }
}

// The first pull arrives during a store outage. The ground nodes crash, and one gateway starts before the
// others.
TEST_P(SimulatedPullCommandTest, GroundRequestFollowsAPullThatItsGatewayListedBeforeARestart) {
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  add_pull(15s, 1000);
  add_pull(28s, 1000);
  add_pass(kStation, 1s, 20s);
  add_pass(kStation, 50s, 60s);
  for (const NodeId gateway : {kArchive, kOtherArchive})
    simulation_case.device_faults.push_back({DeviceFaultType::kStoreOutage, gateway, 5s, 17s});
  for (const auto& [first, second] :
       {std::pair(kArchive, kOtherArchive), std::pair(kOtherArchive, kArchive)}) {
    scenario.transfers.back().ordered_by = first;
    scenario.events = {{21s, kKill, first, 2s}, {21s, kKill, second, 20s}, {21s, kKill, kStation, 20s}};
    const Report report = run_fleet();
    EXPECT_THAT(report.rows[0].path, HasSubstr("/00000001/"));
    EXPECT_THAT(report.rows[1].path, HasSubstr("/00000002/"));
  }
}

TEST_P(SimulatedPullCommandTest, WaitingGroundRequestDelaysNoOtherStream) {
  add_history_wait();
  add_pull(23s, 1000);
  add_pull(30s, 1000, kArchive);
  add_pull(31s, 1000, kArchive, "other");
  EXPECT_LT(run_fleet().rows[3].visible_time.value(), 33s);
}

TEST_P(SimulatedPullCommandTest, AbandoningPredecessorsSparesLaterPullsAndReleasesOnlyItsStream) {
  add_history_wait();
  add_pull(23s, 1000);
  add_pull(23s, 1000, kNoNode, "other");
  add_pull(30s, 1000, kArchive);
  simulation_case.stream_releases = {{kArchive, 35s, 1}};
  const Report report = run_fleet();
  EXPECT_LT(report.rows[1].visible_time.value(), 40s);
  EXPECT_GT(report.rows[2].visible_time.value(), 60s);
  EXPECT_EQ(report.rows[3].state, RowState::kVisible);
}

// Empty files need no data, so the node publishes them as soon as the first pull is abandoned.
TEST_P(SimulatedPullCommandTest, NoPredecessorIsPublishedAfterItsAbandonmentOnTheGround) {
  constexpr std::size_t kPredecessorCount = 200;
  add_pass(kStation, 1s, 20s);
  add_pass(kStation, 40s, 60s);
  for (const auto& [successor_gateway, command_time] :
       {std::pair(kNoNode, 15s), std::pair(kNoNode, 30s), std::pair(kArchive, 30s)}) {
    scenario.transfers.clear();
    for (std::size_t index = 0; index < kPredecessorCount; ++index) add_pull(0s, index == 0 ? 20'000'000 : 0);
    add_pull(successor_gateway == kNoNode ? 12s : 27s, 1000, successor_gateway);
    simulation_case.stream_releases = {{kArchive, command_time, kPredecessorCount}};
    const Report report = run_fleet();
    EXPECT_EQ(std::ranges::count(report.rows, RowState::kAbandoned, &RowOutcome::state), kPredecessorCount);
    EXPECT_EQ(report.rows.back().state, RowState::kVisible);
  }
}

// The restored disk has the abandoned successor without its ticket, so the later pull is before it in the
// queue.
TEST_P(SimulatedPullCommandTest, AbandoningPredecessorsSparesALaterPullOnARestoredDisk) {
  add_pull(0s, 4'000'000, kArchive);
  add_pull(4s, 4'000'000);
  add_pull(20s, 200'000, kArchive);
  add_pass(kStation, 8s, 10s);
  add_pass(kStation, 17s, 19s);
  scenario.contacts.back().uplink = {};
  add_pass(kOtherStation, 30s, 45s);
  scenario.events = {{15s, kAbandon, kSatellite}, {22s, kRollback, kSatellite, 1s, 6s}};
  scenario.events.front().transfer_index = 1;
  simulation_case.stream_releases = {{kArchive, 14s, 1}};
  const Report report = run_fleet();
  EXPECT_EQ(report.rows[0].state, RowState::kAbandoned);
  EXPECT_EQ(report.rows[2].state, RowState::kVisible);
}

// The first request is lost with its station, so the second has no position.
TEST_P(SimulatedPullCommandTest, RestartedGatewayDoesNotAbandonAGroundRequestThatFollowsTheCommand) {
  add_pull(0s, 1000);
  add_pull(6s, 1000);
  add_pull(25s, 200'000, kArchive);
  add_pass(kStation, 1s, 3s);
  add_pass(kOtherStation, 8s, 10s);
  for (ScenarioContact& contact : scenario.contacts) contact.uplink = {};
  add_pass(kOtherStation, 40s, 55s);
  scenario.events = {{0s, kPartition, kStation, 45s}, {22s, kAbandon, kArchive}, {30s, kKill, kArchive, 1s}};
  scenario.events[1].transfer_index = 1;
  simulation_case.stream_releases = {{kArchive, 20s, 1}};
  EXPECT_EQ(run_fleet().rows[2].state, RowState::kVisible);
}

TEST_P(SimulatedPullCommandTest, RestoredNodeNamesTheOutcomeThatItsLostDiskReported) {
  add_pull(0s, 1000);
  add_pass(kStation, 3s, 6s);
  add_pass(kStation, 20s, 25s);
  scenario.events = {{10s, kRollback, kSatellite, 1s, 2s}, {15s, kAbandon, kSatellite}};
  std::vector<Reason> reasons;
  for (const NodeId node : {kSatellite, kArchive})
    actions.emplace_back(24s, node, [&](Engine& engine) { reasons.push_back(get_status(engine, 0).reason); });
  run_fleet();
  EXPECT_THAT(reasons.at(0).text, HasSubstr("it ended as visible"));
  for (const Reason& reason : reasons) EXPECT_EQ(reason.code, ReasonCode::kLostWithDisk);
}

// gs-1 is cut off with the outcome, and is not awaited, until the search of the restored disk has ended.
TEST_P(SimulatedPullCommandTest, OutcomeThatArrivesAfterTheSearchIsListedAsLost) {
  add_pull(1s, 1'000'000, kArchive);
  add_pass(kStation, 10s, 17s);
  add_pass(kOtherStation, 25s, 28s);
  add_pass(kOtherStation, 60s, 65s);
  scenario.events = {{9s, kPartition, kStation, 26s}, {20s, kRollback, kSatellite, 1s, 5s}};
  simulation_case.decommissions = {{kArchive, 22s, kStation}};
  TransferStatus status;
  actions.emplace_back(64s, kArchive, [&](Engine& engine) { status = get_status(engine, 0); });
  run_fleet();
  EXPECT_EQ(status.state, TransferState::kVisible);
  EXPECT_EQ(status.reason.code, ReasonCode::kLostWithDisk);
}

// The new disk publishes more prefetched pulls than one batch of the search, before it reaches a gateway.
TEST_P(SimulatedPullCommandTest, PullsOfANewDiskDoNotHideALostOne) {
  constexpr std::size_t kNewPullCount = 70;
  add_pull(0s, 1000);
  for (std::size_t index = 0; index < kNewPullCount; ++index) add_pull(12s, 1000, kArchive);
  add_pass(kStation, 1s, 5s);
  add_pass(kStation, 25s, 35s);
  add_pass(kStation, 60s, 70s);
  for (const EventAction gateway_fault : {kKill, kWipe}) {
    scenario.events = {
        {8s, kWipe, kSatellite, 1s}, {24s, kKill, kArchive, 16s}, {50s, gateway_fault, kArchive, 1s}};
    std::vector<ReasonCode> codes;
    actions = {{55s, kSatellite,
                [&](Engine& engine) {
                  EXPECT_EQ(engine.get_catalog().get_counts().by_state[TransferState::kVisible],
                            kNewPullCount);
                }},
               {69s, kArchive, [&](Engine& engine) {
                  for (std::size_t index = 0; index <= kNewPullCount; ++index)
                    codes.push_back(get_status(engine, index).reason.code);
                }}};
    run_fleet();
    EXPECT_EQ(codes.at(0), ReasonCode::kLostWithDisk);
    EXPECT_EQ(std::ranges::count(codes, ReasonCode::kLostWithDisk), 1);
  }
}

// gs-2 is cut off with the second pull, which the new disk publishes as its first.
TEST_P(SimulatedPullCommandTest, GatewayListsThePathOfAPullThatANewDiskHasRepeated) {
  add_pull(0s, 1000);
  add_pull(8s, 1000, kArchive);
  add_pass(kStation, 1s, 4s);
  add_pass(kStation, 20s, 23s);
  scenario.plan.pop_back();  // So gs-2 prefetches.
  add_pass(kOtherStation, 30s, 50s);
  scenario.events = {
      {18s, kPartition, kOtherStation, 17s}, {25s, kWipe, kSatellite, 1s}, {51s, kWipe, kArchive, 1s}};
  scenario.duration = 60s;
  std::vector<std::string> paths;
  for (const auto& [time, node] : {std::pair(24s, kArchive), std::pair(49s, kSatellite),
                                   std::pair(49s, kArchive), std::pair(58s, kArchive)})
    actions.emplace_back(time, node, [&](Engine& engine) { paths.push_back(get_status(engine, 1).path); });
  run_fleet();
  const auto has_new_path = HasSubstr("/00000001/");
  EXPECT_THAT(paths, testing::ElementsAre(HasSubstr("/00000002/"), has_new_path, has_new_path, has_new_path));
}

// A wrong clock causes the refusal. The new disk gets the offer that has waited at a station which is cut
// off.
TEST_P(SimulatedPullCommandTest, PublicationOnANewDiskOverridesARefusalOnTheLostOne) {
  add_pull(1s, 0, kArchive);
  scenario.transfers[0].deadline = 60s;
  scenario.transfers[0].if_infeasible = InfeasiblePolicy::kRefuse;
  add_pass(kStation, 5s, 8s);
  add_pass(kOtherStation, 20s, 40s);
  scenario.events = {{.time = 2s, .action = kClockSkew, .target = kSatellite, .clock_offset = 100s},
                     {.time = 11s, .action = kClockSkew, .target = kSatellite},
                     {12s, kWipe, kSatellite, 1s},
                     {19'900ms, kPartition, kOtherStation, 4s}};
  std::vector<TransferState> states;
  for (const auto& [time, node] :
       {std::pair(10s, kArchive), std::pair(39s, kSatellite), std::pair(39s, kArchive)})
    actions.emplace_back(time, node, [&](Engine& engine) { states.push_back(get_status(engine, 0).state); });
  run_fleet();
  EXPECT_THAT(states, testing::ElementsAre(TransferState::kRefused, TransferState::kVisible,
                                           TransferState::kVisible));
}

// archive-2 has mirrored the pull before its shard existed, and hears of the outcome before it reads the log.
TEST_P(SimulatedPullCommandTest, GatewayThatOnlyMirroredAPullListsItsDigest) {
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  add_pull(6s, 1000);
  add_pass(kStation, 5s, 45s);
  simulation_case.shard_puts = {{15s, 0}};
  simulation_case.device_faults = {{DeviceFaultType::kStoreOutage, kOtherArchive, 1s, 29s}};
  scenario.events = {{12s, kPartition, kOtherArchive, 12s}};
  TransferStatus status;
  actions.emplace_back(44s, kOtherArchive, [&](Engine& engine) { status = get_status(engine, 0); });
  run_fleet();
  EXPECT_EQ(status.state, TransferState::kVisible);
  EXPECT_TRUE(status.content);
}

TEST_P(SimulatedPullCommandTest, ReplacedShardIsKeptForAPullThatOnlyItsNodeKnows) {
  add_pull(3s, 2'000'000);
  add_pass(kStation, 4s, 6s);
  add_pass(kOtherStation, 90s, 110s);
  scenario.events = {{8s, kWipe, kArchive, 4s}};
  simulation_case.store_faults = {{StoreFaultType::kRestore, 10s, 2s}};
  simulation_case.shard_puts = {{25s, 0, /*is_replacement=*/true}};
  expect_all_visible();
}

TEST_P(SimulatedPullCommandTest, PredecessorsOfAnAbandonedPushCanBeAbandoned) {
  add_push(1000);
  add_push(1000);
  add_pass(kStation, 10s, 15s);
  scenario.events = {{1s, kKill, kSatellite, 1s}, {4s, kAbandon, kSatellite}};
  scenario.events.back().transfer_index = 1;
  simulation_case.stream_releases = {{kSatellite, 5s, 1}};
  EXPECT_EQ(run_fleet().rows[0].state, RowState::kAbandoned);
}

TEST_P(SimulatedPullCommandTest, AbandoningPredecessorsContinuesBeyondAReleasedPush) {
  add_push(10 * kBytesPerSecond);
  add_push(1000);
  add_push(1000, 10s);
  add_pass(kStation, 3s, 6s);
  scenario.duration = 15s;
  scenario.events = {{2s, kAbandon, kSatellite}};
  scenario.events.back().transfer_index = 1;
  simulation_case.stream_releases = {{kSatellite, 12s, 2}};
  TransferState state{};
  actions.emplace_back(14s, kSatellite, [&](Engine& engine) { state = get_status(engine, 0).state; });
  run_fleet();
  EXPECT_EQ(state, TransferState::kAbandoned);
}

TEST_P(SimulatedPullCommandTest, LongStreamThatWaitsForStorageDelaysNoOtherStream) {
  scenario.nodes[kSatellite - 1].storage_bytes = 400'000;
  for (int index = 0; index < 1100; ++index) {
    add_pull(0s, index < 2 ? 200'000 : 10);
    scenario.transfers.back().priority = 1;
  }
  add_pull(15s, 90'000, kArchive, "other");
  add_pass(kStation, 1s, 20s);
  EXPECT_EQ(run_fleet().rows.back().state, RowState::kVisible);
}

TEST_P(SimulatedPullCommandTest, CachedDataDoesNotOvertakeAnAbandonment) {
  constexpr std::size_t kPullCount = 150;
  for (std::size_t index = 0; index < kPullCount; ++index) add_pull(0s, 10'000);
  add_pass(kStation, 1s, 4s);
  add_pass(kStation, 20s, 30s);
  scenario.contacts.back().loss_fraction = 0.08;
  simulation_case.stream_releases = {{kArchive, 15s, kPullCount - 1}};
  for (scenario.seed = 1; scenario.seed <= 4; ++scenario.seed) {
    EXPECT_EQ(
        std::ranges::count_if(run_fleet().rows, [](const RowOutcome& row) { return row.visible_time > 15s; }),
        1);
  }
}

TEST_P(SimulatedPullCommandTest, AbandoningThePredecessorsOfAFinalPullIsAnError) {
  add_pull(0s, 1000);
  add_pull(0s, 1000);
  add_pass(kStation, 10s, 15s);
  scenario.events = {{2s, kAbandon, kSatellite}};
  scenario.events.back().transfer_index = 1;
  std::string message;
  actions.emplace_back(5s, kSatellite, [&](Engine& engine) {
    try {
      engine.abandon_predecessors(
          get_status(engine, 1).id, [](const TransferStatus&) {}, nullptr);
    } catch (const Error& error) {
      message = error.what();
    }
  });
  run_fleet();
  EXPECT_THAT(message, HasSubstr("nothing was abandoned"));
}

TEST_P(SimulatedPullCommandTest, UnconfirmedPriorityDoesNotUndoALaterChangeInOrbit) {
  add_pull(0s, 4'000'000);
  add_pass(kStation, 1s, 6s);
  add_pass(kStation, 15s, 35s);
  drop_packets({kSatellite, kStation}, 5s, 7s);
  simulation_case.priority_changes = {{kArchive, 5s, 0, 5}, {kSatellite, 10s, 0, 9}};
  std::vector<std::int32_t> priorities;
  for (const auto& [time, node] :
       {std::pair(9s, kSatellite), std::pair(20s, kSatellite), std::pair(20s, kArchive)})
    actions.emplace_back(time, node,
                         [&](Engine& engine) { priorities.push_back(get_status(engine, 0).priority); });
  run_fleet();
  EXPECT_THAT(priorities, testing::ElementsAre(5, 9, 9));
}

// The node publishes the prefetched shard while its station is cut off. That station then loses its disk.
TEST_P(SimulatedPullCommandTest, OutcomeOfAReturningNodeOverridesAnAbandonmentByTheLog) {
  add_push(1000);
  add_pull(5s, 1000, kArchive);
  add_pass(kStation, 1s, 3s);
  add_pass(kStation, 15s, 18s);
  add_pass(kOtherStation, 40s, 50s);
  scenario.events = {{13s, kPartition, kStation, 10s}, {20s, kWipe, kStation, 1s}, {32s, kAbandon, kArchive}};
  scenario.events.back().transfer_index = 1;
  simulation_case.decommissions = {{kArchive, 30s, kSatellite}};
  std::vector<TransferState> states;
  for (const auto& [time, node] :
       {std::pair(35s, kSatellite), std::pair(35s, kArchive), std::pair(45s, kArchive)})
    actions.emplace_back(time, node, [&](Engine& engine) { states.push_back(get_status(engine, 1).state); });
  run_fleet();
  EXPECT_THAT(states, testing::ElementsAre(TransferState::kVisible, TransferState::kAbandoned,
                                           TransferState::kVisible));
}

TEST_P(SimulatedPullCommandTest, GatewayThatDoesNotOwnTheNodeKeepsAnAcknowledgedPriority) {
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  add_pull(0s, 20'000'000);
  add_pass(kStation, 1s, 30s);
  std::set<std::int32_t> priorities;
  for (const NodeId gateway : {kArchive, kOtherArchive}) {
    simulation_case.priority_changes = {{gateway, 5s, 0, 5}};
    options.inspect_nodes = [&](const SimulationContext& context, SimulatedNodes& nodes) {
      SimulatedNode& node = nodes.at(gateway);
      for (Duration delay = 20ms; context.get_time() == 5s && delay < 10s; delay += 5ms) {
        node.get_loop().schedule_callback(node.get_loop().get_time() + delay, [&] {
          priorities.insert(get_status(node.get_engine(), 0).priority);
        });
      }
    };
    run_fleet();
  }
  EXPECT_THAT(priorities, testing::ElementsAre(5));
}

// The pull log has only the revision of the request from before the command.
TEST_P(SimulatedPullCommandTest, GatewayWithAnOlderManifestListsAConfirmedPriority) {
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  add_pull(0s, 4'000'000);
  add_pass(kStation, 1s, 10s);
  add_pass(kStation, 60s, 80s);
  simulation_case.priority_changes = {{kArchive, 5s, 0, 5}};
  for (const EventAction fault : {kKill, kWipe}) {
    scenario.events = {{20s, fault, kArchive, 1s},
                       {20s, fault, kOtherArchive, 1s},
                       {20s, kWipe, kStation, 1s},
                       {20s, kWipe, kOtherStation, 1s}};
    std::vector<std::int32_t> priorities;
    actions.clear();
    for (const NodeId gateway : {kArchive, kOtherArchive})
      actions.emplace_back(40s, gateway,
                           [&](Engine& engine) { priorities.push_back(get_status(engine, 0).priority); });
    run_fleet();
    EXPECT_THAT(priorities, testing::ElementsAre(5, 5));
  }
}

TEST_P(SimulatedPullCommandTest, RestoreDoesNotUndoAConfirmedPriority) {
  add_pull(0s, 16'000'000);
  add_pass(kStation, 1s, 90s);
  simulation_case.priority_changes = {{kArchive, 5s, 0, -5}, {kArchive, 12s, 0, 9}};
  simulation_case.store_faults = {{StoreFaultType::kRestore, 20s, 10s}};
  for (const bool is_restarted : {false, true}) {
    if (is_restarted) scenario.events = {{19s, kKill, kArchive, 2s}};
    std::vector<std::int32_t> priorities;
    actions.clear();
    for (const NodeId node : {kSatellite, kArchive})
      actions.emplace_back(55s, node,
                           [&](Engine& engine) { priorities.push_back(get_status(engine, 0).priority); });
    run_fleet();
    EXPECT_THAT(priorities, testing::ElementsAre(9, 9));
  }
}

TEST_P(SimulatedPullCommandTest, RestoreDoesNotDropAPendingPriority) {
  add_pull(0s, 8'000'000);
  add_pass(kStation, 1s, 8s);
  add_pass(kStation, 50s, 90s);
  simulation_case.priority_changes = {{kArchive, 5s, 0, -5}, {kArchive, 12s, 0, 9}};
  simulation_case.store_faults = {{StoreFaultType::kRestore, 20s, 10s}};
  std::vector<std::int32_t> priorities;
  for (const auto& [time, node] : {std::pair(45s, kArchive), std::pair(55s, kSatellite)})
    actions.emplace_back(time, node,
                         [&](Engine& engine) { priorities.push_back(get_status(engine, 0).priority); });
  run_fleet();
  EXPECT_THAT(priorities, testing::ElementsAre(9, 9));
}

// The backup has only the first command.
TEST_P(SimulatedPullCommandTest, RestoreRepeatsNoPriorityOverALaterOne) {
  add_pull(0s, 16'000'000);
  add_pass(kStation, 1s, 4s);
  add_pass(kStation, 10s, 60s);
  simulation_case.priority_changes = {{kArchive, 6s, 0, -5}, {kArchive, 14s, 0, 9}};
  simulation_case.store_faults = {{StoreFaultType::kRestore, 20s, 8s}};
  std::int32_t priority = 0;
  actions.emplace_back(55s, kSatellite, [&](Engine& engine) { priority = get_status(engine, 0).priority; });
  run_fleet();
  EXPECT_EQ(priority, 9);
  scenario.events = {{19s, kKill, kArchive, 2s}};
  run_fleet();
  EXPECT_EQ(priority, 9);
}

// The pull log lacks the change that was made in orbit.
TEST_P(SimulatedPullCommandTest, WipedGatewayListsAPriorityThatWasChangedInOrbit) {
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  add_pull(0s, 16'000'000, kArchive);
  add_pass(kStation, 1s, 20s);
  add_pass(kStation, 40s, 50s);
  simulation_case.priority_changes = {{kArchive, 5s, 0, 5}, {kSatellite, 12s, 0, 7}};
  scenario.events = {{22s, kWipe, kArchive, 1s}};
  std::vector<std::int32_t> priorities;
  for (const auto& [time, node] :
       {std::pair(35s, kOtherArchive), std::pair(38s, kArchive), std::pair(48s, kArchive)})
    actions.emplace_back(time, node,
                         [&](Engine& engine) { priorities.push_back(get_status(engine, 0).priority); });
  run_fleet();
  EXPECT_THAT(priorities, testing::ElementsAre(7, 7, 7));
}

// The owner has not read the second command when the node applies it, so it sends the first one again.
TEST_P(SimulatedPullCommandTest, OwnerThatLagsBehindTheLogDoesNotUndoALaterPriority) {
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  add_pull(0s, 4'000'000);
  add_pass(kStation, 1s, 5s);
  add_pass(kStation, 20s, 40s);
  for (const auto& [healthy, lagging] :
       {std::pair(kArchive, kOtherArchive), std::pair(kOtherArchive, kArchive)}) {
    for (Duration time = 19s; time <= 20s; time += 500ms) {
      simulation_case.priority_changes = {{healthy, 10s, 0, 5}, {healthy, time, 0, 7}};
      simulation_case.device_faults = {{DeviceFaultType::kStoreOutage, lagging, time - 10ms, 1500ms}};
      std::vector<std::int32_t> priorities;
      actions.clear();
      for (const NodeId node : {kSatellite, kArchive, kOtherArchive})
        actions.emplace_back(28s, node,
                             [&](Engine& engine) { priorities.push_back(get_status(engine, 0).priority); });
      run_fleet();
      EXPECT_THAT(priorities, testing::Each(7)) << "lagging=" << lagging << " time=" << to_seconds(time);
    }
  }
}

// The second pass has no uplink, so the gateway hears the successor's outcome before the node hears the
// command.
TEST_P(SimulatedPullCommandTest, AbandonmentOfPredecessorsOutlastsItsSuccessorAndAGatewayWipe) {
  add_pull(0s, 4'000'000);
  add_pull(0s, 1000);
  add_pass(kStation, 1s, 3s);
  add_pass(kStation, 10s, 15s);
  scenario.contacts.back().uplink = {};
  add_pass(kOtherStation, 40s, 65s);
  scenario.events = {{7s, kAbandon, kSatellite},
                     {20s, kWipe, kArchive, 5s},
                     {21s, kKill, kStation, 1s},
                     {21s, kKill, kOtherStation, 1s}};
  scenario.events.front().transfer_index = 1;
  simulation_case.stream_releases = {{kArchive, 6s, 1}};
  EXPECT_EQ(run_fleet().rows[0].state, RowState::kAbandoned);
}

// It failed in 6 of these timings.
TEST(HistoryTest, PullWithALostTicketPrecedesItsSuccessor) {
  constexpr std::uint64_t kMaximumSeed = 60;
  SimulationCase simulation_case =
      read_history(Path("tests/programs/lab/histories/pull_with_lost_ticket.history"));
  for (std::uint64_t seed = 1; seed <= kMaximumSeed; ++seed) {
    simulation_case.scenario.seed = seed;
    EXPECT_EQ(find_first_violation(simulation_case), std::nullopt) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace obt
