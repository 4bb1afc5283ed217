// A deadline is admitted only if nothing known prevents it, and an admitted deadline is met.
#include <fstream>
#include <random>

#include "base/core/temporary_directory.h"
#include "programs/lab/simulated_fleet.h"

namespace obt {
namespace {

using testing::HasSubstr;
using enum DeadlineStatus;

constexpr InfeasiblePolicy kRefuse = InfeasiblePolicy::kRefuse;

// Each byte is one of value_count random values.
void write_random_file(const Path& path, std::uint64_t size_bytes, unsigned value_count) {
  std::string content(size_bytes, 0);
  std::mt19937 generator(size_bytes);
  std::ranges::generate(content, [&] { return static_cast<char>(generator() % value_count); });
  std::ofstream(path) << content;
}

struct SimulatedDeadlineTest : SimulatedFleet {
  SimulatedDeadlineTest() {
    options.inspect_nodes = [this](const SimulationContext& context, SimulatedNodes& running_nodes) {
      nodes = &running_nodes;
      while (!checks.empty() && checks.begin()->first <= context.get_time())
        checks.extract(checks.begin()).mapped()();
    };
  }

  void TearDown() override { EXPECT_TRUE(checks.empty()); }

  void add_transfer(Direction direction, const std::string& stream, std::uint64_t size_bytes, Duration time,
                    std::optional<Duration> deadline = {},
                    InfeasiblePolicy policy = InfeasiblePolicy::kQueue) {
    scenario.transfers.push_back({time, kSatellite, direction, stream, size_bytes, deadline, policy});
  }

  TransferStatus get_status(const std::string& stream, NodeId node = kSatellite) const {
    for (const TransferStatus& status :
         nodes->at(node).get_engine().get_catalog().list_statuses({}).statuses) {
      if (status.stream == stream) return status;
    }
    throw std::out_of_range("no transfer has stream=" + stream);
  }

  // The station forwards 1 MB in about 8.5 s.
  void add_pass_with_slow_backhaul() {
    scenario.nodes[kStation - 1].backhaul = BitRate::from_mbps(1);
    add_pass(kStation, 1s, 60s);
  }

