// What a standby's pull tells its node about the files that it replaces.
#pragma once

#include <cstdint>

namespace obt {

// A bit of PullRequest::kept_file_count. Without it, the pull restores the newest checkpoint that its source
// has, apart from deleted ones. With it, a restored archive may have lost newer ones, whose only copies may
// be in the inbox. Release 0.5.0 takes the bit for a part of the count, and deletes nothing for the pull.
inline constexpr std::uint32_t kMayBeOutdatedBit = std::uint32_t{1} << 31;

}  // namespace obt
