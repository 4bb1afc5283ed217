// Sends second copies of pushed ranges to stations, as many as are needed to keep up.
#pragma once

#include "custody/ledger/flow_table.h"
#include "custody/ledger/ledger_scan.h"
#include "custody/store/byte_total.h"

namespace obt {

struct ReplicaCandidate {
  NodeId station = kNoNode;
  std::uint64_t free_bytes = 0;
  BitRate rate;  // Of the link to it.
  bool is_selected = false;
};

// Takes the stations with the most free storage, until their rates together clear backlog_bytes quickly.
std::set<NodeId> select_replica_stations(std::vector<ReplicaCandidate> candidates,
                                         std::uint64_t backlog_bytes);

// Each link takes the next range when it has room, so the stations get copies in proportion to their rates.
class Replicator {
 public:
  Replicator(NodeContext& context, const LinkLayer& link, PeerTable& peers, MessageRouter& router,
             Ledger& ledger, FlowTable& flows);

  void set_unreplicated_bytes(const CustodyEntry& entry, std::uint64_t size_bytes);
  std::uint64_t get_unreplicated_bytes() const { return unreplicated_bytes_.get_total(); }

  // The rate to all selected stations, once the search has found no further one; otherwise 0.
  BitRate get_saturated_rate() const;

  // The CustodyPolicy answers toward another station.
  const Manifest* select_manifest(const CustodyEntry& entry, NodeId station) const;
  IntervalSet select_ranges(const CustodyEntry& entry, NodeId station, const IntervalSet& unreplicated) const;

 private:
  void offer_entry(const CustodyEntry& entry);
  void update_stations();
  std::vector<ReplicaCandidate> list_candidates() const;
  void request_statuses(bool needs_more_candidates);
  void update_problem();

  NodeContext& context_;
  const LinkLayer& link_;
  const PeerTable& peers_;
  MessageRouter& router_;
  FlowTable& flows_;
  ByteTotal unreplicated_bytes_;
  std::set<NodeId> stations_;
  std::size_t search_width_ = 0;
  MonotonicTime next_search_time_;
  MonotonicTime spare_station_time_;  // When a station was last known, or likely, to be left to select.
  std::optional<MonotonicTime> stall_time_;  // Since when no station has taken the copies.
  LedgerScan offer_scan_;
  Timer update_timer_{context_.loop, [this] { update_stations(); }};
};

}  // namespace obt
