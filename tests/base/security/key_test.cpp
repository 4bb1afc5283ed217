#include <gmock/gmock.h>

#include <fstream>

#include "base/config/text_file.h"
#include "base/core/temporary_directory.h"
#include "base/security/api_credentials.h"
#include "base/security/key_files.h"
#include "base/security/key_generation.h"

namespace obt {
namespace {

using std::filesystem::perms;
using testing::HasSubstr;
using testing::ThrowsMessage;

const ByteView kMessage = as_bytes("message");

class KeyTest : public testing::Test {
 protected:
  KeyTest() { EXPECT_EQ(generate_missing_keys(cluster), 3U); }

  KeySet load_keys(NodeId node) const { return load_key_set(cluster, cluster.get_node(node)); }
  KeyPaths get_paths(NodeId node) const { return get_key_paths(cluster, cluster.get_node(node)); }

  // Whether node 2, with receiver_keys, accepts a tag and a signature made with sender_keys as node 1's.
  static bool is_accepted(const KeySet& sender_keys, const KeySet& receiver_keys) {
    const NodeKeyRing sender(sender_keys), receiver(receiver_keys);
    const bool is_tag_valid =
        verify_message_tag(receiver, 1, kMessage, compute_message_tag(sender, 2, kMessage));
    EXPECT_EQ(receiver.verify_signature(1, kMessage, sender.sign_message(kMessage)), is_tag_valid);
    return is_tag_valid;
  }

