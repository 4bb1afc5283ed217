// The model of a scenario directory (docs/lab.md). Times are offsets from the scenario's start.
#pragma once

#include <map>

#include "base/config/cluster_config.h"
#include "base/simulation/channel.h"
#include "format/manifest/manifest.h"

namespace obt {

struct ScenarioNode {
  std::string name;
  Role role = Role::kOrbital;
  std::optional<std::uint64_t> storage_bytes;
  std::optional<BitRate> backhaul;  // The total rate to and from other ground nodes, each way.
  Duration backhaul_delay{};        // One way.
  Duration sync_delay{};            // Added to each sync of its disk.
  std::uint32_t traffic_weight = 1;
};

// A row of contacts.csv, or of a plan, which ends at `uplink`.
struct ScenarioContact {
  NodeId node = kNoNode;
  NodeId station = kNoNode;
  Duration start{};
  Duration end{};
  BitRate downlink;
  BitRate uplink;
  double loss_fraction = 0;
  Duration delay{};
  double burst_packets = 1;
  RateLimiter downlink_limiter;
  RateLimiter uplink_limiter;
  double bit_error_rate = 0;

  bool operator==(const ScenarioContact&) const = default;
};

// A row of crosslinks.csv, or of crosslink_plan.csv, which ends at `rate`.
struct ScenarioCrosslink {
  NodeId node = kNoNode;
  NodeId peer = kNoNode;
  Duration start{};
  Duration end{};
  BitRate rate;  // Of each direction.
  double loss_fraction = 0;
  Duration delay{};
  double burst_packets = 1;

  bool operator==(const ScenarioCrosslink&) const = default;
};

enum class ContentKind { kRandom, kText, kCheckpoint };

inline constexpr const char* kScenarioGroup = "job";

struct ScenarioTransfer {
  Duration time{};
  NodeId node = kNoNode;  // The orbital node.
  Direction direction = Direction::kPush;
  std::string stream;
  std::uint64_t size_bytes = 0;
  std::optional<Duration> deadline;
  InfeasiblePolicy if_infeasible = InfeasiblePolicy::kQueue;
  std::int32_t priority = 0;
  ContentKind content = ContentKind::kRandom;
  NodeId ordered_by = kNoNode;  // Pulls only: the archive node that orders it. kNoNode: `node` requests it.
  Path file;                    // If not empty: the absolute path of the content.
  std::string object;           // Pulls only. If not empty: the rows with this value have the same content.
  // Only a history can set the remaining fields.
  std::uint64_t prefetch_bytes = 0;  // Pulls only. As in Manifest.
  std::uint32_t rank_count = 0;      // Pushes only. If not 0, the push is `rank` of `step` of kScenarioGroup.
  std::uint64_t step = 0;
  std::uint32_t rank = 0;

  bool operator==(const ScenarioTransfer&) const = default;
};

enum class EventAction {
  kKill,
  kPause,
  kPartition,
  kWipe,
  kRollback,
  kCorrupt,
  kClockSkew,
  kLoadPlan,
  kAbandon
};

struct ScenarioEvent {
  Duration time{};
  EventAction action = EventAction::kKill;
  NodeId target = kNoNode;
  std::optional<Duration> duration;  // nullopt: for the rest of the run.
  // The `argument` column, by action.
  Duration snapshot_time{};        // kRollback.
  Duration clock_offset{};         // kClockSkew: the offset from true time, replacing an earlier one.
  std::string plan_file;           // kLoadPlan: a key of Scenario::replacement_plans.
  std::size_t transfer_index = 0;  // kAbandon: an index into Scenario::transfers, from 0.

  bool operator==(const ScenarioEvent&) const = default;
};

struct Scenario {
  std::string name;
  std::uint64_t seed = 0;
  Duration duration{};
  Duration drain{};
  std::size_t mtu = kDefaultMtu;  // Of space links.
  bool uses_ipv6 = false;
  std::optional<LinkProtocol> protocol;  // nullopt: the product's default.
  LinkProtocol ground_protocol = LinkProtocol::kTcp;
  std::optional<ArchiveConfig> archive;     // nullopt: a directory in the run's output directory.
  std::vector<ScenarioNode> nodes;          // nodes[index] has the NodeId index + 1.
  std::vector<ScenarioContact> plan;        // What the nodes are told.
  std::vector<ScenarioContact> contacts;    // What happens.
  std::vector<ScenarioTransfer> transfers;  // In file order.
  std::vector<ScenarioEvent> events;        // Sorted by time.
  std::map<std::string, std::vector<ScenarioContact>> replacement_plans;  // By file name.
  std::vector<ScenarioCrosslink> crosslink_plan;                          // What the nodes are told.
  std::vector<ScenarioCrosslink> crosslinks;                              // What happens.

  bool has_crosslinks() const { return !crosslink_plan.empty() || !crosslinks.empty(); }
  std::size_t get_header_bytes() const { return uses_ipv6 ? kIpv6UdpHeaderBytes : kIpv4UdpHeaderBytes; }
  const ScenarioNode& get_node(NodeId id) const { return nodes.at(id - 1); }
};

}  // namespace obt
