// A contact plan in the forms that a node stores and sends. A large plan takes a second to convert, so a
// running node calls these functions on a worker thread.
#pragma once

#include "plan/contact_plan.h"
#include "security/key_ring.h"

namespace obt {

// A gateway's signature of a plan's version. It keeps a station from giving an orbital node a version that
// would block every later plan.
struct VersionSignature {
  NodeId signer = kNoNode;
  Signature signature{};

  OBT_FIELDS(signer, signature)
};

struct PreparedPlan {
  SharedPlan plan;
  VersionSignature signature;
  Bytes encoded_plan;
  Buffer document;
};

VersionSignature sign_plan_version(std::uint64_t version, NodeId signer, const KeyRing& keys);
bool verify_plan_version(std::uint64_t version, const VersionSignature& signature, const KeyRing& keys);

PreparedPlan prepare_plan(ContactPlan plan, const VersionSignature& signature);
PreparedPlan decode_plan_document(const Buffer& document);  // Throws kMalformedData.

}  // namespace obt
