#include "programs/planning/search/contact_scheduler.h"

#include <cmath>
#include <map>
#include <numbers>

#include "base/core/parallel_jobs.h"
#include "programs/planning/search/annealer.h"

namespace obt {
namespace {

constexpr double kStepsPerPass = 70'000;
constexpr std::size_t kMinimumEffortPassCount = 300;  // A smaller problem gets as much work as this one.
// Beyond this many passes, the work grows only with a power of their count.
constexpr double kFullEffortPassCount = 4000;
constexpr double kLargeProblemExponent = 0.2;
constexpr int kStageCount = 200;
constexpr double kInitialTemperature = 3.0;  // Minutes of wait.
constexpr double kFinalTemperature = 0.02;
// A replan starts cold enough to keep the bookings that it has no reason to change.
constexpr double kTemperaturePerChangeCost = 0.2;

// A push that moves before it has competed for its nearest passes may never return to them.
constexpr int kFirstAdviceStage = 10;

// Slices do not depend on the number of cores. A contact that crosses a border cannot change, so the borders
// move in each round.
constexpr int kMaximumSliceCount = 31;  // A round has one more, because the first and the last are partial.
constexpr Seconds kMinimumSliceDuration = 45 * 60;
constexpr int kStagesPerRound = 10;
constexpr double kSlicedWorkFactor = 4;

double compute_step_budget(std::size_t pass_count) {
  const double size = std::max(pass_count, kMinimumEffortPassCount) / kFullEffortPassCount;
  return kStepsPerPass * kFullEffortPassCount * std::min(size, std::pow(size, kLargeProblemExponent));
}

// A replan starts from a good plan, and must be quick.
double compute_sliced_work_factor(const SchedulingProblem& problem) {
  if (problem.commitments.empty()) return kSlicedWorkFactor;
  const Duration new_time = problem.period.end - problem.commitments.back().reservation.interval.end;
  return std::max(1.0, kSlicedWorkFactor * to_seconds(new_time) / to_seconds(problem.period.get_duration()));
}

class ScheduleSearch {
 public:
  ScheduleSearch(const SchedulingProblem& problem, const SearchOptions& options)
      : problem_(problem), options_(options), model_(problem, options) {}

  ContactSchedule run_search(const ProgressCallback& report_progress) {
    const int slice_count = std::min(kMaximumSliceCount, model_.end_time / kMinimumSliceDuration);
    const bool is_sliced = model_.passes.size() >= options_.minimum_sliced_pass_count && slice_count > 1;
    std::optional<Objective> objective(std::in_place, problem_, options_, model_, allocation_);
    std::optional<Annealer> annealer(std::in_place, model_, allocation_, *objective, options_.seed);
    annealer->fill_free_time();
    for (int stage = 0; stage < kStageCount; stage += kStagesPerRound) {
      if (is_sliced) {
        const std::vector<Seconds> push_times = search_slices(*objective, slice_count, stage);
        objective.emplace(problem_, options_, model_, allocation_, push_times);
      } else {
        run_round(*annealer, stage, step_budget_, /*completed_stage_count=*/stage);
      }
      report_progress(1.0 * (stage + kStagesPerRound) / kStageCount);
    }
    if (is_sliced) annealer.emplace(model_, allocation_, *objective, options_.seed);
    annealer->close_long_gaps();
    annealer->fill_free_time();
    return {list_reservations(), list_advised_traffic(*objective)};
  }

 private:
  // The annealer has already run completed_stage_count stages. `step_budget` is for all stages.
  void run_round(Annealer& annealer, int previous_stage, double step_budget,
                 int completed_stage_count) const {
    const double initial_temperature = problem_.commitments.empty()
                                           ? kInitialTemperature
                                           : std::clamp(kTemperaturePerChangeCost * options_.change_cost,
                                                        kFinalTemperature, kInitialTemperature);
    for (int count = 1; count <= kStagesPerRound; ++count) {
      const int stage = previous_stage + count;
      annealer.run_stage(
          initial_temperature * std::pow(kFinalTemperature / initial_temperature, 1.0 * stage / kStageCount),
          step_budget * (completed_stage_count + count) / kStageCount,
          stage >= kFirstAdviceStage && options_.advice_window > 0s);
    }
  }

