#include "order/stream_order.h"

#include "wire/stored_value.h"

namespace obt {

StreamPosition decode_stream_position(ByteView bytes) {
  if (!is_version_1_value(bytes)) return decode_stored_value<StreamPosition>(bytes);
  Decoder decoder(bytes);
  StreamPosition position;
  decoder.read(position.last_sequence);
  decoder.read(position.last_id);
  decoder.read(position.maximum_id);
  position.last_visible_id = position.last_id;
  if (!decoder.get_remaining().empty()) decoder.read(position.last_visible_id);
  return position;
}

void StreamOrder::add_transfer(const TransferId& id, const std::optional<TransferId>& predecessor,
                               bool is_predecessor_decided) {
  const bool is_orphaned = entries_.contains(id) && entries_.at(id).is_orphaned;
  remove_transfer(id);
  entries_[id] = {predecessor, is_orphaned};
  if (predecessor) edges_.emplace(*predecessor, id);
  for (const TransferId& successor : list_successors(id)) {
    ready_roots_.erase(get_rank(successor));
    blocked_roots_.erase(get_rank(successor));
  }
  if (predecessor && entries_.contains(*predecessor)) return;
  const bool is_ready = !predecessor || predecessor == position_.last_id || is_predecessor_decided;
  (is_ready ? ready_roots_ : blocked_roots_).insert(get_rank(id));
}

void StreamOrder::remove_transfer(const TransferId& id) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end()) return;
  ready_roots_.erase(get_rank(id));
  blocked_roots_.erase(get_rank(id));
  if (const auto& predecessor = entry->second.predecessor) edges_.erase({*predecessor, id});
  for (const TransferId& successor : list_successors(id)) blocked_roots_.insert(get_rank(successor));
  entries_.erase(entry);
}

void StreamOrder::mark_orphaned(const TransferId& id) {
  const Rank previous_rank = get_rank(id);
  entries_.at(id).is_orphaned = true;
  for (std::set<Rank>* roots : {&ready_roots_, &blocked_roots_}) {
    if (roots->erase(previous_rank) > 0) roots->insert(get_rank(id));
  }
}

void StreamOrder::assign_sequence(const TransferId& id, std::uint64_t sequence, StreamEffect effect) {
  if (sequence > position_.last_sequence) {
    position_.last_sequence = sequence;
    position_.maximum_id = std::max(position_.maximum_id, id);
    if (effect != StreamEffect::kAbandonedOnOtherBranch) position_.last_id = id;
    if (effect == StreamEffect::kVisible) position_.last_visible_id = id;
  }
  remove_transfer(id);
  for (const TransferId& successor : list_successors(id)) {
    blocked_roots_.erase(get_rank(successor));
    ready_roots_.insert(get_rank(successor));
  }
}

void StreamOrder::visit_in_order(const std::function<bool(const OrderedTransfer&)>& visitor) const {
  std::set<Rank> candidates = ready_roots_;
  std::optional<TransferId> previous_id = position_.last_id;
  for (std::uint64_t sequence = position_.last_sequence + 1; !candidates.empty(); ++sequence) {
    const Rank rank = candidates.extract(candidates.begin()).value();
    const bool has_competitor = !candidates.empty() || (has_blocked_root() && *blocked_roots_.begin() < rank);
    if (!visitor({rank.id, sequence, entries_.at(rank.id).predecessor == previous_id, has_competitor}))
      return;
    for (const TransferId& successor : list_successors(rank.id)) candidates.insert(get_rank(successor));
    previous_id = rank.id;
  }
}

std::optional<TransferId> StreamOrder::find_blocker(const TransferId& id) const {
  if (!ready_roots_.contains(get_rank(id))) return entries_.at(id).predecessor;
  const TransferId& first_id = ready_roots_.begin()->id;
  return first_id == id ? std::nullopt : std::optional(first_id);
}

std::vector<TransferId> StreamOrder::list_successors(const TransferId& id) const {
  std::vector<TransferId> successors;
  for (auto edge = edges_.lower_bound({id, {}}); edge != edges_.end() && edge->first == id; ++edge) {
    successors.push_back(edge->second);
  }
  return successors;
}

}  // namespace obt
