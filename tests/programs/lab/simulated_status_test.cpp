// Each fault shows its own cause and no other, and a healthy fleet shows none.
#include "api/pass_json.h"
#include "api/prometheus_metrics.h"
#include "archive/status/storage_monitor.h"
#include "programs/lab/simulated_fleet.h"

namespace obt {
namespace {

using enum PassCause;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

struct SimulatedStatusTest : SimulatedFleet {
  using Problems = std::set<std::string>;  // Each is "KIND NODE".

  SimulatedStatusTest() {
    options.inspect_nodes = [this](const SimulationContext& context, SimulatedNodes& running_nodes) {
      cluster = &context.cluster;
      nodes = &running_nodes;
      if (nodes->at(kArchive).is_running()) {
        final_problems = list_problems(kArchive);
        all_problems.insert(final_problems.begin(), final_problems.end());
        passes = get_engine(kArchive).get_pass_history().list_passes({});
        std::ranges::reverse(passes);
      }
      while (!checks.empty() && checks.begin()->first <= context.get_time())
        checks.extract(checks.begin()).mapped()();
    };
  }

  Engine& get_engine(NodeId node) const { return nodes->at(node).get_engine(); }

  // Also expects the metrics to have the same problems.
  Problems list_problems(NodeId node) const {
    const auto get_name = [this](NodeId id) { return cluster->get_node(id).name; };
    std::vector<std::string> names;
    std::ranges::transform(cluster->list_nodes(Role::kOrbital), std::back_inserter(names), get_name);
    const Overview overview =
        build_overview({get_engine(node).get_snapshot(), list_roles(*cluster), get_name},
                       create_transfer_digest(get_engine(node).get_catalog(), names));
    const std::string metrics = format_prometheus_metrics(overview, {}, {});
    Problems problems;
    for (const ProblemGroup& group : overview.problems.get_groups()) {
      for (const Problem& problem : group.examples) {
        problems.insert(group.kind + ' ' + get_name(problem.node));
        EXPECT_THAT(metrics, HasSubstr(fmt::format(R"(obt_problem{{kind="{}",node="{}")", group.kind,
                                                   get_name(problem.node))));
      }
    }
    EXPECT_EQ(metrics.find("obt_problem") == metrics.npos, problems.empty());
    return problems;
  }

  TransferStatus get_first_status(NodeId node) const {
    return get_engine(node).get_catalog().list_statuses({}).statuses.at(0);
  }

  // Passes of 10 s with 5% loss, at 10 s, 40 s, 70 s and so on, over gs-1 and gs-2 in turn.
  void add_passes(int count) {
    for (int index = 0; index < count; ++index) {
      add_pass(index % 2 == 0 ? kStation : kOtherStation, 10s + index * 30s, 20s + index * 30s);
      scenario.contacts.back().loss_fraction = 0.05;
    }
    scenario.duration += 15s;
  }

  std::vector<std::string_view> run_and_list_causes() {
    scenario.plan.push_back(
        {kSatellite, kStation, 100h, 101h, BitRate{8 * kBytesPerSecond}, BitRate::from_mbps(2)});
    run_fleet();
    EXPECT_TRUE(checks.empty());
    std::vector<std::string_view> causes;
    causes.reserve(passes.size());
    for (const PassRecord& pass : passes)
      causes.push_back(pass.is_open ? "open" : to_string(find_cause(pass)));
    return causes;
  }

