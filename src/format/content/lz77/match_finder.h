// Models of the match searches of common writers. A model follows the matches that the writer has really
// chosen, so a wrong prediction costs one correction. Every prediction is part of the payload format.
#pragma once

#include <bit>
#include <optional>

#include "format/content/floats/bit_stream.h"
#include "format/content/lz77/lz_run.h"

namespace obt {

struct FinderBlock {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;
  bool starts_job = false;  // A thread of zstd has begun here, with new tables.
  std::uint32_t variant = 0;
};

class MatchFinder {
 public:
  explicit MatchFinder(ByteView text) : text_(text) {}
  virtual ~MatchFinder() = default;

  // A writer can use another variant of its search for each block. Only such a finder has copies.
  virtual std::uint32_t count_variants() const { return 1; }
  virtual std::unique_ptr<MatchFinder> copy_finder() const { return nullptr; }
  virtual void begin_block(const FinderBlock& block) { block_ = block; }
  // Predicts the block's next match, given that the last one ended at `anchor`. It tries no position from
  // `limit` on. One of the next two calls follows, unless the block has no further match, as predicted.
  virtual std::optional<LzMatch> find_match(std::uint32_t anchor, std::uint32_t limit) = 0;
  virtual void accept_prediction(std::uint32_t anchor, const LzMatch& match) = 0;
  virtual void undo_search() = 0;
  // A match of length 0 stands for the end of the block.
  virtual void accept_correction(std::uint32_t anchor, const LzMatch& match) = 0;
  // Distances that the writer may have chosen for a match at `position`, the most probable last.
  virtual std::vector<std::uint32_t> list_distances(std::uint32_t /*position*/) { return {}; }

  // The length of the longest match within the block. Requires distance <= position <= the block's end.
  virtual std::uint32_t measure_match(std::uint32_t position, std::uint32_t distance) const {
    return count_equal_bytes(position, distance, block_.end - position);
  }

 protected:
  template <typename Word>
  Word load_word(std::uint32_t position) const {
    Word word;
    std::memcpy(&word, &text_[position], sizeof word);
    return word;
  }

  std::uint32_t count_equal_bytes(std::uint32_t position, std::uint32_t distance, std::uint32_t limit) const {
    std::uint32_t count = 0;
    for (; count + sizeof(std::uint64_t) <= limit; count += sizeof(std::uint64_t)) {
      const std::uint64_t difference =
          load_word<std::uint64_t>(position + count) ^ load_word<std::uint64_t>(position + count - distance);
      if (difference != 0) return count + std::countr_zero(difference) / 8;
    }
    while (count < limit && text_[position + count] == text_[position + count - distance]) ++count;
    return count;
  }

  const ByteView text_;
  FinderBlock block_;
};

// A hash table of positions whose last changes can be undone.
class PositionTable {
 public:
  explicit PositionTable(bool can_undo) : can_undo_(can_undo) {}

  void reset_entries(int index_bits, std::uint32_t position) {
    entries_.assign(std::size_t{1} << index_bits, position);
    changes_.clear();
  }
  std::uint32_t get_entry(std::size_t index) const { return entries_[index]; }
  std::uint32_t exchange_entry(std::size_t index, std::uint32_t position) {
    const std::uint32_t previous = std::exchange(entries_[index], position);
    if (can_undo_) record_change(index, previous);
    return previous;
  }
  void set_entry(std::size_t index, std::uint32_t position) { entries_[index] = position; }  // Not undone.
  void keep_changes() { changes_.clear(); }
  void undo_changes() {
    for (; !changes_.empty(); changes_.pop_back()) entries_[changes_.back().first] = changes_.back().second;
  }

 private:
  [[gnu::noinline]] void record_change(std::uint32_t index, std::uint32_t previous) {
    changes_.emplace_back(index, previous);
  }

  bool can_undo_;
  std::vector<std::uint32_t> entries_;
  std::vector<std::pair<std::uint32_t, std::uint32_t>> changes_;
};

// A preset stands for a writer and its level. The functions require preset < the format's count. Only the
// encoder needs can_undo, for undo_search().
inline constexpr std::uint32_t kSnappyPresetCount = 5;
inline constexpr std::uint32_t kDeflatePresetCount = 20;
inline constexpr std::uint32_t kZstdPresetCount = 4;
std::unique_ptr<MatchFinder> create_snappy_finder(ByteView text, std::uint32_t preset, bool can_undo);
// Its searches throw kMalformedData once they have taken too many steps for the size of the text.
std::unique_ptr<MatchFinder> create_deflate_finder(ByteView text, std::uint32_t preset);
std::unique_ptr<MatchFinder> create_zstd_finder(ByteView text, std::uint32_t preset,
                                                std::uint32_t window_bytes, bool can_undo);

// A thread of zstd indexes this much of the text before its job.
constexpr std::uint32_t compute_job_overlap_bytes(std::uint32_t window_bytes) { return window_bytes / 8; }

}  // namespace obt
