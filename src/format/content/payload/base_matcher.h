// Finds the earlier values of unnamed floats in the base, by their signs. Offsets do not suffice: Orbax
// writes its tensors in a different order each time, with nothing between them.
#pragma once

#include <deque>

#include "format/content/floats/float_array.h"
#include "format/content/payload/block_index.h"

namespace obt {

std::vector<Anchor> compute_anchors(FloatArray elements, std::uint64_t file_offset);

struct BaseMatch {
  std::size_t element_count = 0;
  std::optional<std::uint64_t> base_offset;  // Absent if the base lacks these elements.
};

class BaseMatcher {
 public:
  explicit BaseMatcher(const EncodingBase& base);  // `base` must outlive it.

  // Describes a prefix of `elements`. Both have at least kElementsPerWord.
  BaseMatch match_prefix(std::uint64_t file_offset, FloatArray elements);
  bool read_range(std::uint64_t offset, MutableByteView bytes);  // Returns false unless the range is intact.

 private:
  struct LocatedAnchor {
    std::uint64_t base_offset = 0;
    const Anchor* anchor = nullptr;
  };
  struct AnchorHit {
    std::size_t element_index = 0;
    std::uint64_t base_offset = 0;  // Of the first of the elements, modulo 2^64.
  };

  std::optional<AnchorHit> find_anchor_hit(FloatArray elements, std::size_t& next_index) const;
  int score_word(FloatArray elements, std::uint64_t base_offset, std::size_t word_index);
  std::size_t count_matching_words(FloatArray elements, std::uint64_t base_offset,
                                   std::size_t first_word_index, std::ptrdiff_t step);
  std::size_t count_matching_elements(FloatArray elements, std::uint64_t base_offset);
  Buffer read_block(const IndexedBlock& entry);

  const EncodingBase& base_;
  std::vector<LocatedAnchor> anchors_;
  // A hash table of indexes into anchors_, by each 16-bit field of the signs.
  std::vector<std::uint32_t> bucket_starts_;
  std::vector<std::uint32_t> bucket_entries_;
  std::uint64_t shift_ = 0;  // The last match's base offset minus its file offset, modulo 2^64.
  std::deque<std::pair<const IndexedBlock*, Buffer>> cached_blocks_;  // The newest first.
  std::size_t cached_bytes_ = 0;
};

}  // namespace obt
