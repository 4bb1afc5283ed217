#include "format/content/unwrapping/stream_scanner.h"

#include "base/core/rounding.h"
#include "format/content/unwrapping/jpeg_codec.h"
#include "format/content/unwrapping/stream_signatures.h"

namespace obt {
namespace {

// No stream, LzBlock or image begins beyond this offset of a block, so that those of up to 12 MiB end in it.
constexpr std::size_t kLastStreamOffset = 20 * kMebibyte;
// Decompressed bytes and failed attempts spend credit, which the bytes of the file earn. Without credit, the
// scanner leaves streams as they are.
constexpr std::uint64_t kInitialScanCreditBytes = 8 * kMebibyte;
constexpr std::uint64_t kScanCreditPerByte = 32;
constexpr std::uint64_t kCreditBytesPerItem = kKibibyte;
constexpr std::uint64_t kCreditBytesPerFailure = 8 * kKibibyte;

}  // namespace

ScannedBlock StreamScanner::read_block() {
  unread_ = input_.peek_bytes(kMaximumBzip3BlockBytes);
  scanned_bytes_ = text_bytes_ = item_count_ = 0;
  while (!is_block_full()) {
    if (parser_) {
      scan_run();
    } else if (!scan_next_stream()) {
      break;
    }
  }
  ScannedBlock block{input_.get_offset(), Buffer::allocate(scanned_bytes_), std::exchange(segments_, {})};
  input_.read_bytes(block.bytes.get_view());
  for (std::size_t offset = 0; ScannedSegment & segment : block.segments) {
    segment.bytes = block.bytes.get_view().subspan(offset, segment.bytes.size());
    offset += segment.bytes.size();
  }
  return block;
}

bool StreamScanner::is_block_full() const {
  return unread_.empty() || scanned_bytes_ >= kLastStreamOffset || text_bytes_ >= block_text_bytes_ ||
         item_count_ + 4 > kMaximumUnwrappedItemCount;
}

std::uint64_t StreamScanner::get_credit_bytes() const {
  return subtract_saturating(
      kInitialScanCreditBytes + kScanCreditPerByte * (input_.get_offset() + scanned_bytes_),
      spent_credit_bytes_);
}

// Returns false if the block ends without another stream.
bool StreamScanner::scan_next_stream() {
  // The next block examines the offsets whose signature would be incomplete.
  const bool has_file_end = scanned_bytes_ + unread_.size() < kMaximumBzip3BlockBytes;
  const std::size_t limit =
      std::min(unread_.size() - (has_file_end ? 0 : kSignatureBytes), block_text_bytes_ - text_bytes_);
  const std::size_t offset = find_signature(unread_.first(std::min(unread_.size(), limit + kSignatureBytes)));
  add_other_bytes(std::min(offset, limit));
  if (offset >= limit || is_block_full()) return false;
  const bool has_credit = get_credit_bytes() > 0;
  std::optional<OpenedStream> stream = has_credit ? open_stream(unread_) : std::nullopt;
  if (!stream) {
    if (has_credit) spent_credit_bytes_ += kCreditBytesPerFailure;
    add_other_bytes(1);
  } else if (stream->parser) {
    add_other_bytes(stream->header_bytes);
    parser_ = std::move(stream->parser);
  } else {
    scan_jpeg();
  }
  return true;
}

void StreamScanner::scan_run() {
  ParsedRun parsed = parser_->parse_run(unread_, {.input_bytes = kLastStreamOffset - scanned_bytes_,
                                                  .text_bytes = block_text_bytes_ - text_bytes_,
                                                  .block_count = kMaximumUnwrappedItemCount - item_count_ - 1,
                                                  .credit_bytes = get_credit_bytes(),
                                                  .credit_per_input_byte = kScanCreditPerByte});
  const std::size_t block_count = parsed.run.layout.blocks.size();
  spent_credit_bytes_ +=
      parsed.decoded_bytes + (block_count == 0 ? kCreditBytesPerFailure : kCreditBytesPerItem * block_count);
  if (parsed.input_bytes > 0) add_segment({unread_.first(parsed.input_bytes), std::move(parsed.run)});
  if (parser_->has_ended() || !is_block_full()) parser_.reset();
}

void StreamScanner::scan_jpeg() {
  const JpegExtent extent = measure_jpeg(unread_);
  spent_credit_bytes_ += extent.size_bytes + kCreditBytesPerFailure;
  if (!extent.is_supported) return add_other_bytes(1);
  add_other_bytes(extent.header_bytes);
  add_segment({.bytes = unread_.first(extent.size_bytes - extent.header_bytes), .is_jpeg = true});
}

void StreamScanner::add_segment(ScannedSegment segment) {
  unread_ = unread_.subspan(segment.bytes.size());
  scanned_bytes_ += segment.bytes.size();
  text_bytes_ += segment.get_text().size();
  item_count_ += 1 + (segment.run ? segment.run->layout.blocks.size() : 0);
  segments_.push_back(std::move(segment));
}

void StreamScanner::add_other_bytes(std::size_t size) {
  if (size == 0) return;
  if (segments_.empty() || segments_.back().run || segments_.back().is_jpeg) add_segment({unread_.first(0)});
  ByteView& bytes = segments_.back().bytes;
  bytes = {bytes.data(), bytes.size() + size};
  unread_ = unread_.subspan(size);
  scanned_bytes_ += size;
  text_bytes_ += size;
}

}  // namespace obt
