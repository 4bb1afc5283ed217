#include <algorithm>

#include "base/core/error.h"
#include "format/bundle/bundle_format.h"
#include "format/bundle/cbor_stream.h"

namespace obt {
namespace {

constexpr std::size_t kTypicalHeadBytes = 192;
constexpr std::size_t kMaximumTailBytes = 6;

void write_endpoint(CborWriter& writer, const EndpointId& endpoint) {
  writer.write_array_header(2);
  if (endpoint == EndpointId{}) {
    writer.write_unsigned(kDtnScheme);
    writer.write_unsigned(0);
    return;
  }
  writer.write_unsigned(kIpnScheme);
  writer.write_array_header(2);
  writer.write_unsigned(endpoint.node);
  writer.write_unsigned(endpoint.service);
}

// Ends the block that consists of `header` and `data`. Both may point into `output`.
void append_crc(Bytes& output, CrcType type, ByteView header, ByteView data = {}) {
  if (type == CrcType::kNone) return;
  const std::size_t size = get_crc_size(type);
  const std::uint8_t byte_string_header = 0x40 | size;
  const std::uint32_t crc = compute_block_crc(type, {header, data, {&byte_string_header, 1}});
  output.push_back(byte_string_header);
  for (std::size_t index = size; index > 0; --index) output.push_back(crc >> (8 * (index - 1)));
}

void append_primary_block(Bytes& output, const PrimaryBlock& block) {
  const std::size_t begin = output.size();
  CborWriter writer(output);
  writer.write_array_header(count_primary_items(block));
  writer.write_unsigned(kBundleProtocolVersion);
  writer.write_unsigned(block.flags | (block.fragment ? kBundleIsFragment : 0));
  writer.write_unsigned(static_cast<std::uint64_t>(block.crc_type));
  write_endpoint(writer, block.destination);
  write_endpoint(writer, block.source);
  write_endpoint(writer, block.report_to);
  writer.write_array_header(2);
  writer.write_unsigned(block.creation_ms);
  writer.write_unsigned(block.sequence_number);
  writer.write_unsigned(block.lifetime_ms);
  if (block.fragment) {
    writer.write_unsigned(block.fragment->offset);
    writer.write_unsigned(block.fragment->total_bytes);
  }
  append_crc(output, block.crc_type, ByteView(output).subspan(begin));
}

// Appends all that precedes the block's data. Returns the offset of the block.
std::size_t append_block_header(Bytes& output, const CanonicalBlock& block) {
  const std::size_t begin = output.size();
  CborWriter writer(output);
  writer.write_array_header(count_canonical_items(block.crc_type));
  writer.write_unsigned(block.type);
  writer.write_unsigned(block.number);
  writer.write_unsigned(block.flags);
  writer.write_unsigned(static_cast<std::uint64_t>(block.crc_type));
  writer.write_byte_string_header(block.data.size());
  return begin;
}

}  // namespace

void EncodedBundle::copy_bytes(std::size_t offset, MutableByteView destination) const {
  for (const ByteView part : {ByteView(head), ByteView(payload.get_view()), ByteView(tail)}) {
    const std::size_t skipped_bytes = std::min(offset, part.size());
    const std::size_t copied_bytes = std::min(part.size() - skipped_bytes, destination.size());
    std::copy_n(part.data() + skipped_bytes, copied_bytes, destination.data());
    const ByteView rest = part.subspan(skipped_bytes + copied_bytes);
    prefetch_bytes(rest.first(std::min(rest.size(), copied_bytes)));  // For the next packet.
    offset -= skipped_bytes;
    destination = destination.subspan(copied_bytes);
  }
  OBT_CHECK(destination.empty());
}

Buffer EncodedBundle::to_buffer() const {
  Buffer buffer = Buffer::allocate(size());
  copy_bytes(0, buffer.get_view());
  return buffer;
}

EncodedBundle encode_bundle(const Bundle& bundle) {
  Bytes head, tail;
  head.reserve(kTypicalHeadBytes);
  tail.reserve(kMaximumTailBytes);
  head.push_back(kCborIndefiniteArray);
  append_primary_block(head, bundle.primary);
  for (const CanonicalBlock& block : bundle.extensions) {
    const std::size_t begin = append_block_header(head, block);
    head.insert(head.end(), block.data.begin(), block.data.end());
    append_crc(head, block.crc_type, ByteView(head).subspan(begin));
  }
  const CanonicalBlock payload{.type = kPayloadBlockType,
                               .number = kPayloadBlockNumber,
                               .crc_type = bundle.payload_crc_type,
                               .data = bundle.payload.get_view()};
  const std::size_t begin = append_block_header(head, payload);
  append_crc(tail, payload.crc_type, ByteView(head).subspan(begin), payload.data);
  tail.push_back(kCborBreak);
  return {std::move(head), bundle.payload, std::move(tail)};
}

}  // namespace obt
