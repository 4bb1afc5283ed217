#include <gmock/gmock.h>

#include "base/security/fleet_editor.h"

namespace obt {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

class FleetDocumentTest : public testing::Test {
 protected:
  static constexpr NodeId kSatellite = 1;
  static constexpr NodeId kStation = 2;
  static constexpr NodeId kGateway = 3;

  FleetDocumentTest() { revise_document(); }

  FleetRevision revise_document() {
    FleetRevision revision = revise_fleet_document(document, edit, fleet_key);
    document = revision.document;
    edit.requests_new_keys = false;
    return revision;
  }

  void expect_refusal(const std::string& text) {
    EXPECT_THAT([&] { revise_document(); }, ThrowsMessage<Error>(HasSubstr(text)));
  }

  KeyPair get_issued_key(NodeId node) {
    return create_seeded_key_set(node, key_seeds[node]).own_keys.front();
  }
  const FleetMember& get_member(NodeId node) const { return *document.find_member(node); }
  FleetChanges get_changes() const { return decode_tagged<FleetChanges>(encode_fleet_document(document)); }

  void report_keys(NodeId node, const std::vector<PublicKey>& keys) {
    edit.reports[node] = {.fleet_version = document.header.version};
    std::ranges::transform(keys, std::back_inserter(edit.reports[node].key_ids), derive_key_id);
  }

  // Every node has the document, and the station has proposed new_key.
  void stage_station_key() {
    edit.requests_new_keys = true;
    revise_document();
    report_keys(kStation, {old_key});
    edit.reports[kStation].proposal =
        sign_key_proposal(get_member(kStation), new_key, get_issued_key(kStation));
    revise_document();
    for (const NodeId node : {kSatellite, kGateway})
      report_keys(node, {get_issued_key(node).get_public_key()});
    report_keys(kStation, {old_key, new_key});
  }

  const KeyPair fleet_key{KeySeed{1}};
  std::map<NodeId, std::uint64_t> key_seeds;
  const PublicKey old_key = get_issued_key(kStation).get_public_key();
  const PublicKey new_key = KeyPair(KeySeed{2}).get_public_key();
  ClusterConfig cluster{.nodes = {{"sat", kSatellite, Role::kOrbital},
                                  {"gs", kStation, Role::kStation},
                                  {"archive", kGateway, Role::kArchive}}};
  FleetEdit edit{cluster, [this](const NodeConfig& node) { return IssuedKeys{{get_issued_key(node.id)}}; }};
  FleetDocument document;
};

TEST_F(FleetDocumentTest, UnchangedFleetKeepsItsVersion) {
  const std::uint64_t version = document.header.version;
  EXPECT_THAT(revise_document().changed_names, IsEmpty());
  EXPECT_EQ(document.header.version, version);
}

TEST_F(FleetDocumentTest, AddedNodeChangesNoOtherMember) {
  const FleetDocument base = document;
  cluster.nodes.push_back({"gs-2", 4, Role::kStation});
  EXPECT_THAT(revise_document().added_names, ElementsAre("gs-2"));
  const FleetChanges changes{document.signed_header, {get_member(4).encoded}, true};
  EXPECT_EQ(encode_fleet_document(apply_fleet_changes(base, changes)), encode_fleet_document(document));
  EXPECT_LT(encode_tagged(changes).size(), 500);
}

TEST_F(FleetDocumentTest, EveryChangedByteIsRejected) {
  const Bytes bytes = encode_fleet_document(document);
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    Bytes changed = bytes;
    changed[index] ^= 1;
    try {
      // The flag has_orbital_members is not signed, and the members verify with either value.
      EXPECT_EQ(decode_fleet_document(changed).members.size(), 3);
      EXPECT_GE(index + 2, bytes.size());
    } catch (const Error& error) {
      EXPECT_EQ(error.get_code(), ErrorCode::kMalformedData);
    }
  }
}

TEST_F(FleetDocumentTest, OutdatedKeyDirectoryReinstatesNoReplacedKey) {
  const auto is_outdated = ThrowsMessage<Error>(HasSubstr("is outdated"));
  for (const PublicKey& key : {old_key, new_key}) {
    edit.payload_key = key;
    revise_document();
  }
  edit.payload_key = old_key;
  EXPECT_THAT([&] { revise_document(); }, is_outdated);
  edit.payload_key.reset();

  key_seeds[kStation] = 9;
  EXPECT_THAT([&] { revise_document(); }, ThrowsMessage<Error>(HasSubstr("--replace-key gs")));
  edit.replaced_nodes = {kStation};
  revise_document();
  key_seeds[kStation] = 0;
  EXPECT_THAT([&] { revise_document(); }, is_outdated);
  const NodeConfig station = cluster.nodes[1];
  cluster.nodes.erase(cluster.nodes.begin() + 1);
  revise_document();
  cluster.nodes.insert(cluster.nodes.begin() + 1, station);
  EXPECT_THAT([&] { revise_document(); }, is_outdated);
  edit.restored_nodes = {kStation};
  revise_document();
  edit.restored_nodes.clear();
  EXPECT_THAT(revise_document().changed_names, IsEmpty());
  EXPECT_THAT(get_member(kStation).identity.keys, ElementsAre(old_key));
}