  std::vector<SearchSlice> list_slices(int slice_count, int round) const {
    const Seconds duration = model_.end_time / slice_count + 1;
    const auto offset = static_cast<Seconds>(std::fmod(round * std::numbers::phi, 1.0) * duration);
    const Seconds gap = std::max(model_.slew, std::ranges::max(model_.antenna_setups));
    const auto find_first_pass = [this](Seconds time) -> PassIndex {
      return std::ranges::lower_bound(model_.passes, time, {},
                                      [](const SearchPass& pass) { return pass.window.start; }) -
             model_.passes.begin();
    };
    std::vector<SearchSlice> slices;
    for (Seconds start = -offset; start < model_.end_time; start += duration) {
      const Window window{start, start + duration - gap};
      const SearchSlice slice{window, find_first_pass(window.start), find_first_pass(window.end),
                              slice_count};
      if (slice.first_pass < slice.end_pass) slices.push_back(slice);
    }
    return slices;
  }

  // Returns the times of the pushes.
  std::vector<Seconds> search_slices(const Objective& whole_objective, int slice_count, int previous_stage) {
    const std::vector<SearchSlice> slices = list_slices(slice_count, previous_stage / kStagesPerRound);
    std::vector<Seconds> push_times;
    for (const SearchPush& push : whole_objective.get_pushes()) push_times.push_back(push.time);
    std::vector<std::vector<Assignment>> assignments(slices.size());
    run_parallel_jobs(slices.size(), [&](std::size_t index) {
      Allocation allocation(allocation_, slices[index]);
      Objective objective(whole_objective, allocation);
      Annealer annealer(model_, allocation, objective,
                        compute_split_mix(options_.seed + previous_stage, index));
      const double pass_fraction = 1.0 * allocation.get_assignments().size() / model_.passes.size();
      run_round(annealer, previous_stage, sliced_work_factor_ * step_budget_ * pass_fraction,
                /*completed_stage_count=*/0);
      assignments[index].assign(allocation.get_assignments().begin(), allocation.get_assignments().end());
      for (const std::uint32_t push : annealer.get_own_pushes())
        push_times[push] = objective.get_pushes()[push].time;
    });
    for (std::size_t index = 0; index < slices.size(); ++index)
      allocation_.merge_assignments(slices[index].first_pass, assignments[index]);
    return push_times;
  }

  std::vector<Reservation> list_reservations() const {
    std::map<std::size_t, TimeInterval> intervals;
    for (const auto& [reservation, is_frozen] : problem_.commitments) {
      if (is_frozen || model_.passes[reservation.pass_index].committed_window ==
                           allocation_.get_assignment(reservation.pass_index))
        intervals.emplace(reservation.pass_index, reservation.interval);
    }
    std::vector<Reservation> reservations;
    for (PassIndex index = 0; index < model_.passes.size(); ++index) {
      const Pass& pass = problem_.passes[index];
      if (const auto kept = intervals.find(index); kept != intervals.end()) {
        reservations.push_back({index, kept->second});
      } else if (const Window window = allocation_.get_assignment(index); !window.is_empty()) {
        reservations.push_back({index,
                                {std::max(pass.start, model_.to_time(window.start)),
                                 std::min(pass.end, model_.to_time(window.end))}});
      }
    }
    return reservations;
  }

  std::vector<Traffic> list_advised_traffic(const Objective& objective) const {
    std::vector<Traffic> traffic = problem_.traffic;
    auto advice = objective.get_pushes().begin();
    for (Traffic& node_traffic : traffic) {
      for (ExpectedPush& push : node_traffic.pushes) {
        if (advice->maximum_shift > 0) {
          push.time = model_.to_time(advice->time);
          push.spread = push.advised_spread;
        }
        ++advice;
      }
    }
    return traffic;
  }

  const SchedulingProblem& problem_;
  const SearchOptions& options_;
  SearchModel model_;
  Allocation allocation_{model_};
  double step_budget_ = options_.effort * compute_step_budget(model_.passes.size());
  double sliced_work_factor_ = compute_sliced_work_factor(problem_);
};

}  // namespace

ContactSchedule schedule_contacts(const SchedulingProblem& problem, const SearchOptions& options,
                                  const ProgressCallback& report_progress) {
  OBT_CHECK(problem.period.get_duration() <= kMaximumSchedulingPeriod);
  return ScheduleSearch(problem, options).run_search(report_progress);
}

}  // namespace obt
