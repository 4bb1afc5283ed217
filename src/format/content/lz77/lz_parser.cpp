#include "format/content/lz77/lz_parser.h"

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
  if (text_.size() < text_end_ + size + kCopyBytes)
    text_.resize(text_end_ + size + text_end_ / 4 + 4 * kKibibyte);
  capacity_end_ = std::min(text_.size() - kCopyBytes, block_begin_ + kMaximumLzBlockTextBytes);
}

void LzParser::reject_literals(std::size_t count, std::size_t available_count) {
  throw Error(ErrorCode::kMalformedData, "a block needs {} literals, but has {}", count, available_count);
}

void LzParser::reject_distance(std::uint32_t distance) {
  throw Error(ErrorCode::kMalformedData, "a match has distance={} outside its window", distance);
}

}  // namespace obt
