// The blocks of a zstd frame (RFC 8878). The writer here takes the code tables from the run, so its bytes do
// not depend on the version of any library.
#pragma once

#include "format/content/lz77/lz_parser.h"

namespace obt {

// window_bytes is at most kMaximumLzWindowBytes.
std::unique_ptr<LzParser> create_zstd_parser(std::uint32_t window_bytes);
Bytes write_zstd_run(const LzRun& run);

}  // namespace obt
