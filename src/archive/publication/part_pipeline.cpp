#include "archive/publication/part_pipeline.h"

#include "archive/publication/part_writer.h"
#include "base/core/rounding.h"

namespace obt {
namespace {

constexpr std::uint64_t kMaximumUnhashedBytes = 256 * kMebibyte;  // A pipeline may always have one part.
constexpr std::size_t kPartsPerScan = 8;

Range round_to_segments(Range range, std::uint64_t payload_bytes) {
  return {range.begin - range.begin % kMaximumSegmentBytes,
          std::min(round_up_to_multiple(range.end, kMaximumSegmentBytes), payload_bytes)};
}

// A payload of blocks has at least one, so a larger value in its manifest makes the decoding fail.
std::uint64_t get_verbatim_bytes(const Content& content) {
  if (content.compression == Compression::kNone) return content.size_bytes;
  return std::min({content.verbatim_bytes, content.size_bytes - 1, content.payload_bytes - 1});
}

}  // namespace

std::uint64_t VerifiedParts::count_bytes() const {
  std::uint64_t size_bytes = decoded_ranges.count_bytes();
  for (const VerifiedRange& part : verbatim_parts) size_bytes += part.end - part.begin;
  return size_bytes;
}

PartPipeline::PartPipeline(const Content& content, PartWriter& writer, Options options,
                           VerifiedParts verified_parts)
    : content_(content),
      writer_(writer),
      options_(std::move(options)),
      part_bytes_(compute_part_bytes(content.size_bytes)),
      verbatim_bytes_(get_verbatim_bytes(content)),
      decoded_begin_(verbatim_bytes_ == content.size_bytes ? verbatim_bytes_
                                                           : verbatim_bytes_ / part_bytes_ * part_bytes_),
      verified_parts_(std::move(verified_parts)),
      written_bytes_(verified_parts_.count_bytes()),
      unread_index_range_(locate_part_index(content)),
      open_part_{{decoded_begin_, verbatim_bytes_}, {decoded_begin_, verbatim_bytes_}},
      unhashed_range_{decoded_begin_, decoded_begin_} {
  for (std::uint64_t offset = 0; offset < decoded_begin_; offset += part_bytes_) {
    const Range range{offset, std::min(offset + part_bytes_, decoded_begin_)};
    waiting_parts_[offset] = {range, range};
  }
  for (const VerifiedRange& part : verified_parts_.verbatim_parts) {
    verifier_.add_verified_range(part);
    waiting_parts_.erase(part.begin);
  }
  if (decoded_begin_ == 0 && content.size_bytes <= part_bytes_) {
    waiting_parts_[0] = open_part_ = {{0, content.size_bytes}, {0, content.payload_bytes}};
  }
}

std::optional<PartPipeline::Step> PartPipeline::take_step(const IntervalSet& readable_ranges) {
  if (std::optional<Step> step = take_hashing_step()) return step;
  if (std::optional<Step> step = take_index_step(readable_ranges)) return step;
  if (is_reading_index_) return std::nullopt;
  if (std::optional<Step> step = take_scanning_step(readable_ranges)) return step;
  return take_part_step(readable_ranges);
}

void PartPipeline::check_result() const {
  OBT_CHECK(has_started_all_parts() && unhashed_range_.empty());
  if (unhashed_range_.begin == decoded_begin_) return;
  if (!index_)
    return check_content(unhashed_range_.begin, hasher_.get_digest(), content_.size_bytes, content_.sha256);
  if (!is_hashed_prefix_verified()) {
    throw Error(ErrorCode::kInvalidArgument, "the first {} bytes of the content do not lead to sha256={}",
                unhashed_range_.begin, format_hex(content_.sha256));
  }
}

// The range ends with the payload's digest, so the manifest's signature covers the index.
std::optional<PartPipeline::Step> PartPipeline::take_index_step(const IntervalSet& readable_ranges) {
  if (unread_index_range_.empty() || !readable_ranges.contains_range(unread_index_range_))
    return std::nullopt;
  is_reading_index_ = true;
  const auto index = std::make_shared<std::optional<PartIndex>>();
  const auto read_index = [this, index, range = std::exchange(unread_index_range_, {}),
                           reader = options_.open_reader()] {
    *index = decode_part_index(read_payload(*reader, range, /*verifies_hash_chain=*/true).data.get_view(),
                               content_);
    if (*index) writer_.add_tar_members((*index)->tar_members);
  };
  const auto store_index = [this, index] {
    is_reading_index_ = false;
    index_ = std::move(*index);
    if (index_) add_indexed_parts();
  };
  return Step{read_index, store_index};
}

void PartPipeline::add_indexed_parts() {
  waiting_parts_.erase(waiting_parts_.lower_bound(decoded_begin_), waiting_parts_.end());
  Part part{{0, decoded_begin_}, {0, decoded_begin_}};
  for (const IndexedPart& entry : index_->parts) {
    part = {{part.file_range.end, entry.get_file_end()},
            {part.payload_range.end, entry.payload_end},
            entry.twin_ranges,
            &entry};
    if (part.file_range.end <= unhashed_range_.end) continue;
    if (!verified_parts_.decoded_ranges.contains_range(part.file_range))
      waiting_parts_[part.payload_range.begin] = part;
  }
  record_hashed_prefix();
}

std::optional<PartPipeline::Step> PartPipeline::take_part_step(const IntervalSet& readable_ranges) {
  const auto is_readable = [&](Range range) {
    return readable_ranges.contains_range(round_to_segments(range, content_.payload_bytes));
  };
  for (const Range range : readable_ranges) {
    for (auto next = waiting_parts_.lower_bound(range.begin);
         next != waiting_parts_.end() && next->first < range.end; ++next) {
      const Part& part = next->second;
      if (!is_readable(part.payload_range) || !std::ranges::all_of(part.twin_ranges, is_readable)) continue;
      if (part.file_range.begin < decoded_begin_)
        return create_verbatim_step(waiting_parts_.extract(next).mapped().file_range);
      if (writer_.needs_ordered_parts() && next != waiting_parts_.begin()) return std::nullopt;
      if (part.entry == nullptr && !unhashed_range_.empty() &&
          *options_.total_unhashed_bytes >= kMaximumUnhashedBytes)
        return std::nullopt;
      return create_decoding_step(waiting_parts_.extract(next).mapped());
    }
  }
  return std::nullopt;
}

PartPipeline::Step PartPipeline::create_verbatim_step(Range range) {
  const auto verified = std::make_shared<VerifiedRange>();
  const auto copy_part = [this, range, verified, reader = options_.open_reader()] {
    const Fragment fragment = read_payload(*reader, range, /*verifies_hash_chain=*/true);
    writer_.write_part(range.begin / part_bytes_, range.begin, fragment.data.get_view());
    *verified = {range.begin, range.end, fragment.begin_state, fragment.end_state};
  };
  const auto record_part = [this, range, verified] {
    written_bytes_ += range.size();
    verified_parts_.verbatim_parts.push_back(*verified);
  };
  return {copy_part, record_part, range.size()};
}

PartPipeline::Step PartPipeline::create_decoding_step(const Part& part) {
  const Range range = part.file_range;
  if (part.entry == nullptr) {
    OBT_CHECK(unhashed_range_.end == range.begin);
    unhashed_range_.end = range.end;
    *options_.total_unhashed_bytes += range.size();
    written_bytes_ -= (verified_parts_.decoded_ranges & range).count_bytes();
    verified_parts_.decoded_ranges.remove_range(range);
  }
  const auto unhashed_part = std::make_shared<DecodedPart>();
  const auto stage_part = [this, part, range, unhashed_part, reader = options_.open_reader()] {
    const DecodedPart decoded = decode_part(reader, part);
    if (part.entry != nullptr) verify_part(part, decoded);
    writer_.write_part(range.begin / part_bytes_, range.begin, decoded.bytes.get_view().last(range.size()));
    if (part.entry == nullptr) *unhashed_part = decoded;
  };
  const auto record_part = [this, range, unhashed_part] {
    written_bytes_ += range.size();
    if (!unhashed_part->bytes.empty()) {
      unhashed_parts_[range.begin] = std::exchange(*unhashed_part, {});
    } else if (range.begin == 0 || range.begin != decoded_begin_) {
      // The part after a verbatim prefix is never skipped, because it continues the prefix's hash chain.
      verified_parts_.decoded_ranges.add_range(range);
    }
  };
  return {stage_part, record_part, range.size() + part.payload_range.size()};
}

std::optional<PartPipeline::Step> PartPipeline::take_scanning_step(const IntervalSet& readable_ranges) {
  if (index_ || is_scanning_ || open_part_.file_range.end == content_.size_bytes ||
      waiting_parts_.size() >= kPartsPerScan)
    return std::nullopt;
  const Range required_range{0, open_part_.payload_range.end + part_bytes_ / 2};
  if (!readable_ranges.contains_range(round_to_segments(required_range, content_.payload_bytes)))
    return std::nullopt;
  is_scanning_ = true;
  const auto parts = std::make_shared<std::vector<Part>>();
  const auto add_parts = [this, parts] {
    is_scanning_ = false;
    open_part_ = parts->back();
    parts->pop_back();
    if (index_) return;
    for (Part& part : *parts) {
      part.twin_ranges = Range{0, part.payload_range.end};
      waiting_parts_[part.payload_range.begin] = part;
    }
  };
  return Step{[this, parts, reader = options_.open_reader(), open_part = open_part_,
               end = readable_ranges.front().end] { *parts = scan_parts(*reader, open_part, end); },
              add_parts};
}

std::optional<PartPipeline::Step> PartPipeline::take_hashing_step() {
  if (is_hashing_ || !unhashed_parts_.contains(unhashed_range_.begin)) return std::nullopt;
  is_hashing_ = true;
  const DecodedPart part = std::move(unhashed_parts_.extract(unhashed_range_.begin).mapped());
  const auto hasher = std::make_shared<Sha256Hasher>(
      unhashed_range_.begin == decoded_begin_ ? Sha256Hasher(part.payload_state, decoded_begin_) : hasher_);
  const auto record_progress = [this, hasher, size_bytes = part.bytes.size()] {
    is_hashing_ = false;
    hasher_ = *hasher;
    unhashed_range_.begin += size_bytes;
    *options_.total_unhashed_bytes -= size_bytes;
    record_hashed_prefix();
  };
  return Step{[hasher, bytes = part.bytes] { hasher->append_bytes(bytes.get_view()); }, record_progress};
}

bool PartPipeline::is_hashed_prefix_verified() const {
  const auto entry =
      std::ranges::lower_bound(index_->parts, unhashed_range_.begin, {}, &IndexedPart::get_file_end);
  return entry->restore_hasher().get_digest() == hasher_.get_digest();
}

void PartPipeline::record_hashed_prefix() {
  if (index_ && decoded_begin_ == 0 && is_hashed_prefix_verified())
    verified_parts_.decoded_ranges.add_range({0, unhashed_range_.begin});
}

// The file's hash verifies a decoded part, so hashing its payload too would only tell which one is corrupt.
Fragment PartPipeline::read_payload(PayloadReader& reader, Range range, bool verifies_hash_chain) {
  range = round_to_segments(range, content_.payload_bytes);
  try {
    if (!verifies_hash_chain) return reader.read_fragment(range);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kMalformedData && error.get_code() != ErrorCode::kNotFound) throw;
  }
  if (std::optional<Fragment> fragment = verifier_.read_verified_part(reader, range))
    return *std::move(fragment);
  throw Error(ErrorCode::kUnavailable, "the payload is corrupt after offset {}", range.begin);
}

