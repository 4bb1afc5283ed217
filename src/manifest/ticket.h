// The position of a pull in its stream.
#pragma once

#include "manifest/transfer_id.h"

namespace obt {

struct Ticket {
  // Ascends over all pulls of one orbital node. 0 in a request that still needs its ticket.
  std::uint64_t number = 0;
  // The stream's last earlier ticket without an outcome, or 0. A stale value is too high, and only delays.
  std::uint64_t previous_number = 0;
  // While `number` is 0: the stream's previous request on the node's disk, and the accepting process.
  std::optional<TransferId> previous_request;
  std::optional<BootId> boot_id;

  bool operator==(const Ticket&) const = default;
  OBT_FIELDS(number, previous_number, previous_request, boot_id)
};

}  // namespace obt
