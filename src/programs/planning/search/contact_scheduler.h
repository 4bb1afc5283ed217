// Chooses the contacts to book by simulated annealing.
#pragma once

#include "programs/planning/progress_callback.h"
#include "programs/planning/scheduling_problem.h"
#include "programs/planning/search/search_options.h"

namespace obt {

inline constexpr Duration kMaximumSchedulingPeriod = 32 * 24h;

struct ContactSchedule {
  std::vector<Reservation> reservations;  // Sorted by pass index.
  std::vector<Traffic> traffic;           // The problem's, at the advised push times.
};

// The same arguments give the same schedule: a count of steps ends the search, not a clock,
// and the number of cores plays no part.
ContactSchedule schedule_contacts(const SchedulingProblem& problem, const SearchOptions& options,
                                  const ProgressCallback& report_progress = ignore_progress);

}  // namespace obt
