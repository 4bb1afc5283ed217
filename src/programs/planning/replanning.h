// Plans again for a fleet that already follows a plan.
#pragma once

#include "programs/planning/scheduling_problem.h"

namespace obt {

struct Bookings {
  std::vector<Pass>
      planned_contacts;            // The usable contacts of the fleet's plan, in which nodes learn a new one.
  std::vector<Pass> all_contacts;  // Also those that are booked, and not in that plan yet.
  WallTime time;                   // From which the stations' lead times count.
  WallTime load_time;              // By which the new plan is loaded.
};

// Limits `problem.passes` to what can still be booked, and adds the bookings as commitments. Returns the
// frozen contacts: those that start within their station's lead time or before their node can learn of a
// change, and those of nodes and times that the passes do not cover.
std::vector<Pass> add_commitments(SchedulingProblem& problem, const Bookings& bookings);

// The longest part of `period` in which each node has no contact. `plan` is sorted by start.
std::vector<TimeInterval> find_longest_gaps(std::size_t node_count, std::span<const Pass> plan,
                                            TimeInterval period);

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
