#include "format/content/lz77/match_coder.h"

#include "format/content/lz77/binary_coder.h"
#include "format/content/lz77/match_finder.h"

namespace obt {
namespace {

constexpr std::uint32_t kShortestMatchBytes = 3;  // Shorter ones of snappy would not bound the match count.
constexpr std::uint32_t kMinimumJobBytes = 512 * kKibibyte;
// The encoder tries other variants only for such a large block, and if it has this many bytes of corrections.
constexpr std::size_t kMinimumTrialBlockBytes = 8 * kKibibyte;
constexpr std::size_t kMinimumTrialCorrectionBytes = 12;
constexpr std::uint32_t kMaximumHintedLiteralCount = 1024;  // After a longer gap, hints may be missing.

std::unique_ptr<MatchFinder> create_finder(const LzLayout& layout, ByteView text, std::uint32_t preset,
                                           bool can_undo) {
  if (preset >= count_presets(layout.format) || layout.window_bytes > kMaximumLzWindowBytes)
    throw Error(ErrorCode::kMalformedData, "a run has preset={} window_bytes={}", preset,
                layout.window_bytes);
  if (layout.format == LzFormat::kSnappy) return create_snappy_finder(text, preset, can_undo);
  if (layout.format == LzFormat::kDeflate) return create_deflate_finder(text, preset);
  return create_zstd_finder(text, preset, layout.window_bytes, can_undo);
}

// The syntax of the corrections. The decoder passes no actual values.
template <bool kIsEncoder>
class MatchCoder {
 public:
  MatchCoder(const LzLayout& layout, std::unique_ptr<MatchFinder> finder, const MatchHints& hints,
             ByteView input = {})
      : is_zstd_(layout.format == LzFormat::kZstd),
        window_bytes_(layout.window_bytes),
        finder_(std::move(finder)),
        coder_(input),
        hints_(std::ranges::lower_bound(hints.matches, hints.text_offset, {}, &LzMatch::position),
               hints.matches.end()),
        hint_offset_(hints.text_offset) {}

  MatchCoder copy_coder() const {
    MatchCoder copy = *this;
    copy.finder_ = finder_->copy_finder();
    return copy;
  }

  // The decoder appends the block's matches to `decoded`.
  void code_block(FinderBlock block, std::span<const LzMatch> actual,
                  std::vector<LzMatch>* decoded = nullptr) {
    block.starts_job =
        is_zstd_ && block.begin >= next_job_begin_ && !coder_.code_bit(continues_job_, !block.starts_job);
    if (block.starts_job) next_job_begin_ = block.begin + std::max(window_bytes_, kMinimumJobBytes);
    if (is_zstd_ && !coder_.code_bit(keeps_variant_, block.variant == variant_))
      variant_ = variants_.code_integer(coder_, block.variant);
    block.variant = variant_;
    finder_->begin_block(block);
    end_ = block.end;
    for (std::uint32_t anchor = block.begin; anchor < end_; actual = actual.subspan(!actual.empty())) {
      const LzMatch match = code_match(anchor, actual.empty() ? LzMatch{end_} : actual.front());
      if (!kIsEncoder && match.length > 0) decoded->push_back(match);
      anchor = match.get_end();
    }
  }

  std::uint32_t get_variant() const { return variant_; }
  std::uint32_t count_variants() const { return finder_->count_variants(); }
  std::size_t get_output_bytes() const { return coder_.get_output_bytes(); }
  Bytes take_bytes() { return coder_.take_bytes(); }

 private:
  // A match of length 0 at the end of the block stands for the literals before it.
  LzMatch code_match(std::uint32_t anchor, const LzMatch& actual) {
    const bool is_predicted = coder_.code_bit(
        is_predicted_[recent_misses_], kIsEncoder && predict_match(anchor, actual.get_end()) == actual);
    recent_misses_ = (2 * recent_misses_ + !is_predicted) % is_predicted_.size();
    if (kIsEncoder && !is_predicted) finder_->undo_search();
    const LzMatch match = !is_predicted ? code_correction(anchor, actual)
                          : kIsEncoder  ? actual
                                        : predict_match(anchor, end_);
    check_match(anchor, match);
    if (!is_predicted) {
      finder_->accept_correction(anchor, match);
    } else if (match.length > 0) {
      finder_->accept_prediction(anchor, match);
    }
    return match;
  }

  LzMatch predict_match(std::uint32_t anchor, std::uint32_t limit) {
    while (hints_.size() > 1 && hints_[0].get_end() < hint_offset_ + anchor) hints_ = hints_.subspan(1);
    if (hints_.size() > 1 && hints_[0].get_end() == hint_offset_ + anchor &&
        hints_[1].position - hints_[0].get_end() <= kMaximumHintedLiteralCount) {
      LzMatch match = hints_[1];
      match.position -= hint_offset_;
      return match.position < end_ ? match : LzMatch{end_};
    }
    return finder_->find_match(anchor, limit).value_or(LzMatch{end_});
  }

  LzMatch code_correction(std::uint32_t anchor, const LzMatch& actual) {
    if (!coder_.code_bit(has_match_, actual.length > 0)) return {end_};
    LzMatch match{anchor + literal_counts_.code_integer(coder_, actual.position - anchor)};
    if (match.position >= end_) reject_match(match);
    if (is_zstd_) match.repeat_code = repeat_codes_.code_integer(coder_, actual.repeat_code) & 3;
    match.distance = code_distance(match.position, actual.distance);
    if (match.distance == 0) reject_match(match);
    const bool has_source = match.distance <= match.position;
    const std::uint32_t longest = has_source ? finder_->measure_match(match.position, match.distance) : 0;
    match.length = has_source && coder_.code_bit(is_longest_, actual.length == longest)
                       ? longest
                       : lengths_.code_integer(coder_, actual.length);
    // Otherwise each of many short matches could make the decoder measure a long one.
    excess_bytes_ += longest - std::min<std::uint32_t>(longest, match.length);
    if (match.length == 0 || excess_bytes_ > std::uint64_t{64} * end_) reject_match(match);
    return match;
  }

