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
    const MembershipCopies copies{{&disk, fmt::format("/data-{}", node)},
                                  {&disk, fmt::format("/keys-{}", node)}};
    for (const Path& directory : {copies.data.directory, copies.keys.directory})
      disk.create_directory(directory);
    return {copies, file_cluster, node, create_seeded_key_set(node)};
  }

  SharedFleetDocument apply_cluster() {
    FleetEdit edit{cluster,
                   [this](const NodeConfig& node) {
                     return IssuedKeys{create_seeded_key_set(node.id, key_seeds[node.id]).own_keys};
                   },
                   payload_key};
    edit.replaced_nodes = {kStation, kGateway};
    edit.requests_new_keys = requests_new_keys;
    document = revise_fleet_document(document, edit, fleet_key).document;
    return std::make_shared<FleetDocument>(document);
  }

  void store_document(Membership& membership, const SharedFleetDocument& new_document) {
    membership.set_document(new_document, random);
    synchronize_copies(membership);
  }

  void synchronize_copies(Membership& membership) {
    if (const auto job = membership.prepare_synchronization())
      membership.finish_synchronization(job(), random);
  }

  // The key directory is then as release 0.5.0 left it.
  void remove_documents() {
    disk.remove_path("/data-1");
    disk.remove_path("/keys-1/fleet_document");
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
  bool requests_new_keys = false;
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
  remove_documents();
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
  remove_documents();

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
  remove_documents();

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
  disk.flip_bit("/data-2/fleet_document", 300);
  EXPECT_EQ(open_membership(kStation).get_version(), document.header.version);
  disk.flip_bit("/keys-2/fleet_document", 300);
  EXPECT_EQ(open_membership(kStation).get_version(), 0);
}

TEST_F(MembershipTest, GeneratedKeySurvivesAnyFaultOfOneCopy) {
  requests_new_keys = true;
  Membership membership = open_membership(kSatellite);
  store_document(membership, apply_cluster());
  const PublicKey key = membership.find_key_proposal().value().key;
  const auto expect_key = [&](Membership& restarted) {
    for (int count = 0; count < 2; ++count) synchronize_copies(restarted);
    EXPECT_EQ(restarted.find_key_proposal().value().key, key);
    EXPECT_EQ(restarted.get_version(), document.header.version);
    EXPECT_FALSE(restarted.prepare_synchronization());
  };
  for (const Path directory : {"/keys-1", "/data-1"}) {
    disk.flip_bit(directory / "fleet_state", 100);
    Membership damaged = open_membership(kSatellite);
    expect_key(damaged);
    disk.remove_path(directory);
    Membership wiped = open_membership(kSatellite);
    expect_key(wiped);
  }

  KeySet foreign_keys = create_seeded_key_set(kSatellite);
  foreign_keys.fleet_key = KeyPair(KeySeed{2}).get_public_key();
  membership.set_file_keys(foreign_keys);
  synchronize_copies(membership);
  foreign_keys.fleet_key = fleet_key.get_public_key();
  membership.set_file_keys(foreign_keys);
  expect_key(membership);
}

TEST_F(MembershipTest, ReloadRefillsAReplacedKeyDirectoryAlsoDuringASynchronization) {
  requests_new_keys = true;
  Membership membership = open_membership(kSatellite);
  membership.set_document(apply_cluster(), random);
  const MembershipCopies outdated_copies = membership.prepare_synchronization()();
  disk.remove_path("/keys-1");
  disk.create_directory("/keys-1");
  membership.set_file_keys(create_seeded_key_set(kSatellite));
  membership.finish_synchronization(outdated_copies, random);
  while (membership.prepare_synchronization()) synchronize_copies(membership);
  disk.remove_path("/data-1");
  EXPECT_EQ(open_membership(kSatellite).find_key_proposal().value().key,
            membership.find_key_proposal().value().key);
}

TEST_F(MembershipTest, UnreadableFilesAreAwaitedAndNeverReplaced) {
  requests_new_keys = true;
  Membership membership = open_membership(kSatellite);
  store_document(membership, apply_cluster());
  disk.remove_path("/data-1");
  disk.create_directory("/data-1");
  // A directory in a file's place cannot be read, and is no damaged file.
  disk.remove_path("/keys-1/fleet_document");
  disk.rename_path("/keys-1/fleet_state", "/state", RenameMode::kReplace);
  disk.create_directory("/keys-1/fleet_state");
  Membership restarted({{&disk, "/data-1"}, {&disk, "/keys-1"}}, file_cluster, kSatellite,
                       create_seeded_key_set(kSatellite));
  disk.remove_path("/keys-1/fleet_state");
  disk.rename_path("/state", "/keys-1/fleet_state", RenameMode::kReplace);
  EXPECT_THAT(list_keys(restarted, kSatellite, kStation), IsEmpty());
  store_document(restarted, membership.get_document());
  synchronize_copies(restarted);
  EXPECT_EQ(open_membership(kSatellite).find_key_proposal().value().key,
            membership.find_key_proposal().value().key);
}

TEST_F(MembershipTest, FragmentsChangeLinksOnlyWithTheFleetKeysSignatureAndNeverBack) {
  Membership satellite = open_membership(kSatellite);
  satellite.set_document(apply_cluster(), random);
  const auto create_fragments = [&](const std::string& address) {
    cluster.links = {{kSatellite, kStation, address}};
    Membership station = open_membership(kStation);
    station.set_document(apply_cluster(), random);
    return station.list_fragments(kSatellite, 0);
  };
  const auto receive_fragments = [&](const std::vector<Introduction>& fragments) {
    for (const Introduction& fragment : fragments) {
      EXPECT_LT(encode_tagged(fragment).size(), 450);
      try {
        satellite.add_introduction(fragment);
      } catch (const Error& error) {
        EXPECT_EQ(error.get_code(), ErrorCode::kMalformedData);
      }
    }
    return update_members(file_cluster, satellite, kSatellite).cluster.get_peer_address(kSatellite, kStation);
  };
  const std::string address = std::string(250, 'm') + ":2";
  const std::vector<Introduction> earlier = create_fragments("modem:1");
  const std::vector<Introduction> later = create_fragments(address);
  ASSERT_GT(later.size(), 1);
  for (std::size_t index = 0; index < later.size(); ++index) {
    for (std::size_t offset = 0; offset < later[index].fragment->data.size(); ++offset) {
      std::vector<Introduction> altered = later;
      altered[index].fragment->data[offset] ^= 1;
      ASSERT_EQ(receive_fragments(altered), "b:1");
    }
  }
  EXPECT_EQ(receive_fragments(later), address);
  EXPECT_EQ(receive_fragments(earlier), address);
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

TEST_F(MembershipTest, RunningNodeLearnsOfARemovedMemberThatItHasNeverKnown) {
  cluster.nodes.push_back({"sat-2", 5, Role::kOrbital, "e:1", "e:2"});
  apply_cluster();
  remove_node(5);
  Membership membership = open_membership(kGateway);
  membership.set_document(apply_cluster(), random);
  const MemberUpdate update = update_members(file_cluster, membership, kGateway);
  EXPECT_THAT(update.deferred_changes, IsEmpty());
  EXPECT_EQ(update.cluster.get_node(5).name, "sat-2@5");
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
