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

// Matches that another deflate stream has for the same text and window. Each that follows the last match
// replaces the search for it. They ascend.
struct MatchHints {
  std::span<const LzMatch> matches;
  std::uint32_t text_offset = 0;  // The position that they give to the run's first byte.
};

std::uint32_t count_presets(LzFormat format);
// It codes only the blocks that begin within sample_bytes. Returns nullopt if the search takes too long.
std::optional<CodedMatches> encode_matches(const LzRun& run, std::uint32_t preset,
                                           std::size_t sample_bytes = SIZE_MAX, const MatchHints& hints = {});
// Any input is safe, and takes time in proportion to the text and the number of blocks. Throws
// kMalformedData.
std::vector<LzMatch> decode_matches(const LzLayout& layout, ByteView text, const CodedMatches& coded,
                                    const MatchHints& hints = {});

}  // namespace obt
