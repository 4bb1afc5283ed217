#include "format/content/lz77/deflate_format.h"
#include "format/content/lz77/match_finder.h"

namespace obt {
namespace {

// kLazy defers a match if the next position has a longer one. kMerging drops a match if its successor extends
// backward over it.
enum class DeflateStrategy { kGreedy, kLazy, kMerging };

struct DeflatePreset {
  DeflateStrategy strategy;
  std::uint32_t hashed_bytes;  // Also the length of the shortest match.
  int hash_bits;
  std::uint32_t good_length;  // After such a match, the lazy search takes a quarter of the steps.
  // kLazy defers only shorter matches. kGreedy and kMerging do not index the inside of longer ones.
  std::uint32_t lazy_length;
  std::uint32_t sufficient_length;
  std::uint32_t step_limit;
};

using enum DeflateStrategy;
constexpr std::array<DeflatePreset, kDeflatePresetCount> kDeflatePresets = {{
    // zlib, GNU gzip and pigz, at levels 6, 9, 1 to 5, 7 and 8
    {kLazy, 3, 15, 8, 16, 128, 128},
    {kLazy, 3, 15, 32, 258, 258, 4096},
    {kGreedy, 3, 15, 4, 4, 8, 4},
    {kGreedy, 3, 15, 4, 5, 16, 8},
    {kGreedy, 3, 15, 4, 6, 32, 32},
    {kLazy, 3, 15, 4, 4, 16, 16},
    {kLazy, 3, 15, 8, 16, 32, 32},
    {kLazy, 3, 15, 8, 32, 128, 256},
    {kLazy, 3, 15, 32, 128, 258, 1024},
    // zlib with memLevel=9, as Arrow uses it, at levels 6 and 9
    {kLazy, 3, 16, 8, 16, 128, 128},
    {kLazy, 3, 16, 32, 258, 258, 4096},
    // zlib-ng, at levels 6, 9, 1 to 5, 7 and 8
    {kMerging, 4, 16, 8, 256, 128, 128},
    {kLazy, 4, 16, 32, 258, 258, 4096},
    {kGreedy, 4, 16, 0, 0, 258, 1},
    {kGreedy, 4, 16, 4, 4, 8, 4},
    {kGreedy, 4, 16, 4, 96, 16, 6},
    {kGreedy, 4, 16, 4, 192, 32, 24},
    {kMerging, 4, 16, 8, 256, 32, 32},
    {kLazy, 4, 16, 8, 32, 128, 256},
    {kLazy, 4, 16, 32, 128, 258, 1024},
}};

constexpr std::uint32_t kMaximumSearchDistance = kDeflateWindowBytes - kMaximumDeflateMatchBytes - 4;
constexpr std::uint32_t kMaximumTripleDistance = 4096;  // Of a lazy match of 3 bytes.
constexpr std::uint32_t kMaximumMergedLength = 256;
constexpr std::uint32_t kCorrectionStepLimit = 256;
// It bounds the decoder's time. The writer's level 9 takes about 15 steps for each byte of prose.
constexpr std::int64_t kStepsPerTextByte = 96;

// The hash chains of the positions near the search. Only the first is the writer's. The others hash more
// bytes, so they skip most of its candidates that cannot be the longest match.
class HashChains {
 public:
  enum Chain { kWriterChain, kMediumChain, kLongChain };
  static constexpr std::uint32_t kMediumBytes = 4;
  static constexpr std::uint32_t kLongBytes = 6;

  struct Entry {
    // By Chain: to the previous position with the same hash. It exceeds the window if that has none.
    std::array<std::uint16_t, 3> distances;
    std::uint16_t rank;  // Modulo 2^16: the number of earlier positions on the writer's chain.
  };

  // A small text gets small tables, because a file may have many.
  HashChains(ByteView text, const DeflatePreset& preset)
      : text_(text),
        preset_(preset),
        index_bits_(std::min(static_cast<int>(std::bit_width(text.size() | 1)), kMaximumIndexBits)),
        entries_(std::min<std::size_t>(text.size(), UINT16_MAX + 1)),
        counts_(std::size_t{1} << preset.hash_bits) {
    heads_[kWriterChain].resize(counts_.size(), kNoHead);
    for (const Chain chain : {kMediumChain, kLongChain})
      heads_[chain].resize(preset.strategy == kGreedy ? 0 : std::size_t{1} << index_bits_, kNoHead);
  }

