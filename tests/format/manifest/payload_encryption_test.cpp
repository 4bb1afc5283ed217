// The payload cipher, its form in bundles, and the secrets of pushes and pulls.
#include <gmock/gmock.h>
#include <openssl/evp.h>

#include "format/bundle/transfer_bundle.h"
#include "format/manifest/payload_secrets.h"
#include "format/manifest/random_payload.h"

namespace obt {
namespace {

constexpr NodeId kSatellite = 1;
constexpr NodeId kOtherSatellite = 2;
constexpr NodeId kGateway = 3;
constexpr std::uint64_t kSegmentBytes = kMinimumSegmentBytes;
const PayloadCipher kCipher({1}, {2});

Fragment encrypt_copy(Fragment fragment, const PayloadCipher& cipher = kCipher) {
  fragment.data = Buffer::copy_from(fragment.data.get_view());
  cipher.encrypt_fragment(fragment);
  return fragment;
}

Bytes encode_bundle_bytes(const Fragment& fragment) {
  const Buffer bundle = encode_fragment_bundle({1, 2}, fragment).to_buffer();
  return {bundle.data(), bundle.data() + bundle.size()};
}

TEST(PayloadCipherTest, CounterModeEqualsOpenSsl) {
  SeededRandom random(1);
  for (const std::size_t size_bytes : {1, 15, 16, 32, 255, 256, 257, 4097, 8191, 8192, 65'535, 65'536}) {
    const auto key = random.draw_value<Aes256Ctr::Key>();
    const auto nonce = random.draw_value<Aes256Ctr::Nonce>();
    Bytes bytes = random.draw_bytes(size_bytes);
    Bytes counter_block(nonce.begin(), nonce.end());
    counter_block.insert(counter_block.end(), {0, 0, 0, 1});
    const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(EVP_CIPHER_CTX_new(),
                                                                                  EVP_CIPHER_CTX_free);
    ASSERT_EQ(
        EVP_EncryptInit_ex2(context.get(), EVP_aes_256_ctr(), key.data(), counter_block.data(), nullptr), 1);
    Bytes expected(size_bytes);
    int count = 0;
    ASSERT_EQ(EVP_EncryptUpdate(context.get(), expected.data(), &count, bytes.data(), bytes.size()), 1);
    Bytes output(size_bytes);
    Aes256Ctr(key).transform_bytes(nonce, bytes, output);
    EXPECT_EQ(output, expected) << "size_bytes=" << size_bytes;
    Aes256Ctr(key).transform_bytes(nonce, bytes, bytes);
    EXPECT_EQ(bytes, expected) << "size_bytes=" << size_bytes;
  }
}

// Stations hold ciphertext across upgrades, and nodes of different processors must agree on it.
TEST(PayloadCipherTest, CiphertextIsPinned) {
  const Bytes bundle = encode_bundle_bytes(encrypt_copy(generate_payload(1, 2 * kSegmentBytes + 5)));
  EXPECT_EQ(format_hex(compute_sha256(bundle)),
            "ee4685c954af68e3a10dd61654bde01db9fec59f84c2a783a23a4be1ae552844");
}

TEST(PayloadCipherTest, EachRangeIsEncryptedVerifiedAndDecryptedByItself) {
  const Fragment payload = generate_payload(1, 4 * kSegmentBytes + 1);
  const Fragment whole = encrypt_copy(payload);
  for (std::size_t first = 0; first < payload.count_segments(); ++first) {
    for (std::size_t last = first; last < payload.count_segments(); ++last) {
      const Range range{payload.get_segment_range(first).begin, payload.get_segment_range(last).end};
      const Bytes bundle = encode_bundle_bytes(slice_fragment(whole, range));
      EXPECT_EQ(bundle, encode_bundle_bytes(encrypt_copy(slice_fragment(payload, range))));
      auto received = std::get<Fragment>(decode_transfer_bundle(Buffer::copy_from(bundle)));
      ASSERT_EQ(received.descriptor, whole.descriptor);
      EXPECT_TRUE(verify_fragment(received));
      kCipher.decrypt_fragment(received);
      EXPECT_EQ(encode_bundle_bytes(received), encode_bundle_bytes(slice_fragment(payload, range)));
    }
  }
}

TEST(PayloadCipherTest, BundleHasNoPlaintextAndNoHashStateAndGrowsByItsChecksums) {
  const Fragment payload = generate_payload(1, 3 * kSegmentBytes);
  const Bytes bundle = encode_bundle_bytes(encrypt_copy(payload));
  for (std::size_t index = 0; index < payload.count_segments(); ++index) {
    const Range range = payload.get_segment_range(index);
    EXPECT_TRUE(std::ranges::search(bundle, payload.get_bytes(range).first(8)).empty());
    EXPECT_TRUE(std::ranges::search(bundle, ByteView(payload.get_state_at(range.end)).first(8)).empty());
  }
  EXPECT_EQ(bundle.size(), encode_bundle_bytes(payload).size() + 3 * sizeof(std::uint32_t));
}

// A gateway serves a damaged visible file under the key of the intact one, until it reads the end.
TEST(PayloadCipherTest, OtherBytesUnderOneKeyGetAnotherKeystream) {
  const auto compute_keystream = [](const Fragment& payload, const PayloadCipher& cipher) {
    const Fragment encrypted = encrypt_copy(payload, cipher);
    Bytes keystream(16);
    std::transform(payload.data.data(), payload.data.data() + keystream.size(), encrypted.data.data(),
                   keystream.begin(), std::bit_xor());
    return keystream;
  };
  const Fragment payload = generate_payload(1, 100);
  EXPECT_NE(compute_keystream(payload, kCipher), compute_keystream(generate_payload(2, 100), kCipher));
  EXPECT_NE(compute_keystream(payload, kCipher), compute_keystream(payload, PayloadCipher({1}, {3})));
}

TEST(PayloadCipherTest, CustodianRejectsChangedBytesStatesAndOffsets) {
  const Fragment payload =
      slice_fragment(generate_payload(1, 4 * kSegmentBytes), {kSegmentBytes, 3 * kSegmentBytes});
  const std::vector<std::function<void(Fragment&)>> edits{
      [](Fragment& fragment) { fragment.data.get_view().back() ^= 1; },
      [](Fragment& fragment) { fragment.begin_state[0] ^= 1; },
      [](Fragment& fragment) { fragment.inner_states[0][31] ^= 1; },
      [](Fragment& fragment) { fragment.end_state[20] ^= 1; },
      [](Fragment& fragment) { fragment.offset += kSegmentBytes; },
      [](Fragment& fragment) { fragment.inner_states.clear(); },
      [](Fragment& fragment) { fragment.checksums.clear(); },
      [](Fragment& fragment) { fragment.descriptor.is_encrypted = false; }};
  for (std::size_t index = 0; index < edits.size(); ++index) {
    Fragment fragment = encrypt_copy(payload);
    edits[index](fragment);
    EXPECT_FALSE(verify_fragment(fragment)) << "index=" << index;
  }
}

TEST(PayloadCipherTest, SourceNoticesAChangeSinceItsStoredChecksum) {
  Fragment payload = generate_payload(1, 2 * kSegmentBytes);
  payload.checksums = compute_segment_checksums(payload);
  payload.data.get_view().back() ^= 1;
  EXPECT_THROW(kCipher.encrypt_fragment(payload), Error);
}

class PayloadSecretTest : public testing::Test {
 protected:
  static KeySet create_keys_without_secret(NodeId node, std::uint64_t seed = 1, int rotation_step = 0) {
    KeySet keys = create_seeded_key_set(node, seed, rotation_step);
    keys.payload_keys.clear();
    return keys;
  }

