// Transfers through other orbital nodes. kSatellite has the passes, unless a test says otherwise.
#include "programs/lab/scenario_file.h"
#include "programs/lab/simulated_fleet.h"

namespace obt {
namespace {

using enum EventAction;
using testing::EndsWith;
using testing::HasSubstr;

struct SimulatedCrosslinkTest : SimulatedFleet {
  void add_crosslink(NodeId node, NodeId peer, double mbps = 16) {
    ScenarioCrosslink crosslink{node, peer, 0s, 1h, BitRate::from_mbps(mbps)};
    scenario.crosslink_plan.push_back(crosslink);
    crosslink.loss_fraction = 0.005;
    crosslink.delay = 12ms;
    scenario.crosslinks.push_back(crosslink);
  }

  // Adds hop_count orbital nodes in a chain from kSatellite. The result is indexed by the distance from it.
  std::vector<NodeId> add_chain(int hop_count, double mbps = 16) {
    std::vector<NodeId> chain{kSatellite};
    while (std::ssize(chain) <= hop_count) {
      scenario.nodes.push_back({fmt::format("sat-{}", scenario.nodes.size() + 1), Role::kOrbital});
      add_crosslink(chain.back(), scenario.nodes.size(), mbps);
      chain.push_back(scenario.nodes.size());
    }
    return chain;
  }

  // Its size is `duration` of the downlink.
  ScenarioTransfer& add_transfer(NodeId node, Duration duration, Duration time = 0s,
                                 Direction direction = Direction::kPush) {
    return scenario.transfers.emplace_back(ScenarioTransfer{
        time, node, direction, "stream", compute_capacity_bytes({8 * kBytesPerSecond}, duration)});
  }