// Returns whole parts, and then the part that is open.
std::vector<PartPipeline::Part> PartPipeline::scan_parts(PayloadReader& reader, Part open_part,
                                                         std::uint64_t readable_end) {
  // A gateway with a remote store may have the payload there, where each read takes a round trip.
  const std::uint64_t read_bytes = options_.is_store_remote ? part_bytes_ / 2 : 1 + UINT8_MAX;
  std::vector parts{std::move(open_part)};
  Fragment fragment;
  while (parts.size() <= kPartsPerScan && parts.back().file_range.end < content_.size_bytes) {
    Part& part = parts.back();
    const std::uint64_t offset = part.payload_range.end;
    const auto locate_next_block = [&] {
      return offset < fragment.get_range().end
                 ? locate_block(fragment.data.get_view().subspan(offset - fragment.offset))
                 : std::nullopt;
    };
    if (!locate_next_block() && offset < content_.payload_bytes) {
      const Range range = round_to_segments({offset, offset + read_bytes}, content_.payload_bytes);
      if (range.end > readable_end) break;
      fragment = read_payload(reader, range, /*verifies_hash_chain=*/false);
    }
    const std::optional<LocatedBlock> block = locate_next_block();
    if (!block || block->get_encoded_bytes() > content_.payload_bytes - offset) {
      throw Error(ErrorCode::kInvalidArgument, "invalid payload: it ends after {} of size_bytes={}",
                  part.file_range.end, content_.size_bytes);
    }
    const std::uint64_t payload_end = part.payload_range.end += block->get_encoded_bytes();
    const std::uint64_t file_end = part.file_range.end += block->header.size_bytes;
    check_content_limit(file_end, content_.size_bytes);
    if (file_end / part_bytes_ != part.file_range.begin / part_bytes_ || file_end == content_.size_bytes)
      parts.push_back({{file_end, file_end}, {payload_end, payload_end}});
  }
  return parts;
}

