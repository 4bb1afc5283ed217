#include "transfer/plan_document.h"

#include "link/link_layer.h"
#include "plan/plan_limits.h"
#include "wire/tagged_encoding.h"

namespace obt {
namespace {

static_assert(kMaximumEncodedPlanBytes + kMebibyte <= kMaximumBundleBytes);

struct PlanDocument {
  VersionSignature signature;
  Bytes encoded_plan;

  OBT_FIELDS(signature, encoded_plan)
};

std::string format_signed_message(std::uint64_t version) {
  return fmt::format("obt plan version {}", version);
}

}  // namespace

VersionSignature sign_plan_version(std::uint64_t version, NodeId signer, const KeyRing& keys) {
  return {signer, keys.sign_message(as_bytes(format_signed_message(version)))};
}

bool verify_plan_version(std::uint64_t version, const VersionSignature& signature, const KeyRing& keys) {
  return keys.verify_signature(signature.signer, as_bytes(format_signed_message(version)),
                               signature.signature);
}

PreparedPlan prepare_plan(ContactPlan plan, const VersionSignature& signature) {
  PlanDocument fields{signature, encode_plan(plan)};
  Buffer document = Buffer::copy_from(encode_tagged(fields));
  return {std::make_shared<ContactPlan>(std::move(plan)), signature, std::move(fields.encoded_plan),
          std::move(document)};
}

PreparedPlan decode_plan_document(const Buffer& document) {
  auto fields = decode_tagged<PlanDocument>(document.get_view());
  SharedPlan plan = std::make_shared<ContactPlan>(decode_plan(fields.encoded_plan));
  return {std::move(plan), fields.signature, std::move(fields.encoded_plan), document};
}

}  // namespace obt
