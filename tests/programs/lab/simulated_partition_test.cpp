// A gateway holds only the pulls of its own orbital nodes, and answers for the others by asking their owners.
#include "custody/messaging/gateway_assignment.h"
#include "programs/lab/simulated_fleet.h"
#include "roles/common/command_log.h"
#include "roles/gateway/fleet/fleet_reader.h"
#include "roles/gateway/pull/pull_snapshot.h"

namespace obt {
namespace {

using enum EventAction;
using testing::ElementsAre;
using testing::HasSubstr;

struct SimulatedPartitionTest : SimulatedFleet {
  using Action = std::function<void(Engine&)>;

  SimulatedPartitionTest() {
    for (const char* name : {"archive-2", "archive-3", "archive-4"})
      scenario.nodes.push_back({name, Role::kArchive});
    options.inspect_nodes = [this](const SimulationContext& context, SimulatedNodes& nodes) {
      last_time = context.get_time();
      for (const auto& [time, node, action] : actions) {
        if (time == context.get_time()) action(nodes.at(node).get_engine());
      }
    };
  }

  void add_pull(Duration time, NodeId gateway = kNoNode, std::uint64_t size_bytes = 1000) {
    scenario.transfers.push_back({time, kSatellite, Direction::kPull, "shards", size_bytes});
    scenario.transfers.back().ordered_by = gateway;
  }

  void expect_local_count(Duration time, NodeId gateway, std::size_t expected_count) {
    actions.emplace_back(time, gateway, [=](Engine& engine) {
      EXPECT_EQ(engine.get_catalog().list_statuses({}).statuses.size(), expected_count) << to_seconds(time);
    });
  }

  void list_statuses(Duration time, NodeId gateway, const CatalogQuery& query = {}) {
    actions.emplace_back(time, gateway, [=, this](Engine& engine) {
      engine.get_fleet_reader().list_statuses(query, ListingKind::kTransfers,
                                              [this](RpcResult<StatusPage> result) {
                                                EXPECT_FALSE(result.error);
                                                pages.push_back(std::move(result.reply));
                                              });
    });
  }

  // Only last_gateway hears the owner.
  void isolate_owner(Duration start, Duration end) {
    simulation_case.packet_filter = [=, this](NodePair pair, Duration time, std::size_t) {
      const bool is_lost = (pair.first == owner || pair.second == owner) && pair.first != last_gateway &&
                           pair.second != last_gateway && start <= time && time < end;
      return is_lost ? std::nullopt : std::optional<Duration>(0s);
    };
  }

