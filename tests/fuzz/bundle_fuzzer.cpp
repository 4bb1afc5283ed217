// Bundles, their fragments and documents, and manifests.
#include "format/bundle/transfer_bundle.h"
#include "format/manifest/random_payload.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/sample_manifest.h"

namespace obt {

std::vector<Bytes> create_seed_inputs() {
  const BundleAddress address{1, 2};
  const Fragment payload = generate_payload(1, kMinimumSegmentBytes + 10);
  const Document manifest{DocumentType::kManifest,
                          Buffer::copy_from(encode_tagged(create_sample_manifest()))};
  std::vector<Bytes> seeds;
  for (const EncodedBundle& encoded :
       {encode_fragment_bundle(address, generate_payload(1, 10)),
        encode_fragment_bundle(address, slice_fragment(payload, {kMinimumSegmentBytes, payload.data.size()})),
        encode_document_bundle(address, manifest)}) {
    // Without its optional CRCs, a mutated bundle reaches the decoders of its content.
    Bundle bundle = decode_bundle(encoded.to_buffer());
    bundle.payload_crc_type = CrcType::kNone;
    for (CanonicalBlock& block : bundle.extensions) block.crc_type = CrcType::kNone;
    for (const EncodedBundle& seed : {encoded, encode_bundle(bundle)}) {
      seed.copy_bytes(0, seeds.emplace_back(seed.size()));
    }
  }
  return seeds;
}

void run_fuzz_input(ByteView input) {
  for (const Buffer& bytes : split_bundles(Buffer::copy_from(input))) {
    const Bundle bundle = decode_bundle(bytes);
    OBT_CHECK(decode_bundle(encode_bundle(bundle).to_buffer()).primary == bundle.primary);
    auto content = decode_transfer_bundle(bytes);
    if (auto* fragment = std::get_if<Fragment>(&content)) {
      OBT_CHECK(is_valid_fragment_range(fragment->descriptor, fragment->get_range()));
      verify_fragment(*fragment);
    } else {
      validate_manifest(decode_tagged<Manifest>(std::get<Document>(content).data.get_view()));
    }
  }
}

}  // namespace obt
