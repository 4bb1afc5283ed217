#include "programs/planning/search/allocation.h"

namespace obt {

Allocation::Allocation(const SearchModel& model)
    : model_(model),
      slice_{.end_pass = static_cast<PassIndex>(model.passes.size())},
      assignments_(model.passes.size()),
      nodes_(model.nodes.size(), Timeline(model.slew)),
      antennas_(model.antenna_setups.begin(), model.antenna_setups.end()) {
  std::vector<PassIndex> committed;
  for (PassIndex index = 0; index < model.passes.size(); ++index) {
    if (!model.passes[index].committed_window.is_empty()) committed.push_back(index);
  }
  // In the order of their starts, the contacts of a valid plan always find a free antenna.
  std::ranges::stable_sort(committed, {},
                           [&](PassIndex index) { return model.passes[index].committed_window.start; });
  for (const PassIndex index : committed) restore_commitment(index);
  commit_changes();
}

Allocation::Allocation(const Allocation& whole, const SearchSlice& slice)
    : model_(whole.model_),
      slice_(slice),
      assignments_(whole.assignments_.begin() + slice.first_pass,
                   whole.assignments_.begin() + slice.end_pass),
      nodes_(whole.nodes_),
      antennas_(whole.antennas_) {}

void Allocation::merge_assignments(PassIndex first_pass, std::span<const Assignment> assignments) {
  std::vector<PassIndex> changed_indexes;
  for (PassIndex index = first_pass; index < first_pass + assignments.size(); ++index) {
    if (get_assignment(index).is_same(assignments[index - first_pass])) continue;
    changed_indexes.push_back(index);
    drop_pass(index);
  }
  for (const PassIndex index : changed_indexes) change_assignment(index, assignments[index - first_pass]);
  commit_changes();
}

// A frozen contact displaces others. If frozen contacts overbook an antenna, each keeps what the earlier
// leave.
void Allocation::restore_commitment(PassIndex index) {
  const SearchPass& pass = model_.passes[index];
  const auto skip_frozen_contacts = [this](const Timeline& timeline, Window window) {
    for (const Slot& slot :
         timeline.get_slots().subspan(timeline.find_index(window.start - timeline.get_gap()))) {
      if (model_.passes[slot.pass_index].is_frozen) window.start = std::max(window.start, slot.end);
    }
    return window;
  };
  Assignment best;
  for (std::uint32_t antenna = pass.first_antenna; antenna < pass.first_antenna + pass.antenna_count;
       ++antenna) {
    const bool is_free = antennas_[antenna].find_conflict(pass.committed_window) == nullptr;
    if (is_free && nodes_[pass.node].find_conflict(pass.committed_window) == nullptr)
      return change_assignment(index, {pass.committed_window, antenna});
    const Window window = skip_frozen_contacts(
        nodes_[pass.node], skip_frozen_contacts(antennas_[antenna], pass.committed_window));
    if (is_free || window.get_duration() > best.get_duration()) best = {window, antenna};
  }
  if (!pass.is_frozen || best.is_empty()) return;
  for (const Timeline* timeline : {&antennas_[best.antenna], &nodes_[pass.node]}) {
    while (timeline->find_conflict(best) != nullptr &&
           !model_.passes[timeline->get_slots().back().pass_index].is_frozen)
      drop_pass(timeline->get_slots().back().pass_index);
  }
  change_assignment(index, best);
}

Window Allocation::find_free_window(PassIndex index, std::uint32_t antenna, Seconds time) const {
  const SearchPass& pass = model_.passes[index];
  while (pass.window.end - time >= pass.minimum_duration) {
    Window window{time, pass.window.end};
    for (const Timeline* timeline : {&antennas_[antenna], &nodes_[pass.node]}) {
      const Slot* slot = timeline->find_conflict(window);
      if (slot == nullptr) continue;
      window.end = slot->start - timeline->get_gap();
      if (window.get_duration() >= pass.minimum_duration) continue;
      time = slot->end + timeline->get_gap();
      break;
    }
    if (time == window.start) return window;
  }
  return {};
}

bool Allocation::book_pass(PassIndex index, Assignment assignment) {
  const SearchPass& pass = model_.passes[index];
  OBT_CHECK(!is_fixed(index) && !assignment.is_empty() && pass.window.intersect(assignment) == assignment);
  drop_pass(index);
  if (!resolve_conflicts(antennas_[assignment.antenna], assignment) ||
      !resolve_conflicts(nodes_[pass.node], assignment))
    return false;
  change_assignment(index, assignment);
  return true;
}

bool Allocation::resolve_conflicts(const Timeline& timeline, Window window) {
  while (const Slot* slot = timeline.find_conflict(window)) {
    const PassIndex index = slot->pass_index;
    if (is_fixed(index)) return false;
    const Window remainder =
        std::ranges::max(Window{slot->start, window.start - timeline.get_gap()},
                         Window{window.end + timeline.get_gap(), slot->end}, {}, &Window::get_duration);
    if (remainder.get_duration() >= model_.passes[index].minimum_duration) {
      change_assignment(index, {remainder, get_assignment(index).antenna});
    } else {
      drop_pass(index);
    }
  }
  return true;
}

void Allocation::extend_contact(PassIndex index) {
  const SearchPass& pass = model_.passes[index];
  if (is_fixed(index)) return;
  const Assignment current = get_assignment(index);
  if (current.is_empty() || pass.window == current) return;
  Window window = antennas_[current.antenna].find_free_window(current, pass.window);
  if (window != current) window = nodes_[pass.node].find_free_window(current, window);
  if (window != current) change_assignment(index, {window, current.antenna});
}

void Allocation::extend_neighbors() {
  const std::size_t change_count = changes_.size();
  for (std::size_t index = 0; index < change_count; ++index) {
    const AssignmentChange change = changes_[index];
    if (change.before.is_empty()) continue;
    extend_neighbors_on(antennas_[change.before.antenna], change);
    extend_neighbors_on(nodes_[model_.passes[change.pass_index].node], change);
  }
}

// Only a neighbor that adjoined the contact can have been limited by it.
void Allocation::extend_neighbors_on(const Timeline& timeline, const AssignmentChange& change) {
  const Window current = get_assignment(change.pass_index);
  const auto extend_slot_at = [&](Seconds time) {
    const std::size_t index = timeline.find_index(time);
    if (index < timeline.get_slots().size() && timeline.get_slots()[index].start <= time)
      extend_contact(timeline.get_slots()[index].pass_index);
  };
  if (current.is_empty() || current.start > change.before.start)
    extend_slot_at(change.before.start - timeline.get_gap() - 1);
  if (current.is_empty() || current.end < change.before.end)
    extend_slot_at(change.before.end + timeline.get_gap());
}

void Allocation::roll_back_changes() {
  for (; !changes_.empty(); changes_.pop_back())
    apply_assignment(changes_.back().pass_index, changes_.back().before);
}

void Allocation::change_assignment(PassIndex index, Assignment assignment) {
  if (assignment.is_empty() && get_assignment(index).is_empty()) return;
  changes_.push_back({index, get_assignment(index), assignment});
  apply_assignment(index, assignment);
}

void Allocation::apply_assignment(PassIndex index, Assignment assignment) {
  const SearchPass& pass = model_.passes[index];
  const Assignment previous = std::exchange(assignments_[index - slice_.first_pass], assignment);
  OBT_CHECK(previous.is_empty() || assignment.is_empty() || previous.antenna == assignment.antenna);
  Slot slot{assignment, index, pass.failure_probability};
  if (!assignment.is_empty()) {
    slot.steps = &model_.steps[pass.first_step];
    slot.start_bytes = compute_preceding_bytes(slot.steps, slot.start);
    slot.end_bytes = compute_preceding_bytes(slot.steps, slot.end);
  }
  nodes_[pass.node].replace_slot(previous, slot);
  antennas_[assignment.is_empty() ? previous.antenna : assignment.antenna].replace_slot(previous, slot);
}

}  // namespace obt
