// What an orbital node asks of the passes that crosslinks reach, and what their holders grant it.
#pragma once

#include "base/wire/tagged_encoding.h"

namespace obt {

// The most urgent data that a node has yet to send in one direction.
struct PassClaim {
  std::int32_t priority = 0;
  std::optional<WallTime> deadline;
  WallTime submission_time;
  bool is_admitted = false;  // A deadline counts on the node's own passes.

  bool operator==(const PassClaim&) const = default;
  OBT_FIELDS(priority, deadline, submission_time, is_admitted)
};

struct PassDemand {
  std::optional<PassClaim> downlink;
  std::optional<PassClaim> uplink;
  bool has_transfers = false;  // They need control messages, also if no data is left.

  bool operator==(const PassDemand&) const = default;
};

// In which directions a node may start new file data. Repairs and control messages need no grant.
struct PassGrant {
  bool has_downlink = false;
  bool has_uplink = false;
  std::optional<BitRate> downlink_limit;  // Applied by the link layer.

  bool operator==(const PassGrant&) const = default;
  OBT_FIELDS(has_downlink, has_uplink, downlink_limit)
};

using PassGrants = std::map<NodeId, PassGrant>;  // By station. A station without an entry is not shared.

}  // namespace obt
