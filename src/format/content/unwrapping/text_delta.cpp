#include "format/content/unwrapping/text_delta.h"

#include "format/content/floats/bit_stream.h"
#include "format/content/lz77/deflate_format.h"
#include "format/content/lz77/snappy_format.h"
#include "format/content/lz77/zstd_format.h"

namespace obt {
namespace {

constexpr std::size_t kIndexIntervalBytes = 64;
constexpr std::size_t kMinimumCopyBytes = 96;  // bzip3 codes shorter repetitions about as well.

struct TextCopy {
  std::uint32_t literal_bytes = 0;  // They precede the copy.
  std::uint32_t size_bytes = 0;
  std::uint32_t base_index = 0;
  std::int32_t source_step = 0;  // From the end of the previous copy from that base.

  OBT_FIELDS(literal_bytes, size_bytes, base_index, source_step)
};

struct TextDelta {
  std::vector<BaseDescription> bases;
  std::vector<TextCopy> copies;
  Bytes literals;

  OBT_FIELDS(bases, copies, literals)
};

// A match repeats its source, so the run's own text has the bytes that it needs of the window.
Bytes extract_used_window(const LzRun& run) {
  std::uint32_t size = 0;
  for (const LzMatch& match : run.matches)
    size = std::max(size, match.distance - std::min(match.distance, match.position));
  Bytes window(size);
  for (const LzMatch& match : run.matches) {
    if (match.distance <= match.position) continue;
    const std::uint32_t reach = match.distance - match.position;
    std::copy_n(&run.text[match.position], std::min<std::uint32_t>(match.length, reach),
                &window[size - reach]);
  }
  return window;
}

struct FoundCopy {
  Range range;  // Of the text.
  std::size_t base_index = 0;
  std::size_t source = 0;
};

// Extends the base's guess for `offset` in both directions, but not to before `anchor`.
FoundCopy extend_copy(ByteView text, std::size_t anchor, std::size_t offset, ByteView base_text,
                      std::size_t source) {
  const std::size_t forward_bytes =
      std::ranges::mismatch(text.subspan(offset), base_text.subspan(source)).in1 -
      text.subspan(offset).begin();
  if (forward_bytes < kHashedTextBytes) return {};
  const std::size_t end = offset + forward_bytes;
  while (offset > anchor && source > 0 && text[offset - 1] == base_text[source - 1]) {
    --offset;
    --source;
  }
  return {.range = {offset, end}, .source = source};
}

std::vector<FoundCopy> find_copies(ByteView text, const BaseBlocks& bases) {
  std::vector<FoundCopy> copies;
  for (std::size_t offset = 0, anchor = 0; !bases.empty() && offset + kHashedTextBytes <= text.size();) {
    const std::uint64_t hash = hash_text(text.subspan(offset));
    FoundCopy best;
    for (std::size_t index = 0; index < bases.size(); ++index) {
      const FoundCopy copy =
          extend_copy(text, anchor, offset, bases[index]->get_text(), bases[index]->find_offset(hash));
      if (copy.range.size() > best.range.size()) best = {copy.range, index, copy.source};
    }
    if (best.range.size() < kMinimumCopyBytes) {
      ++offset;
      continue;
    }
    copies.push_back(best);
    offset = anchor = best.range.end;
  }
  return copies;
}

Bytes read_described_bytes(const BaseDescription& base, const RangeReader& read_base) {
  if (base.size_bytes > kMaximumBzip3BlockBytes + 1)
    throw Error(ErrorCode::kMalformedData, "a delta describes size_bytes={} of its base", base.size_bytes);
  Bytes bytes(base.size_bytes);
  read_base(base.offset, bytes);
  if (compute_crc32c(bytes) != base.crc)
    throw Error(ErrorCode::kNotFound, "the base is corrupt after offset {}", base.offset);
  return bytes;
}

std::unique_ptr<LzParser> resume_parser(const BaseRun& run) {
  if (run.window_bytes > kMaximumLzWindowBytes)
    throw Error(ErrorCode::kMalformedData, "a run of the base has window_bytes={}", run.window_bytes);
  std::unique_ptr<LzParser> parser = run.format == LzFormat::kSnappy ? create_snappy_parser(run.text_bytes)
                                     : run.format == LzFormat::kDeflate
                                         ? create_deflate_parser()
                                         : create_zstd_parser(run.window_bytes);
  parser->resume_stream(run.initial_state, run.window);
  return parser;
}

struct BaseText {
  Bytes text;
  std::vector<LzMatch> deflate_matches;
};

template <typename T>
void append_elements(std::vector<T>& elements, std::vector<T> appended) {
  if (elements.empty()) return elements.swap(appended);
  elements.insert(elements.end(), appended.begin(), appended.end());
}

// `source` is a range of the base's text, which the text has from `position` on.
void copy_matches(std::span<const LzMatch> matches, Range source, std::size_t position,
                  std::vector<LzMatch>& copied) {
  for (auto match =
           std::ranges::lower_bound(matches, source.begin + kDeflateWindowBytes, {}, &LzMatch::position);
       match != matches.end() && match->get_end() + kMaximumDeflateMatchBytes <= source.end; ++match)
    copied.emplace_back(*match).position += position - source.begin;
}

// The part of each base's text that the copies read. It includes the end if the next base continues that
// stream.
std::array<Range, kMaximumBaseBlockCount> list_used_ranges(const TextDelta& delta) {
  std::array<Range, kMaximumBaseBlockCount> ranges;
  ranges.fill({UINT64_MAX, 0});
  std::array<std::uint64_t, kMaximumBaseBlockCount> source_ends{};
  for (const TextCopy& copy : delta.copies) {
    if (copy.base_index >= delta.bases.size())
      throw Error(ErrorCode::kMalformedData, "a copy has base_index={}", copy.base_index);
    const std::uint64_t begin = source_ends[copy.base_index] + copy.source_step;
    Range& range = ranges[copy.base_index];
    range = {std::min(range.begin, begin),
             std::max(range.end, source_ends[copy.base_index] = begin + copy.size_bytes)};
  }
  for (std::size_t index = 1; index < delta.bases.size(); ++index) {
    const std::vector<BaseSegment>& segments = delta.bases[index].segments;
    if (!segments.empty() && segments.front().run && segments.front().run->continues_stream)
      ranges[index - 1] = {0, UINT64_MAX};
  }
  return ranges;
}

// `parser` is that of the previous run. The text may end with used_range, and have zeros before it.
BaseText decode_base_text(const BaseDescription& base, Range used_range, const RangeReader& read_base,
                          std::unique_ptr<LzParser>& parser) {
  const Bytes bytes = read_described_bytes(base, read_base);
  Decoder input(bytes);
  BaseText result;
  Bytes& text = result.text;
  std::size_t item_count = 0;
  for (const auto& [size_bytes, run] : base.segments) {
    if (text.size() >= used_range.end) break;
    const std::size_t text_bytes = run ? run->text_bytes : size_bytes;
    item_count += 1 + (run ? std::size_t{run->block_count} : 0);
    if (text.size() + text_bytes > kMaximumUnwrappedTextBytes || item_count > kMaximumUnwrappedItemCount)
      throw Error(ErrorCode::kMalformedData, "the base's text at offset {} exceeds the limits of a block",
                  base.offset);
    const ByteView remaining = input.get_remaining();
    const ByteView segment = input.read_raw(size_bytes);
    if (!run) {
      text.insert(text.end(), segment.begin(), segment.end());
    } else if (text.size() + text_bytes <= used_range.begin) {
      text.resize(text.size() + text_bytes);
    } else {
      if (!run->continues_stream || !parser) parser = resume_parser(*run);
      const std::size_t limit_bytes = std::min<std::uint64_t>(text_bytes + 1, used_range.end - text.size());
      ParsedRun parsed =
          parser->parse_run(remaining, {.text_bytes = limit_bytes, .block_count = run->block_count});
      const std::size_t parsed_bytes = parsed.run.text.size();
      if (parsed.decoded_bytes != parsed_bytes || parsed_bytes > text_bytes ||
          parsed_bytes < std::min(text_bytes, limit_bytes))
        throw Error(ErrorCode::kMalformedData, "a run of the base does not have text_bytes={}", text_bytes);
      if (parsed.run.layout.format == LzFormat::kDeflate) {
        for (LzMatch& match : parsed.run.matches) match.position += text.size();
        append_elements(result.deflate_matches, std::move(parsed.run.matches));
      }
      append_elements(text, std::move(parsed.run.text));
    }
  }
  return result;
}

}  // namespace

std::uint64_t hash_text(ByteView text) {
  std::uint64_t hash = 0;
  for (std::size_t index = 0; index < kHashedTextBytes / sizeof hash; ++index)
    hash = std::rotl((hash ^ load_element<std::uint64_t>(text, index)) * 0x9e3779b97f4a7c15, 29);
  return hash;
}

BaseBlock::BaseBlock(const ScannedBlock& block, ByteView next_byte)
    : bytes_(block.bytes.size() + next_byte.size()) {
  std::ranges::copy(next_byte, std::ranges::copy(block.bytes.get_view(), bytes_.begin()).out);
  description_ = {block.offset, static_cast<std::uint32_t>(bytes_.size()), compute_crc32c(bytes_)};
  for (const ScannedSegment& segment : block.segments) {
    BaseSegment& described =
        description_.segments.emplace_back(BaseSegment{static_cast<std::uint32_t>(segment.bytes.size())});
    text_.insert(text_.end(), segment.get_text().begin(), segment.get_text().end());
    if (const std::optional<LzRun>& run = segment.run) {
      described.run = {run->layout.format,
                       run->layout.window_bytes,
                       static_cast<std::uint32_t>(run->text.size()),
                       static_cast<std::uint32_t>(run->layout.blocks.size()),
                       false,
                       run->layout.initial_state,
                       extract_used_window(*run)};
    }
  }
  const std::optional<LzRun>& first_run = block.segments.front().run;
  starts_within_stream_ =
      first_run && first_run->stream_offset > 0 && first_run->layout.format != LzFormat::kSnappy;
  offsets_.resize(2 * text_.size() / kIndexIntervalBytes + 1);
  for (std::size_t offset = 0; offset + kHashedTextBytes <= text_.size(); offset += kIndexIntervalBytes)
    offsets_[hash_text(ByteView(text_).subspan(offset)) % offsets_.size()] = offset;
}

// A parser that has started within `previous` knows only the part of its window that `previous` uses.
bool BaseBlock::continues_stream(const BaseBlock& previous) const {
  const std::optional<BaseRun>& last_run = previous.description_.segments.back().run;
  return starts_within_stream_ &&
         previous.description_.offset + previous.bytes_.size() == description_.offset + 1 && last_run &&
         last_run->text_bytes >= description_.segments.front().run->window.size();
}

std::size_t count_copyable_bytes(ByteView text, const BaseBlocks& bases) {
  std::size_t count = 0;
  for (const FoundCopy& copy : find_copies(text, bases)) count += copy.range.size();
  return count;
}

Bytes encode_text_delta(ByteView text, const BaseBlocks& bases) {
  TextDelta delta;
  for (std::size_t index = 0; index < bases.size(); ++index) {
    std::optional<BaseRun>& first_run =
        delta.bases.emplace_back(bases[index]->get_description()).segments.front().run;
    if (index == 0 || !bases[index]->continues_stream(*bases[index - 1])) continue;
    first_run = {
        .text_bytes = first_run->text_bytes, .block_count = first_run->block_count, .continues_stream = true};
  }
  std::array<std::size_t, kMaximumBaseBlockCount> source_ends{};
  std::size_t anchor = 0;
  for (const auto& [range, base_index, source] : find_copies(text, bases)) {
    delta.literals.insert(delta.literals.end(), text.begin() + anchor, text.begin() + range.begin);
    delta.copies.push_back({static_cast<std::uint32_t>(range.begin - anchor),
                            static_cast<std::uint32_t>(range.size()), static_cast<std::uint32_t>(base_index),
                            static_cast<std::int32_t>(source - source_ends[base_index])});
    source_ends[base_index] = source + range.size();
    anchor = range.end;
  }
  delta.literals.insert(delta.literals.end(), text.begin() + anchor, text.end());
  return encode_value(delta);
}

DecodedText decode_text_delta(ByteView bytes, const RangeReader& read_base) {
  const auto delta = decode_value<TextDelta>(bytes);
  if (delta.bases.size() > kMaximumBaseBlockCount)
    throw Error(ErrorCode::kMalformedData, "a delta describes {} ranges of its base", delta.bases.size());
  std::array<BaseText, kMaximumBaseBlockCount> base_texts;
  const auto used_ranges = list_used_ranges(delta);
  std::unique_ptr<LzParser> parser;
  for (std::size_t index = 0; index < delta.bases.size(); ++index)
    base_texts[index] = decode_base_text(delta.bases[index], used_ranges[index], read_base, parser);

  DecodedText result;
  Bytes& text = result.text;
  std::size_t text_bytes = delta.literals.size();
  for (const TextCopy& copy : delta.copies) text_bytes += copy.size_bytes;
  text.reserve(std::min(text_bytes, kMaximumUnwrappedTextBytes));
  const auto append_text = [&](ByteView part) {
    if (text.size() + part.size() > kMaximumUnwrappedTextBytes)
      throw Error(ErrorCode::kMalformedData, "a delta's text exceeds {} bytes", kMaximumUnwrappedTextBytes);
    text.insert(text.end(), part.begin(), part.end());
  };
  Decoder literals(delta.literals);
  std::array<std::size_t, kMaximumBaseBlockCount> source_ends{};
  for (const TextCopy& copy : delta.copies) {
    append_text(literals.read_raw(copy.literal_bytes));
    const BaseText& base = base_texts[copy.base_index];
    Decoder source(base.text);
    const std::size_t begin = source.read_raw(source_ends[copy.base_index] + copy.source_step).size();
    source_ends[copy.base_index] = begin + copy.size_bytes;
    append_text(source.read_raw(copy.size_bytes));
    copy_matches(base.deflate_matches, {begin, begin + copy.size_bytes}, text.size() - copy.size_bytes,
                 result.copied_matches);
  }
  append_text(literals.get_remaining());
  return result;
}

RangeReader create_base_block_reader(BaseBlocks bases) {
  return [bases = std::move(bases)](std::uint64_t offset, MutableByteView bytes) {
    const auto base =
        std::ranges::find(bases, offset, [](const auto& block) { return block->get_description().offset; });
    if (base == bases.end() || (*base)->get_bytes().size() != bytes.size())
      throw Error(ErrorCode::kNotFound, "no block of the base has offset={} size_bytes={}", offset,
                  bytes.size());
    std::ranges::copy((*base)->get_bytes(), bytes.begin());
  };
}

}  // namespace obt
