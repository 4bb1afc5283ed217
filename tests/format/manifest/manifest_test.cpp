#include "format/manifest/manifest.h"

#include <gtest/gtest.h>

#include "base/security/node_key_ring.h"

namespace obt {
namespace {

using namespace std::string_literals;

Manifest create_manifest() {
  return {.id = {1, 2},
          .orbital_node = 1,
          .stream = "checkpoints",
          .name = "step-1.pt",
          .content = Content{.size_bytes = 5, .payload_bytes = 5}};
}

TEST(TransferIdTest, TextFormRoundTripsInEitherCase) {
  const TransferId id{0xc6843b7400, UINT64_MAX};
  EXPECT_EQ(to_string(id), "000000c6843b7400ffffffffffffffff");
  EXPECT_EQ(parse_transfer_id("000000C6843B7400ffffffffffffffff"), id);
  for (const std::string& text : {""s, "12"s, std::string(31, '0') + "g", "-" + std::string(31, '1')}) {
    EXPECT_THROW(parse_transfer_id(text), Error) << text;
  }
}

TEST(TransferIdTest, DtnTimeCountsFrom2000AndIsNeverZero) {
  const WallTime time = std::chrono::sys_days(std::chrono::year(2000) / 1 / 2);
  EXPECT_EQ(to_dtn_time_ms(time), 86'400'000U);
  EXPECT_EQ(get_creation_time({86'400'000, 0}), time);
  EXPECT_EQ(to_dtn_time_ms(WallTime::min()), 1U);
  EXPECT_GT(get_creation_time({UINT64_MAX, 0}), time);
}

TEST(NameTest, AcceptsUnicodeSpacesAndPunctuation) {
  for (const std::string& name : {"a"s, ".hidden"s, "..."s, "-r"s, "données 模型 🚀"s,
                                  R"(50% <b>&"it's"?#\:*)"s, std::string(255, 'x')}) {
    EXPECT_NO_THROW(validate_file_name(name)) << name;
    EXPECT_NO_THROW(validate_stream_name(name)) << name;
    EXPECT_NO_THROW(validate_object_name("shards/" + name)) << name;
  }
}

TEST(NameTest, RejectsNamesThatEscapeOrCannotBeDisplayed) {
  for (const std::string& name :
       {""s, "."s, ".."s, "/"s, "/etc"s, "../a"s, "a/../b"s, "a//b"s, "a/"s, "a\0b"s, "a\nb"s, "\x1b[2J"s,
        "\xff"s, "\xc0\xaf"s, "\xe2\x82"s, std::string(256, 'x')}) {
    EXPECT_THROW(validate_file_name(name), Error) << name;
    EXPECT_THROW(validate_stream_name(name), Error) << name;
    EXPECT_THROW(validate_object_name(name), Error) << name;
  }
  EXPECT_THROW(validate_file_name("a/b"), Error);
}

TEST(ManifestTest, RejectsInconsistentFields) {
  EXPECT_NO_THROW(validate_manifest(create_manifest()));
  std::vector<Manifest> manifests(6, create_manifest());
  manifests[0].name = "a/b";
  manifests[1].content.reset();
  manifests[2].content->segment_bytes = 0;
  manifests[3].content->payload_bytes = 4;
  manifests[4].content->size_bytes = manifests[4].content->payload_bytes = kMaximumPayloadBytes + 1;
  manifests[5].order.predecessor = manifests[5].id;
  for (const Manifest& manifest : manifests) EXPECT_THROW(validate_manifest(manifest), Error);
}

TEST(ManifestTest, SignatureCoversEveryEncodedByte) {
  const NodeKeyRing verifier(create_seeded_key_set(2));
  Manifest manifest = create_manifest();
  sign_manifest(manifest, 1, NodeKeyRing(create_seeded_key_set(1)));
  const Bytes encoded = encode_tagged(manifest);
  const auto is_accepted = [&](const Bytes& bytes) {
    try {
      return verify_manifest_signature(decode_tagged<Manifest>(bytes), verifier);
    } catch (const Error&) {
      return false;
    }
  };
  EXPECT_TRUE(is_accepted(encoded));
  for (std::size_t index = 0; index < encoded.size(); ++index) {
    Bytes altered = encoded;
    altered[index] ^= 1;
    EXPECT_FALSE(is_accepted(altered)) << "index=" << index;
  }
}

TEST(ManifestTest, AnotherNodeCannotSignForTheSource) {
  Manifest manifest = create_manifest();
  sign_manifest(manifest, 1, NodeKeyRing(create_seeded_key_set(3)));
  EXPECT_FALSE(verify_manifest_signature(manifest, NodeKeyRing(create_seeded_key_set(2))));
}

}  // namespace
}  // namespace obt
