#include "format/content/lz77/match_finder.h"

namespace obt {
namespace {

struct ZstdParameters {
  int hashed_bytes;
  int index_bits;
  int long_index_bits;  // Of a second table for 8 bytes. 0 if the level has none.
};

// A preset is a level less 1. zstd chooses the parameters by the size of its input, if it knows that.
constexpr std::array<std::uint32_t, 3> kSizeClassLimits = {16 * kKibibyte, 128 * kKibibyte, 256 * kKibibyte};
constexpr std::array<std::array<ZstdParameters, kZstdPresetCount>, kSizeClassLimits.size() + 1>
    kZstdParameters = {{
        {{{5, 15, 0}, {4, 15, 0}, {4, 14, 15}, {4, 14, 15}}},
        {{{6, 13, 0}, {5, 15, 0}, {5, 15, 16}, {4, 17, 17}}},
        {{{6, 14, 0}, {5, 14, 14}, {4, 16, 16}, {4, 16, 16}}},
        {{{7, 14, 0}, {6, 16, 0}, {5, 16, 17}, {5, 18, 18}}},
    }};
// For 4 to 8 bytes.
constexpr std::array<std::uint64_t, 5> kZstdMultipliers = {2654435761, 889523592379, 227718039650203,
                                                           58295818150454627, 0xcf1bbcdcb7a56463};
constexpr std::uint32_t kZstdMarginBytes = 8;  // No position this close to the end of a block is hashed.
constexpr std::uint32_t kNoPosition = UINT32_MAX;

// zstd has another search for a window that wraps around in its input buffer. Before version 1.5.7, a long
// match at the next position always replaced a short match.
enum ZstdVariant : std::uint32_t { kContiguousWindow, kWrappedWindow, kContiguousWindowBefore157 };

class ZstdFinder final : public MatchFinder {
 public:
  ZstdFinder(ByteView text, ZstdParameters parameters, std::uint32_t window_bytes, bool can_undo)
      : MatchFinder(text),
        parameters_(parameters),
        window_bytes_(window_bytes),
        short_table_(can_undo),
        long_table_(can_undo) {
    reset_tables();
  }

  std::uint32_t count_variants() const override { return has_long_table() ? 3 : 2; }
  std::unique_ptr<MatchFinder> copy_finder() const override { return std::make_unique<ZstdFinder>(*this); }

  void begin_block(const FinderBlock& block) override {
    block_ = block;
    keep_changes();
    search_end_ = block.end - std::min(block.end, kZstdMarginBytes);
    if (block.starts_job) start_job();
    lowest_source_ = std::max(lowest_source_, block.end - std::min(block.end, window_bytes_));
  }

  std::optional<LzMatch> find_match(std::uint32_t anchor, std::uint32_t limit) override {
    probe_position_.reset();
    if (anchor > block_.begin && anchor <= search_end_ && repeats_at(anchor, previous_distance_)) {
      insert_position(anchor);
      return LzMatch{anchor, previous_distance_, measure_match(anchor, previous_distance_), 1};
    }
    return has_long_table() ? search_two_tables(anchor, limit) : search_one_table(anchor, limit);
  }

  void accept_prediction(std::uint32_t anchor, const LzMatch& match) override {
    keep_changes();
    if (match.repeat_code != 1 || match.position == anchor)
      previous_distance_ = std::exchange(last_distance_, match.distance);
    const std::uint32_t end = match.get_end();
    if (!probe_position_ || end > search_end_ || end < *probe_position_ + 2) return;
    insert_position(*probe_position_ + 2);
    if (has_long_table()) insert_long(end - 2);
    insert_short(has_long_table() ? end - 1 : end - 2);
    keep_changes();
  }

  void undo_search() override {
    short_table_.undo_changes();
    long_table_.undo_changes();
  }

