#include "format/content/lz77/lz_run.h"

#include "format/content/lz77/deflate_format.h"
#include "format/content/lz77/snappy_format.h"
#include "format/content/lz77/zstd_format.h"

namespace obt {

std::vector<LzBlockView> list_block_views(const LzRun& run) {
  std::vector<LzBlockView> views;
  std::span matches = run.matches;
  std::uint32_t end = 0;
  for (const LzBlock& block : run.layout.blocks) {
    const std::uint32_t begin = std::exchange(end, end + block.text_bytes);
    const std::size_t count =
        std::ranges::lower_bound(matches, end, {}, &LzMatch::position) - matches.begin();
    views.push_back({block.header, ByteView(run.text).first(end), begin, matches.first(count)});
    matches = matches.subspan(count);
  }
  return views;
}

Bytes write_run(const LzRun& run) {
  if (run.layout.format == LzFormat::kSnappy) return write_snappy_run(run);
  return run.layout.format == LzFormat::kDeflate ? write_deflate_run(run) : write_zstd_run(run);
}

}  // namespace obt
