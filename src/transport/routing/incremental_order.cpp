#include "transport/routing/incremental_order.h"

namespace obt {
namespace {

constexpr double kMaximumGroupFraction = 1.0 / 32;  // Of the bytes before the group.
constexpr std::size_t kInsertionsPerMerge = 128;
// If more predecessors would move forward, the whole stream is assumed to.
constexpr std::size_t kMaximumCountedPredecessors = 64;

std::size_t compute_stream_key(const TransferDemand& demand) {
  return std::hash<std::string_view>()(demand.stream);
}

// `rank` with the priority and the deadline of its successor, if those are more urgent.
SendRank inherit_urgency(SendRank rank, SendRank successor_rank) {
  successor_rank.finish_tag = rank.finish_tag;
  return std::min(rank, successor_rank);
}

}  // namespace

void IncrementalOrder::clear_order() {
  groups_.clear();
  merged_group_count_ = 0;
}

void IncrementalOrder::append_file(const TransferDemand& demand, SendRank rank, double slack_bytes) {
  File& file = ensure_file(demand);
  const auto remaining_bytes = static_cast<double>(demand.remaining_bytes);
  if (remaining_bytes != file.remaining_bytes)
    streams_.at(file.stream_key).remaining_bytes +=
        remaining_bytes - std::exchange(file.remaining_bytes, remaining_bytes);
  file.rank = rank;
  insert_group({rank, rank, remaining_bytes, slack_bytes});
}

IncrementalOrder::File& IncrementalOrder::ensure_file(const TransferDemand& demand) {
  const auto [position, is_new] = files_.try_emplace(demand.id, File{demand.id});
  File& file = position->second;
  if (!is_new) return file;
  file.stream_key = compute_stream_key(demand);
  file.predecessor = std::exchange(streams_[file.stream_key].last_file, &file);
  if (file.predecessor != nullptr) file.predecessor->successor = &file;
  return file;
}

IncrementalOrder::Placement IncrementalOrder::find_placement(
    const TransferDemand& demand, std::uint64_t finish_tag,
    const std::optional<DeadlineBudget>& budget) const {
  const std::int64_t level = -std::int64_t{demand.priority};
  if (budget) {
    const Placement placement = evaluate_rank(demand, {level, budget->arrival_deadline, finish_tag});
    if (placement.end_offset <= budget->expected_offset && !delays_admitted_deadline(placement))
      return placement;
  }
  return evaluate_rank(demand, {.level = level, .finish_tag = finish_tag});
}

IncrementalOrder::Placement IncrementalOrder::evaluate_rank(const TransferDemand& demand,
                                                            SendRank rank) const {
  const auto stream = streams_.find(compute_stream_key(demand));
  const File* predecessor = stream == streams_.end() ? nullptr : stream->second.last_file;
  if (const auto known = files_.find(demand.id); known != files_.end()) {
    predecessor = known->second.predecessor;
    if (known->second.successor != nullptr) rank = inherit_urgency(rank, known->second.successor->rank);
  }
  if (predecessor != nullptr) rank.finish_tag = std::max(rank.finish_tag, predecessor->rank.finish_tag + 1);

  double moved_bytes = 0;
  for (std::size_t count = 0; predecessor != nullptr && predecessor->rank > rank;
       predecessor = predecessor->predecessor) {
    moved_bytes += predecessor->remaining_bytes;
    if (++count <= kMaximumCountedPredecessors) continue;
    moved_bytes = stream->second.remaining_bytes;
    break;
  }
  const double inserted_bytes = moved_bytes + static_cast<double>(demand.remaining_bytes);
  Placement placement{rank, inserted_bytes, inserted_bytes};
  for (const Group& group : groups_) {
    if (group.first_rank > rank) break;
    placement.end_offset += group.size_bytes;
  }
  return placement;
}

bool IncrementalOrder::delays_admitted_deadline(const Placement& placement) const {
  return std::ranges::any_of(groups_, [&](const Group& group) {
    return group.slack_bytes < placement.inserted_bytes && group.last_rank > placement.rank &&
           group.first_rank.level <= placement.rank.level;
  });
}

std::vector<RankChange> IncrementalOrder::insert_file(const TransferDemand& demand,
                                                      const Placement& placement, double slack_bytes) {
  set_remaining_bytes(demand.id, 0);
  for (Group& group : groups_) {
    if (group.last_rank > placement.rank) group.slack_bytes -= placement.inserted_bytes;
  }
  std::vector<RankChange> changes;
  for (File* file = ensure_file(demand).predecessor;
       file != nullptr && inherit_urgency(file->rank, placement.rank) != file->rank;
       file = file->predecessor) {
    add_group_bytes(file->rank, -file->remaining_bytes);
    file->rank = inherit_urgency(file->rank, placement.rank);
    insert_group({file->rank, file->rank, file->remaining_bytes});
    changes.push_back({file->id, file->rank});
  }
  append_file(demand, placement.rank, slack_bytes);
  return changes;
}

double IncrementalOrder::count_bytes() const {
  double size_bytes = 0;
  for (const Group& group : groups_) size_bytes += group.size_bytes;
  return size_bytes;
}

void IncrementalOrder::set_remaining_bytes(const TransferId& id, double remaining_bytes) {
  const auto known = files_.find(id);
  if (known == files_.end()) return;
  File& file = known->second;
  const double added_bytes = remaining_bytes - std::exchange(file.remaining_bytes, remaining_bytes);
  streams_.at(file.stream_key).remaining_bytes += added_bytes;
  add_group_bytes(file.rank, added_bytes);
}

void IncrementalOrder::remove_file(const TransferId& id) {
  set_remaining_bytes(id, 0);
  const auto removed = files_.extract(id);
  if (!removed) return;
  const File& file = removed.mapped();
  if (file.predecessor != nullptr) file.predecessor->successor = file.successor;
  if (file.successor != nullptr) {
    file.successor->predecessor = file.predecessor;
  } else if (file.predecessor != nullptr) {
    streams_.at(file.stream_key).last_file = file.predecessor;
  } else {
    streams_.erase(file.stream_key);
  }
}

void IncrementalOrder::add_group_bytes(SendRank rank, double size_bytes) {
  const auto group = std::ranges::lower_bound(groups_, rank, {}, &Group::last_rank);
  OBT_CHECK(group != groups_.end() && group->first_rank <= rank);
  group->size_bytes += size_bytes;
}

void IncrementalOrder::insert_group(const Group& group) {
  const auto next = std::ranges::lower_bound(groups_, group.first_rank, {}, &Group::last_rank);
  if (next != groups_.end() && next->first_rank <= group.first_rank) return next->merge_group(group);
  groups_.insert(next, group);
  if (groups_.size() >= merged_group_count_ + kInsertionsPerMerge) merge_groups();
}

void IncrementalOrder::Group::merge_group(const Group& other) {
  last_rank = std::max(last_rank, other.last_rank);
  size_bytes += other.size_bytes;
  slack_bytes = std::min(slack_bytes, other.slack_bytes);
}

void IncrementalOrder::merge_groups() {
  double offset = 0;  // Of groups_.back().
  for (const Group& group : std::exchange(groups_, {})) {
    if (!groups_.empty() && groups_.back().size_bytes + group.size_bytes <= offset * kMaximumGroupFraction) {
      groups_.back().merge_group(group);
      continue;
    }
    if (!groups_.empty()) offset += groups_.back().size_bytes;
    groups_.push_back(group);
  }
  merged_group_count_ = groups_.size();
}

}  // namespace obt
