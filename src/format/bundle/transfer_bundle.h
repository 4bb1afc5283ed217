// The mapping of fragments, manifests and plans onto BPv7 bundles (RFC 9171).
#pragma once

#include "format/bundle/bundle.h"
#include "format/manifest/fragment.h"

namespace obt {

enum class DocumentType {
  kManifest,
  kPlan,
  kLinkControl,
  kEncapsulatedBundle,
  kMaximum = kEncapsulatedBundle
};

// An unfragmented bundle whose payload is opaque to this layer.
struct Document {
  DocumentType type = DocumentType::kManifest;
  Buffer data;
};

struct BundleAddress {
  NodeId source = kNoNode;       // The sending custodian.
  NodeId destination = kNoNode;  // The next custodian.
  WallTime creation_time;
  std::uint32_t sequence_number = 0;
};

// The hash chain covers the data, so only other DTN software has a use for the payload block's CRC.
EncodedBundle encode_fragment_bundle(const BundleAddress& address, const Fragment& fragment,
                                     CrcType payload_crc_type = CrcType::kCrc32c);
EncodedBundle encode_document_bundle(const BundleAddress& address, const Document& document);
// Memory to receive a bundle in. The data of a fragment without a payload CRC is then aligned for direct I/O.
Buffer allocate_bundle_buffer(std::size_t size);
// The size that a bundle's head announces. nullopt if `prefix` lacks part of the head, if the head is
// malformed, or if the payload is larger than a fragment.
std::optional<std::size_t> find_fragment_bundle_size(ByteView prefix);
// The result shares the memory of `bundle`. Checks CRCs, and a fragment's descriptor, alignment and bounds.
// Throws kMalformedData.
std::variant<Fragment, Document> decode_transfer_bundle(const Buffer& bundle);

// The segments of fragment_range that a receiver can verify if it has only bundle_ranges of their bundle.
IntervalSet find_complete_segments(const IntervalSet& bundle_ranges, std::size_t head_bytes,
                                   Range fragment_range, std::uint32_t segment_bytes);
// One fragment for each run of those segments. None if the bundle's head has a gap or is malformed.
std::vector<Fragment> decode_partial_bundle(const PartialBundle& partial);

}  // namespace obt
