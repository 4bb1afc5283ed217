#include "programs/planning/search/contact_scheduler.h"

#include <cmath>
#include <map>
#include <utility>

#include "base/core/split_mix.h"
#include "programs/planning/search/objective.h"

namespace obt {
namespace {

// Work is counted in steps of the wait estimator.
constexpr std::uint64_t kStepsPerMove = 100;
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
constexpr double kPushMoveProbability = 0.1;
constexpr double kUrgentPassProbability = 0.6;  // Of a pass that a push may use, instead of any pass.
constexpr double kBookedPassProbability = 0.3;
constexpr double kFreeWindowProbability = 0.3;
constexpr double kDropProbability = 0.1;
constexpr double kRebookProbability = 0.15;
constexpr double kTakeoverProbability = 0.5;
constexpr double kPassEdgeProbability = 0.1;
constexpr double kRestoreProbability = 0.2;
constexpr double kCostlyExtensionProbability = 0.05;
constexpr int kEdgeStepScaleCount = 5;  // An edge moves by up to 1, 1/2, ... 1/16 of the pass.

constexpr Seconds kMaximumGap = 12h / 1s;

double compute_step_budget(std::size_t pass_count) {
  const double size = std::max(pass_count, kMinimumEffortPassCount) / kFullEffortPassCount;
  return kStepsPerPass * kFullEffortPassCount * std::min(size, std::pow(size, kLargeProblemExponent));
}

class Annealer {
 public:
  Annealer(const SchedulingProblem& problem, const SearchOptions& options)
      : problem_(problem), options_(options), model_(problem, options), random_(options.seed) {}

  ContactSchedule run_search(const ProgressCallback& report_progress) {
    fill_free_time();
    const double step_budget = options_.effort * compute_step_budget(model_.passes.size());
    const double initial_temperature = problem_.commitments.empty()
                                           ? kInitialTemperature
                                           : std::clamp(kTemperaturePerChangeCost * options_.change_cost,
                                                        kFinalTemperature, kInitialTemperature);
    const std::uint64_t initial_step_count = count_steps();
    for (int stage = 1; stage <= kStageCount; ++stage) {
      const double progress = 1.0 * stage / kStageCount;
      temperature_ = initial_temperature * std::pow(kFinalTemperature / initial_temperature, progress);
      const bool moves_pushes =
          stage >= kFirstAdviceStage && options_.advice_window > 0s && !objective_.get_pushes().empty();
      while (count_steps() - initial_step_count < progress * step_budget) {
        ++move_count_;
        moves_pushes&& draw_event(kPushMoveProbability) ? finish_move(move_push()) : try_contact_move();
      }
      report_progress(progress);
    }
    temperature_ = 0;
    close_long_gaps();
    fill_free_time();
    return {list_reservations(), list_advised_traffic()};
  }

 private:
  std::uint64_t count_steps() const { return kStepsPerMove * move_count_ + objective_.get_step_count(); }
  bool draw_event(double probability) { return random_.draw_fraction() < probability; }
  std::uint32_t draw_index(std::size_t count) { return ((random_.draw_integer() >> 32) * count) >> 32; }
  Seconds draw_time(Seconds first, Seconds last) {
    return first + static_cast<Seconds>(draw_index(last - first + 1));
  }

  void fill_free_time() {
    for (PassIndex index = 0; index < model_.passes.size(); ++index) {
      const SearchPass& pass = model_.passes[index];
      if (pass.is_frozen) continue;
      allocation_.extend_contact(index);
      if (allocation_.get_assignment(index).is_empty()) book_free_window(index, pass.window.start);
      finish_move(objective_.evaluate_changes(allocation_.get_changes()));
    }
  }

