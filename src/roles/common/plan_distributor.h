// Keeps this node's part of the plan current, and serves those of other nodes. A node requests its part from
// a peer whose status has a newer version, and receives only the rows that it lacks.
#pragma once

#include "custody/ledger/bundle_receiver.h"
#include "roles/common/plan_broadcast.h"
#include "roles/common/plan_keeper.h"
#include "roles/common/plan_proxy.h"
#include "roles/common/plan_server.h"

namespace obt {

class PlanDistributor {
 public:
  PlanDistributor(CustodyAgent& agent, PlanKeeper& keeper);

  void adopt_plan(const PreparedPlan& prepared);  // Ignores a plan that is not newer than context.plan.
  void handle_cluster_change();                   // Also of the keys.
  bool is_preparing_plan() const { return is_preparing_plan_; }  // A gateway, from another gateway's reply.

 private:
  void handle_contact_state(NodeId peer, ContactState state);
  void handle_status(NodeId peer, const PeerStatus& status);
  void handle_request(const MessageOrigin& origin, const PlanRequest& request);
  void handle_chunk(const MessageOrigin& origin, const PlanChunk& chunk);
  bool can_update_plan(NodeId peer) const;
  void schedule_request(Duration delay);
  void send_request();
  void request_neighbor_part(NodeId neighbor);
  void broadcast_neighbor_part(const std::shared_ptr<const PlanDocument>& document, const Buffer& buffer);
  void receive_document(NodeId peer, ByteView bytes);
  void accept_ground_part(const std::shared_ptr<const PlanDocument>& document);
  void accept_orbital_part(NodeId station, const std::shared_ptr<const PlanDocument>& document);
  void reject_plan(NodeId station, std::uint64_t version);
  void install_plan(const PreparedPlan& prepared);
  void announce_version();

  CustodyAgent& agent_;
  NodeContext& context_ = agent_.context;
  PlanKeeper& keeper_;
  std::optional<PlanServer> server_;                     // On a gateway.
  std::optional<PlanProxy> proxy_;                       // On a station.
  std::optional<PlanAssembler> assembler_;               // On an orbital node.
  std::optional<PlanBroadcaster> neighbor_broadcaster_;  // On one with crosslinks.
  // A part also depends on the gateway's keys and crosslink file, so an equal version is requested once more.
  bool needs_refresh_ = false;
  bool is_preparing_plan_ = false;
  bool has_verified_plan_ = false;  // In this process.
  std::size_t request_count_ = 0;
  NodeId requested_peer_ = kNoNode;
  Duration retry_interval_{};
  Timer request_timer_{context_.loop, [this] { send_request(); }};
  Timer rejection_timer_;
};

}  // namespace obt
