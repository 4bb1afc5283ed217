#include "content/payload/payload_decoder.h"

#include <deque>

#include "content/payload/block_codec.h"

namespace obt {
namespace {

// The payload's hash is verified, so a block that does not decode is its sender's fault and not a disk's.
auto attribute_to_payload(const auto& decode) {
  try {
    return decode();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kMalformedData) throw;
    throw Error(ErrorCode::kInvalidArgument, "invalid payload: {}", error.what());
  }
}

// Moves up to `size - destination.size()` bytes. Returns the others.
ByteView fill_to_size(Bytes& destination, std::size_t size, ByteView bytes) {
  const std::size_t count = std::min(bytes.size(), size - destination.size());
  destination.reserve(size);
  destination.insert(destination.end(), bytes.begin(), bytes.begin() + count);
  return bytes.subspan(count);
}

Range check_reference(std::uint64_t offset, std::uint64_t size, std::uint64_t limit) {
  if (offset > limit || size > limit - offset) {
    throw Error(ErrorCode::kInvalidArgument,
                "invalid payload: a reference to offset={} size={} exceeds {} bytes", offset, size, limit);
  }
  return {offset, offset + size};
}

Bytes read_payload_bytes(const DecodingSources& sources, std::uint64_t offset, std::size_t size) {
  check_reference(offset, size, sources.payload_bytes);
  Bytes bytes(size);
  if (size > 0) sources.read_payload(offset, bytes);
  return bytes;
}

EncodedBlock read_referenced_block(const DecodingSources& sources, std::uint64_t offset) {
  const Bytes fields =
      read_payload_bytes(sources, offset + 1, read_payload_bytes(sources, offset, 1).front());
  const BlockHeader header = attribute_to_payload([&] { return decode_block_header(fields); });
  if (uses_twin(header.method) || header.size_bytes > kMaximumBlockBytes)
    throw Error(ErrorCode::kInvalidArgument, "invalid payload: the block at offset={} cannot be referenced",
                offset);
  return {header, read_payload_bytes(sources, offset + 1 + fields.size(), header.body_bytes)};
}

// The parts of the base that some blocks use. Nearby parts share one read, which may be a request to S3.
class BaseExtents {
 public:
  BaseExtents(std::span<const EncodedBlock* const> blocks, const DecodingSources& sources) {
    constexpr std::uint64_t kMaximumGapBytes = 4 * kKibibyte;
    IntervalSet ranges;
    for (const EncodedBlock* block : blocks) {
      if (!uses_base(block->header.method)) continue;
      const Range range =
          check_reference(block->header.reference_offset, block->header.size_bytes, sources.base_bytes);
      ranges.add_range({range.begin, std::min(range.end + kMaximumGapBytes, sources.base_bytes)});
    }
    for (const Range& range : ranges) extents_[range.begin] = read_extent(sources, range);
  }

  Buffer find_bytes(const BlockHeader& header) const {  // Empty if the block uses no base.
    if (!uses_base(header.method)) return {};
    const auto& [offset, extent] = *std::prev(extents_.upper_bound(header.reference_offset));
    const Buffer bytes = extent.get_slice(header.reference_offset - offset, header.size_bytes);
    if (compute_crc32c(bytes.get_view()) != header.base_crc)
      throw Error(ErrorCode::kNotFound, "the base is corrupt after offset {}", header.reference_offset);
    const bool is_aligned = (header.reference_offset - offset) % alignof(std::uint64_t) == 0;
    return is_aligned ? bytes : Buffer::copy_from(bytes.get_view());
  }

 private:
  static Buffer read_extent(const DecodingSources& sources, Range range) {
    Buffer extent = Buffer::allocate(range.size());
    try {
      sources.read_base(range.begin, extent.get_view());
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kMalformedData) throw;
      throw Error(ErrorCode::kNotFound, "the base is truncated: {}", error.what());
    }
    return extent;
  }

  std::map<std::uint64_t, Buffer> extents_;
};

class SequentialDecoder {
 public:
  SequentialDecoder(std::uint64_t verbatim_bytes, DecodingSources sources)
      : splitter_(verbatim_bytes), sources_(std::move(sources)) {}

