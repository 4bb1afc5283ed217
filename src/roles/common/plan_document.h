// A contact plan in the forms that a node stores and sends. A large plan takes a second to convert, so a
// running node calls these functions on a worker thread.
#pragma once

#include "base/security/key_ring.h"
#include "format/plan/contact_plan.h"

namespace obt {

// One gateway's signatures of a plan. Each covers the version, an orbital node's id and all of its contacts,
// so a station can pass on one node's part, and can change nothing in it.
struct PlanSignatures {
  NodeId signer = kNoNode;
  std::uint64_t version = 0;
  std::map<NodeId, Signature> by_orbital_node;

  std::uint64_t compute_id() const;  // Never 0.

  OBT_FIELDS(signer, version, by_orbital_node)
};

struct PlanDocument {
  Bytes encoded_plan;  // Empty if the recipient, a station, has the plan and lacks only the signatures.
  std::vector<PlanSignatures> signatures;

  OBT_FIELDS(kRetiredField<Bytes>, encoded_plan, signatures)
};

struct PreparedPlan {
  SharedPlan plan;
  Bytes encoded_plan;
};

PreparedPlan prepare_plan(ContactPlan plan);

// Returns the signatures, without encoded_plan.
PlanDocument sign_plan(const ContactPlan& plan, std::span<const NodeId> orbital_nodes, NodeId signer,
                       const KeyRing& keys);
// The part of `plan` and of the signatures in `document` that concerns orbital_node.
PlanDocument select_orbital_document(const ContactPlan& plan, const PlanDocument& document,
                                     NodeId orbital_node);
// Whether `signatures` vouches that `plan` is exactly the part of orbital_node.
bool verify_orbital_plan(const ContactPlan& plan, NodeId orbital_node, const PlanSignatures& signatures,
                         const KeyRing& keys);

}  // namespace obt
