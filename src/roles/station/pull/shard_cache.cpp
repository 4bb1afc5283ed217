#include "roles/station/pull/shard_cache.h"

#include <spdlog/spdlog.h>

namespace obt {
namespace {

constexpr Duration kUpdateInterval = 20ms;
constexpr Duration kRefreshInterval = 1s;
constexpr Duration kBeaconDemandLifetime = 1s;
constexpr std::uint64_t kPrefetchWindowBytes = 4 * kMebibyte;  // Of one node's demand.
constexpr int kTurnBits = 40;  // An item's rank is its lead time class, followed by its node's turn.

bool has_same_start(const DemandItem& first, const DemandItem& second) {
  return first.id == second.id && first.ranges.get_prefix(1) == second.ranges.get_prefix(1);
}

}  // namespace

ShardCache::ShardCache(NodeContext& context, PeerTable& peers, MessageRouter& router, Ledger& ledger,
                       StorageBudget& storage, SignalSender& signals, const ReplyTable& replies,
                       DemandTable& demands, PayloadDeduplicator& deduplicator)
    : context_(context),
      peers_(peers),
      router_(router),
      ledger_(ledger),
      storage_(storage),
      signals_(signals),
      replies_(replies),
      demands_(demands),
      deduplicator_(deduplicator) {
  deduplicator_.update_observers.add_observer(
      [this](NodeId orbital_node) { schedule_update(orbital_node, 0s); });
  router_.add_handler<Demand>(std::bind_front(&ShardCache::handle_demand, this));
  router_.add_handler<PrefetchList>(std::bind_front(&ShardCache::handle_prefetch_list, this));
  router_.add_handler<WithheldPullList>([this](const MessageOrigin& origin, const WithheldPullList& list) {
    if (!context_.is_gateway(origin.node)) return;
    for (const TransferId& id : list.ids) {
      const CustodyEntry* entry = ledger_.find_entry(id);
      if (entry != nullptr && entry->direction == Direction::kPull)
        nodes_[entry->orbital_node].withheld_ids.insert(id);
    }
  });
  demands_.demand_observers.add_observer(
      [this](const CustodyEntry& entry) { storage_.update_evictable_bytes(entry); });
  ledger_.release_observers.add_observer(std::bind_front(&ShardCache::handle_release, this));
  ledger_.subscribe(kHoldingEvents, [this](const CustodyEntry& entry) {
    if (entry.direction != Direction::kPull) return;
    // With nothing being fetched, the next demand of a node in contact comes soon enough.
    const auto node = nodes_.find(entry.orbital_node);
    if (node != nodes_.end() && node->second.has_direct_demand && node->second.sent_demand.items.empty())
      return;
    schedule_update(entry.orbital_node, kUpdateInterval);
  });
}

void ShardCache::handle_ownership_change() {
  for (const auto& [orbital_node, node] : nodes_) schedule_update(orbital_node, 0s);
}

IntervalSet ShardCache::select_evictable_ranges(const CustodyEntry& entry) const {
  const IntervalSet& held = ledger_.get_held_ranges(entry);
  return peers_.is_open(entry.orbital_node) ? held - demands_.get_demanded_ranges(entry, entry.orbital_node)
                                            : held;
}

bool ShardCache::is_withheld(const CustodyEntry& entry) const {
  const auto node = nodes_.find(entry.orbital_node);
  return node != nodes_.end() && node->second.withheld_ids.contains(entry.id);
}

void ShardCache::handle_demand(const MessageOrigin& origin, const Demand& demand) {
  if (origin.node != demand.orbital_node || !context_.is_orbital(origin.node)) return;
  NodeState& node = nodes_[origin.node];
  if (origin.path == MessagePath::kDirect) {
    node.has_direct_demand = true;
  } else if (origin.path == MessagePath::kBeacon && !node.has_direct_demand) {
    node.beacon_time = context_.get_time();
  } else {
    return;
  }
  for (const DemandItem& item : demand.items) {
    if (item.refetch_nonce != 0) discard_suspect_payload(origin.node, item);
  }
  demands_.set_demand(origin.node, demand);
  schedule_update(origin.node, 0s);
}

// Without a gateway the copy stays, because the damage may be on the node's disk.
void ShardCache::discard_suspect_payload(NodeId orbital_node, const DemandItem& item) {
  CustodyEntry* entry = ledger_.find_entry(item.id);
  if (entry == nullptr || entry->orbital_node != orbital_node || entry->direction != Direction::kPull ||
      peers_.select_gateway(orbital_node) == kNoNode ||
      std::exchange(refetch_nonces_.edit(*entry), item.refetch_nonce) == item.refetch_nonce)
    return;
  spdlog::warn("event=cached_payload_discarded id={}", to_string(item.id));
  deduplicator_.discard_copies(*entry);
}

void ShardCache::handle_prefetch_list(const MessageOrigin& origin, const PrefetchList& list) {
  const NodeContext& context = context_;
  if (!context.is_orbital(list.orbital_node) || list.items.size() > kMaximumPullsPerList ||
      (context.is_orbital(origin.node) && origin.node != list.orbital_node)) {
    return;
  }
  NodeState& node = nodes_[list.orbital_node];
  (context.is_gateway(origin.node) ? node.offered_items : node.node_items) = list.items;
  // A pull that the node lists itself is adopted, and the node knows better what it lacks.
  for (const DemandItem& item : node.node_items) {
    std::erase_if(node.offered_items, [&](const DemandItem& offered) { return offered.id == item.id; });
  }
  schedule_update(list.orbital_node, 0s);
}

void ShardCache::handle_contact_state(NodeId peer, ContactState state) {
  if (context_.is_gateway(peer)) {
    for (auto& [orbital_node, node] : nodes_) {
      if (node.gateway == peer) node.sent_demand = {};
      schedule_update(orbital_node, 0s);
    }
  }
  if (!context_.is_orbital(peer)) return;
  contact_scan_.start(peer);
  const auto position = nodes_.find(peer);
  if (position == nodes_.end()) return;
  NodeState& node = position->second;
  // A restored store may have forgotten the command.
  if (std::exchange(node.has_direct_demand, false)) node.withheld_ids.clear();
  schedule_update(peer, 0s);
  if (state == ContactState::kOpen) {
    if (context_.get_time() - node.beacon_time > kBeaconDemandLifetime)
      demands_.set_demand(peer, {.orbital_node = peer});
  } else if (!node.node_items.empty()) {
    for (const NodeId station : router_.list_next_stations(peer)) {
      router_.send_message(station, PrefetchList{peer, node.node_items});
    }
  }
}

void ShardCache::handle_contact_change(const CustodyEntry& entry) {
  if (entry.direction != Direction::kPull) return;
  storage_.update_evictable_bytes(entry);
  // Without a gateway, the node must choose among the ranges that are here.
  if (peers_.select_gateway(entry.orbital_node) == kNoNode)
    signals_.schedule_signal(entry.orbital_node, entry.id);
}

void ShardCache::handle_release(const CustodyEntry& entry) {
  const auto position = nodes_.find(entry.orbital_node);
  if (entry.direction != Direction::kPull || position == nodes_.end()) return;
  position->second.withheld_ids.erase(entry.id);
  for (std::vector<DemandItem>* items : {&position->second.node_items, &position->second.offered_items}) {
    std::erase_if(*items, [&](const DemandItem& item) { return item.id == entry.id; });
  }
}

// No final notice will come for a pull that the gateway does not know and cannot learn of from here.
void ShardCache::release_unknown_pulls(NodeId peer, const CustodySignal& signal) {
  if (!context_.is_gateway(peer) || signal.query_nonce == 0) return;
  for (const Holding& holding : signal.holdings) {
    CustodyEntry* entry = ledger_.find_entry(holding.id);
    if (entry != nullptr && entry->direction == Direction::kPull && !entry->manifest &&
        holding.manifest_revision == 0 && !peers_.is_open(entry->orbital_node)) {
      ledger_.release_entry(*entry);
    }
  }
}

void ShardCache::schedule_update(NodeId orbital_node, Duration delay) {
  stale_nodes_.insert(orbital_node);
  update_timer_.arm_after(delay);
}

void ShardCache::update_demands() {
  for (const NodeId orbital_node : std::exchange(stale_nodes_, {}))
    send_demand(orbital_node, compute_demand(orbital_node));
}

void ShardCache::schedule_updates(std::set<NodeId>& orbital_nodes) {
  for (const NodeId orbital_node : std::exchange(orbital_nodes, {})) schedule_update(orbital_node, 0s);
}

Demand ShardCache::compute_demand(NodeId orbital_node) {
  const PrefetchHorizon horizon = compute_prefetch_horizon(
      *context_.plan, orbital_node, context_.self, context_.get_wall_time(),
      peers_.is_open(orbital_node) ? std::optional(peers_.get_state_age(orbital_node)) : std::nullopt);
  Demand demand{.orbital_node = orbital_node, .payload_version = kLatestPayloadVersion};
  std::uint64_t preceding_bytes = 0;
  std::uint64_t demanded_bytes = 0;
  for (DemandItem& item : demands_.list_items(orbital_node, orbital_node)) {
    item.ranges = clip_ranges(item);
    demanded_bytes +=
        add_missing_ranges(demand, item, {.uplink = horizon.uplink}, preceding_bytes, UINT64_MAX);
    preceding_bytes += item.ranges.count_bytes();
  }
  // Prefetching evicts nothing, and leaves half of the free storage to others.
  add_prefetched_items(
      demand, horizon,
      subtract_saturating(std::min(kPrefetchWindowBytes, storage_.get_free_bytes() / 2), demanded_bytes));
  deduplicator_.record_demand(demand);
  rank_demand(demand);
  return demand;
}

void ShardCache::add_prefetched_items(Demand& demand, const PrefetchHorizon& horizon,
                                      std::uint64_t window_bytes) {
  const NodeState& node = nodes_[demand.orbital_node];
  if (node.node_items.empty() && node.offered_items.empty()) return;
  if (horizon.review_delay) {
    later_nodes_.insert(demand.orbital_node);
    return review_timer_.arm_after(*horizon.review_delay);
  }
  // Ranks order what one gateway sends, but all gateways share the backhaul.
  if (!starved_nodes_.empty() && classify_lead_time(horizon, 0) >= kRelaxedLeadClass) {
    paused_nodes_.insert(demand.orbital_node);
    return;
  }
  std::uint64_t preceding_bytes = 0;
  for (const std::vector<DemandItem>* items : {&node.node_items, &node.offered_items}) {
    for (DemandItem item : *items) {
      item.ranges = clip_ranges(item).get_prefix(
          round_up_to_segments(subtract_saturating(horizon.volume_bytes, preceding_bytes)));
      window_bytes -= add_missing_ranges(demand, item, horizon, preceding_bytes,
                                         window_bytes / kMaximumSegmentBytes * kMaximumSegmentBytes);
      preceding_bytes += item.ranges.count_bytes();
    }
  }
}

IntervalSet ShardCache::clip_ranges(const DemandItem& item) const {
  const CustodyEntry* entry = ledger_.find_entry(item.id);
  if (entry != nullptr && (entry->is_closed() || !are_tags_compatible(item.payload_tag, entry->payload_tag)))
    return {};
  return entry != nullptr && entry->descriptor ? clip_to_segments(item.ranges, *entry->descriptor)
                                               : item.ranges & Range{0, kMaximumPayloadBytes};
}

// Obtains up to limit_bytes of what this station lacks of `item`, and returns their number. The node takes
// preceding_bytes before the item.
std::uint64_t ShardCache::add_missing_ranges(Demand& demand, const DemandItem& item,
                                             const PrefetchHorizon& horizon, std::uint64_t preceding_bytes,
                                             std::uint64_t limit_bytes) {
  IntervalSet missing = item.ranges;
  const CustodyEntry* entry = ledger_.find_entry(item.id);
  if (entry != nullptr) missing -= ledger_.get_held_ranges(*entry) | entry->receiving;
  const bool lacks_content = !missing.empty() && (entry == nullptr || entry->find_content() == nullptr);
  missing = missing.get_prefix(limit_bytes);
  const std::uint64_t missing_bytes = missing.count_bytes();
  if (!missing.empty()) preceding_bytes += (item.ranges & Range{0, missing.front().begin}).count_bytes();
  const std::uint64_t lead_class = classify_lead_time(horizon, preceding_bytes);
  missing = deduplicator_.select_fetched_ranges(demand.orbital_node, item.id, std::move(missing), lead_class);
  const Manifest* reply = replies_.find_reply(item.id);
  const bool lacks_reply = lacks_content || (item.is_reply_demanded &&
                                             (reply == nullptr || !reply->content || awaits_ticket(*reply)));
  if (!lacks_reply && missing.empty()) return missing_bytes;
  if (const auto known = std::ranges::find(demand.items, item.id, &DemandItem::id);
      known != demand.items.end()) {
    known->ranges |= missing;
  } else if (demand.items.size() < kMaximumDemandItems) {
    const bool has_content = entry != nullptr && entry->find_content() != nullptr;
    demand.items.push_back({item.id, lacks_reply, missing, lead_class, has_content ? entry->payload_tag : 0});
  }
  return missing_bytes;
}

// Each item's rank is its lead time class so far. A node that has been served goes behind the others.
void ShardCache::rank_demand(Demand& demand) {
  const auto is_imminent = [](const DemandItem& item) {
    return !item.ranges.empty() && item.rank <= kStarvedLeadClass;
  };
  if (peers_.is_open(demand.orbital_node) && std::ranges::any_of(demand.items, is_imminent)) {
    starved_nodes_.insert(demand.orbital_node);
  } else if (starved_nodes_.erase(demand.orbital_node) > 0 && starved_nodes_.empty()) {
    schedule_updates(paused_nodes_);
  }
  if (demand.items.empty()) return;
  NodeState& node = nodes_[demand.orbital_node];
  const std::vector<DemandItem>& sent_items = node.sent_demand.items;
  if (sent_items.empty() || !has_same_start(sent_items.front(), demand.items.front()))
    node.turn = ++last_turn_;
  for (DemandItem& item : demand.items) item.rank = item.rank << kTurnBits | node.turn;
}

void ShardCache::send_demand(NodeId orbital_node, Demand demand) {
  NodeState& node = nodes_[orbital_node];
  const NodeId gateway = peers_.select_gateway(orbital_node);
  if (gateway != node.gateway) {
    if (peers_.is_open(node.gateway))
      router_.send_message(node.gateway, Demand{.orbital_node = orbital_node});
    node.gateway = gateway;
    node.sent_demand = {};
  }
  if (gateway == kNoNode) return;
  const bool is_urgent = !demand.items.empty() && peers_.is_open(orbital_node);
  if (is_urgent) {
    urgent_nodes_.insert(orbital_node);
    refresh_timer_.arm_after(kRefreshInterval / 2);
  }
  if (demand.items == node.sent_demand.items &&
      !(is_urgent && context_.get_time() - node.send_time >= kRefreshInterval))
    return;
  router_.send_message(gateway, demand);
  // The gateway sends an evicted range again only after a signal has withdrawn the claim to it.
  for (const DemandItem& item : demand.items) {
    if (!item.ranges.empty()) signals_.schedule_signal(gateway, item.id);
  }
  node.sent_demand = std::move(demand);
  node.send_time = context_.get_time();
}

}  // namespace obt
