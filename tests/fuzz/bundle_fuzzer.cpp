// Bundles, their fragments and documents, and manifests.
#include "format/bundle/transfer_bundle.h"
#include "format/manifest/payload_secrets.h"
#include "format/manifest/random_payload.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/sample_manifest.h"

namespace obt {

namespace {

const NodeKeyRing& get_keys() {
  static const NodeKeyRing keys(create_seeded_key_set(1));
  return keys;
}

Document create_manifest_document(const Manifest& manifest) {
  return {DocumentType::kManifest, Buffer::copy_from(encode_tagged(manifest))};
}

void open_secrets(const Manifest& manifest) {
  if (!manifest.content || !manifest.encryption) return;
  unwrap_pull_secret(manifest, *manifest.content, *manifest.encryption, get_keys());
  if (const std::optional<PayloadSecret> secret = open_push_secret(manifest, get_keys()))
    PayloadCipher(*secret, {}).transform_slice_states(manifest.encryption->slice_states);
}

}  // namespace

std::vector<Bytes> create_seed_inputs() {
  const BundleAddress address{1, 2};
  const Fragment payload = generate_payload(1, kMinimumSegmentBytes + 10);
  Fragment encrypted = generate_payload(1, 10);
  PayloadCipher({}, {}).encrypt_fragment(encrypted);
  Manifest sealed = create_sample_manifest();
  sealed.content->slice_states.resize(2);
  SeededRandom random(1);
  PushSealer sealer(get_keys(), random);
  sealer.reseal_push(sealed, sealer.seal_push(sealed).value());
  std::vector<Bytes> seeds;
  for (const EncodedBundle& encoded :
       {encode_fragment_bundle(address, generate_payload(1, 10)),
        encode_fragment_bundle(address, slice_fragment(payload, {kMinimumSegmentBytes, payload.data.size()})),
        encode_fragment_bundle(address, encrypted),
        encode_document_bundle(address, create_manifest_document(create_sample_manifest())),
        encode_document_bundle(address, create_manifest_document(sealed))}) {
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
      if (verify_fragment(*fragment) && fragment->descriptor.is_encrypted) {
        PayloadCipher({}, {}).decrypt_fragment(*fragment);
        verify_fragment(*fragment);
      }
    } else {
      const auto manifest = decode_tagged<Manifest>(std::get<Document>(content).data.get_view());
      validate_manifest(manifest);
      open_secrets(manifest);
    }
  }
}

}  // namespace obt
