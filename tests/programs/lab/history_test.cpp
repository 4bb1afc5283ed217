#include <gtest/gtest-spi.h>

#include <sstream>

#include "programs/lab/simulated_fleet.h"
#include "programs/lab/simulator/history_minimizer.h"
#include "roles/gateway/fleet/fleet_reader.h"

namespace obt {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

const Path kHistoryDirectory = "tests/programs/lab/histories";
// A change of the product's timing changes what one seed does, so each history also runs under the next
// seeds.
constexpr std::uint64_t kSeedsPerHistory = 5;

std::vector<std::string> list_history_names() {
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(kHistoryDirectory))
    names.push_back(entry.path().stem());
  std::ranges::sort(names);
  return names;
}

using StoredHistoryTest = testing::TestWithParam<std::string>;
INSTANTIATE_TEST_SUITE_P(, StoredHistoryTest, testing::ValuesIn(list_history_names()),
                         [](const auto& test_info) { return test_info.param; });

TEST_P(StoredHistoryTest, KeepsPromises) {
  SimulationCase simulation_case = read_history(kHistoryDirectory / (GetParam() + ".history"));
  for (std::uint64_t index = 0; index < kSeedsPerHistory; ++index, ++simulation_case.scenario.seed)
    EXPECT_EQ(find_first_violation(simulation_case), std::nullopt)
        << "seed=" << simulation_case.scenario.seed;
}

TEST(LongHistoryTest, WipedGatewayWaitsForASilentStationADayLater) {
  const Path path = kHistoryDirectory / "../long_histories/silent_station_a_day_after_gateway_wipe.history";
  EXPECT_EQ(find_first_violation(read_history(path)), std::nullopt);
}

SimulationCase parse_history(std::string_view text) { return read_history({"test.history", text}); }

// gs-1 takes the push while it is cut off. Until the partition ends, no node can know its duration.
Report simulate_cut_off_station(int partition_seconds) {
  return run_simulation(parse_history(R"(
settings seed=1 duration=100 drain=600 must_drain=true
drain_passes
node name=sat-1 role=orbital
node name=gs-1 role=station
node name=gs-2 role=station
node name=archive-1 role=archive
contact node=sat-1 station=gs-1 start=15 end=18 downlink_mbps=4 uplink_mbps=2 delay=0.03
contact node=sat-1 station=gs-2 start=60 end=70 downlink_mbps=4 uplink_mbps=2 delay=0.03
transfer row=1 time=0 node=sat-1 direction=push stream=a size_bytes=600000
event action=partition time=1 node=gs-1 duration=)" +
                                      std::to_string(partition_seconds)));
}

TEST(OpenHistoryTest, CutOffStationDoesNotBlockItsStream) {
  EXPECT_LT(simulate_cut_off_station(/*partition_seconds=*/500).metrics.push_latency.value().p99, 70s);
}

// Expected to fail: the previous test requires that resend, in a history that is identical until 91 s.
TEST(OpenHistoryTest, KnownIssueRangesThatACutOffStationSignalledAreSentAgain) {
  const Report report = simulate_cut_off_station(/*partition_seconds=*/90);
  EXPECT_TRUE(report.violations.empty());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(report.metrics.downlink.repair_bytes, 0), "repair_bytes");
}

// It failed in 3 of these timings.
TEST(HistoryTest, ReplacedShardIsKeptAfterTheLossOfATicket) {
  constexpr std::uint64_t kMaximumSeed = 60;
  SimulationCase simulation_case =
      read_history(kHistoryDirectory / "shard_collected_after_loss_of_ticket.history");
  for (std::uint64_t seed = 1; seed <= kMaximumSeed; ++seed) {
    simulation_case.scenario.seed = seed;
    EXPECT_EQ(find_first_violation(simulation_case), std::nullopt) << "seed=" << seed;
  }
}

