// Chooses which ranges and manifests an orbital node sends to which station.
#pragma once

#include "custody/ledger/claim_tracker.h"
#include "custody/ledger/entry_table.h"
#include "custody/ledger/flow_table.h"
#include "custody/ledger/ledger_scan.h"
#include "roles/common/transfer_schedule.h"
#include "roles/orbital/push/station_bypass.h"

namespace obt {

struct WaitingPushes {
  std::vector<const CustodyEntry*> entries;
  std::uint64_t size_bytes = 0;
};

class DownlinkSelector {
 public:
  DownlinkSelector(NodeContext& context, PeerTable& peers, MessageRouter& router, Ledger& ledger,
                   FlowTable& flows, TransferSchedule& schedule, StationBypass& bypass);

  void add_new_push(const CustodyEntry& entry);
  // False if the archive cannot have every byte of the push, neither from it nor from a push of the same
  // file.
  bool may_archive_have_file(const CustodyEntry& entry) const;
  // The next pushes in send order that have ranges which are neither in custody nor under way.
  WaitingPushes list_waiting_pushes() const;

  // The CustodyPolicy answers of an orbital node.
  const Manifest* select_manifest(const CustodyEntry& entry, NodeId station) const;
  IntervalSet select_ranges(const CustodyEntry& entry, NodeId station) const;
  IntervalSet select_fallback_ranges(const CustodyEntry& entry, NodeId station) const;
  void handle_release(const CustodyEntry& entry);
  void offer_entry(const CustodyEntry& entry);
  void offer_all_entries();
  void resend_missing_manifests(NodeId gateway, const CustodySignal& gateway_reply);

 private:
  // Whether this process accepted the push and has never sent some range of it.
  bool has_unsent_ranges(const TransferId& id) const { return !unsent_ranges_.get(id).empty(); }
  std::vector<const CustodyEntry*> list_equal_pushes(const CustodyEntry& entry) const;
  bool is_usable(NodeId station) const;
  bool is_sending_blind() const;
  bool may_start_ranges(NodeId station) const;
  std::vector<NodeId> list_stations() const;
  void handle_grant_change();
  void repeat_blind_manifests();
  bool may_send_payload(const CustodyEntry& entry, NodeId station) const;

  EventLoop& loop_;
  const LinkObstacles& obstacles_;
  PeerTable& peers_;
  MessageRouter& router_;
  Ledger& ledger_;
  FlowTable& flows_;
  TransferSchedule& schedule_;
  const StationBypass& bypass_;
  EntryTable<IntervalSet> unsent_ranges_{ledger_};
  std::set<std::pair<Sha256Digest, TransferId>> pushes_by_digest_;
  LedgerScan offer_scan_{loop_, ledger_, std::bind_front(&DownlinkSelector::offer_entry, this)};
  std::set<TransferId> blind_ids_;  // Their data was sent blind since the last repetition.
  Timer manifest_timer_{loop_, [this] { repeat_blind_manifests(); }};
  Timer offer_timer_{loop_, [this] { offer_all_entries(); }};
};

}  // namespace obt
