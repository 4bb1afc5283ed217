#include "format/content/unwrapping/unwrapped_block.h"

#include "format/content/lz77/match_coder.h"
#include "format/content/payload/byte_codecs.h"
#include "format/content/payload/codec_memory.h"
#include "format/content/unwrapping/jpeg_codec.h"

namespace obt {
namespace {

// See journal/shard-unwrapping.md.
constexpr double kMinimumRunExpansion = 1.05;      // Of a run's text over its bytes.
constexpr double kMaximumRecipeFraction = 0.35;    // Of a run's bytes. Its text takes about 0.6.
constexpr double kGoodCorrectionFraction = 0.002;  // No other preset is tried below this.
constexpr std::size_t kPresetSampleBytes = 192 * kKibibyte;
constexpr std::size_t kMinimumPresetTrialBytes = 16 * kKibibyte;  // For the tables of a finder.
constexpr std::int64_t kPresetSearchBytes = 16 * kMebibyte;       // For each block.
constexpr double kMaximumHintCostFraction = 0.0002;               // Of a run's bytes.
constexpr std::size_t kMinimumStoredSegmentBytes = 4 * kKibibyte;

struct TextSegment {
  std::uint32_t size_bytes = 0;

  OBT_FIELDS(size_bytes)
};

struct StoredSegment {
  Bytes bytes;

  OBT_FIELDS(bytes)
};

struct RunSegment {
  LzLayout layout;
  CodedMatches matches;

  OBT_FIELDS(layout, matches)
};

struct JpegSegment {
  std::uint32_t size_bytes = 0;
  Bytes body;

  OBT_FIELDS(size_bytes, body)
};

// Its predictions have the copied_matches of the text's delta as MatchHints.
struct HintedRunSegment {
  RunSegment run;

  OBT_FIELDS(run)
};

using BodySegment = std::variant<TextSegment, StoredSegment, RunSegment, JpegSegment, HintedRunSegment>;

struct CodedText {
  std::uint32_t size_bytes = 0;
  Bytes body;             // The text itself if it has that size, and otherwise a bzip3 block.
  bool is_delta = false;  // Of text_delta.h. The other members are then for that delta.

  OBT_FIELDS(size_bytes, body, is_delta)
};

struct UnwrappedBody {
  std::vector<BodySegment> segments;
  CodedText text;

  OBT_FIELDS(segments, text)
};

// A file's streams usually have one writer, so a preset that has served well is not questioned.
class PresetSelector {
 public:
  std::optional<CodedMatches> encode_with_best_preset(const LzRun& run, std::size_t size_bytes) {
    std::uint32_t& preset = presets_[run.layout.format];
    const std::size_t sample_bytes = std::min(run.text.size(), kPresetSampleBytes);
    const double good_bytes = kGoodCorrectionFraction * size_bytes * sample_bytes / run.text.size();
    std::optional<CodedMatches> best = encode_matches(run, preset, kPresetSampleBytes);
    for (std::uint32_t candidate = 0; candidate < count_presets(run.layout.format) && search_bytes_ > 0;
         ++candidate) {
      if (best && best->corrections.size() <= good_bytes + 2) break;
      if (candidate == preset) continue;
      search_bytes_ -= std::max(sample_bytes, kMinimumPresetTrialBytes);
      std::optional<CodedMatches> trial = encode_matches(run, candidate, kPresetSampleBytes);
      if (trial && (!best || trial->corrections.size() < best->corrections.size())) best = std::move(trial);
    }
    if (!best) return std::nullopt;
    preset = best->preset;
    return run.text.size() <= kPresetSampleBytes ? best : encode_matches(run, preset);
  }

