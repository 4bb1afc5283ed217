#include "format/content/lz77/lz_parser.h"

#include <cstring>

namespace obt {

void LzParser::resume_stream(ByteView initial_state, ByteView window) {
  decode_state(initial_state);
  text_.assign(window.begin(), window.end());
  text_end_ = text_.size();
}

ParsedRun LzParser::parse_run(ByteView input, const RunLimits& limits) {
  ParsedRun parsed{
      {.layout = {format_, window_bytes_, encode_state(input)}, .stream_offset = stream_offset_}};
  std::vector<LzBlock>& blocks = parsed.run.layout.blocks;
  run_begin_ = block_begin_ = text_end_;
  try {
    while (!has_ended_ && parsed.input_bytes < limits.input_bytes &&
           text_end_ - run_begin_ < limits.text_bytes && blocks.size() < limits.block_count &&
           text_end_ - run_begin_ < limits.credit_bytes + limits.credit_per_input_byte * parsed.input_bytes) {
      capacity_end_ = text_end_;
      ParsedBlock block = parse_block(input.subspan(parsed.input_bytes));
      blocks.push_back({static_cast<std::uint32_t>(get_block_text_bytes()), std::move(block.header)});
      parsed.input_bytes += block.input_bytes;
      has_ended_ = block.is_last;
      block_begin_ = text_end_;
    }
  } catch (const Error&) {
    has_ended_ = true;
    while (!matches_.empty() && run_begin_ + matches_.back().position >= block_begin_) matches_.pop_back();
  }
  parsed.decoded_bytes = text_end_ - run_begin_;
  parsed.run.text.assign(text_.begin() + run_begin_, text_.begin() + block_begin_);
  parsed.run.matches = std::exchange(matches_, {});
  stream_offset_ += parsed.run.text.size();
  text_end_ = has_ended_ ? 0 : std::min<std::size_t>(block_begin_, window_bytes_);
  text_ = Bytes(text_.begin() + (block_begin_ - text_end_), text_.begin() + block_begin_);
  return parsed;
}

void LzParser::grow_text(std::size_t size) {
  if (get_block_text_bytes() + size > kMaximumLzBlockTextBytes)
    throw Error(ErrorCode::kMalformedData, "a block's text exceeds {} bytes", kMaximumLzBlockTextBytes);
  if (text_.size() < text_end_ + size) text_.resize(text_end_ + size + text_end_ / 4 + 4 * kKibibyte);
  capacity_end_ = std::min(text_.size(), block_begin_ + kMaximumLzBlockTextBytes);
}

void LzParser::append_literals(ByteView bytes) {
  if (!bytes.empty()) std::memcpy(extend_text(bytes.size()), bytes.data(), bytes.size());
}

void LzParser::append_match(std::uint32_t length, std::uint32_t distance, std::uint32_t repeat_code) {
  if (distance == 0 || distance > std::min<std::size_t>(text_end_, window_bytes_))
    throw Error(ErrorCode::kMalformedData, "a match has distance={} outside its window", distance);
  const std::uint32_t position = text_end_ - run_begin_;
  const bool continues_match = merges_matches_ && get_block_text_bytes() > 0 && !matches_.empty() &&
                               matches_.back().get_end() == position && matches_.back().distance == distance;
  std::uint8_t* output = extend_text(length);
  const std::uint8_t* source = output - distance;
  for (std::uint32_t index = 0; index < length; ++index) output[index] = source[index];
  if (continues_match) {
    matches_.back().length += length;
  } else {
    matches_.push_back({position, distance, length, repeat_code});
  }
}

}  // namespace obt
