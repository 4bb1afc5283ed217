// Moves a station's pushes to their gateway, and keeps a second ground copy of each range until it is final.
#pragma once

#include "custody/entry_table.h"
#include "push/relay/ground_topology.h"

namespace obt {

class PushForwarder {
 public:
  explicit PushForwarder(CustodyAgent& agent);

  // The CustodyPolicy answers toward the archive.
  const Manifest* select_manifest(const CustodyEntry& entry, NodeId peer) const;
  IntervalSet select_ranges(const CustodyEntry& entry, NodeId peer) const;
  IntervalSet select_evictable_ranges(const CustodyEntry& entry) const;
  void complete_claim(const CustodyEntry& entry, NodeId recipient, Claim& claim) const;

  std::uint64_t get_pinnable_bytes() const;
  std::uint64_t get_backlog_bytes() const;
  bool has_gateway() const { return topology_.has_gateway(); }
  bool is_draining() const { return is_draining_; }
  void set_draining(bool is_draining);

  ObserverList<const CustodyEntry&> replication_observers;

 private:
  struct Pins {
    IntervalSet pinned;
    IntervalSet standby;

    OBT_FIELDS(pinned, standby)
  };

  void handle_change(CustodyEntry& entry);
  void handle_stored_fragment(NodeId peer, CustodyEntry& entry, Range range);
  IntervalSet get_unforwarded_ranges(const CustodyEntry& entry) const;
  IntervalSet get_unreplicated_ranges(const CustodyEntry& entry) const;
  IntervalSet get_second_copies(const CustodyEntry& entry) const;
  void pin_replicated_ranges();

  CustodyAgent& agent_;
  GroundTopology topology_{agent_};
  StoredEntryTable<Pins> pins_{agent_.ledger, RecordSection::kPins};
  bool is_draining_;
  ByteTotal pinned_bytes_;
  ByteTotal unforwarded_bytes_;
  ByteTotal unreplicated_bytes_;
  std::set<TransferId> pin_candidates_;
  Timer pin_timer_{agent_.context.loop, [this] { pin_replicated_ranges(); }};
};

}  // namespace obt
