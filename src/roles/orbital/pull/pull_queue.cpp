#include "roles/orbital/pull/pull_queue.h"

#include <ranges>

#include "roles/common/pull/messages.h"

namespace obt {

void PullQueue::RankIndex::set_membership(CustodyEntry& entry, bool is_member) {
  if (const auto rank = ranks_.extract(entry.id)) entries_.erase({rank.mapped(), entry.id});
  if (!is_member) return;
  const SendRank rank = ranks_[entry.id] = get_rank_(entry);
  entries_[{rank, entry.id}] = &entry;
}

void PullQueue::update_pull(CustodyEntry& entry, PullNeeds needs) {
  remove_pull(entry);
  const std::string& stream = entry.manifest->stream;
  set_head_membership(stream, false);
  const Position position{stream, awaits_ticket(*entry.manifest), entry.submission_index, entry.id};
  pulls_[entry.id] = positions_.emplace(position, Pull{&entry, needs}).first;
  ++pull_counts_[stream];
  if (!entry.manifest->content) unsized_positions_.insert(position);
  set_head_membership(stream, true);
  unanswered_.set_membership(entry, needs.needs_reply);
  pull_observers.notify_observers(entry);
}

void PullQueue::remove_pull(const CustodyEntry& entry) {
  const auto pull = pulls_.extract(entry.id);
  if (!pull) return;
  unanswered_.set_membership(*pull.mapped()->second.entry, false);
  set_head_membership(entry.manifest->stream, false);
  unsized_positions_.erase(pull.mapped()->first);
  positions_.erase(pull.mapped());
  if (--pull_counts_.at(entry.manifest->stream) == 0) pull_counts_.erase(entry.manifest->stream);
  set_head_membership(entry.manifest->stream, true);
  pull_observers.notify_observers(entry);
}

void PullQueue::update_rank(const TransferId& id) {
  const auto pull = pulls_.find(id);
  if (pull == pulls_.end()) return;
  for (RankIndex* index : {&heads_, &unanswered_}) index->update_rank(*pull->second->second.entry);
  rank_observers.notify_observers();
}

CustodyEntry* PullQueue::find_predecessor(const CustodyEntry& entry) const {
  return find_before(pulls_.at(entry.id)->first);
}

CustodyEntry* PullQueue::find_successor(const CustodyEntry& entry) const {
  return find_after(pulls_.at(entry.id)->first);
}

CustodyEntry* PullQueue::find_last_pull(const std::string& stream) const {
  return find_before({.stream = stream, .awaits_ticket = true, .submission_index = UINT64_MAX});
}

CustodyEntry* PullQueue::find_last_ordered(const std::string& stream) const {
  return find_before({.stream = stream, .awaits_ticket = true});
}

CustodyEntry* PullQueue::find_first_unordered(const std::string& stream) const {
  return find_after({.stream = stream, .awaits_ticket = true});
}

CustodyEntry* PullQueue::find_first_unsized(const std::string& stream) const {
  const auto position = unsized_positions_.lower_bound({stream});
  return position == unsized_positions_.end() || position->stream != stream ? nullptr
                                                                            : positions_.at(*position).entry;
}

// Merges the streams by rank, and visits no pull behind one that cannot receive.
std::vector<CustodyEntry*> PullQueue::list_receivable(std::size_t limit, const PullPredicate& needs_data,
                                                      const PullPredicate& stops_stream) {
  const RankMap& heads = heads_.get_entries();
  auto next_head = heads.begin();
  RankMap candidates;
  std::vector<CustodyEntry*> entries;
  std::map<std::string_view, std::size_t> complete_counts;  // By stream.
  for (std::size_t incomplete_count = 0; incomplete_count < limit;) {
    if (next_head != heads.end() && (candidates.empty() || next_head->first < candidates.begin()->first))
      candidates.insert(*next_head++);
    if (candidates.empty()) break;
    const CustodyEntry* entry = entries.emplace_back(candidates.extract(candidates.begin()).mapped());
    std::size_t& count = needs_data(*entry) ? incomplete_count : complete_counts[entry->manifest->stream];
    if (++count == limit || stops_stream(*entry)) continue;
    const auto next = std::next(pulls_.at(entry->id));
    if (next != positions_.end() && next->first.stream == entry->manifest->stream &&
        next->second.needs.can_receive)
      candidates[{get_rank_(*next->second.entry), next->first.id}] = next->second.entry;
  }
  return entries;
}

std::vector<CustodyEntry*> PullQueue::add_unanswered(const std::vector<CustodyEntry*>& entries,
                                                     std::size_t limit) {
  RankMap merged;
  std::ranges::copy(unanswered_.get_entries() | std::views::take(limit), std::inserter(merged, merged.end()));
  for (CustodyEntry* entry : entries) merged[{get_rank_(*entry), entry->id}] = entry;
  const auto merged_entries = merged | std::views::values;
  return {merged_entries.begin(), merged_entries.end()};
}

CustodyEntry* PullQueue::find_before(const Position& position) const {
  const auto next = positions_.lower_bound(position);
  if (next == positions_.begin() || std::prev(next)->first.stream != position.stream) return nullptr;
  return std::prev(next)->second.entry;
}

CustodyEntry* PullQueue::find_after(const Position& position) const {
  const auto next = positions_.upper_bound(position);
  return next == positions_.end() || next->first.stream != position.stream ? nullptr : next->second.entry;
}

void PullQueue::set_head_membership(const std::string& stream, bool is_member) {
  const auto head = positions_.lower_bound({stream});
  if (head != positions_.end() && head->first.stream == stream)
    heads_.set_membership(*head->second.entry, is_member && head->second.needs.can_receive);
}

}  // namespace obt
