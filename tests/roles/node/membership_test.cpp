#include <gmock/gmock.h>

#include "base/security/fleet_editor.h"
#include "base/simulation/seeded_random.h"
#include "base/simulation/simulated_file_system.h"
#include "roles/node/fleet/member_resolution.h"

namespace obt {
namespace {

using testing::IsEmpty;
using testing::Not;
using testing::SizeIs;

class MembershipTest : public testing::Test {
 protected:
  static constexpr NodeId kSatellite = 1;
  static constexpr NodeId kStation = 2;
  static constexpr NodeId kOtherStation = 3;
  static constexpr NodeId kGateway = 4;

  Membership open_membership(NodeId node) {
    return {{disk, fmt::format("/document-{}", node), disk, fmt::format("/state-{}", node)},
            file_cluster,
            node,
            create_seeded_key_set(node)};
  }

  SharedFleetDocument apply_cluster() {
    const FleetEdit edit{cluster,
                         [this](const NodeConfig& node) {
                           return IssuedKeys{create_seeded_key_set(node.id, key_seeds[node.id]).own_keys};
                         },
                         payload_key};
    document = revise_fleet_document(document, edit, fleet_key).document;
    return std::make_shared<FleetDocument>(document);
  }

  void store_document(Membership& membership, const SharedFleetDocument& new_document) {
    membership.set_document(new_document, random);
    membership.prepare_document_write()();
    if (const auto write_state = membership.prepare_state_write()) write_state();
    membership.handle_state_write();
  }

  Introduction introduce_node(NodeId node, const SharedFleetDocument& known_document) {
    Membership membership = open_membership(node);
    membership.set_document(known_document, random);
    return membership.list_introductions({node}).front();
  }

  std::vector<PublicKey> list_keys(const Membership& membership, NodeId self, NodeId peer) const {
    return membership.resolve_keys(update_members(file_cluster, membership, self).cluster)
        .list_public_keys(peer);
  }

  void remove_node(NodeId id) {
    std::erase_if(cluster.nodes, [&](const NodeConfig& node) { return node.id == id; });
  }