  std::size_t read_bytes(MutableByteView bytes) {
    if (output_.empty() && !decode_next_block()) return 0;
    const std::size_t count = std::min(bytes.size(), output_.size());
    std::copy_n(output_.data(), count, bytes.data());
    output_ = output_.get_slice(count, output_.size() - count);
    return count;
  }

 private:
  bool decode_next_block() {
    while (blocks_.empty() && offset_ < sources_.payload_bytes) {
      const Bytes bytes = read_payload_bytes(
          sources_, offset_, std::min(2 * kMaximumBlockBytes, sources_.payload_bytes - offset_));
      offset_ += bytes.size();
      std::ranges::move(splitter_.append_bytes(bytes), std::back_inserter(blocks_));
    }
    if (blocks_.empty()) return false;
    output_ = decode_blocks({&blocks_.front(), 1}, sources_).front();
    blocks_.pop_front();
    return true;
  }

  BlockSplitter splitter_;
  const DecodingSources sources_;
  std::uint64_t offset_ = 0;
  std::deque<EncodedBlock> blocks_;
  Buffer output_;
};

}  // namespace

std::vector<EncodedBlock> BlockSplitter::append_bytes(ByteView bytes) {
  std::vector<EncodedBlock> blocks;
  while (!bytes.empty()) {
    if (offset_ < verbatim_bytes_) {
      const std::uint32_t size = std::min({bytes.size(), verbatim_bytes_ - offset_, kMaximumBlockBytes});
      block_ = EncodedBlock{{BlockMethod::kRaw, size, compute_crc32c(bytes.first(size)), size}};
    }
    if (!block_) bytes = append_header_bytes(bytes);
    if (!block_) break;
    bytes = fill_to_size(block_->body, block_->header.body_bytes, bytes);
    if (block_->body.size() < block_->header.body_bytes) break;
    offset_ += std::exchange(header_bytes_, {}).size() + block_->body.size();
    blocks.push_back(*std::exchange(block_, std::nullopt));
  }
  return blocks;
}

ByteView BlockSplitter::append_header_bytes(ByteView bytes) {
  const std::size_t size = 1 + (header_bytes_.empty() ? bytes.front() : header_bytes_.front());
  bytes = fill_to_size(header_bytes_, size, bytes);
  if (header_bytes_.size() < size) return bytes;
  block_ = EncodedBlock{
      attribute_to_payload([&] { return decode_block_header(ByteView(header_bytes_).subspan(1)); })};
  if (uses_twin(block_->header.method)) check_reference(block_->header.reference_offset, 1, offset_);
  return bytes;
}

std::vector<Buffer> decode_blocks(std::span<const EncodedBlock> blocks, const DecodingSources& sources) {
  std::map<std::uint64_t, EncodedBlock> twins;
  std::vector<const EncodedBlock*> required_blocks;
  for (const EncodedBlock& block : blocks) {
    const std::uint64_t offset = block.header.reference_offset;
    required_blocks.push_back(
        uses_twin(block.header.method) ? &(twins[offset] = read_referenced_block(sources, offset)) : &block);
    check_reference(0, required_blocks.back()->header.size_bytes, 2 * block.header.size_bytes);
  }
  const BaseExtents base(required_blocks, sources);
  const auto decode_one = [&](const EncodedBlock& block, const Buffer& twin) {
    const BlockReferences references{base.find_bytes(block.header), twin};
    return attribute_to_payload([&] { return decode_block(block, references); });
  };
  std::vector<Buffer> outputs;
  for (const EncodedBlock& block : blocks) {
    const bool has_twin = uses_twin(block.header.method);
    outputs.push_back(
        decode_one(block, has_twin ? decode_one(twins.at(block.header.reference_offset), {}) : Buffer()));
  }
  return outputs;
}

Buffer decode_block_at(std::uint64_t payload_offset, const DecodingSources& sources) {
  const EncodedBlock block = read_referenced_block(sources, payload_offset);
  return decode_blocks({&block, 1}, sources).front();
}

ByteSource create_decoding_source(std::uint64_t verbatim_bytes, DecodingSources sources) {
  return std::bind_front(&SequentialDecoder::read_bytes,
                         std::make_shared<SequentialDecoder>(verbatim_bytes, std::move(sources)));
}

}  // namespace obt
