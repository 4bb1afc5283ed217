#include <algorithm>

#include "base/core/error.h"
#include "format/bundle/bundle_format.h"
#include "format/bundle/cbor_stream.h"

namespace obt {
namespace {

constexpr std::size_t kMaximumExtensionCount = 32;

void check_field(std::string_view name, std::uint64_t actual, std::uint64_t expected) {
  if (actual != expected) {
    throw Error(ErrorCode::kMalformedData, "bundle has {}={}, expected {}", name, actual, expected);
  }
}

std::uint64_t read_bounded_field(CborReader& reader, std::string_view name, std::uint64_t maximum) {
  const std::uint64_t value = reader.read_unsigned();
  if (value > maximum) {
    throw Error(ErrorCode::kMalformedData, "bundle has {}={}, expected at most {}", name, value, maximum);
  }
  return value;
}

CrcType read_crc_type(CborReader& reader) {
  return static_cast<CrcType>(
      read_bounded_field(reader, "crc_type", static_cast<std::uint64_t>(CrcType::kCrc32c)));
}

EndpointId read_endpoint(CborReader& reader) {
  check_field("endpoint_item_count", reader.read_array_header(), 2);
  const std::uint64_t scheme = reader.read_unsigned();
  EndpointId endpoint;
  if (scheme == kDtnScheme) {
    check_field("dtn_endpoint", reader.read_unsigned(), 0);
    return endpoint;
  }
  check_field("endpoint_scheme", scheme, kIpnScheme);
  if (const std::uint64_t item_count = reader.read_array_header(); item_count == 3) {  // RFC 9758
    endpoint.node = read_bounded_field(reader, "ipn_allocator", UINT32_MAX) << 32;
    endpoint.node |= read_bounded_field(reader, "ipn_node", UINT32_MAX);
  } else {
    check_field("ipn_item_count", item_count, 2);
    endpoint.node = reader.read_unsigned();
  }
  endpoint.service = reader.read_unsigned();
  return endpoint;
}

void verify_crc(CborReader& reader, CrcType type, std::size_t block_offset) {
  if (type == CrcType::kNone) return;
  const ByteView value = reader.read_byte_string();
  check_field("crc_size", value.size(), get_crc_size(type));
  std::uint32_t crc = 0;
  for (const std::uint8_t byte : value) crc = crc << 8 | byte;
  const ByteView block = reader.get_bytes_since(block_offset);
  check_field("crc", crc, compute_block_crc(type, {block.first(block.size() - value.size())}));
}

PrimaryBlock read_primary_block(CborReader& reader) {
  const std::size_t block_offset = reader.get_offset();
  const std::uint64_t item_count = reader.read_array_header();
  check_field("version", reader.read_unsigned(), kBundleProtocolVersion);
  const std::uint64_t flags = reader.read_unsigned();
  PrimaryBlock block{.flags = flags & ~kBundleIsFragment,
                     .crc_type = read_crc_type(reader),
                     .destination = read_endpoint(reader),
                     .source = read_endpoint(reader),
                     .report_to = read_endpoint(reader)};
  check_field("timestamp_item_count", reader.read_array_header(), 2);
  block.creation_ms = reader.read_unsigned();
  block.sequence_number = reader.read_unsigned();
  block.lifetime_ms = reader.read_unsigned();
  if (flags & kBundleIsFragment) block.fragment = {reader.read_unsigned(), reader.read_unsigned()};
  check_field("primary_item_count", item_count, count_primary_items(block));
  // Section 4.3.1 waives the CRC only under a BPSec integrity block, which is not implemented.
  if (block.crc_type == CrcType::kNone) throw Error(ErrorCode::kMalformedData, "primary block has no CRC");
  verify_crc(reader, block.crc_type, block_offset);
  return block;
}

// Reads up to the block's data.
CanonicalBlock read_block_fields(CborReader& reader) {
  const std::uint64_t item_count = reader.read_array_header();
  const CanonicalBlock block{.type = reader.read_unsigned(),
                             .number = reader.read_unsigned(),
                             .flags = reader.read_unsigned(),
                             .crc_type = read_crc_type(reader)};
  check_field("block_item_count", item_count, count_canonical_items(block.crc_type));
  return block;
}

CanonicalBlock read_canonical_block(CborReader& reader) {
  const std::size_t block_offset = reader.get_offset();
  CanonicalBlock block = read_block_fields(reader);
  block.data = reader.read_byte_string();
  verify_crc(reader, block.crc_type, block_offset);
  return block;
}

bool is_payload_block_next(CborReader reader) { return read_block_fields(reader).type == kPayloadBlockType; }

void add_extension(Bundle& bundle, const CanonicalBlock& block) {
  if (block.number <= kPayloadBlockNumber ||
      std::ranges::count(bundle.extensions, block.number, &CanonicalBlock::number) > 0) {
    throw Error(ErrorCode::kMalformedData, "block_number={} is reserved or repeated", block.number);
  }
  if (bundle.extensions.size() == kMaximumExtensionCount) {
    throw Error(ErrorCode::kMalformedData, "bundle has more than {} extension blocks",
                kMaximumExtensionCount);
  }
  bundle.extensions.push_back(block);
}

// Reads up to the payload block.
Bundle read_leading_blocks(CborReader& reader) {
  if (!reader.skip_marker(kCborIndefiniteArray)) {
    throw Error(ErrorCode::kMalformedData, "bundle does not start with an indefinite-length array");
  }
  Bundle bundle{.primary = read_primary_block(reader)};
  while (!is_payload_block_next(reader)) add_extension(bundle, read_canonical_block(reader));
  return bundle;
}

// `reader` reads from `bytes`.
Bundle read_bundle(CborReader& reader, const Buffer& bytes) {
  Bundle bundle = read_leading_blocks(reader);
  const CanonicalBlock block = read_canonical_block(reader);
  check_field("payload_block_number", block.number, kPayloadBlockNumber);
  if (!reader.skip_marker(kCborBreak)) {
    throw Error(ErrorCode::kMalformedData, "bundle does not end after its payload block");
  }
  bundle.payload_crc_type = block.crc_type;
  bundle.payload = bytes.get_slice(block.data.data() - bytes.data(), block.data.size());
  return bundle;
}

}  // namespace

Bundle decode_bundle(const Buffer& bytes) {
  CborReader reader(bytes.get_view());
  Bundle bundle = read_bundle(reader, bytes);
  check_field("size_bytes", bytes.size(), reader.get_offset());
  return bundle;
}

BundleHead decode_bundle_head(ByteView prefix) {
  CborReader reader(prefix);
  Bundle bundle = read_leading_blocks(reader);
  bundle.payload_crc_type = read_block_fields(reader).crc_type;
  const std::uint64_t payload_bytes = reader.read_byte_string_header();
  return {std::move(bundle), {reader.get_offset(), reader.get_offset() + payload_bytes}};
}

std::vector<Buffer> split_bundles(const Buffer& bytes) {
  std::vector<Buffer> bundles;
  for (CborReader reader(bytes.get_view()); reader.get_offset() < bytes.size();) {
    const std::size_t offset = reader.get_offset();
    read_bundle(reader, bytes);
    bundles.push_back(bytes.get_slice(offset, reader.get_offset() - offset));
  }
  return bundles;
}

}  // namespace obt
