// The position of a transfer in a send order.
#pragma once

#include "base/core/units.h"

namespace obt {

// The lowest rank goes first. Adding a transfer to a queue leaves the ranks of other streams unchanged.
struct SendRank {
  std::int64_t level = 0;  // The negated priority.
  WallTime deadline = WallTime::max();
  std::uint64_t finish_tag = 0;  // See FairQueue.

  auto operator<=>(const SendRank&) const = default;
};

}  // namespace obt
