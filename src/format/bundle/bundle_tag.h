// Authentication of a whole bundle under a pair key, for links that do not authenticate their datagrams.
#pragma once

#include "base/security/key_ring.h"
#include "format/bundle/bundle.h"

namespace obt {

// Adds an extension block with the tag of `bundle`, for the bundle's destination node.
EncodedBundle add_bundle_tag(const EncodedBundle& bundle, const KeyRing& keys);
// Returns the bundle as it was before add_bundle_tag(), or nullopt unless `source` created and tagged it.
// Throws kMalformedData.
std::optional<Buffer> remove_bundle_tag(const Buffer& tagged_bundle, NodeId source, const KeyRing& keys);

}  // namespace obt
