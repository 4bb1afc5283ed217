// The expected waits of the pushes of a crosslink group: one queue, which all contacts of the group serve in
// order of age. It is a fluid model on a time grid, in 16 scenarios of push times and failed passes. Changes
// are logged, so that they can be undone.
#pragma once

#include <array>

#include "programs/planning/search/timeline.h"

namespace obt {

class GroupQueue {
 public:
  struct Parameters {
    float push_bytes = 0;             // The mean.
    float node_bytes_per_second = 0;  // What one source can send.
    float capacity_margin = 0;
  };

  // The queue is empty at the start of `window`, and ignores what lies outside it.
  GroupQueue(Window window, const Parameters& parameters);

  // `sign` is 1 to add, or -1 to remove. The indexes select the scenarios' random values.
  void add_contact(PassIndex index, const RateStep* steps, float failure_probability, Window window,
                   float sign);
  void add_push(std::size_t index, Seconds time, Seconds spread, float size_bytes, float sign);
  double update_backlogs();  // Returns the increase of the sum of the waits, in minutes.
  void commit_changes() { replaced_cells_.clear(); }
  void roll_back_changes();
  std::size_t count_changed_cells() const { return replaced_cells_.size(); }

 private:
  static constexpr std::size_t kScenarioCount = 16;
  using ScenarioValues = std::array<float, kScenarioCount>;

  struct Cell {  // Volumes are multiples of push_bytes.
    ScenarioValues arrivals{};
    ScenarioValues capacity{};
    ScenarioValues backlog{};  // At its end.
    float cost = 0;
  };

  Cell& edit_cell(std::size_t index);
  void update_cell(Cell& cell, const ScenarioValues& previous_backlog) const;

  Window window_;
  Parameters parameters_;
  std::vector<Cell> cells_;
  std::size_t first_changed_index_ = SIZE_MAX;  // Since update_backlogs().
  std::size_t last_changed_index_ = 0;
  std::vector<std::pair<std::size_t, Cell>> replaced_cells_;
};

}  // namespace obt
