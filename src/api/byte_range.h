// The Range header of RFC 9110, section 14.
#pragma once

#include <optional>

#include "core/interval_set.h"

namespace obt {

// Returns nullopt for a header that a server ignores: an empty or invalid one, or one with several ranges.
// The range is empty if it is unsatisfiable.
std::optional<Range> parse_range_header(std::string_view header, std::uint64_t size_bytes);

}  // namespace obt