  // The mean wait of an overloaded fleet is lowest if some nodes get no contacts at all. Such a node could
  // not even learn a plan, so this shortens long gaps at any cost in wait.
  void close_long_gaps() {
    std::vector<Seconds> excesses(model_.passes_by_node.size());
    for (std::uint32_t node = 0; node < excesses.size(); ++node) excesses[node] = sum_gap_excess(node);
    for (PassIndex index = 0; index < model_.passes.size(); ++index) {
      const SearchPass& pass = model_.passes[index];
      for (std::uint32_t antenna = 0; antenna < pass.antenna_count; ++antenna) {
        if (excesses[pass.node] == 0 || pass.is_frozen || !allocation_.get_assignment(index).is_empty())
          break;
        const bool is_booked = allocation_.book_pass(index, {pass.window, pass.first_antenna + antenna});
        std::map<std::uint32_t, Seconds> new_excesses;
        for (const AssignmentChange& change : allocation_.get_changes())
          new_excesses[model_.passes[change.pass_index].node];
        Seconds increase = 0;
        for (auto& [node, excess] : new_excesses) {
          excess = sum_gap_excess(node);
          increase += excess - excesses[node];
        }
        if (!is_booked || increase >= 0) {
          allocation_.roll_back_changes();
          continue;
        }
        for (const auto& [node, excess] : new_excesses) excesses[node] = excess;
        objective_.evaluate_changes(allocation_.get_changes());
        finish_move(increase);
      }
    }
  }

  Seconds sum_gap_excess(std::uint32_t node) const {
    Seconds excess = 0;
    Seconds idle_time = 0;
    for (const Slot& slot : allocation_.get_node_timeline(node).get_slots())
      excess += std::max(slot.start - std::exchange(idle_time, slot.end) - kMaximumGap, 0);
    return excess + std::max(model_.end_time - idle_time - kMaximumGap, 0);
  }

  void try_contact_move() {
    const PassIndex index = select_pass();
    const SearchPass& pass = model_.passes[index];
    if (pass.is_frozen) return;
    const bool is_new = allocation_.get_assignment(index).is_empty();
    if (!change_pass(index)) return allocation_.roll_back_changes();
    if ((pass.cost_per_second <= 0 && pass.change_cost == 0) || draw_event(kCostlyExtensionProbability)) {
      if (is_new) allocation_.extend_contact(index);
      allocation_.extend_neighbors();
    }
    finish_move(objective_.evaluate_changes(allocation_.get_changes()));
  }

  void finish_move(double cost_increase) {
    if (cost_increase < 0 || cost_increase < -temperature_ * std::log(1 - random_.draw_fraction())) {
      allocation_.commit_changes();
      objective_.commit_changes();
    } else {
      allocation_.roll_back_changes();
      objective_.roll_back_changes();
    }
  }

  PassIndex select_pass() {
    const std::span<const SearchPush> pushes = objective_.get_pushes();
    if (!pushes.empty() && draw_event(kUrgentPassProbability)) {
      const SearchPush& push = pushes[draw_index(pushes.size())];
      const std::vector<PassIndex>& passes = model_.passes_by_node[push.node];
      const auto get_start = [this](PassIndex index) { return model_.passes[index].window.start; };
      const auto last = std::ranges::upper_bound(passes, push.estimate.last_time, {}, get_start);
      auto first = std::ranges::lower_bound(passes.begin(), last, push.time - push.spread, {}, get_start);
      while (first != passes.begin() && model_.passes[first[-1]].window.end > push.time - push.spread)
        --first;
      if (first != last) return first[draw_index(last - first)];
    }
    if (draw_event(kBookedPassProbability)) {
      const std::span<const Slot> slots =
          allocation_.get_node_timeline(draw_index(model_.passes_by_node.size())).get_slots();
      if (!slots.empty()) return slots[draw_index(slots.size())].pass_index;
    }
    return draw_index(model_.passes.size());
  }

  // This and the following functions return false if the move is impossible.
  bool change_pass(PassIndex index) {
    const SearchPass& pass = model_.passes[index];
    const Assignment current = allocation_.get_assignment(index);
    const std::uint32_t antenna = pass.first_antenna + draw_index(pass.antenna_count);
    if (!pass.committed_window.is_empty() && draw_event(kRestoreProbability))
      return allocation_.book_pass(index, {pass.committed_window, antenna});
    if (current.is_empty()) {
      if (draw_event(kFreeWindowProbability) &&
          book_free_window(index, draw_time(pass.window.start, pass.window.end - pass.minimum_duration)))
        return true;
    } else if (draw_event(kDropProbability)) {
      allocation_.drop_pass(index);
      return true;
    } else if (!draw_event(kRebookProbability)) {
      return move_edges(index);
    }
    return allocation_.book_pass(index, {draw_window(pass, antenna), antenna});
  }

