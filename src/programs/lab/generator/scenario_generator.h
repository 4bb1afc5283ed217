// Generates a fleet scenario from orbital geometry.
#pragma once

#include "programs/lab/scenario.h"

namespace obt {

enum class CrosslinkTopology { kNone, kRing, kMesh };
inline constexpr std::array<std::string_view, 3> kCrosslinkTopologyNames = {"none", "ring", "mesh"};

// Sizes scale by bandwidth_scale / time_scale, so a file takes as many passes as it does at true scale.
struct GeneratorOptions {
  std::uint64_t seed = 1;
  std::uint32_t orbital_count = 48;
  std::uint32_t station_count = 12;
  std::uint32_t archive_count = 3;
  std::uint32_t antennas_per_station = 2;
  Duration duration = 120s;           // Scenario time.
  double time_scale = 100;            // Seconds of orbital motion in one second of scenario time.
  double bandwidth_scale = 0.02;      // Multiplies every rate.
  double push_load = 1;               // 1 is a 40 GB checkpoint every 3 hours for the average node.
  double pull_load = 1;               // 1 is 200 GB of shards a day for the average node.
  double file_size_scale = 1;         // Below 1, the same load comes in smaller and more frequent files.
  double shard_bytes = 4e9;           // At true scale.
  double submission_fraction = 0.75;  // Transfers are submitted in this first part of `duration`.
  double drift_fraction = 0.3;        // The probability that a pass differs from the plan.
  std::uint32_t fault_count = 0;      // The first fault kills a station in mid-pass.
  CrosslinkTopology crosslinks = CrosslinkTopology::kNone;
  double crosslink_mbps = 1000;   // At true scale.
  std::uint32_t plane_count = 0;  // 0 selects a default.
};

// Deterministic. Throws kInvalidArgument for options that are out of range.
Scenario generate_scenario(const GeneratorOptions& options);

}  // namespace obt
