// Raw snappy data after its length prefix. A block is one of the 64 KiB fragments that writers compress
// independently.
#pragma once

#include "format/content/lz77/lz_parser.h"

namespace obt {

inline constexpr std::uint32_t kSnappyFragmentBytes = 64 * kKibibyte;

std::unique_ptr<LzParser> create_snappy_parser(std::uint64_t text_bytes);
Bytes write_snappy_run(const LzRun& run);

}  // namespace obt
