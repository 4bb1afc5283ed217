#include "transport/routing/urgency_table.h"

#include "transport/routing/capacity_model.h"

namespace obt {

std::vector<TransferId> UrgencyTable::update_file(WallTime now, const Manifest& manifest,
                                                  std::uint64_t backlog_bytes, Duration minimum_delay) {
  expire_deadlines(now);
  const auto [known, is_new] = positions_.try_emplace(manifest.id);
  if (is_new) {
    const std::uint64_t chain_time_ms =
        chain_times_ms_.try_emplace(manifest.order.position.chain, manifest.id.creation_ms).first->second;
    known->second = files_
                        .try_emplace({{manifest.orbital_node, manifest.stream},
                                      chain_time_ms,
                                      manifest.order.position,
                                      manifest.id})
                        .first;
  }
  File& file = known->second->second;
  const bool has_new_bytes = file.backlog_bytes < backlog_bytes;
  set_backlog(file, file.rank, backlog_bytes);

  file.own_rank.level = -std::int64_t{manifest.priority};
  const WallTime deadline = manifest.deadline > now + minimum_delay ? *manifest.deadline : WallTime::max();
  const bool has_new_deadline = deadline != file.deadline;
  if (has_new_deadline) {
    expiry_times_.erase({file.deadline, manifest.id});
    expiry_times_.emplace(deadline, manifest.id);
    file.deadline = file.own_rank.deadline = deadline;
  }
  const auto advanced_files = propagate_rank(known->second);  // Adds its predecessors to urgent_bytes_.
  if (advanced_files.empty() && !has_new_bytes && !has_new_deadline) return {};
  const WallTime fifo_time = compute_fifo_time(now, file.rank);
  std::vector<TransferId> advanced_ids;
  for (const auto& [position, previous_rank] : advanced_files) {
    position->second.fifo_time = std::min(previous_rank.deadline, fifo_time);
    advanced_ids.push_back(position->first.id);
  }
  if (has_new_bytes) file.fifo_time = fifo_time;
  return advanced_ids;
}

void UrgencyTable::remove_file(const TransferId& id) {
  const auto known = positions_.extract(id);
  if (!known) return;
  File& file = known.mapped()->second;
  set_backlog(file, file.rank, 0);
  expiry_times_.erase({file.deadline, id});
  if (const auto next = files_.erase(known.mapped()); next != files_.begin()) propagate_rank(std::prev(next));
}

SendRank UrgencyTable::get_rank(const TransferId& id) const {
  const auto known = positions_.find(id);
  if (known == positions_.end()) return {};
  return known->second->second.get_due_rank();
}

void UrgencyTable::set_backlog(File& file, const SendRank& rank, std::uint64_t backlog_bytes) {
  if (const std::uint64_t size_bytes = file.count_urgent_bytes()) {
    urgent_bytes_ -= size_bytes;
    urgent_bytes_by_rank_[file.rank] -= size_bytes;
    if (urgent_bytes_by_rank_[file.rank] == 0) urgent_bytes_by_rank_.erase(file.rank);
  }
  file.rank = rank;
  file.backlog_bytes = backlog_bytes;
  if (const std::uint64_t size_bytes = file.count_urgent_bytes()) {
    urgent_bytes_ += size_bytes;
    urgent_bytes_by_rank_[file.rank] += size_bytes;
  }
}

WallTime UrgencyTable::compute_fifo_time(WallTime now, const SendRank& rank) const {
  constexpr int kMaximumOvertakenDeadlines = 256;  // Bounds the time of a call.
  std::uint64_t preceding_bytes = urgent_bytes_;
  const auto compute_end_time = [&] {
    return now + estimate_delay_(preceding_bytes / kConservativePayloadFraction) +
           from_seconds(kConservativeLatencySeconds);
  };
  auto later = std::make_reverse_iterator(urgent_bytes_by_rank_.upper_bound({rank.level, WallTime::max()}));
  for (int count = 0; count < kMaximumOvertakenDeadlines && later != urgent_bytes_by_rank_.rend() &&
                      rank < later->first && compute_end_time() <= later->first.deadline;
       ++count, ++later)
    preceding_bytes -= later->second;
  return compute_end_time();
}

auto UrgencyTable::propagate_rank(FileMap::iterator position)
    -> std::vector<std::pair<FileMap::iterator, SendRank>> {
  std::vector<std::pair<FileMap::iterator, SendRank>> advanced_files;
  for (;; --position) {
    File& file = position->second;
    SendRank rank = file.own_rank;
    const auto next = std::next(position);
    if (next != files_.end() && next->first.stream == position->first.stream &&
        next->second.rank.level <= rank.level)
      rank = {next->second.rank.level, std::min(rank.deadline, next->second.rank.deadline)};
    if (rank == file.rank) return advanced_files;
    if (rank < file.rank) advanced_files.emplace_back(position, file.get_due_rank());
    set_backlog(file, rank, file.backlog_bytes);
    if (position == files_.begin()) return advanced_files;
  }
}

void UrgencyTable::expire_deadlines(WallTime now) {
  while (!expiry_times_.empty() && expiry_times_.begin()->first <= now) {
    const auto position = positions_.at(expiry_times_.extract(expiry_times_.begin()).value().second);
    position->second.deadline = position->second.own_rank.deadline = WallTime::max();
    propagate_rank(position);
  }
}

}  // namespace obt
