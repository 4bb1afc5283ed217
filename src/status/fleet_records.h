// Passes and storage levels, as nodes report them to operators.
#pragma once

#include "core/problem.h"
#include "security/key_ring.h"
#include "wire/serialization.h"

namespace obt {

// One actual space contact. Byte counts are payload bytes taken into custody.
struct PassRecord {
  NodeId node = kNoNode;
  NodeId station = kNoNode;
  WallTime start;
  WallTime end;
  bool is_open = false;
  std::uint64_t downlink_bytes = 0;
  std::uint64_t uplink_bytes = 0;

  OBT_FIELDS(node, station, start, end, is_open, downlink_bytes, uplink_bytes)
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

  OBT_FIELDS(node, update_time, plan_version, capacity_bytes, used_bytes, evictable_bytes, push_backlog_bytes,
             pull_backlog_bytes, problems, version, key_id)
};

}  // namespace obt