  std::uint32_t code_distance(std::uint32_t position, std::uint32_t actual) {
    const std::vector<std::uint32_t> distances = finder_->list_distances(position);
    for (std::size_t rank = 0; rank < distances.size(); ++rank) {
      const std::uint32_t distance = distances[distances.size() - 1 - rank];
      if (coder_.code_bit(is_listed_[std::min(rank, is_listed_.size() - 1)], distance == actual))
        return distance;
    }
    return distances_.code_integer(coder_, actual);
  }

  void check_match(std::uint32_t anchor, const LzMatch& match) const {
    if (match.position < anchor || match.get_end() > end_ ||
        (match.length < kShortestMatchBytes && match != LzMatch{end_}))
      reject_match(match);
  }

  [[noreturn]] static void reject_match(const LzMatch& match) {
    throw Error(ErrorCode::kMalformedData,
                "a block cannot have a match with position={} length={} distance={}", match.position,
                std::uint32_t{match.length}, match.distance);
  }

  bool is_zstd_;
  std::uint32_t window_bytes_;
  std::shared_ptr<MatchFinder> finder_;
  BinaryCoder<kIsEncoder> coder_;
  std::span<const LzMatch> hints_;
  std::uint32_t hint_offset_;
  std::uint32_t end_ = 0;
  std::uint32_t next_job_begin_ = 1;
  std::uint32_t variant_ = 0;
  std::size_t recent_misses_ = 0;  // One bit for each of the last matches.
  std::uint64_t excess_bytes_ = 0;
  std::array<BitModel, 16> is_predicted_;  // By recent_misses_.
  std::array<BitModel, 4> is_listed_;
  BitModel continues_job_;
  BitModel keeps_variant_;
  BitModel has_match_;
  BitModel is_longest_;
  IntegerModel variants_;
  IntegerModel literal_counts_;
  IntegerModel repeat_codes_;
  IntegerModel distances_;
  IntegerModel lengths_;
};

// zstd's jobs are multiples of its window. Their matches reach no further back than the overlap.
bool starts_zstd_job(const LzRun& run, const LzBlockView& block) {
  const std::uint32_t window_bytes = run.layout.window_bytes;
  if (run.layout.format != LzFormat::kZstd || block.begin == 0 || block.matches.empty() ||
      (run.stream_offset + block.begin) % window_bytes != 0)
    return false;
  const std::int64_t lowest_source = std::int64_t{block.begin} - compute_job_overlap_bytes(window_bytes);
  return std::ranges::all_of(block.matches, [&](const LzMatch& match) {
    return std::int64_t{match.position} - match.distance >= lowest_source;
  });
}

void encode_block_matches(const LzRun& run, const LzBlockView& view, MatchCoder<true>& coder) {
  FinderBlock block{view.begin, static_cast<std::uint32_t>(view.text.size()), starts_zstd_job(run, view),
                    coder.get_variant()};
  if (coder.count_variants() == 1 || block.end - block.begin < kMinimumTrialBlockBytes)
    return coder.code_block(block, view.matches);
  const MatchCoder<true> start = coder.copy_coder();
  coder.code_block(block, view.matches);
  for (block.variant = 0; block.variant < start.count_variants(); ++block.variant) {
    if (coder.get_output_bytes() < start.get_output_bytes() + kMinimumTrialCorrectionBytes) return;
    if (block.variant == start.get_variant()) continue;
    MatchCoder<true> trial = start.copy_coder();
    trial.code_block(block, view.matches);
    if (trial.get_output_bytes() < coder.get_output_bytes()) coder = std::move(trial);
  }
}

}  // namespace

std::uint32_t count_presets(LzFormat format) {
  return std::array{kSnappyPresetCount, kDeflatePresetCount,
                    kZstdPresetCount}[static_cast<std::size_t>(format)];
}

std::optional<CodedMatches> encode_matches(const LzRun& run, std::uint32_t preset, std::size_t sample_bytes,
                                           const MatchHints& hints) {
  std::vector<LzBlockView> blocks = list_block_views(run);
  std::erase_if(blocks, [&](const LzBlockView& block) { return block.begin > sample_bytes; });
  MatchCoder<true> coder(run.layout, create_finder(run.layout, blocks.back().text, preset, /*can_undo=*/true),
                         hints);
  try {
    for (const LzBlockView& block : blocks) encode_block_matches(run, block, coder);
  } catch (const Error&) {
    return std::nullopt;
  }
  return CodedMatches{preset, coder.take_bytes()};
}

std::vector<LzMatch> decode_matches(const LzLayout& layout, ByteView text, const CodedMatches& coded,
                                    const MatchHints& hints) {
  MatchCoder<false> coder(layout, create_finder(layout, text, coded.preset, /*can_undo=*/false), hints,
                          coded.corrections);
  std::vector<LzMatch> matches;
  matches.reserve(text.size() / 6);  // Enough for most text.
  for (std::uint32_t begin = 0; const LzBlock& block : layout.blocks) {
    if (block.text_bytes > std::min(text.size() - begin, kMaximumLzBlockTextBytes))
      throw Error(ErrorCode::kMalformedData, "a block has text_bytes={} beyond its run's text",
                  block.text_bytes);
    coder.code_block({begin, begin + block.text_bytes}, {}, &matches);
    begin += block.text_bytes;
  }
  return matches;
}

}  // namespace obt
