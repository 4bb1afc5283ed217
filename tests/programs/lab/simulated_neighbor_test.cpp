// Pulls that orbital nodes serve to one another. They form a chain, and kSatellite at its end has the passes.
#include "format/manifest/hash_chain.h"
#include "programs/lab/scenario_file.h"
#include "programs/lab/simulated_fleet.h"

namespace obt {
namespace {

using testing::ElementsAre;
using testing::Pair;

struct SimulatedNeighborTest : SimulatedFleet {
  static constexpr std::uint64_t kFileBytes = 750'000;  // About 3 s of the uplink.

  SimulatedNeighborTest() {
    while (chain.size() < 4) {
      scenario.nodes.push_back({fmt::format("sat-{}", chain.size()), Role::kOrbital});
      ScenarioCrosslink crosslink{chain.back(), static_cast<NodeId>(scenario.nodes.size()), 0s, 1h,
                                  BitRate::from_mbps(40)};
      scenario.crosslink_plan.push_back(crosslink);
      crosslink.loss_fraction = 0.005;
      crosslink.delay = 12ms;
      scenario.crosslinks.push_back(crosslink);
      chain.push_back(crosslink.peer);
    }
    options.inspect_nodes = [this](const SimulationContext& context, SimulatedNodes& nodes) {
      for (auto& [id, node] : nodes) {
        if (node.is_running()) counters[id] = node.get_engine().get_snapshot().counters;
      }
      for (std::size_t index = 0; index < scenario.transfers.size(); ++index) {
        const std::optional<TransferStatus>& reply = context.observation.transfers[index].reply;
        const SimulatedNode& node = nodes.at(scenario.transfers[index].node);
        if (!reply || !node.is_running()) continue;
        if (const auto status = node.get_engine().get_catalog().find_status(reply->id)) {
          statuses[index] = *status;
          reasons[index].insert(status->reason.text);
        }
      }
      if (inject_fault) inject_fault(context, nodes);
    };
  }

  ScenarioTransfer& add_pull(int distance, const std::string& object, Duration time = 0s) {
    return scenario.transfers.emplace_back(ScenarioTransfer{.time = time,
                                                            .node = chain[distance],
                                                            .direction = Direction::kPull,
                                                            .stream = "shards",
                                                            .size_bytes = kFileBytes,
                                                            .object = object});
  }

  // Expects every pull to become visible. Returns the bytes that crossed the uplink, in files.
  double count_crossings() {
    const Metrics metrics = expect_all_visible();
    return static_cast<double>(metrics.uplink.new_bytes + metrics.uplink.duplicate_bytes) / kFileBytes;
  }

  void set_liar(int distance, const FragmentFilter& filter) {
    inject_fault = [=, this](const SimulationContext&, SimulatedNodes& nodes) {
      nodes.at(chain[distance]).set_fragment_filter(filter);
    };
  }

