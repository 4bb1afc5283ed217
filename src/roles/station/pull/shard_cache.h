// Fetches into a station's custody the shard ranges that orbital nodes demand now or will demand next.
#pragma once

#include "custody/ledger/ledger_scan.h"
#include "custody/ledger/storage_budget.h"
#include "roles/common/pull/demand_table.h"
#include "roles/station/pull/payload_deduplicator.h"
#include "roles/station/pull/prefetch_horizon.h"

namespace obt {

class ShardCache {
 public:
  ShardCache(NodeContext& context, PeerTable& peers, MessageRouter& router, Ledger& ledger,
             StorageBudget& storage, SignalSender& signals, const ReplyTable& replies, DemandTable& demands,
             PayloadDeduplicator& deduplicator);

  IntervalSet select_evictable_ranges(const CustodyEntry& entry) const;
  bool is_withheld(const CustodyEntry& entry) const;
  void release_unknown_pulls(NodeId peer, const CustodySignal& signal);
  void handle_contact_state(NodeId peer, ContactState state);
  void handle_ownership_change();

 private:
  struct NodeState {
    std::vector<DemandItem> node_items;     // From the orbital node, directly or through another station.
    std::vector<DemandItem> offered_items;  // From a gateway: pulls that the node has not yet adopted.
    bool has_direct_demand = false;         // In this contact. It supersedes the demand in beacons.
    std::set<TransferId> withheld_ids;      // Until the end of a contact in both directions.
    MonotonicTime beacon_time;
    NodeId gateway = kNoNode;
    Demand sent_demand;
    MonotonicTime send_time;
    std::uint64_t turn = 0;  // Among nodes that need data equally soon, the lowest goes first.
  };

  void handle_demand(const MessageOrigin& origin, const Demand& demand);
  void discard_suspect_payload(NodeId orbital_node, const DemandItem& item);
  void handle_prefetch_list(const MessageOrigin& origin, const PrefetchList& list);
  void handle_contact_change(const CustodyEntry& entry);
  void handle_release(const CustodyEntry& entry);
  void schedule_update(NodeId orbital_node, Duration delay);
  void update_demands();
  void schedule_updates(std::set<NodeId>& orbital_nodes);  // Empties the set.
  Demand compute_demand(NodeId orbital_node);
  void add_prefetched_items(Demand& demand, const PrefetchHorizon& horizon, std::uint64_t window_bytes);
  IntervalSet clip_ranges(const DemandItem& item) const;
  std::uint64_t add_missing_ranges(Demand& demand, const DemandItem& item, const PrefetchHorizon& horizon,
                                   std::uint64_t preceding_bytes, std::uint64_t limit_bytes);
  void rank_demand(Demand& demand);
  void send_demand(NodeId orbital_node, Demand demand);

  NodeContext& context_;
  PeerTable& peers_;
  MessageRouter& router_;
  Ledger& ledger_;
  StorageBudget& storage_;
  SignalSender& signals_;
  const ReplyTable& replies_;
  DemandTable& demands_;
  PayloadDeduplicator& deduplicator_;
  EntryTable<std::uint32_t> refetch_nonces_{ledger_};
  std::map<NodeId, NodeState> nodes_;
  std::uint64_t last_turn_ = 0;
  std::set<NodeId> stale_nodes_;
  std::set<NodeId> urgent_nodes_;   // In contact, and waiting for a gateway's data.
  std::set<NodeId> starved_nodes_;  // The urgent ones whose uplink is about to run out of data.
  std::set<NodeId> paused_nodes_;   // Their prefetching waits until no node is starved.
  std::set<NodeId> later_nodes_;    // Their prefetching waits for another station's pass.
  LedgerScan contact_scan_{context_.loop, ledger_, std::bind_front(&ShardCache::handle_contact_change, this)};
  Timer review_timer_{context_.loop, [this] { schedule_updates(later_nodes_); }};
  Timer refresh_timer_{context_.loop, [this] { schedule_updates(urgent_nodes_); }};
  Timer update_timer_{context_.loop, [this] { update_demands(); }};
};

}  // namespace obt
