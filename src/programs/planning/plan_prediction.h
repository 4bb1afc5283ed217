// Predicts what a plan delivers, by trials of a fluid model with random push times and failed passes.
#pragma once

#include "programs/planning/scheduling_problem.h"

namespace obt {

// The waits omit the pushes in the last fifth of the period, up to 6 hours, which the next plan carries.
struct Prediction {
  std::optional<Duration> mean_wait;  // From a push until it is visible; nullopt without pushes.
  std::optional<Duration> p99_wait;
  // The mean, over time, of the age of a node's newest visible push. It needs two pushes of a node.
  std::optional<Duration> mean_safe_age;
  double unfinished_fraction = 0;  // Of the pushes. Their waits count until the end of the period.
  double daily_antenna_minutes = 0;
  double mean_daily_uplink_bytes = 0;  // For each node.
  double minimum_daily_uplink_bytes = 0;
};

Prediction predict_plan(const SchedulingProblem& problem, std::span<const Traffic> traffic,
                        std::span<const Reservation> reservations);

// The bound for any schedule: unlimited antennas and no slew, so each node always uses its fastest pass.
std::vector<Reservation> book_without_limits(const SchedulingProblem& problem);

}  // namespace obt
