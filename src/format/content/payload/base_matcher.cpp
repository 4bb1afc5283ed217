#include "format/content/payload/base_matcher.h"

#include <limits>
#include <numeric>

namespace obt {
namespace {

constexpr std::size_t kAnchorElementCount = 2 * kElementsPerWord;
// The largest element of a base's cell is nearly always still the largest of this many around it.
constexpr std::size_t kQueryCellSize = 1024;
// Large files have large tensors, so fewer anchors suffice, which bounds the index.
constexpr std::size_t kDenseAnchorCellSize = 16384;
constexpr std::size_t kSparseAnchorCellSize = 131072;
constexpr std::uint64_t kDenselyAnchoredBytes = 1024 * kMebibyte;
constexpr int kMaximumAnchorDistance = 28;  // Random signs are this close once in 10^10 comparisons.
constexpr std::size_t kBucketCount = 1 << 16;
constexpr std::size_t kMinimumMatchElementCount = 1024;
constexpr std::size_t kMaximumCachedBytes = 3 * kMaximumBlockBytes;
constexpr std::size_t kMaximumCachedBlockCount = 64;

// Returns the index of the largest magnitude. Two passes are faster than one, because the first is
// vectorized.
template <typename Element>
std::size_t find_peak(ByteView elements, std::size_t begin, std::size_t end) {
  const auto get_magnitude = [&](std::size_t index) -> Element {
    return load_element<Element>(elements, index) & std::numeric_limits<Element>::max();
  };
  Element peak = get_magnitude(begin);
  for (std::size_t index = begin; index < end; ++index) peak = std::max(peak, get_magnitude(index));
  while (get_magnitude(begin) != peak) ++begin;
  return begin;
}

// Returns nullopt if the signs are nearly all equal, and so identify nothing.
std::optional<Anchor> create_anchor(FloatArray elements, std::size_t begin, std::size_t cell_size) {
  const std::size_t end = std::min(begin + cell_size, elements.size() - kAnchorElementCount);
  const std::size_t peak_index = elements.element_bytes == 2
                                     ? find_peak<std::int16_t>(elements.bytes, begin, end)
                                     : find_peak<std::int32_t>(elements.bytes, begin, end);
  const Anchor anchor{static_cast<std::uint32_t>(peak_index * elements.element_bytes),
                      elements.get_sign_word(peak_index),
                      elements.get_sign_word(peak_index + kElementsPerWord)};
  const std::size_t negative_count = std::popcount(anchor.first_signs) + std::popcount(anchor.last_signs);
  if (std::min(negative_count, kAnchorElementCount - negative_count) < kAnchorElementCount / 4)
    return std::nullopt;
  return anchor;
}

std::array<std::uint16_t, 8> list_buckets(const Anchor& anchor) {
  return std::bit_cast<std::array<std::uint16_t, 8>>(std::array{anchor.first_signs, anchor.last_signs});
}

}  // namespace

std::vector<Anchor> compute_anchors(FloatArray elements, std::uint64_t file_offset) {
  constexpr std::size_t kSearchedElementCount = 4 * kQueryCellSize;
  const std::size_t cell_size =
      std::clamp(elements.size() / 4, kQueryCellSize,
                 file_offset < kDenselyAnchoredBytes ? kDenseAnchorCellSize : kSparseAnchorCellSize);
  std::vector<Anchor> anchors;
  for (std::size_t begin = 0; begin + kAnchorElementCount <= elements.size(); begin += cell_size) {
    if (const auto anchor = create_anchor(elements, begin, std::min(cell_size, kSearchedElementCount)))
      anchors.push_back(*anchor);
  }
  return anchors;
}

BaseMatcher::BaseMatcher(const EncodingBase& base) : base_(base), bucket_starts_(kBucketCount + 1) {
  for (const IndexedBlock& entry : base.index) {
    for (const Anchor& anchor : entry.anchors) {
      anchors_.push_back({entry.offset + anchor.offset, &anchor});
      for (const std::uint16_t bucket : list_buckets(anchor)) ++bucket_starts_[bucket];
    }
  }
  std::partial_sum(bucket_starts_.begin(), bucket_starts_.end(), bucket_starts_.begin());
  bucket_entries_.resize(bucket_starts_.back());
  for (std::size_t index = 0; index < anchors_.size(); ++index) {
    for (const std::uint16_t bucket : list_buckets(*anchors_[index].anchor))
      bucket_entries_[--bucket_starts_[bucket]] = index;
  }
}

BaseMatch BaseMatcher::match_prefix(std::uint64_t file_offset, FloatArray elements) {
  const auto try_offset = [&](std::uint64_t base_offset) -> std::optional<BaseMatch> {
    const std::size_t count = count_matching_elements(elements, base_offset);
    if (count < std::min(elements.size(), kMinimumMatchElementCount)) return std::nullopt;
    shift_ = base_offset - file_offset;
    return BaseMatch{count, base_offset};
  };
  if (const std::optional<BaseMatch> match = try_offset(file_offset + shift_)) return *match;
  std::size_t next_index = 0;
  while (const std::optional<AnchorHit> hit = find_anchor_hit(elements, next_index)) {
    const std::size_t word_index = hit->element_index / kElementsPerWord;
    const std::size_t begin =
        kElementsPerWord *
        (word_index + 1 - count_matching_words(elements, hit->base_offset, word_index, -1));
    if (begin > 0) {  // Other tensors precede this one.
      if (begin > hit->element_index) continue;
      shift_ = hit->base_offset - file_offset;
      elements = elements.get_prefix(begin);
      next_index = 0;
    } else if (const std::optional<BaseMatch> match = try_offset(hit->base_offset)) {
      return *match;
    }
  }
  return {elements.size()};
}

// Searches from next_index, and advances it. Rows of one matrix can resemble each other, so the result is the
// closest anchor among those shortly after the first hit.
std::optional<BaseMatcher::AnchorHit> BaseMatcher::find_anchor_hit(FloatArray elements,
                                                                   std::size_t& next_index) const {
  std::optional<AnchorHit> hit;
  int best_distance = kMaximumAnchorDistance + 1;
  for (std::size_t end = anchors_.empty() ? 0 : elements.size(); next_index + kAnchorElementCount <= end;
       next_index += kQueryCellSize) {
    const std::optional<Anchor> query = create_anchor(elements, next_index, kQueryCellSize);
    if (!query) continue;
    for (const std::uint16_t bucket : list_buckets(*query)) {
      for (std::size_t index = bucket_starts_[bucket]; index < bucket_starts_[bucket + 1]; ++index) {
        const auto [base_offset, anchor] = anchors_[bucket_entries_[index]];
        const int distance = std::popcount(anchor->first_signs ^ query->first_signs) +
                             std::popcount(anchor->last_signs ^ query->last_signs);
        if (distance >= best_distance) continue;
        best_distance = distance;
        hit = {query->offset / elements.element_bytes, base_offset - query->offset};
        end = std::min(end, next_index + 3 * kDenseAnchorCellSize);
      }
    }
  }
  return hit;
}

// Positive if over two thirds of the signs agree.
int BaseMatcher::score_word(FloatArray elements, std::uint64_t base_offset, std::size_t word_index) {
  std::array<std::uint8_t, 4 * kElementsPerWord> buffer;
  const MutableByteView bytes = std::span(buffer).first(kElementsPerWord * elements.element_bytes);
  if (!read_range(base_offset + word_index * bytes.size(), bytes)) return INT16_MIN;
  const std::uint64_t changes = FloatArray{bytes, elements.element_bytes}.get_sign_word(0) ^
                                elements.get_sign_word(word_index * kElementsPerWord);
  return int{kElementsPerWord} - 3 * std::popcount(changes);
}

// Visits the words that are multiples of `step` from the first. Returns the count with the highest total
// score.
std::size_t BaseMatcher::count_matching_words(FloatArray elements, std::uint64_t base_offset,
                                              std::size_t first_word_index, std::ptrdiff_t step) {
  constexpr int kMaximumDrawdown = 200;  // About 6 unrelated words.
  std::size_t matching_count = 0;
  int drawdown = 0;
  for (std::size_t index = first_word_index, count = 1;
       index < elements.size() / kElementsPerWord && drawdown < kMaximumDrawdown; index += step, ++count) {
    drawdown = std::max(0, drawdown - score_word(elements, base_offset, index));
    if (drawdown == 0) matching_count = count;
  }
  return matching_count;
}

std::size_t BaseMatcher::count_matching_elements(FloatArray elements, std::uint64_t base_offset) {
  constexpr std::size_t kCoarseStep = 16;
  // The last coarse sample may have matched by chance.
  std::size_t word_count =
      (std::max<std::size_t>(count_matching_words(elements, base_offset, 0, kCoarseStep), 2) - 2) *
      kCoarseStep;
  word_count += count_matching_words(elements, base_offset, word_count, 1);
  return word_count == elements.size() / kElementsPerWord ? elements.size() : word_count * kElementsPerWord;
}

bool BaseMatcher::read_range(std::uint64_t offset, MutableByteView bytes) {
  while (!bytes.empty()) {
    const auto next = std::ranges::upper_bound(base_.index, offset, {}, &IndexedBlock::offset);
    if (next == base_.index.begin()) return false;
    const IndexedBlock& entry = *std::prev(next);
    const std::uint64_t distance = offset - entry.offset;
    const Buffer block = distance < entry.size_bytes ? read_block(entry) : Buffer();
    if (block.empty()) return false;
    const std::size_t count = std::min(bytes.size(), block.size() - distance);
    std::copy_n(block.data() + distance, count, bytes.data());
    bytes = bytes.subspan(count);
    offset += count;
  }
  return true;
}

Buffer BaseMatcher::read_block(const IndexedBlock& entry) {
  for (const auto& [cached_entry, block] : cached_blocks_) {
    if (cached_entry == &entry) return block;
  }
  if (entry.size_bytes > kMaximumBlockBytes) return {};
  while (cached_bytes_ > kMaximumCachedBytes || cached_blocks_.size() == kMaximumCachedBlockCount) {
    cached_bytes_ -= cached_blocks_.back().first->size_bytes;
    cached_blocks_.pop_back();
  }
  cached_bytes_ += entry.size_bytes;
  return cached_blocks_.emplace_front(&entry, read_if_intact(base_.read_range, entry)).second;
}

}  // namespace obt
