// The sending side of a pull hop, for stations and gateways: records what each receiver demands.
#pragma once

#include "custody/ledger/claim_tracker.h"
#include "custody/ledger/flow_table.h"
#include "roles/common/pull/messages.h"
#include "roles/common/pull/reply_table.h"

namespace obt {

class DemandTable {
 public:
  DemandTable(NodeContext& context, PeerTable& peers, Ledger& ledger, ClaimTracker& claims, FlowTable& flows,
              ReplyTable& replies);

  void set_demand(NodeId peer, const Demand& demand);
  // The items that remain after the peer's acknowledgments.
  std::vector<DemandItem> list_items(NodeId peer, NodeId orbital_node) const;

  // The CustodyPolicy answers for a pull.
  const Manifest* select_reply(const CustodyEntry& entry, NodeId peer) const;
  IntervalSet get_demanded_ranges(const CustodyEntry& entry, NodeId peer) const;  // Whole segments.
  // Pulls go in the order of the demand.
  std::int64_t get_rank(const CustodyEntry& entry, NodeId peer) const;

  ObserverList<const CustodyEntry&> demand_observers;  // A peer's demand for the pull was replaced.

 private:
  struct IndexedDemand {
    Demand demand;
    MonotonicTime receive_time;
    std::map<TransferId, std::size_t> indices;
  };
  using Key = std::pair<NodeId, NodeId>;  // Orbital node and peer.

  const DemandItem* find_item(const CustodyEntry& entry, NodeId peer) const;
  MonotonicTime get_stall_end_time() const;
  void handle_tick();
  void offer_entry(const CustodyEntry& entry);
  void handle_signal(NodeId peer, const CustodySignal& signal);
  void handle_contact_state(NodeId peer, ContactState state);

  NodeContext& context_;
  Ledger& ledger_;
  FlowTable& flows_;
  ReplyTable& replies_;
  std::map<Key, IndexedDemand> demands_;
  EntryTable<std::optional<MonotonicTime>> orbital_signal_times_{ledger_};
  // A station detects stalls of its process by the delay of tick_timer_.
  std::optional<MonotonicTime> last_tick_time_;
  MonotonicTime stall_end_time_ = MonotonicTime::min();
  Timer tick_timer_{context_.loop, [this] { handle_tick(); }};
};

// The whole segments of the payload that begin within `ranges`.
IntervalSet clip_to_segments(const IntervalSet& ranges, const PayloadDescriptor& descriptor);

}  // namespace obt
