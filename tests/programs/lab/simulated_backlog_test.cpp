// The cost and the statuses of transfers that wait.
#include "programs/lab/simulated_fleet.h"

namespace obt {
namespace {

using SimulatedBacklogTest = SimulatedFleet;
OBT_TEST_BOTH_PROTOCOLS(SimulatedBacklogTest);

TEST_P(SimulatedBacklogTest, AuditsOfIdlePushesTakeLittleUplink) {
  add_pass(kStation, 1s, 121s);
  scenario.events.push_back({0s, EventAction::kKill, kArchive, 115s});
  for (int index = 0; index < 300; ++index) add_push(1000);
  for (Duration time = 0s; time < 115s; time += 1s) add_push(1000, time);
  EXPECT_LT(expect_all_visible().feedback_fraction.value(), 0.012);
}

TEST_P(SimulatedBacklogTest, AbandonmentBetweenPassesReachesAPushDeepInTheQueue) {
  constexpr std::size_t kAbandonedIndex = 150;
  for (int index = 0; index < 200; ++index) add_push(100'000);
  for (const Duration start : {1s, 10s}) add_pass(kStation, start, start + 4s);
  add_pass(kStation, 20s, 50s);
  scenario.events.push_back(
      {.time = 8s, .action = EventAction::kAbandon, .target = kArchive, .transfer_index = kAbandonedIndex});
  std::size_t abandoned_count = 0;
  options.inspect_nodes = [&](const SimulationContext& context, const SimulatedNodes& nodes) {
    if (context.get_time() != 18s) return;
    const Catalog& catalog = nodes.at(kSatellite).get_engine().get_catalog();
    abandoned_count = catalog.list_statuses({.states = {TransferState::kAbandoned}}).statuses.size();
  };
  EXPECT_EQ(run_fleet().rows[kAbandonedIndex].state, RowState::kAbandoned);
  EXPECT_EQ(abandoned_count, 1);
}

// The push is sent blind, so the archive decides. Its only final notice finds no contact.
TEST_P(SimulatedBacklogTest, AbandonmentInOrbitEndsBehindOlderPendingPulls) {
  scenario.nodes.front().storage_bytes = 400'000;
  scenario.transfers.assign(6, {0s, kSatellite, Direction::kPull, "shards", 200'000});
  add_push(20'000, 11s);
  for (const Duration start : {1s, 10s, 20s, 35s}) add_pass(kStation, start, start + 5s);
  scenario.contacts.erase(scenario.contacts.begin() + 1);
  scenario.events = {
      {.time = 17s, .action = EventAction::kAbandon, .target = kSatellite, .transfer_index = 6},
      {18s, EventAction::kKill, kArchive, 10s}};
  std::vector<std::size_t> abandoned_counts;
  options.inspect_nodes = [&](const SimulationContext& context, const SimulatedNodes& nodes) {
    if (context.get_time() != 34s && context.get_time() != 40s) return;
    const Catalog& catalog = nodes.at(kSatellite).get_engine().get_catalog();
    abandoned_counts.push_back(
        catalog.list_statuses({.states = {TransferState::kAbandoned}}).statuses.size());
  };
  run_fleet();
  EXPECT_THAT(abandoned_counts, testing::ElementsAre(0, 1));
}

TEST_P(SimulatedBacklogTest, AuditsOfUnsentPushesTakeLittleOfASlowUplink) {
  add_push(25 * kBytesPerSecond);
  for (int index = 0; index < 2000; ++index) add_push(1000);
  for (const Duration start : {1s, 20s}) add_pass(kStation, start, start + 10s);
  constexpr BitRate kUplinkRate{200'000};
  for (std::vector<ScenarioContact>* rows : {&scenario.plan, &scenario.contacts})
    rows->back().uplink = kUplinkRate;
  std::uint64_t uplink_bytes = 0;
  simulation_case.packet_filter = [&](NodePair pair, Duration time, std::size_t size_bytes) {
    if (pair == NodePair(kStation, kSatellite) && time >= 20s) uplink_bytes += size_bytes;
    return std::optional<Duration>(0s);
  };
  run_fleet();
  // Signals and reports take up to 90 kB. An audit of every push would add 60 kB.
  EXPECT_LT(uplink_bytes, 105'000);
}

TEST_P(SimulatedBacklogTest, LongQueueWithDistantDeadlinesSharesTheBackhaul) {
  constexpr NodeId kOtherSatellite = kArchive + 1;
  scenario.nodes.push_back({"sat-2", Role::kOrbital});
  scenario.nodes[kStation - 1].backhaul = BitRate::from_mbps(1);
  add_pass(kStation, 1s, 12s);
  for (std::vector<ScenarioContact>* rows : {&scenario.plan, &scenario.contacts})
    rows->emplace_back(ScenarioContact(rows->front())).node = kOtherSatellite;
  scenario.transfers.assign(600, {0s, kSatellite, Direction::kPush, "stream", 10'000, 2h});
  scenario.transfers.push_back({8s, kOtherSatellite, Direction::kPush, "stream", 1000});
  const Report report = run_fleet();
  EXPECT_EQ(report.rows.back().state, RowState::kVisible);
  EXPECT_NE(report.rows[599].state, RowState::kVisible);
}

TEST_P(SimulatedBacklogTest, PullsBehindFullInboxNameStorageAsTheirReason) {
  scenario.nodes.front().storage_bytes = 400'000;
  add_pass(kStation, 1s, 10s);
  scenario.transfers.assign(5, {0s, kSatellite, Direction::kPull, "shards", 200'000});
  const Report report = run_fleet();
  EXPECT_EQ(report.rows.front().state, RowState::kVisible);
  for (const RowOutcome& row : std::span(report.rows).subspan(1))
    EXPECT_THAT(row.reason, testing::StartsWith("waiting for storage"));
}

TEST_P(SimulatedBacklogTest, StationWithoutUpcomingContactPrefetchesLittle) {
  add_pass(kStation, 1s, 3s);
  add_pass(kOtherStation, 10s, 60s);
  scenario.transfers.push_back({0s, kSatellite, Direction::kPull, "shards", 8'000'000});
  std::uint64_t peak_bytes = 0;
  options.inspect_nodes = [&](const SimulationContext&, const SimulatedNodes& nodes) {
    peak_bytes =
        std::max(peak_bytes, nodes.at(kStation).get_engine().get_snapshot().nodes.front().used_bytes);
  };
  expect_all_visible();
  EXPECT_LT(peak_bytes, 2'000'000);
}

TEST_P(SimulatedBacklogTest, RefusalWithEtaBeforeDeadlineNamesTheMargin) {
  add_pass(kStation, 1s, 9s);
  add_push(7 * kBytesPerSecond);
  scenario.transfers.back().deadline = 10s;
  scenario.transfers.back().if_infeasible = InfeasiblePolicy::kRefuse;
  EXPECT_THAT(run_fleet().rows.front().reason, testing::HasSubstr("admission needs a margin"));
}

TEST_P(SimulatedBacklogTest, GatewayReportsItsStorageAfterHandingOverATransfer) {
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  add_push(3 * kBytesPerSecond);
  add_pass(kStation, 1s, 3s);
  add_pass(kStation, 20s, 25s);
  std::uint64_t used_bytes = 0;
  options.inspect_nodes = [&](const SimulationContext& context, const SimulatedNodes& nodes) {
    if (context.get_time() < 29s) return;
    for (const NodeId gateway : {kArchive, kArchive + 1}) {
      for (const NodeSummary& summary : nodes.at(gateway).get_engine().get_snapshot().nodes)
        used_bytes += summary.node >= kArchive ? summary.used_bytes : 0;
    }
  };
  for (const NodeId gateway : {kArchive, kArchive + 1}) {
    scenario.events = {{0s, EventAction::kKill, gateway, 10s}};
    expect_all_visible();
  }
  EXPECT_EQ(used_bytes, 0);
}

}  // namespace
}  // namespace obt
