// Reads only the size from a tar header, for callers that cannot let libarchive consume their stream.
#pragma once

#include <optional>

#include "core/bytes.h"

namespace obt {

inline constexpr std::size_t kTarBlockBytes = 512;

// `header` has kTarBlockBytes. Returns nullopt if it is no tar header.
std::optional<std::uint64_t> parse_tar_member_size(ByteView header);

}  // namespace obt
