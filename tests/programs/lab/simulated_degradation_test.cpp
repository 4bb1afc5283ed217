// A degraded ground link or disk must cost no more than the loss of its machine.
#include "custody/messaging/gateway_assignment.h"
#include "programs/lab/scenario_file.h"
#include "programs/lab/simulated_fleet.h"

namespace obt {
namespace {

constexpr double kMaximumWaitRatio = 1.25;
// A gateway that dies between passes costs nothing, whereas a slow one shows only under load. So a ratio
// cannot bound waits of a few seconds.
constexpr Duration kGatewayHandoverTime = 4s;
constexpr Duration kWorkloadDuration = 60s;
constexpr Duration kRunDuration = 120s;

enum class Degradation {
  kCutLink,
  kNoEgress,
  kNoIngress,
  kOneWayPair,
  kSlowLink,
  kSlowDisk,
  kSlowSyncs,
  kFullDisk
};

// OBT_TEST_SEEDS="FIRST LAST" replaces the default seed.
std::pair<std::uint64_t, std::uint64_t> get_seed_range(std::uint64_t default_seed) {
  std::pair<std::uint64_t, std::uint64_t> range{default_seed, default_seed};
  if (const char* text = std::getenv("OBT_TEST_SEEDS"))
    std::istringstream(text) >> range.first >> range.second;
  return range;
}

struct SimulatedDegradationTest : SimulatedFleet {
  static constexpr NodeId kThirdStation = 5;
  static constexpr NodeId kOtherArchive = 6;

  // The passes rotate over three stations, and the workload fits into those of two.
  void generate_scenario(SeededRandom& random) {
    const Duration pass_duration = random.draw_duration(4s, 10s);
    const Duration period = pass_duration + random.draw_duration(1s, 8s);
    const std::array stations{kStation, kOtherStation, kThirdStation};
    std::size_t station_index = random.draw_integer(0, 2);
    for (Duration start = 1s; start < kRunDuration; start += period)
      add_pass(stations[station_index++ % stations.size()], start, start + pass_duration);
    const Duration interval = random.draw_element<Duration>({500ms, 2s, 6s});
    const double contact_seconds = to_seconds(interval) * to_seconds(pass_duration) / to_seconds(period);
    const auto size_bytes =
        static_cast<std::uint64_t>(contact_seconds * kBytesPerSecond) * random.draw_integer(5, 40) / 100;
    for (Duration time = 0s; time < kWorkloadDuration; time += interval) {
      add_push(size_bytes, time);
      scenario.transfers.push_back({time, kSatellite, Direction::kPull, "shards", size_bytes / 5});
    }
  }

  void add_degradation(Degradation degradation, NodeId node, Duration start, SeededRandom& random) {
    const auto block_direction = [&](NodeId sender, NodeId receiver) {
      simulation_case.device_faults.push_back(
          {DeviceFaultType::kOneWayPartition, sender, start, kRunDuration, receiver});
    };
    const auto apply_at_start = [&](const std::function<void(SimulatedNode&)>& degrade_node) {
      options.inspect_nodes = [=](const SimulationContext& context, SimulatedNodes& nodes) {
        if (context.get_time() == start) degrade_node(nodes.at(node));
      };
    };
    switch (degradation) {
      case Degradation::kCutLink:
        return scenario.events.push_back({start, EventAction::kPartition, node});
      case Degradation::kNoEgress:
      case Degradation::kNoIngress:
        for (NodeId peer = kStation; peer <= scenario.nodes.size(); ++peer) {
          if (peer != node)
            degradation == Degradation::kNoEgress ? block_direction(node, peer) : block_direction(peer, node);
        }
        return;
      case Degradation::kOneWayPair: {
        const NodeId peer = node == kStation ? kArchive : kStation;
        return random.draw_bool(0.5) ? block_direction(node, peer) : block_direction(peer, node);
      }
      case Degradation::kSlowLink: {
        const BitRate rate = BitRate::from_mbps(random.draw_element<double>({0.03, 0.1, 0.3, 1, 3}));
        return apply_at_start([rate](SimulatedNode& target) { target.set_tcp_backhaul(rate); });
      }
      case Degradation::kSlowDisk: {
        const Duration delay = random.draw_element<Duration>({100ms, 400ms, 2s, 10s});
        return apply_at_start([delay](SimulatedNode& target) { target.set_maximum_work_delay(delay); });
      }
      case Degradation::kSlowSyncs: {
        const Duration delay = random.draw_element<Duration>({200ms, 1s, 5s, 1h});
        return apply_at_start([delay](SimulatedNode& target) { target.get_loop().set_sync_delay(delay); });
      }
      case Degradation::kFullDisk:
        return simulation_case.device_faults.push_back(
            {DeviceFaultType::kFullDisk, node, start, kRunDuration});
    }
  }