  static Duration get_visible_time(const Report& report, std::size_t row_index) {
    return report.rows.at(row_index).visible_time.value_or(kUnlimitedDuration);
  }
};
OBT_TEST_BOTH_PROTOCOLS(SimulatedCrosslinkTest);

struct CompactCrosslinkTest : SimulatedCrosslinkTest {};
INSTANTIATE_TEST_SUITE_P(, CompactCrosslinkTest, testing::Values(LinkProtocol::kCompact),
                         [](const auto& test_info) { return std::string(to_string(test_info.param)); });

TEST_P(SimulatedCrosslinkTest, PushesAndPullsCrossPlannedAndUnplannedRelays) {
  const NodeId source = add_chain(3).back();
  scenario.crosslink_plan.erase(scenario.crosslink_plan.begin() + 1);
  add_pass(kStation, 1s, 8s);
  add_transfer(source, 2s);
  add_transfer(source, 500ms, 0s, Direction::kPull);
  options.inspect_nodes = [&](const SimulationContext& context, SimulatedNodes& nodes) {
    if (context.get_time() != 2s) return;
    EXPECT_EQ(nodes.at(source)
                  .get_engine()
                  .get_catalog()
                  .find_status(context.observation.transfers[0].reply->id)
                  ->reason.text,
              "sending to gs-1 in the pass of sat, 3 hops away through sat-6");
    const std::vector<RouteStatus> routes = nodes.at(source).get_engine().get_snapshot().relay.routes;
    ASSERT_EQ(routes.size(), 1U);
    EXPECT_THAT(routes[0].hops, testing::ElementsAre(source - 1, source - 2, kSatellite));
  };
  EXPECT_EQ(expect_all_visible().duplicate_fraction, 0);
}

TEST_P(CompactCrosslinkTest, IdleNodePollsForPullsThatTheGroundOrders) {
  const NodeId node = add_chain(2).back();
  add_pass(kStation, 1s, 30s);
  add_transfer(node, 100ms, 8s, Direction::kPull).ordered_by = kArchive;
  expect_all_visible();
}

TEST_P(CompactCrosslinkTest, RoutesEndAfter24Hops) {
  const std::vector<NodeId> chain = add_chain(25);
  add_pass(kStation, 1s, 8s);
  add_transfer(chain[24], 1s);
  add_transfer(chain[25], 1s);
  const Report report = run_fleet();
  EXPECT_EQ(report.rows[0].state, RowState::kVisible);
  EXPECT_EQ(report.rows[1].state, RowState::kPending);
}

TEST_P(CompactCrosslinkTest, SourcesUseThePassOneAfterAnotherByAge) {
  const std::vector<NodeId> chain = add_chain(6);
  add_pass(kStation, 1s, 30s);
  scenario.events = {{.action = kClockSkew, .target = chain[3], .clock_offset = -1h}};
  for (const int distance : {6, 2, 0, 3, 5})
    add_transfer(chain[distance], 5s, 100ms * std::ssize(scenario.transfers) + 1ms);
  const Report report = run_fleet();
  for (int index = 0; index < 5; ++index)
    EXPECT_LT(get_visible_time(report, index), 2500ms + (index + 1) * 5250ms) << index;
  EXPECT_GT(*report.metrics.downlink.get_efficiency(), 0.93);
}

TEST_P(CompactCrosslinkTest, PriorityAndDeadlineOvertakeAnotherNodesOlderFile) {
  const std::vector<NodeId> chain = add_chain(3);
  add_pass(kStation, 1s, 20s);
  add_transfer(kSatellite, 10s);
  add_transfer(chain[2], 2s, 3s).deadline = 9s;
  add_transfer(chain[3], 2s, 3s).priority = 1;
  const Report report = run_fleet();
  EXPECT_LT(get_visible_time(report, 2), 6500ms);
  EXPECT_LT(get_visible_time(report, 1), 9s);
  EXPECT_EQ(report.metrics.admitted_deadline_count, 0U);  // Other sources could have taken that capacity.
}

TEST_P(CompactCrosslinkTest, NoSourceTakesThePassFromItsHoldersAdmittedDeadline) {
  add_transfer(add_chain(1).back(), 10s).priority = 9;
  add_pass(kStation, 1s, 20s);
  add_transfer(kSatellite, 3s, 2s).deadline = 9s;
  const Metrics metrics = expect_all_visible();
  EXPECT_EQ(metrics.admitted_deadline_count, 1U);
  EXPECT_EQ(metrics.missed_admitted_deadline_count, 0U);
}

TEST_P(CompactCrosslinkTest, BriefDropOfTheRateDoesNotCostAnAdmittedDeadlineItsPrecedence) {
  add_transfer(add_chain(1).back(), 20s).priority = 9;
  add_pass(kStation, 1s, 20s);
  scenario.contacts.resize(3, scenario.contacts[0]);
  scenario.contacts[0].end = scenario.contacts[1].start = 3s;
  scenario.contacts[1].end = scenario.contacts[2].start = 4500ms;
  scenario.contacts[1].downlink = BitRate::from_mbps(2);
  add_transfer(kSatellite, 3s, 2s).deadline = 9s;
  const Metrics metrics = run_fleet().metrics;
  EXPECT_EQ(metrics.admitted_deadline_count, 1U);
  EXPECT_EQ(metrics.missed_admitted_deadline_count, 0U);
}

TEST_P(CompactCrosslinkTest, EtaCountsRelayedPassesOfALoadedPlan) {
  const NodeId source = add_chain(3, /*mbps=*/4).back();
  add_pass(kStation, 1s, 5s);
  add_pass(kOtherStation, 30s, 40s);
  add_pass(kStation, 50s, 60s);
  scenario.replacement_plans["next"] = scenario.plan;
  scenario.plan.resize(1);
  scenario.events = {{.time = 500ms, .action = kLoadPlan, .target = kArchive, .plan_file = "next"}};
  add_transfer(source, 7s, 20s);
  add_transfer(source, 3s, 20s, Direction::kPull).size_bytes = 3'000'000;
  std::vector<Duration> etas;
  options.inspect_nodes = [&](const SimulationContext& context, SimulatedNodes& nodes) {
    for (const std::size_t index : {0, 1}) {
      if (context.get_time() != (index == 0 ? 25s : 45s)) continue;
      const TransferId id = context.observation.transfers[index].reply->id;
      etas.push_back(nodes.at(source).get_engine().get_catalog().find_status(id)->eta.value() -
                     kSimulationEpoch);
    }
  };
  const Report report = run_fleet();
  for (const std::size_t index : {0, 1})
    EXPECT_NEAR(to_seconds(etas.at(index)), to_seconds(get_visible_time(report, index)), 2) << index;
}

TEST_P(CompactCrosslinkTest, EtaStopsCountingOnADeadCrosslink) {
  const NodeId source = add_chain(1).back();
  scenario.crosslinks.clear();
  for (Duration start = 1s; start < 100s; start += 2s) add_pass(kStation, start, start + 1500ms);
  add_pass(kOtherStation, 105s, 115s);
  scenario.plan.back().node = scenario.contacts.back().node = source;
  add_transfer(source, 4s);
  std::map<Duration, Duration> etas;
  options.inspect_nodes = [&](const SimulationContext& context, SimulatedNodes& nodes) {
    if (context.get_time() != 1s && context.get_time() != 70s) return;
    const TransferId id = context.observation.transfers[0].reply->id;
    etas[context.get_time()] =
        nodes.at(source).get_engine().get_catalog().find_status(id)->eta.value() - kSimulationEpoch;
  };
  const Duration visible_time = get_visible_time(run_fleet(), 0);
  EXPECT_LT(etas.at(1s), 10s);
  EXPECT_NEAR(to_seconds(etas.at(70s)), to_seconds(visible_time), 1.5);
}

struct SharedUplinkTest : SimulatedCrosslinkTest {
  // A neighbor's older pull could fill the whole pass.
  SharedUplinkTest() {
    add_pass(kStation, 1s, 30s);
    for (ScenarioContact* pass : {&scenario.plan[0], &scenario.contacts[0]})
      pass->uplink = BitRate::from_mbps(8);
    add_transfer(add_chain(1).back(), 35s, 0s, Direction::kPull);
  }
};
OBT_TEST_BOTH_PROTOCOLS(SharedUplinkTest);

TEST_P(SharedUplinkTest, HoldersPullMeetsItsAdmittedDeadline) {
  add_transfer(kSatellite, 3s, 4s, Direction::kPull).deadline = 10s;
  EXPECT_LT(get_visible_time(run_fleet(), 1), 8500ms);
}

TEST_P(SharedUplinkTest, AnotherSourcesTrafficDoesNotLowerTheCapacityForAdmission) {
  add_transfer(kSatellite, 35s, 500ms, Direction::kPull).stream = "other";
  ScenarioTransfer& pull = add_transfer(kSatellite, 3s, 10s, Direction::kPull);
  pull.deadline = 17s;
  pull.if_infeasible = InfeasiblePolicy::kRefuse;
  EXPECT_LT(get_visible_time(run_fleet(), 2), 17s);
}

TEST_P(CompactCrosslinkTest, SecondSourceFillsWhatASlowCrosslinkLeaves) {
  add_transfer(add_chain(2, /*mbps=*/4).back(), 10s);
  add_transfer(add_chain(2).back(), 20s, 100ms);
  add_pass(kStation, 1s, 21s);
  for (const bool is_planned : {true, false}) {
    if (!is_planned)
      scenario.crosslink_plan[0].rate = scenario.crosslink_plan[1].rate = BitRate::from_mbps(16);
    EXPECT_GT(*run_fleet().metrics.downlink.get_efficiency(), is_planned ? 0.9 : 0.85) << is_planned;
  }
}

TEST_P(CompactCrosslinkTest, SourcesFillAPassThatIsOffItsPlannedRate) {
  const std::vector<NodeId> chain = add_chain(3, /*mbps=*/40);
  add_pass(kStation, 1s, 41s);
  add_transfer(chain[3], 12s);
  add_transfer(chain[2], 80s, 100ms);
  for (const double mbps : {4, 16}) {
    scenario.contacts[0].downlink = BitRate::from_mbps(mbps);
    const Report report = run_fleet();
    EXPECT_GT(*report.metrics.downlink.get_efficiency(), 0.9) << mbps;
    EXPECT_LT(to_seconds(get_visible_time(report, 0)), 3.5 + 12 * 8 / mbps / 0.9) << mbps;
  }
}

TEST_P(CompactCrosslinkTest, OverflowOfASlowPassDoesNotFillItWithRepairSymbols) {
  const std::vector<NodeId> chain = add_chain(4, /*mbps=*/50);
  add_pass(kStation, 1s, 30s);
  scenario.plan[0].downlink = BitRate::from_mbps(32);
  scenario.contacts[0].loss_fraction = 0.04;
  for (int index = 0; index < 10; ++index) add_transfer(chain[1 + index % 4], 1s, 10ms * index);
  EXPECT_GT(*expect_all_visible().downlink.get_efficiency(), 0.84);
}

TEST_P(CompactCrosslinkTest, NewPushClaimsARelayedPassAtOnce) {
  const NodeId source = add_chain(1).back();
  add_pass(kStation, 1s, 8s);
  add_transfer(source, 100ms, 5s);
  EXPECT_LT(get_visible_time(run_fleet(), 0) - 5s, 250ms);
}

TEST_P(CompactCrosslinkTest, FastCrosslinksMakeUpForTheirLoss) {
  add_transfer(add_chain(6).back(), 40s);
  for (ScenarioCrosslink& crosslink : scenario.crosslinks) crosslink.loss_fraction = 0.05;
  add_pass(kStation, 1s, 31s);
  EXPECT_GT(*run_fleet().metrics.downlink.get_efficiency(), 0.88);
}

TEST_P(CompactCrosslinkTest, SourceUsesPassesInBothDirectionsOfARing) {
  const std::vector<NodeId> chain = add_chain(4, /*mbps=*/9);
  add_pass(kStation, 1s, 20s);
  add_pass(kOtherStation, 1s, 20s);
  scenario.plan[1].node = scenario.contacts[1].node = chain[4];
  add_transfer(chain[2], 16s);
  EXPECT_LT(expect_all_visible().push_latency->maximum, 10500ms);
}

TEST_P(SimulatedCrosslinkTest, SourceUsesBothDirectionsOfARingToOnePass) {
  const std::vector<NodeId> chain = add_chain(4, /*mbps=*/4);
  add_crosslink(chain.back(), kSatellite, /*mbps=*/4);
  add_pass(kStation, 1s, 30s);
  add_transfer(chain[2], 10s);
  const Metrics metrics = expect_all_visible();
  EXPECT_LT(metrics.push_latency->maximum, 14s);  // One direction takes over 21 s.
  EXPECT_LT(metrics.duplicate_fraction, 0.01);
}

TEST_P(CompactCrosslinkTest, SourceUsesItsOwnAndAnotherAntennaOfOneStation) {
  const NodeId source = add_chain(1).back();
  add_pass(kStation, 1s, 30s);
  add_pass(kStation, 1s, 30s);
  scenario.plan[1].node = scenario.contacts[1].node = source;
  for (ScenarioContact* pass :
       {&scenario.plan[0], &scenario.plan[1], &scenario.contacts[0], &scenario.contacts[1]})
    pass->uplink = BitRate::from_mbps(8);
  for (const Direction direction : {Direction::kPush, Direction::kPull}) {
    scenario.transfers.clear();
    add_transfer(source, 12s, 0s, direction);
    EXPECT_LT(get_visible_time(run_fleet(), 0), 8500ms) << to_string(direction);
  }
}

// The source has a pass of its own over the same station, and sends about half of its file in each.
TEST_P(CompactCrosslinkTest, PassHistoryCountsEachByteInThePassThatCarriedIt) {
  const NodeId source = add_chain(1).back();
  add_pass(kStation, 1s, 8s);
  add_pass(kStation, 1s, 8s);
  scenario.plan[1].node = scenario.contacts[1].node = source;
  const double size_bytes = add_transfer(source, 8s).size_bytes;
  add_transfer(source, 1s, 11s);  // It keeps the run going.
  int pass_count = 0;
  options.inspect_nodes = [&](const SimulationContext& context, SimulatedNodes& nodes) {
    if (context.get_time() != 10s) return;
    for (const NodeId node : {kSatellite, source, kStation, kArchive}) {
      for (const PassRecord& pass : nodes.at(node).get_engine().get_pass_history().list_passes({})) {
        ++pass_count;
        EXPECT_NEAR(pass.downlink_bytes / size_bytes, 0.5, 0.08) << node << " " << pass.node;
        ASSERT_EQ(pass.relayed_bytes.size(), pass.node == kSatellite ? 1U : 0U) << node;
        if (pass.node == kSatellite) {
          EXPECT_EQ(pass.relayed_bytes.at(source).downlink, pass.downlink_bytes);
        }
      }
    }
  };
  run_fleet();
  EXPECT_EQ(pass_count, 6);
}

// Each source could have a pass of its own, but the crosslinks carry only one.
TEST_P(CompactCrosslinkTest, PriorityHoldsOnASharedCrosslink) {
  const std::vector<NodeId> chain = add_chain(3, /*mbps=*/8);
  add_pass(kStation, 1s, 30s);
  add_pass(kOtherStation, 1s, 30s);
  add_transfer(chain[2], 8s);
  add_transfer(chain[3], 4s, 3s).priority = 1;
  for (const bool is_planned : {true, false}) {
    if (!is_planned) scenario.crosslink_plan.clear();
    EXPECT_LT(get_visible_time(run_fleet(), 1), 9s) << is_planned;  // An equal share takes over 11 s.
  }
}

TEST_P(CompactCrosslinkTest, HolderWithAPartOfItsPassAdmitsAFeasibleDeadline) {
  add_transfer(add_chain(1, /*mbps=*/6).back(), 20s);
  add_pass(kStation, 1s, 30s);
  add_transfer(kSatellite, 20s, 500ms).stream = "other";
  ScenarioTransfer& push = add_transfer(kSatellite, 3s, 6s);
  push.deadline = 12s;
  push.if_infeasible = InfeasiblePolicy::kRefuse;
  EXPECT_LT(get_visible_time(run_fleet(), 2), 12s);
}

TEST_P(CompactCrosslinkTest, DeadRelayCostsASecondGivenAnotherRoute) {
  const std::vector<NodeId> chain = add_chain(7);
  add_crosslink(chain.back(), kSatellite);
  add_pass(kStation, 1s, 20s);
  add_transfer(chain[3], 8s);
  const Duration undisturbed_latency = expect_all_visible().push_latency->maximum;
  for (const EventAction action : {kKill, kPause}) {
    scenario.events = {{4s, action, chain[2], 15s}};
    const Metrics metrics = expect_all_visible();
    EXPECT_LT(metrics.push_latency->maximum, undisturbed_latency + 1s) << to_string(action);
    EXPECT_LT(metrics.downlink.duplicate_bytes, kBytesPerSecond / 4) << to_string(action);
  }
}

TEST_P(CompactCrosslinkTest, DeadCrosslinkIsAProblemAndCostsNoTime) {
  add_pass(kStation, 12s, 20s);
  add_transfer(kSatellite, 4s);
  const Duration latency_without_crosslinks = expect_all_visible().push_latency->maximum;
  add_chain(1);
  scenario.crosslinks[0].start = 18s;
  options.inspect_nodes = [](const SimulationContext& context, SimulatedNodes& nodes) {
    EXPECT_EQ(nodes.at(kSatellite).lists_problem("crosslink_down", "sat-5"),
              context.get_time() > 10500ms && context.get_time() <= 18s)
        << to_seconds(context.get_time());
  };
  EXPECT_LT(expect_all_visible().push_latency->maximum, latency_without_crosslinks + 50ms);
}

// The node has an open contact in which another source has the grant.
TEST_P(CompactCrosslinkTest, WaitingSourceStillUsesItsOwnPassWithoutUplink) {
  const NodeId source = add_chain(1).back();
  add_pass(kStation, 1s, 12s);
  add_pass(kOtherStation, 3s, 8s);
  for (ScenarioContact* pass : {&scenario.plan[1], &scenario.contacts[1]}) {
    pass->node = source;
    pass->uplink = {};
  }
  add_transfer(kSatellite, 15s);
  add_transfer(source, 2s, 100ms);
  EXPECT_LT(get_visible_time(run_fleet(), 1), 8s);
}

TEST_P(CompactCrosslinkTest, SourceUsesAnotherPassOfTheStationWhileItsOwnIsMissedOrLate) {
  const NodeId source = add_chain(1).back();
  add_pass(kStation, 1s, 20s);
  add_pass(kStation, 1s, 20s);
  scenario.plan[1].node = scenario.contacts[1].node = source;
  scenario.contacts[1].start = 11s;
  add_transfer(source, 4s);
  add_transfer(source, 500ms, 0s, Direction::kPull);
  options.inspect_nodes = [&](const SimulationContext& context, SimulatedNodes& nodes) {
    if (context.get_time() != 18s) return;
    EXPECT_TRUE(
        std::ranges::any_of(nodes.at(source).get_engine().get_snapshot().links, [](const LinkStatus& link) {
          return link.peer == kStation && link.state == ContactState::kOpen && link.pass_holder == kNoNode;
        }));
  };
  add_transfer(source, 7s, 10s);
  const Report report = run_fleet();
  EXPECT_LT(get_visible_time(report, 0), 10s);
  EXPECT_LT(get_visible_time(report, 1), 10s);
  EXPECT_LT(get_visible_time(report, 2), 20s);
}

struct CrosslinkDiskLossTest : SimulatedCrosslinkTest {
  // Row 1 reaches only gs-1, through a relay. gs-1 is partitioned, and the source never has a pass over it.
  Report run_with_fault(Direction direction, EventAction fault, Duration partition_duration) {
    scenario.transfers = {{500ms, source, direction, "stream", 1000},
                          {7s, source, direction, "stream", 1000}};
    scenario.contacts = scenario.plan = {};
    add_pass(kStation, 1s, 3s);
    for (const Duration start : {8s, 25s, 70s}) add_pass(kOtherStation, start, start + 5s);
    scenario.events = {{0s, kPartition, kStation, partition_duration}, {5500ms, fault, source, 1s}};
    return run_fleet();
  }

  NodeId source = add_chain(2).back();
};
OBT_TEST_BOTH_PROTOCOLS(CrosslinkDiskLossTest);

TEST_P(CrosslinkDiskLossTest, AwaitsStationThatOnlyARelayReached) {
  for (const Direction direction : {Direction::kPush, Direction::kPull}) {
    for (const EventAction disk_loss : {kWipe, kRollback}) {
      const Report report = run_with_fault(direction, disk_loss, 60s);
      EXPECT_THAT(report.rows[0].path, EndsWith("/00000001/row-1.bin"));
      EXPECT_THAT(report.rows[1].path, EndsWith("/00000002/row-2.bin"));
    }
  }
  EXPECT_THAT(run_with_fault(Direction::kPush, kWipe, 2h).rows[1].reason, HasSubstr("waiting for gs-1"));
}

TEST_P(CrosslinkDiskLossTest, OrdinaryRestartAwaitsNoStation) {
  const Report report = run_with_fault(Direction::kPush, kKill, 2h);
  EXPECT_EQ(report.rows[1].state, RowState::kVisible) << report.rows[1].reason;
}

}  // namespace
}  // namespace obt
