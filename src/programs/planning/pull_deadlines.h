// Turns the deadlines of pending pulls into targets for the contact scheduler, and predicts which a plan
// meets.
#pragma once

#include "programs/planning/scheduling_problem.h"

namespace obt {

struct PendingPull {
  std::string id;
  std::string stream;
  double remaining_bytes = 0;  // Of its payload.
  std::int32_t priority = 0;
  std::optional<WallTime> deadline;
};

struct PullDeadline {
  std::uint32_t node = 0;
  std::string pull_id;
  UplinkTarget target;  // Includes the pulls that go before this one.
};

// `pulls` are those of one node, in the order of their submission. Omits the deadlines up to `now`, and sorts
// the others by time.
std::vector<PullDeadline> list_pull_deadlines(std::uint32_t node, std::vector<PendingPull> pulls,
                                              WallTime now);

// The expected payload bytes that some passes carry to one node, from the start of the period on.
class UplinkCurve {
 public:
  UplinkCurve(const SchedulingProblem& problem, std::span<const Pass> passes, std::uint32_t node);

  double get_bytes(WallTime time) const;
  std::optional<WallTime> find_time(double size_bytes) const;  // nullopt if the passes carry less.

 private:
  std::vector<UplinkTarget> points_;  // The curve is linear between them.
};

// Sets the uplink_targets of the deadlines' node. It skips a deadline for which all passes of the node,
// `bound`, carry less than half, because that would cost the other nodes much and gain nothing.
void add_uplink_targets(SchedulingProblem& problem, std::span<const PullDeadline> deadlines,
                        const UplinkCurve& bound);

}  // namespace obt
