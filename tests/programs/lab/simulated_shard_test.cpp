// Which payload a pull gets, and how often a payload crosses the backhaul.
#include <fstream>

#include "format/content/payload/payload_encoder.h"
#include "programs/lab/content_generator.h"
#include "programs/lab/simulated_fleet.h"

namespace obt {
namespace {

struct SimulatedShardTest : SimulatedFleet {
  void add_text_pulls(std::size_t count, std::uint64_t size_bytes, NodeId gateway) {
    scenario.transfers.resize(count, {.time = 500ms,
                                      .node = kSatellite,
                                      .direction = Direction::kPull,
                                      .stream = "shards",
                                      .size_bytes = size_bytes,
                                      .content = ContentKind::kText,
                                      .ordered_by = gateway});
  }

  std::uint64_t count_bzip3_bytes() const {
    std::uint64_t payload_bytes = 0;
    for (std::size_t index = 0; index < scenario.transfers.size(); ++index) {
      encode_file(ContentGenerator(scenario, index).create_source(),
                  {[&](ByteView bytes) { payload_bytes += bytes.size(); }}, {BlockMethod::kBzip3});
    }
    return payload_bytes;
  }

  std::uint64_t run_and_count_bytes(NodeId node, TraceEventType type) {
    std::uint64_t size_bytes = 0;
    options.inspect_nodes = [&, index = std::size_t{0}](const SimulationContext& context,
                                                        const auto&) mutable {
      for (; index < context.observation.trace.size(); ++index) {
        const ObservedTraceEvent& observed = context.observation.trace[index];
        if (observed.node == node && observed.event.peer == kStation && observed.event.type == type)
          size_bytes += observed.event.ranges.count_bytes();
      }
    };
    expect_all_visible();
    return size_bytes;
  }
};
INSTANTIATE_TEST_SUITE_P(, SimulatedShardTest, testing::Values(LinkProtocol::kCompact),
                         [](const auto& test_info) { return std::string(to_string(test_info.param)); });

TEST_P(SimulatedShardTest, PullsForALaterPassGetTheRecompressedPayloads) {
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  add_text_pulls(20, 40'000, kArchive);
  add_pass(kStation, 30s, 40s);
  const std::uint64_t expected_bytes = count_bzip3_bytes();
  EXPECT_EQ(run_and_count_bytes(kSatellite, TraceEventType::kStored), expected_bytes);
  for (const EventAction action : {EventAction::kKill, EventAction::kWipe}) {
    scenario.events = {{750ms, action, kArchive, 1s}, {750ms, action, kArchive + 1, 2s}};
    EXPECT_EQ(run_and_count_bytes(kSatellite, TraceEventType::kStored), expected_bytes);
  }
}

TEST_P(SimulatedShardTest, GatewayDoesNotRepeatThatAShardIsMissingAfterItsPut) {
  add_text_pulls(1, 1000, kNoNode);
  add_pass(kStation, 1s, 4s);
  add_pass(kStation, 29s, 35s);
  simulation_case.shard_puts = {{.time = 6s}};
  std::size_t sample_count = 0;
  options.inspect_nodes = [&](const SimulationContext& context, const SimulatedNodes& nodes) {
    if (context.get_time() != 30s) return;
    nodes.at(kArchive).get_engine().get_catalog().visit_pending_statuses([&](const TransferStatus& status) {
      EXPECT_NE(status.reason.code, ReasonCode::kObjectMissing) << status.reason.text;
      ++sample_count;
    });
  };
  // Some samples fall between the start of the contact and the node's first new report.
  for (Duration start = 29400ms; start < 30s; start += 25ms) {
    scenario.plan.back().start = scenario.contacts.back().start = start;
    expect_all_visible();
  }
  EXPECT_GT(sample_count, 0);
}

TEST_P(SimulatedShardTest, RequestsFromOrbitGetTheRecompressedPayloadsInALaterPass) {
  add_text_pulls(20, 40'000, kNoNode);
  add_pass(kStation, 500ms, 900ms);
  add_pass(kStation, 60s, 100s);
  for (auto* contacts : {&scenario.plan, &scenario.contacts}) {
    for (ScenarioContact& contact : *contacts) contact.uplink = BitRate::from_mbps(0.08);
  }
  // zstd's payloads are 13% larger, and the first pass may need a quarter of them.
  EXPECT_LT(run_and_count_bytes(kSatellite, TraceEventType::kStored), 1.04 * count_bzip3_bytes());
}

TEST_P(SimulatedShardTest, PassDoesNotWaitForRecompression) {
  add_text_pulls(20, 40'000, kArchive);
  add_pass(kStation, 0s, 5s);
  EXPECT_GT(run_and_count_bytes(kSatellite, TraceEventType::kStored), count_bzip3_bytes());
}

TEST_P(SimulatedShardTest, StationFetchesAPayloadOnceForAllNodes) {
  constexpr std::uint64_t kShardBytes = 500'000;
  const Path path = Path(testing::TempDir()) / fmt::format("obt-shard-{}", getpid());
  std::ofstream(path) << as_text(SeededRandom(1).draw_bytes(kShardBytes));
  for (int index = 0; index < 6; ++index)
    scenario.nodes.push_back({fmt::format("sat-{}", index), Role::kOrbital});
  for (const Duration pass_interval : {0s, 20s}) {
    scenario.plan = scenario.contacts = {};
    scenario.transfers.clear();
    for (NodeId node = kArchive + 1; node <= scenario.nodes.size(); ++node) {
      const Duration start = 5s + pass_interval * (scenario.nodes.size() - node);
      add_pass(kOtherStation, start - 2s, start - 1s);
      scenario.plan.back().node = node;
      scenario.contacts.pop_back();  // Until that pass ends, kStation does not prefetch for the node.
      add_pass(kStation, start, start + 6s);
      for (ScenarioContact* contact : {&scenario.plan.back(), &scenario.contacts.back()}) {
        contact->node = node;
        contact->uplink = BitRate::from_mbps(node % 2 == 0 ? 2 : 100);  // Their segment sizes differ.
      }
      scenario.transfers.push_back({.node = node,
                                    .direction = Direction::kPull,
                                    .stream = "shards",
                                    .size_bytes = kShardBytes,
                                    .ordered_by = kArchive,
                                    .file = path});
    }
    EXPECT_LE(run_and_count_bytes(kArchive, TraceEventType::kSent), 1.2 * kShardBytes)
        << "pass_interval=" << to_seconds(pass_interval);
  }
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace obt
