// What an orbital node pushes and pulls, and the demand table that describes it (docs/planning.md).
#pragma once

#include <variant>

#include "base/config/text_file.h"
#include "programs/planning/time_interval.h"

namespace obt {

struct NodeDemand {
  std::string node;
  // Unknown, a time, or an offset from the start of the planned period.
  std::variant<std::monostate, WallTime, Duration> first_push;
  Duration push_interval = 3h;
  double push_bytes = 0;
  double pull_bytes_per_day = 0;
  std::optional<Duration> push_jitter;  // The standard deviation of a push time.
  Duration interval_jitter{};           // That of an interval, which accumulates from push to push.
  double push_compression_ratio = 1;    // File bytes for each payload byte.
  double pull_compression_ratio = 1;
  double push_backlog_bytes = 0;  // Payload bytes, as is the next member.
  double pull_backlog_bytes = 0;

  double compute_daily_push_payload() const {
    return push_bytes / push_compression_ratio * to_seconds(24h) / to_seconds(push_interval);
  }
  double compute_daily_pull_payload() const { return pull_bytes_per_day / pull_compression_ratio; }
};

// An Error of `validate_node` gets the position of its row. Throws kInvalidArgument.
std::vector<NodeDemand> read_demand_table(const TextSource& source,
                                          const std::function<void(const std::string&)>& validate_node = {});

enum class PushKind {
  kCheckpoint,
  kGroup,    // Stands for several pushes that follow each other closely.
  kBacklog,  // Pushed before the period.
};

struct ExpectedPush {
  WallTime time;
  Duration spread{};          // The actual time is uniformly distributed within this much of `time`.
  Duration advised_spread{};  // The same for a job that follows advice.
  double payload_bytes = 0;
  PushKind kind = PushKind::kCheckpoint;
};

// The uplink must carry payload_bytes between the start of the period and `time`.
struct UplinkTarget {
  WallTime time;
  double payload_bytes = 0;
};

// A node's demand in one period.
struct Traffic {
  std::vector<ExpectedPush> pushes;  // Sorted by time.
  Duration push_interval{};
  double pull_payload_bytes = 0;
  std::vector<UplinkTarget> uplink_targets;  // Sorted by time.
};

Traffic compute_traffic(const NodeDemand& demand, TimeInterval period);

}  // namespace obt