  SeededRandom random{1};
  NodeKeyRing satellite{create_keys_without_secret(kSatellite)};
  NodeKeyRing gateway{create_seeded_key_set(kGateway, 1)};
  PushSealer sealer{satellite, random};
  Manifest manifest{.id = {1, 1}, .orbital_node = kSatellite, .content = Content{.sha256 = {7}}};
};

TEST_F(PayloadSecretTest, EachPushHasItsOwnSecretWhichOnlyGatewaysOpen) {
  Manifest repetition = manifest;
  ++repetition.id.nonce;
  const std::optional<PayloadSecret> secret = sealer.seal_push(manifest);
  ASSERT_TRUE(secret);
  EXPECT_NE(sealer.seal_push(repetition), secret);
  EXPECT_EQ(open_push_secret(decode_tagged<Manifest>(encode_tagged(manifest)), gateway), secret);
  EXPECT_EQ(open_push_secret(manifest, satellite), std::nullopt);
  gateway.replace_keys(create_seeded_key_set(kGateway, 1, /*rotation_step=*/3));
  EXPECT_EQ(open_push_secret(manifest, gateway), secret);
}

TEST_F(PayloadSecretTest, SliceStatesLeaveTheContentAndAreEncrypted) {
  const std::vector<HashState> states{{1, 2, 3, 4, 5, 6, 7, 8}, {1, 2, 3, 4, 5, 6, 7, 8}};
  manifest.content->slice_states = states;
  const Bytes member_checksums(20, 1);
  manifest.content->member_checksums = member_checksums;
  const PayloadCipher cipher(sealer.seal_push(manifest).value(), manifest.content->payload_sha256);
  const Bytes encoded = encode_tagged(manifest);
  EXPECT_TRUE(std::ranges::search(encoded, states[0]).empty());
  EXPECT_NE(manifest.encryption->slice_states.at(0), manifest.encryption->slice_states.at(1));
  EXPECT_EQ(cipher.transform_slice_states(manifest.encryption->slice_states), states);
  EXPECT_TRUE(manifest.content->member_checksums.empty());
  EXPECT_NE(manifest.encryption->member_checksums, member_checksums);
  EXPECT_EQ(cipher.transform_member_checksums(manifest.encryption->member_checksums), member_checksums);
}

TEST_F(PayloadSecretTest, ResealedPushKeepsItsSecretAfterTheArchiveHasLostItsKey) {
  const PayloadSecret secret = sealer.seal_push(manifest).value();
  EXPECT_FALSE(sealer.is_outdated(manifest));
  satellite.replace_keys(create_keys_without_secret(kSatellite, /*seed=*/2));
  gateway.replace_keys(create_seeded_key_set(kGateway, /*seed=*/2));
  EXPECT_EQ(open_push_secret(manifest, gateway), std::nullopt);
  ASSERT_TRUE(sealer.is_outdated(manifest));
  sealer.reseal_push(manifest, secret);
  EXPECT_FALSE(sealer.is_outdated(manifest));
  EXPECT_EQ(open_push_secret(manifest, gateway), secret);
}

TEST_F(PayloadSecretTest, PullsOfOneFileShareASecretThatOnlyTheirOwnNodeUnwraps) {
  const Content content = *manifest.content;
  const Manifest other_request{.id = {2, 2}, .orbital_node = kOtherSatellite};
  const NodeKeyRing other_satellite(create_keys_without_secret(kOtherSatellite));
  const NodeKeyRing other_gateway(create_seeded_key_set(kGateway + 1, 1));
  const PayloadEncryption first = wrap_pull_secret(manifest, content, {}, kGateway, gateway);
  const PayloadEncryption second = wrap_pull_secret(other_request, content, {}, kGateway + 1, other_gateway);
  const std::optional<PayloadSecret> secret = derive_pull_secret(content, first, gateway);
  ASSERT_TRUE(secret);
  EXPECT_EQ(unwrap_pull_secret(manifest, content, first, satellite), secret);
  EXPECT_EQ(unwrap_pull_secret(other_request, content, second, other_satellite), secret);
  EXPECT_EQ(unwrap_pull_secret(manifest, content, first, other_satellite), std::nullopt);
  EXPECT_EQ(unwrap_pull_secret(manifest, {.sha256 = {8}}, first, satellite), std::nullopt);
  EXPECT_NE(derive_pull_secret({.sha256 = {8}}, first, gateway), secret);
  EXPECT_EQ(compute_payload_tag(content, &first), compute_payload_tag(content, &second));
  EXPECT_NE(compute_payload_tag(content, &first), compute_payload_tag(content));
}

TEST_F(PayloadSecretTest, PullKeepsItsPayloadKeyUnlessTheGatewayLacksIt) {
  const Content content = *manifest.content;
  const PayloadEncryption first = wrap_pull_secret(manifest, content, {}, kGateway, gateway);
  gateway.replace_keys(create_seeded_key_set(kGateway, 1, /*rotation_step=*/3));
  EXPECT_EQ(wrap_pull_secret(manifest, content, first, kGateway, gateway).key_id, first.key_id);
  EXPECT_NE(wrap_pull_secret(manifest, content, {}, kGateway, gateway).key_id, first.key_id);
  gateway.replace_keys(create_seeded_key_set(kGateway, /*seed=*/2));
  const PayloadEncryption replacement = wrap_pull_secret(manifest, content, first, kGateway, gateway);
  EXPECT_NE(compute_payload_tag(content, &replacement), compute_payload_tag(content, &first));
}

}  // namespace
}  // namespace obt
