// Codes the matches of a run as corrections to the predictions of a MatchFinder, given the run's text.
#pragma once

#include <optional>

#include "format/content/lz77/lz_run.h"

namespace obt {

struct CodedMatches {
  std::uint32_t preset = 0;
  Bytes corrections;

  OBT_FIELDS(preset, corrections)
};

std::uint32_t count_presets(LzFormat format);
// It codes only the blocks that begin within sample_bytes. Returns nullopt if the search takes too long.
std::optional<CodedMatches> encode_matches(const LzRun& run, std::uint32_t preset,
                                           std::size_t sample_bytes = SIZE_MAX);
// Any input is safe, and takes time in proportion to the text and the number of blocks. Throws
// kMalformedData.
std::vector<LzMatch> decode_matches(const LzLayout& layout, ByteView text, const CodedMatches& coded);

}  // namespace obt