  // Provides the entries of `position` and its window. It must not precede the highest earlier one by more
  // than 16 KiB, nor the first one after a gap of a whole window.
  void index_window(std::uint32_t position) {
    if (position >= indexed_end_) index_batches(position);
  }
  const Entry& get_entry(std::uint32_t position) const {
    return entries_[static_cast<std::uint16_t>(position)];
  }

 private:
  static constexpr int kMaximumIndexBits = 16;
  static constexpr std::uint32_t kBatchBytes = kKibibyte;  // A batch is contiguous in entries_.
  static constexpr std::uint32_t kNoHead = INT32_MAX;
  using BatchHashes = std::array<std::uint16_t, kBatchBytes>;

  [[gnu::noinline]] void index_batches(std::uint32_t position) {
    const std::uint32_t window_begin = position - std::min(position, kMaximumSearchDistance);
    indexed_end_ = std::max(indexed_end_, window_begin / kBatchBytes * kBatchBytes);
    for (; indexed_end_ <= position; indexed_end_ += kBatchBytes) index_batch(indexed_end_);
  }

  // Separate loops keep the tables' loads independent of the hashing. Zeros follow the text.
  void index_batch(std::uint32_t begin) {
    std::array<std::uint8_t, kBatchBytes + sizeof(std::uint64_t)> bytes{};
    std::copy_n(&text_[begin], std::min(bytes.size(), text_.size() - begin), bytes.begin());
    const std::span entries(&entries_[static_cast<std::uint16_t>(begin)],
                            std::min<std::size_t>(kBatchBytes, text_.size() - begin));
    BatchHashes hashes;
    const auto link_entries = [&](Chain chain, const auto& compute_hash) {
      for (std::size_t index = 0; index < kBatchBytes; ++index) hashes[index] = compute_hash(&bytes[index]);
      std::uint32_t* const heads = heads_[chain].data();
      for (std::uint32_t index = 0; index < entries.size(); ++index) {
        const std::uint32_t distance = begin + index - std::exchange(heads[hashes[index]], begin + index);
        entries[index].distances[chain] = std::min<std::uint32_t>(distance, UINT16_MAX);
      }
      if (begin > 0) return;
      // No writer takes a match from position 0.
      if (heads[hashes[0]] == 0) heads[hashes[0]] = kNoHead;
      for (std::uint32_t index = 0; index < entries.size(); ++index) {
        if (entries[index].distances[chain] == index) entries[index].distances[chain] = UINT16_MAX;
      }
    };
    const auto hash_prefix = [](std::uint32_t size, std::uint64_t multiplier, int bit_count) {
      return [=](const std::uint8_t* prefix) {
        return (load_element<std::uint64_t>({prefix, sizeof multiplier}, 0) << (64 - 8 * size)) *
                   multiplier >>
               (64 - bit_count);
      };
    };
    if (preset_.strategy != kGreedy) {
      link_entries(kMediumChain, hash_prefix(kMediumBytes, 0x9e3779b1, index_bits_));
      link_entries(kLongChain, hash_prefix(kLongBytes, 0xcf1bbcdcbf9b, index_bits_));
    }
    if (preset_.hashed_bytes == 4) {
      link_entries(kWriterChain, hash_prefix(4, 2654435761, preset_.hash_bits));
    } else {
      link_entries(kWriterChain, [shift = (preset_.hash_bits + 2) / 3,
                                  mask = counts_.size() - 1](const std::uint8_t* triple) {
        return (triple[0] << 2 * shift ^ triple[1] << shift ^ triple[2]) & mask;
      });
    }
    std::uint16_t* const counts = counts_.data();
    for (std::size_t index = 0; index < entries.size(); ++index)
      entries[index].rank = counts[hashes[index]]++;
  }

  const ByteView text_;
  const DeflatePreset preset_;
  const int index_bits_;
  std::vector<Entry> entries_;  // A ring.
  std::vector<std::uint16_t> counts_;
  std::array<std::vector<std::uint32_t>, 3> heads_;
  std::uint32_t indexed_end_ = 0;
};

class DeflateFinder final : public MatchFinder {
 public:
  DeflateFinder(ByteView text, const DeflatePreset& preset)
      : MatchFinder(text), preset_(preset), chains_(text, preset), is_omitted_(text.size()) {}