  void compare_with_dead_machine(Role role, Degradation degradation, std::uint64_t default_seed = 1) {
    scenario.nodes.push_back({"gs-3", Role::kStation});
    if (role == Role::kArchive) scenario.nodes.push_back({"archive-2", Role::kArchive});
    const NodeId node = role == Role::kStation
                            ? kStation
                            : rank_gateways({kSatellite}, {kArchive, kOtherArchive}).at(kSatellite).front();
    const SimulationCase empty_case = simulation_case;
    for (auto [seed, last_seed] = get_seed_range(default_seed); seed <= last_seed; ++seed) {
      SCOPED_TRACE(testing::Message() << "seed=" << seed);
      simulation_case = empty_case;
      options.inspect_nodes = nullptr;
      scenario.seed = seed;
      SeededRandom random(seed << 8 | static_cast<std::uint64_t>(degradation));
      generate_scenario(random);
      const Duration start = 1s * random.draw_integer(1, 20);
      scenario.events = {{start, EventAction::kKill, node}};
      const Metrics dead = run_fleet().metrics;
      scenario.events.clear();
      add_degradation(degradation, node, start, random);
      const Metrics degraded = run_fleet().metrics;
      for (const auto& [direction, latency] :
           {std::pair("push", &Metrics::push_latency), {"pull", &Metrics::pull_latency}}) {
        const double dead_seconds = to_seconds((dead.*latency)->p99);
        const double degraded_seconds = to_seconds((degraded.*latency)->p99);
        const double handover_seconds = role == Role::kArchive ? to_seconds(kGatewayHandoverTime) : 0;
        EXPECT_LE(degraded_seconds,
                  std::max(kMaximumWaitRatio * dead_seconds, dead_seconds + handover_seconds))
            << fmt::format("seed={} direction={} dead_p99_s={:.1f} degraded_p99_s={:.1f}", seed, direction,
                           dead_seconds, degraded_seconds);
      }
    }
  }
};
INSTANTIATE_TEST_SUITE_P(, SimulatedDegradationTest, testing::Values(LinkProtocol::kCompact),
                         [](const auto& test_info) { return std::string(to_string(test_info.param)); });

TEST_P(SimulatedDegradationTest, StationThatIsCutOffBeforeItsPassesAcknowledgesNothing) {
  scenario = read_scenario("scenarios/cut_off_station");
  std::ptrdiff_t acknowledgment_count = -1;
  options.inspect_nodes = [&](const SimulationContext& context, SimulatedNodes&) {
    acknowledgment_count =
        std::ranges::count_if(context.observation.trace, [](const ObservedTraceEvent& observed) {
          return observed.event.type == TraceEventType::kAcknowledged && observed.event.peer == kStation;
        });
  };
  const double cut_off_seconds = to_seconds(expect_all_visible().push_latency->p99);
  EXPECT_EQ(acknowledgment_count, 0);
  scenario.events.front().action = EventAction::kKill;
  EXPECT_LE(cut_off_seconds, kMaximumWaitRatio * to_seconds(expect_all_visible().push_latency->p99));
}

TEST_P(SimulatedDegradationTest, OutageOfTheWholeArchiveCausesNoResend) {
  scenario = read_scenario("scenarios/cut_off_station");
  for (const EventAction action : {EventAction::kKill, EventAction::kPartition}) {
    scenario.events = {{3s, action, static_cast<NodeId>(scenario.nodes.size()), 59s}};
    EXPECT_EQ(expect_all_visible().downlink.repair_bytes, 0) << to_string(action);
  }
}

TEST_P(SimulatedDegradationTest, ThinBackhaulsAtTheirConfiguredRatesCauseNoResend) {
  scenario.nodes.at(kStation - 1).backhaul = BitRate::from_mbps(2);
  scenario.nodes.at(kOtherStation - 1).backhaul = BitRate::from_mbps(6);
  for (int index = 0; index < 8; ++index) add_pass(kStation + index % 2, 1s + index * 7s, 7s + index * 7s);
  for (Duration time = 0s; time < 36s; time += 2s) add_push(5 * kBytesPerSecond / 4, time);
  scenario.duration = kRunDuration;
  EXPECT_EQ(expect_all_visible().downlink.repair_bytes, 0);
  scenario.events = {{3s, EventAction::kKill, kArchive, 20s}};
  EXPECT_EQ(expect_all_visible().downlink.repair_bytes, 0);
}

TEST_P(SimulatedDegradationTest, ArchiveOutageCausesNoResendAroundAnUnconfiguredThinBackhaul) {
  for (int index = 0; index < 8; ++index) add_pass(kStation + index % 2, 1s + index * 7s, 7s + index * 7s);
  for (Duration time = 0s; time < 20s; time += 2s) add_push(5 * kBytesPerSecond / 4, time);
  options.inspect_nodes = [](const SimulationContext&, SimulatedNodes& nodes) {
    nodes.at(kStation).set_tcp_backhaul(BitRate::from_mbps(2));
  };
  scenario.duration = kRunDuration;
  scenario.events = {{3s, EventAction::kKill, kArchive, 20s}};
  // With seed 5, a signal that the station has posted during the outage arrives after newer ones.
  for (const auto& [first_seed, last_seed] : std::set{get_seed_range(1), get_seed_range(5)}) {
    for (scenario.seed = first_seed; scenario.seed <= last_seed; ++scenario.seed)
      EXPECT_EQ(expect_all_visible().downlink.repair_bytes, 0) << "seed=" << scenario.seed;
  }
}

TEST_P(SimulatedDegradationTest, IdleLinkResendsNothingAroundAnUnconfiguredThinBackhaul) {
  for (int index = 0; index < 12; ++index) add_pass(kStation + index % 2, 1s + index * 7s, 7s + index * 7s);
  for (Duration time = 0s; time < 8s; time += 2s) add_push(5 * kBytesPerSecond / 4, time);
  for (const double rate_mbps : {0.7, 1.0, 2.0}) {
    options.inspect_nodes = [rate_mbps](const SimulationContext&, SimulatedNodes& nodes) {
      nodes.at(kStation).set_tcp_backhaul(BitRate::from_mbps(rate_mbps));
    };
    const Metrics metrics = expect_all_visible();
    EXPECT_EQ(metrics.downlink.repair_bytes, 0) << "rate_mbps=" << rate_mbps;
  }
}

TEST_P(SimulatedDegradationTest, BusyLinkResendsNothingAroundAThinBackhaul) {
  for (int index = 0; index < 4; ++index) add_pass(kStation + index % 2, 1s + index * 7s, 7s + index * 7s);
  for (int index = 0; index < 20; ++index) add_push(2 * kBytesPerSecond);
  options.inspect_nodes = [](const SimulationContext&, SimulatedNodes& nodes) {
    nodes.at(kStation).set_tcp_backhaul(BitRate::from_mbps(3));
  };
  EXPECT_EQ(run_fleet().metrics.downlink.repair_bytes, 0);
}

TEST_P(SimulatedDegradationTest, SlowStationCausesNoGatewayHandover) {
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  add_pass(kStation, 2s, 40s);
  add_push(3 * kBytesPerSecond);
  scenario.transfers.push_back({0s, kSatellite, Direction::kPull, "shards", 3 * kBytesPerSecond});
  options.inspect_nodes = [](const SimulationContext&, SimulatedNodes& nodes) {
    nodes.at(kStation).set_tcp_backhaul(BitRate::from_mbps(1));
  };
  std::ostringstream event_log;
  options.event_log = &event_log;
  expect_all_visible();
  EXPECT_EQ(event_log.str().find("event=gateway_slow"), std::string::npos);
}

TEST_P(SimulatedDegradationTest, GatewayWithMostOfAFileHandsOverOnlyAfterALastingCongestion) {
  scenario.nodes.push_back({"gs-3", Role::kStation});
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  const NodeId owner = rank_gateways({kSatellite}, {kArchive, kOtherArchive}).at(kSatellite).front();
  add_pass(kStation, 1s, 100s);
  add_push(40 * kBytesPerSecond);
  for (const Duration congestion_time : {4s, 1000s}) {
    options.inspect_nodes = [=](const SimulationContext& context, SimulatedNodes& nodes) {
      const bool is_congested = context.get_time() >= 25s && context.get_time() < 25s + congestion_time;
      for (const NodeId gateway : {kArchive, kOtherArchive})
        nodes.at(gateway).set_tcp_backhaul(BitRate::from_mbps(gateway == owner && is_congested ? 0.3 : 20));
    };
    std::ostringstream event_log;
    options.event_log = &event_log;
    expect_all_visible();
    EXPECT_EQ(event_log.str().find("event=gateway_slow") != std::string::npos, congestion_time > 4s);
  }
}

// The backhaul degrades just before the station signals a file, and is never silent.
TEST_P(SimulatedDegradationTest, BacklogFromBeforeASlowdownIsBypassed) {
  compare_with_dead_machine(Role::kStation, Degradation::kSlowLink, /*default_seed=*/115);
}

TEST_P(SimulatedDegradationTest, StationFarBelowItsConfiguredRateIsBypassed) {
  scenario.nodes.at(kStation - 1).backhaul = BitRate::from_mbps(10);
  compare_with_dead_machine(Role::kStation, Degradation::kSlowLink, /*default_seed=*/115);
}

#define OBT_TEST_DEGRADATION(name)                                   \
  TEST_P(SimulatedDegradationTest, StationWith##name) {              \
    compare_with_dead_machine(Role::kStation, Degradation::k##name); \
  }                                                                  \
  TEST_P(SimulatedDegradationTest, GatewayWith##name) {              \
    compare_with_dead_machine(Role::kArchive, Degradation::k##name); \
  }

OBT_TEST_DEGRADATION(CutLink)
OBT_TEST_DEGRADATION(NoEgress)
OBT_TEST_DEGRADATION(NoIngress)
OBT_TEST_DEGRADATION(OneWayPair)
OBT_TEST_DEGRADATION(SlowLink)
OBT_TEST_DEGRADATION(SlowDisk)
OBT_TEST_DEGRADATION(SlowSyncs)
OBT_TEST_DEGRADATION(FullDisk)

}  // namespace
}  // namespace obt
