#include "publication/decoding_pipeline.h"

#include "core/rounding.h"
#include "publication/part_writer.h"

namespace obt {
namespace {

constexpr std::uint64_t kReadBytes = kMaximumFragmentBytes;
constexpr std::uint64_t kBatchBytes = 4 * kMebibyte;
// Bounds the output that is being decoded, hashed or written, beyond one part.
constexpr std::uint64_t kWindowBytes = 56 * kMebibyte;
constexpr std::uint64_t kUnpackingBytes = 64 * kMebibyte;

}  // namespace

DecodingPipeline::DecodingPipeline(const Content& content, ChainVerifier& verifier, ObjectWriter& writer,
                                   ReaderFactory open_reader, RangeReader read_base)
    : content_(content),
      verifier_(verifier),
      writer_(writer),
      open_reader_(std::move(open_reader)),
      read_base_(std::move(read_base)),
      part_bytes_(compute_part_bytes(content.size_bytes)),
      splitter_(content.verbatim_bytes) {}

std::optional<DecodingPipeline::Step> DecodingPipeline::take_step(std::uint64_t readable_bytes) {
  if (std::optional<Step> step = take_hashing_step()) return step;
  if (std::optional<Step> step = take_writing_step()) return step;
  if (std::optional<Step> step = take_decoding_step()) return step;
  if (std::optional<Step> step = take_unpacking_step()) return step;
  return take_reading_step(readable_bytes);
}

void DecodingPipeline::check_result() const {
  OBT_CHECK(has_read_payload() && blocks_.empty() && hashed_bytes_ == decoding_offset_);
  check_content(hashed_bytes_, hasher_.get_digest(), content_.size_bytes, content_.sha256);
  OBT_CHECK(written_ranges_.count_bytes() == content_.size_bytes);
}

std::optional<DecodingPipeline::Step> DecodingPipeline::take_reading_step(std::uint64_t readable_bytes) {
  const Range range{read_bytes_, std::min(read_bytes_ + kReadBytes, content_.payload_bytes)};
  if (is_reading_ || !blocks_.empty() || range.empty() || range.end > readable_bytes) return std::nullopt;
  is_reading_ = true;
  const auto blocks = std::make_shared<std::vector<EncodedBlock>>();
  const auto read_blocks = [this, range, blocks, reader = open_reader_()] {
    const std::optional<Buffer> bytes = verifier_.read_verified_part(*reader, range);
    if (!bytes) throw Error(ErrorCode::kUnavailable, "the payload is corrupt after offset {}", range.begin);
    *blocks = splitter_.append_bytes(bytes->get_view());
  };
  const auto queue_blocks = [this, range, blocks] {
    is_reading_ = false;
    read_bytes_ = range.end;
    std::ranges::move(*blocks, std::back_inserter(blocks_));
  };
  return Step{read_blocks, queue_blocks};
}

std::optional<DecodingPipeline::Step> DecodingPipeline::take_decoding_step() {
  const std::uint64_t begin = decoding_offset_;
  if (blocks_.empty() ||
      begin - std::min(hashed_bytes_, written_ranges_.count_bytes()) >= part_bytes_ + kWindowBytes)
    return std::nullopt;
  const auto batch = std::make_shared<std::vector<EncodedBlock>>();
  for (; !blocks_.empty() && decoding_offset_ - begin < kBatchBytes; blocks_.pop_front()) {
    decoding_offset_ += blocks_.front().header.size_bytes;
    batch->push_back(std::move(blocks_.front()));
  }
  const DecodingSources sources{content_.payload_bytes,
                                create_payload_range_reader(open_reader_(), content_.payload_bytes),
                                content_.base ? content_.base->size_bytes : 0, read_base_};
  const auto buffers = std::make_shared<std::vector<Buffer>>();
  const auto decode_batch = [this, batch, sources, buffers, end = decoding_offset_] {
    check_content_limit(end, content_.size_bytes);
    *buffers = decode_blocks(*batch, sources);
  };
  const auto add_output = [this, buffers, offset = begin]() mutable {
    for (const Buffer& buffer : *buffers) output_[std::exchange(offset, offset + buffer.size())] = buffer;
    while (output_.contains(decoded_bytes_)) decoded_bytes_ += output_.at(decoded_bytes_).size();
  };
  return Step{decode_batch, add_output};
}

std::optional<DecodingPipeline::Step> DecodingPipeline::take_hashing_step() {
  const Range range{hashed_bytes_, std::min(decoded_bytes_, hashed_bytes_ + kMinimumPartBytes)};
  if (is_hashing_ || range.empty()) return std::nullopt;
  is_hashing_ = true;
  const auto hash_output = [this, slices = slice_output(range)] {
    for (const Buffer& slice : slices) hasher_.append_bytes(slice.get_view());
  };
  const auto record_progress = [this, range] {
    is_hashing_ = false;
    hashed_bytes_ = range.end;
    release_output();
  };
  return Step{hash_output, record_progress};
}

std::optional<DecodingPipeline::Step> DecodingPipeline::take_writing_step() {
  const Range range{writing_offset_, std::min(writing_offset_ + part_bytes_, content_.size_bytes)};
  if (range.empty() || range.end > decoded_bytes_) return std::nullopt;
  const auto write_part = [this, range, slices = slice_output(range)] {
    const Buffer part = Buffer::allocate_aligned(range.size());
    std::uint8_t* end = part.data();
    for (const Buffer& slice : slices) end = std::copy_n(slice.data(), slice.size(), end);
    writer_.write_part(range.begin / part_bytes_, range.begin, part.get_view());
  };
  writing_offset_ = range.end;
  release_output();
  return Step{write_part, [this, range] { written_ranges_.add_range(range); }};
}

// What remains once the payload is read is unpacked in parallel.
std::optional<DecodingPipeline::Step> DecodingPipeline::take_unpacking_step() {
  const Range range{unpacked_bytes_, unpacked_bytes_ + kUnpackingBytes};
  if (!content_.is_directory || is_unpacking_ || has_read_payload() || !written_ranges_.contains_range(range))
    return std::nullopt;
  is_unpacking_ = true;
  unpacked_bytes_ = range.end;
  return Step{[this, range] { writer_.unpack_prefix(range.end); }, [this] { is_unpacking_ = false; }};
}

std::vector<Buffer> DecodingPipeline::slice_output(Range range) const {
  std::vector<Buffer> slices;
  for (auto entry = std::prev(output_.upper_bound(range.begin)); !range.empty(); ++entry) {
    const auto& [offset, buffer] = *entry;
    slices.push_back(
        buffer.get_slice(range.begin - offset, std::min(range.end, offset + buffer.size()) - range.begin));
    range.begin += slices.back().size();
  }
  return slices;
}

void DecodingPipeline::release_output() {
  const std::uint64_t end = std::min(hashed_bytes_, writing_offset_);
  while (!output_.empty() && output_.begin()->first + output_.begin()->second.size() <= end)
    output_.erase(output_.begin());
}

RangeReader create_payload_range_reader(std::shared_ptr<PayloadReader> reader, std::uint64_t payload_bytes) {
  return [reader = std::move(reader), payload_bytes](std::uint64_t offset, MutableByteView bytes) {
    const Range segments{
        offset - offset % kMaximumSegmentBytes,
        std::min(round_up_to_multiple(offset + bytes.size(), kMaximumSegmentBytes), payload_bytes)};
    if (!reader) throw Error(ErrorCode::kUnavailable, "the payload was released");
    try {
      std::copy_n(reader->read_fragment(segments).data.data() + (offset - segments.begin), bytes.size(),
                  bytes.data());
    } catch (const Error& error) {
      throw Error(ErrorCode::kUnavailable, "cannot read the payload: {}", error.what());
    }
  };
}

}  // namespace obt
