#include "roles/common/plan_document.h"

#include <boost/endian/conversion.hpp>

#include "base/wire/tagged_encoding.h"
#include "format/manifest/hash_chain.h"
#include "format/plan/plan_limits.h"
#include "transport/link/link_layer.h"

namespace obt {
namespace {

// The rest holds the signatures, of about 72 bytes for each orbital node.
static_assert(kMaximumEncodedPlanBytes + 8 * kMebibyte <= kMaximumBundleBytes);

std::string format_signed_message(const ContactPlan& part, NodeId orbital_node) {
  return fmt::format("obt plan contacts {} {} {}", part.get_version(), orbital_node,
                     format_hex(compute_sha256(encode_value(part.get_contacts()))));
}

}  // namespace

std::uint64_t PlanSignatures::compute_id() const {
  return boost::endian::load_big_u64(compute_sha256(encode_tagged(*this)).data()) | 1;
}

PreparedPlan prepare_plan(ContactPlan plan) {
  Bytes encoded_plan = encode_plan(plan);
  return {std::make_shared<ContactPlan>(std::move(plan)), std::move(encoded_plan)};
}

PlanDocument sign_plan(const ContactPlan& plan, std::span<const NodeId> orbital_nodes, NodeId signer,
                       const KeyRing& keys) {
  PlanSignatures signatures{signer, plan.get_version()};
  for (const NodeId node : orbital_nodes) {
    signatures.by_orbital_node[node] =
        keys.sign_message(as_bytes(format_signed_message(plan.select_contacts(node), node)));
  }
  return {.signatures = {std::move(signatures)}};
}

PlanDocument select_orbital_document(const ContactPlan& plan, const PlanDocument& document,
                                     NodeId orbital_node) {
  PlanDocument part{encode_plan(plan.select_contacts(orbital_node))};
  for (const PlanSignatures& signatures : document.signatures) {
    if (const auto entry = signatures.by_orbital_node.find(orbital_node);
        entry != signatures.by_orbital_node.end())
      part.signatures.push_back({signatures.signer, signatures.version, {*entry}});
  }
  return part;
}

bool verify_orbital_plan(const ContactPlan& plan, NodeId orbital_node, const PlanSignatures& signatures,
                         const KeyRing& keys) {
  const auto entry = signatures.by_orbital_node.find(orbital_node);
  return signatures.version == plan.get_version() && entry != signatures.by_orbital_node.end() &&
         keys.verify_signature(signatures.signer, as_bytes(format_signed_message(plan, orbital_node)),
                               entry->second);
}

}  // namespace obt
