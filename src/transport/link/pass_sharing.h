// What an orbital node asks of the passes that crosslinks reach, and what their holders grant it.
#pragma once

#include "base/wire/tagged_encoding.h"

namespace obt {

// The most urgent data that a node has yet to send in one direction.
struct PassBid {
  std::int32_t priority = 0;
  std::optional<WallTime> deadline;
  WallTime submission_time;
  bool is_admitted = false;  // A deadline counts on the node's own passes.

  bool operator==(const PassBid&) const = default;
  OBT_FIELDS(priority, deadline, submission_time, is_admitted)
};

// Lower goes first.
inline auto get_bid_rank(const PassBid& bid) {
  return std::tuple(-std::int64_t{bid.priority}, bid.deadline.value_or(WallTime::max()), bid.submission_time);
}

struct PassDemand {
  std::optional<PassBid> downlink;
  std::optional<PassBid> uplink;
  // Set once the last data of the downlink's bid has been read ahead: when the link will have sent it.
  std::optional<MonotonicTime> downlink_end_time;
  std::uint64_t waiting_push_bytes = 0;  // Those that no contact has read ahead yet.
  bool has_transfers = false;            // They need control messages, also if no data is left.

  bool operator==(const PassDemand&) const = default;
};

// In which directions a node may start new file data. Repairs and control messages need no grant.
struct PassGrant {
  bool has_downlink = false;
  bool has_uplink = false;
  // Set if the contact's rates do not show those of the node's own pass, because other sources use that pass
  // or the contact has further routes. It is the capacity of the pass.
  std::optional<BitRate> shared_downlink_capacity;
  bool is_uplink_shared = false;

  bool operator==(const PassGrant&) const = default;
};

using PassGrants = std::map<NodeId, PassGrant>;  // By station. A station without an entry is not shared.

}  // namespace obt
