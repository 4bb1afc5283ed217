// Assembles the custody components of one node and connects them to its link layer.
#pragma once

#include "custody/ledger/bundle_receiver.h"
#include "custody/ledger/claim_auditor.h"
#include "custody/ledger/claim_tracker.h"
#include "custody/ledger/custody_policy.h"
#include "custody/ledger/flow_table.h"
#include "custody/ledger/storage_budget.h"
#include "custody/messaging/relay_statistics.h"

namespace obt {

// Exchanges identities with peers whose keys have changed.
class IntroductionHandler {
 public:
  virtual ~IntroductionHandler() = default;
  virtual void handle_unknown_key(NodeId peer) = 0;
  virtual void handle_introduction(ByteView introduction) = 0;
};

class CustodyAgent final : private LinkClient {
 public:
  explicit CustodyAgent(NodeContext node_context);

  OutboundFlow& get_flow(NodeId peer) { return flows.get_flow(peer); }
  MonotonicTime get_time() const { return context.loop.get_time(); }
  WallTime get_wall_time() const { return context.loop.get_wall_time(); }

  NodeContext context;
  const std::unique_ptr<LinkLayer> link = create_link_layer(context, *this);
  PeerTable peers{context};
  MessageRouter router{context, *link, peers};
  Ledger ledger{context};
  StorageBudget storage{context, ledger};
  SignalSender signals{context, *link, peers, router, ledger};
  BundleReceiver receiver{context, *link, router, ledger, signals};
  ClaimTracker claims{context, peers, ledger};
  ClaimAuditor auditor{context, peers, router, ledger, claims};
  FlowTable flows{context, *link, router, ledger};
  RelayStatistics relays;
  IntroductionHandler* introductions = nullptr;
  NeighborClient* neighbor_client = nullptr;  // An orbital node's role sets it.

 private:
  void handle_contact_state(NodeId peer, ContactState state) override;
  std::optional<OutboundBundle> take_bundle(NodeId peer) override {
    return flows.get_flow(peer).take_bundle();
  }
  std::weak_ordering compare_next_rank(NodeId peer) override {
    return flows.get_flow(peer).compare_next_rank();
  }
  void handle_bundle_outcome(NodeId peer, std::uint64_t token, BundleOutcome outcome) override {
    flows.get_flow(peer).handle_outcome(token, outcome);
  }
  void handle_partial_delivery(NodeId peer, std::uint64_t token, const IntervalSet& ranges) override {
    flows.get_flow(peer).handle_partial_delivery(token, ranges);
  }
  void handle_blind_loss(NodeId peer, std::uint64_t end_token) override {
    flows.get_flow(peer).handle_blind_loss(end_token);
  }
  void handle_bundle(NodeId peer, const Buffer& bundle) override { receiver.handle_bundle(peer, bundle); }
  void handle_partial_bundle(NodeId peer, const PartialBundle& bundle) override {
    receiver.handle_partial_bundle(peer, bundle);
  }
  void handle_control_message(NodeId peer, ByteView message) override;
  void handle_beacon_payload(NodeId peer, ByteView payload) override;
  void handle_mismatch(NodeId peer, const std::optional<PeerMismatch>& mismatch) override {
    context.link_obstacles.set_mismatch(peer, mismatch);
  }
  NeighborClient* get_neighbor_client() override { return neighbor_client; }
  void handle_unknown_key(NodeId peer) override {
    if (introductions != nullptr) introductions->handle_unknown_key(peer);
  }
  void handle_introduction(ByteView introduction) override {
    if (introductions != nullptr) introductions->handle_introduction(introduction);
  }
  void handle_pass_grants(const PassGrants& grants) override {
    context.link_obstacles.set_pass_grants(grants);
  }
  void handle_relay_report(const RelayReport& report) override { relays.add_report(report); }
  bool has_transfers() const override { return !ledger.get_entries().empty(); }
};

}  // namespace obt
