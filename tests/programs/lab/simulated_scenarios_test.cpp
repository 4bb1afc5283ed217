// Runs the directories of scenarios/ that cover drift, pulls, deadlines and storage, in virtual time.
#include "programs/lab/scenario_file.h"
#include "programs/lab/simulated_fleet.h"

namespace obt {
namespace {

struct SimulatedScenarioTest : SimulatedFleet {
  void load_scenario(const std::string& name) {
    scenario = read_scenario(Path("scenarios") / name);
    scenario.protocol = GetParam();
  }

  // Adds the figure to the output of --gtest_output.
  static double record_figure(const std::string& name, double value) {
    RecordProperty(name, fmt::format("{:.4f}", value));
    return value;
  }

  std::vector<Duration> list_visible_times(const Report& report, std::string_view stream) const {
    std::vector<Duration> times;
    for (std::size_t index = 0; index < report.rows.size(); ++index) {
      const ScenarioTransfer& transfer = scenario.transfers[index];
      const std::optional<Duration> time = report.rows[index].visible_time;
      if (transfer.node == kSatellite && transfer.stream == stream && time) times.push_back(*time);
    }
    return times;
  }
};
INSTANTIATE_TEST_SUITE_P(, SimulatedScenarioTest, testing::Values(LinkProtocol::kCompact),
                         [](const auto& test_info) { return std::string(to_string(test_info.param)); });

TEST_P(SimulatedScenarioTest, StalePlanCausesNeitherDuplicatesNorStarvation) {
  load_scenario("stale_plan");
  const Metrics metrics = expect_all_visible();
  EXPECT_LE(record_figure("downlink_duplicates", *metrics.downlink.get_duplicate_fraction()), 0.005);
  EXPECT_LE(record_figure("uplink_duplicates", *metrics.uplink.get_duplicate_fraction()), 0.005);
}

TEST_P(SimulatedScenarioTest, ResendAroundAPartitionTakesNoCapacityFromNewData) {
  load_scenario("stale_plan_long_passes");
  EXPECT_GE(*expect_all_visible().downlink.get_efficiency(), 0.95);
}

TEST_P(SimulatedScenarioTest, ArchiveOutageRefusesNoPush) {
  load_scenario("archive_outage");
  expect_all_visible();
}

TEST_P(SimulatedScenarioTest, OverloadedUplinkStaysFullAndFinishesFilesInTurn) {
  load_scenario("pull_overload");
  const Report report = run_fleet();
  EXPECT_GT(record_figure("uplink_efficiency", *report.metrics.uplink.get_efficiency()), 0.9);
  const std::vector<Duration> times = list_visible_times(report, "shards");
  ASSERT_GE(times.size(), 4U);
  EXPECT_LT(times.front(), 5s);  // The pass starts at 2 s, and a file takes 2.2 s.
  for (const RowOutcome& row : report.rows) {
    EXPECT_TRUE(row.state == RowState::kVisible || (row.state == RowState::kPending && !row.reason.empty()));
  }
  std::erase_if(scenario.transfers,
                [](const ScenarioTransfer& row) { return row.direction == Direction::kPull; });
  const double cost =
      *run_fleet().metrics.downlink.get_efficiency() - *report.metrics.downlink.get_efficiency();
  EXPECT_LT(record_figure("downlink_efficiency_cost", cost), 0.005);
}

TEST_P(SimulatedScenarioTest, AccuratePlanMeetsEveryAdmittedDeadline) {
  load_scenario("deadlines");
  const Report report = run_fleet();
  std::size_t accepted_count = 0;
  for (std::size_t index = 0; index < report.rows.size(); ++index) {
    const std::optional<Duration> deadline = scenario.transfers[index].deadline;
    if (!deadline || report.rows[index].state == RowState::kRefused) continue;
    EXPECT_LE(report.rows[index].visible_time.value_or(Duration::max()), *deadline) << "index=" << index;
    ++accepted_count;
  }
  EXPECT_GE(record_figure("accepted_count", accepted_count), 35);
}

TEST_P(SimulatedScenarioTest, UrgentFileOvertakesBulkDataWithin200Milliseconds) {
  load_scenario("urgent_file");
  std::map<std::size_t, Duration> first_send_times;
  options.inspect_nodes = [&](const SimulationContext& context, const SimulatedNodes&) {
    for (const auto& [time, node, event] : context.observation.trace) {
      if (event.type == TraceEventType::kSent && (node == kSatellite || event.peer == kSatellite)) {
        first_send_times.emplace(*context.find_row_index(event.id), time);
      }
    }
  };
  expect_all_visible();
  for (std::size_t index = 0; index < scenario.transfers.size(); ++index) {
    const ScenarioTransfer& transfer = scenario.transfers[index];
    if (!transfer.deadline) continue;
    const std::string name = fmt::format("{}_{}_delay_s", to_string(transfer.direction), index);
    EXPECT_LE(record_figure(name, to_seconds(first_send_times.at(index) - transfer.time)), 0.2);
  }
}

TEST_P(SimulatedScenarioTest, SmallFilesCostLittleMoreThanTheirHeaders) {
  constexpr double kHeaderBytesPerFile = 300;  // Less than a signed manifest and a bundle header.
  load_scenario("small_files");
  const LinkUsage mixed = expect_all_visible().downlink;
  const std::size_t small_count = std::erase_if(
      scenario.transfers, [](const ScenarioTransfer& row) { return row.size_bytes < kMebibyte; });
  const double cost = *expect_all_visible().downlink.get_efficiency() - *mixed.get_efficiency();
  EXPECT_LE(record_figure("efficiency_cost", cost),
            0.02 + record_figure("header_share", small_count * kHeaderBytesPerFile / mixed.capacity_bytes));
}

// The second station alone completes the files at 23 s; using both contacts fully would take 190 s.
TEST_P(SimulatedScenarioTest, ThinBackhaulDoesNotDelayDelivery) {
  load_scenario("thin_backhaul");
  EXPECT_LT(record_figure("maximum_latency_s", to_seconds(expect_all_visible().push_latency->maximum)), 23);
}

TEST_P(SimulatedScenarioTest, WrongClocksCostNoEfficiency) {
  load_scenario("clock_skew");
  EXPECT_GT(record_figure("downlink_efficiency", *expect_all_visible().downlink.get_efficiency()), 0.92);
}

TEST_P(SimulatedScenarioTest, ExpiredPlanCostsNoEfficiency) {
  load_scenario("expired_plan");
  EXPECT_GT(record_figure("downlink_efficiency", *expect_all_visible().downlink.get_efficiency()), 0.92);
}

TEST_P(SimulatedScenarioTest, LoadedPlanReachesOrbitalNodes) {
  load_scenario("live_plan_load");
  EXPECT_EQ(expect_all_visible().admitted_deadline_count, 1U);
}

TEST_P(SimulatedScenarioTest, FullStationPushesBackAndRecovers) {
  load_scenario("full_station");
  EXPECT_LE(expect_all_visible().duplicate_fraction, 0.005);
}

TEST_P(SimulatedScenarioTest, FileLargerThanEveryStationCrossesAtFullRate) {
  load_scenario("file_larger_than_stations");
  EXPECT_GT(record_figure("downlink_efficiency", *expect_all_visible().downlink.get_efficiency()), 0.92);
}

}  // namespace
}  // namespace obt
