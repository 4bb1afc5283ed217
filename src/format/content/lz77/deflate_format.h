// Deflate data (RFC 1951). A byte in which one block ends and the next begins belongs to the later run, and
// the stream's last incomplete byte to none.
#pragma once

#include "format/content/lz77/lz_parser.h"

namespace obt {

inline constexpr std::uint32_t kDeflateWindowBytes = 32 * kKibibyte;
inline constexpr std::uint32_t kMaximumDeflateMatchBytes = 258;

std::unique_ptr<LzParser> create_deflate_parser();
Bytes write_deflate_run(const LzRun& run);

}  // namespace obt