  // It assumes that the writer has found the match at its first byte.
  void accept_correction(std::uint32_t anchor, const LzMatch& match) override {
    const bool is_repeat = match.repeat_code != 0;
    const bool is_immediate = is_repeat && match.position == anchor;
    const std::uint32_t probe_position = match.position - (is_repeat && !is_immediate);
    for (std::uint32_t position = anchor; position <= probe_position && position < search_end_;
         position += 1 + (position - anchor) / 256)
      insert_position(position);
    if (!is_repeat && probe_position < search_end_)
      has_long_table() ? insert_long(probe_position + 1) : insert_short(probe_position + 1);
    probe_position_ = is_immediate ? std::nullopt : std::optional(probe_position);
    if (match.length > 0) accept_prediction(anchor, match);
  }

 private:
  bool has_long_table() const { return parameters_.long_index_bits > 0; }

  void reset_tables() {
    short_table_.reset_entries(parameters_.index_bits, kNoPosition);
    long_table_.reset_entries(parameters_.long_index_bits, kNoPosition);
  }

  void keep_changes() {
    short_table_.keep_changes();
    long_table_.keep_changes();
  }

  void start_job() {
    reset_tables();
    last_distance_ = previous_distance_ = 0;
    lowest_source_ = block_.begin - std::min(block_.begin, compute_job_overlap_bytes(window_bytes_));
    for (std::uint32_t position = lowest_source_; position + kZstdMarginBytes + 2 <= block_.begin;
         position += 3)
      insert_position(position);
    keep_changes();
  }

  std::size_t hash_position(std::uint32_t position, int hashed_bytes, int index_bits) const {
    return (load_word<std::uint64_t>(position) << (64 - 8 * hashed_bytes)) *
               kZstdMultipliers[hashed_bytes - 4] >>
           (64 - index_bits);
  }
  std::size_t hash_long(std::uint32_t position) const {
    return hash_position(position, 8, parameters_.long_index_bits);
  }

  // These two return the entry that they replace.
  std::uint32_t insert_short(std::uint32_t position) {
    return short_table_.exchange_entry(
        hash_position(position, parameters_.hashed_bytes, parameters_.index_bits), position);
  }
  std::uint32_t insert_long(std::uint32_t position) {
    return long_table_.exchange_entry(hash_long(position), position);
  }

  void insert_position(std::uint32_t position) {
    insert_short(position);
    if (has_long_table()) insert_long(position);
  }

  template <typename Word>
  bool is_match(std::uint32_t position, std::uint32_t source) const {
    return source >= lowest_source_ && source < position &&
           load_word<Word>(source) == load_word<Word>(position);
  }
  bool repeats_at(std::uint32_t position, std::uint32_t distance) const {
    return distance <= position && is_match<std::uint32_t>(position, position - distance);
  }

  LzMatch extend_match(std::uint32_t anchor, std::uint32_t position, std::uint32_t source) const {
    const std::uint32_t distance = position - source;
    const std::uint32_t end = position + measure_match(position, distance);
    while (position > anchor && source > lowest_source_ && text_[position - 1] == text_[source - 1]) {
      --position;
      --source;
    }
    return {position, distance, end - position};
  }

  // It probes pairs of adjacent positions, and the repeated distance one pair ahead.
  std::optional<LzMatch> search_one_table(std::uint32_t anchor, std::uint32_t limit) {
    constexpr std::uint32_t kStepInterval = 128;
    std::uint32_t position = std::max(anchor, 1U);
    std::uint32_t step = 2;
    std::uint32_t next_pair = position + step;
    for (std::uint32_t step_end = position + kStepInterval;
         next_pair + 1 < search_end_ && position < limit;) {
      probe_position_ = position;
      const std::uint32_t first_source = insert_short(position);
      const std::uint32_t second_source = insert_short(position + 1);
      if (repeats_at(next_pair, last_distance_)) {
        const std::uint32_t begin =
            next_pair -
            (next_pair > last_distance_ && text_[next_pair - 1] == text_[next_pair - 1 - last_distance_]);
        return LzMatch{begin, last_distance_, measure_match(begin, last_distance_), 1};
      }
      if (is_match<std::uint32_t>(position, first_source))
        return extend_match(anchor, position, first_source);
      if (is_match<std::uint32_t>(position + 1, second_source)) {
        probe_position_ = position + 1;
        const LzMatch match = extend_match(anchor, position + 1, second_source);
        if (block_.variant == kWrappedWindow ? next_pair < match.get_end() : step <= 4)
          insert_short(next_pair);
        return match;
      }
      position = std::exchange(next_pair, next_pair + step);
      if (next_pair >= step_end) {
        ++step;
        step_end += kStepInterval;
      }
    }
    return std::nullopt;
  }

