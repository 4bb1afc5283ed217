// Orders a send queue: priority first, then deadlines that can still be met, then fair shares.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "format/manifest/send_rank.h"

namespace obt {

inline constexpr std::size_t kNoPredecessor = SIZE_MAX;

// A deadline, expressed as the greatest queue offset at which the file may end.
struct DeadlineBudget {
  WallTime arrival_deadline;  // Both offsets are non-decreasing in this time.
  double expected_offset = 0;
  double conservative_offset = 0;
  bool is_admitted = false;
};

struct QueueEntry {
  double remaining_bytes = 0;
  std::size_t predecessor_index = kNoPredecessor;  // Less than the entry's own index.
  std::int32_t priority = 0;
  std::uint64_t finish_tag = 0;  // Greater than that of the predecessor.
  std::optional<DeadlineBudget> budget;
};

struct RankedEntry {
  std::size_t index = 0;
  SendRank rank;
};

// Returns `entries` in send order. A predecessor goes before its successor, and so inherits
// its priority and deadline. A deadline that is not admitted moves forward only if every admitted deadline of
// the same priority that it delays stays within its conservative offset.
std::vector<RankedEntry> compute_send_order(std::span<const QueueEntry> entries);

}  // namespace obt
