// An orbital node: the source of pushes and the destination of pulls.
#pragma once

#include "archive/recovery/outcome_witness.h"
#include "archive/status/ground_obstacles.h"
#include "archive/status/ground_reporter.h"
#include "archive/status/notice_sequencer.h"
#include "roles/common/messages.h"
#include "roles/node/node_role.h"
#include "roles/orbital/bases/base_reporter.h"
#include "roles/orbital/bases/base_supplier.h"
#include "roles/orbital/pass_bidder.h"
#include "roles/orbital/pull/deferred_pulls.h"
#include "roles/orbital/pull/offer_receiver.h"
#include "roles/orbital/pull/pull_planner.h"
#include "roles/orbital/pull/standby_pruner.h"
#include "roles/orbital/push/claim_revoker.h"
#include "roles/orbital/push/downlink_selector.h"
#include "roles/orbital/push/push_intake.h"

namespace obt {

class OrbitalRole final : public TransferEndpoint, private CustodyListener {
 public:
  explicit OrbitalRole(const RoleServices& services);

  PushIntake& get_push_intake() { return intake_; }
  ShardLister& get_shard_lister() { return shard_lister_; }
  void submit_pull(NodeId orbital_node, const Submission& submission, StatusCallback callback,
                   ErrorCallback error_callback) override;
  void abandon_transfer(const Abandonment& request, StatusCallback callback,
                        ErrorCallback error_callback) override;
  void abandon_predecessors(const Abandonment& request, StatusCallback callback,
                            ErrorCallback error_callback) override;
  void set_priority(const TransferId& id, std::int32_t priority, StatusCallback callback,
                    ErrorCallback error_callback) override;
  std::vector<NodeSummary> list_summaries() const override;
  StationOutages list_station_outages() const override { return schedule_.list_station_outages(); }
  PassLoad get_pass_load(NodeId station) const override;

 private:
  void handle_entry_events(CustodyEntry& entry, const EntryEvents& events) override;
  void handle_entry_release(const CustodyEntry& entry) override;
  void handle_custody_signal(NodeId peer, const CustodySignal& signal) override;
  void handle_pause_change() override { downlink_.offer_all_entries(); }
  void apply_contact_change(NodeId peer, ContactState state);
  void apply_peer_status(NodeId peer, const PeerStatus& status);

  bool admit_manifest(const Manifest& manifest) override;
  bool admit_fragment(NodeId peer, const PayloadDescriptor& descriptor, Range range) override;
  bool is_released(const TransferId& id) const override { return catalog_.has_final_status(id); }
  std::uint64_t get_credit_bytes(NodeId) const override { return UINT64_MAX; }  // Pulls have reservations.
  void complete_status(NodeId station, PeerStatus& status) const override {
    status.backlog_units = count_excess_push_bytes(station) / kLoadUnitBytes;
  }
  IntervalSet select_evictable_ranges(const CustodyEntry& entry) const override;
  const Manifest* select_manifest(const CustodyEntry& entry, NodeId peer) const override {
    return downlink_.select_manifest(entry, peer);
  }
  IntervalSet select_ranges(const CustodyEntry& entry, NodeId peer) const override {
    return downlink_.select_ranges(entry, peer);
  }
  IntervalSet select_fallback_ranges(const CustodyEntry& entry, NodeId peer) const override {
    return downlink_.select_fallback_ranges(entry, peer);
  }
  SendRank get_rank(const CustodyEntry& entry, NodeId) const override { return schedule_.get_rank(entry); }
  bool read_external_fragment(const CustodyEntry& entry, Range range, const ReadCallback& callback) override {
    if (!agent_.ledger.has_external_payload(entry)) return false;
    base_supplier_.read_fragment(entry, range, callback);
    return true;
  }
  NodeId get_gateway(NodeId orbital_node) const { return agent_.peers.select_gateway(orbital_node); }

  std::vector<CustodyEntry*> list_predecessors(const CustodyEntry& push);  // The newest first.
  void abandon_push(CustodyEntry& entry);
  void supersede_push(CustodyEntry& entry, const std::string& token_name);
  void handle_final_notice(const MessageOrigin& origin, const FinalNotice& notice);
  void apply_final_notice(const FinalNotice& notice);
  void handle_command(const TransferCommand& command);

