// The Range header of RFC 9110, section 14, and its preconditions of section 13.1.
#pragma once

#include <optional>
#include <string>

#include "base/core/interval_set.h"

namespace obt {

struct RangeHeaders {
  std::string range;
  std::string if_range;
  std::string if_match;
};

// entity_tag includes its quotes. The comparison is the strong one, which a weak tag never satisfies.
bool satisfies_if_match(const RangeHeaders& headers, std::string_view entity_tag);

// Returns nullopt for a header that a server ignores: an empty or invalid one, or one with several ranges.
// The range is empty if it is unsatisfiable.
std::optional<Range> parse_range_header(std::string_view header, std::uint64_t size_bytes);

}  // namespace obt