  std::optional<LzMatch> find_match(std::uint32_t anchor, std::uint32_t limit) override {
    for (std::uint32_t position = anchor; position < limit; ++position) {
      LzMatch match = find_first_match(position);
      if (match.length == 0) continue;
      if (preset_.strategy == kLazy) match = defer_match(match);
      if (preset_.strategy == kMerging) match = merge_matches(match);
      if (match.position < block_.end) return match;
      break;
    }
    return std::nullopt;
  }

  void accept_prediction(std::uint32_t /*anchor*/, const LzMatch& match) override {
    if (preset_.strategy == kLazy || match.length <= preset_.lazy_length) return;
    const std::uint32_t end = match.get_end() - (preset_.hashed_bytes == 4 && preset_.lazy_length > 0);
    for (std::uint32_t position = match.position + 1; position < end; ++position)
      is_omitted_[position] = true;
    omission_window_end_ = end + kMaximumSearchDistance;
    cached_position_.reset();
  }

  void undo_search() override { cached_position_.reset(); }
  void accept_correction(std::uint32_t anchor, const LzMatch& match) override {
    accept_prediction(anchor, match);
    cached_position_.reset();
  }

  std::vector<std::uint32_t> list_distances(std::uint32_t position) override {
    std::vector<std::uint32_t> distances;
    search_chain(position, preset_.hashed_bytes - 1, std::max(preset_.step_limit, kCorrectionStepLimit),
                 [&](std::uint32_t distance, std::uint32_t /*length*/) {
                   distances.push_back(distance);
                   return false;
                 });
    return distances;
  }

  std::uint32_t measure_match(std::uint32_t position, std::uint32_t distance) const override {
    return count_equal_bytes(position, distance, std::min(kMaximumDeflateMatchBytes, block_.end - position));
  }

 private:
  // Calls `report` for each match that is longer than all before it and than `length`, until that returns
  // true.
  void search_chain(std::uint32_t position, std::uint32_t length, std::uint32_t step_limit,
                    const auto& report) {
    const std::uint32_t maximum_length =
        std::min<std::size_t>(kMaximumDeflateMatchBytes, text_.size() - position);
    if (length >= maximum_length) return;
    chains_.index_window(position);
    const bool has_omissions = preset_.strategy != kLazy;
    std::int64_t step_count = 0;
    auto last_bytes = load_word<std::uint16_t>(position + length - 1);
    for (std::uint32_t source = position; step_limit > 0; ++step_count) {
      source -= chains_.get_entry(source).distances[HashChains::kWriterChain];
      if (position - source > kMaximumSearchDistance) break;
      if (has_omissions && is_omitted_[source]) continue;
      --step_limit;
      if (load_word<std::uint16_t>(source + length - 1) != last_bytes) continue;
      const std::uint32_t equal_count = count_equal_bytes(position, position - source, maximum_length);
      step_count += equal_count / 16;
      if (equal_count <= length) continue;
      length = equal_count;
      if (report(position - source, length) || length == maximum_length) break;
      last_bytes = load_word<std::uint16_t>(position + length - 1);
    }
    spend_steps(step_count + 1);
  }

  void spend_steps(std::int64_t step_count) {
    remaining_step_count_ -= step_count;
    if (remaining_step_count_ < 0) reject_search();
  }
  [[noreturn, gnu::noinline]] static void reject_search() {
    throw Error(ErrorCode::kMalformedData, "the match search exceeds {} steps for each byte",
                kStepsPerTextByte);
  }

  // Returns the nearest of the longest matches on one chain that are longer than `length` and that the writer
  // reaches in step_limit steps, or the first that has sufficient_length. `length` is at least 2.
  template <HashChains::Chain kChain>
  LzMatch search_shortcut(std::uint32_t position, std::uint32_t length, std::uint32_t sufficient_length,
                          std::uint32_t step_limit) {
    const std::uint32_t maximum_length =
        std::min<std::size_t>(kMaximumDeflateMatchBytes, text_.size() - position);
    const HashChains::Entry& start = chains_.get_entry(position);
    std::uint32_t best_distance = 0;
    std::int64_t step_count = 1;
    for (std::uint32_t distance = start.distances[kChain]; distance <= kMaximumSearchDistance; ++step_count) {
      const std::uint32_t source = position - distance;
      const HashChains::Entry& entry = chains_.get_entry(source);
      if (load_word<std::uint16_t>(source + length - 1) == load_word<std::uint16_t>(position + length - 1)) {
        const std::uint32_t equal_count = count_equal_bytes(position, distance, maximum_length);
        step_count += equal_count / 16;
        if (equal_count > length) {
          if (static_cast<std::uint16_t>(start.rank - entry.rank) > step_limit) break;
          length = equal_count;
          best_distance = distance;
          if (length >= std::min(sufficient_length, maximum_length)) break;
        }
      }
      // Few of a chain's positions have other bytes, and their ranks mean nothing.
      if (step_count > step_limit && load_word<std::uint32_t>(source) == load_word<std::uint32_t>(position) &&
          static_cast<std::uint16_t>(start.rank - entry.rank) > step_limit)
        break;
      distance += entry.distances[kChain];
    }
    spend_steps(step_count);
    return {position, best_distance, best_distance == 0 ? 0 : length};
  }

