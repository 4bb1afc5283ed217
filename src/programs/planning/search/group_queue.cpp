#include "programs/planning/search/group_queue.h"

#include <cmath>
#include <numeric>
#include <utility>

#include "base/core/split_mix.h"

namespace obt {
namespace {

constexpr Seconds kCellSeconds = 30;
constexpr float kUnsentPushMinutes = 60;  // After the window.
constexpr float kRoundingBacklog = 0.001F;

// Counts a push until its last byte is sent.
float count_unfinished_pushes(float backlog) {
  return static_cast<float>(static_cast<std::int32_t>(backlog + (1 - kRoundingBacklog)));
}

// A permutation of the scenarios that differs with `seed`.
std::size_t permute_scenario(std::uint64_t seed, std::size_t scenario, std::size_t scenario_count) {
  return ((seed >> 32) + scenario * (seed | 1)) % scenario_count;
}

}  // namespace

GroupQueue::GroupQueue(Window window, const Parameters& parameters)
    : window_(window), parameters_(parameters), cells_(window.get_duration() / kCellSeconds + 1) {}

GroupQueue::Cell& GroupQueue::edit_cell(std::size_t index) {
  first_changed_index_ = std::min(first_changed_index_, index);
  last_changed_index_ = std::max(last_changed_index_, index);
  replaced_cells_.emplace_back(index, cells_[index]);
  return cells_[index];
}

// Every pass fails in equally many scenarios, so the search cannot prefer those that it has seen to work.
void GroupQueue::add_contact(PassIndex index, const RateStep* steps, float failure_probability, Window window,
                             float sign) {
  window = window.intersect(window_);
  if (window.is_empty()) return;
  const auto failure_count =
      std::min<std::size_t>(std::lround(failure_probability * kScenarioCount), kScenarioCount - 1);
  const float mean_factor =
      std::min(1.0F, (1 - failure_probability) * kScenarioCount / (kScenarioCount - failure_count));
  ScenarioValues factors;
  for (std::size_t scenario = 0; scenario < kScenarioCount; ++scenario) {
    const bool has_failed =
        permute_scenario(compute_split_mix(0, index), scenario, kScenarioCount) < failure_count;
    const float margin = parameters_.capacity_margin * scenario / (kScenarioCount - 1);
    factors[scenario] = has_failed ? 0 : sign * mean_factor / (1 + margin) / parameters_.push_bytes;
  }
  float preceding_bytes = compute_preceding_bytes(steps, window.start);
  for (Seconds start = window.start; start < window.end;) {
    const Seconds cell_index = (start - window_.start) / kCellSeconds;
    const Seconds end = std::min(window.end, window_.start + (cell_index + 1) * kCellSeconds);
    const float end_bytes = compute_preceding_bytes(steps, end);
    const float size_bytes = std::min(end_bytes - std::exchange(preceding_bytes, end_bytes),
                                      parameters_.node_bytes_per_second * (end - start));
    ScenarioValues& capacity = edit_cell(cell_index).capacity;
    for (std::size_t scenario = 0; scenario < kScenarioCount; ++scenario)
      capacity[scenario] += size_bytes * factors[scenario];
    start = end;
  }
}

void GroupQueue::add_push(std::size_t index, Seconds time, Seconds spread, float size_bytes, float sign) {
  for (std::size_t scenario = 0; scenario < kScenarioCount; ++scenario) {
    const auto rank =
        static_cast<Seconds>(permute_scenario(compute_split_mix(1, index), scenario, kScenarioCount));
    const Seconds arrival_time =
        std::max(0, time - spread + 2 * spread * rank / static_cast<Seconds>(kScenarioCount - 1));
    if (arrival_time >= window_.start && arrival_time < window_.end)
      edit_cell((arrival_time - window_.start) / kCellSeconds).arrivals[scenario] +=
          sign * size_bytes / parameters_.push_bytes;
  }
}

void GroupQueue::update_cell(Cell& cell, const ScenarioValues& previous_backlog) const {
  constexpr float kMaximumBacklog = 1e9;
  const float source_volume = parameters_.node_bytes_per_second * kCellSeconds / parameters_.push_bytes;
  ScenarioValues backlog;
  ScenarioValues counts;
  for (std::size_t scenario = 0; scenario < kScenarioCount; ++scenario) {
    const float volume = std::min(previous_backlog[scenario] + cell.arrivals[scenario], kMaximumBacklog);
    const float count = count_unfinished_pushes(volume);
    const float remainder = volume - std::min(cell.capacity[scenario], count * source_volume);
    backlog[scenario] = remainder > kRoundingBacklog ? remainder : 0;
    counts[scenario] = count + count_unfinished_pushes(backlog[scenario]);
  }
  cell.backlog = backlog;
  cell.cost = std::reduce(counts.begin(), counts.end()) * (kCellSeconds / 60.0F / 2 / kScenarioCount);
  if (&cell == &cells_.back())
    cell.cost += std::reduce(backlog.begin(), backlog.end()) * kUnsentPushMinutes / kScenarioCount;
}

double GroupQueue::update_backlogs() {
  double increase = 0;
  const std::size_t last_index = last_changed_index_;
  for (std::size_t index = first_changed_index_; index < cells_.size(); ++index) {
    Cell& cell = edit_cell(index);
    const Cell& previous = replaced_cells_.back().second;
    update_cell(cell, index == 0 ? ScenarioValues{} : cells_[index - 1].backlog);
    increase += cell.cost - previous.cost;
    if (index >= last_index && cell.backlog == previous.backlog) break;
  }
  first_changed_index_ = SIZE_MAX;
  last_changed_index_ = 0;
  return increase;
}

void GroupQueue::roll_back_changes() {
  for (; !replaced_cells_.empty(); replaced_cells_.pop_back())
    cells_[replaced_cells_.back().first] = replaced_cells_.back().second;
}

}  // namespace obt
