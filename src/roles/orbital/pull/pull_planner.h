// Grants disjoint missing ranges of an orbital node's pulls to the stations that it is in contact with.
#pragma once

#include "custody/messaging/message_router.h"
#include "roles/orbital/neighbors/neighbor_cache.h"
#include "roles/orbital/pull/pull_reserver.h"

namespace obt {

class PullPlanner {
 public:
  PullPlanner(NodeContext& context, LinkLayer& link, PeerTable& peers, MessageRouter& router, Ledger& ledger,
              StatusPublisher& statuses, PullQueue& queue, PullReserver& reserver, const InboxSpace& space,
              NeighborCache& neighbors);

  bool is_granted(const TransferId& id) const { return !unite_grants(id, kNoNode).empty(); }
  // The next pulls in send order that have ranges which no station has been asked for.
  std::vector<const CustodyEntry*> list_waiting_pulls() const;
  void handle_holding_change(const CustodyEntry& entry);
  void handle_peer_status(NodeId station);
  void handle_contact_state(NodeId station, ContactState state);

 private:
  struct StationGrant {
    std::map<TransferId, IntervalSet> ranges;
    Demand sent_demand;
    std::optional<MonotonicTime> send_time;
    std::map<TransferId, MonotonicTime> request_times;  // When each unanswered request was last sent.
    std::vector<DemandItem> sent_prefetch_items;
    MonotonicTime
        progress_time;  // When the station last had no grant, or sent at a fair part of the planned rate.
    bool is_without_gateway = false;  // When `ranges` was computed.
  };

  bool needs_uplink(const CustodyEntry& entry) const;
  bool needs_reply(const CustodyEntry& entry) const;
  bool lacks_gateway(NodeId station) const;
  bool is_stalled(NodeId station) const;
  void schedule_update(bool is_urgent);
  void update_demands();
  void reassign_lagging_grants();
  std::vector<CustodyEntry*> select_pulls(const std::set<NodeId>& stations);
  Demand compute_demand(NodeId station, const std::vector<CustodyEntry*>& pulls);
  std::uint64_t compute_window_bytes(NodeId station) const;
  IntervalSet get_missing_ranges(const CustodyEntry& entry) const;
  IntervalSet get_grantable_ranges(const CustodyEntry& entry, NodeId station) const;
  IntervalSet unite_grants(const TransferId& id, NodeId excluded_station) const;
  void send_demand(NodeId station, Demand demand);
  void repeat_requests(NodeId station, const Demand& demand);
  void send_prefetch_list(std::vector<CustodyEntry*> pulls);

  NodeContext& context_;
  LinkLayer& link_;
  PeerTable& peers_;
  MessageRouter& router_;
  Ledger& ledger_;
  StatusPublisher& statuses_;
  PullQueue& queue_;
  PullReserver& reserver_;
  const InboxSpace& space_;
  NeighborCache& neighbors_;
  std::map<NodeId, StationGrant> grants_;
  std::vector<TransferId> next_pull_ids_;  // As of the last update.
  MonotonicTime next_update_time_;         // Bounds the CPU time.
  MonotonicTime next_routine_time_;        // Bounds the share of the downlink.
  MonotonicTime next_prefetch_time_;
  Timer update_timer_{context_.loop, [this] { update_demands(); }};
};

}  // namespace obt
