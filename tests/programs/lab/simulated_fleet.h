// A small fleet for tests of the whole protocol stack in virtual time.
#pragma once

#include <gmock/gmock.h>

#include <iostream>

#include "programs/lab/simulator/simulation.h"

namespace obt {

inline void PrintTo(const Violation& violation, std::ostream* output) {
  *output << format_violation(violation);
}

// Set OBT_TEST_VERBOSE to print the event log.
struct SimulatedFleet : testing::TestWithParam<LinkProtocol> {
  static constexpr NodeId kSatellite = 1;
  static constexpr NodeId kStation = 2;
  static constexpr NodeId kOtherStation = 3;
  static constexpr NodeId kArchive = 4;
  static constexpr std::uint64_t kBytesPerSecond = 1'000'000;  // Of the downlink.

  SimulatedFleet() {
    scenario.seed = 1;
    scenario.protocol = GetParam();
    scenario.nodes = {{"sat", Role::kOrbital},
                      {"gs-1", Role::kStation},
                      {"gs-2", Role::kStation},
                      {"archive-1", Role::kArchive}};
  }

  void add_pass(NodeId station, Duration start, Duration end) {
    ScenarioContact contact{kSatellite,           station, start, end, BitRate{8 * kBytesPerSecond},
                            BitRate::from_mbps(2)};
    scenario.plan.push_back(contact);
    contact.delay = 30ms;
    scenario.contacts.push_back(contact);
    scenario.duration = std::max(scenario.duration, end + 5s);
  }

  void add_push(std::uint64_t size_bytes, Duration time = 0s) {
    scenario.transfers.push_back({time, kSatellite, Direction::kPush, "stream", size_bytes});
  }

  void drop_packets(NodePair pair, Duration start, Duration end) {
    simulation_case.packet_filter = [=](NodePair sent_pair, Duration time, std::size_t) {
      return sent_pair == pair && start <= time && time < end ? std::nullopt : std::optional<Duration>(0s);
    };
  }

  // Expects every promise to hold.
  Report run_fleet() {
    if (std::getenv("OBT_TEST_VERBOSE")) options.event_log = &std::cout;
    Report report = run_simulation(simulation_case, options);
    EXPECT_THAT(report.violations, testing::IsEmpty());
    return report;
  }

  Metrics expect_all_visible() {
    const Report report = run_fleet();
    for (const RowOutcome& row : report.rows) EXPECT_EQ(to_string(row.state), "visible") << row.reason;
    return report.metrics;
  }

  SimulationCase simulation_case;
  Scenario& scenario = simulation_case.scenario;
  SimulationOptions options;
};

#define OBT_TEST_BOTH_PROTOCOLS(Suite)                                                           \
  INSTANTIATE_TEST_SUITE_P(, Suite, testing::Values(LinkProtocol::kLtp, LinkProtocol::kCompact), \
                           [](const auto& test_info) { return std::string(to_string(test_info.param)); })

}  // namespace obt