  // It has the result of the writer's search, if no position in the window is omitted.
  LzMatch search_shortcuts(std::uint32_t position, std::uint32_t length, std::uint32_t step_limit) {
    constexpr std::uint32_t kMediumBytes = HashChains::kMediumBytes;
    constexpr std::uint32_t kLongBytes = HashChains::kLongBytes;
    chains_.index_window(position);
    LzMatch match = search_shortcut<HashChains::kLongChain>(position, std::max(length, kLongBytes - 1),
                                                            preset_.sufficient_length, step_limit);
    if (match.length == 0 && length + 1 < kLongBytes)
      match = search_shortcut<HashChains::kMediumChain>(position, std::max(length, kMediumBytes - 1),
                                                        kLongBytes - 1, step_limit);
    if (match.length == 0 && length + 1 < kMediumBytes)
      match = search_shortcut<HashChains::kWriterChain>(position, length, kMediumBytes - 1, step_limit);
    return match;
  }

  // The result has length 0 unless it is longer than previous_length.
  LzMatch find_longer_match(std::uint32_t position, std::uint32_t previous_length, std::uint32_t step_limit) {
    LzMatch match{position};
    if (preset_.strategy != kGreedy && position >= omission_window_end_ &&
        position + std::max(previous_length + 1, HashChains::kLongBytes) <= text_.size() &&
        previous_length < kMaximumDeflateMatchBytes) {
      match = search_shortcuts(position, previous_length, step_limit);
    } else {
      search_chain(position, previous_length, step_limit, [&](std::uint32_t distance, std::uint32_t length) {
        match = {position, distance, length};
        return length >= preset_.sufficient_length;
      });
    }
    if (preset_.strategy == kLazy && match.length == 3 && match.distance > kMaximumTripleDistance)
      match.length = 0;
    return match;
  }

  LzMatch find_first_match(std::uint32_t position) {
    if (std::exchange(cached_position_, position) != position)
      cached_match_ = find_longer_match(position, preset_.hashed_bytes - 1, preset_.step_limit);
    return cached_match_;
  }

  LzMatch defer_match(LzMatch match) {
    while (match.length < preset_.lazy_length) {
      const LzMatch next =
          find_longer_match(match.position + 1, match.length,
                            preset_.step_limit >> (match.length >= preset_.good_length ? 2 : 0));
      if (next.length == 0) break;
      match = next;
    }
    return match;
  }

  LzMatch merge_matches(LzMatch match) {
    while (true) {
      LzMatch next = find_first_match(match.get_end());
      if (next.length == 0) return match;
      while (next.position > match.position && next.length < kMaximumMergedLength &&
             next.position > next.distance + 1 &&
             text_[next.position - 1] == text_[next.position - 1 - next.distance]) {
        --next.position;
        ++next.length;
      }
      if (next.position > match.position + 1) return match;
      match = next;
    }
  }

  const DeflatePreset preset_;
  HashChains chains_;
  std::vector<bool> is_omitted_;           // The writer has not indexed the position.
  std::uint32_t omission_window_end_ = 0;  // No search from here on reaches an omitted position.
  std::int64_t remaining_step_count_ = kStepsPerTextByte * std::ssize(text_);
  std::optional<std::uint32_t> cached_position_;
  LzMatch cached_match_;
};

}  // namespace

std::unique_ptr<MatchFinder> create_deflate_finder(ByteView text, std::uint32_t preset) {
  return std::make_unique<DeflateFinder>(text, kDeflatePresets.at(preset));
}

}  // namespace obt