  const ClusterConfig file_cluster{.nodes = {{"sat", kSatellite, Role::kOrbital, "a:1", "a:2"},
                                             {"gs-1", kStation, Role::kStation, "b:1", "b:2"},
                                             {"gs-2", kOtherStation, Role::kStation, "c:1", "c:2"},
                                             {"archive", kGateway, Role::kArchive, "d:1", "d:2"}}};
  ClusterConfig cluster = file_cluster;
  std::map<NodeId, std::uint64_t> key_seeds;
  std::optional<PublicKey> payload_key;
  KeyPair fleet_key{KeySeed{1}};
  FleetDocument document;
  SimulatedFileSystem disk{1};
  SeededRandom random{1};
};

TEST_F(MembershipTest, FirstDocumentNeedsTheEndorsementOfAGatewayInTheNodesOwnFiles) {
  Membership membership = open_membership(kSatellite);
  cluster.nodes[1].role =
      Role::kArchive;  // A station signs a document, in which it endorses its own fleet key.
  key_seeds[kGateway] = 9;
  const SharedFleetDocument forgery = apply_cluster();
  EXPECT_THROW(membership.set_document(forgery, random), Error);
  Introduction introduction{kStation,
                            1,
                            fleet_key.get_public_key(),
                            forgery->find_member(kStation)->encoded,
                            kStation,
                            forgery->find_member(kStation)->details.endorsements.at(0)};
  EXPECT_FALSE(membership.add_introduction(introduction));
  EXPECT_EQ(membership.get_version(), 0);
}

TEST_F(MembershipTest, EndorsedFleetKeyIsTheOnlyOneAlsoAfterADiskLoss) {
  Membership membership = open_membership(kSatellite);
  store_document(membership, apply_cluster());
  disk.remove_path("/document-1");
  fleet_key = KeyPair(KeySeed{2});
  document = {};
  EXPECT_THROW(open_membership(kSatellite).set_document(apply_cluster(), random), Error);
}

TEST_F(MembershipTest, IntroductionAddsAStationAndCannotUndoItsRemoval) {
  Membership membership = open_membership(kSatellite);
  membership.set_document(apply_cluster(), random);
  cluster.nodes.push_back({"gs-3", 5, Role::kStation, "e:1", "e:2"});
  Membership station = open_membership(5);
  station.set_document(apply_cluster(), random);
  const Introduction introduction = station.list_introductions({5}).front();
  EXPECT_LT(encode_tagged(introduction).size(), 500);
  EXPECT_TRUE(membership.add_introduction(introduction));
  EXPECT_THAT(list_keys(membership, kSatellite, 5), SizeIs(1));
  remove_node(5);
  membership.set_document(apply_cluster(), random);
  EXPECT_FALSE(membership.add_introduction(introduction));
  EXPECT_THAT(list_keys(membership, kSatellite, 5), IsEmpty());
}

TEST_F(MembershipTest, RevokedKeysStayRevokedAfterTheDataDirectoryIsLost) {
  Membership membership = open_membership(kSatellite);
  const SharedFleetDocument old_document = apply_cluster();
  remove_node(kOtherStation);
  key_seeds[kStation] = 9;
  const SharedFleetDocument new_document = apply_cluster();
  store_document(membership, new_document);
  disk.remove_path("/document-1");

  Membership wiped = open_membership(kSatellite);
  for (const NodeId station : {kStation, kOtherStation}) {
    wiped.add_introduction(introduce_node(station, old_document));
    EXPECT_THAT(list_keys(wiped, kSatellite, station), IsEmpty());
  }
  wiped.set_document(old_document, random);
  EXPECT_THAT(list_keys(wiped, kSatellite, kOtherStation), IsEmpty());
  EXPECT_TRUE(wiped.has_lost_document());
  EXPECT_TRUE(wiped.add_introduction(introduce_node(kStation, new_document)));
  EXPECT_EQ(list_keys(wiped, kSatellite, kStation), new_document->find_member(kStation)->identity.keys);
}

TEST_F(MembershipTest, PayloadKeyStaysAfterADiskLossAndAReplay) {
  Membership membership = open_membership(kSatellite);
  const SharedFleetDocument document_without_key = apply_cluster();
  payload_key = KeyPair(KeySeed{2}).get_public_key();
  const SharedFleetDocument document_with_former_key = apply_cluster();
  payload_key = KeyPair(KeySeed{3}).get_public_key();
  store_document(membership, apply_cluster());
  disk.remove_path("/document-1");

  Membership wiped = open_membership(kSatellite);
  EXPECT_EQ(list_keys(wiped, kSatellite, kPayloadKeyOwner), std::vector{*payload_key});
  for (const SharedFleetDocument& replayed : {document_without_key, document_with_former_key}) {
    wiped.set_document(replayed, random);
    EXPECT_EQ(list_keys(wiped, kSatellite, kPayloadKeyOwner), std::vector{*payload_key});
  }
}

TEST_F(MembershipTest, ReplayedDocumentIsRefusedAlsoAfterARestart) {
  Membership membership = open_membership(kSatellite);
  const SharedFleetDocument old_document = apply_cluster();
  remove_node(kOtherStation);
  store_document(membership, apply_cluster());
  EXPECT_THROW(membership.set_document(old_document, random), Error);
  EXPECT_THROW(open_membership(kSatellite).set_document(old_document, random), Error);
}

TEST_F(MembershipTest, DamagedDocumentIsIgnored) {
  Membership membership = open_membership(kStation);
  store_document(membership, apply_cluster());
  EXPECT_EQ(open_membership(kStation).get_version(), document.header.version);
  disk.flip_bit("/document-2", 300);
  EXPECT_EQ(open_membership(kStation).get_version(), 0);
}

TEST_F(MembershipTest, RunningGatewayDefersTheReplacementOfAnOrbitalNode) {
  apply_cluster();
  remove_node(kSatellite);
  cluster.nodes.push_back({"sat", 5, Role::kOrbital, "a:1", "a:2"});
  Membership membership = open_membership(kGateway);
  membership.set_document(apply_cluster(), random);

  const MemberUpdate update = update_members(file_cluster, membership, kGateway);
  EXPECT_THAT(update.deferred_changes, SizeIs(1));
  EXPECT_THAT(list_keys(membership, kGateway, kSatellite), IsEmpty());
  EXPECT_THAT(list_keys(membership, kGateway, 5), IsEmpty());
  const ClusterConfig restarted = resolve_members(file_cluster, membership, kGateway);
  EXPECT_EQ(restarted.get_node("sat").id, 5);
  EXPECT_EQ(restarted.get_node(kSatellite).name, "sat@1");
  EXPECT_THAT(membership.resolve_keys(restarted).list_retired_keys(kSatellite), Not(IsEmpty()));
  EXPECT_EQ(update_members(file_cluster, membership, kStation).cluster.get_node("sat").id, 5);
}

TEST_F(MembershipTest, RunningNodeKeepsTheTransportOfEachPeer) {
  cluster.links = {{kStation, kGateway, "modem:1"}, {kSatellite, kStation, "modem:2"}};
  Membership membership = open_membership(kGateway);
  membership.set_document(apply_cluster(), random);
  const MemberUpdate update = update_members(file_cluster, membership, kGateway);
  EXPECT_THAT(update.deferred_changes, SizeIs(1));
  EXPECT_EQ(update.cluster.get_link_protocol(kGateway, kStation), LinkProtocol::kTcp);
  EXPECT_EQ(
      update_members(file_cluster, membership, kSatellite).cluster.get_peer_address(kSatellite, kStation),
      "modem:2");
}

}  // namespace
}  // namespace obt
