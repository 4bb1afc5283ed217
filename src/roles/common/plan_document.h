// A contact plan in the forms that nodes exchange. A large plan takes a second to convert, so a running node
// calls these functions on a worker thread.
#pragma once

#include "base/security/key_ring.h"
#include "custody/messaging/messages.h"
#include "format/plan/plan_delta.h"

namespace obt {

inline constexpr std::size_t kMaximumRequestedPartCount = 128;

// Asks for the current parts of the plan of some nodes. A gateway's part is the whole plan.
struct PlanRequest {
  static constexpr MessageType kType = MessageType::kPlanRequest;
  std::map<NodeId, PlanSummary> summaries;  // Of the parts that the sender has.

  OBT_FIELDS(summaries)
};

// A gateway's signatures of an orbital node's part, so a station can pass it on, and can change nothing in
// it.
struct PartSignatures {
  NodeId signer = kNoNode;
  Signature whole_part{};
  Signature contacts{};  // As in PlanSignatures.

  OBT_FIELDS(signer, whole_part, contacts)
};

struct PlanPart {
  PlanDelta delta;
  std::optional<PartSignatures> signatures;  // Of an orbital node's part.

  OBT_FIELDS(delta, signatures)
};

// One gateway's signatures. Each covers the version, an orbital node's id and all of its contacts.
struct PlanSignatures {
  NodeId signer = kNoNode;
  std::uint64_t version = 0;
  std::map<NodeId, Signature> by_orbital_node;

  OBT_FIELDS(signer, version, by_orbital_node)
};

struct PlanDocument {
  // The form that needs no request, for a station's beacons. It has only contacts.
  Bytes encoded_plan;
  std::vector<PlanSignatures> signatures;
  std::map<NodeId, PlanPart>
      parts;  // The reply to a PlanRequest. The part of any gateway has the key kNoNode.

  OBT_FIELDS(kRetiredField<Bytes>, encoded_plan, signatures, parts)
};

PartSignatures sign_part(const ContactPlan& part, NodeId orbital_node, NodeId signer, const KeyRing& keys);
bool verify_part(const ContactPlan& part, NodeId orbital_node, const PartSignatures& signatures,
                 const KeyRing& keys);

PlanDocument create_contacts_document(const ContactPlan& part, NodeId orbital_node,
                                      const PartSignatures& signatures);
// Whether `signatures` vouches that `plan` has exactly the contacts of orbital_node.
bool verify_contacts(const ContactPlan& plan, NodeId orbital_node, const PlanSignatures& signatures,
                     const KeyRing& keys);

}  // namespace obt
