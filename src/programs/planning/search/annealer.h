// Simulated annealing on an allocation, with at most one contact for each pass.
#pragma once

#include "base/core/split_mix.h"
#include "programs/planning/search/objective.h"

namespace obt {

class Annealer {
 public:
  Annealer(const SearchModel& model, Allocation& allocation, Objective& objective, std::uint64_t seed);

  // Makes moves until their work, since the first call, reaches total_step_count.
  void run_stage(double temperature, double total_step_count, bool moves_pushes);
  // The indexes of the pushes that it may move: those whose nominal time is in the allocation's slice.
  std::span<const std::uint32_t> get_own_pushes() const { return own_pushes_; }

  // Both require a whole allocation, and accept no change for the worse.
  void fill_free_time();
  void close_long_gaps();

 private:
  std::uint64_t count_steps() const;
  bool draw_event(double probability) { return random_.draw_fraction() < probability; }
  std::uint32_t draw_index(std::size_t count) { return ((random_.draw_integer() >> 32) * count) >> 32; }
  Seconds draw_time(Seconds first, Seconds last) {
    return first + static_cast<Seconds>(draw_index(last - first + 1));
  }

  // The time by which a node's gaps exceed 12 hours: if every new offer is rejected, and if none is.
  using GapExcess = std::pair<Seconds, Seconds>;
  GapExcess compute_gap_excess(std::uint32_t node) const;
  Seconds sum_gap_excess(std::uint32_t node, bool counts_new_offers) const;
  void try_contact_move();
  void finish_move(double cost_increase);
  PassIndex select_pass();
  bool change_pass(PassIndex index);
  bool book_free_window(PassIndex index, Seconds earliest_time);
  Window draw_window(const SearchPass& pass, std::uint32_t antenna);
  bool move_edges(PassIndex index);
  double move_push();

  const SearchModel& model_;
  Allocation& allocation_;
  Objective& objective_;
  SplitMix64 random_;
  std::vector<std::uint32_t> served_pushes_;  // Those that the slice's contacts may carry.
  std::vector<std::uint32_t> own_pushes_;
  double temperature_ = 0;
  std::uint64_t move_count_ = 0;
  std::optional<std::uint64_t> initial_step_count_;
};

}  // namespace obt
