// The state of a node, as it reports it to operators.
#pragma once

#include "base/core/problem.h"
#include "base/core/rounding.h"
#include "base/security/key_ring.h"
#include "base/wire/serialization.h"

namespace obt {

// All pushes that an orbital node has accepted on its disk.
struct PushTotals {
  std::uint64_t file_bytes = 0;
  std::uint64_t payload_bytes = 0;  // After compression.

  OBT_FIELDS(file_bytes, payload_bytes)
};

struct NodeSummary {
  NodeId node = kNoNode;
  WallTime update_time;  // On the clock of the node that received the summary.
  std::uint64_t plan_version = 0;
  std::uint64_t capacity_bytes = 0;
  std::uint64_t used_bytes = 0;
  std::uint64_t evictable_bytes = 0;  // The part of used_bytes that is freed on demand.
  std::uint64_t push_backlog_bytes = 0;
  std::uint64_t pull_backlog_bytes = 0;
  std::vector<ProblemGroup> problems;
  std::string version;  // Of obt. It is empty, like the following members, from a node of an older version.
  KeyId key_id{};
  std::vector<KeyId> accepted_key_ids;
  std::optional<KeyId> public_keys_id;
  std::uint64_t growth_bytes_per_second = 0;  // The trend of get_pinned_bytes(), if it rises.
  PushTotals push_totals;
  bool is_draining = false;
  // From an orbital node: the stations whose passes its ETAs omit, because they are drained or full.
  std::vector<NodeId> omitted_push_stations;
  std::vector<NodeId> omitted_pull_stations;
  std::uint32_t payload_version = 0;  // From an orbital node: the highest PayloadVersion that it decodes.
  bool encrypts_pushes = false;       // From an orbital node: it knows a payload key.
  std::optional<std::uint64_t> fleet_version;  // 0 without a fleet document. Release 0.4.0 sends none.
  Bytes key_proposal;
  std::vector<KeyId> payload_key_ids;     // From a gateway: those whose secrets it has.
  bool follows_introduced_links = false;  // Release 0.5.0 takes links only from the fleet document.
  // The node that received the summary sets the remaining members.
  std::optional<Duration> clock_offset;  // Positive if the clock is ahead of the receiver's.

  std::uint64_t get_pinned_bytes() const { return subtract_saturating(used_bytes, evictable_bytes); }
  OBT_FIELDS(node, update_time, plan_version, capacity_bytes, used_bytes, evictable_bytes, push_backlog_bytes,
             pull_backlog_bytes, problems, version, key_id, growth_bytes_per_second, push_totals, is_draining,
             clock_offset, accepted_key_ids, public_keys_id, omitted_push_stations, omitted_pull_stations,
             payload_version, encrypts_pushes, kRetiredField<bool>, fleet_version, key_proposal,
             payload_key_ids, follows_introduced_links)
};

}  // namespace obt
