#include "base/config/cluster_config.h"

#include "base/config/temporary_text_file.h"

namespace obt {
namespace {

const std::string kCluster = R"(plan = "plan.csv"
[archive]
store = "archive/"
[[nodes]]
name = "sat-01"
id = 101
role = "Orbital"
listen = "127.0.0.1:4101"
api = "127.0.0.1:8101"
storage_bytes = "2TB"
[[nodes]]
name = "gs-01"
id = 1
role = "station"
listen = "127.0.0.1:4001"
api = "[::1]:8001"
backhaul_mbps = 0.5
space_address = "127.0.0.1:5001"
[[links]]
from = "gs-01"
to = "sat-01"
address = "127.0.0.1:5101"
protocol = "plain-ltp"
)";

ClusterConfig load_text(std::string_view text) {
  return load_cluster_config(TemporaryTextFile(text).get_path());
}

TEST(ClusterConfigTest, ReadsValuesAndResolvesPaths) {
  const TemporaryTextFile file("\xEF\xBB\xBF" + kCluster);
  const ClusterConfig config = load_cluster_config(file.get_path());
  EXPECT_EQ(config.archive.store, file.get_path().parent_path() / "archive");
  EXPECT_EQ(config.get_node(101).data_directory, file.get_path().parent_path() / "data/sat-01");
  EXPECT_EQ(config.get_node("sat-01").storage_bytes, 2'000'000'000'000U);
  EXPECT_EQ(config.get_node(1).backhaul, BitRate{500'000});
  EXPECT_EQ(config.get_peer_address(101, 1), "127.0.0.1:5001");
  EXPECT_EQ(config.get_peer_address(1, 101), "127.0.0.1:5101");
  EXPECT_EQ(config.get_link_protocol(101, 1), LinkProtocol::kPlainLtp);
}

TEST(ClusterConfigTest, GroundAddressKeepsTcp) {
  ClusterConfig config = load_text(kCluster);
  config.nodes.push_back(config.get_node(1));
  config.nodes.back().id = 102;
  config.nodes.back().ground_address = "192.0.2.1:4001";
  EXPECT_EQ(config.get_link_protocol(1, 102), LinkProtocol::kTcp);
}

TEST(ClusterConfigTest, ReadsWhatItFormats) {
  ClusterConfig config = load_text(kCluster);
  config.nodes[0].name = "Troms\u00f8 \"1\"";
  const std::string text = format_cluster_config(config);
  EXPECT_EQ(load_text(text).nodes[0].name, config.nodes[0].name);
  EXPECT_EQ(format_cluster_config(load_text(text)), text);
}

TEST(ClusterConfigTest, ReadsMirrorAndRejectsOneThatOverlapsTheStore) {
  const MirrorConfig mirror{"s3://bucket/prefix", "https://other.example", "site-b"};
  ClusterConfig config = load_text(kCluster);
  config.archive.mirror = mirror;
  EXPECT_EQ(load_text(format_cluster_config(config)).archive.mirror, mirror);
  config.archive.mirror = {config.archive.store + "/mirror"};
  EXPECT_THAT([&] { load_text(format_cluster_config(config)); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("overlaps the archive's store")));
}

// Release 0.4.0 rejects the key.
TEST(ClusterConfigTest, FormatsCrosslinkPlanOnlyIfItIsSet) {
  EXPECT_THAT(format_cluster_config(load_text(kCluster)), testing::Not(testing::HasSubstr("crosslink")));
  const ClusterConfig config = load_text("crosslink_plan = \"ring.csv\"\n" + kCluster);
  EXPECT_EQ(config.crosslink_plan, config.plan.parent_path() / "ring.csv");
  EXPECT_EQ(load_text(format_cluster_config(config)).crosslink_plan, config.crosslink_plan);
}

TEST(ClusterConfigTest, ReportsLineAndCause) {
  const std::vector<std::array<std::string, 3>> cases = {
      {"storage_bytes", "storage", ":10: storage: unknown key"},
      {"id = 1\n", "id = 101\n", ":13: id: duplicate node id 101"},
      {"id = 1\n", "id = 0\n", ":13: id: 0 is not an integer of 1 to"},
      {"id = 1\n", "", ":11: id: this key is required"},
      {"id = 1\n", "id = \n", ":13: "},
      {"gs-01", "SAT-01", ":12: name: duplicate node name"},
      {"gs-01", "../gs", ":12: name: node name '../gs'"},
      {"Orbital", "satellite", ":7: role: 'satellite' is not one of"},
      {":4101", ":70000", ":8: listen: '127.0.0.1:70000' is not HOST:PORT"},
      {"0.5", "-1", ":17: backhaul_mbps: the rate -1"},
      {"to = \"sat-01\"", "to = \"sat-02\"", ":21: to: no node is named 'sat-02'"},
      {"plan = \"plan.csv\"", "protocol = \"plain-ltp\"", ":1: protocol: plain-ltp is unauthenticated"}};
  for (const auto& [original, replacement, expected_message] : cases) {
    std::string text = kCluster;
    text.replace(text.find(original), original.size(), replacement);
    EXPECT_THAT([&] { load_text(text); }, throws_error_with(expected_message));
  }
}

TEST(ClusterConfigTest, RejectsAKeyWithTooManyComponents) {
  std::string text;
  for (int index = 0; index < 200'000; ++index) text += "a.";
  EXPECT_THAT([&] { load_text(text + "a = 1\n" + kCluster); },
              throws_error_with(":1: the file has over 4096 dots"));
}

}  // namespace
}  // namespace obt
