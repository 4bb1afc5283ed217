#include "roles/common/plan_document.h"

#include <boost/endian/conversion.hpp>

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

std::uint64_t PlanSignatures::compute_id() const {
  return boost::endian::load_big_u64(compute_sha256(encode_tagged(*this)).data()) | 1;
}

PartSignatures sign_part(const ContactPlan& part, NodeId orbital_node, NodeId signer, const KeyRing& keys) {
  return {signer, keys.sign_message(as_bytes(format_part_message(part, orbital_node))),
          keys.sign_message(as_bytes(format_contacts_message(part, orbital_node)))};
}

bool verify_part(const ContactPlan& part, NodeId orbital_node, const PartSignatures& signatures,
                 const KeyRing& keys) {
  return keys.verify_signature(signatures.signer, as_bytes(format_part_message(part, orbital_node)),
                               signatures.whole_part);
}

PlanSignatures sign_contacts(const ContactPlan& plan, std::span<const NodeId> orbital_nodes, NodeId signer,
                             const KeyRing& keys) {
  PlanSignatures signatures{signer, plan.get_version()};
  for (const NodeId node : orbital_nodes) {
    signatures.by_orbital_node[node] =
        keys.sign_message(as_bytes(format_contacts_message(plan.select_contacts(node), node)));
  }
  return signatures;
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