  std::optional<LzMatch> search_two_tables(std::uint32_t anchor, std::uint32_t limit) {
    constexpr std::uint32_t kStepInterval = 256;
    const bool is_wrapped = block_.variant == kWrappedWindow;
    const std::uint32_t start = std::max(anchor, 1U);
    std::uint32_t step = 1;
    for (std::uint32_t position = start; position < limit && position + step <= search_end_;) {
      probe_position_ = position;
      const std::uint32_t short_source = insert_short(position);
      const std::uint32_t long_source = insert_long(position);
      // The window exceeds the L2 cache, and unpredictable branches separate these two loads.
      __builtin_prefetch(&text_[std::min(short_source, position)]);
      __builtin_prefetch(&text_[std::min(long_source, position)]);
      if (repeats_at(position + 1, last_distance_))
        return LzMatch{position + 1, last_distance_, measure_match(position + 1, last_distance_), 1};
      const std::uint32_t next = position + step;
      if (is_match<std::uint64_t>(position, long_source)) {
        if (!is_wrapped && step < 4) insert_long(next);
        return extend_match(anchor, position, long_source);
      }
      if (is_match<std::uint32_t>(position, short_source)) {
        const std::uint32_t next_source =
            step < 4 ? insert_long(next) : long_table_.get_entry(hash_long(next));
        const bool prefers_next =
            is_match<std::uint64_t>(next, next_source) &&
            (block_.variant != kContiguousWindow ||
             measure_match(next, next - next_source) > measure_match(position, position - short_source));
        return prefers_next ? extend_match(anchor, next, next_source)
                            : extend_match(anchor, position, short_source);
      }
      position = is_wrapped ? next + (position - anchor) / kStepInterval : next;
      step += !is_wrapped && next >= start + step * kStepInterval;
    }
    return std::nullopt;
  }

  const ZstdParameters parameters_;
  const std::uint32_t window_bytes_;
  PositionTable short_table_;
  PositionTable long_table_;
  std::uint32_t search_end_ = 0;
  std::uint32_t lowest_source_ = 0;
  std::uint32_t last_distance_ = 1;
  std::uint32_t previous_distance_ = 4;
  // Where the search has found its match. Absent for a repeated distance that follows a match directly.
  std::optional<std::uint32_t> probe_position_;
};

}  // namespace

std::unique_ptr<MatchFinder> create_zstd_finder(ByteView text, std::uint32_t preset,
                                                std::uint32_t window_bytes, bool can_undo) {
  const std::size_t size_class =
      std::ranges::lower_bound(kSizeClassLimits, window_bytes) - kSizeClassLimits.begin();
  ZstdParameters parameters = kZstdParameters[size_class].at(preset);
  const int window_bits = static_cast<int>(std::bit_width(std::max(window_bytes, 64U) - 1));
  parameters.index_bits = std::min(parameters.index_bits, window_bits + (parameters.long_index_bits == 0));
  parameters.long_index_bits = std::min(parameters.long_index_bits, window_bits + 1);
  return std::make_unique<ZstdFinder>(text, parameters, window_bytes, can_undo);
}

}  // namespace obt