TEST_F(FleetDocumentTest, RemovalCannotBeOmitted) {
  const FleetDocument base = document;
  cluster.nodes.erase(cluster.nodes.begin() + 1);
  EXPECT_THAT(revise_document().removed_names, ElementsAre("gs"));
  EXPECT_THAT(get_member(kStation).identity.keys, IsEmpty());
  for (const bool has_orbital_members : {false, true})
    EXPECT_THROW(apply_fleet_changes(base, {document.signed_header, {}, has_orbital_members}), Error);
}

TEST_F(FleetDocumentTest, OrbitalMemberOfAPartialDocumentNeedsItsCertificateAndCannotBeReplayed) {
  FleetChanges old_changes = get_changes();
  old_changes.has_orbital_members = false;
  cluster.nodes[0].name = "renamed";
  revise_document();
  FleetChanges changes = get_changes();
  changes.has_orbital_members = false;
  const FleetDocument partial = apply_fleet_changes({}, changes);
  changes.members = {old_changes.members.front()};
  EXPECT_EQ(apply_fleet_changes(partial, changes).find_member(kSatellite)->identity.name, "renamed");
  changes.members = {
      sign_member({.id = kSatellite, .version = UINT64_MAX}, {}, get_issued_key(kStation))->encoded};
  EXPECT_THROW(apply_fleet_changes(partial, changes), Error);
}

TEST_F(FleetDocumentTest, RemovedNodeReturnsOnlyWithANewKeyOrOnRequest) {
  const ClusterConfig complete_cluster = cluster;
  cluster.nodes.erase(cluster.nodes.begin() + 1);
  revise_document();
  cluster = complete_cluster;
  EXPECT_THAT([&] { revise_document(); }, ThrowsMessage<Error>(HasSubstr("was removed")));
  const FleetDocument removal = document;
  edit.restored_nodes = {kStation};
  EXPECT_THAT(revise_document().added_names, ElementsAre("gs"));
  EXPECT_THAT(get_member(kStation).identity.keys, ElementsAre(old_key));
  document = removal;
  edit.restored_nodes.clear();
  key_seeds[kStation] = 7;
  EXPECT_THAT(revise_document().added_names, ElementsAre("gs"));
  EXPECT_THAT(get_member(kStation).details.retired_keys, IsEmpty());
}

TEST_F(FleetDocumentTest, MemberKeepsItsKeyIfTheKeyDirectoryLacksIt) {
  edit.read_issued_keys = [](const NodeConfig&) { return IssuedKeys(); };
  EXPECT_THAT(revise_document().changed_names, IsEmpty());
  cluster.nodes.push_back({"new", 9, Role::kStation});
  EXPECT_THAT([&] { revise_document(); }, ThrowsMessage<Error>(HasSubstr("obt keygen")));
}

TEST_F(FleetDocumentTest, RotationByFilesReinstatesNoRetiredKey) {
  stage_station_key();
  revise_document();
  report_keys(kStation, {new_key, old_key});
  revise_document();
  const KeyPair file_key(KeySeed{3});
  edit.read_issued_keys = [&](const NodeConfig& node) {
    return node.id == kStation ? IssuedKeys{{file_key, get_issued_key(kStation)}} : IssuedKeys();
  };
  revise_document();
  EXPECT_THAT(get_member(kStation).identity.keys, ElementsAre(file_key.get_public_key()));
}

TEST_F(FleetDocumentTest, OnlyLinkOfASatelliteChangesItsTransportOnlyByForce) {
  cluster.links = {{kSatellite, kStation, "", LinkProtocol::kPlainLtp}};
  EXPECT_THAT([&] { revise_document(); }, ThrowsMessage<Error>(HasSubstr("every link of sat")));
  edit.ignores_lagging_nodes = true;
  EXPECT_THAT(revise_document().changed_names, ElementsAre("sat"));
}

TEST_F(FleetDocumentTest, LastLinkChangesOnlyAfterTheSatelliteUsesAnother) {
  cluster.nodes.push_back({"gs-2", 4, Role::kStation});
  for (const bool removes_station : {false, true}) {
    const ClusterConfig first_cluster = cluster;
    const FleetDocument first_document = document;
    edit.reports.clear();
    cluster.links = {{kSatellite, 4, "", LinkProtocol::kPlainLtp}};
    revise_document();
    if (removes_station) {
      cluster.nodes.erase(cluster.nodes.begin() + 1);
    } else {
      cluster.links.push_back({kSatellite, kStation, "", LinkProtocol::kPlainLtp});
    }
    expect_refusal("every link of sat");
    edit.reports[kSatellite] = {.fleet_version = document.header.version, .needs_restart = true};
    expect_refusal("Restart sat first");
    edit.reports[kSatellite].needs_restart = false;
    EXPECT_NO_THROW(revise_document());
    cluster = first_cluster;
    document = first_document;
  }
}

