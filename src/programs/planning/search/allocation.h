// Which part of each pass is booked on which antenna. Changes are logged, so that they can be undone.
#pragma once

#include "programs/planning/search/search_model.h"

namespace obt {

struct Assignment : Window {  // Empty if the pass is not booked.
  std::uint32_t antenna = 0;

  bool is_same(const Assignment& other) const { return *this == other && antenna == other.antenna; }
};

struct AssignmentChange {
  PassIndex pass_index = 0;
  Assignment before;
  Assignment after;
};

class Allocation {
 public:
  explicit Allocation(const SearchModel& model);  // Starts with the commitments that fit.
  // A copy of `whole` in which only the passes within `slice` can change.
  Allocation(const Allocation& whole, const SearchSlice& slice);

  const SearchSlice& get_slice() const { return slice_; }
  bool is_fixed(PassIndex index) const {
    const SearchPass& pass = model_.passes[index];
    return pass.is_frozen || pass.window.intersect(slice_.window) != pass.window;
  }
  const Assignment& get_assignment(PassIndex index) const { return assignments_[index - slice_.first_pass]; }
  std::span<const Assignment> get_assignments() const { return assignments_; }  // Of the slice's passes.
  const Timeline& get_node_timeline(std::uint32_t node) const { return nodes_[node]; }
  const Timeline& get_antenna_timeline(std::uint32_t antenna) const { return antennas_[antenna]; }
  // The first window from `time` on in which an unbooked pass displaces nothing. Empty if there is none.
  Window find_free_window(PassIndex index, std::uint32_t antenna, Seconds time) const;

  // Shortens or drops the contacts that conflict. Returns false if one of them is fixed; then roll back.
  bool book_pass(PassIndex index, Assignment assignment);
  void drop_pass(PassIndex index) { change_assignment(index, {}); }
  void extend_contact(PassIndex index);  // As far as it displaces nothing.
  void extend_neighbors();               // Into the time that the logged changes have freed.

  void merge_assignments(PassIndex first_pass, std::span<const Assignment> assignments);  // Those of a slice.

  std::span<const AssignmentChange> get_changes() const { return changes_; }
  void commit_changes() { changes_.clear(); }
  void roll_back_changes();

 private:
  void restore_commitment(PassIndex index);
  bool resolve_conflicts(const Timeline& timeline, Window window);
  void extend_neighbors_on(const Timeline& timeline, const AssignmentChange& change);
  void change_assignment(PassIndex index, Assignment assignment);
  void apply_assignment(PassIndex index, Assignment assignment);

  const SearchModel& model_;
  SearchSlice slice_;
  std::vector<Assignment> assignments_;
  std::vector<Timeline> nodes_;
  std::vector<Timeline> antennas_;
  std::vector<AssignmentChange> changes_;
};

}  // namespace obt
