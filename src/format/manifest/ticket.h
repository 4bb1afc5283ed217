// The position of a pull in its stream.
#pragma once

#include "format/manifest/transfer_id.h"

namespace obt {

struct Ticket {
  // Ascends over all pulls of one orbital node. 0 in a request that still needs its ticket.
  std::uint64_t number = 0;
  // The stream's last earlier ticket without an outcome, or 0. A stale value is too high, and only delays.
  std::uint64_t previous_number = 0;
  // In a request: the stream's previous request on the node's disk, and the accepting process. They never
  // change. In a reply: the pull that has previous_number.
  std::optional<TransferId> previous_request;
  std::optional<BootId> boot_id;

  bool operator==(const Ticket&) const = default;
  OBT_FIELDS(number, previous_number, previous_request, boot_id)
};

// The pulls of one stream that an `abandon --predecessors` on the ground covers. It accompanies the
// abandonment of each of them, so that the node abandons all at once, before the first one unblocks the
// others.
struct AbandonedPrefix {
  TransferId successor_id;
  std::uint64_t successor_number = 0;      // Above every covered ticket, and at most its own.
  std::optional<TransferId> last_request;  // The last covered pull that the node is known to have signed.

  OBT_FIELDS(successor_id, successor_number, last_request)
};

}  // namespace obt
