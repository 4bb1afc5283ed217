// A station's service for orbital nodes. It passes their plan requests to a gateway, and answers from its
// reserve if no gateway does.
#pragma once

#include "roles/common/plan_broadcast.h"
#include "roles/common/plan_document.h"

namespace obt {

struct ReservedPart {
  Bytes encoded_part;
  PartSignatures signatures;

  OBT_FIELDS(encoded_part, signatures)
};

using PlanReserve = std::map<NodeId, ReservedPart>;  // By orbital node.
using SharedPlanReserve = std::shared_ptr<const PlanReserve>;

// Call both on a worker thread. The second returns the parts of a gateway's reply to the first.
PlanRequest summarize_reserve(const PlanReserve& reserve);
SharedPlanReserve update_reserve(const PlanReserve& reserve, const PlanDocument& reply);

class PlanProxy {
 public:
  explicit PlanProxy(CustodyAgent& agent);

  const SharedPlanReserve& get_reserve() const { return reserve_; }
  void set_reserve(SharedPlanReserve reserve);

  void handle_request(NodeId orbital_node, const PlanRequest& request);
  void forward_parts(const PlanDocument& reply);
  void update_broadcasts() { broadcaster_.update_broadcasts(); }  // After the configuration has changed.

 private:
  void fetch_part(NodeId orbital_node, const PlanSummary& summary);
  void send_next_request();
  void answer_from_reserve(NodeId orbital_node, const PlanSummary& summary);
  void deliver_part(NodeId orbital_node, const PlanPart& part);

  CustodyAgent& agent_;
  const NodeContext& context_ = agent_.context;
  SharedPlanReserve reserve_;
  std::map<NodeId, PlanSummary> waiting_summaries_;
  PlanRequest forwarded_request_;  // Not yet answered. A gateway's later reply would replace an unsent one.
  std::size_t request_count_ = 0;
  std::map<NodeId, std::set<NodeId>> requesting_neighbors_;  // By the node whose part they will broadcast.
  PlanBroadcaster broadcaster_;
  Timer reply_timer_{context_.loop, [this] { send_next_request(); }};
};

}  // namespace obt
