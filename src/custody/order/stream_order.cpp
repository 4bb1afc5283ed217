#include "custody/order/stream_order.h"

#include <ranges>

namespace obt {
namespace {

constexpr std::uint64_t kFirstTicketRank = std::uint64_t{1} << 62;

}  // namespace

void StreamOrder::add_transfer(const Manifest& manifest) {
  const TransferId& id = manifest.id;
  OBT_CHECK(!entries_.contains(id));
  RankedEntry& entry = entries_[id] = {StreamEntry::from_manifest(manifest)};
  if (entry.position) {
    entry.rank = entry.position.index;
    pending_chains_[entry.position.chain].emplace(entry.rank, id);
    return;
  }
  ++unchained_count_;
  entry.rank = manifest.direction == Direction::kPull ? ++added_pull_count_ : id.creation_ms;
  if (manifest.ticket && manifest.ticket->number > 0) entry.rank = kFirstTicketRank + manifest.ticket->number;
  if (entry.predecessor_id) edges_.emplace(*entry.predecessor_id, id);
  if (!entry.predecessor_id || !entries_.contains(*entry.predecessor_id)) roots_.emplace(entry.rank, id);
  for (const TransferId& successor : list_successors(id))
    roots_.erase({entries_.at(successor).rank, successor});
}

void StreamOrder::remove_transfer(const TransferId& id) {
  const auto removed = entries_.extract(id);
  if (!removed) return;
  const RankedEntry& entry = removed.mapped();
  if (entry.position) {
    RankedIds& chain = pending_chains_.at(entry.position.chain);
    chain.erase({entry.rank, entry.id});
    if (chain.empty()) pending_chains_.erase(entry.position.chain);
    return;
  }
  --unchained_count_;
  roots_.erase({entry.rank, entry.id});
  if (entry.predecessor_id) edges_.erase({*entry.predecessor_id, entry.id});
  for (const TransferId& successor : list_successors(entry.id))
    roots_.emplace(entries_.at(successor).rank, successor);
}

std::vector<TransferId> StreamOrder::take_superseded_transfers() {
  std::vector<TransferId> ids;
  for (const auto& [chain, pushes] : pending_chains_) {
    for (const auto& [index, id] : pushes) {
      if (!cursor_.has_passed(chains_, {chain, index})) break;
      ids.push_back(id);
    }
  }
  for (const TransferId& id : ids) remove_transfer(id);
  while (!roots_.empty() && is_root_superseded(cursor_, entries_.at(roots_.begin()->second)))
    remove_transfer(ids.emplace_back(roots_.begin()->second));
  return ids;
}

void StreamOrder::visit_in_order(const Visitor& visitor) const {
  StreamCursor cursor = cursor_;
  if (!visit_unchained(cursor, visitor)) return;
  for (const RankedIds* chain : list_linked_chains()) {
    for (const auto& [index, id] : *chain) {
      const StreamEntry& entry = entries_.at(id);
      if (cursor.has_passed(chains_, entry.position) || awaits_version_1_predecessor(cursor, entry) ||
          cursor.find_obstacle(chains_, entry).kind != ObstacleKind::kNone)
        return;
      cursor.move_to(chains_, entry, cursor.last_sequence + 1);
      if (!visitor(
              {id, cursor.last_sequence,
               cursor.follows_lost_link || chains_.has_verdict(entry.position.chain, ChainVerdict::kAdopt)}))
        return;
    }
  }
}

// Returns whether it visited every transfer without a position.
bool StreamOrder::visit_unchained(StreamCursor& cursor, const Visitor& visitor) const {
  for (const auto& [rank, root_id] : roots_) {
    const StreamEntry& root = entries_.at(root_id);
    if (awaits_version_1_predecessor(cursor, root) || is_root_superseded(cursor, root)) return false;
    for (std::vector<TransferId> next_ids{root_id}; !next_ids.empty();) {
      const StreamEntry& entry = entries_.at(next_ids.front());
      const bool is_order_unproven = added_pull_count_ == 0 && entry.predecessor_id != cursor.last_id;
      cursor.move_to(chains_, entry, cursor.last_sequence + 1);
      if (!visitor({entry.id, cursor.last_sequence, is_order_unproven})) return false;
      next_ids = list_successors(entry.id);
    }
  }
  return cursor.last_sequence == cursor_.last_sequence + unchained_count_;
}

const StreamEntry* StreamOrder::find_first() const {
  if (!roots_.empty()) return &entries_.at(roots_.begin()->second);
  if (pending_chains_.empty()) return nullptr;
  const std::vector<const RankedIds*> linked = list_linked_chains();
  return &entries_.at((linked.empty() ? pending_chains_.begin()->second : *linked.front()).begin()->second);
}

Obstacle StreamOrder::find_obstacle(const TransferId& id) const {
  const auto found = entries_.find(id);
  if (found == entries_.end()) return {};
  const StreamEntry& entry = found->second;
  if (entry.predecessor_id && entries_.contains(*entry.predecessor_id))
    return {ObstacleKind::kPredecessor, entry.predecessor_id};
  if (awaits_version_1_predecessor(cursor_, entry))
    return {ObstacleKind::kMissingManifest, entry.predecessor_id};
  const Obstacle obstacle = entry.position ? cursor_.find_obstacle(chains_, entry) : Obstacle{};
  if (obstacle.id && entries_.contains(*obstacle.id)) return {ObstacleKind::kPredecessor, obstacle.id};
  const StreamEntry* first = find_first();
  const bool is_specific = obstacle.id || obstacle.kind >= ObstacleKind::kUnlinkedChain;
  return is_specific || first == nullptr || first == &entry ? obstacle
                                                            : Obstacle{ObstacleKind::kPredecessor, first->id};
}

bool StreamOrder::is_before(const TransferId& id, const TransferId& later_id) const {
  if (!entries_.contains(id) || !entries_.contains(later_id)) return false;
  const ChainPosition& position = entries_.at(id).position;
  const ChainPosition& later_position = entries_.at(later_id).position;
  const std::optional<std::uint64_t> ordinal = chains_.find_ordinal(position.chain);
  return ordinal && std::pair(ordinal, position.index) <
                        std::pair(chains_.find_ordinal(later_position.chain), later_position.index);
}

std::optional<ChainId> StreamOrder::find_chain_after_loss() const {
  std::optional<ChainId> result;
  StreamCursor known_end = cursor_;
  for (const RankedIds* chain : list_linked_chains()) {
    const StreamEntry& first = entries_.at(chain->begin()->second);
    const bool is_base_behind = first.start_position ? first.start_position != known_end.position &&
                                                           known_end.has_passed(chains_, first.start_position)
                                                     : known_end.last_id || unchained_count_ > 0;
    if (first.position.index == 1 && first.has_content && first.position.chain != known_end.position.chain &&
        is_base_behind)
      result = first.position.chain;
    known_end.move_to(chains_, entries_.at(chain->rbegin()->second), /*sequence=*/0);
  }
  return result;
}

std::vector<ChainEnd> StreamOrder::list_chain_ends() const {
  std::vector<ChainEnd> ends;
  ends.reserve(pending_chains_.size());
  for (const auto& [chain, pushes] : pending_chains_)
    ends.push_back({pushes.rbegin()->second, {chain, pushes.rbegin()->first}});
  return ends;
}

std::vector<TransferId> StreamOrder::list_chain_heads() const {
  std::vector<TransferId> ids;
  ids.reserve(pending_chains_.size());
  for (const auto& [chain, pushes] : pending_chains_) ids.push_back(pushes.begin()->second);
  return ids;
}

std::vector<const StreamOrder::RankedIds*> StreamOrder::list_linked_chains() const {
  std::map<std::uint64_t, const RankedIds*> chains_by_ordinal;
  for (const auto& [chain, pushes] : pending_chains_) {
    if (const std::optional<std::uint64_t> ordinal = chains_.find_ordinal(chain))
      chains_by_ordinal[*ordinal] = &pushes;
  }
  const auto chains = std::views::values(chains_by_ordinal);
  return {chains.begin(), chains.end()};
}

std::vector<TransferId> StreamOrder::list_successors(const TransferId& id) const {
  std::vector<TransferId> successors;
  for (auto edge = edges_.lower_bound({id, {}}); edge != edges_.end() && edge->first == id; ++edge)
    successors.push_back(edge->second);
  return successors;
}

bool StreamOrder::awaits_version_1_predecessor(const StreamCursor& cursor, const StreamEntry& entry) const {
  return entry.predecessor_id && entry.get_predecessor().chain == kInitialChain && cursor.ordinal == 0 &&
         entry.predecessor_id != cursor.last_id && !has_outcome_(*entry.predecessor_id);
}

// Version 1 has no proof of the order of two branches. As for an adoption, the clock can only veto.
bool StreamOrder::is_root_superseded(const StreamCursor& cursor, const StreamEntry& entry) const {
  if (added_pull_count_ > 0) return false;
  const bool is_other_branch = cursor.last_id && entry.predecessor_id != cursor.last_id &&
                               !awaits_version_1_predecessor(cursor, entry);
  return cursor.ordinal > 0 || (is_other_branch && entry.id.creation_ms <= cursor.last_id->creation_ms);
}

}  // namespace obt
