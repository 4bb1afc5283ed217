#include "format/content/payload/payload_decoder.h"

#include <deque>

#include "format/content/bulk_file.h"
#include "format/content/payload/block_codec.h"
#include "format/manifest/fragment.h"

namespace obt {
namespace {

constexpr std::size_t kDecodingBatchBytes = 4 * kMebibyte;

struct BlockView {
  BlockHeader header;
  ByteView body;
  MutableByteView output;
};

bool is_element_aligned(const std::uint8_t* address) {
  return reinterpret_cast<std::uintptr_t>(address) % alignof(std::uint64_t) == 0;
}

// A block that does not decode is its sender's fault, provided that the payload has its hash.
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
  check_reference(offset, 1, sources.payload_bytes);
  const std::optional<LocatedBlock> block = locate_block(read_payload_bytes(
      sources, offset, std::min<std::uint64_t>(1 + UINT8_MAX, sources.payload_bytes - offset)));
  if (!block || uses_twin(block->header.method) || block->header.size_bytes > kMaximumBlockBytes)
    throw Error(ErrorCode::kInvalidArgument, "invalid payload: the block at offset={} cannot be referenced",
                offset);
  return {block->header, read_payload_bytes(sources, offset + block->header_bytes, block->header.body_bytes)};
}

void read_base_range(const DecodingSources& sources, std::uint64_t offset, MutableByteView bytes) {
  check_reference(offset, bytes.size(), sources.base_bytes);
  try {
    if (!bytes.empty()) sources.read_base(offset, bytes);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kMalformedData) throw;
    throw Error(ErrorCode::kNotFound, "the base is truncated: {}", error.what());
  }
}

// The parts of the base that some blocks use. Nearby parts share one read, which may be a request to S3.
class BaseExtents {
 public:
  BaseExtents(std::span<const BlockHeader> headers, const DecodingSources& sources) {
    IntervalSet ranges;
    for (const BlockHeader& header : headers) {
      if (!uses_base(header.method)) continue;
      const Range range = check_reference(header.reference_offset, header.size_bytes,
                                          std::min(sources.base_bytes, kMaximumPayloadBytes));
      ranges.add_range({range.begin, range.end + kMaximumBaseGapBytes});
    }
    for (const Range& range : ranges)
      extents_[range.begin] = read_extent(sources, {range.begin, range.end - kMaximumBaseGapBytes});
  }

  Buffer find_bytes(const BlockHeader& header) const {  // Empty if the block uses no base.
    if (!uses_base(header.method)) return {};
    const auto& [offset, extent] = *std::prev(extents_.upper_bound(header.reference_offset));
    const Buffer bytes = extent.get_slice(header.reference_offset - offset, header.size_bytes);
    if (compute_crc32c(bytes.get_view()) != header.base_crc)
      throw Error(ErrorCode::kNotFound, "the base is corrupt after offset {}", header.reference_offset);
    return is_element_aligned(bytes.data()) ? bytes : Buffer::copy_from(bytes.get_view());
  }

 private:
  static Buffer read_extent(const DecodingSources& sources, Range range) {
    Buffer extent = allocate_file_buffer(range.begin, range.size());
    read_base_range(sources, range.begin, extent.get_view());
    return extent;
  }

  std::map<std::uint64_t, Buffer> extents_;
};

void decode_batch(std::span<const BlockView> blocks, const DecodingSources& sources) {
  std::map<std::uint64_t, EncodedBlock> twins;
  std::vector<BlockHeader> required_headers;
  for (const BlockView& block : blocks) {
    const std::uint64_t offset = block.header.reference_offset;
    required_headers.push_back(uses_twin(block.header.method)
                                   ? (twins[offset] = read_referenced_block(sources, offset)).header
                                   : block.header);
    check_reference(0, required_headers.back().size_bytes, 2 * block.header.size_bytes);
  }
  const BaseExtents base(required_headers, sources);
  for (const BlockView& block : blocks) {
    attribute_to_payload([&] {
      BlockReferences references{.base = base.find_bytes(block.header),
                                 .read_base = std::bind_front(read_base_range, std::cref(sources))};
      if (uses_twin(block.header.method)) {
        const EncodedBlock& twin = twins.at(block.header.reference_offset);
        references.twin = decode_block(twin, {base.find_bytes(twin.header)});
      }
      if (is_element_aligned(block.output.data()))
        return decode_block(block.header, block.body, references, block.output);
      const Buffer output = Buffer::allocate(block.output.size());
      decode_block(block.header, block.body, references, output.get_view());
      std::copy_n(output.data(), output.size(), block.output.data());
    });
  }
}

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

std::optional<LocatedBlock> locate_block(ByteView bytes) {
  if (bytes.empty() || bytes.size() <= bytes.front()) return std::nullopt;
  const ByteView fields = bytes.subspan(1, bytes.front());
  return LocatedBlock{attribute_to_payload([&] { return decode_block_header(fields); }), 1 + fields.size()};
}

IntervalSet decode_block_sequence(ByteView bytes, std::uint64_t payload_offset,
                                  const DecodingSources& sources, MutableByteView output) {
  IntervalSet base_ranges;
  for (std::size_t offset = 0; offset < output.size();) {
    std::vector<BlockView> batch;
    for (const std::size_t end = std::min(offset + kDecodingBatchBytes, output.size()); offset < end;) {
      const std::optional<LocatedBlock> block = locate_block(bytes);
      if (!block || block->get_encoded_bytes() > bytes.size() ||
          block->header.size_bytes > output.size() - offset) {
        throw Error(ErrorCode::kInvalidArgument,
                    "invalid payload: the block at offset={} is truncated or exceeds the file",
                    payload_offset);
      }
      const BlockHeader& header = block->header;
      if (uses_twin(header.method)) check_reference(header.reference_offset, 1, payload_offset);
      if (uses_base(header.method)) base_ranges.add_range({offset, offset + header.size_bytes});
      batch.push_back({header, bytes.subspan(block->header_bytes, header.body_bytes),
                       output.subspan(offset, header.size_bytes)});
      offset += header.size_bytes;
      payload_offset += block->get_encoded_bytes();
      bytes = bytes.subspan(block->get_encoded_bytes());
    }
    decode_batch(batch, sources);
  }
  return base_ranges;
}

std::vector<Buffer> decode_blocks(std::span<const EncodedBlock> blocks, const DecodingSources& sources) {
  std::vector<Buffer> outputs;
  std::vector<BlockView> batch;
  for (const EncodedBlock& block : blocks) {
    outputs.push_back(Buffer::allocate(block.header.size_bytes));
    batch.push_back({block.header, block.body, outputs.back().get_view()});
  }
  decode_batch(batch, sources);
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
