// Stores the newest contact plan and passes it to every peer that has an older one.
#pragma once

#include "custody/bundle_receiver.h"
#include "custody/flow_table.h"
#include "transfer/plan_document.h"

namespace obt {

class PlanDistributor {
 public:
  PlanDistributor(NodeContext& context, PeerTable& peers, MessageRouter& router, SignalSender& signals,
                  BundleReceiver& receiver, FlowTable& flows);

  void adopt_plan(const PreparedPlan& prepared);  // Ignores a plan that is not newer than context.plan.
  // This node's own contacts. Of a long plan it has only the next ones, so the loop can index it.
  const SharedPlan& get_local_plan() const { return local_plan_; }

  ObserverList<> change_observers;  // Of context.plan or the local plan.

 private:
  void receive_plan(NodeId peer, ByteView document);
  bool has_valid_signature(const PreparedPlan& prepared) const;
  void update_local_plan();
  void offer_plan(NodeId peer, const PeerStatus& status);
  void send_plan_to_orbit(NodeId peer);

  NodeContext& context_;
  PeerTable& peers_;
  MessageRouter& router_;
  SignalSender& signals_;
  FlowTable& flows_;
  VersionSignature signature_;
  Buffer document_;
  SharedPlan local_plan_;
  std::map<NodeId, std::uint64_t> sent_versions_;  // In the current contact.
  Timer local_plan_timer_{context_.loop, [this] { update_local_plan(); }};
};

}  // namespace obt