 private:
  std::map<LzFormat, std::uint32_t> presets_;
  std::int64_t search_bytes_ = kPresetSearchBytes;
};

// A writer may have chosen an unusual encoding of the same matches.
bool is_reproducible(const LzRun& run, ByteView bytes) {
  try {
    return std::ranges::equal(write_run(run), bytes);
  } catch (const Error&) {
    return false;
  }
}

std::optional<BodySegment> encode_run_segment(const LzRun& run, ByteView bytes, PresetSelector& presets) {
  if (run.text.size() < kMinimumRunExpansion * bytes.size() || !is_reproducible(run, bytes))
    return std::nullopt;
  std::optional<CodedMatches> matches = presets.encode_with_best_preset(run, bytes.size());
  if (!matches) return std::nullopt;
  RunSegment segment{run.layout, *std::move(matches)};
  if (encode_value(segment).size() > kMaximumRecipeFraction * bytes.size()) return std::nullopt;
  return segment;
}

std::optional<BodySegment> encode_jpeg_segment(ByteView jpeg) {
  std::optional<Bytes> body = encode_jpeg(jpeg);
  if (!body) return std::nullopt;
  Bytes decoded(jpeg.size());
  try {
    decode_jpeg(*body, decoded);
  } catch (const Error&) {
    return std::nullopt;
  }
  if (!std::ranges::equal(decoded, jpeg)) return std::nullopt;
  return JpegSegment{static_cast<std::uint32_t>(jpeg.size()), *std::move(body)};
}

BodySegment encode_other_segment(ByteView bytes) {
  if (bytes.size() < kMinimumStoredSegmentBytes || is_compressible(bytes))
    return TextSegment{static_cast<std::uint32_t>(bytes.size())};
  return StoredSegment{{bytes.begin(), bytes.end()}};
}

// For a delta, it sets copied_matches unless that is null.
CodedText encode_text(Bytes text, const BaseBlocks& bases, std::vector<LzMatch>* copied_matches) {
  Bytes delta = bases.empty() ? Bytes() : encode_text_delta(text, bases);
  // The zeros of the bases' windows cost almost nothing.
  const bool is_delta = !delta.empty() && delta.size() <= kMaximumUnwrappedTextBytes &&
                        delta.size() - std::ranges::count(delta, 0) < text.size();
  if (is_delta) text = std::move(delta);
  if (is_delta && copied_matches != nullptr)
    *copied_matches = decode_text_delta(text, create_base_block_reader(bases)).copied_matches;
  const std::uint32_t size_bytes = text.size();
  std::optional<Bytes> body = text.empty() ? std::nullopt : compress_bzip3(text);
  return {size_bytes, body && body->size() < size_bytes ? *std::move(body) : std::move(text), is_delta};
}

// Hints save the decoder most of its search. They are wrong if the base has another writer or level.
void apply_hints(BodySegment& segment, const ScannedSegment& scanned, const MatchHints& hints) {
  RunSegment& run = std::get<RunSegment>(segment);
  std::optional<CodedMatches> matches = encode_matches(*scanned.run, run.matches.preset, SIZE_MAX, hints);
  if (matches && matches->corrections.size() <=
                     run.matches.corrections.size() + kMaximumHintCostFraction * scanned.bytes.size())
    segment = HintedRunSegment{{std::move(run.layout), *std::move(matches)}};
}

Bytes decompress_text(CodedText coded) {
  if (coded.body.size() == coded.size_bytes) return std::move(coded.body);
  if (coded.size_bytes > kMaximumUnwrappedTextBytes || coded.body.size() > coded.size_bytes)
    throw Error(ErrorCode::kMalformedData, "a block's text has size_bytes={} body_bytes={}", coded.size_bytes,
                coded.body.size());
  Bytes text(coded.size_bytes);
  decompress_bzip3(coded.body, text);
  return text;
}

// Each item takes the time to set up its tables.
void check_item_count(std::span<const BodySegment> segments) {
  std::size_t count = segments.size();
  for (const BodySegment& segment : segments) {
    if (const auto* run = std::get_if<RunSegment>(&segment)) count += run->layout.blocks.size();
    if (const auto* hinted = std::get_if<HintedRunSegment>(&segment))
      count += hinted->run.layout.blocks.size();
  }
  if (count > kMaximumUnwrappedItemCount)
    throw Error(ErrorCode::kMalformedData, "a block has {} segments and inner blocks; maximum={}", count,
                kMaximumUnwrappedItemCount);
}

// Takes the text of each segment from `text`, and its position from `output`.
class SegmentDecoder {
 public:
  SegmentDecoder(const DecodedText& decoded, MutableByteView output)
      : decoded_(decoded), text_(decoded.text), output_(output) {}