  TemporaryDirectory directory;
  ClusterConfig cluster{.key_directory = directory.get_path() / "keys",
                        .nodes = {{"sat", 1}, {"gs-1", 2}, {"gs-2", 3}}};
};

TEST_F(KeyTest, EachPairHasItsOwnKey) {
  EXPECT_TRUE(is_accepted(load_keys(1), load_keys(2)));
  EXPECT_FALSE(is_accepted(load_keys(3), load_keys(2)));
  const NodeKeyRing keys(load_keys(1));
  EXPECT_TRUE(keys.get_pair_keys(99).empty());
  EXPECT_FALSE(verify_message_tag(keys, 99, kMessage, compute_message_tag(keys, 99, kMessage)));
}

TEST_F(KeyTest, SeededKeysAgreeOnlyUnderOneSeed) {
  EXPECT_TRUE(is_accepted(create_seeded_key_set(1, 5), create_seeded_key_set(2, 5)));
  EXPECT_FALSE(is_accepted(create_seeded_key_set(1, 5), create_seeded_key_set(2, 6)));
}

TEST_F(KeyTest, SecretsArePrivateAndExposedOnesAreRefused) {
  EXPECT_EQ(std::filesystem::status(cluster.key_directory / "sat").permissions(), perms::owner_all);
  for (const Path& path : {get_paths(1).secret_keys, get_paths(1).api_token}) {
    std::filesystem::permissions(path, perms::others_read, std::filesystem::perm_options::add);
  }
  EXPECT_THAT([&] { load_keys(1); }, ThrowsMessage<Error>(HasSubstr("chmod 600")));
  EXPECT_THAT([&] { load_api_token(cluster, cluster.nodes[0]); },
              ThrowsMessage<Error>(HasSubstr("chmod 600")));
}

TEST_F(KeyTest, AddingANodeKeepsExistingSecretsAndUpdatesPublicLists) {
  const KeySet earlier_keys = load_keys(1);
  const std::string token = load_api_token(cluster, cluster.nodes[0]);
  NodeKeyRing keys(earlier_keys);
  const std::uint64_t generation = keys.get_generation();
  cluster.nodes.push_back({"archive", 4});
  EXPECT_EQ(generate_missing_keys(cluster), 1U);
  keys.replace_keys(load_keys(1));
  EXPECT_NE(keys.get_generation(), generation);
  EXPECT_EQ(keys.get_pair_keys(4).at(0), NodeKeyRing(load_keys(4)).get_pair_keys(1).at(0));
  EXPECT_TRUE(is_accepted(earlier_keys, load_keys(2)));
  EXPECT_EQ(load_api_token(cluster, cluster.nodes[0]), token);
}

TEST_F(KeyTest, ApiBeyondLoopbackGetsACertificateThatFollowsItsHostAndAuthority) {
  NodeConfig& node = cluster.nodes[0];
  const auto generate_certificate = [&](const char* address) {
    node.api = address;
    generate_missing_keys(cluster);
    return load_api_credentials(cluster, node).tls_context ? read_text_file(get_paths(1).api_certificate)
                                                           : "";
  };
  for (const char* address : {"127.0.0.2:1", "[::1]:1", "LocalHost:1"})
    EXPECT_EQ(generate_certificate(address), "");
  std::set<std::string> certificates{""};
  for (const char* address : {"192.0.2.1:1", "[2001:db8::1]:1", "0.0.0.0:1", "127.example:1"}) {
    EXPECT_TRUE(certificates.insert(generate_certificate(address)).second) << address;
    EXPECT_FALSE(certificates.insert(generate_certificate(address)).second) << address;
  }
  std::filesystem::remove(get_authority_path(cluster));
  EXPECT_TRUE(certificates.insert(generate_certificate("127.example:1")).second);
  node.api_scheme = "http";
  EXPECT_EQ(generate_certificate("192.0.2.1:1"), "");
}

TEST_F(KeyTest, DeletingADirectoryRevokesItsKey) {
  const KeySet revoked_keys = load_keys(1);
  std::filesystem::remove_all(cluster.key_directory / "sat");
  EXPECT_THAT([&] { load_keys(1); }, ThrowsMessage<Error>(HasSubstr("obt keygen")));
  EXPECT_EQ(generate_missing_keys(cluster), 1U);
  EXPECT_FALSE(is_accepted(revoked_keys, load_keys(2)));
}

TEST_F(KeyTest, NodeNeedsOnlyItsOwnDirectoryAndGenerationThereIsRefused) {
  const KeySet station_keys = load_keys(2);
  for (const char* name : {"gs-1", "gs-2"}) std::filesystem::remove_all(cluster.key_directory / name);
  EXPECT_THROW(generate_missing_keys(cluster), Error);
  EXPECT_THROW(rotate_keys(cluster), Error);
  EXPECT_THROW(retire_previous_keys(cluster), Error);
  EXPECT_TRUE(is_accepted(load_keys(1), station_keys));
}

TEST_F(KeyTest, RefusesAnotherNodesKeyAndDoesNotPrintADamagedOne) {
  std::filesystem::rename(get_paths(2).secret_keys, get_paths(1).secret_keys);
  EXPECT_THAT([&] { load_keys(1); }, ThrowsMessage<Error>(HasSubstr("another node")));
  std::ofstream(get_paths(1).secret_keys) << "obt-keys 1\n1 active 0123456789\n";
  EXPECT_THAT([&] { load_keys(1); },
              ThrowsMessage<Error>(AllOf(HasSubstr("secret_keys:2"), Not(HasSubstr("0123456789")))));
}

TEST_F(KeyTest, NodesOneRotationStepApartCommunicateAndRetiredKeysFail) {
  std::vector<std::pair<KeySet, KeySet>> steps;
  const auto record_step = [&] { steps.emplace_back(load_keys(1), load_keys(2)); };
  record_step();
  EXPECT_EQ(rotate_keys(cluster), RotationStep::kStaged);
  record_step();
  EXPECT_EQ(rotate_keys(cluster), RotationStep::kActivated);
  record_step();
  EXPECT_EQ(retire_previous_keys(cluster), 3U);
  record_step();
  for (std::size_t index = 1; index < steps.size(); ++index) {
    EXPECT_TRUE(is_accepted(steps[index - 1].first, steps[index].second)) << "index=" << index;
    EXPECT_TRUE(is_accepted(steps[index].first, steps[index - 1].second)) << "index=" << index;
  }
  EXPECT_TRUE(is_accepted(steps[0].first, steps[2].second));
  EXPECT_FALSE(is_accepted(steps[0].first, steps[3].second));

  const Signature old_signature = NodeKeyRing(steps[0].first).sign_message(as_bytes("manifest"));
  EXPECT_EQ(rotate_keys(cluster), RotationStep::kStaged);
  EXPECT_EQ(rotate_keys(cluster), RotationStep::kActivated);
  const NodeKeyRing later_keys(load_keys(2));
  EXPECT_FALSE(later_keys.verify_signature(1, as_bytes("manifest"), old_signature));
  EXPECT_TRUE(later_keys.verify_retired_signature(1, as_bytes("manifest"), old_signature));
}

TEST_F(KeyTest, OnlyGatewaysGetPayloadKeysAndTheyKeepEveryOne) {
  cluster.nodes.push_back({.name = "archive", .id = 4, .role = Role::kArchive});
  generate_missing_keys(cluster);
  const auto get_active_id = [&] {
    return derive_key_id(*NodeKeyRing(load_keys(1)).find_payload_public_key());
  };
  const auto list_gateway_ids = [&] { return NodeKeyRing(load_keys(4)).list_payload_key_ids(); };
  const KeyId first_id = get_active_id();
  EXPECT_FALSE(std::filesystem::exists(get_paths(1).payload_keys));
  EXPECT_TRUE(NodeKeyRing(load_keys(1)).get_pair_keys(kPayloadKeyOwner).empty());
  rotate_keys(cluster);
  EXPECT_EQ(get_active_id(), first_id);
  const KeyId second_id = list_gateway_ids().at(1);
  rotate_keys(cluster);
  retire_previous_keys(cluster);
  EXPECT_EQ(get_active_id(), second_id);
  for (const Path& path : {get_payload_keys_path(cluster), cluster.key_directory / "archive"}) {
    std::filesystem::remove_all(path);
    generate_missing_keys(cluster);
    EXPECT_THAT(list_gateway_ids(), testing::ElementsAre(second_id, first_id));
  }
  std::filesystem::remove(get_paths(4).payload_keys);
  EXPECT_THAT([&] { load_keys(4); }, ThrowsMessage<Error>(HasSubstr("lacks payload key")));
}

TEST_F(KeyTest, InterruptedStagingIsNotFollowedByActivation) {
  EXPECT_EQ(rotate_keys(cluster), RotationStep::kStaged);
  std::filesystem::remove(get_paths(3).public_keys);
  EXPECT_EQ(rotate_keys(cluster), RotationStep::kStaged);
}

}  // namespace
}  // namespace obt
