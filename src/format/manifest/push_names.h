// The rule for the names of a new push. Stored and received manifests are not subject to it.
#pragma once

#include <string_view>

namespace obt {

// Throws kInvalidArgument if MinIO rejects a key with this component, which is a valid stream or file name.
void validate_key_component(std::string_view name);

}  // namespace obt
