#include "roles/common/plan_document.h"

#include "base/wire/tagged_encoding.h"
#include "format/manifest/hash_chain.h"
#include "format/plan/plan_encoding.h"

namespace obt {
namespace {

std::string format_contacts_message(const ContactPlan& part, NodeId orbital_node) {
  return fmt::format("obt plan contacts {} {} {}", part.get_version(), orbital_node,
                     format_hex(compute_sha256(encode_value(part.get_contacts()))));
}

std::string format_part_message(const ContactPlan& part, NodeId orbital_node) {
  return fmt::format("obt plan part {} {}", orbital_node, format_hex(compute_sha256(encode_plan(part))));
}

}  // namespace

PartSignatures sign_part(const ContactPlan& part, NodeId orbital_node, NodeId signer, const KeyRing& keys) {
  return {signer, keys.sign_message(as_bytes(format_part_message(part, orbital_node))),
          keys.sign_message(as_bytes(format_contacts_message(part, orbital_node)))};
}

bool verify_part(const ContactPlan& part, NodeId orbital_node, const PartSignatures& signatures,
                 const KeyRing& keys) {
  return keys.verify_signature(signatures.signer, as_bytes(format_part_message(part, orbital_node)),
                               signatures.whole_part);
}

PlanDocument create_contacts_document(const ContactPlan& part, NodeId orbital_node,
                                      const PartSignatures& signatures) {
  return {encode_plan(part.select_contacts(orbital_node)),
          {{signatures.signer, part.get_version(), {{orbital_node, signatures.contacts}}}}};
}

bool verify_contacts(const ContactPlan& plan, NodeId orbital_node, const PlanSignatures& signatures,
                     const KeyRing& keys) {
  const auto entry = signatures.by_orbital_node.find(orbital_node);
  return signatures.version == plan.get_version() && entry != signatures.by_orbital_node.end() &&
         keys.verify_signature(signatures.signer, as_bytes(format_contacts_message(plan, orbital_node)),
                               entry->second);
}

}  // namespace obt