  void operator()(const TextSegment& segment) { append_output(text_.read_raw(segment.size_bytes)); }
  void operator()(const StoredSegment& segment) { append_output(segment.bytes); }
  void operator()(const JpegSegment& segment) { decode_jpeg(segment.body, take_output(segment.size_bytes)); }
  void operator()(RunSegment& segment) { decode_run(segment, {}); }
  void operator()(HintedRunSegment& segment) {
    if (segment.run.layout.format != LzFormat::kDeflate)
      throw Error(ErrorCode::kMalformedData, "only a deflate run can have hints");
    const auto text_offset = static_cast<std::uint32_t>(decoded_.text.size() - text_.get_remaining().size());
    decode_run(segment.run, {decoded_.copied_matches, text_offset});
  }

  std::size_t count_missing_bytes() const { return output_.size(); }

 private:
  void decode_run(RunSegment& segment, const MatchHints& hints) {
    std::uint64_t text_bytes = 0;
    for (const LzBlock& block : segment.layout.blocks) text_bytes += block.text_bytes;
    const ByteView text = text_.read_raw(text_bytes);
    std::vector<LzMatch> matches = decode_matches(segment.layout, text, segment.matches, hints);
    append_output(write_run({std::move(segment.layout), {text.begin(), text.end()}, std::move(matches)}));
  }

  MutableByteView take_output(std::size_t size) {
    if (size > output_.size())
      throw Error(ErrorCode::kMalformedData, "a segment of {} bytes exceeds the last {} of its block", size,
                  output_.size());
    return std::exchange(output_, output_.subspan(size)).first(size);
  }
  void append_output(ByteView bytes) { std::ranges::copy(bytes, take_output(bytes.size()).begin()); }

  const DecodedText& decoded_;
  Decoder text_;
  MutableByteView output_;
};

}  // namespace

Bytes encode_unwrapped_body(std::vector<ScannedSegment> segments, const BaseBlocks& bases) {
  UnwrappedBody body;
  Bytes text;
  PresetSelector presets;
  std::map<std::size_t, std::uint32_t>
      hintable_runs;  // Their offsets in `text`, by the index of the segment.
  for (ScannedSegment& segment : segments) {
    std::optional<BodySegment> coded;
    if (segment.run) {
      coded = encode_run_segment(*segment.run, segment.bytes, presets);
    } else if (count_copyable_bytes(segment.bytes, bases) > segment.bytes.size() / 2) {
      coded = TextSegment{static_cast<std::uint32_t>(segment.bytes.size())};
    } else if (segment.is_jpeg) {
      coded = encode_jpeg_segment(segment.bytes);
    }
    if (!coded) segment.run.reset();
    const bool is_hintable =
        !bases.empty() && segment.run && segment.run->layout.format == LzFormat::kDeflate;
    if (is_hintable) hintable_runs[body.segments.size()] = text.size();
    body.segments.push_back(coded ? *std::move(coded) : encode_other_segment(segment.bytes));
    if (segment.run || std::holds_alternative<TextSegment>(body.segments.back()))
      text.insert(text.end(), segment.get_text().begin(), segment.get_text().end());
    if (!is_hintable) segment.run.reset();
  }
  std::vector<LzMatch> copied_matches;
  body.text = encode_text(std::move(text), bases, hintable_runs.empty() ? nullptr : &copied_matches);
  for (const auto& [index, text_offset] : hintable_runs) {
    if (!copied_matches.empty())
      apply_hints(body.segments[index], segments[index], {copied_matches, text_offset});
  }
  return encode_value(body);
}

void decode_unwrapped_body(ByteView bytes, const RangeReader& read_base, MutableByteView output) {
  // A node may start more parts than it has cores, and each would hold its text and its matches.
  static ResourcePool threads(count_bzip3_threads());
  const ResourcePool::Reservation reservation(threads, 1);
  auto body = decode_value<UnwrappedBody>(bytes);
  check_item_count(body.segments);
  const bool is_delta = body.text.is_delta;
  DecodedText decoded{decompress_text(std::move(body.text))};
  if (is_delta) decoded = decode_text_delta(decoded.text, read_base);
  SegmentDecoder decoder(decoded, output);
  for (BodySegment& segment : body.segments) std::visit(decoder, segment);
  if (decoder.count_missing_bytes() > 0)
    throw Error(ErrorCode::kMalformedData, "the segments of a block lack {} bytes",
                decoder.count_missing_bytes());
}

}  // namespace obt
