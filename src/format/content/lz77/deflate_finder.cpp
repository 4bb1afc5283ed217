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
// It bounds the decoder's time. Level 9 takes about 15 steps for each byte of prose.
constexpr std::int64_t kStepsPerTextByte = 96;

class DeflateFinder : public MatchFinder {
 public:
  DeflateFinder(ByteView text, const DeflatePreset& preset)
      : MatchFinder(text), preset_(preset), chain_(text.size()), is_omitted_(text.size()) {
    std::vector<std::uint32_t> heads(std::size_t{1} << preset.hash_bits);
    for (std::uint32_t position = 0; position + preset.hashed_bytes <= text.size(); ++position) {
      const std::uint32_t previous = std::exchange(heads[compute_hash(position)], position);
      if (previous != 0 && position - previous <= kMaximumSearchDistance)
        chain_[position] = position - previous;
    }
  }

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
  std::uint32_t compute_hash(std::uint32_t position) const {
    if (preset_.hashed_bytes == 4)
      return load_word<std::uint32_t>(position) * 2654435761U >> (32 - preset_.hash_bits);
    const int shift = (preset_.hash_bits + 2) / 3;
    return get_low_bits(text_[position] << 2 * shift ^ text_[position + 1] << shift ^ text_[position + 2],
                        preset_.hash_bits);
  }

  // Calls `report` for each match that is longer than all before it and than `length`, until that returns
  // true.
  void search_chain(std::uint32_t position, std::uint32_t length, std::uint32_t step_limit,
                    const auto& report) {
    const std::uint32_t maximum_length =
        std::min<std::size_t>(kMaximumDeflateMatchBytes, text_.size() - position);
    if (length >= maximum_length) return;
    const std::uint16_t* const chain = chain_.data();
    const bool has_omissions = preset_.strategy != kLazy;
    std::int64_t step_count = 0;
    auto last_bytes = load_word<std::uint16_t>(position + length - 1);
    for (std::uint32_t source = position; step_limit > 0 && chain[source] != 0; ++step_count) {
      source -= chain[source];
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
    remaining_step_count_ -= step_count + 1;
    if (remaining_step_count_ < 0)
      throw Error(ErrorCode::kMalformedData, "the match search exceeds {} steps for each byte",
                  kStepsPerTextByte);
  }

  // The result has length 0 unless it is longer than previous_length.
  LzMatch find_longer_match(std::uint32_t position, std::uint32_t previous_length, std::uint32_t step_limit) {
    LzMatch match{position};
    search_chain(position, previous_length, step_limit, [&](std::uint32_t distance, std::uint32_t length) {
      match = {position, distance, length};
      return length >= preset_.sufficient_length;
    });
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
  std::vector<std::uint16_t> chain_;  // The distance to the previous position with the same hash, or 0.
  std::vector<bool> is_omitted_;      // The writer has not indexed the position.
  std::int64_t remaining_step_count_ = kStepsPerTextByte * std::ssize(text_);
  std::optional<std::uint32_t> cached_position_;
  LzMatch cached_match_;
};

}  // namespace

std::unique_ptr<MatchFinder> create_deflate_finder(ByteView text, std::uint32_t preset) {
  return std::make_unique<DeflateFinder>(text, kDeflatePresets.at(preset));
}

}  // namespace obt
