// The names of streams, groups and shards to which a token, or what it has requested, is limited.
#pragma once

#include <algorithm>
#include <span>
#include <string>

namespace obt {

// No prefixes cover every name.
inline bool covers_name(std::span<const std::string> prefixes, std::string_view name) {
  return prefixes.empty() ||
         std::ranges::any_of(prefixes, [&](const std::string& prefix) { return name.starts_with(prefix); });
}

}  // namespace obt