  std::vector<NodeId> chain{kSatellite};
  std::function<void(const SimulationContext&, SimulatedNodes&)> inject_fault;
  std::map<NodeId, std::map<std::string, std::uint64_t>> counters;
  std::map<std::size_t, TransferStatus> statuses;  // By row, as is the next.
  std::map<std::size_t, std::set<std::string>> reasons;
};
OBT_TEST_BOTH_PROTOCOLS(SimulatedNeighborTest);

struct CompactNeighborTest : SimulatedNeighborTest {};
INSTANTIATE_TEST_SUITE_P(, CompactNeighborTest, testing::Values(LinkProtocol::kCompact),
                         [](const auto& test_info) { return std::string(to_string(test_info.param)); });

bool corrupt_consistently(Fragment& fragment) {
  fragment.data = Buffer::copy_from(fragment.data.get_view());
  fragment.data.get_view()[0] ^= 1;
  Sha256Hasher hasher(fragment.begin_state, fragment.offset);
  hasher.append_bytes(fragment.data.get_view());
  fragment.inner_states.clear();
  fragment.end_state =
      fragment.get_range().end == fragment.descriptor.size_bytes ? hasher.get_digest() : hasher.get_state();
  return true;
}

TEST_P(SimulatedNeighborTest, FilesThatAllNodesPullTogetherCrossTheUplinkAndEachCrosslinkOnce) {
  add_pass(kStation, 1s, 12s);
  for (int distance = 0; distance < 4; ++distance) {
    for (const char* object : {"first", "second"}) add_pull(distance, object);
  }
  EXPECT_LT(count_crossings(), 2 * 1.1);
  for (int distance = 0; distance < 3; ++distance)
    EXPECT_LT(counters[chain[distance]]["neighbor_sent_bytes"], 2 * 1.1 * kFileBytes) << distance;
  EXPECT_THAT(reasons[3], testing::Contains("waiting for sat, which fetches the same file"));
}

TEST_P(SimulatedNeighborTest, FileInAnInboxReachesANodeThreeHopsAwayWhoeverOrdersThePull) {
  add_pass(kStation, 1s, 40s);
  add_pull(0, "shard").content = ContentKind::kText;
  add_pull(3, "shard", 6s).content = ContentKind::kText;
  ScenarioTransfer& ordered_pull = add_pull(2, "shard", 8s);
  ordered_pull.content = ContentKind::kText;
  ordered_pull.ordered_by = kArchive;
  simulation_case.directory_rows = {{0}, {1}, {2}};
  expect_all_visible();
  for (const std::size_t row_index : {1, 2}) {
    const TransferStatus& status = statuses[row_index];
    std::uint64_t supplied_bytes = 0;
    for (const auto& [holder, size_bytes] : status.neighbor_bytes) supplied_bytes += size_bytes;
    EXPECT_EQ(supplied_bytes, status.content->size_bytes);
    EXPECT_TRUE(status.neighbor_bytes.contains(row_index == 1 ? chain[0] : chain[3]));
    EXPECT_EQ(counters[status.orbital_node]["stored_bytes"], 0U);
  }
  EXPECT_TRUE(statuses[0].neighbor_bytes.empty());
}

TEST_P(CompactNeighborTest, DataSetOfARingCrossesOnceAlthoughItsFetcherIsKilled) {
  scenario = read_scenario("scenarios/shared_data_set");
  std::map<std::string, std::uint64_t> sizes;
  for (const ScenarioTransfer& pull : scenario.transfers) sizes[pull.object] = pull.size_bytes;
  double data_set_bytes = 0;
  for (const auto& [object, size_bytes] : sizes) data_set_bytes += size_bytes;
  EXPECT_LT(count_crossings() * kFileBytes, 1.2 * data_set_bytes);
}

TEST_P(CompactNeighborTest, NodesThatPullInOppositeOrdersDoNotWaitForEachOther) {
  add_pass(kStation, 1s, 12s);
  for (const auto& [distance, object] : {std::pair(1, "first"), {1, "second"}, {3, "second"}, {3, "first"}})
    add_pull(distance, object);
  EXPECT_LT(count_crossings(), 2 * 1.2);
}

TEST_P(CompactNeighborTest, AnotherNodeContinuesWhereADeadFetcherHasStopped) {
  std::swap(scenario.crosslinks[0].peer, scenario.crosslinks[2].peer);  // The fetcher, sat-1, ends the chain.
  scenario.crosslinks[2].node = chain[3];
  scenario.crosslinks[2].peer = chain[2];
  scenario.crosslink_plan = scenario.crosslinks;
  add_pass(kStation, 1s, 9s);
  for (const int distance : {1, 2, 3}) add_pull(distance, "shard");
  scenario.events = {{3500ms, EventAction::kKill, chain[1], 6s}};
  EXPECT_LT(count_crossings(), 1.3);
  EXPECT_GT(statuses[1].neighbor_bytes[chain[1]], 0U);
}

TEST_P(CompactNeighborTest, FetcherThatGetsNoUplinkIsReplaced) {
  add_pass(kStation, 1s, 20s);
  for (const int distance : {3, 0}) add_pull(distance, "shard");
  scenario.transfers[0].priority = 1;
  // The fetcher has its ticket by then, and loses the large packets that carry data.
  simulation_case.packet_filter = [this](NodePair pair, Duration, std::size_t size_bytes) {
    return pair == NodePair(chain[2], chain[3]) && size_bytes > 1000 ? std::nullopt
                                                                     : std::optional<Duration>(0s);
  };
  EXPECT_EQ(run_fleet().rows[1].state, RowState::kVisible);
}

TEST_P(CompactNeighborTest, FetcherThatSpendsItsUplinkOnOtherFilesIsReplaced) {
  add_pass(kStation, 1s, 75s);
  ScenarioTransfer& large_pull = add_pull(1, "large", 2500ms);
  large_pull.size_bytes = 20 * kFileBytes;
  large_pull.priority = 2;
  large_pull.stream = "urgent";
  add_pull(1, "shard").priority = 1;
  add_pull(0, "shard");
  Duration wait_end{};
  inject_fault = [&](const SimulationContext& context, SimulatedNodes&) {
    if (statuses[2].reason.code == ReasonCode::kWaitingForNeighbor && context.get_time() < 50s)
      wait_end = context.get_time();
  };
  EXPECT_LT(count_crossings(), 21.2);
  EXPECT_NEAR(to_seconds(wait_end), 33, 3) << testing::PrintToString(reasons);
}

TEST_P(CompactNeighborTest, WrongFileFromAHolderCostsOnlyTime) {
  add_pass(kStation, 1s, 15s);
  add_pull(0, "shard");
  add_pull(2, "shard", 6s);
  set_liar(0, corrupt_consistently);
  count_crossings();
  EXPECT_EQ(counters[chain[2]]["neighbor_discarded_bytes"], kFileBytes);
  EXPECT_TRUE(statuses[1].neighbor_bytes.empty());
}

TEST_P(CompactNeighborTest, WrongPayloadFromAFetcherCostsOnlyTime) {
  add_pass(kStation, 1s, 25s);
  for (const int distance : {0, 1, 2}) add_pull(distance, "shard");
  set_liar(0, corrupt_consistently);
  count_crossings();
  EXPECT_GT(counters[chain[1]]["neighbor_discarded_bytes"], 0U);
}

TEST_P(CompactNeighborTest, SilentHolderIsReplacedByAFartherOne) {
  add_pass(kStation, 1s, 15s);
  add_pull(0, "shard");
  add_pull(2, "shard", 5s);
  add_pull(3, "shard", 7s);
  set_liar(2, [](Fragment&) { return false; });
  EXPECT_LT(count_crossings(), 1.1);
  EXPECT_THAT(statuses[2].neighbor_bytes, ElementsAre(Pair(chain[0], kFileBytes)));
}

TEST_P(CompactNeighborTest, SilentHolderDoesNotDelayAnAdmittedDeadline) {
  add_pass(kStation, 1s, 15s);
  add_pull(1, "shard");
  add_pull(0, "shard", 6s).deadline = 11500ms;
  set_liar(1, [](Fragment&) { return false; });
  const Report report = run_fleet();
  EXPECT_LT(report.rows[1].visible_time.value_or(1h), 11500ms);
}

TEST_P(CompactNeighborTest, PendingPushServesAPullOfTheSameFile) {
  add_pass(kStation, 1s, 8s);
  scenario.contacts[0].downlink = scenario.plan[0].downlink = BitRate::from_mbps(0.2);
  scenario.transfers.push_back({.node = chain[1],
                                .stream = "logs",
                                .size_bytes = kFileBytes,
                                .content = ContentKind::kText,
                                .object = "text"});
  add_pull(3, "text").content = ContentKind::kText;
  EXPECT_EQ(run_fleet().rows[1].state, RowState::kVisible);
  EXPECT_THAT(statuses[1].neighbor_bytes, ElementsAre(Pair(chain[1], kFileBytes)));
}

TEST_P(CompactNeighborTest, CopyTakesOnlyWhatRelayedPushesLeaveOfACrosslink) {
  for (auto* crosslinks : {&scenario.crosslinks, &scenario.crosslink_plan}) {
    for (ScenarioCrosslink& crosslink : *crosslinks) crosslink.rate = BitRate::from_mbps(10);
  }
  add_pass(kStation, 1s, 30s);
  scenario.transfers.push_back({.time = 14s, .node = chain[3], .stream = "model", .size_bytes = 6'000'000});
  add_pull(3, "shard").size_bytes = 2'500'000;
  add_pull(0, "shard", 15s).size_bytes = 2'500'000;
  const Report report = run_fleet();
  EXPECT_LT(report.rows[0].visible_time.value_or(1h), 14s + 7500ms);
  EXPECT_EQ(report.rows[2].state, RowState::kVisible);
}

}  // namespace
}  // namespace obt
