#include "routing/urgency_table.h"

#include "routing/capacity_model.h"

namespace obt {

std::vector<TransferId> UrgencyTable::update_file(WallTime now, const Manifest& manifest,
                                                  std::uint64_t backlog_bytes, Duration minimum_delay) {
  expire_deadlines(now);
  const auto [known, is_new] = positions_.try_emplace(manifest.id);
  if (is_new) {
    const std::uint64_t chain_time_ms =
        chain_times_ms_.try_emplace(manifest.position.chain, manifest.id.creation_ms).first->second;
    known->second =
        files_
            .try_emplace(
                {{manifest.orbital_node, manifest.stream}, chain_time_ms, manifest.position, manifest.id})
            .first;
  }
  File& file = known->second->second;
  urgent_bytes_ -= file.count_urgent_bytes();
  const bool has_new_bytes = std::exchange(file.backlog_bytes, backlog_bytes) < backlog_bytes;
  urgent_bytes_ += file.count_urgent_bytes();

  file.own_rank.level = -std::int64_t{manifest.priority};
  const WallTime deadline = manifest.deadline > now + minimum_delay ? *manifest.deadline : WallTime::max();
  const bool has_new_deadline = deadline != file.deadline;
  if (has_new_deadline) {
    expiry_times_.erase({file.deadline, manifest.id});
    expiry_times_.emplace(deadline, manifest.id);
    file.deadline = file.own_rank.deadline = deadline;
  }
  std::vector<TransferId> advanced_ids;
  propagate_rank(known->second, &advanced_ids);  // Adds its predecessors to urgent_bytes_.
  if (has_new_bytes || has_new_deadline) {
    file.fifo_time = now + estimate_delay_(urgent_bytes_ / kConservativePayloadFraction) +
                     from_seconds(kConservativeLatencySeconds);
    file.own_rank.deadline = std::max(deadline, file.fifo_time);
    propagate_rank(known->second, &advanced_ids);
  }
  return advanced_ids;
}

void UrgencyTable::remove_file(const TransferId& id) {
  const auto known = positions_.extract(id);
  if (!known) return;
  const File& file = known.mapped()->second;
  urgent_bytes_ -= file.count_urgent_bytes();
  expiry_times_.erase({file.deadline, id});
  if (const auto next = files_.erase(known.mapped()); next != files_.begin()) propagate_rank(std::prev(next));
}

SendRank UrgencyTable::get_rank(const TransferId& id) const {
  const auto known = positions_.find(id);
  if (known == positions_.end()) return {};
  const File& file = known->second->second;
  return {file.rank.level, std::max(file.rank.deadline, file.fifo_time)};
}

void UrgencyTable::propagate_rank(FileMap::iterator position, std::vector<TransferId>* advanced_ids) {
  for (;; --position) {
    File& file = position->second;
    SendRank rank = file.own_rank;
    const auto next = std::next(position);
    if (next != files_.end() && next->first.stream == position->first.stream &&
        next->second.rank.level <= rank.level)
      rank = {next->second.rank.level, std::min(rank.deadline, next->second.rank.deadline)};
    if (rank == file.rank) return;
    if (advanced_ids != nullptr && rank < file.rank) advanced_ids->push_back(position->first.id);
    urgent_bytes_ -= file.count_urgent_bytes();
    file.rank = rank;
    urgent_bytes_ += file.count_urgent_bytes();
    if (position == files_.begin()) return;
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