  bool book_free_window(PassIndex index, Seconds earliest_time) {
    const SearchPass& pass = model_.passes[index];
    Assignment longest;
    for (std::uint32_t offset = 0;
         offset < pass.antenna_count && longest.get_duration() < pass.window.end - earliest_time; ++offset) {
      const Window window = allocation_.find_free_window(index, pass.first_antenna + offset, earliest_time);
      if (window.get_duration() > longest.get_duration()) longest = {window, pass.first_antenna + offset};
    }
    return !longest.is_empty() && allocation_.book_pass(index, longest);
  }

  // A random part of the pass, or the part in which another contact has the antenna.
  Window draw_window(const SearchPass& pass, std::uint32_t antenna) {
    const Seconds duration = draw_time(pass.minimum_duration, pass.window.get_duration());
    const Seconds start = draw_time(pass.window.start, pass.window.end - duration);
    if (draw_event(kTakeoverProbability)) {
      const Slot* slot =
          allocation_.get_antenna_timeline(antenna).find_conflict({start + duration / 2, pass.window.end});
      if (slot != nullptr && pass.window.intersect(*slot).get_duration() >= pass.minimum_duration)
        return pass.window.intersect(*slot);
    }
    return {draw_event(kPassEdgeProbability) ? pass.window.start : start,
            draw_event(kPassEdgeProbability) ? pass.window.end : start + duration};
  }

  bool move_edges(PassIndex index) {
    enum Edges : std::uint32_t { kStart, kEnd, kBoth, kCount };
    const SearchPass& pass = model_.passes[index];
    const Assignment current = allocation_.get_assignment(index);
    const Seconds maximum_step = std::max(1, pass.window.get_duration() >> draw_index(kEdgeStepScaleCount));
    const Seconds step = draw_time(-maximum_step, maximum_step);
    const std::uint32_t edges = draw_index(kCount);
    Window window = current;
    if (edges != kEnd) window.start += step;
    if (edges != kStart) window.end += step;
    if (edges == kStart) window.start = std::min(window.start, window.end - pass.minimum_duration);
    if (edges == kEnd) window.end = std::max(window.end, window.start + pass.minimum_duration);
    window = window.intersect(pass.window);
    return window != current && window.get_duration() >= pass.minimum_duration &&
           allocation_.book_pass(index, {window, current.antenna});
  }

  // Moves a push a little, or to just before a contact. Returns the increase in cost.
  double move_push() {
    const std::size_t index = draw_index(objective_.get_pushes().size());
    const SearchPush& push = objective_.get_pushes()[index];
    Seconds time = push.time;
    if (draw_index(2) == 0) {
      const Timeline& contacts = allocation_.get_node_timeline(push.node);
      time = push.nominal_time + draw_time(-push.maximum_shift, push.maximum_shift);
      if (const std::size_t next = contacts.find_index(time); next < contacts.get_slots().size())
        time = contacts.get_slots()[next].start - push.spread / 2;
    }
    time += draw_time(-push.spread - 1, push.spread + 1);
    return objective_.evaluate_push_time(index, std::clamp(time, push.nominal_time - push.maximum_shift,
                                                           push.nominal_time + push.maximum_shift));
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

  std::vector<Traffic> list_advised_traffic() const {
    std::vector<Traffic> traffic = problem_.traffic;
    auto advice = objective_.get_pushes().begin();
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
  Objective objective_{problem_, options_, model_, allocation_};
  SplitMix64 random_;
  double temperature_ = 0;
  std::uint64_t move_count_ = 0;
};

}  // namespace

ContactSchedule schedule_contacts(const SchedulingProblem& problem, const SearchOptions& options,
                                  const ProgressCallback& report_progress) {
  OBT_CHECK(problem.period.get_duration() <= kMaximumSchedulingPeriod);
  return Annealer(problem, options).run_search(report_progress);
}

}  // namespace obt
