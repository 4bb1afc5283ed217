// Decides which of the nodes that pull one file fetches it from the ground. Each node decides for itself,
// from the announcements. Two fetchers only waste the uplink, and a missing one is replaced after a timeout.
#pragma once

#include "roles/orbital/neighbors/neighbor_messages.h"

namespace obt {

struct FetchCandidate {
  NodeId node = kNoNode;
  PassBid bid;
  bool is_stalled = false;  // Its uplink has delivered nothing for kUplinkStallTimeout.
  PayloadTag payload_tag = 0;
  std::uint64_t payload_bytes = 0;
  std::uint64_t missing_bytes = 0;
};

// Whether `own` leaves the uplink to `other`. It is never true in both directions.
bool should_yield(const FetchCandidate& own, const FetchCandidate& other);

}  // namespace obt
