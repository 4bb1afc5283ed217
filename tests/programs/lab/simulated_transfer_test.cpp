// Edge cases of sizes, loss and cutoffs.
#include <malloc.h>

#include "custody/store/journal/journal_files.h"
#include "programs/lab/simulated_fleet.h"

namespace obt {
namespace {

using SimulatedTransferTest = SimulatedFleet;
OBT_TEST_BOTH_PROTOCOLS(SimulatedTransferTest);

TEST_P(SimulatedTransferTest, DeliversSizesAroundSegmentBoundariesBothWays) {
  for (const std::uint64_t size_bytes : {0, 1, 16'383, 16'384, 16'385, 65'535, 65'536, 65'537}) {
    add_push(size_bytes);
    scenario.transfers.push_back({0s, kSatellite, Direction::kPull, "shards", size_bytes});
  }
  add_pass(kStation, 1s, 5s);
  EXPECT_EQ(expect_all_visible().duplicate_fraction, 0);
}

TEST_P(SimulatedTransferTest, LastSegmentOvertakesItsNeighbour) {
  constexpr std::uint64_t kSizeBytes = kMaximumSegmentBytes + 1;
  add_push(kSizeBytes);
  add_pass(kStation, 1s, 5s);
  // At this rate, the last byte is a fragment of its own.
  scenario.plan.back().downlink = scenario.contacts.back().downlink = BitRate::from_mbps(6);
  // Holds back part of the data that precedes the last byte.
  simulation_case.packet_filter = [sent_bytes = std::size_t{0}](NodePair pair, Duration,
                                                                std::size_t size_bytes) mutable {
    if (pair.first != kSatellite) return Duration();
    sent_bytes += size_bytes;
    return sent_bytes > 56'000 && sent_bytes < 60'000 ? Duration(300ms) : Duration();
  };
  std::vector<Range> stored_ranges;
  options.inspect_nodes = [&](const SimulationContext& context, const SimulatedNodes&) {
    stored_ranges.clear();
    for (const auto& [time, node, event] : context.observation.trace) {
      if (node == kStation && event.type == TraceEventType::kStored)
        stored_ranges.push_back(event.ranges.front());
    }
  };
  expect_all_visible();
  EXPECT_LT(stored_ranges.back().end, kSizeBytes);
}

TEST_P(SimulatedTransferTest, SurvivesLossOfEverySecondPacket) {
  add_push(kBytesPerSecond);
  add_pass(kStation, 1s, 15s);
  simulation_case.packet_filter = [counts = std::map<NodePair, int>()](NodePair pair, Duration,
                                                                       std::size_t) mutable {
    const bool is_space_link = pair.first == kSatellite || pair.second == kSatellite;
    return is_space_link && ++counts[pair] % 2 == 0 ? std::nullopt : std::optional<Duration>(0s);
  };
  expect_all_visible();
}

TEST_P(SimulatedTransferTest, ResumesAfterLostLastSecondAndLongSilence) {
  add_push(4 * kBytesPerSecond);
  add_pass(kStation, 1s, 4s);
  add_pass(kOtherStation, 6h, 6h + 4s);
  drop_packets({kSatellite, kStation}, 3s, 4s);
  const Metrics metrics = expect_all_visible();
  EXPECT_GT(metrics.passes[0].downlink.new_bytes, 1.7 * kBytesPerSecond);
  EXPECT_EQ(metrics.downlink.duplicate_bytes, 0);
}

TEST_P(SimulatedTransferTest, NextStationSuppliesLostLastSignals) {
  add_push(4 * kBytesPerSecond);
  add_pass(kStation, 1s, 3s);
  add_pass(kOtherStation, 10s, 14s);
  drop_packets({kStation, kSatellite}, 2500ms, 3s);
  EXPECT_EQ(expect_all_visible().downlink.duplicate_bytes, 0);
  scenario.events = {{0s, EventAction::kKill, kArchive, 15s}};
  scenario.drain = 30s;
  EXPECT_EQ(expect_all_visible().downlink.duplicate_bytes, 0);
}

TEST_P(SimulatedTransferTest, KeepsEqualSizedFilesApartWhenCutNearTheirBoundary) {
  add_push(8 * kMaximumSegmentBytes);
  add_push(8 * kMaximumSegmentBytes);
  add_pass(kStation, 1s, 3s);
  add_pass(kOtherStation, 6s, 9s);
  std::set<std::uint64_t> first_pass_bytes;
  for (Duration end = 1520ms; end < 1720ms; end += 10ms) {
    scenario.contacts[0].end = end;
    first_pass_bytes.insert(expect_all_visible().passes[0].downlink.new_bytes);
  }
  EXPECT_THAT(first_pass_bytes, testing::Contains(8 * kMaximumSegmentBytes));
}

TEST_P(SimulatedTransferTest, PartialFileThatFillsTheGatewayDelaysOtherStreamsOnlyOnce) {
  scenario.nodes[kArchive - 1].storage_bytes = kBytesPerSecond;
  add_push(4 * kBytesPerSecond);
  for (int index = 0; index < 40; ++index)
    scenario.transfers.push_back({2s, kSatellite, Direction::kPush, "logs", 1000});
  add_pass(kStation, 1s, 3s);
  add_pass(kOtherStation, 100s, 104s);
  EXPECT_LT(expect_all_visible().push_latency->p50, 4s);
}

TEST_P(SimulatedTransferTest, GatewayKeepsNoBuffersAfterTransfers) {
  add_pass(kStation, 1s, 12s);
  scenario.duration = 30s;
  // Returns what killing the gateway frees.
  const auto measure_heap_bytes = [&](std::uint64_t push_bytes) {
    scenario.transfers.clear();
    add_push(push_bytes);
    scenario.events = {{0s, EventAction::kPartition, kStation, 15s},
                       {25500ms, EventAction::kKill, kArchive, 1s}};
    std::array<std::int64_t, 64> heap_bytes{};
    options.inspect_nodes = [&](const SimulationContext& context, const SimulatedNodes&) {
      heap_bytes.at(context.get_time() / 1s) = mallinfo2().uordblks + mallinfo2().hblkhd;
    };
    expect_all_visible();
    return heap_bytes[25] - heap_bytes[26];
  };
  EXPECT_LT(measure_heap_bytes(9 * kBytesPerSecond) - measure_heap_bytes(1), 40'000);
}

struct FleetUsage {
  std::int64_t disk_bytes = 0;
  std::int64_t other_heap_bytes =
      0;  // Without the pass histories, the journals' entries and the simulated disks.
};

// Returns the size of the entries in a journal's files, which the journal also holds in memory.
std::int64_t measure_journal_entries(FileSystem& disk, const Path& data_directory) {
  const JournalFiles files(disk, data_directory);
  std::uint64_t live_bytes = 0;
  const auto summary = files.replay_records(
      files.list_files(), [&](const JournalEntry& entry) { live_bytes += entry.count_bytes(); });
  EXPECT_LT(summary.obsolete_bytes, std::max(512 * kKibibyte, live_bytes));
  return live_bytes + summary.obsolete_bytes;
}

FleetUsage measure_usage(const SimulationContext& context, SimulatedNodes& nodes) {
  const auto get_heap_bytes = [] {
    // mallinfo2() counts the chunks in glibc's thread cache as used, so every sample first fills that cache.
    constexpr std::size_t kMaximumCachedBytes = 1032;
    constexpr std::size_t kChunksPerSize = 8;
    for (std::size_t size_bytes = 24; size_bytes <= kMaximumCachedBytes; size_bytes += 16) {
      void* volatile chunks[kChunksPerSize] = {};
      for (void* volatile& chunk : chunks) chunk = std::malloc(size_bytes);
      for (void* chunk : chunks) std::free(chunk);
    }
    return static_cast<std::int64_t>(mallinfo2().uordblks + mallinfo2().hblkhd);
  };
  FleetUsage usage{.other_heap_bytes = get_heap_bytes()};
  for (auto& [id, node] : nodes) {
    const std::int64_t heap_bytes = get_heap_bytes();
    const PassHistory::Records records = node.get_engine().get_pass_history().get_records();
    std::set<PassId> index;
    for (const auto& [pass_id, pass] : records) index.insert(pass_id);
    usage.other_heap_bytes -= get_heap_bytes() - heap_bytes;
    usage.other_heap_bytes -=
        measure_journal_entries(node.get_disk(), context.cluster.get_node(id).data_directory);
    usage.disk_bytes += node.get_disk().get_used_bytes();
  }
  usage.other_heap_bytes -= usage.disk_bytes;
  return usage;
}

TEST_P(SimulatedTransferTest, EmptyPassesKeepMemoryAndDisksFlatExceptForTheBoundedHistory) {
  constexpr int kPassCount = 2000;
  for (int index = 0; index < kPassCount; ++index)
    add_pass(kStation + index % 2, index * 4s, index * 4s + 500ms);
  add_push(1000, (kPassCount - 2) * 4s);
  scenario.events = {{(kPassCount - 8) * 4s + 3s, EventAction::kKill, kSatellite, 100ms}};
  std::vector<FleetUsage> usages;
  std::size_t stored_pass_count = 0;
  options.inspect_nodes = [&](const SimulationContext& context, SimulatedNodes& nodes) {
    if (context.get_time() == 200 * 4s || context.get_time() == (kPassCount - 10) * 4s)
      usages.push_back(measure_usage(context, nodes));
    if (context.get_time() == (kPassCount - 7) * 4s)
      stored_pass_count = nodes.at(kSatellite).get_engine().get_pass_history().get_records().size();
  };
  expect_all_visible();
  ASSERT_EQ(usages.size(), 2);
  EXPECT_LT(usages[1].other_heap_bytes - usages[0].other_heap_bytes, 256 * 1024);
  EXPECT_LT(usages[1].disk_bytes - usages[0].disk_bytes,
            kPassCount * 3 * 1024);  // Three nodes record each pass.
  EXPECT_EQ(stored_pass_count, 1024);
}

TEST_P(SimulatedTransferTest, GatewayLearnsOfRefusalsAtSubmission) {
  add_pass(kStation, 2s, 6s);
  for (const Direction direction : {Direction::kPush, Direction::kPull})
    scenario.transfers.push_back({0s, kSatellite, direction, "stream", 1000, 1s, InfeasiblePolicy::kRefuse});
  CatalogCounts counts;
  options.inspect_nodes = [&](const SimulationContext&, const SimulatedNodes& nodes) {
    counts = nodes.at(kArchive).get_engine().get_catalog().get_counts();
  };
  run_fleet();
  EXPECT_EQ(counts.by_state[TransferState::kRefused], 2);
}

TEST_P(SimulatedTransferTest, RefusesPullWhoseSizeCannotArriveBeforeItsDeadline) {
  add_pass(kStation, 2s, 6s);
  scenario.contacts.clear();
  scenario.transfers = {{0s, kSatellite, Direction::kPull, "shards", 1000, 1h, InfeasiblePolicy::kRefuse}};
  EXPECT_EQ(run_fleet().rows[0].state, RowState::kRefused);
}

}  // namespace
}  // namespace obt
