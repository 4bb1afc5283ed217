#include "format/content/unwrapping/base_selector.h"

#include "format/content/floats/bit_stream.h"

namespace obt {
namespace {

constexpr int kSampleIntervalBits = 13;
constexpr std::size_t kMinimumSampleGapBytes = 256;
constexpr std::size_t kMaximumSampleCount = 1 << 21;  // For 16 GiB of text.
// Skipping blocks loses them for the rest of the file, so a few moved documents must not cause it.
constexpr double kMinimumSkippingFraction = 0.25;
constexpr double kMinimumUsedFraction = 0.005;  // Less does not pay for a block's description.

// The content decides where the samples are, so an insertion moves none of the others.
std::vector<std::uint64_t> hash_text_samples(const ScannedBlock& block) {
  std::vector<std::uint64_t> hashes;
  for (const ScannedSegment& segment : block.segments) {
    const ByteView text = segment.get_text();
    for (std::size_t offset = 0; offset + kHashedTextBytes <= text.size(); ++offset) {
      const auto word = load_element<std::uint64_t>(text.subspan(offset), 0);
      if (word * 0x9e3779b97f4a7c15 >> (64 - kSampleIntervalBits) != 1) continue;
      hashes.push_back(hash_text(text.subspan(offset)));
      offset += kMinimumSampleGapBytes;
    }
  }
  std::ranges::sort(hashes);
  hashes.erase(std::unique(hashes.begin(), hashes.end()), hashes.end());
  return hashes;
}

}  // namespace

BaseSelector::BaseSelector(const std::function<ByteSource()>& open_base, std::size_t block_text_bytes)
    : block_text_bytes_(block_text_bytes), scanner_(open_base(), block_text_bytes) {
  StreamScanner scanner(open_base(), block_text_bytes);
  for (std::size_t index = 0; !scanner.is_at_end() && block_indices_.size() < kMaximumSampleCount; ++index) {
    for (const std::uint64_t hash : hash_text_samples(scanner.read_block()))
      block_indices_.emplace(hash, index);
  }
}

double BaseSelector::estimate_shared_fraction(ByteSource file) const {
  std::size_t sample_count = 0;
  std::size_t shared_count = 0;
  for (StreamScanner scanner(std::move(file), block_text_bytes_); !scanner.is_at_end();) {
    for (const std::uint64_t hash : hash_text_samples(scanner.read_block())) {
      ++sample_count;
      shared_count += block_indices_.count(hash);
    }
  }
  return static_cast<double>(shared_count) / std::max<std::size_t>(sample_count, 1);
}

BaseBlocks BaseSelector::select_blocks(const ScannedBlock& block) {
  const std::vector<std::uint64_t> hashes = hash_text_samples(block);
  std::map<std::size_t, std::size_t> counts;  // By index.
  for (const std::uint64_t hash : hashes) {
    if (block_indices_.contains(hash)) ++counts[block_indices_.at(hash)];
  }
  std::erase_if(counts, [&](const auto& item) {
    const auto [index, count] = item;
    return (index < next_index_ && !recent_blocks_.contains(index)) ||
           count <
               (index > next_index_ + 1 ? kMinimumSkippingFraction : kMinimumUsedFraction) * hashes.size();
  });
  while (counts.size() > kMaximumBaseBlockCount)
    counts.erase(std::ranges::min_element(counts, {}, [](const auto& item) { return item.second; }));

  BaseBlocks blocks;
  for (const auto& [index, count] : counts) {
    for (; next_index_ <= index && !scanner_.is_at_end(); ++next_index_) {
      const ScannedBlock base = scanner_.read_block();
      recent_blocks_[next_index_] = std::make_shared<BaseBlock>(base, scanner_.peek_next_byte());
      if (recent_blocks_.size() > kMaximumBaseBlockCount) recent_blocks_.erase(recent_blocks_.begin());
    }
    if (recent_blocks_.contains(index)) blocks.push_back(recent_blocks_.at(index));
  }
  return blocks;
}

}  // namespace obt
