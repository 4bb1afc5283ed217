// Moves a station's pushes to their gateway, and keeps a second ground copy of each range until it is final.
#pragma once

#include "custody/ledger/bundle_receiver.h"
#include "custody/ledger/entry_table.h"
#include "custody/ledger/flow_table.h"
#include "custody/ledger/signal_sender.h"
#include "custody/ledger/storage_budget.h"
#include "roles/station/push/forwarding_meter.h"
#include "roles/station/push/ground_topology.h"
#include "roles/station/push/replicator.h"
#include "transport/routing/fair_queue.h"
#include "transport/routing/urgency_table.h"

namespace obt {

class PushForwarder {
 public:
  PushForwarder(NodeContext& context, PeerTable& peers, Ledger& ledger, StorageBudget& storage,
                SignalSender& signals, BundleReceiver& receiver, FlowTable& flows, GroundTopology& topology,
                Replicator& replicator);

  // The CustodyPolicy answers toward the archive.
  const Manifest* select_manifest(const CustodyEntry& entry, NodeId peer) const;
  IntervalSet select_ranges(const CustodyEntry& entry, NodeId peer) const;
  IntervalSet select_evictable_ranges(const CustodyEntry& entry) const;
  // By priority, then by deadline, then in fair shares between streams.
  SendRank get_rank(const CustodyEntry& entry) const;
  void complete_claim(const CustodyEntry& entry, NodeId recipient, Claim& claim) const;

  // Call it with the ranges of a push that this station sent to `peer`, once `peer` acknowledges them.
  void record_acknowledgment(NodeId peer, const CustodyEntry& entry, const IntervalSet& ranges);
  // The expected time to pass the backlog on, or nullopt if there is none.
  std::optional<Duration> estimate_forwarding_delay() const;
  // The time to forward the backlog at this station's backhaul_mbps. Without that, the maximum while it
  // forwards at a plausible rate, and otherwise nullopt.
  std::optional<Duration> compute_nominal_delay() const;

  bool is_paused(const CustodyEntry& entry) const;  // By its gateway, for lack of space.
  std::uint64_t get_pinnable_bytes() const;
  std::uint64_t get_backlog_bytes() const;
  // What this station must keep during a drain: no gateway has it, or it is pinned and no other station has.
  std::uint64_t count_handover_bytes() const;
  bool has_gateway() const { return !peers_.get_open_gateways().empty(); }
  bool is_draining() const { return is_draining_; }
  void set_draining(bool is_draining);

  ObserverList<const CustodyEntry&> replication_observers;

 private:
  struct Pins {
    IntervalSet pinned;   // They count as a copy elsewhere, so they are kept until the transfer is final.
    IntervalSet standby;  // From another ground node, which forwards them itself for as long as it can.
    IntervalSet evicted;  // See Claim.

    OBT_FIELDS(pinned, standby, evicted)
  };

  void update_entry(const CustodyEntry& entry);
  bool do_gateways_accept_data() const;
  void update_slow_detector();
  void sample_deliveries();
  void offer_to_gateway(const CustodyEntry& entry);
  void reevaluate_entry(const CustodyEntry& entry);
  std::string select_share_name(const CustodyEntry& entry) const;
  void update_share(const CustodyEntry& entry, bool is_waiting);
  void update_urgency(const CustodyEntry& entry, std::uint64_t unforwarded_bytes);
  Duration estimate_delay(std::uint64_t size_bytes) const;
  void handle_dropped_ranges(const CustodyEntry& entry, const IntervalSet& ranges, TraceEventType cause);
  void handle_stored_fragment(NodeId peer, CustodyEntry& entry, Range range);
  IntervalSet get_unforwarded_ranges(const CustodyEntry& entry) const;
  IntervalSet get_unreplicated_ranges(const CustodyEntry& entry) const;
  IntervalSet get_second_copy(NodeId peer, const PeerProgress& progress) const;
  IntervalSet get_second_copies(const CustodyEntry& entry) const;
  IntervalSet get_pin_candidates(const CustodyEntry& entry) const;
  void pin_ranges(const CustodyEntry& entry, const IntervalSet& ranges);
  void pin_replicated_ranges();
  void update_retained_bytes(const CustodyEntry& entry);
  void set_retained_bytes(const TransferId& id, std::uint64_t size_bytes);

  NodeContext& context_;
  PeerTable& peers_;
  Ledger& ledger_;
  StorageBudget& storage_;
  SignalSender& signals_;
  FlowTable& flows_;
  const GroundTopology& topology_;
  Replicator& replicator_;
  StoredEntryTable<Pins> pins_{ledger_, RecordSection::kPins};
  bool has_outage_backlog_ = false;  // No gateway was reachable at some time since the backlog began.
  bool is_archive_stalled_ = false;  // Gateways are in contact, but none accepts data.
  MonotonicTime recovery_end_time_;  // Until then the measured rate includes such a stall.
  bool is_draining_;
  ByteTotal retained_bytes_;  // Pinned or paused.
  ByteTotal unforwarded_bytes_;
  ForwardingMeter meter_;
  SlowForwardingDetector slow_detector_;
  std::map<NodeId, std::uint64_t> delivered_bytes_;  // To the open ground peers, at the last sample.
  Timer delivery_timer_{context_.loop, [this] { sample_deliveries(); }};
  FairQueue shares_;
  UrgencyTable urgencies_{std::bind_front(&PushForwarder::estimate_delay, this)};
  std::set<TransferId> pin_candidates_;
  LedgerScan scan_{context_.loop, ledger_, std::bind_front(&PushForwarder::reevaluate_entry, this)};
  Timer pin_timer_{context_.loop, [this] { pin_replicated_ranges(); }};
};

}  // namespace obt