  const std::vector<NodeId> ranking =
      rank_gateways({kSatellite}, {kArchive, kArchive + 1, kArchive + 2, kArchive + 3}, {}).at(kSatellite);
  const NodeId owner = ranking[0];
  const NodeId standby = ranking[1];
  const NodeId third_gateway = ranking[2];
  const NodeId last_gateway = ranking[3];
  std::vector<std::tuple<Duration, NodeId, Action>> actions;
  std::vector<StatusPage> pages;
  Duration last_time{};  // Of the last inspection.
};

INSTANTIATE_TEST_SUITE_P(, SimulatedPartitionTest, testing::Values(LinkProtocol::kCompact),
                         [](const auto& test_info) { return std::string(to_string(test_info.param)); });

TEST(PullSnapshotTest, KeepsOnlyWhatIsPending) {
  const auto create_ticket = [](std::uint64_t number) {
    return IssuedTicket{.request = {.id = {1, number}}, .number = number};
  };
  DataSet data_set{.request = {.id = {2, 0}}};
  data_set.indices.add_range({0, 10});
  PullSnapshot snapshot;
  snapshot.add_records({{.tickets = {create_ticket(1), create_ticket(2)},
                         .last_requests = {{"a", {1, 1}}, {"b", {1, 2}}},
                         .data_sets = {data_set}}});
  snapshot.add_records(
      {{.outcomes = {{create_ticket(2).request}}, .data_set_ends = {{data_set.request.id, 4}}}});
  EXPECT_EQ(snapshot.last_ticket_number, 2);
  ASSERT_EQ(snapshot.records.size(), 2);
  EXPECT_THAT(snapshot.records.front().tickets, ElementsAre(testing::Field(&IssuedTicket::number, 1)));
  EXPECT_EQ(snapshot.records.back().last_requests.size(), 2);
  EXPECT_EQ(snapshot.records.back().data_sets.at(0).indices.count_bytes(), 6);
}

TEST_P(SimulatedPartitionTest, NewOwnerStartsFromTheSnapshotAndReadsTheHistoryAfterwards) {
  constexpr std::size_t kPullCount = 450;
  add_pass(kStation, 1s, 55s);
  add_pass(kStation, 70s, 100s);
  for (std::size_t index = 0; index < kPullCount; ++index) add_pull(2s + index * 110ms, third_gateway, 100);
  add_pull(57s, third_gateway);
  add_pull(68s, third_gateway);
  scenario.events = {{60s, EventAction::kWipe, owner, 1s}, {60s, EventAction::kWipe, standby, 1s}};
  expect_local_count(69s, owner, kPullCount + 2);
  bool has_snapshot = false;
  options.inspect_nodes = [&, run_actions = options.inspect_nodes](const SimulationContext& context,
                                                                   SimulatedNodes& nodes) {
    run_actions(context, nodes);
    if (context.get_time() != 59s) return;
    nodes.at(owner).get_store_disk().visit_files(
        Path(context.cluster.archive.store) / kPullSnapshotsKey,
        [&](const Path&, const SparseBytes&) { has_snapshot = true; });
  };
  expect_all_visible();
  EXPECT_TRUE(has_snapshot);
}

TEST_P(SimulatedPartitionTest, RequestWithAKeyWaitsWhileANewOwnerReadsTheHistory) {
  constexpr std::size_t kPullCount = 600;
  add_pass(kStation, 1s, 55s);
  for (std::size_t index = 0; index < kPullCount; ++index) add_pull(2s + index * 85ms, third_gateway, 100);
  scenario.events = {{60s, kKill, owner, 80s}, {60s, kKill, standby, 80s}};
  options.inspect_nodes = [&, run_actions = options.inspect_nodes](const SimulationContext& context,
                                                                   SimulatedNodes& nodes) {
    // A job then takes up to 3 s, which is less than kStoreTimeout.
    if (context.get_time() == 60s) nodes.at(third_gateway).set_maximum_store_delay(1500ms);
    run_actions(context, nodes);
  };
  simulation_case.must_drain = false;
  scenario.duration = 110s;
  scenario.drain = 0s;
  std::optional<Duration> wait_time;
  actions.emplace_back(63s, last_gateway, [&](Engine& engine) {
    engine.submit_pull(
        kSatellite, {.stream = "shards", .name = "keyed", .idempotency_key = "key"},
        [&](const TransferStatus&) { wait_time = last_time - 63s; },
        [](const Error& error) { ADD_FAILURE() << error.what(); });
  });
  run_fleet();
  EXPECT_GT(wait_time, 2 * kStoreTimeout);
}

TEST_P(SimulatedPartitionTest, OnlyTheOwnerAndItsStandbyHoldAPull) {
  add_pull(3s, last_gateway);
  add_pass(kStation, 10s, 12s);
  for (const Duration time : {5s, 15s}) {
    for (const NodeId gateway : ranking)
      expect_local_count(time, gateway, gateway == owner || gateway == standby);
    list_statuses(time, third_gateway);
  }
  expect_all_visible();
  EXPECT_EQ(pages.at(0).statuses.at(0).state, TransferState::kQueued);
  EXPECT_EQ(pages.at(1).statuses.at(0).state, TransferState::kVisible);
}

TEST_P(SimulatedPartitionTest, ListingPagesThroughTheOwnersTransfers) {
  constexpr std::size_t kPullCount = 2100;  // More than one reply has.
  simulation_case.overlaps_submissions = true;
  simulation_case.must_drain = false;
  for (std::size_t index = 0; index < kPullCount; ++index) add_pull(3s, last_gateway, 0);
  scenario.duration = 12s;
  scenario.drain = 0s;
  list_statuses(8s, third_gateway);
  list_statuses(9s, third_gateway, {.limit = 10});
  list_statuses(10s, third_gateway, {.states = {TransferState::kVisible}});
  run_fleet();
  EXPECT_EQ(pages.at(0).statuses.size(), kPullCount);
  EXPECT_FALSE(pages.at(0).is_truncated);
  EXPECT_EQ(pages.at(1).statuses, std::vector(pages[0].statuses.end() - 10, pages[0].statuses.end()));
  EXPECT_TRUE(pages.at(1).is_truncated);
  EXPECT_TRUE(pages.at(2).statuses.empty());
}

TEST_P(SimulatedPartitionTest, QueryThatMeetsAPausedOwnerIsAnsweredByTheStandby) {
  add_pull(3s, last_gateway);
  add_pass(kStation, 20s, 22s);
  scenario.events = {{5s, kPause, owner, 10s}};
  list_statuses(6s, last_gateway);
  list_statuses(19s, last_gateway);
  expect_all_visible();
  EXPECT_EQ(pages.at(0).statuses.size(), 1);
  EXPECT_EQ(
      pages.at(0).warning,
      fmt::format("archive-{} is unreachable, and may know newer transfers or states", owner - kArchive + 1));
  EXPECT_EQ(pages.at(1).warning, "");
}

// The station and the standby hear each other, but not the owner. last_gateway hears both gateways.
TEST_P(SimulatedPartitionTest, ListingWarnsWhileTwoGatewaysTakeThemselvesForTheOwner) {
  add_push(10 * kBytesPerSecond, 4s);
  add_pass(kStation, 6s, 8s);
  add_pass(kStation, 25s, 40s);
  isolate_owner(3s, 15s);
  for (const Duration time : {5s, 10s, 22s}) list_statuses(time, last_gateway);
  list_statuses(23s, last_gateway, {.node_name = "sat"});
  std::string overview_warning;
  actions.emplace_back(10s, last_gateway, [&](Engine& engine) {
    engine.get_fleet_reader().collect_overview(
        {}, [&](const RpcResult<FleetOverview>& result) { overview_warning = result.reply.warning; });
  });
  expect_all_visible();
  EXPECT_EQ(pages.at(0).warning, "");
  EXPECT_TRUE(pages.at(1).statuses.empty());
  EXPECT_THAT(pages.at(1).warning, HasSubstr("lacks newer transfers or states of sat"));
  EXPECT_EQ(overview_warning, pages.at(1).warning);
  for (const StatusPage& page : std::span(pages).subspan(2)) {
    EXPECT_EQ(page.statuses.size(), 1);
    EXPECT_EQ(page.warning, "");
  }
}

TEST_P(SimulatedPartitionTest, PullThatTheStandbyHasFinishedIsNotListedAsPendingWithoutAWarning) {
  add_pull(1s, owner);
  add_pass(kStation, 6s, 8s);
  isolate_owner(3s, 15s);
  for (const Duration time : {2s, 7s, 8s}) list_statuses(time, last_gateway);
  std::optional<TransferState> found_state;
  // The first lookup leaves the pull's node in the requester's cache, so the second asks fewer gateways.
  for (const Duration time : {5s, 7s}) {
    actions.emplace_back(time, last_gateway, [&](Engine& engine) {
      const TransferId id = pages.at(0).statuses.at(0).id;
      engine.get_fleet_reader().find_transfers({.ids = {id}},
                                               [&, id](const RpcResult<TransferSearch>& result) {
                                                 found_state = result.reply.transfers.at(id).status.state;
                                               });
    });
  }
  expect_all_visible();
  EXPECT_EQ(found_state, TransferState::kVisible);
  EXPECT_EQ(pages.at(1).statuses.at(0).state, TransferState::kQueued);
  EXPECT_THAT(pages.at(1).warning, HasSubstr("lacks newer transfers or states of sat"));
  EXPECT_EQ(pages.at(2).statuses.at(0).state, TransferState::kVisible);
  EXPECT_EQ(pages.at(2).warning, "");
}

TEST_P(SimulatedPartitionTest, BytesThatAreOnlyInOrbitHaveOneCopyAfterAGatewayRestart) {
  add_push(10 * kBytesPerSecond);
  add_pass(kStation, 3s, 6s);
  add_pass(kStation, 25s, 40s);
  scenario.events = {{12s, kKill, owner, 1s}};
  std::vector<std::uint64_t> totals;
  for (const Duration time : {11s, 20s}) {
    actions.emplace_back(time, last_gateway, [&](Engine& engine) {
      engine.get_fleet_reader().collect_overview({}, [&](const RpcResult<FleetOverview>& result) {
        totals.push_back(result.reply.transfers.pending.single_copy_bytes);
      });
    });
  }
  expect_all_visible();
  EXPECT_GT(totals.at(0), 6 * kBytesPerSecond);
  EXPECT_NEAR(totals.at(1), totals.at(0), 0.5 * kBytesPerSecond);
}

// A gateway can learn an outcome before an owner that has restarted or has just taken over.
TEST_P(SimulatedPartitionTest, ListingKeepsAnOutcomeThatTheOwnerHasYetToRead) {
  add_pull(3s, last_gateway);
  simulation_case.must_drain = false;
  scenario.duration = 8s;
  scenario.drain = 0s;
  list_statuses(5s, third_gateway);
  actions.emplace_back(6s, third_gateway, [this](Engine& engine) {
    TransferStatus status = pages.at(0).statuses.at(0);
    status.state = TransferState::kAbandoned;
    status.final_time = get_creation_time(status.id);
    engine.get_catalog().set_status(status);
  });
  list_statuses(7s, third_gateway);
  run_simulation(simulation_case, options);  // The checker would reject the outcome, which has no request.
  EXPECT_EQ(pages.at(0).statuses.at(0).state, TransferState::kQueued);
  EXPECT_EQ(pages.at(1).statuses.at(0).state, TransferState::kAbandoned);
}

// The owner stops before the request, during its append or before its reply. It may wake with the request.
TEST_P(SimulatedPartitionTest, RequestWithoutAKeyIsLoggedOnceIfTheOwnerStops) {
  add_pass(kStation, 20s, 22s);
  simulation_case.must_drain = false;
  simulation_case.maximum_work_delay = 10ms;
  for (const EventAction fault : {kKill, kPause}) {
    for (Duration delay = -10ms; delay <= 50ms; delay += 10ms) {
      std::vector<TransferId> ids;
      scenario.events = {{5s + delay, fault, owner, 8s}};
      actions = {{5s, last_gateway, [&](Engine& engine) {
                    for (const char* name : {"first", "second"}) {
                      engine.submit_pull(
                          kSatellite, {.stream = "shards", .name = name},
                          [&](const TransferStatus& status) { ids.push_back(status.id); },
                          [](const Error& error) { ADD_FAILURE() << error.what(); });
                    }
                  }}};
      list_statuses(18s, third_gateway);
      scenario.duration = 19s;
      scenario.drain = 0s;
      run_fleet();
      ASSERT_EQ(pages.back().statuses.size(), 2);
      EXPECT_THAT(ids, ElementsAre(pages.back().statuses[0].id, pages.back().statuses[1].id));
    }
  }
}

TEST_P(SimulatedPartitionTest, ThirdGatewayServesPullsWhileBothFollowersAreDownAndThenUnloadsThem) {
  add_pull(3s, last_gateway);
  add_pull(20s, last_gateway);
  add_pass(kStation, 12s, 14s);
  add_pass(kStation, 70s, 72s);
  scenario.events = {{5s, kKill, owner, 25s}, {5s, kKill, standby, 25s}};
  expect_local_count(25s, third_gateway, 2);
  expect_local_count(65s, third_gateway, 1);  // The outcome stays.
  expect_local_count(65s, last_gateway, 0);
  const Report report = run_fleet();
  EXPECT_LT(report.rows[0].visible_time.value(), 14s);
  EXPECT_THAT(report.rows[1].path, HasSubstr("/00000002/"));
}

TEST_P(SimulatedPartitionTest, AnyGatewayTakesCommandsForATransferThatItLacks) {
  add_pull(3s, owner);
  add_push(20 * kBytesPerSecond);
  add_pass(kStation, 5s, 7s);
  add_pass(kStation, 20s, 25s);
  scenario.events = {{4s, kAbandon, last_gateway}, {10s, kAbandon, third_gateway}};
  scenario.events[1].transfer_index = 1;
  for (const RowOutcome& row : run_fleet().rows) EXPECT_EQ(row.state, RowState::kAbandoned);
}

TEST_P(SimulatedPartitionTest, BusyGatewayUpdatesFewWitnessesAndItsRollbackIsNoticed) {
  constexpr std::size_t kIdleStationCount = 60;
  const NodeId first_idle_station = scenario.nodes.size() + 1;
  for (std::size_t index = 0; index < kIdleStationCount; ++index)
    scenario.nodes.push_back({fmt::format("idle-{}", index), Role::kStation});
  add_push(25 * kBytesPerSecond);
  add_pass(kStation, 1s, 35s);
  scenario.events = {{22s, kRollback, owner, 1s, 19s}};
  std::size_t packet_count = 0;
  simulation_case.packet_filter = [&](NodePair pair, Duration time, std::size_t) {
    packet_count += pair.first == owner && pair.second >= first_idle_station && 10s <= time && time < 20s;
    return std::optional<Duration>(0s);
  };
  actions.emplace_back(28s, owner, [](Engine& engine) {
    EXPECT_THAT(engine.get_snapshot().nodes.front().problems,
                testing::Contains(testing::Field(&ProblemGroup::kind, "disk_rolled_back")));
  });
  expect_all_visible();
  EXPECT_LT(packet_count, 15 * kIdleStationCount);  // A report to each in every second makes it 30 each.
}

TEST_P(SimulatedPartitionTest, RefusalSurvivesTheDisksOfAllGateways) {
  add_push(100 * kBytesPerSecond);
  scenario.nodes[kSatellite - 1].storage_bytes = 10 * kBytesPerSecond;
  add_pass(kStation, 3s, 6s);
  for (const NodeId gateway : ranking) scenario.events.push_back({10s, kWipe, gateway, 1s});
  scenario.duration = 20s;
  list_statuses(18s, last_gateway);
  run_fleet();
  EXPECT_EQ(pages.at(0).statuses.at(0).state, TransferState::kRefused);
}

TEST_P(SimulatedPartitionTest, EventsOfOtherGatewaysAreImportedOnce) {
  add_pull(1s);
  add_pass(kStation, 3s, 6s);
  scenario.duration = 20s;
  scenario.events = {{12s, kWipe, owner, 1s}};
  for (const Duration time : {10s, 16s, 17s})
    actions.emplace_back(time, last_gateway, [](Engine& engine) { engine.import_pull_events([](bool) {}); });
  expect_local_count(9s, last_gateway, 0);
  actions.emplace_back(19s, last_gateway, [](Engine& engine) {
    EXPECT_EQ(engine.get_catalog().wait_for_events(0, 10, 0s).size(), 1);
  });
  expect_all_visible();
}

}  // namespace
}  // namespace obt
