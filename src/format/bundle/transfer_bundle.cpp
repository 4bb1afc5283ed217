#include "format/bundle/transfer_bundle.h"

#include <boost/endian/conversion.hpp>

#include "format/bundle/bundle_format.h"
#include "format/manifest/hash_chain.h"

namespace obt {
namespace {

// The ipn service number identifies the content and its format version (docs/bundle-format.md).
constexpr std::uint64_t kPushService = 10;
constexpr std::uint64_t kPullService = 11;
constexpr std::uint64_t kFirstDocumentService = 12;

constexpr std::size_t kEndMarkerBytes = 1;

constexpr std::uint64_t kHashChainBlockType = 200;
constexpr std::uint64_t kHashChainBlockNumber = 2;
constexpr std::uint64_t kInnerStatesBlockType = 202;
constexpr std::uint64_t kInnerStatesBlockNumber = 4;
// Added to the segment size in KiB. Release 0.4.0 rejects the bundle for that size.
constexpr std::uint8_t kEncryptionFlag = 1;
// Previous node, bundle age and hop count matter only to a node that forwards the same bundle.
constexpr std::array<std::uint64_t, 5> kKnownBlockTypes = {6, 7, 10, kHashChainBlockType,
                                                           kInnerStatesBlockType};

// Only custody ends a transfer, so no relay may expire its bundles, however wrong the creator's clock was.
constexpr std::uint64_t kLifetimeMs = std::chrono::years(50) / 1ms;

PrimaryBlock create_primary_block(const BundleAddress& address, std::uint64_t service) {
  return {.flags = kBundleMustNotBeFragmented,
          .destination = {address.destination, service},
          .source = {address.source, service},
          .creation_ms = to_dtn_time_ms(address.creation_time),
          .sequence_number = address.sequence_number,
          .lifetime_ms = kLifetimeMs};
}

Bytes encode_hash_chain_block(const Fragment& fragment) {
  Encoder encoder;
  encoder.write(fragment.end_state);
  if (fragment.offset > 0) encoder.write(fragment.begin_state);
  encoder.write(fragment.descriptor.orbital_node);
  const bool is_encrypted = fragment.descriptor.is_encrypted;
  encoder.write(fragment.descriptor.segment_bytes / kKibibyte + (is_encrypted ? kEncryptionFlag : 0));
  if (is_encrypted) {
    OBT_CHECK(fragment.checksums.size() == fragment.count_segments());
    for (const std::uint32_t checksum : fragment.checksums) {
      std::array<std::uint8_t, sizeof checksum> bytes;
      boost::endian::store_big_u32(bytes.data(), checksum);
      encoder.write(bytes);
    }
  }
  if (fragment.payload_tag != 0) encoder.write(fragment.payload_tag);
  return encoder.take_bytes();
}

// Empty if the bundle has no such block.
std::vector<HashState> decode_inner_states(const Bundle& bundle, std::size_t expected_count) {
  const auto block = std::ranges::find(bundle.extensions, kInnerStatesBlockType, &CanonicalBlock::type);
  if (block == bundle.extensions.end()) return {};
  auto states = decode_value<std::vector<HashState>>(block->data);
  if (states.size() != expected_count) {
    throw Error(ErrorCode::kMalformedData, "fragment has inner_state_count={}, expected {}", states.size(),
                expected_count);
  }
  return states;
}

Fragment decode_fragment(const Bundle& bundle, Direction direction) {
  const auto block = std::ranges::find(bundle.extensions, kHashChainBlockType, &CanonicalBlock::type);
  if (block == bundle.extensions.end()) throw Error(ErrorCode::kMalformedData, "fragment has no chain block");
  const auto position = bundle.primary.fragment.value_or(FragmentPosition{0, bundle.payload.size()});
  Decoder decoder(block->data);
  Fragment fragment{.offset = position.offset, .data = bundle.payload, .begin_state = kInitialHashState};
  decoder.read(fragment.end_state);
  if (fragment.offset > 0) decoder.read(fragment.begin_state);
  const auto orbital_node = decoder.read_value<NodeId>();
  const auto segment_field = decoder.read_value<std::uint8_t>();
  fragment.descriptor = {
      .id = {bundle.primary.creation_ms, bundle.primary.sequence_number},
      .orbital_node = orbital_node,
      .direction = direction,
      .size_bytes = position.total_bytes,
      .segment_bytes = static_cast<std::uint32_t>((segment_field & ~kEncryptionFlag) * kKibibyte),
      .is_encrypted = (segment_field & kEncryptionFlag) != 0};
  if (fragment.data.size() > kMaximumFragmentBytes ||
      !is_valid_fragment_range(fragment.descriptor, fragment.get_range())) {
    throw Error(ErrorCode::kMalformedData,
                "invalid fragment: offset={} size_bytes={} total_bytes={} segment_bytes={}", fragment.offset,
                fragment.data.size(), position.total_bytes, fragment.descriptor.segment_bytes);
  }
  if (fragment.descriptor.is_encrypted) fragment.checksums.resize(fragment.count_segments());
  for (std::uint32_t& checksum : fragment.checksums)
    checksum = boost::endian::load_big_u32(decoder.read_raw(sizeof checksum).data());
  if (direction == Direction::kPull && !decoder.get_remaining().empty()) decoder.read(fragment.payload_tag);
  fragment.inner_states = decode_inner_states(bundle, fragment.count_segments() - 1);
  return fragment;
}

// RFC 9171 section 5.6, step 4.
void check_unknown_blocks(const Bundle& bundle) {
  for (const CanonicalBlock& block : bundle.extensions) {
    if ((block.flags & kBlockDeletesBundleIfUnknown) &&
        std::ranges::count(kKnownBlockTypes, block.type) == 0) {
      throw Error(ErrorCode::kMalformedData, "bundle requires the unsupported block_type={}", block.type);
    }
  }
}

std::variant<Fragment, Document> decode_content(const Bundle& decoded) {
  check_unknown_blocks(decoded);
  if (decoded.primary.flags & kBundleIsAdministrativeRecord) {
    throw Error(ErrorCode::kMalformedData, "administrative records are not supported");
  }
  const std::uint64_t service = decoded.primary.destination.service;
  if (service == kPushService) return decode_fragment(decoded, Direction::kPush);
  if (service == kPullService) return decode_fragment(decoded, Direction::kPull);
  const std::uint64_t type_index = service - kFirstDocumentService;
  if (type_index > static_cast<std::uint64_t>(DocumentType::kMaximum) || decoded.primary.fragment) {
    throw Error(ErrorCode::kMalformedData, "bundle for service={} is not a whole document", service);
  }
  return Document{static_cast<DocumentType>(type_index), decoded.payload};
}

}  // namespace

EncodedBundle encode_fragment_bundle(const BundleAddress& address, const Fragment& fragment,
                                     CrcType payload_crc_type) {
  const PayloadDescriptor& descriptor = fragment.descriptor;
  PrimaryBlock primary =
      create_primary_block(address, descriptor.direction == Direction::kPush ? kPushService : kPullService);
  primary.creation_ms = descriptor.id.creation_ms;
  primary.sequence_number = descriptor.id.nonce;
  if (fragment.get_range() != Range{0, descriptor.size_bytes}) {
    primary.flags = 0;
    primary.fragment = {fragment.offset, descriptor.size_bytes};
  }
  const Bytes hash_chain_block = encode_hash_chain_block(fragment);
  const Bytes inner_states = encode_value(fragment.inner_states);
  Bundle bundle{.primary = primary,
                .extensions = {{.type = kHashChainBlockType,
                                .number = kHashChainBlockNumber,
                                .data = hash_chain_block}},
                .payload_crc_type = payload_crc_type,
                .payload = fragment.data};
  if (!fragment.inner_states.empty()) {
    bundle.extensions.push_back(
        {.type = kInnerStatesBlockType, .number = kInnerStatesBlockNumber, .data = inner_states});
  }
  return encode_bundle(bundle);
}

EncodedBundle encode_document_bundle(const BundleAddress& address, const Document& document) {
  const std::uint64_t service = kFirstDocumentService + static_cast<std::uint64_t>(document.type);
  return encode_bundle({.primary = create_primary_block(address, service), .payload = document.data});
}

Buffer allocate_bundle_buffer(std::size_t size) {
  if (size < kMinimumSegmentBytes) return Buffer::allocate(size);
  const std::size_t padding = (kEndMarkerBytes - size) % kDirectIoAlignment;
  return Buffer::allocate_aligned(padding + size).get_slice(padding, size);
}

std::optional<std::size_t> find_fragment_bundle_size(ByteView prefix) try {
  const auto [bundle, payload_range] = decode_bundle_head(prefix);
  if (payload_range.size() > kMaximumFragmentBytes) return std::nullopt;
  const std::size_t crc_bytes = get_crc_size(bundle.payload_crc_type);
  return payload_range.end + (crc_bytes > 0 ? 1 + crc_bytes : 0) + kEndMarkerBytes;
} catch (const Error&) {
  return std::nullopt;
}

std::variant<Fragment, Document> decode_transfer_bundle(const Buffer& bundle) {
  return decode_content(decode_bundle(bundle));
}

IntervalSet find_complete_segments(const IntervalSet& bundle_ranges, std::size_t head_bytes,
                                   Range fragment_range, std::uint32_t segment_bytes) {
  if (!bundle_ranges.contains_range({0, head_bytes})) return {};
  IntervalSet complete;
  for (std::uint64_t begin = 0; begin < fragment_range.size(); begin += segment_bytes) {
    const std::uint64_t end = std::min(begin + segment_bytes, fragment_range.size());
    if (bundle_ranges.contains_range({head_bytes + begin, head_bytes + end}))
      complete.add_range({fragment_range.begin + begin, fragment_range.begin + end});
  }
  return complete;
}

std::vector<Fragment> decode_partial_bundle(const PartialBundle& partial) try {
  const ByteView bytes = partial.bytes.get_view();
  auto [bundle, payload_range] =
      decode_bundle_head(bytes.first(partial.received_ranges.find_first_overlap({0, bytes.size()}).end));
  if (payload_range.size() > kMaximumFragmentBytes) return {};
  bundle.payload = Buffer::allocate_aligned(payload_range.size());
  const ByteView payload = bytes.subspan(payload_range.begin);
  std::copy_n(payload.data(), std::min(payload.size(), payload_range.size()), bundle.payload.data());

  const std::variant<Fragment, Document> content = decode_content(bundle);
  const Fragment* fragment = std::get_if<Fragment>(&content);
  if (fragment == nullptr || fragment->inner_states.empty()) return {};
  std::vector<Fragment> slices;
  for (const Range range :
       find_complete_segments(partial.received_ranges, payload_range.begin, fragment->get_range(),
                              fragment->descriptor.segment_bytes)) {
    slices.push_back(slice_fragment(*fragment, range));
  }
  return slices;
} catch (const Error&) {
  return {};
}

}  // namespace obt
