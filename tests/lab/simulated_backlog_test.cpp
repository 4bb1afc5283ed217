// The cost and the statuses of transfers that wait.
#include "lab/simulated_fleet.h"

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
