// The order of pulls under faults, and how stations share a backhaul among them.
#include <gtest/gtest-spi.h>

#include "programs/lab/scenario_file.h"
#include "programs/lab/simulated_fleet.h"

namespace obt {
namespace {

using enum EventAction;

struct SimulatedPullTest : SimulatedFleet {
  static constexpr NodeId kOtherArchive = kArchive + 1;

  void add_pull(Duration time, std::uint64_t size_bytes = 1000, NodeId gateway = kNoNode) {
    scenario.transfers.push_back({time, kSatellite, Direction::kPull, "shards", size_bytes});
    scenario.transfers.back().ordered_by = gateway;
  }

  void expect_rows_in_order() {
    const Report report = run_fleet();
    for (std::size_t index = 0; index < report.rows.size(); ++index)
      EXPECT_THAT(report.rows[index].path, testing::HasSubstr(fmt::format("/{:08}/", index + 1)));
  }

  // Returns the events in which `node` stored data of a pull.
  std::vector<ObservedTraceEvent> run_and_list_arrivals(const std::set<NodeId>& nodes) {
    std::vector<ObservedTraceEvent> arrivals;
    options.inspect_nodes = [&, next_index = std::size_t{0}](const SimulationContext& context,
                                                             const auto&) mutable {
      for (; next_index < context.observation.trace.size(); ++next_index) {
        const ObservedTraceEvent& observed = context.observation.trace[next_index];
        if (nodes.contains(observed.node) && observed.event.type == TraceEventType::kStored)
          arrivals.push_back(observed);
      }
    };
    run_fleet();
    return arrivals;
  }