TEST_F(FleetDocumentTest, SatelliteChangesListenOnlyBehindAnotherAddressAndAForcedChangeCanBeReverted) {
  cluster.nodes[0].listen = "a:1";
  expect_refusal("space_address");
  cluster.nodes[0].space_address = "modem:1";
  revise_document();
  cluster.nodes[0].space_address.clear();
  cluster.nodes[0].listen = "a:2";
  edit.ignores_lagging_nodes = true;
  revise_document();
  edit.ignores_lagging_nodes = false;
  cluster.nodes[0].listen = "a:1";
  EXPECT_THAT(revise_document().changed_names, ElementsAre("sat"));
}

TEST_F(FleetDocumentTest, SatelliteOfTheOldReleaseKeepsItsLinkAndItsPlans) {
  cluster.nodes[0].transmit = TransmitPolicy::kPlanned;
  revise_document();
  edit.reports[kSatellite] = {.fleet_version = document.header.version, .may_run_old_release = true};
  for (const LinkConfig& link : {LinkConfig{kSatellite, kStation, "modem:1"},
                                 LinkConfig{kStation, kSatellite, "", LinkProtocol::kLtp}}) {
    cluster.links = {link};
    expect_refusal("upgrade it");
  }
  cluster.links.clear();
  cluster.nodes[0].transmit = TransmitPolicy::kAlways;
  expect_refusal("upgrade it");
  edit.reports[kSatellite].may_run_old_release = false;
  cluster.links = {{kSatellite, kStation, "modem:1"}};
  EXPECT_THAT(revise_document().changed_names, ElementsAre("sat"));
}

TEST_F(FleetDocumentTest, SilentStationKeepsTheAddressOfAGateway) {
  edit.reports[kStation] = {.fleet_version = document.header.version, .is_silent = true};
  cluster.links = {{kStation, kGateway, "nat:1"}};
  expect_refusal("gs is silent");
  cluster.links.clear();
  cluster.nodes[2].listen = "a:1";
  expect_refusal("gs is silent");
  edit.reports[kStation].is_silent = false;
  EXPECT_THAT(revise_document().changed_names, ElementsAre("archive"));
}

TEST_F(FleetDocumentTest, RoleCannotChange) {
  cluster.nodes[1].role = Role::kArchive;
  EXPECT_THAT([&] { revise_document(); }, ThrowsMessage<Error>(HasSubstr("a new id")));
}

TEST_F(FleetDocumentTest, RotationTakesEachStepAfterTheNodeHasConfirmedTheLast) {
  stage_station_key();
  EXPECT_THAT(get_member(kStation).identity.keys, ElementsAre(old_key, new_key));
  for (int count = 0; count < 2; ++count) {
    revise_document();
    EXPECT_THAT(get_member(kStation).identity.keys, ElementsAre(new_key, old_key));
  }
  report_keys(kStation, {new_key, old_key});
  EXPECT_THAT(revise_document().rotating_names, ElementsAre("sat", "archive"));
  revise_document();
  EXPECT_THAT(get_member(kStation).identity.keys, ElementsAre(new_key));
  EXPECT_THAT(get_member(kStation).details.retired_keys, ElementsAre(old_key));
}

TEST_F(FleetDocumentTest, ProposalNeedsTheMembersOwnSignature) {
  edit.requests_new_keys = true;
  revise_document();
  edit.reports[kSatellite].proposal =
      sign_key_proposal(get_member(kSatellite), new_key, get_issued_key(kStation));
  EXPECT_THAT(revise_document().changed_names, IsEmpty());
}

TEST_F(FleetDocumentTest, ActivationWaitsForANodeThatCouldNotCatchUp) {
  stage_station_key();
  edit.reports[kSatellite].fleet_version.reset();
  EXPECT_THAT(revise_document().lagging_names, ElementsAre("sat"));
  edit.reports[kSatellite] = {.fleet_version = 0, .may_run_old_release = true};
  EXPECT_THAT(revise_document().lagging_names, ElementsAre("sat"));
  edit.reports[kSatellite].fleet_version = 1 << kFleetVersionTagBits;
  cluster.crosslink_plan = "crosslinks.csv";
  EXPECT_THAT(revise_document().lagging_names, ElementsAre("sat"));
  cluster.crosslink_plan.clear();
  EXPECT_THAT(revise_document().changed_names, ElementsAre("gs"));
}

}  // namespace
}  // namespace obt
