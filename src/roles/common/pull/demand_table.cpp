#include "roles/common/pull/demand_table.h"

namespace obt {
namespace {

// A node repeats its demand, so ranges that it has lost since its signal are sent after this time.
constexpr Duration kSignalPrecedenceTime = 500ms;
constexpr Duration kTickInterval = 500ms;
constexpr Duration kMaximumTickInterval = 1s;
constexpr Duration kSocketDrainTime = 200ms;  // For the datagrams that arrived during a stall.

}  // namespace

IntervalSet clip_to_segments(const IntervalSet& ranges, const PayloadDescriptor& descriptor) {
  return convert_to_ranges(convert_to_segments(ranges & Range{0, descriptor.size_bytes}, descriptor),
                           descriptor);
}

DemandTable::DemandTable(NodeContext& context, PeerTable& peers, Ledger& ledger, ClaimTracker& claims,
                         FlowTable& flows, ReplyTable& replies)
    : context_(context), ledger_(ledger), flows_(flows), replies_(replies) {
  ledger_.subscribe(kSendEvents, std::bind_front(&DemandTable::offer_entry, this));
  claims.signal_observers.add_observer(std::bind_front(&DemandTable::handle_signal, this));
  peers.contact_observers.add_observer(std::bind_front(&DemandTable::handle_contact_state, this));
  if (context_.is_station(context_.self)) handle_tick();
}

MonotonicTime DemandTable::get_stall_end_time() const {
  const MonotonicTime now = context_.get_time();
  return now - last_tick_time_.value_or(now) > kMaximumTickInterval ? now : stall_end_time_;
}

void DemandTable::handle_tick() {
  stall_end_time_ = get_stall_end_time();
  last_tick_time_ = context_.get_time();
  tick_timer_.arm_after(kTickInterval);
}

void DemandTable::set_demand(NodeId peer, const Demand& demand) {
  if (demand.items.size() > kMaximumDemandItems || !context_.is_orbital(demand.orbital_node)) return;
  const Key key{demand.orbital_node, peer};
  IndexedDemand previous = std::exchange(demands_[key], {demand, context_.get_time()});
  std::map<TransferId, std::size_t> affected = previous.indices;
  bool has_new_ranks = false;
  for (std::size_t index = 0; index < demand.items.size(); ++index) {
    const DemandItem& item = demand.items[index];
    demands_[key].indices[item.id] = affected[item.id] = index;
    // A signal can overtake an earlier demand. A claim that an earlier process stored has no time, so it
    // counts from the first demand.
    if (CustodyEntry* entry = peer == demand.orbital_node ? ledger_.find_entry(item.id) : nullptr) {
      std::optional<MonotonicTime>& signal_time = orbital_signal_times_.edit(*entry);
      if (!signal_time) signal_time = context_.get_time();
      if (context_.get_time() - *signal_time < kSignalPrecedenceTime)
        demands_[key].demand.items[index].ranges -= entry->get_progress(peer).claim.ranges;
    }
    if (const auto known = previous.indices.find(item.id); known != previous.indices.end())
      has_new_ranks |= known->second != index || previous.demand.items[known->second].rank != item.rank;
  }
  if (demand.items.empty()) demands_.erase(key);

  if (has_new_ranks) flows_.get_flow(peer).update_ranks();
  for (const auto& [id, index] : affected) {
    CustodyEntry* entry = ledger_.find_entry(id);
    if (entry == nullptr || entry->direction != Direction::kPull) continue;
    if (select_reply(*entry, peer) != nullptr) replies_.renew_reply(*entry);
    entry->peers[peer].in_flight &= get_demanded_ranges(*entry, peer);
    offer_entry(*entry);
    demand_observers.notify_observers(*entry);
  }
}

std::vector<DemandItem> DemandTable::list_items(NodeId peer, NodeId orbital_node) const {
  const auto indexed = demands_.find({orbital_node, peer});
  return indexed == demands_.end() ? std::vector<DemandItem>() : indexed->second.demand.items;
}

const DemandItem* DemandTable::find_item(const CustodyEntry& entry, NodeId peer) const {
  const auto indexed = demands_.find({entry.orbital_node, peer});
  if (indexed == demands_.end() || entry.direction != Direction::kPull) return nullptr;
  const auto index = indexed->second.indices.find(entry.id);
  return index == indexed->second.indices.end() ? nullptr : &indexed->second.demand.items[index->second];
}

const Manifest* DemandTable::select_reply(const CustodyEntry& entry, NodeId peer) const {
  const DemandItem* item = find_item(entry, peer);
  return item != nullptr && item->is_reply_demanded ? replies_.find_reply(entry.id) : nullptr;
}

IntervalSet DemandTable::get_demanded_ranges(const CustodyEntry& entry, NodeId peer) const {
  const DemandItem* item = find_item(entry, peer);
  if (item == nullptr || !entry.descriptor || !are_tags_compatible(item->payload_tag, entry.payload_tag))
    return {};
  const IndexedDemand& indexed = demands_.at({entry.orbital_node, peer});
  // During a stall, the node may have got these ranges from another station. It repeats a current demand.
  if (indexed.receive_time < get_stall_end_time() + kSocketDrainTime) return {};
  // A node of release 0.4.0 takes no replacement for a payload that it has received in full.
  const Content* content = entry.find_content();
  if (peer == entry.orbital_node && indexed.demand.payload_version < kLatestPayloadVersion &&
      (content == nullptr || get_required_payload_version(*content) > indexed.demand.payload_version))
    return {};
  if (indexed.demand.payload_version == 0 && entry.descriptor->is_encrypted) return {};
  const std::vector<DigestPrefix>& held_digests = indexed.demand.held_digests;
  if (item->is_reply_demanded && !held_digests.empty()) {
    if (content == nullptr || std::ranges::count(held_digests, get_digest_prefix(content->sha256)) > 0)
      return {};
  }
  return clip_to_segments(item->ranges, *entry.descriptor);
}

std::int64_t DemandTable::get_rank(const CustodyEntry& entry, NodeId peer) const {
  const DemandItem* item = find_item(entry, peer);
  if (item == nullptr) return 0;
  const std::size_t index = demands_.at({entry.orbital_node, peer}).indices.at(entry.id);
  return static_cast<std::int64_t>(item->rank * kMaximumDemandItems + index);
}

void DemandTable::offer_entry(const CustodyEntry& entry) {
  if (entry.direction != Direction::kPull) return;
  for (auto indexed = demands_.lower_bound({entry.orbital_node, kNoNode});
       indexed != demands_.end() && indexed->first.first == entry.orbital_node; ++indexed) {
    if (indexed->second.indices.contains(entry.id)) flows_.get_flow(indexed->first.second).offer_entry(entry);
  }
}

void DemandTable::handle_signal(NodeId peer, const CustodySignal& signal) {
  for (const Holding& holding : signal.holdings) {
    const CustodyEntry* entry = ledger_.find_entry(holding.id);
    if (entry != nullptr && entry->direction == Direction::kPull && peer == entry->orbital_node)
      orbital_signal_times_.edit(*entry) = context_.get_time();
    if (entry == nullptr || find_item(*entry, peer) == nullptr) continue;
    IndexedDemand& indexed = demands_.at({entry->orbital_node, peer});
    indexed.demand.items[indexed.indices.at(entry->id)].ranges -= entry->get_progress(peer).claim.ranges;
  }
}

void DemandTable::handle_contact_state(NodeId peer, ContactState state) {
  if (state == ContactState::kOpen) return;
  std::erase_if(demands_, [&](const auto& item) { return item.first.second == peer; });
}

}  // namespace obt