  static std::uint64_t count_bytes(const std::vector<ObservedTraceEvent>& arrivals, NodeId node) {
    std::uint64_t size_bytes = 0;
    for (const ObservedTraceEvent& arrival : arrivals)
      size_bytes += arrival.node == node ? arrival.event.ranges.count_bytes() : 0;
    return size_bytes;
  }
};
INSTANTIATE_TEST_SUITE_P(, SimulatedPullTest, testing::Values(LinkProtocol::kCompact),
                         [](const auto& test_info) { return std::string(to_string(test_info.param)); });

TEST_P(SimulatedPullTest, GroundRequestsThroughTwoGatewaysKeepTheirOrder) {
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  add_pass(kStation, 8s, 12s);
  add_pass(kStation, 30s, 34s);
  for (const auto& [first, second] :
       {std::pair(kArchive, kOtherArchive), std::pair(kOtherArchive, kArchive)}) {
    scenario.transfers.clear();
    add_pull(2s, 1000, first);
    add_pull(5s, 1000, second);
    for (const ScenarioEvent& fault :
         {ScenarioEvent{.time = 1s, .action = kClockSkew, .target = second, .clock_offset = -1h},
          ScenarioEvent{1s, kPartition, first, 20s}}) {
      scenario.events = {fault};
      expect_rows_in_order();
    }
  }
}

TEST_P(SimulatedPullTest, GroundRequestsSurviveTheWipeOfTheOnlyGateway) {
  for (const Duration time : {0s, 1s, 8s}) add_pull(time, 1000, kArchive);
  add_pass(kStation, 20s, 24s);
  scenario.plan.clear();  // No station holds the offers in advance.
  scenario.events = {{2s, kWipe, kArchive, 1s}};
  expect_rows_in_order();
}

TEST_P(SimulatedPullTest, RestoredDiskDoesNotRepeatAPull) {
  add_pull(0s, 100'000);
  add_pull(8s);
  add_pass(kStation, 2s, 5s);
  add_pass(kStation, 10s, 15s);
  scenario.events = {
      {.time = 6s, .action = kRollback, .target = kSatellite, .duration = 1s, .snapshot_time = 1s}};
  std::size_t file_count = 0;
  options.inspect_nodes = [&](const SimulationContext& context, const auto&) {
    file_count = context.observation.files.size();
  };
  expect_all_visible();
  EXPECT_EQ(file_count, 2);
}

// Row 3 could be from a disk that has returned. Row 4 follows the refusal, so a restart leaves it in order.
TEST_P(SimulatedPullTest, WipeAndRestartRefuseOnlyThePullBetweenThem) {
  for (const std::uint64_t first_size_bytes : {800'000, 1000}) {  // The lost pulls are pending, or visible.
    scenario.transfers.clear();
    add_pull(0s, first_size_bytes);
    for (const Duration time : {0s, 6s, 27s}) add_pull(time);
    scenario.contacts = scenario.plan = {};
    add_pass(kStation, 1s, 3s);
    add_pass(kStation, 10s, 25s);
    add_pass(kStation, 32s, 36s);
    scenario.events = {{4s, kWipe, kSatellite, 1s},
                       {.time = 4s, .action = kClockSkew, .target = kSatellite, .clock_offset = -1h},
                       {7s, kKill, kSatellite, 1s},
                       {29s, kKill, kSatellite, 1s}};
    const Report report = run_fleet();
    EXPECT_EQ(report.rows[2].state, RowState::kRefused);
    EXPECT_THAT(report.rows[2].reason, testing::HasSubstr("accepted before this node's last restart"));
    for (const std::size_t index : {0, 1, 3}) EXPECT_EQ(report.rows[index].state, RowState::kVisible);
  }
}

// The new disk's first contact has no pull of either stream.
TEST_P(SimulatedPullTest, RestartRefusesNoPullOnceTheNewDiskHasHadAContact) {
  for (const Duration time : {0s, 27s}) {
    for (const char* stream : {"a", "b"})
      scenario.transfers.push_back({time, kSatellite, Direction::kPull, stream, 1000});
  }
  add_pass(kStation, 1s, 4s);
  add_pass(kStation, 10s, 20s);
  add_pass(kStation, 32s, 36s);
  scenario.events = {{6s, kWipe, kSatellite, 1s}, {29s, kKill, kSatellite, 1s}};
  for (const RowOutcome& row : run_fleet().rows) EXPECT_EQ(row.state, RowState::kVisible) << row.reason;
}

TEST_P(SimulatedPullTest, NewDiskLearnsTheLastRequestOfAStreamWithoutAVisiblePull) {
  add_pull(0s, 5'000'000);
  add_pull(27s);
  add_pass(kStation, 1s, 4s);
  add_pass(kStation, 10s, 20s);
  add_pass(kStation, 32s, 36s);
  scenario.events = {{2s, kAbandon, kSatellite}, {6s, kWipe, kSatellite, 1s}, {29s, kKill, kSatellite, 1s}};
  const Report report = run_fleet();
  EXPECT_EQ(report.rows[0].state, RowState::kAbandoned);
  EXPECT_EQ(report.rows[1].state, RowState::kVisible) << report.rows[1].reason;
}

// The second disk is mounted for one pass, in which its pull gets the first ticket.
TEST_P(SimulatedPullTest, PullOfAReturnedDiskIsRefusedAfterALaterOne) {
  add_pull(0s);
  add_pull(5s, 600'000);
  add_pass(kStation, 6s, 8s);
  add_pass(kStation, 20s, 30s);
  scenario.events = {{3s, kWipe, kSatellite, 1s}, {10s, kRollback, kSatellite, 1s, 2s}};
  const auto expect_first_row_refused = [this] {
    const Report report = run_fleet();
    EXPECT_EQ(report.rows[0].state, RowState::kRefused);
    EXPECT_THAT(report.rows[1].path, testing::HasSubstr("/00000001/"));
  };
  expect_first_row_refused();

  // Row 2 is offered and published before the gateway answers for row 1.
  scenario.transfers.back().size_bytes = 1000;
  scenario.contacts.front().uplink = {};
  expect_first_row_refused();
}

TEST_P(SimulatedPullTest, RestartDoesNotRefuseThePullAfterAnAbandonedOne) {
  for (const Duration time : {0s, 5s, 5s}) add_pull(time);
  add_pass(kStation, 1s, 4s);
  add_pass(kStation, 10s, 15s);
  scenario.events = {{.time = 6s, .action = kAbandon, .target = kSatellite, .transfer_index = 1},
                     {7s, kKill, kSatellite, 1s}};
  const Report report = run_fleet();
  EXPECT_EQ(report.rows[1].state, RowState::kAbandoned);
  EXPECT_EQ(report.rows[2].state, RowState::kVisible);
}

TEST_P(SimulatedPullTest, NewPullWaitsWithoutATimeoutForAStationThatHidesARequest) {
  add_pull(500ms);
  add_pull(6s);
  add_pass(kStation, 1s, 3s);
  for (const Duration start : {7s, 300s, 610s}) add_pass(kOtherStation, start, start + 5s);
  scenario.events = {{0s, kPartition, kStation, 600s}, {4s, kWipe, kSatellite, 1s}};
  expect_rows_in_order();
}

TEST_P(SimulatedPullTest, LostPullsDoNotOvertakeAPredecessorThatNoGroundNodeKnows) {
  for (const Duration time : {0s, 3s, 3s}) add_pull(time);
  add_pass(kStation, 1s, 4s);
  scenario.contacts.back().uplink = {};
  drop_packets({kSatellite, kStation}, 1s, 2500ms);
  for (const Duration start : {10s, 130s}) add_pass(kStation, start, start + 5s);
  const auto expect_successors_refused = [](const Report& report) {
    for (const RowOutcome& row : std::span(report.rows).subspan(1)) {
      EXPECT_EQ(row.state, RowState::kRefused);
      EXPECT_THAT(row.reason, testing::StartsWith("it could be out of order"));
    }
  };
  scenario.events = {{5s, kWipe, kSatellite, 1s}};
  expect_successors_refused(run_fleet());

  // The first disk returns with row 1, after the refusals are final.
  scenario.events.push_back(
      {.time = 20s, .action = kRollback, .target = kSatellite, .duration = 1s, .snapshot_time = 500ms});
  const Report report = run_fleet();
  EXPECT_THAT(report.rows[0].path, testing::EndsWith("/00000001/row-1.bin"));
  expect_successors_refused(report);
}

// Its ticket proves its position, so it needs neither the silent station nor the gateway.
TEST_P(SimulatedPullTest, LostPullKeepsItsTicketAfterARestart) {
  add_pull(0s, 600'000);
  add_pass(kStation, 1s, 2s);
  add_pass(kOtherStation, 2s, 3s);
  add_pass(kStation, 7s, 9s);
  add_pass(kStation, 15s, 20s);
  scenario.events = {{0s, kKill, kOtherStation},
                     {4s, kWipe, kSatellite, 1s},
                     {12s, kKill, kArchive},
                     {13s, kKill, kSatellite, 1s}};
  expect_all_visible();
}

TEST_P(SimulatedPullTest, LostGroundRequestPrecedesItsSuccessorAfterARestart) {
  add_pull(0s, 600'000, kArchive);
  add_pull(6s, 1000, kArchive);
  add_pass(kStation, 1s, 2s);
  add_pass(kOtherStation, 7s, 8s);
  add_pass(kStation, 30s, 40s);
  scenario.events = {
      {3s, kPartition, kStation, 20s}, {4s, kWipe, kSatellite, 1s}, {10s, kKill, kSatellite, 1s}};
  expect_rows_in_order();
}

TEST_P(SimulatedPullTest, WipedGatewayListsAGroundRequestWhileNoStationAnswers) {
  add_pull(1s, 1000, kArchive);
  scenario.duration = 5s;
  scenario.drain = 10s;
  scenario.events = {{2s, kPartition, kArchive, 100s}, {3s, kWipe, kArchive, 2s}};
  EXPECT_THAT(run_fleet().rows[0].reason, testing::HasSubstr("waiting for a contact"));
}

TEST_P(SimulatedPullTest, WipedGatewayOffersNoTicketWhileItReplaysTheLog) {
  for (int index = 0; index < 80; ++index) add_pull(index * 1s, 1000, kArchive);
  add_pass(kStation, 100s, 260s);
  simulation_case.maximum_work_delay = 200ms;
  scenario.events = {{240s, kWipe, kSatellite, 1s}, {245s, kWipe, kArchive, 1s}};
  std::size_t adopted_count = SIZE_MAX;
  options.inspect_nodes = [&](const SimulationContext&, const SimulatedNodes& nodes) {
    if (nodes.at(kSatellite).is_running())
      adopted_count = nodes.at(kSatellite).get_engine().get_catalog().list_statuses({}).statuses.size();
  };
  expect_all_visible();
  EXPECT_EQ(adopted_count, 0);
}

TEST_P(SimulatedPullTest, WipedGatewaysLogNoRequestOnABareMountPoint) {
  for (const Duration time : {1s, 7s, 25s}) add_pull(time, 1000, kArchive);
  add_pass(kStation, 30s, 35s);
  scenario.plan.clear();
  simulation_case.store_faults = {{.type = StoreFaultType::kUnmount, .time = 4s, .duration = 6s}};
  scenario.events = {{4s, kKill, kStation, 16s}, {4s, kKill, kOtherStation, 16s}, {4s, kWipe, kArchive, 1s}};
  expect_rows_in_order();
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  scenario.events.push_back({4s, kWipe, kOtherArchive, 1s});
  expect_rows_in_order();
}

TEST_P(SimulatedPullTest, PausedGatewayLearnsAnOutcomeThatTheRestoredStoreLacks) {
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  add_pull(0s, 500'000);
  add_pass(kStation, 1s, 100s);
  scenario.duration = 20s;
  scenario.drain = 80s;
  simulation_case.must_drain = true;
  simulation_case.store_faults = {{.type = StoreFaultType::kRestore, .time = 7s, .snapshot_time = 500ms}};
  for (const auto& [paused, other] : {NodePair(kArchive, kOtherArchive), NodePair(kOtherArchive, kArchive)}) {
    scenario.events = {{900ms, kPause, paused, 14s}, {7s, kKill, other, 1s}};
    expect_all_visible();
  }
}

TEST_P(SimulatedPullTest, PullThatIsAbandonedBeforeItsTicketBlocksNothing) {
  for (int count = 0; count < 3; ++count) add_pull(0s);
  add_pass(kStation, 2s, 4s);
  scenario.events = {{.time = 1s, .action = kAbandon, .target = kSatellite, .transfer_index = 1}};
  EXPECT_EQ(run_fleet().rows.back().state, RowState::kVisible);
}

TEST_P(SimulatedPullTest, RestartWithALongQueueDelaysNoPublication) {
  add_pull(0s, 1'000'000);
  for (int count = 0; count < 5000; ++count) add_pull(0s, 100);
  add_pull(120s);
  add_pass(kStation, 100s, 102s);
  add_pass(kStation, 130s, 136s);
  scenario.events = {{110s, kKill, kSatellite, 1s}};
  EXPECT_LT(run_fleet().rows.front().visible_time.value(), 135s);
}

TEST_P(SimulatedPullTest, PrefetchingForAnAbsentNodeLeavesTheUplinkFull) {
  scenario = read_scenario("scenarios/prefetch_for_absent_node");
  EXPECT_GE(run_fleet().metrics.uplink.get_efficiency().value(), 0.94);
}

TEST_P(SimulatedPullTest, SecondNodeOnOneBackhaulStartsWithinASecond) {
  scenario = read_scenario("scenarios/shared_backhaul_pulls");
  const ScenarioContact& pass = scenario.contacts.back();
  const std::vector<ObservedTraceEvent> arrivals = run_and_list_arrivals({pass.node});
  ASSERT_FALSE(arrivals.empty());
  EXPECT_LT(arrivals.front().time, pass.start + 1s);
  EXPECT_GT(count_bytes(arrivals, pass.node),
            compute_capacity_bytes(pass.uplink, pass.end - pass.start) / 10 * 8);
}

TEST_P(SimulatedPullTest, StationsFetchLittleMoreThanTheNodeReceives) {
  for (int index = 0; index < 4; ++index)
    add_pass(index % 2 == 0 ? kStation : kOtherStation, index * 40s + 1s, index * 40s + 21s);
  for (int count = 0; count < 12; ++count) add_pull(0s, 2'000'000);
  const std::vector<ObservedTraceEvent> arrivals =
      run_and_list_arrivals({kSatellite, kStation, kOtherStation});
  EXPECT_LT(count_bytes(arrivals, kStation) + count_bytes(arrivals, kOtherStation),
            count_bytes(arrivals, kSatellite) / 10 * 14);
}

struct PausingStationTest : SimulatedPullTest {
  static constexpr std::uint64_t kCapacityBytes = 2'250'000;  // Of the uplink in 10 intervals of 900 ms.

  // Returns the bytes of a pull that arrive during those intervals.
  std::uint64_t measure_pulled_bytes(BitRate downlink_rate) {
    add_pass(kStation, 1s, 60s);
    scenario.plan.back().downlink = scenario.contacts.back().downlink = downlink_rate;
    add_pull(0s, 6'000'000);
    for (Duration time = 5s; time < 25s; time += 2s)
      scenario.events.push_back({time, kPause, kStation, 1100ms});
    std::uint64_t initial_bytes = 0;
    std::uint64_t final_bytes = 0;
    options.inspect_nodes = [&](const SimulationContext& context, SimulatedNodes& nodes) {
      nodes.at(kSatellite).get_engine().get_catalog().visit_statuses([&](const TransferStatus& status) {
        if (context.get_time() <= 6s) initial_bytes = status.custody_bytes;
        if (context.get_time() <= 25s) final_bytes = status.custody_bytes;
      });
    };
    expect_all_visible();
    return final_bytes - initial_bytes;
  }
};

INSTANTIATE_TEST_SUITE_P(, PausingStationTest, testing::Values(LinkProtocol::kCompact),
                         [](const auto& test_info) { return std::string(to_string(test_info.param)); });

TEST_P(PausingStationTest, StationServesAPullBetweenRepeatedPauses) {
  EXPECT_GT(measure_pulled_bytes(BitRate{8 * kBytesPerSecond}), kCapacityBytes / 3);
}

// The node then repeats its demand only once a second, as 0.3.0 always does.
TEST_P(PausingStationTest, KnownIssuePullBarelyAdvancesWithASlowDownlink) {
  const std::uint64_t pulled_bytes = measure_pulled_bytes(BitRate::from_mbps(0.2));
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(pulled_bytes, kCapacityBytes / 3), "pulled_bytes");
}

}  // namespace
}  // namespace obt
