// A gateway's answers to the plan requests of stations and other gateways.
#pragma once

#include <deque>

#include "custody/ledger/custody_agent.h"
#include "roles/common/plan_document.h"

namespace obt {

class PlanServer {
 public:
  explicit PlanServer(CustodyAgent& agent) : agent_(agent) {}

  // A station that requests its own part also gets a reserve: those of the orbital nodes that it meets next.
  void handle_request(NodeId peer, const PlanRequest& request);

 private:
  // The gateways usually have the same previous plan, and then share one reply.
  struct GatewayReply {
    std::uint64_t version = 0;
    Bytes encoded_summary;
    Buffer document;
  };

  void start_next_reply();
  void reply_to_gateway(NodeId gateway, const PlanSummary& summary);
  void reply_to_station(NodeId station, PlanRequest request);
  void submit_reply_job(std::function<void()> encode_reply, std::function<void(bool has_reply)> finish_reply);

  CustodyAgent& agent_;
  const NodeContext& context_ = agent_.context;
  // At most two of each peer: one for its own part, and one that it forwards.
  std::deque<std::pair<NodeId, PlanRequest>> waiting_requests_;
  int running_reply_count_ = 0;
  GatewayReply gateway_reply_;
  bool is_encoding_gateway_reply_ = false;
  Timer reply_expiry_timer_{context_.loop, [this] { gateway_reply_ = {}; }};
};

// Sends nothing unless the contact is open.
void send_plan_document(CustodyAgent& agent, NodeId peer, const Buffer& document);

}  // namespace obt
