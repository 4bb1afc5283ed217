// The newest fleet document in the archive's store, from which a gateway learns of a change that no peer has
// told it. The gateways write it again after any loss. Both functions block, and throw Error.
#pragma once

#include "archive/object_store/object_store.h"
#include "base/security/fleet_document.h"

namespace obt {

// nullopt unless the store has an intact one whose version is above known_version. Its key may be foreign.
std::optional<FleetDocument> read_later_fleet_document(ObjectStore& store, std::uint64_t known_version);
// Returns the stored document if it is a later one with the same key as `document`, which may be empty.
// Otherwise `document` replaces it.
std::optional<FleetDocument> synchronize_fleet_document(ObjectStore& store, const FleetDocument& document);

}  // namespace obt
