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
  void forget_peer(NodeId peer) { last_offers_.erase(peer); }

  // A station of 0.4.0 requests nothing. It needs all contacts, and each gateway's signatures of them.
  void offer_whole_plan(NodeId station, const PeerStatus& status);
  void announce_signatures();  // Call it when the keys or the list of nodes have changed.

 private:
  // The plan's version, the key generation and the number of nodes.
  using SigningInputs = std::tuple<std::uint64_t, std::uint64_t, std::size_t>;
  struct WholePlan {
    SigningInputs inputs;
    std::uint64_t signature_id = 0;
    Buffer document;
    Buffer signatures_document;
  };
  // The gateways usually have the same previous plan, and then share one reply.
  struct GatewayReply {
    std::uint64_t version = 0;
    Bytes encoded_summary;
    Buffer document;
  };
  // WholePlan::signature_id, and the plan_version and plan_signature_id that the station had reported.
  using WholePlanOffer = std::tuple<std::uint64_t, std::uint64_t, std::optional<std::uint64_t>>;

  void start_next_reply();
  void reply_to_gateway(NodeId gateway, const PlanSummary& summary);
  void reply_to_station(NodeId station, PlanRequest request);
  void submit_reply_job(std::function<void()> encode_reply, std::function<void(bool has_reply)> finish_reply);
  bool update_whole_plan();  // Returns whether whole_plan_ is current.

  CustodyAgent& agent_;
  const NodeContext& context_ = agent_.context;
  // At most two of each peer: one for its own part, and one that it forwards.
  std::deque<std::pair<NodeId, PlanRequest>> waiting_requests_;
  int running_reply_count_ = 0;
  GatewayReply gateway_reply_;
  bool is_encoding_gateway_reply_ = false;
  Timer reply_expiry_timer_{context_.loop, [this] { gateway_reply_ = {}; }};
  WholePlan whole_plan_;
  bool is_signing_ = false;
  std::map<NodeId, WholePlanOffer> last_offers_;  // In the current contact.
};

// Sends nothing unless the contact is open.
void send_plan_document(CustodyAgent& agent, NodeId peer, const Buffer& document);

}  // namespace obt
