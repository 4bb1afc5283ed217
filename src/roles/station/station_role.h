// A ground station: the custodian between orbit and the archive, in both directions.
#pragma once

#include <deque>

#include "archive/status/station_reporter.h"
#include "roles/common/push/base_references.h"
#include "roles/common/push/custody_scope.h"
#include "roles/node/node_role.h"
#include "roles/station/pull/shard_cache.h"
#include "roles/station/push/drain_reporter.h"
#include "roles/station/push/push_forwarder.h"
#include "roles/station/push/released_pushes.h"
#include "roles/station/push/return_detector.h"
#include "roles/station/push/signal_merger.h"

namespace obt {

class StationRole final : public NodeRole, private CustodyListener {
 public:
  explicit StationRole(const RoleServices& services);

  bool set_draining(bool is_draining);  // See Engine.
  bool is_draining() const { return forwarder_.is_draining(); }
  bool is_drain_pending() const { return drain_.is_drain_pending(); }
  std::uint64_t count_handover_bytes() const { return forwarder_.count_handover_bytes(); }
  std::vector<NodeSummary> list_summaries() const override;
  PassLoad get_pass_load(NodeId orbital_node) const override;
  void handle_plan_change(const ContactPlan& local_plan) override { scope_.handle_plan_change(local_plan); }

 private:
  void handle_entry_events(CustodyEntry& entry, const EntryEvents& events) override;
  void handle_entry_release(const CustodyEntry& entry) override;
  void handle_custody_signal(NodeId peer, const CustodySignal& signal) override;
  void handle_ownership_change() override;
  void apply_contact_change(NodeId peer, ContactState state);
  void apply_peer_status(NodeId peer, const PeerStatus& status);

  void handle_announced_epoch(NodeId, std::uint64_t epoch, bool) override {
    released_pushes_.remove_other_epochs(epoch);
  }
  bool defer_manifest(NodeId peer, const Manifest& manifest) override {
    return scope_.defer_manifest(peer, manifest);
  }
  bool admit_manifest(const Manifest& manifest) override;
  bool admit_fragment(NodeId peer, const PayloadDescriptor& descriptor, Range range) override;
  bool is_released(const TransferId& id) const override { return released_pushes_.contains_push(id); }
  std::uint64_t get_credit_bytes(NodeId peer) const override;
  void complete_status(NodeId peer, PeerStatus& status) const override;
  void complete_signal(NodeId recipient, CustodySignal& signal) const override;
  void complete_claim(const CustodyEntry& entry, NodeId recipient, Claim& claim) const override;
  IntervalSet select_evictable_ranges(const CustodyEntry& entry) const override;
  const Manifest* select_manifest(const CustodyEntry& entry, NodeId peer) const override;
  IntervalSet select_ranges(const CustodyEntry& entry, NodeId peer) const override;
  SendRank get_rank(const CustodyEntry& entry, NodeId peer) const override {
    return entry.direction == Direction::kPush ? forwarder_.get_rank(entry)
                                               : SendRank{demands_.get_rank(entry, peer)};
  }
  NodeId get_gateway(NodeId orbital_node) const { return agent_.peers.select_gateway(orbital_node); }

  std::uint64_t get_acceptable_bytes(NodeId peer, Direction direction) const;
  bool is_storage_below(double free_fraction) const;
  void release_empty_pushes(NodeId peer, const CustodySignal& signal);
  void handle_final_notice(const MessageOrigin& origin, const FinalNotice& notice);
  void describe_transfer(const CustodyEntry& entry, TransferStatus& status) const;
  void send_statuses();
  LinkLoad get_uplink_load(NodeId orbital_node) const;

  CustodyAgent& agent_;
  Catalog& catalog_;
  const StorageMonitor& storage_monitor_;
  CustodyScopeKeeper scope_;
  ReplyTable replies_{agent_.context, agent_.ledger, agent_.receiver};
  StatusPublisher statuses_{agent_.context, agent_.router,
                            agent_.ledger,  agent_.signals,
                            catalog_,       std::bind_front(&StationRole::describe_transfer, this)};
  GroundTopology topology_{agent_.context, *agent_.link, agent_.peers, agent_.ledger};
  Replicator replicator_{agent_.context, *agent_.link,  agent_.peers,
                         agent_.router,  agent_.ledger, agent_.flows};
  PushForwarder forwarder_{agent_.context,  agent_.peers, agent_.ledger, agent_.storage, agent_.signals,
                           agent_.receiver, agent_.flows, topology_,     replicator_};
  DrainReporter drain_{agent_.context, agent_.ledger, forwarder_, agent_.signals};
  ReturnDetector return_detector_{agent_};
  DemandTable demands_{agent_.context, agent_.peers, agent_.ledger, agent_.claims, agent_.flows, replies_};
  PayloadDeduplicator deduplicator_{agent_.context, agent_.ledger, agent_.storage, agent_.receiver};
  ShardCache shard_cache_{agent_.context, agent_.peers, agent_.router, agent_.ledger, agent_.storage,
                          agent_.signals, replies_,     demands_,      deduplicator_};
  BaseReferences base_references_{agent_.context, agent_.router, agent_.ledger};
  SignalMerger merger_{agent_.context, agent_.peers, agent_.router, agent_.signals, agent_.receiver};
  ReleasedPushes released_pushes_{agent_.context};
  Timer status_timer_{agent_.context.loop, [this] { send_statuses(); }};
  StationReporter reporter_;
};

}  // namespace obt
