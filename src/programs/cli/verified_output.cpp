#include "programs/cli/verified_output.h"

#include "base/platform/source_file.h"
#include "programs/cli/standard_output.h"

namespace obt {
namespace {

constexpr std::size_t kOutputBlockBytes = kMebibyte;
constexpr std::size_t kMaximumRetainedBlockCount = 32;

void read_blocks(const std::function<void(const ByteSink&)>& read_content, const ByteSink& block_sink) {
  Bytes block;
  read_content([&](ByteView bytes) {
    while (!bytes.empty()) {
      const ByteView part = bytes.first(std::min(bytes.size(), kOutputBlockBytes - block.size()));
      bytes = bytes.subspan(part.size());
      block.insert(block.end(), part.begin(), part.end());
      if (block.size() < kOutputBlockBytes) continue;
      block_sink(block);
      block.clear();
    }
  });
  if (!block.empty()) block_sink(block);
}

}  // namespace

void write_verified_output(const std::function<void(const ByteSink&)>& read_content) {
  Bytes first_bytes;
  std::vector<std::uint64_t> block_crcs;
  read_blocks(read_content, [&](ByteView block) {
    block_crcs.push_back(compute_crc64(block, 0));
    if (block_crcs.size() <= kMaximumRetainedBlockCount)
      first_bytes.insert(first_bytes.end(), block.begin(), block.end());
  });
  if (block_crcs.size() <= kMaximumRetainedBlockCount) return write_standard_output(first_bytes);
  std::size_t index = 0;
  read_blocks(read_content, [&](ByteView block) {
    if (index == block_crcs.size() || compute_crc64(block, 0) != block_crcs[index]) {
      throw Error(ErrorCode::kMalformedData,
                  "the content is corrupt after offset {}: it has changed since its verification",
                  index * kOutputBlockBytes);
    }
    ++index;
    write_standard_output(block);
  });
}

}  // namespace obt