  const ClusterConfig* cluster = nullptr;
  SimulatedNodes* nodes = nullptr;
  std::map<Duration, std::function<void()>> checks;  // By the time at which they run.
  Problems all_problems;                             // That the gateway listed at any time.
  Problems final_problems;
  std::vector<PassRecord> passes;  // Of the gateway, the oldest first.
};
OBT_TEST_BOTH_PROTOCOLS(SimulatedStatusTest);

TEST_P(SimulatedStatusTest, HealthyFleetShowsNothingWithFullAndEmptyQueues) {
  add_passes(4);
  add_push(12 * kBytesPerSecond);
  scenario.transfers.push_back({0s, kSatellite, Direction::kPull, "shards", 3 * kBytesPerSecond});
  for (Duration time = 68s; time < 80s; time += 200ms) add_push(20'000, time);
  checks[5s] = [this] { EXPECT_THAT(list_problems(kSatellite), IsEmpty()); };
  EXPECT_THAT(run_and_list_causes(), ElementsAre("none", "none", "none", "none"));
  EXPECT_THAT(all_problems, IsEmpty());
  EXPECT_NEAR(*compute_loss_fraction(passes[0].downlink.packets), 0.05, 0.01);
  EXPECT_NEAR(*compute_loss_fraction(passes[0].uplink.packets), 0.05, 0.02);
  EXPECT_LT(passes[0].downlink.idle_time, 1s);
  EXPECT_GT(passes[3].downlink.idle_time, 9s);
  EXPECT_NEAR(passes[0].uplink_bytes + passes[1].uplink_bytes, 3 * kBytesPerSecond, 100'000);
}

TEST_P(SimulatedStatusTest, TimelineClassifiesPasses) {
  add_passes(5);
  scenario.contacts[0].start += 4s;
  scenario.contacts.erase(scenario.contacts.begin() + 1);
  scenario.plan.erase(scenario.plan.begin() + 2);
  scenario.plan.push_back({kSatellite, kStation, -20s, -10s, BitRate::from_mbps(8), BitRate::from_mbps(2)});
  add_push(30 * kBytesPerSecond);
  checks[105s] = [this] {
    const FleetView fleet{get_engine(kArchive).get_snapshot(), list_roles(*cluster),
                          [](NodeId) { return ""; }};
    const Json timeline =
        describe_timeline(fleet, {}, get_engine(kArchive).get_pass_history().list_passes({}));
    ASSERT_EQ(timeline.size(), 5) << "a pass before the fleet's start is not missed";
    for (int index = 0; index < 5; ++index) EXPECT_EQ(timeline[index]["is_missed"], index == 1);
    EXPECT_NEAR(timeline[0]["downlink_efficiency"].get<double>(), 0.57, 0.05);
    EXPECT_TRUE(timeline[2]["planned"].is_null() && timeline[2]["downlink_efficiency"].is_null());
    EXPECT_EQ(timeline[3]["is_open"], true);
    EXPECT_NEAR(timeline[3]["downlink_efficiency"].get<double>(), 0.9, 0.1) << "of the elapsed time only";
    EXPECT_TRUE(timeline[4]["actual"].is_null());
    EXPECT_TRUE(describe_timeline(fleet, {.participants = std::set{kArchive}}, {}).empty());
  };
  run_and_list_causes();
}

TEST_P(SimulatedStatusTest, NamesALateTransferAnOldSingleCopyAndAnEndingPlan) {
  add_passes(1);
  add_push(kBytesPerSecond);
  scenario.transfers.back().deadline = 3s;
  checks[5s] = [this] {
    const auto list_kinds_after = [this](Duration delay) {
      FleetView fleet{get_engine(kSatellite).get_snapshot(), list_roles(*cluster), [](NodeId) { return ""; }};
      fleet.snapshot.time += delay;
      const Overview overview =
          build_overview(fleet, create_transfer_digest(get_engine(kSatellite).get_catalog(), {}));
      Problems kinds;
      for (const ProblemGroup& group : overview.problems.get_groups()) kinds.insert(group.kind);
      return kinds;
    };
    EXPECT_THAT(list_kinds_after(5h), ElementsAre("deadline_at_risk"));
    EXPECT_THAT(list_kinds_after(7h), ElementsAre("data_with_one_copy", "deadline_at_risk"));
    EXPECT_THAT(list_kinds_after(78h), testing::Contains("plan_running_out"));
  };
  run_and_list_causes();
}

TEST(StorageProblemTest, EvictableBytesDoNotCount) {
  EXPECT_FALSE(
      find_storage_problem({.capacity_bytes = 100, .used_bytes = 99, .evictable_bytes = 50}, Role::kStation));
  EXPECT_TRUE(find_storage_problem({.capacity_bytes = 100, .used_bytes = 99}, Role::kStation));
}

TEST_P(SimulatedStatusTest, SmallPullsCountAsUplinkBytes) {
  add_passes(1);
  for (int index = 0; index < 5; ++index)
    scenario.transfers.push_back({11s + index * 1s, kSatellite, Direction::kPull, "shards", 10'000});
  run_and_list_causes();
  EXPECT_EQ(passes.at(0).uplink_bytes, 50'000);
}

TEST_P(SimulatedStatusTest, NamesHeavyLossUntilTheStationHasAGoodPass) {
  add_passes(3);
  scenario.contacts[0].loss_fraction = 0.4;
  add_push(20 * kBytesPerSecond);
  EXPECT_THAT(run_and_list_causes(), ElementsAre("packet_loss", "none", "none"));
  EXPECT_NEAR(*compute_loss_fraction(passes[0].downlink.packets), 0.4, 0.03);
  EXPECT_THAT(all_problems, ElementsAre("degraded_pass gs-1"));
  EXPECT_THAT(final_problems, IsEmpty());
}

TEST_P(SimulatedStatusTest, PushWithoutAManifestCanOnlyBeAbandoned) {
  for (const Duration time : {0s, 7s, 9s}) add_push(1000, time);
  add_pass(kStation, 1s, 3s);
  add_pass(kStation, 6s, 10s);
  scenario.contacts.back().uplink = {};
  drop_packets({kSatellite, kStation}, 6s, 9s);
  add_pass(kStation, 15s, 60s);
  scenario.events = {{11s, EventAction::kRollback, kSatellite, 1s}};
  scenario.events.front().snapshot_time = 5s;
  checks[50s] = [this] {
    const FleetView fleet{get_engine(kArchive).get_snapshot(), list_roles(*cluster),
                          [](NodeId) { return ""; }};
    const auto groups = build_overview(fleet, create_transfer_digest(get_engine(kArchive).get_catalog(), {}))
                            .problems.get_groups();
    const auto group = std::ranges::find(groups, "blocked_stream", &ProblemGroup::kind);
    ASSERT_NE(group, groups.end());
    EXPECT_THAT(group->examples.front().remedy, testing::StartsWith("No other push can replace"));
  };
  run_fleet();
}

TEST_P(SimulatedStatusTest, NamesALinkThatIsSlowerThanThePlan) {
  add_passes(1);
  scenario.contacts[0].downlink = BitRate::from_mbps(3);
  add_push(20 * kBytesPerSecond);
  EXPECT_THAT(run_and_list_causes(), ElementsAre("low_rate"));
  EXPECT_THAT(final_problems, ElementsAre("degraded_pass gs-1"));
}

TEST_P(SimulatedStatusTest, RoutineShortfallsHaveCausesButAreNoProblems) {
  add_passes(3);
  scenario.contacts[0].start += 4s;
  scenario.contacts[1].end -= 4s;
  scenario.contacts.push_back(scenario.contacts[2]);
  scenario.contacts[2].end -= 7s;
  scenario.contacts[3].start += 7s;
  add_push(25 * kBytesPerSecond);
  EXPECT_THAT(run_and_list_causes(), ElementsAre("late_start", "early_cutoff", "interruption"));
  for (const PassRecord& pass : passes)
    EXPECT_NEAR(pass.get_lost_bytes(), 4.3 * kBytesPerSecond, kBytesPerSecond);
  EXPECT_THAT(all_problems, IsEmpty());
}

TEST_P(SimulatedStatusTest, NamesADeadRadioUntilItRecovers) {
  add_passes(5);
  std::erase_if(scenario.contacts,
                [](const auto& row) { return row.station == kStation && row.start < 100s; });
  EXPECT_THAT(run_and_list_causes(), ElementsAre("no_signal", "none", "no_signal", "none", "none"));
  EXPECT_THAT(all_problems, ElementsAre("missed_pass gs-1"));
  EXPECT_THAT(final_problems, IsEmpty());
}

TEST_P(SimulatedStatusTest, NamesADeadUplink) {
  add_passes(1);
  scenario.contacts[0].uplink = {};
  add_push(20 * kBytesPerSecond);
  EXPECT_THAT(run_and_list_causes(), ElementsAre("no_uplink"));
  EXPECT_THAT(all_problems, ElementsAre("degraded_pass gs-1"));
}

TEST_P(SimulatedStatusTest, NamesADeadOrbitalNodeAndNotItsStations) {
  add_passes(4);
  scenario.events = {{30s, EventAction::kKill, kSatellite}};
  EXPECT_THAT(run_and_list_causes(), ElementsAre("none", "no_signal", "no_signal", "no_signal"));
  EXPECT_THAT(final_problems, ElementsAre("missed_pass sat"));
}

TEST_P(SimulatedStatusTest, NamesAStationThatIsKilledInAPass) {
  add_passes(4);
  scenario.events = {{17s, EventAction::kKill, kStation, 80s}};
  checks[47s] = [this] {
    EXPECT_THAT(final_problems, ElementsAre("node_unreachable gs-1"));
    EXPECT_FALSE(passes.at(0).is_open);
    EXPECT_EQ(find_cause(passes.at(0)), kStationUnreachable);
  };
  EXPECT_THAT(run_and_list_causes(), ElementsAre("station_down", "none", "station_down", "none"));
  EXPECT_THAT(all_problems, ElementsAre("node_unreachable gs-1"));
  EXPECT_THAT(final_problems, IsEmpty());
}

TEST_P(SimulatedStatusTest, NamesAPausedStation) {
  add_passes(2);
  scenario.events = {{5s, EventAction::kPause, kStation, 45s}};
  run_and_list_causes();
  EXPECT_EQ(find_cause(passes.at(0)), kStationDown);
  EXPECT_THAT(all_problems, ElementsAre("node_unreachable gs-1"));
  EXPECT_THAT(final_problems, IsEmpty());
}

TEST_P(SimulatedStatusTest, PartitionedStationReportsItsPassLater) {
  add_passes(2);
  scenario.events = {{5s, EventAction::kPartition, kStation, 45s}};
  checks[45s] = [this] { EXPECT_EQ(find_cause(passes.at(0)), kStationUnreachable); };
  EXPECT_THAT(run_and_list_causes(), ElementsAre("none", "none"));
  EXPECT_THAT(all_problems, ElementsAre("node_unreachable gs-1"));
}

TEST_P(SimulatedStatusTest, NamesADeadGateway) {
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  add_passes(3);
  scenario.events = {{25s, EventAction::kKill, kArchive + 1, 40s}};
  checks[55s] = [this] { EXPECT_THAT(final_problems, ElementsAre("node_unreachable archive-2")); };
  run_and_list_causes();
  EXPECT_THAT(all_problems, ElementsAre("node_unreachable archive-2"));
  EXPECT_THAT(final_problems, IsEmpty());
}

TEST_P(SimulatedStatusTest, NamesAWipedAndARestoredDisk) {
  add_passes(3);
  add_push(kBytesPerSecond, 8s);
  scenario.events = {{25s, EventAction::kWipe, kOtherStation, 1s},
                     {30s, EventAction::kRollback, kSatellite, 1s, 5s}};
  EXPECT_THAT(run_and_list_causes(), ElementsAre("none", "none", "none"));
  EXPECT_THAT(final_problems, ElementsAre("disk_replaced gs-2", "disk_rolled_back sat"));
}

TEST_P(SimulatedStatusTest, NamesRepairedAndDiscardedCorruption) {
  add_passes(3);
  add_push(12 * kBytesPerSecond);
  scenario.events = {{5s, EventAction::kCorrupt, kSatellite},
                     {30s, EventAction::kCorrupt, kArchive},
                     {31s, EventAction::kKill, kArchive, 1s}};
  run_and_list_causes();
  EXPECT_THAT(all_problems, ElementsAre("data_corrupted archive-1", "data_corrupted sat"));
}

TEST_P(SimulatedStatusTest, NamesADiskThatOtherFilesHaveFilled) {
  add_passes(2);
  simulation_case.device_faults = {{DeviceFaultType::kFullDisk, kStation, 2s, 30s}};
  add_push(kBytesPerSecond);
  run_and_list_causes();
  EXPECT_THAT(all_problems,
              testing::AllOf(testing::Contains("storage_nearly_full gs-1"),
                             testing::IsSubsetOf({"storage_nearly_full gs-1", "disk_error gs-1"})));
  EXPECT_THAT(final_problems, IsEmpty());
}

TEST_P(SimulatedStatusTest, DrainedStationMayStop) {
  scenario.duration = 60s;
  simulation_case.station_drain = {kStation, 2s, 59s};
  scenario.events = {{10s, EventAction::kKill, kStation, 45s}};
  run_and_list_causes();
  EXPECT_THAT(all_problems, IsEmpty());
}

TEST_P(SimulatedStatusTest, NamesTheNodeWhoseClockIsWrong) {
  add_passes(6);
  Duration time = 5s;
  for (const NodeId node : {kSatellite, kStation, kArchive}) {
    scenario.events.push_back(
        {.time = time, .action = EventAction::kClockSkew, .target = node, .clock_offset = 8s});
    scenario.events.push_back({.time = time + 30s, .action = EventAction::kClockSkew, .target = node});
    checks[time + 29s] = [=, this] {
      EXPECT_THAT(final_problems, ElementsAre("clock_skew " + scenario.get_node(node).name));
    };
    time += 60s;
  }
  run_and_list_causes();
  EXPECT_THAT(final_problems, IsEmpty());
}

TEST_P(SimulatedStatusTest, HistorySurvivesRestartsAndANewPlan) {
  add_passes(2);
  scenario.contacts.erase(scenario.contacts.begin());
  scenario.replacement_plans["next"] = {
      {kSatellite, kStation, 100h, 200h, BitRate::from_mbps(8), BitRate::from_mbps(2)}};
  scenario.events = {{.time = 55s, .action = EventAction::kLoadPlan, .target = kArchive, .plan_file = "next"},
                     {60s, EventAction::kWipe, kStation, 1s},
                     {60s, EventAction::kWipe, kOtherStation, 1s},
                     {60s, EventAction::kKill, kArchive, 1s}};
  EXPECT_THAT(run_and_list_causes(), ElementsAre("no_signal", "none"));
  for (const PassRecord& pass : passes) EXPECT_EQ(pass.downlink.planned_bytes, 10 * kBytesPerSecond);
  EXPECT_THAT(final_problems, testing::Contains("missed_pass gs-1"));
}

TEST_P(SimulatedStatusTest, CustodiansListOnlyWhatTheyHold) {
  add_passes(2);
  add_push(17 * kBytesPerSecond);
  checks[44s] = [this] {
    const auto count_held_bytes = [this](NodeId observer) {
      const TransferStatus status = get_first_status(observer);
      const auto custodian = std::ranges::find(status.custodians, kOtherStation, &CustodianStatus::node);
      return custodian == status.custodians.end() ? 0 : custodian->ranges.count_bytes();
    };
    for (const NodeId observer : {kSatellite, kArchive}) {
      EXPECT_LE(count_held_bytes(observer), count_held_bytes(kOtherStation));
      EXPECT_GT(count_held_bytes(observer), kBytesPerSecond);
    }
  };
  run_and_list_causes();
}

TEST_P(SimulatedStatusTest, NamesAFullStationWhileTheArchiveIsDown) {
  add_pass(kStation, 10s, 30s);
  scenario.nodes[kStation - 1].storage_bytes = 3 * kBytesPerSecond;
  scenario.events = {{1s, EventAction::kKill, kArchive, 30s}};
  scenario.duration = 45s;
  add_push(10 * kBytesPerSecond);
  checks[25s] = [this] {
    const TransferStatus status = get_first_status(kSatellite);
    EXPECT_EQ(status.state, TransferState::kQueued);
    EXPECT_EQ(status.reason.text, "waiting for storage at the station gs-1");
    EXPECT_EQ(status.eta, std::nullopt);
    EXPECT_THAT(list_problems(kStation), testing::Contains("storage_nearly_full gs-1"));
  };
  EXPECT_THAT(run_and_list_causes(), ElementsAre("station_full"));
}

TEST_P(SimulatedStatusTest, EtaIsUnknownWithoutAGateway) {
  add_passes(1);
  scenario.events = {{1s, EventAction::kKill, kArchive, 35s}};
  add_push(100'000);
  checks[18s] = checks[30s] = [this] {
    EXPECT_EQ(to_string(get_first_status(kSatellite).reason.code), "archive_unreachable");
    EXPECT_EQ(get_first_status(kSatellite).eta, std::nullopt);
  };
  run_and_list_causes();
}

TEST_P(SimulatedStatusTest, BothEndsNameAStoreOutage) {
  add_pass(kStation, 10s, 90s);
  simulation_case.device_faults = {{DeviceFaultType::kStoreOutage, kArchive, 15s, 45s}};
  add_push(100'000, 20s);
  checks[50s] = [this] {
    EXPECT_THAT(final_problems, ElementsAre("store_unavailable archive-1"));
    for (const NodeId node : {kSatellite, kArchive}) {
      EXPECT_EQ(to_string(get_first_status(node).reason.code), "store_unavailable");
      EXPECT_EQ(get_first_status(node).eta, std::nullopt);
    }
  };
  run_and_list_causes();
  EXPECT_THAT(final_problems, IsEmpty());
}

TEST_P(SimulatedStatusTest, PastDeadlineIsNotBlamedOnCapacity) {
  add_passes(1);
  add_push(100'000, 2s);
  scenario.transfers[0].deadline = 1s;
  checks[5s] = [this] {
    EXPECT_EQ(to_string(get_first_status(kSatellite).reason.code), "waiting_for_contact");
  };
  run_and_list_causes();
}

TEST_P(SimulatedStatusTest, PredictsWhenStorageFills) {
  scenario.duration = 61s;
  scenario.nodes[kSatellite - 1].storage_bytes = 20 * kBytesPerSecond;
  for (Duration time = 0s; time < 60s; time += 5s) add_push(kBytesPerSecond / 2, time);
  checks[60s] = [this] {
    const NodeSummary summary = get_engine(kSatellite).get_snapshot().nodes.front();
    EXPECT_NEAR(to_seconds(predict_full_time(summary).value() - summary.update_time), 140, 15);
  };
  run_and_list_causes();
}

TEST_P(SimulatedStatusTest, OrbitalEventsKeepTheStreamOrderAcrossGatewayRestarts) {
  add_pass(kStation, 2s, 60s);
  simulation_case.reorder_fraction = simulation_case.duplicate_fraction = 0.2;
  for (int index = 0; index < 200; ++index) add_push(1000 + index * 7919 % 150'000);
  for (Duration time = 3s; time < 18s; time += 2130ms)
    scenario.events.push_back({time, EventAction::kKill, kArchive, 500ms});
  checks[59s] = [this] {
    std::uint64_t sequence = 0;
    for (const StatusRecord& event : get_engine(kSatellite).get_catalog().list_recent_events(0, SIZE_MAX))
      ASSERT_EQ(event.status.sequence, ++sequence);
    EXPECT_EQ(sequence, 200);
  };
  run_and_list_causes();
}

TEST_P(SimulatedStatusTest, PassDatedInTheFutureHidesNoMissedOrPlannedPass) {
  for (const Duration start : {10s, 40s, 110s}) add_pass(kStation, start, start + 10s);
  scenario.contacts.resize(1);
  scenario.events = {{.time = 5s, .action = EventAction::kClockSkew, .target = kStation, .clock_offset = 50h},
                     {.time = 30s, .action = EventAction::kClockSkew, .target = kStation}};
  checks[100s] = [this] {
    EXPECT_THAT(final_problems, ElementsAre("missed_pass gs-1"));
    const FleetView fleet{get_engine(kArchive).get_snapshot(), list_roles(*cluster),
                          [](NodeId) { return ""; }};
    EXPECT_EQ(describe_timeline(fleet, {}, get_engine(kArchive).get_pass_history().list_passes({})).size(),
              passes.size() + 1);
  };
  run_and_list_causes();
}

TEST_P(SimulatedStatusTest, GatewaysEtaDoesNotCountOnAnUnreachableStation) {
  add_passes(5);
  add_push(22 * kBytesPerSecond);
  scenario.transfers.back().deadline = 90s;
  scenario.events = {{24s, EventAction::kKill, kOtherStation}};
  checks[23s] = [this] { EXPECT_EQ(get_first_status(kArchive).deadline_status, DeadlineStatus::kOnTrack); };
  checks[42s] = [this] {
    EXPECT_THAT(final_problems, ElementsAre("deadline_at_risk sat", "node_unreachable gs-2"));
    EXPECT_NEAR(to_seconds(get_first_status(kArchive).eta.value() - kSimulationEpoch), 135, 5);
  };
  run_and_list_causes();
}

TEST_P(SimulatedStatusTest, GatewayExtrapolatesAnEtaThatSpansManyPasses) {
  add_pass(kStation, 1s, 3s);
  for (int index = 0; index < 400; ++index) {
    scenario.plan.push_back(scenario.plan.front());
    scenario.plan.back().station = index % 2 == 0 ? kStation : kOtherStation;
    scenario.plan.back().start = 100s + 10s * index;
    scenario.plan.back().end = 102s + 10s * index;
  }
  scenario.duration = 30s;
  add_push(150 * kBytesPerSecond);
  scenario.events = {{5s, EventAction::kKill, kOtherStation}};
  std::vector<double> etas;
  for (const Duration time : {4s, 28s})
    checks[time] = [&] {
      etas.push_back(to_seconds(get_first_status(kArchive).eta.value() - kSimulationEpoch));
    };
  run_and_list_causes();
  EXPECT_NEAR(etas.at(1), 100 + 2 * (etas.at(0) - 100), 0.05 * etas.at(1));  // Half of the passes are lost.
}

TEST_P(SimulatedStatusTest, FullPassHistoryKeepsEachStationsLatestPasses) {
  add_pass(kOtherStation, 1s, 2s);
  for (int index = 0; index < 1100; ++index) {
    scenario.plan.push_back(scenario.plan.front());
    scenario.plan.back().station = kStation;
    scenario.plan.back().start = 5s + 10ms * index;
    scenario.plan.back().end = scenario.plan.back().start + 5ms;
  }
  scenario.duration = 25s;
  add_push(1000);
  checks[24s] = [this] {
    const PassHistory& history = get_engine(kSatellite).get_pass_history();
    EXPECT_EQ(history.get_records().size(), 1024U);
    auto counts = history.count_recent_passes(kSimulationEpoch);
    EXPECT_THAT(counts[kStation], testing::FieldsAre(32, 32));
    EXPECT_THAT(counts[kOtherStation], testing::FieldsAre(1, 0));
  };
  run_and_list_causes();
}

TEST_P(SimulatedStatusTest, EtaDoesNotCountOnTheRestOfAPassWhoseStationHasDied) {
  add_pass(kStation, 10s, 100s);
  add_pass(kOtherStation, 120s, 160s);
  add_push(20 * kBytesPerSecond);
  scenario.events = {{17s, EventAction::kKill, kStation}};
  checks[22s] = [this] {
    EXPECT_GT(get_first_status(kSatellite).eta.value(), kSimulationEpoch + 120s);
    EXPECT_THAT(get_engine(kSatellite).get_snapshot().station_outages,
                ElementsAre(testing::Pair(kStation, kSimulationEpoch + 100s)));
  };
  checks[35s] = [this] {
    EXPECT_THAT(get_engine(kArchive).get_snapshot().station_outages, ElementsAre(testing::Key(kStation)));
  };
  run_and_list_causes();
}

// The gateway finds the station unreachable only after the ETA that the satellite has last reported.
TEST_P(SimulatedStatusTest, GatewaysEtaMovesAllThatADeadStationHasMissed) {
  add_pass(kStation, 10s, 100s);
  add_pass(kOtherStation, 120s, 160s);
  add_push(14 * kBytesPerSecond);
  scenario.transfers.back().deadline = 90s;
  scenario.events = {{17s, EventAction::kKill, kStation}};
  checks[35s] = [this] {
    const TransferStatus status = get_first_status(kArchive);
    EXPECT_EQ(status.deadline_status, DeadlineStatus::kInfeasible);
    EXPECT_NEAR(to_seconds(status.eta.value() - get_first_status(kSatellite).eta.value()), 0, 3);
  };
  run_and_list_causes();
}

TEST_P(SimulatedStatusTest, RestartOfAStationDoesNotReduceTheFiguresOfItsPass) {
  add_passes(3);
  add_push(12 * kBytesPerSecond);
  scenario.events = {{19s, EventAction::kKill, kStation, 30s}};
  std::uint64_t reported_bytes = 0;
  checks[45s] = [&] { reported_bytes = passes.at(0).downlink_bytes; };
  EXPECT_EQ(run_and_list_causes().at(0), "station_down");
  EXPECT_GT(reported_bytes, 6 * kBytesPerSecond);
  EXPECT_GE(passes.at(0).downlink_bytes, reported_bytes);
}

TEST_P(SimulatedStatusTest, NoStationIsBlamedOnceAnOrbitalNodeReportsItsDowntime) {
  add_passes(5);
  scenario.events = {{30s, EventAction::kKill, kSatellite, 90s}};
  EXPECT_THAT(run_and_list_causes(), ElementsAre("none", "node_down", "node_down", "node_down", "none"));
  EXPECT_THAT(final_problems, IsEmpty());
}

TEST_P(SimulatedStatusTest, FinishedPushesPredictNoFullStorage) {
  add_passes(2);
  scenario.transfers.push_back({11s, kSatellite, Direction::kPull, "shards", 6});
  add_push(3 * kBytesPerSecond, 30s);
  checks[60s] = [this] {
    EXPECT_EQ(get_engine(kSatellite).get_snapshot().nodes.front().growth_bytes_per_second, 0);
  };
  run_and_list_causes();
}

TEST_P(SimulatedStatusTest, StationWithoutTheRequestNamesAPull) {
  add_passes(2);
  scenario.transfers.push_back({0s, kSatellite, Direction::kPull, "shards", 10 * kBytesPerSecond});
  checks[35s] = [this] {
    EXPECT_EQ(get_first_status(kOtherStation).stream, "shards");
    EXPECT_EQ(get_first_status(kOtherStation).name, get_first_status(kSatellite).name);
  };
  run_and_list_causes();
}

TEST_P(SimulatedStatusTest, ManyProblemsOfOneNodeHideNoneOfAnother) {
  static constexpr NodeId kOtherSatellite = kArchive + 1;
  scenario.nodes.push_back({"sat-2", Role::kOrbital});
  add_pass(kStation, 5s, 50s);
  for (std::vector<ScenarioContact>* rows : {&scenario.plan, &scenario.contacts})
    rows->emplace_back(ScenarioContact(rows->front())).node = kOtherSatellite;
  scenario.transfers.push_back(
      {2s, kOtherSatellite, Direction::kPush, "s", 100, 1s, InfeasiblePolicy::kRefuse});
  for (int index = 0; index < 270; ++index) {
    scenario.transfers.push_back({3s, kSatellite, index < 210 ? Direction::kPush : Direction::kPull, "s",
                                  index == 210 ? 20 * kBytesPerSecond : 100, 1s,
                                  index < 210 ? InfeasiblePolicy::kRefuse : InfeasiblePolicy::kQueue});
  }
  scenario.transfers.push_back({20s, kOtherSatellite, Direction::kPull, "s", 10 * kBytesPerSecond, 1s});
  checks[45s] = [this] {
    EXPECT_THAT(final_problems, testing::IsSupersetOf({"transfer_refused sat", "transfer_refused sat-2",
                                                       "deadline_at_risk sat", "deadline_at_risk sat-2"}));
  };
  run_and_list_causes();
}

}  // namespace
}  // namespace obt
