// Reads only the size from a tar header, for callers that cannot let libarchive consume their stream.
#pragma once

#include <optional>

#include "base/core/bytes.h"
#include "base/core/interval_set.h"

namespace obt {

inline constexpr std::size_t kTarBlockBytes = 512;

// `header` has kTarBlockBytes. Returns nullopt if it is no tar header.
std::optional<std::uint64_t> parse_tar_member_size(ByteView header);

bool is_tar_extension_header(ByteView header);  // It has a long name or pax attributes of the next entry.

// Follows the headers of an archive. It ignores extended headers, so its results are hints.
class TarHeaderWalker {
 public:
  // After the last header, or in another format, this range lies beyond any file.
  Range get_header_range() const { return {header_offset_, header_offset_ + kTarBlockBytes}; }
  // Takes the bytes of that range. Returns the member's content if it is a regular file that is not
  // executable, and otherwise an empty range.
  Range parse_header(ByteView header);

 private:
  std::uint64_t header_offset_ = 0;
};

}  // namespace obt
