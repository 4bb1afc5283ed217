#include "programs/lab/generator/scenario_generator.h"

#include <gmock/gmock.h>

#include "programs/lab/generator/fleet_geometry.h"

namespace obt {
namespace {

TEST(ScenarioGeneratorTest, RingsJoinEachPlaneAndMeshesAlsoJoinPlanes) {
  GeneratorOptions options{.orbital_count = 48, .station_count = 2, .duration = 60s, .plane_count = 4};
  const Scenario plain = generate_scenario(options);
  options.crosslinks = CrosslinkTopology::kRing;
  const Scenario ring = generate_scenario(options);
  EXPECT_EQ(ring.contacts, plain.contacts);
  EXPECT_EQ(ring.transfers, plain.transfers);
  ASSERT_EQ(ring.crosslinks.size(), 48U);
  EXPECT_EQ(ring.crosslinks[0], (ScenarioCrosslink{1, 5, 0s, 60s, BitRate::from_mbps(20), 0.001, 12ms}));

  options.crosslinks = CrosslinkTopology::kMesh;
  const Scenario mesh = generate_scenario(options);
  EXPECT_GT(mesh.crosslinks.size(), 96U);
  for (const ScenarioCrosslink& row : mesh.crosslinks)
    EXPECT_EQ(row.end - row.start == 60s, (row.peer - row.node) % 4 == 0) << row.node << ' ' << row.peer;

  options.crosslinks = CrosslinkTopology::kRing;
  options.plane_count = 12;
  EXPECT_THROW(generate_scenario(options), Error);
}

TEST(ScenarioGeneratorTest, RespectsPassLengthsAndAntennaLimits) {
  std::map<std::size_t, Duration> orbital_ends;
  std::map<std::size_t, std::vector<Duration>> station_ends;
  for (const Pass& pass : plan_fleet_contacts({12, 2, std::vector<NodeDemand>(48, {.push_bytes = 40e9})},
                                              {WallTime(0h), WallTime(12h)})) {
    const Duration start = pass.start.time_since_epoch();
    const Duration end = pass.end.time_since_epoch();
    EXPECT_GE(end - start, 6min);
    EXPECT_LE(end - start, 10min + 30s);  // The orbit is higher above the poles.
    if (orbital_ends.contains(pass.node)) {
      EXPECT_GT(start, orbital_ends[pass.node]);
    }
    orbital_ends[pass.node] = end;
    std::vector<Duration>& ends = station_ends[pass.station];
    std::erase_if(ends, [&](Duration other_end) { return other_end <= start; });
    ends.push_back(end);
    EXPECT_LE(ends.size(), 2U);
  }
  EXPECT_EQ(orbital_ends.size(), 48U);
  EXPECT_EQ(station_ends.size(), 12U);
}

TEST(ScenarioGeneratorTest, ProducesTheDailyDemandWithSkew) {
  const Scenario scenario =
      generate_scenario({.duration = 24h, .time_scale = 1, .bandwidth_scale = 1, .submission_fraction = 1});
  std::map<Direction, double> bytes_per_node;
  std::map<NodeId, int> transfer_counts;
  for (const ScenarioTransfer& transfer : scenario.transfers) {
    bytes_per_node[transfer.direction] += transfer.size_bytes / 48.0;
    ++transfer_counts[transfer.node];
  }
  EXPECT_NEAR(bytes_per_node[Direction::kPush], 320e9, 10e9);
  EXPECT_NEAR(bytes_per_node[Direction::kPull], 200e9, 5e9);
  EXPECT_GT(transfer_counts[1], 3 * transfer_counts[2]);
}

TEST(ScenarioGeneratorTest, DependsOnlyOnItsOptions) {
  const Scenario scenario = generate_scenario({.fault_count = 1});
  EXPECT_EQ(scenario.contacts, generate_scenario({}).contacts);
  EXPECT_NE(scenario.contacts, generate_scenario({.seed = 2}).contacts);
  ASSERT_EQ(scenario.events.size(), 1U);
  EXPECT_EQ(scenario.get_node(scenario.events[0].target).role, Role::kStation);
}

TEST(ScenarioGeneratorTest, RejectsOptionsOutOfRange) {
  EXPECT_THROW(generate_scenario({.station_count = 0}), Error);
  EXPECT_THROW(generate_scenario({.duration = 1000h}), Error);
}

}  // namespace
}  // namespace obt