PartPipeline::DecodedPart PartPipeline::decode_part(const std::shared_ptr<PayloadReader>& reader,
                                                    const Part& part) {
  const Range range = part.file_range;
  const std::uint64_t verbatim_bytes = subtract_saturating(verbatim_bytes_, range.begin);
  // A longer block would leave the next part below the minimum size of a remote store.
  const bool has_long_block = options_.is_store_remote && range.end < content_.size_bytes &&
                              range.end > (range.begin / part_bytes_ + 1) * part_bytes_ + kMaximumBlockBytes;
  if (has_long_block || part.payload_range.size() > 2 * range.size() + part_bytes_ ||
      verbatim_bytes > std::min(range.size(), part.payload_range.size())) {
    throw Error(ErrorCode::kInvalidArgument,
                "invalid payload: a part cannot have offset={} size_bytes={} payload_bytes={}", range.begin,
                range.size(), part.payload_range.size());
  }
  const bool continues_prefix = range.begin > 0 && range.begin == decoded_begin_;
  const Fragment fragment =
      read_payload(*reader, part.payload_range, /*verifies_hash_chain=*/continues_prefix);
  const ByteView input =
      fragment.data.get_view().subspan(part.payload_range.begin - fragment.offset, part.payload_range.size());
  const std::uint64_t buffer_begin = range.begin - (part.entry != nullptr ? range.begin % SHA256_CBLOCK : 0);
  DecodedPart decoded{allocate_file_buffer(buffer_begin, range.end - buffer_begin),
                      continues_prefix ? fragment.begin_state : kInitialHashState};
  const MutableByteView output = decoded.bytes.get_view().last(range.size());
  std::copy_n(input.data(), verbatim_bytes, output.data());
  const IntervalSet base_ranges = decode_block_sequence(
      input.subspan(verbatim_bytes), part.payload_range.begin + verbatim_bytes,
      {content_.payload_bytes, create_payload_range_reader(reader, content_.payload_bytes),
       content_.base ? content_.base->size_bytes : 0, options_.read_base},
      output.subspan(verbatim_bytes));
  if (!options_.cache_range) return decoded;
  IntervalSet cached_ranges;
  for (const Range base_range : base_ranges) {
    cached_ranges.add_range({subtract_saturating(verbatim_bytes + base_range.begin, kMaximumBaseGapBytes),
                             std::min(verbatim_bytes + base_range.end + kMaximumBaseGapBytes, range.size())});
  }
  for (const Range cached : cached_ranges)
    options_.cache_range(range.begin + cached.begin, output.subspan(cached.begin, cached.size()));
  return decoded;
}

void PartPipeline::verify_part(const Part& part, const DecodedPart& decoded) const {
  FileState begin{decoded_begin_, decoded.payload_state};
  if (part.file_range.begin != decoded_begin_) {
    const IndexedPart& previous = *std::prev(part.entry);
    begin = previous.states.back();
    std::ranges::copy(previous.tail, decoded.bytes.data());
  }
  if (verify_part_states(begin, decoded.bytes.get_view(), *part.entry)) return;
  throw Error(ErrorCode::kInvalidArgument, "the content in [{}, {}) does not lead to sha256={}",
              part.file_range.begin, part.file_range.end, format_hex(content_.sha256));
}

RangeReader create_payload_range_reader(std::shared_ptr<PayloadReader> reader, std::uint64_t payload_bytes) {
  return [reader = std::move(reader), payload_bytes](std::uint64_t offset, MutableByteView bytes) {
    const Range segments = round_to_segments({offset, offset + bytes.size()}, payload_bytes);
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