// Expected to fail: archive-1 cannot tell this rollback from a restart, and no other ground node knows of
// row 2. Row 1 makes it record that it has heard sat-1.
TEST(OpenHistoryTest, KnownIssueReplacedShardIsCollectedAfterARollbackOfStoreAndGateway) {
  const std::optional<std::string> violation = find_first_violation(parse_history(R"(
settings seed=1 duration=50 drain=600 must_drain=true
drain_passes first_pass_delay=60
node name=sat-1 role=orbital
node name=gs-1 role=station
node name=archive-1 role=archive
contact node=sat-1 station=gs-1 start=1 end=3 downlink_mbps=4 uplink_mbps=1 delay=0.03
contact node=sat-1 station=gs-1 start=41 end=43 downlink_mbps=4 uplink_mbps=1 delay=0.03
transfer row=1 time=0 node=sat-1 direction=pull stream=a size_bytes=1000
transfer row=2 time=40 node=sat-1 direction=pull stream=a size_bytes=600000
shard_put time=5 row=1 is_replacement=true
event action=wipe time=45 node=gs-1 duration=1
event action=rollback time=45 node=archive-1 duration=1 snapshot_time=40.5
store_fault type=restore time=45 snapshot_time=40.5 duration=2
shard_put time=48 row=2 is_replacement=true
)"));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(violation, std::nullopt), "the store has no shard payload");
}

// Expected to fail: gs-2 receives only from the nodes to which it has sent, and has no cause to send to gs-1.
TEST(OpenHistoryTest, KnownIssueStationBehindANatTakesNoCopyDuringAnArchiveOutage) {
  const auto count_copied_bytes = [](bool has_nat) {
    constexpr NodeId kPublicStation = 2;
    constexpr NodeId kNatStation = 3;
    SimulationCase simulation_case = parse_history(R"(
settings seed=1 duration=40 drain=1 ground_protocol=ltp
node name=sat-1 role=orbital
node name=gs-1 role=station
node name=gs-2 role=station
node name=archive-1 role=archive
contact node=sat-1 station=gs-1 start=5 end=8 downlink_mbps=4 uplink_mbps=2 delay=0.03
transfer row=1 time=0 node=sat-1 direction=push stream=a size_bytes=100000
event action=kill time=1 node=archive-1 duration=90
)");
    bool has_mapping = !has_nat;
    simulation_case.packet_filter = [&](NodePair pair, Duration, std::size_t) {
      has_mapping |= pair == NodePair(kNatStation, kPublicStation);
      return has_mapping || pair != NodePair(kPublicStation, kNatStation) ? std::optional<Duration>(0s)
                                                                          : std::nullopt;
    };
    std::uint64_t size_bytes = 0;
    run_simulation(simulation_case,
                   {.inspect_nodes = [&](const SimulationContext&, const SimulatedNodes& nodes) {
                     size_bytes = nodes.at(kNatStation).get_engine().get_snapshot().nodes.front().used_bytes;
                   }});
    return size_bytes;
  };
  EXPECT_GE(count_copied_bytes(/*has_nat=*/false), 100'000);
  const std::uint64_t copied_bytes = count_copied_bytes(/*has_nat=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(copied_bytes, 100'000), "copied_bytes");
}

// Expected to fail: after kMinimumTransitBytes, gs-2 has room for the copy, but not for kMaximumSegmentBytes.
TEST(OpenHistoryTest, KnownIssueStationOf180KilobytesTakesNoCopy) {
  const std::optional<std::string> violation = find_first_violation(parse_history(R"(
settings seed=1 duration=20 drain=600 must_drain=true
drain_passes first_pass_delay=120
node name=sat-1 role=orbital
node name=gs-1 role=station
node name=gs-2 role=station storage_bytes=180000
node name=archive-1 role=archive
contact node=sat-1 station=gs-1 start=10 end=10.8 downlink_mbps=0.4 uplink_mbps=2 delay=0.03
transfer row=1 time=0 node=sat-1 direction=push stream=a size_bytes=40000
event action=kill time=15 node=gs-1
)"));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(violation, std::nullopt), "has not rebuilt a second copy");
}

// Runs a history that fails only in some timings under each seed up to kMaximumSeed, until one fails.
std::optional<std::string> find_violation_in_any_timing(std::string_view history) {
  constexpr std::uint64_t kMaximumSeed = 100;
  SimulationCase simulation_case = parse_history(history);
  for (std::uint64_t seed = 1; seed <= kMaximumSeed; ++seed) {
    simulation_case.scenario.seed = seed;
    if (std::optional<std::string> violation = find_first_violation(simulation_case)) return violation;
  }
  return std::nullopt;
}

// If the seed selects the deletion's record, the file is published again, and every other promise holds.
TEST(OpenHistoryTest, LossOfADeletionRecordAndItsGatewayKeepsPromises) {
  const std::optional<std::string> violation = find_violation_in_any_timing(R"(
settings seed=1 duration=19.902 drain=1800 must_drain=true
drain_passes
node name=sat-1 role=orbital
node name=gs-1 role=station
node name=gs-2 role=station backhaul_mbps=1.655
node name=archive-1 role=archive
contact node=sat-1 station=gs-2 start=0.014 end=1.158 downlink_mbps=4.534 uplink_mbps=1.963 delay=0.02
transfer row=1 time=0 node=sat-1 direction=push stream=model size_bytes=128414
event action=wipe time=5.504 node=archive-1 duration=1.293
device_fault type=power_loss time=0.78 node=sat-1 duration=9.272
store_fault type=damaged_record time=5.504 snapshot_time=1.253 duration=7.737
file_deletion time=2.551 node=archive-1 row=1 kept_count=0
)");
  EXPECT_EQ(violation, std::nullopt);
}

// No node and no record knows rows 1 and 2.
TEST(BaseHistoryTest, BasesOfForgottenPushesAreRemoved) {
  const std::optional<std::string> violation = find_violation_in_any_timing(R"(
settings seed=1 duration=21.919 drain=1800 must_drain=true mtu=1280 ground_loss_fraction=0.1
drain_passes
node name=sat-1 role=orbital
node name=gs-1 role=station backhaul_mbps=1.755 backhaul_delay=0.04
node name=archive-1 role=archive
contact node=sat-1 station=gs-1 start=0.375675808 end=2.451182096 downlink_mbps=4.879041 uplink_mbps=2.710665 delay=0.02
transfer row=1 time=0 node=sat-1 direction=push stream=model size_bytes=112020 content=checkpoint
transfer row=2 time=1.271 node=sat-1 direction=push stream=model size_bytes=112020 content=checkpoint
transfer row=3 time=5.715 node=sat-1 direction=push stream=model size_bytes=112020 content=checkpoint
event action=wipe time=1.383 node=sat-1 duration=0.1
event action=wipe time=10.091 node=archive-1 duration=0.331
store_fault type=expiry time=10.091 snapshot_time=4.801 duration=6.781
)");
  EXPECT_EQ(violation, std::nullopt);
}

TEST(MirrorHistoryTest, EachGatewayListsAFailedPushWithoutAManifest) {
  const SimulationCase simulation_case = parse_history(R"(
settings seed=1 duration=80 drain=1
node name=sat-1 role=orbital
node name=gs-1 role=station
node name=gs-2 role=station
node name=archive-1 role=archive
node name=archive-2 role=archive
plan node=sat-1 station=gs-1 start=3 end=5 downlink_mbps=4 uplink_mbps=2
contact node=sat-1 station=gs-1 start=3 end=5 downlink_mbps=4 uplink_mbps=2 delay=0.03
contact node=sat-1 station=gs-2 start=7 end=7.3 downlink_mbps=4 delay=0.03
plan node=sat-1 station=gs-2 start=7 end=7.3 downlink_mbps=4 uplink_mbps=2
contact node=sat-1 station=gs-2 start=12 end=20 downlink_mbps=4 uplink_mbps=2 delay=0.03
transfer row=1 time=0 node=sat-1 direction=push stream=a size_bytes=1000
transfer row=2 time=6 node=sat-1 direction=push stream=a size_bytes=1000
event action=partition time=1 node=gs-1 duration=8
event action=wipe time=6 node=gs-1 duration=1
event action=wipe time=8 node=sat-1 duration=1
)");
  std::set<std::uint64_t> failed_counts;
  run_simulation(
      simulation_case, {.inspect_nodes = [&](const SimulationContext& context, SimulatedNodes& nodes) {
        if (context.get_time() < 25s) return;
        for (const NodeId gateway : context.cluster.list_nodes(Role::kArchive)) {
          nodes.at(gateway).get_engine().get_fleet_reader().collect_overview(
              {}, [&](RpcResult<FleetOverview> overview) {
                failed_counts.insert(overview.reply.transfers.counts.by_state[TransferState::kFailed]);
              });
        }
      }});
  EXPECT_THAT(failed_counts, testing::ElementsAre(1));
}

TEST(SpillHistoryTest, RemedyForOrphanedChunksMatchesTheirKeys) {
  std::string remedy;
  std::set<std::string> keys;
  const auto inspect_nodes = [&](const SimulationContext& context, const SimulatedNodes& nodes) {
    const SimulatedNode& gateway = nodes.at(context.cluster.list_nodes(Role::kArchive).back());
    if (!gateway.is_running()) return;
    const NodeSnapshot snapshot = gateway.get_engine().get_snapshot();
    for (const ProblemGroup& group : snapshot.nodes.front().problems) {
      if (group.kind == "orphaned_spill") remedy = group.examples.at(0).remedy;
    }
    const Path root = context.cluster.archive.store;
    gateway.get_store_disk().visit_files(root / "spill/archive-1", [&](const Path& path, const SparseBytes&) {
      keys.insert(path.lexically_relative(root));
    });
  };
  run_simulation(read_history(kHistoryDirectory / "spill_of_push_that_no_node_knows.history"),
                 {.inspect_nodes = inspect_nodes});
  ASSERT_THAT(remedy, testing::ContainsRegex("delete spill/archive-1/[0-9a-f]{16,}\\* "));
  const std::string prefix = remedy.substr(0, remedy.find('*')).substr(remedy.find("spill/"));
  EXPECT_THAT(keys,
              testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(testing::StartsWith(prefix))));
}

// The first cleanup lists the chunks at 5 s, so the publication schedules another.
TEST(SpillHistoryTest, ChunksStayWhileTheirGatewayAwaitsTheMirror) {
  const SimulationCase simulation_case = parse_history(R"(
settings seed=1 duration=40 drain=600 must_drain=true
drain_passes
node name=sat-1 role=orbital
node name=gs-1 role=station
node name=archive-1 role=archive storage_bytes=500000
contact node=sat-1 station=gs-1 start=3 end=10 downlink_mbps=4 uplink_mbps=2 delay=0.03
transfer row=1 time=0 node=sat-1 direction=push stream=a size_bytes=2000000
mirror_fault type=mirror_outage time=2 duration=36
)");
  std::size_t chunk_count = 0;
  const auto inspect_nodes = [&](const SimulationContext& context, const SimulatedNodes& nodes) {
    if (context.get_time() != 30s) return;
    EXPECT_EQ(context.observation.files.size(), 1);
    nodes.begin()->second.get_store_disk().visit_files(
        Path(context.cluster.archive.store) / "spill",
        [&](const Path&, const SparseBytes&) { ++chunk_count; });
  };
  EXPECT_THAT(run_simulation(simulation_case, {.inspect_nodes = inspect_nodes}).violations,
              testing::IsEmpty());
  EXPECT_GT(chunk_count, 0);
}

std::string record_event_log(const SimulationCase& simulation_case) {
  std::ostringstream log;
  run_simulation(simulation_case, {.event_log = &log});
  return log.str();
}

TEST(HistoryTest, LossOfAPulledBaseNamesTheCheckpoint) {
  const std::string log = record_event_log(parse_history(R"(
settings seed=1 duration=30 drain=1
node name=sat-1 role=orbital
node name=gs-1 role=station
node name=archive-1 role=archive
contact node=sat-1 station=gs-1 start=1 end=5 downlink_mbps=4 uplink_mbps=2 delay=0.03
contact node=sat-1 station=gs-1 start=20 end=25 downlink_mbps=4 uplink_mbps=2 delay=0.03
transfer row=1 time=0 node=sat-1 direction=pull stream=model size_bytes=97195 content=checkpoint
transfer row=2 time=10 node=sat-1 direction=push stream=model size_bytes=97195 content=checkpoint
base_fault type=corrupt_copy time=15 node=sat-1
store_fault type=lost_shards time=15 duration=100
)"));
  EXPECT_THAT(log, testing::ContainsRegex("have lost its base, the pulled checkpoint row-1.bin "
                                          "[^;]*; restore the shard or file that was pulled"));
}

TEST(HistoryTest, ReplaysEveryEventOfRandomCase) {
  for (const std::uint64_t first_seed : {std::uint64_t{1}, kFirstCheckpointSeed}) {
    for (std::uint64_t seed = first_seed; seed < first_seed + 3; ++seed) {
      const SimulationCase original = generate_random_case(seed);
      const SimulationCase copy = parse_history(format_history(convert_to_history(original)));
      EXPECT_TRUE(record_event_log(original) == record_event_log(copy)) << "seed=" << seed;
    }
  }
}

TEST(HistoryTest, NamesLineAndCauseOfInvalidRecord) {
  const std::map<std::string, std::string> expected_messages{
      {"nodes name=a", "test.history:2: unknown record type 'nodes'"},
      {"node name=a colour=red", "a `node` record has no field 'colour'"},
      {"node name", "'name' is not NAME=VALUE"},
      {"event action=kill time=1", "the field 'node' must name a node"},
      {"event action=kill node=gs", "node: no earlier node has name=gs"},
      {"event action=kill node=sat time=soon", "time: 'soon' is not a number"},
      {"event action=abandon node=sat row=3", "row: no earlier transfer has row=3"},
      {"", "the history has no node with role=station"}};
  for (const auto& entry : expected_messages) {
    EXPECT_THAT([&] { parse_history("node name=sat role=orbital  # A comment.\n" + entry.first); },
                ThrowsMessage<Error>(HasSubstr(entry.second)));
  }
}

TEST(HistoryMinimizerTest, KeepsOnlyRecordsThatFailureNeeds) {
  const auto find_failure = [](const SimulationCase& candidate) -> std::optional<std::string> {
    for (const PriorityChange& change : candidate.priority_changes) {
      if (candidate.scenario.transfers.at(change.row_index).stream == "needed")
        return fmt::format("row {} fails", change.row_index + 1);
    }
    return "another failure";
  };
  SimulationCase original = generate_random_case(3);
  original.priority_changes.push_back({1, 1234567us, original.scenario.transfers.size(), 9});
  original.scenario.transfers.push_back({.node = 1, .stream = "needed", .priority = 5});
  const SimulationCase minimum =
      convert_to_case(minimize_history(convert_to_history(original), find_failure, 2));
  EXPECT_EQ(minimum.scenario.nodes.size(), 3);
  EXPECT_THAT(format_history(convert_to_history(minimum)),
              testing::EndsWith("role=archive\n"
                                "transfer row=1 time=0 node=sat-1 direction=push stream=needed\n"
                                "priority_change time=1.234 node=sat-1 row=1\n"));
}

TEST(HistoryMinimizerTest, RejectsPassingHistory) {
  const auto find_failure = [](const SimulationCase&) { return std::optional<std::string>(); };
  EXPECT_THAT([&] { minimize_history(convert_to_history(generate_random_case(1)), find_failure, 1); },
              ThrowsMessage<Error>(HasSubstr("a history that passes")));
}

}  // namespace
}  // namespace obt
