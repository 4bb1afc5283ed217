// Decides when an orbital node sends through another station what a cut-off or slow station has received but
// not acknowledged. See journal/sick-machines.md.
#pragma once

#include "custody/ledger/claim_auditor.h"
#include "custody/store/byte_total.h"
#include "roles/common/transfer_schedule.h"

namespace obt {

class StationBypass {
 public:
  StationBypass(NodeContext& context, const LinkLayer& link, PeerTable& peers, Ledger& ledger,
                ClaimTracker& claims, ClaimAuditor& auditor, const TransferSchedule& schedule);

  // Whether this node has heard the station after a gateway, which reports ground_silence, had lost it.
  bool is_cut_off(NodeId station, Duration ground_silence) const;
  bool is_bypassed(NodeId station) const;
  // Whether the station is bypassed, and another one in contact can take its data.
  bool is_avoided(NodeId station) const {
    return is_bypassed(station) && find_alternative(station) != kNoNode;
  }
  // The bytes that were sent to the custodian, and that no other one claims.
  std::uint64_t get_exclusive_bytes(NodeId custodian) const;
  std::uint64_t get_unacknowledged_bytes(NodeId custodian) const;  // Among those.
  // The reply must be recent. It has updated the gateway's claims, so no forwarded range is sent again.
  void handle_gateway_reply(NodeId gateway, const CustodySignal& reply);
  void count_bytes(const CustodyEntry& entry);
  void handle_station_signal(NodeId station, const CustodySignal& signal);
  void handle_release(const CustodyEntry& entry);
  void handle_contact_change(NodeId station, ContactState state);
  void handle_peer_status(NodeId station, const PeerStatus& status);

  ObserverList<> change_observers;  // is_bypassed() has changed for a station.

 private:
  struct Custodian {
    ByteTotal exclusive_bytes;  // These include the bypassed ranges.
    ByteTotal unacknowledged_bytes;
    ByteTotal bypassable_bytes;              // Unacknowledged, and not yet bypassed.
    std::uint64_t signal_version = 0;        // Of its last signal.
    std::uint64_t reply_nonce = 0;           // Of the last query that it has answered.
    MonotonicTime forwarding_time;           // When its backlog should be gone, according to its last signal.
    MonotonicTime nominal_deadline;          // Until then, its backhaul_mbps explains that backlog.
    std::optional<MonotonicTime> late_time;  // Since when gateway replies have shown it to be late.
    std::optional<MonotonicTime>
        query_time;           // Of the first audit of a late station that it has not answered.
    bool had_gateway = true;  // In its last status.
    bool is_bypassed = false;
  };

  NodeId find_alternative(NodeId station) const;
  Duration get_oldest_age(const Custodian& state) const;
  Duration estimate_resend_time(NodeId alternative, std::uint64_t size_bytes) const;
  bool is_late(NodeId station, const Custodian& state) const;
  bool is_forwarding(const Custodian& state) const;
  bool has_overdue_ranges(NodeId station, const Custodian& state) const;
  bool is_degraded(NodeId station, const Custodian& state) const;
  std::optional<Duration> compute_grace_time(NodeId station, const Custodian& state,
                                             const CustodySignal& reply) const;
  void bypass_entries(NodeId station, NodeId gateway, const CustodySignal& reply);
  void end_bypass(Custodian& state);
  void audit_late_stations();

  NodeContext& context_;
  const LinkLayer& link_;
  const PeerTable& peers_;
  Ledger& ledger_;
  ClaimTracker& claims_;
  ClaimAuditor& auditor_;
  const TransferSchedule& schedule_;
  std::map<NodeId, Custodian> custodians_;
  Timer audit_timer_{context_.loop, [this] { audit_late_stations(); }};
};

// A partition that is younger than this probably ends soon.
inline constexpr Duration kTransientPartitionTime = 30s;
// A resend takes a saturated link from other files, so there it waits this long for a partition to end.
inline constexpr Duration kLongPartitionTime = 2min;

}  // namespace obt
