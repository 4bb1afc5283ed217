// Stores the newest contact plan and passes it to every peer that has an older one. Each gateway keeps its
// own current signatures at every station, and an orbital node accepts a plan that any gateway has signed.
#pragma once

#include "custody/ledger/bundle_receiver.h"
#include "custody/ledger/flow_table.h"
#include "roles/common/plan_document.h"

namespace obt {

class PlanDistributor {
 public:
  // plan_file_error says why context.plan lacks rows of the cluster's plan file. It may be empty.
  PlanDistributor(NodeContext& context, PeerTable& peers, MessageRouter& router, SignalSender& signals,
                  BundleReceiver& receiver, FlowTable& flows, const std::string& plan_file_error);

  void adopt_plan(const PreparedPlan& prepared);  // Ignores a plan that is not newer than context.plan.
  void receive_document(NodeId peer, ByteView bytes);
  void handle_cluster_change();  // Also of the keys.
  // Stations only. Calls back with the node's part of the plan, unless that has changed meanwhile.
  void create_orbital_document(NodeId orbital_node, std::function<void(const Buffer&)> callback);
  std::uint64_t get_revision() const { return revision_; }  // Changes with the plan or its signatures.
  // This node's own contacts. Of a long plan it has only the next ones, so the loop can index it.
  const SharedPlan& get_local_plan() const { return local_plan_; }

  ObserverList<> change_observers;  // Of context.plan or the local plan.

 private:
  struct ReceivedPlan {
    PreparedPlan prepared;  // Its plan is null if the document has none.
    PlanDocument signed_fields;
  };
  // The plan's version, the key generation and the number of nodes.
  using SigningInputs = std::tuple<std::uint64_t, std::uint64_t, std::size_t>;
  // revision_, and the plan_version and plan_signature_id that the peer had reported.
  using Offer = std::tuple<std::uint64_t, std::uint64_t, std::optional<std::uint64_t>>;

  std::uint64_t get_version() const { return context_.plan->get_version(); }
  void accept_orbital_plan(NodeId peer, const Buffer& bytes, ReceivedPlan received);
  void accept_ground_plan(NodeId peer, const ReceivedPlan& received);
  void replace_plan(const PreparedPlan& prepared);
  void set_signatures(PlanDocument signed_fields);
  void update_signature_ids();
  bool update_own_signatures();  // Gateways only. Returns whether they are current.
  void announce_change();
  void update_local_plan();
  void offer_plan(NodeId peer, const PeerStatus& status);

  NodeContext& context_;
  PeerTable& peers_;
  MessageRouter& router_;
  SignalSender& signals_;
  FlowTable& flows_;
  SharedPlan local_plan_;
  PlanDocument signed_fields_;  // The signatures of context.plan, without encoded_plan.
  std::uint64_t revision_ = 0;
  std::map<NodeId, Offer> last_offers_;  // In the current contact.
  // Gateways only.
  Buffer document_;
  SigningInputs signed_inputs_;
  bool is_signing_ = false;
  // Orbital nodes only: the last rejected document and its sender, for a retry with new keys.
  std::optional<std::pair<NodeId, Buffer>> rejected_document_;
  Timer rejection_timer_;
  Timer local_plan_timer_{context_.loop, [this] { update_local_plan(); }};
};

}  // namespace obt