  SimulatedNodes* nodes = nullptr;
  std::map<Duration, std::function<void()>> checks;  // By the time at which they run.
};
OBT_TEST_BOTH_PROTOCOLS(SimulatedDeadlineTest);

TEST_P(SimulatedDeadlineTest, AdmissionSurvivesARestart) {
  add_pass(kStation, 10s, 20s);
  add_transfer(Direction::kPush, "admitted", 7'000'000, 1s, 22s, kRefuse);
  add_transfer(Direction::kPush, "queued", 6'000'000, 2s, 19s);
  scenario.events = {{3s, EventAction::kKill, kSatellite, 1s}};
  checks[8s] = [this] {
    EXPECT_EQ(get_status("admitted").deadline_status, kOnTrack);
    EXPECT_EQ(get_status("queued").deadline_status, kInfeasible);
  };
  EXPECT_LE(run_fleet().rows[0].visible_time.value(), 22s);
}

TEST_P(SimulatedDeadlineTest, PullThatDoesNotFitTheInboxIsNotAdmitted) {
  scenario.nodes[kSatellite - 1].storage_bytes = 400'000;
  add_pass(kStation, 1s, 20s);
  add_transfer(Direction::kPull, "stored", 200'000, 0s);
  add_transfer(Direction::kPull, "refused", 200'000, 6s, 60s, kRefuse);
  add_transfer(Direction::kPull, "queued", 200'000, 8s, 60s);
  checks[15s] = [this] { EXPECT_EQ(get_status("queued").deadline_status, kInfeasible); };
  const RowOutcome row = run_fleet().rows[1];
  EXPECT_EQ(row.state, RowState::kRefused);
  EXPECT_THAT(row.reason, HasSubstr("storage on the node"));
}

TEST_P(SimulatedDeadlineTest, PullDoesNotTakeTheStorageOfAnAdmittedPull) {
  scenario.nodes[kSatellite - 1].storage_bytes = 4'000'000;
  add_pass(kStation, 1s, 50s);
  add_transfer(Direction::kPull, "first", 1'500'000, 2s, 25s, kRefuse);
  add_transfer(Direction::kPull, "admitted", 1'000'000, 3s, 45s, kRefuse);
  add_transfer(Direction::kPull, "refused", 1'000'000, 4s, 35s, kRefuse);
  const Report report = run_fleet();
  EXPECT_EQ(report.rows[1].state, RowState::kVisible);
  EXPECT_EQ(report.rows[2].state, RowState::kRefused);
}

TEST_P(SimulatedDeadlineTest, AdmittedPullKeepsItsStorageAcrossARestart) {
  scenario.nodes[kSatellite - 1].storage_bytes = 4'000'000;
  add_pass(kStation, 1s, 6s);
  add_pass(kStation, 15s, 50s);
  add_transfer(Direction::kPull, "first", 1'500'000, 2s, 25s, kRefuse);
  add_transfer(Direction::kPull, "admitted", 1'000'000, 3s, 45s, kRefuse);
  add_transfer(Direction::kPull, "queued", 1'000'000, 4s, 35s);
  scenario.events = {{9s, EventAction::kKill, kSatellite, 1s}};
  EXPECT_EQ(run_fleet().rows[1].state, RowState::kVisible);
}

TEST_P(SimulatedDeadlineTest, AnotherStationTellsWhetherAnOutageHasEnded) {
  add_pass(kStation, 1s, 20s);
  add_pass(kOtherStation, 40s, 45s);
  add_pass(kStation, 60s, 70s);
  add_transfer(Direction::kPush, "stream", 1000, 50s, 70s, kRefuse);
  scenario.events = {{3s, EventAction::kKill, kArchive, 22s}};
  EXPECT_EQ(run_fleet().rows[0].state, RowState::kVisible);
  scenario.events = {{3s, EventAction::kPartition, kStation, 80s}};
  EXPECT_EQ(run_fleet().rows[0].state, RowState::kRefused);
}

TEST_P(SimulatedDeadlineTest, GatewayDoesNotSubtractADrainedStationTwice) {
  add_pass(kStation, 1s, 8s);
  add_pass(kOtherStation, 10s, 13s);
  add_pass(kStation, 40s, 50s);
  add_pass(kOtherStation, 60s, 70s);
  simulation_case.station_drain = {kStation, 2s, 100s};
  scenario.events = {{14s, EventAction::kKill, kStation, 70s}};
  add_transfer(Direction::kPush, "stream", 5 * kBytesPerSecond, 9s, 75s, kRefuse);
  checks[38s] = [this] { EXPECT_EQ(get_status("stream", kArchive).deadline_status, kOnTrack); };
  expect_all_visible();
}

TEST_P(SimulatedDeadlineTest, ArchiveOutageSuspendsAdmission) {
  add_pass(kStation, 1s, 15s);
  add_pass(kStation, 25s, 35s);
  scenario.events = {{3s, EventAction::kKill, kArchive, 19s}};
  add_transfer(Direction::kPush, "admitted", 3'000'000, 2s, 34s, kRefuse);
  add_transfer(Direction::kPush, "in-contact", 100'000, 12s, 34s, kRefuse);
  add_transfer(Direction::kPush, "between-passes", 100'000, 20s, 34s, kRefuse);
  add_transfer(Direction::kPush, "after-outage", 100'000, 28s, 34s, kRefuse);
  checks[13s] = [this] { EXPECT_EQ(get_status("admitted").deadline_status, kInfeasible); };
  const Report report = run_fleet();
  for (const int index : {0, 3}) EXPECT_EQ(report.rows[index].state, RowState::kVisible);
  for (const int index : {1, 2}) {
    EXPECT_EQ(report.rows[index].state, RowState::kRefused);
    EXPECT_THAT(report.rows[index].reason, HasSubstr("gs-1"));
  }
}

TEST_P(SimulatedDeadlineTest, DrainedStationAddsNoCapacity) {
  add_pass(kStation, 1s, 20s);
  add_pass(kOtherStation, 25s, 35s);
  simulation_case.station_drain = {kStation, 2s, 39s};
  add_transfer(Direction::kPush, "refused", 1'000'000, 8s, 20s, kRefuse);
  add_transfer(Direction::kPush, "admitted", 1'000'000, 8s, 35s, kRefuse);
  checks[15s] = [this] { EXPECT_EQ(get_status("admitted").deadline_status, kOnTrack); };
  const Report report = run_fleet();
  EXPECT_EQ(report.rows[0].state, RowState::kRefused);
  EXPECT_THAT(report.rows[0].reason, HasSubstr("gs-1"));
  EXPECT_LE(report.rows[1].visible_time.value(), 35s);
}

TEST_P(SimulatedDeadlineTest, DrainingStationWithABacklogAddsNoCapacity) {
  add_pass_with_slow_backhaul();
  add_transfer(Direction::kPush, "backlog", 2'000'000, 0s);
  simulation_case.station_drain = {kStation, 5s, 58s};
  add_transfer(Direction::kPush, "refused", 100'000, 7s, 50s, kRefuse);
  EXPECT_EQ(run_fleet().rows[1].state, RowState::kRefused);
}

// The push is admitted and sent before the node hears of the drain: blindly, or during the contact.
TEST_P(SimulatedDeadlineTest, BytesThatADrainingStationRejectsKeepNoAdmission) {
  add_pass(kStation, 5s, 60s);
  for (const Duration submission_time : {2s, 6s}) {
    scenario.transfers.clear();
    add_transfer(Direction::kPush, "admitted", 10'000, submission_time, 30s);
    simulation_case.station_drain = {kStation, submission_time + 1ms, 45s};
    for (Duration time = 8s; time < 29s; time += 1s) {
      checks[time] = [this] {
        EXPECT_EQ(get_status("admitted").reason.code, ReasonCode::kWaitingForStationStorage);
        EXPECT_EQ(get_status("admitted").deadline_status, kInfeasible);
      };
    }
    run_fleet();
  }
}

TEST_P(SimulatedDeadlineTest, NoDeadlineIsAdmittedBehindAFailedPushOfALostDisk) {
  add_pass(kStation, 1s, 60s);
  add_transfer(Direction::kPush, "blocked", 10 * kBytesPerSecond, 0s);
  add_transfer(Direction::kPush, "blocked", 1000, 15s, 25s, kRefuse);
  add_transfer(Direction::kPush, "other", 1000, 15s, 25s, kRefuse);
  add_transfer(Direction::kPush, "blocked", 1000, 16s, 50s);
  add_transfer(Direction::kPush, "blocked", 1000, 35s, 45s, kRefuse);
  scenario.events = {{4s, EventAction::kWipe, kSatellite, 1s}, {30s, EventAction::kAbandon, kArchive}};
  checks[20s] = [this] {
    const TransferStatus status = nodes->at(kSatellite)
                                      .get_engine()
                                      .get_catalog()
                                      .list_statuses({.file_name = "row-4.bin"})
                                      .statuses.at(0);
    EXPECT_EQ(status.deadline_status, kInfeasible);
    EXPECT_THAT(status.reason.text, HasSubstr("which this node has lost"));
  };
  const Report report = run_fleet();
  EXPECT_EQ(report.rows[1].state, RowState::kRefused);
  for (const std::size_t index : {2, 3, 4}) EXPECT_EQ(report.rows[index].state, RowState::kVisible);
}

// Row 2 has the same size as the lost push, and row 3 the same content.
TEST_P(SimulatedDeadlineTest, RepetitionOfALostPushIsAdmitted) {
  const TemporaryDirectory directory;
  const Path path = directory.get_path() / "checkpoint";
  constexpr std::uint64_t kSizeBytes = 5 * kBytesPerSecond;
  write_random_file(path, kSizeBytes, /*value_count=*/256);
  add_pass(kStation, 1s, 60s);
  add_transfer(Direction::kPush, "blocked", kSizeBytes, 0s);
  for (const Duration time : {14s, 15s})
    add_transfer(Direction::kPush, "blocked", kSizeBytes, time, 55s, kRefuse);
  add_transfer(Direction::kPush, "blocked", 1000, 16s, 55s, kRefuse);
  scenario.transfers[0].file = scenario.transfers[2].file = path;
  scenario.events = {{3s, EventAction::kWipe, kSatellite, 1s}};
  const Report report = run_fleet();
  EXPECT_EQ(report.rows[1].state, RowState::kRefused);
  for (const std::size_t index : {0, 2, 3}) EXPECT_EQ(report.rows[index].state, RowState::kVisible);
}

// Row 3 would repair row 1, and then wait for row 2 until its abandonment.
TEST_P(SimulatedDeadlineTest, RepetitionIsRefusedBehindASecondLostPush) {
  const TemporaryDirectory directory;
  const Path path = directory.get_path() / "checkpoint";
  constexpr std::uint64_t kSizeBytes = 5 * kBytesPerSecond;
  write_random_file(path, kSizeBytes, /*value_count=*/256);
  add_pass(kStation, 1s, 60s);
  for (const Duration time : {0ms, 500ms}) add_transfer(Direction::kPush, "blocked", kSizeBytes, time);
  add_transfer(Direction::kPush, "blocked", kSizeBytes, 15s, 55s, kRefuse);
  scenario.transfers[0].file = scenario.transfers[2].file = path;
  scenario.events = {{3s, EventAction::kWipe, kSatellite, 1s}, {40s, EventAction::kAbandon, kArchive}};
  EXPECT_EQ(run_fleet().rows[2].state, RowState::kRefused);
}

// Between two contacts, every lost push is repeated but the second or the last.
TEST_P(SimulatedDeadlineTest, NoDeadlineIsAdmittedWhileOneOfManyLostPushesIsNotRepeated) {
  const TemporaryDirectory directory;
  constexpr std::uint64_t kSizeBytes = 3 * kBytesPerSecond;
  constexpr std::size_t kLostCount = 6;
  const auto add_file = [&](std::size_t index, Duration time) {
    add_transfer(Direction::kPush, "blocked", kSizeBytes + index, time + index * 10ms);
    scenario.transfers.back().file = directory.get_path() / std::to_string(index);
  };
  for (std::size_t index = 0; index < kLostCount; ++index)
    write_random_file(directory.get_path() / std::to_string(index), kSizeBytes + index, /*value_count=*/256);
  add_pass(kStation, 1s, 14s);
  add_pass(kStation, 20s, 90s);
  scenario.events = {{2500ms, EventAction::kWipe, kSatellite, 1s}, {60s, EventAction::kAbandon, kArchive}};
  for (const std::size_t omitted_index : {std::size_t{1}, kLostCount - 1}) {
    scenario.transfers.clear();
    for (std::size_t index = 0; index < kLostCount; ++index) add_file(index, 0s);
    for (std::size_t index = 0; index < kLostCount; ++index) {
      if (index != omitted_index) add_file(index, 16s);
    }
    add_transfer(Direction::kPush, "blocked", 1000, 17s, 85s, kRefuse);
    EXPECT_EQ(run_fleet().rows.back().state, RowState::kRefused) << omitted_index;
  }
  // A notice names five lost pushes, so the node knows that it has repeated all of those.
  scenario.transfers.clear();
  scenario.events.pop_back();
  for (const Duration time : {0s, 16s}) {
    for (std::size_t index = 0; index < 5; ++index) add_file(index, time);
  }
  add_transfer(Direction::kPush, "blocked", 1000, 17s, 85s, kRefuse);
  EXPECT_EQ(run_fleet().rows.back().state, RowState::kVisible);
}

// Rows 3 and 5 repair rows 1 and 2. Row 4 comes between them.
TEST_P(SimulatedDeadlineTest, DeadlinesAreAdmittedOnceBothLostPushesAreRepeated) {
  const TemporaryDirectory directory;
  const std::array paths{directory.get_path() / "first", directory.get_path() / "second"};
  constexpr std::uint64_t kSizeBytes = 5 * kBytesPerSecond;
  write_random_file(paths[0], kSizeBytes, /*value_count=*/256);
  write_random_file(paths[1], kSizeBytes + 1, /*value_count=*/256);
  add_pass(kStation, 1s, 60s);
  add_transfer(Direction::kPush, "blocked", kSizeBytes, 0s);
  add_transfer(Direction::kPush, "blocked", kSizeBytes + 1, 500ms);
  add_transfer(Direction::kPush, "blocked", kSizeBytes, 15s);
  add_transfer(Direction::kPush, "blocked", 1000, 15500ms, 55s, kRefuse);
  add_transfer(Direction::kPush, "blocked", kSizeBytes + 1, 16s, 55s, kRefuse);
  scenario.transfers[0].file = scenario.transfers[2].file = paths[0];
  scenario.transfers[1].file = scenario.transfers[4].file = paths[1];
  scenario.events = {{3s, EventAction::kWipe, kSatellite, 1s}};
  const Report report = run_fleet();
  EXPECT_EQ(report.rows[3].state, RowState::kRefused);
  for (const std::size_t index : {0, 1, 2, 4}) EXPECT_EQ(report.rows[index].state, RowState::kVisible);
}

// Row 1 waits for gs-1 until 20 s. The contact ends as soon as the node lists it as visible.
TEST_P(SimulatedDeadlineTest, VisiblePushBlocksNoDeadline) {
  add_pass(kStation, 1s, 5s);
  add_pass(kOtherStation, 10s, 30s);
  add_pass(kOtherStation, 50s, 60s);
  add_transfer(Direction::kPush, "logs", 2 * kBytesPerSecond, 0s);
  add_transfer(Direction::kPush, "logs", 1000, 35s, 100s, kRefuse);
  scenario.events = {{1500ms, EventAction::kPartition, kStation, 18500ms}};
  simulation_case.packet_filter = [this](NodePair pair, Duration time, std::size_t) {
    const bool is_dropped = pair == NodePair(kOtherStation, kSatellite) && 10s < time && time < 40s &&
                            nodes->at(kSatellite).get_engine().get_catalog().get_last_serial() > 0;
    return is_dropped ? std::nullopt : std::optional<Duration>(0s);
  };
  EXPECT_EQ(run_fleet().rows[1].state, RowState::kVisible);
}

// The stream has continued when gs-1 returns with a part of row 2.
TEST_P(SimulatedDeadlineTest, SupersededPushBlocksNoDeadline) {
  add_pass(kStation, 1s, 8s);
  add_pass(kOtherStation, 12s, 70s);
  add_transfer(Direction::kPush, "logs", 1000, 0s);
  add_transfer(Direction::kPush, "logs", 10 * kBytesPerSecond, 6s);
  add_transfer(Direction::kPush, "logs", 1000, 13s);
  add_transfer(Direction::kPush, "logs", 1000, 55s, 65s, kRefuse);
  scenario.events = {{5s, EventAction::kPartition, kStation, 30s}, {9s, EventAction::kWipe, kSatellite, 1s}};
  simulation_case.decommissions = {{kArchive, 20s, kStation}};
  checks[54s] = [this] {
    const Catalog& catalog = nodes->at(kArchive).get_engine().get_catalog();
    EXPECT_EQ(catalog.list_statuses({.file_name = "row-2.bin"}).statuses.at(0).state, TransferState::kFailed);
  };
  EXPECT_EQ(run_fleet().rows[3].state, RowState::kVisible);
}

// Rows 2 and 3 reach only gs-1, which loses its disk. Row 4 names row 3, which the operator abandons.
TEST_P(SimulatedDeadlineTest, WaitForLostManifestsIsAProblemAndAdmitsNoDeadline) {
  for (const Duration time : {0s, 6s, 6s, 11s}) add_transfer(Direction::kPush, "logs", 1000, time);
  add_transfer(Direction::kPush, "logs", 1000, 35s, 45s, kRefuse);
  add_pass(kStation, 1s, 9s);
  add_pass(kOtherStation, 12s, 12300ms);
  scenario.contacts.back().uplink = {};
  add_pass(kOtherStation, 20s, 60s);
  scenario.events = {{5s, EventAction::kPartition, kStation, 11s},
                     {10s, EventAction::kWipe, kStation, 1s},
                     {15s, EventAction::kWipe, kSatellite, 1s},
                     {28s, EventAction::kAbandon, kArchive}};
  scenario.events.back().transfer_index = 2;
  simulation_case.stream_releases = {{kArchive, 45s, 3}};
  std::vector<std::ptrdiff_t> problem_counts;
  for (const Duration time : {40s, 50s}) {
    checks[time] = [&] {
      const NodeSnapshot snapshot = nodes->at(kArchive).get_engine().get_snapshot();
      problem_counts.push_back(std::ranges::count(snapshot.nodes.front().problems, "stream_awaits_manifests",
                                                  &ProblemGroup::kind));
    };
  }
  const Report report = run_fleet();
  EXPECT_THAT(problem_counts, testing::ElementsAre(1, 0));
  EXPECT_EQ(report.rows[3].state, RowState::kVisible);
  EXPECT_EQ(report.rows[4].state, RowState::kRefused);
}

// For packet filters that select messages by the size of their datagrams.
using CompactDeadlineTest = SimulatedDeadlineTest;
INSTANTIATE_TEST_SUITE_P(, CompactDeadlineTest, testing::Values(LinkProtocol::kCompact),
                         [](const auto& test_info) { return std::string(to_string(test_info.param)); });

// The disk holds both files, but only one compressed payload beside them.
TEST_P(CompactDeadlineTest, FragmentsThatPrecedeTheReplyGetNoDistantDeadlineRefused) {
  const TemporaryDirectory directory;
  add_pass(kStation, 1s, 60s);
  add_transfer(Direction::kPull, "bulk", 8'000'000, 1s);
  add_transfer(Direction::kPull, "urgent", 6'000'000, 6s, 1000s, kRefuse);
  for (ScenarioTransfer& transfer : scenario.transfers) {
    transfer.file = directory.get_path() / transfer.stream;
    write_random_file(transfer.file, transfer.size_bytes, /*value_count=*/64);
  }
  const auto get_urgent_state = [this] {
    checks[500ms] = [this] {
      SimulatedFileSystem& disk = nodes->at(kSatellite).get_disk();
      disk.set_capacity(disk.get_used_bytes() + 40'000'000);
    };
    return std::string(to_string(run_fleet().rows[1].state));
  };
  EXPECT_EQ(get_urgent_state(), "visible");
  simulation_case.packet_filter = [](NodePair pair, Duration time, std::size_t size_bytes) {
    const bool is_dropped =
        pair == NodePair(kStation, kSatellite) && 6s < time && time < 9s && size_bytes < 1000;
    return is_dropped ? std::nullopt : std::optional<Duration>(0s);
  };
  EXPECT_EQ(get_urgent_state(), "visible");
}

TEST_P(SimulatedDeadlineTest, OneWayPassAdmitsNoDeadline) {
  add_pass(kStation, 5s, 15s);
  add_pass(kOtherStation, 20s, 30s);
  for (auto* rows : {&scenario.plan, &scenario.contacts}) rows->front().downlink = rows->back().uplink = {};
  add_transfer(Direction::kPull, "pull", 500'000, 1s, 17s, kRefuse);
  add_transfer(Direction::kPush, "push", 7'000'000, 1s, 32s, kRefuse);
  for (const RowOutcome& row : run_fleet().rows) EXPECT_THAT(row.reason, HasSubstr("lack the capacity"));
}

TEST_P(SimulatedDeadlineTest, StationForwardsTheEarliestDeadlineFirst) {
  add_pass_with_slow_backhaul();
  add_transfer(Direction::kPush, "admitted", 1'000'000, 3s, 15s, kRefuse);
  for (int index = 0; index < 8; ++index) add_transfer(Direction::kPush, "logs", 125'000, 3100ms, 1h);
  EXPECT_LE(run_fleet().rows[0].visible_time.value(), 15s);
}

TEST_P(SimulatedDeadlineTest, PredecessorInheritsPriorityAtAStation) {
  add_pass_with_slow_backhaul();
  add_transfer(Direction::kPush, "weights", 1'000'000, 3s);
  add_transfer(Direction::kPush, "weights", 1000, 3050ms, 15s, kRefuse);
  scenario.transfers.back().priority = 5;
  for (int index = 0; index < 8; ++index) add_transfer(Direction::kPush, "logs", 125'000, 3100ms);
  EXPECT_LE(run_fleet().rows[1].visible_time.value(), 15s);
}

TEST_P(SimulatedDeadlineTest, LateAndInfeasiblePushesDoNotDisplaceAnAdmittedOneAtAStation) {
  add_pass_with_slow_backhaul();
  add_transfer(Direction::kPush, "admitted", 1'000'000, 3s, 15s, kRefuse);
  for (int index = 0; index < 8; ++index) {
    add_transfer(Direction::kPush, "late", 125'000, 3100ms, 1s);
    add_transfer(Direction::kPush, "infeasible", 125'000, 3100ms, 14s);
  }
  EXPECT_LE(run_fleet().rows[0].visible_time.value(), 15s);
}

TEST_P(SimulatedDeadlineTest, GatewayJudgesAPullByTheTimeOfItsPublication) {
  add_pass(kStation, 1s, 30s);
  add_transfer(Direction::kPull, "pull", 500'000, 2s, 10s);
  drop_packets({kSatellite, kStation}, 4s, 20s);
  checks[29s] = [this] {
    EXPECT_EQ(get_status("pull").deadline_status, kOnTrack);
    EXPECT_EQ(get_status("pull", kArchive).deadline_status, kOnTrack);
    EXPECT_EQ(get_status("pull", kArchive).final_time.value(), get_status("pull").final_time);
  };
  expect_all_visible();
}

TEST_P(SimulatedDeadlineTest, GatewayShowsTheNodesReasonForARefusedPull) {
  add_pass(kStation, 1s, 10s);
  add_transfer(Direction::kPull, "pull", 5'000'000, 2s, 9s, kRefuse);
  checks[9s] = [this] {
    EXPECT_EQ(get_status("pull").reason.code, ReasonCode::kDeadlineInfeasible);
    EXPECT_EQ(get_status("pull", kArchive).reason, get_status("pull").reason);
    EXPECT_EQ(get_status("pull", kArchive).deadline_status, kInfeasible);
  };
  run_fleet();
}

TEST_P(SimulatedDeadlineTest, AdmissionAllowsTheTimeToDecodeText) {
  add_pass(kStation, 1s, 40s);
  for (auto* rows : {&scenario.plan, &scenario.contacts}) rows->front().uplink = BitRate::from_mbps(100);
  add_transfer(Direction::kPull, "text", 12'000'000, 20s, 23s, kRefuse);
  scenario.transfers.back().content = ContentKind::kText;
  add_transfer(Direction::kPull, "random", 6'000'000, 30s, 33s, kRefuse);
  const Report report = run_fleet();
  EXPECT_EQ(report.rows[0].state, RowState::kRefused);
  EXPECT_EQ(report.rows[1].state, RowState::kVisible);
}

TEST_P(SimulatedDeadlineTest, PullNamesAStationWithAFullDisk) {
  add_pass(kStation, 5s, 20s);
  simulation_case.device_faults = {{DeviceFaultType::kFullDisk, kStation, 2s, 20s}};
  add_transfer(Direction::kPull, "pull", 500'000, 9s, 19s);
  checks[14s] = [this] {
    EXPECT_EQ(get_status("pull").reason.text, "waiting for storage at the station gs-1");
    EXPECT_EQ(get_status("pull").deadline_status, kInfeasible);
  };
  run_fleet();
}

TEST_P(SimulatedDeadlineTest, StoreOutageOfAnEndedPassRefusesNoDeadline) {
  add_pass(kStation, 1s, 25s);
  add_pass(kOtherStation, 60s, 70s);
  simulation_case.store_faults = {{.type = StoreFaultType::kUnmount, .time = 5s, .duration = 22s}};
  add_push(1000, 6s);
  add_transfer(Direction::kPush, "stream", 1000, 22s, 100s, kRefuse);
  add_transfer(Direction::kPush, "stream", 1000, 45s, 100s, kRefuse);
  const Report report = run_fleet();
  EXPECT_EQ(report.rows[1].state, RowState::kRefused);
  EXPECT_EQ(report.rows[2].state, RowState::kVisible) << report.rows[2].reason;
}

}  // namespace
}  // namespace obt
