#include "pull/cache/shard_cache.h"

namespace obt {
namespace {

constexpr Duration kUpdateInterval = 20ms;
constexpr Duration kRefreshInterval = 1s;
constexpr Duration kBeaconDemandLifetime = 1s;
// One node's prefetching asks for this much at a time, so that it delays no other node's contact.
constexpr std::uint64_t kPrefetchWindowBytes = 4 * kMebibyte;
constexpr std::size_t kPrefetchContactCount = 8;

}  // namespace

ShardCache::ShardCache(CustodyAgent& agent, ReplyTable& replies, DemandTable& demands)
    : agent_(agent), replies_(replies), demands_(demands) {
  agent_.router.add_handler<Demand>(std::bind_front(&ShardCache::handle_demand, this));
  agent_.router.add_handler<PrefetchList>(std::bind_front(&ShardCache::handle_prefetch_list, this));
  agent_.peers.contact_observers.add_observer(std::bind_front(&ShardCache::handle_contact_state, this));
  agent_.ledger.release_observers.add_observer(std::bind_front(&ShardCache::handle_release, this));
  agent_.ledger.change_observers.add_observer([this](const CustodyEntry& entry) {
    if (entry.direction != Direction::kPull) return;
    // With nothing being fetched, the next demand of a node in contact comes soon enough.
    const auto node = nodes_.find(entry.orbital_node);
    if (node != nodes_.end() && node->second.has_direct_demand && node->second.sent_demand.items.empty())
      return;
    schedule_update(entry.orbital_node, kUpdateInterval);
  });
  agent_.claims.signal_observers.add_observer([this](NodeId peer, const CustodySignal& signal) {
    if (agent_.context.is_gateway(peer) && signal.query_nonce != 0) release_unknown_pulls(signal);
  });
}

IntervalSet ShardCache::select_evictable_ranges(const CustodyEntry& entry) const {
  const IntervalSet& held = agent_.ledger.get_held_ranges(entry);
  return agent_.peers.is_open(entry.orbital_node)
             ? held - demands_.get_demanded_ranges(entry, entry.orbital_node)
             : held;
}

void ShardCache::handle_demand(const MessageOrigin& origin, const Demand& demand) {
  if (origin.node != demand.orbital_node || !agent_.context.is_orbital(origin.node)) return;
  NodeState& node = nodes_[origin.node];
  if (origin.path == MessagePath::kDirect) {
    node.has_direct_demand = true;
  } else if (origin.path == MessagePath::kBeacon && !node.has_direct_demand) {
    node.beacon_time = agent_.get_time();
  } else {
    return;
  }
  demands_.set_demand(origin.node, demand);
  schedule_update(origin.node, 0s);
}

void ShardCache::handle_prefetch_list(const MessageOrigin& origin, const PrefetchList& list) {
  const NodeContext& context = agent_.context;
  if (!context.is_orbital(list.orbital_node) || list.items.size() > kMaximumItemsPerMessage ||
      (context.is_orbital(origin.node) && origin.node != list.orbital_node)) {
    return;
  }
  NodeState& node = nodes_[list.orbital_node];
  (context.is_gateway(origin.node) ? node.ordered_items : node.node_items) = list.items;
  // A pull that the node lists itself is adopted, and the node knows better what it lacks.
  for (const DemandItem& item : node.node_items) {
    std::erase_if(node.ordered_items, [&](const DemandItem& ordered) { return ordered.id == item.id; });
  }
  schedule_update(list.orbital_node, 0s);
}

void ShardCache::handle_contact_state(NodeId peer, ContactState state) {
  if (agent_.context.is_gateway(peer)) {
    for (auto& [orbital_node, node] : nodes_) {
      if (node.gateway == peer) node.sent_demand = {};
      schedule_update(orbital_node, 0s);
    }
  }
  if (!agent_.context.is_orbital(peer)) return;
  for (const CustodyEntry* entry : agent_.ledger.list_entries(peer)) {
    if (entry->direction != Direction::kPull) continue;
    agent_.ledger.schedule_notification(*entry);
    // Without a gateway, the node must choose among the ranges that are here.
    if (agent_.peers.select_gateway(peer) == kNoNode) agent_.signals.schedule_signal(peer, entry->id);
  }
  const auto position = nodes_.find(peer);
  if (position == nodes_.end()) return;
  NodeState& node = position->second;
  node.has_direct_demand = false;
  if (state == ContactState::kOpen) {
    if (agent_.get_time() - node.beacon_time > kBeaconDemandLifetime)
      demands_.set_demand(peer, {.orbital_node = peer});
  } else if (!node.node_items.empty()) {
    for (const NodeId station : agent_.router.list_next_stations(peer)) {
      agent_.router.send_message(station, PrefetchList{peer, node.node_items});
    }
  }
}

void ShardCache::handle_release(const CustodyEntry& entry) {
  const auto position = nodes_.find(entry.orbital_node);
  if (entry.direction != Direction::kPull || position == nodes_.end()) return;
  for (std::vector<DemandItem>* items : {&position->second.node_items, &position->second.ordered_items}) {
    std::erase_if(*items, [&](const DemandItem& item) { return item.id == entry.id; });
  }
}

// No final notice will come for a pull that the gateway does not know and cannot learn of from here.
void ShardCache::release_unknown_pulls(const CustodySignal& gateway_reply) {
  for (const Holding& holding : gateway_reply.holdings) {
    CustodyEntry* entry = agent_.ledger.find_entry(holding.id);
    if (entry != nullptr && entry->direction == Direction::kPull && !entry->manifest &&
        holding.manifest_revision == 0 && !agent_.peers.is_open(entry->orbital_node)) {
      agent_.ledger.release_entry(*entry);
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

void ShardCache::refresh_urgent_demands() {
  for (const NodeId orbital_node : std::exchange(urgent_nodes_, {})) schedule_update(orbital_node, 0s);
}

// Half as much again as the plan lets the node receive by the end of its next contact with this station.
std::uint64_t ShardCache::compute_prefetch_bytes(NodeId orbital_node) const {
  const WallTime now = agent_.get_wall_time();
  std::uint64_t size_bytes = 0;
  std::optional<WallTime> own_end;
  for (const Contact& contact :
       agent_.context.plan->list_upcoming_contacts(orbital_node, now, kPrefetchContactCount)) {
    if (own_end && contact.start > *own_end) break;
    size_bytes += compute_capacity_bytes(contact.uplink, contact.end - std::max(contact.start, now));
    if (contact.station == agent_.context.self) own_end = contact.end;
  }
  // Before a more distant contact, another station passes on a newer list.
  return std::max(own_end ? size_bytes + size_bytes / 2 : 0, kMebibyte);
}

Demand ShardCache::compute_demand(NodeId orbital_node) {
  Demand demand{.orbital_node = orbital_node};
  // Adds up to limit_bytes of what is missing of `ranges`, and returns the number of bytes added.
  const auto add_item = [&](const DemandItem& source, const IntervalSet& ranges, std::uint64_t limit_bytes) {
    const CustodyEntry* entry = agent_.ledger.find_entry(source.id);
    IntervalSet missing = ranges;
    if (entry != nullptr) missing -= agent_.ledger.get_held_ranges(*entry) | entry->receiving;
    missing = missing.get_prefix(limit_bytes);
    const bool lacks_reply = source.is_reply_demanded && !(entry != nullptr && entry->announced_content);
    if (const auto item = std::ranges::find(demand.items, source.id, &DemandItem::id);
        item != demand.items.end()) {
      item->ranges |= missing;
    } else if ((lacks_reply || !missing.empty()) && demand.items.size() < kMaximumDemandItems) {
      demand.items.push_back({source.id, lacks_reply, missing});
    }
    return missing.count_bytes();
  };
  const auto clip_ranges = [&](const DemandItem& item) {
    const CustodyEntry* entry = agent_.ledger.find_entry(item.id);
    if (entry != nullptr && entry->is_closed()) return IntervalSet();
    return entry != nullptr && entry->descriptor ? clip_to_segments(item.ranges, *entry->descriptor)
                                                 : item.ranges;
  };

  std::uint64_t demanded_bytes = 0;
  for (const DemandItem& item : demands_.list_items(orbital_node, orbital_node)) {
    demanded_bytes += add_item(item, clip_ranges(item), UINT64_MAX);
  }
  // Prefetching evicts nothing, and leaves half of the free storage to others.
  std::uint64_t window_bytes = subtract_saturating(
      std::min(kPrefetchWindowBytes, agent_.storage.get_free_bytes() / 2), demanded_bytes);
  std::uint64_t volume_bytes = compute_prefetch_bytes(orbital_node);
  const NodeState& node = nodes_[orbital_node];
  for (const std::vector<DemandItem>* items : {&node.node_items, &node.ordered_items}) {
    for (const DemandItem& item : *items) {
      const IntervalSet ranges = clip_ranges(item).get_prefix(round_up_to_segments(volume_bytes));
      volume_bytes = subtract_saturating(volume_bytes, ranges.count_bytes());
      window_bytes -= add_item(item, ranges, window_bytes / kMaximumSegmentBytes * kMaximumSegmentBytes);
    }
  }
  return demand;
}

void ShardCache::send_demand(NodeId orbital_node, Demand demand) {
  NodeState& node = nodes_[orbital_node];
  const NodeId gateway = agent_.peers.select_gateway(orbital_node);
  if (gateway != node.gateway) {
    if (agent_.peers.is_open(node.gateway))
      agent_.router.send_message(node.gateway, Demand{.orbital_node = orbital_node});
    node.gateway = gateway;
    node.sent_demand = {};
  }
  if (gateway == kNoNode) return;
  const bool is_urgent = !demand.items.empty() && agent_.peers.is_open(orbital_node);
  if (is_urgent) {
    urgent_nodes_.insert(orbital_node);
    refresh_timer_.arm_after(kRefreshInterval / 2);
  }
  if (demand.items == node.sent_demand.items &&
      !(is_urgent && agent_.get_time() - node.send_time >= kRefreshInterval))
    return;
  agent_.router.send_message(gateway, demand);
  // The gateway sends an evicted range again only after a signal has withdrawn the claim to it.
  for (const DemandItem& item : demand.items) {
    if (!item.ranges.empty()) agent_.signals.schedule_signal(gateway, item.id);
  }
  node.sent_demand = std::move(demand);
  node.send_time = agent_.get_time();
}

}  // namespace obt
