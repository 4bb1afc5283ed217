// What a gateway has proven about its store and its clock. See DeletionGate.
#pragma once

#include <optional>
#include <string>

#include "base/core/units.h"

namespace obt {

inline constexpr const char* kUnconfirmedClockText =
    "no other node has reported its time, and one clock alone does not prove a file's age";

struct DeletionClearance {
  // Why the store may be an older copy of the archive, or empty. The first prevents the deletions that rely
  // on what the store says, which are those of standing rules and of `prune --vanished`. The second also
  // prevents those by a rule that a command states.
  std::string store_doubt;
  std::string severe_store_doubt;
  // The fleet's time minus this node's: 0 if they agree, and nullopt if no other node has been heard.
  std::optional<Duration> clock_offset;

  // The earlier of the two clocks.
  WallTime get_expiry_time(WallTime own_time) const {
    return own_time + std::min(clock_offset.value_or(Duration()), Duration());
  }
};

}  // namespace obt
