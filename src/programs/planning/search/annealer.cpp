#include "programs/planning/search/annealer.h"

#include <cmath>
#include <map>
#include <utility>

namespace obt {
namespace {

constexpr std::uint64_t kStepsPerMove = 100;  // Work is counted in steps of the wait estimator.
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

}  // namespace

Annealer::Annealer(const SearchModel& model, Allocation& allocation, Objective& objective, std::uint64_t seed)
    : model_(model), allocation_(allocation), objective_(objective), random_(seed) {
  objective_.add_groups();
  const Window window = allocation_.get_slice().window;
  for (std::uint32_t index = 0; index < objective_.get_pushes().size(); ++index) {
    const SearchPush& push = objective_.get_pushes()[index];
    if (push.time - push.spread < window.end && push.estimate.last_time >= window.start)
      served_pushes_.push_back(index);
    if (push.nominal_time >= window.start && push.nominal_time < window.end) own_pushes_.push_back(index);
  }
}

std::uint64_t Annealer::count_steps() const {
  return kStepsPerMove * move_count_ + objective_.get_step_count();
}

void Annealer::run_stage(double temperature, double total_step_count, bool moves_pushes) {
  temperature_ = temperature;
  if (!initial_step_count_) initial_step_count_ = count_steps();
  while (count_steps() - *initial_step_count_ < total_step_count) {
    ++move_count_;
    if (moves_pushes && !own_pushes_.empty() && draw_event(kPushMoveProbability)) {
      finish_move(move_push());
    } else {
      try_contact_move();
    }
  }
  temperature_ = 0;
}

void Annealer::fill_free_time() {
  for (PassIndex index = 0; index < model_.passes.size(); ++index) {
    const SearchPass& pass = model_.passes[index];
    if (pass.is_frozen) continue;
    allocation_.extend_contact(index);
    if (allocation_.get_assignment(index).is_empty()) book_free_window(index, pass.window.start);
    finish_move(objective_.evaluate_changes(allocation_.get_changes()));
  }
}

// The mean wait of an overloaded fleet is lowest if some nodes get no contacts at all. Such a node could
// not even learn a plan, so this shortens long gaps at any cost in wait. That includes the gap that opens if
// a contact is cancelled and the provider then rejects its replacement.
void Annealer::close_long_gaps() {
  std::vector<GapExcess> excesses(model_.nodes.size());
  for (std::uint32_t node = 0; node < excesses.size(); ++node) excesses[node] = compute_gap_excess(node);
  for (PassIndex index = 0; index < model_.passes.size(); ++index) {
    const SearchPass& pass = model_.passes[index];
    for (std::uint32_t antenna = 0; antenna < pass.antenna_count; ++antenna) {
      if (excesses[pass.node] == GapExcess{} || pass.is_frozen ||
          !allocation_.get_assignment(index).is_empty())
        break;
      const bool is_booked = allocation_.book_pass(index, {pass.window, pass.first_antenna + antenna});
      std::map<std::uint32_t, GapExcess> new_excesses;
      for (const AssignmentChange& change : allocation_.get_changes())
        new_excesses[model_.passes[change.pass_index].node];
      GapExcess increase;
      for (auto& [node, excess] : new_excesses) {
        excess = compute_gap_excess(node);
        increase.first += excess.first - excesses[node].first;
        increase.second += excess.second - excesses[node].second;
      }
      if (!is_booked || increase >= GapExcess{}) {
        allocation_.roll_back_changes();
        continue;
      }
      for (const auto& [node, excess] : new_excesses) excesses[node] = excess;
      objective_.evaluate_changes(allocation_.get_changes());
      allocation_.commit_changes();
      objective_.commit_changes();
    }
  }
}

Annealer::GapExcess Annealer::compute_gap_excess(std::uint32_t node) const {
  return {sum_gap_excess(node, /*counts_new_offers=*/false),
          sum_gap_excess(node, /*counts_new_offers=*/true)};
}

Seconds Annealer::sum_gap_excess(std::uint32_t node, bool counts_new_offers) const {
  Seconds excess = 0;
  Seconds idle_time = 0;
  for (const Slot& slot : allocation_.get_node_timeline(node).get_slots()) {
    const SearchPass& pass = model_.passes[slot.pass_index];
    if (counts_new_offers || !pass.is_offer || !pass.committed_window.is_empty())
      excess += std::max(slot.start - std::exchange(idle_time, slot.end) - kMaximumGap, 0);
  }
  return excess + std::max(model_.end_time - idle_time - kMaximumGap, 0);
}

void Annealer::try_contact_move() {
  const PassIndex index = select_pass();
  const SearchPass& pass = model_.passes[index];
  if (allocation_.is_fixed(index)) return;
  const bool is_new = allocation_.get_assignment(index).is_empty();
  if (!change_pass(index)) return allocation_.roll_back_changes();
  if ((pass.cost_per_second <= 0 && pass.change_cost == 0) || draw_event(kCostlyExtensionProbability)) {
    if (is_new) allocation_.extend_contact(index);
    allocation_.extend_neighbors();
  }
  finish_move(objective_.evaluate_changes(allocation_.get_changes()));
}

void Annealer::finish_move(double cost_increase) {
  if (cost_increase < 0 || cost_increase < -temperature_ * std::log(1 - random_.draw_fraction())) {
    allocation_.commit_changes();
    objective_.commit_changes();
  } else {
    allocation_.roll_back_changes();
    objective_.roll_back_changes();
  }
}

PassIndex Annealer::select_pass() {
  const SearchSlice& slice = allocation_.get_slice();
  if (!served_pushes_.empty() && draw_event(kUrgentPassProbability)) {
    const SearchPush& push = objective_.get_pushes()[served_pushes_[draw_index(served_pushes_.size())]];
    const SearchNode& node = model_.nodes[push.node];
    const std::vector<PassIndex>& passes =
        node.group == kNoGroup ? node.passes : model_.passes_by_group[node.group];
    const Window window = slice.window.intersect({push.time - push.spread, push.estimate.last_time});
    const auto get_start = [this](PassIndex index) { return model_.passes[index].window.start; };
    const auto last = std::ranges::upper_bound(passes, window.end, {}, get_start);
    auto first = std::ranges::lower_bound(passes.begin(), last, window.start, {}, get_start);
    while (first != passes.begin() && model_.passes[first[-1]].window.end > window.start) --first;
    if (first != last) return first[draw_index(last - first)];
  }
  if (draw_event(kBookedPassProbability)) {
    const Timeline& contacts = allocation_.get_node_timeline(draw_index(model_.nodes.size()));
    const std::size_t first = contacts.find_index(slice.window.start);
    if (const std::size_t count = contacts.find_index(slice.window.end) - first; count > 0)
      return contacts.get_slots()[first + draw_index(count)].pass_index;
  }
  return slice.first_pass + draw_index(slice.end_pass - slice.first_pass);
}

// This and the following functions return false if the move is impossible.
bool Annealer::change_pass(PassIndex index) {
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

bool Annealer::book_free_window(PassIndex index, Seconds earliest_time) {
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
Window Annealer::draw_window(const SearchPass& pass, std::uint32_t antenna) {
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

bool Annealer::move_edges(PassIndex index) {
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
double Annealer::move_push() {
  const std::size_t index = own_pushes_[draw_index(own_pushes_.size())];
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

}  // namespace obt