  // In orbital_status.cpp.
  void describe_transfer(const CustodyEntry& entry, TransferStatus& status) const;
  void describe_push(const CustodyEntry& entry, TransferStatus& status) const;
  void describe_pull(const CustodyEntry& entry, TransferStatus& status) const;
  std::optional<Reason> find_path_obstacle() const;  // Between this node and the archive.
  bool is_blocked_by_station_storage(const CustodyEntry& pull) const;
  Reason explain_full_stations() const;
  Reason explain_queueing(const TransferStatus& status) const;
  std::uint64_t count_excess_push_bytes(NodeId station) const;  // Beyond a backlog that saturates the link.

  CustodyAgent& agent_;
  Catalog& catalog_;
  const StorageMonitor& storage_monitor_;
  ReplyTable replies_{agent_.context, agent_.ledger, agent_.receiver};
  StatusPublisher statuses_{agent_.context, agent_.router,
                            agent_.ledger,  agent_.signals,
                            catalog_,       std::bind_front(&OrbitalRole::describe_transfer, this)};
  TransferSchedule schedule_;
  TransferRegistry registry_{agent_.context, agent_.peers, agent_.ledger,
                             agent_.claims,  statuses_,    schedule_};
  InboxSpace inbox_space_;
  Inbox inbox_;
  ChainWriter chain_{agent_.context, agent_.peers, agent_.router, agent_.ledger, catalog_};
  BaseCache bases_;
  StalePushes stale_pushes_{agent_.ledger, agent_.peers, agent_.flows,
                            std::bind_front(&OrbitalRole::supersede_push, this)};
  PushIntake intake_{agent_.context, agent_.peers, agent_.storage, chain_,       statuses_,
                     schedule_,      registry_,    bases_,         stale_pushes_};
  BaseReporter base_reporter_{agent_.context, agent_.peers, agent_.router, agent_.ledger,
                              catalog_,       registry_,    bases_};
  BaseSupplier base_supplier_;
  StationBypass bypass_{agent_.context, *agent_.link,   agent_.peers, agent_.ledger,
                        agent_.claims,  agent_.auditor, schedule_};
  DownlinkSelector downlink_{agent_.context, agent_.peers, agent_.router, agent_.ledger,
                             agent_.flows,   schedule_,    bypass_};
  ClaimRevoker revoker_{agent_.context, agent_.peers, agent_.ledger, agent_.claims, bypass_};
  OfferReceiver offers_{agent_.context, agent_.peers, agent_.router, agent_.ledger,
                        catalog_,       statuses_,    inbox_};
  StandbyPruner standby_pruner_;
  PullReserver pull_reserver_{agent_.context.loop, agent_.ledger,  statuses_, schedule_, inbox_,
                              inbox_space_,        standby_pruner_};
  NeighborCache neighbors_;
  PullPlanner pull_planner_{agent_.context, *agent_.link,       agent_.peers,   agent_.router, agent_.ledger,
                            statuses_,      inbox_.get_queue(), pull_reserver_, inbox_space_,  neighbors_};
  ShardLister shard_lister_{agent_.context, agent_.peers, agent_.router};
  DeferredPulls deferred_pulls_{agent_.context, agent_.ledger, catalog_, statuses_,
                                schedule_,      registry_,     inbox_,   shard_lister_};
  PassBidder pass_bidder_{agent_, downlink_, pull_planner_, shard_lister_};
  OutcomeWitness outcome_witness_;
  RefusalReporter refusals_;
  GroundObstacles ground_obstacles_{agent_.context, agent_.peers, [this] { statuses_.schedule_updates(); }};
  NoticeSequencer notices_{agent_.ledger, agent_.auditor, statuses_,
                           std::bind_front(&OrbitalRole::apply_final_notice, this)};
  GroundReporter reporter_;
  std::map<TransferId, Reason> push_failures_;           // As the gateway last reported them.
  EntryTable<Reason> push_wait_reasons_{agent_.ledger};  // Likewise.
  std::optional<WallTime> last_signal_time_;
};

}  // namespace obt
