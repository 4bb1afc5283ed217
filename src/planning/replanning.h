// Plans again for a fleet that already follows a plan.
#pragma once

#include "planning/scheduling_problem.h"

namespace obt {

// Limits `problem.passes` to what can still be booked, and adds the fleet's contacts as commitments. Returns
// the frozen contacts: those that start before `booking_deadline` or before their node can learn of a change,
// and those of nodes and times that the passes do not cover.
std::vector<Pass> add_commitments(SchedulingProblem& problem, std::span<const Pass> current_plan,
                                  WallTime booking_deadline);

// The new plan, sorted by start: the result of add_commitments() and the other reservations.
std::vector<Pass> merge_plan(const SchedulingProblem& problem, std::vector<Reservation> reservations,
                             std::span<const Pass> frozen_contacts);

struct PlanChanges {
  std::vector<Pass> booked;
  std::vector<Pass> cancelled;
  std::size_t kept_count = 0;
};

// Compares times, not rates. A contact whose times change is cancelled and booked.
PlanChanges compare_plans(std::span<const Pass> current_plan, std::span<const Pass> new_plan);

}  // namespace obt
