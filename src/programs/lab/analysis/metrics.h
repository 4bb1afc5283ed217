// The figures of report.json (docs/lab.md). A ratio is nullopt when its denominator is 0.
#pragma once

#include "programs/lab/analysis/run_index.h"

namespace obt {

struct Percentiles {  // Nearest rank.
  Duration p50{};
  Duration p99{};
  Duration maximum{};
  Duration mean{};
};
std::optional<Percentiles> compute_percentiles(std::vector<Duration> samples);

// One direction of one pass, or of all. Byte counts are payload bytes.
struct LinkUsage {
  double capacity_bytes = 0;  // After loss, while the orbital node had bytes left to cross.
  std::uint64_t new_bytes = 0;
  std::uint64_t duplicate_bytes = 0;
  std::uint64_t sent_bytes = 0;
  std::uint64_t repair_bytes = 0;
  double new_file_bytes = 0;  // What new_bytes decode to.

  std::optional<double> get_efficiency() const;
  std::optional<double> get_file_efficiency() const;
  std::optional<double> get_compression_ratio() const;
  std::optional<double> get_duplicate_fraction() const;
  LinkUsage& operator+=(const LinkUsage& other);
};

struct PassMetrics {
  NodeId node = kNoNode;
  NodeId station = kNoNode;
  Duration start{};
  Duration end{};
  LinkUsage downlink;
  LinkUsage uplink;
  std::optional<Duration>
      startup_time;  // nullopt if it sent no new byte of a file accepted before its start.

  LinkUsage& get_usage(Direction direction) { return direction == Direction::kPush ? downlink : uplink; }
};

struct RoleUsage {
  double cpu_seconds = 0;
  std::optional<double> cpu_seconds_per_gb;
  std::uint64_t peak_rss_bytes = 0;  // Of the largest process.
};

struct Metrics {
  Duration end_time{};
  LinkUsage downlink;
  LinkUsage uplink;
  std::vector<PassMetrics> passes;  // Sorted by start.
  std::optional<Percentiles> push_latency;
  std::optional<Percentiles> pull_latency;
  std::optional<Percentiles> ideal_push_latency;
  std::optional<Percentiles> ideal_push_latency_with_outages;  // Without the contact time of crashed nodes.
  std::optional<Percentiles> ideal_push_latency_without_crosslinks;  // Only if the scenario has some.
  std::optional<Percentiles> startup_time;
  std::optional<Percentiles> last_byte_to_visible;
  std::optional<double> feedback_fraction;
  std::optional<double> duplicate_fraction;
  std::uint64_t delivered_bytes = 0;   // File bytes of the visible rows.
  std::size_t pending_push_count = 0;  // Their latencies are lower bounds.
  std::size_t admitted_deadline_count = 0;
  std::size_t missed_admitted_deadline_count = 0;
  std::map<Role, RoleUsage> role_usage;
  std::map<Role, std::uint64_t> control_bytes;  // Beacons, reports and control messages that each role sent.
  std::uint64_t emulator_overrun_count = 0;

  std::optional<double> compute_cost_per_gb(double cost) const;  // A GB is 10^9 new bytes on a space link.
};

Metrics compute_metrics(const RunIndex& run);

}  // namespace obt
