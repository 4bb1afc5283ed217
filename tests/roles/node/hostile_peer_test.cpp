// One node's keys must not let it act as another node or forge a file.
#include <gtest/gtest.h>

#include "archive/recovery/messages.h"
#include "format/manifest/hash_chain.h"
#include "format/plan/plan_encoding.h"
#include "roles/common/plan_document.h"
#include "roles/node/hostile_fleet.h"

namespace obt {
namespace {

constexpr NodeId kSatellite = HostileFleet::kSatellite;
constexpr NodeId kStation = HostileFleet::kStation;
constexpr NodeId kGateway = HostileFleet::kGateway;

Manifest create_manifest(const Bytes& content) {
  const Sha256Digest digest = compute_sha256(content);
  return {.id = {1, 1},
          .orbital_node = kSatellite,
          .stream = "stream",
          .name = "forged",
          .content = Content{.size_bytes = content.size(),
                             .sha256 = digest,
                             .payload_bytes = content.size(),
                             .payload_sha256 = digest}};
}

EncodedBundle encode_whole_payload(const PayloadDescriptor& descriptor, const Bytes& content) {
  Fragment fragment{descriptor, 0, Buffer::copy_from(content), kInitialHashState, compute_sha256(content)};
  fragment.checksums = compute_segment_checksums(fragment);
  return encode_fragment_bundle({kStation, kGateway, kSimulationEpoch}, fragment);
}

std::uint64_t count_invalid_messages(HostileFleet& fleet, NodeId node) {
  return fleet.get_engine(node).get_snapshot().counters.at("invalid_messages");
}

TEST(HostileStationTest, CannotDeclareATransferFinal) {
  HostileFleet fleet(kStation);
  const TransferId id = fleet.push_file(Bytes(1000, 7)).id;
  const Bytes notice =
      encode_message(FinalNotice{id, kSatellite, TransferState::kVisible, 1, kSimulationEpoch});
  Envelope envelope{.origin = kGateway, .destination = kSatellite, .message = notice};
  envelope.tag = compute_message_tag(fleet.get_hostile_keys(), kSatellite, encode_value(envelope));

  ASSERT_TRUE(fleet.send_message(kSatellite, notice));
  ASSERT_TRUE(fleet.send_message(kSatellite, encode_message(envelope)));
  fleet.run_for(2s);

  EXPECT_FALSE(fleet.get_engine(kSatellite).get_catalog().has_final_status(id));
  EXPECT_EQ(fleet.get_engine(kSatellite).get_snapshot().nodes.front().used_bytes, 1000);
  EXPECT_EQ(count_invalid_messages(fleet, kSatellite), 1);
}

TEST(HostileStationTest, PostedEnvelopeWithAnotherKeyIsCountedButIsNoProblem) {
  HostileFleet fleet(kStation);
  for (const bool is_posted : {true, false}) {
    const Envelope envelope{.origin = kGateway,
                            .destination = kSatellite,
                            .is_posted = is_posted,
                            .message = encode_message(CommandList{})};
    ASSERT_TRUE(fleet.send_message(kSatellite, encode_message(envelope)));
    fleet.run_for(2s);
    EXPECT_EQ(std::ranges::count(fleet.get_engine(kSatellite).get_problems().list_problems(0),
                                 "message_rejected", &ProblemGroup::kind),
              is_posted ? 0 : 1);
  }
  EXPECT_EQ(count_invalid_messages(fleet, kSatellite), 2);
}

TEST(HostileStationTest, CannotOrderAPull) {
  HostileFleet fleet(kStation);
  Manifest order = create_manifest(Bytes(10, 1));
  order.direction = Direction::kPull;

  ASSERT_TRUE(fleet.send_message(kSatellite, encode_message(CommandList{{{.manifest = order}}})));
  fleet.run_for(2s);

  EXPECT_FALSE(fleet.get_engine(kSatellite).get_catalog().find_status(order.id));
}

TEST(HostileStationTest, CannotSubmitAFileInAnOrbitalNodesName) {
  HostileFleet fleet(kStation);
  const Bytes content(1000, 9);
  Manifest signed_as_itself = create_manifest(content);
  Manifest signed_as_satellite = signed_as_itself;
  sign_manifest(signed_as_itself, kStation, fleet.get_hostile_keys());
  sign_manifest(signed_as_satellite, kSatellite, fleet.get_hostile_keys());

  ASSERT_TRUE(
      fleet.send_message(kGateway, encode_message(ManifestList{{signed_as_itself, signed_as_satellite}})));
  ASSERT_TRUE(fleet.send_bundle(kGateway, encode_whole_payload(signed_as_itself.get_descriptor(), content)));
  fleet.run_for(40s);

  EXPECT_EQ(count_invalid_messages(fleet, kGateway), 2);
  EXPECT_FALSE(fleet.get_engine(kGateway).get_catalog().has_final_status(signed_as_itself.id));
}

TEST(HostileStationTest, CannotReplaceTheContentOfAGenuineManifest) {
  HostileFleet fleet(kStation);
  const Bytes content(1000, 7);
  const TransferId id = fleet.push_file(content).id;
  const auto document = std::get<Document>(decode_transfer_bundle(fleet.received_bundles.at(0)));
  const auto manifests = decode_tagged<std::vector<Manifest>>(document.data.get_view());
  const PayloadDescriptor descriptor = manifests.at(0).get_descriptor();
  const Catalog& catalog = fleet.get_engine(kGateway).get_catalog();

  ASSERT_TRUE(fleet.send_message(kGateway, encode_message(ManifestList{manifests})));
  for (const PayloadDescriptor& forged_descriptor : {describe_plaintext(descriptor), descriptor}) {
    ASSERT_TRUE(fleet.send_bundle(kGateway, encode_whole_payload(forged_descriptor, Bytes(1000, 9))));
    fleet.run_for(40s);
    EXPECT_FALSE(catalog.has_final_status(id));
  }

  const auto genuine = std::get<Fragment>(decode_transfer_bundle(fleet.received_bundles.at(1)));
  EXPECT_FALSE(std::ranges::equal(genuine.data.get_view(), content));
  ASSERT_TRUE(fleet.send_bundle(kGateway, encode_fragment_bundle({kStation, kGateway}, genuine)));
  fleet.run_for(40s);
  EXPECT_EQ(catalog.find_status(id)->state, TransferState::kVisible);
}

TEST(HostileStationTest, CannotAnswerAPullWithItsOwnContent) {
  HostileFleet fleet(kStation);
  const Bytes content(1000, 9);
  Manifest reply = create_manifest(content);
  reply.id = fleet.pull_object().id;
  reply.direction = Direction::kPull;
  reply.outcome.state = TransferState::kActive;
  sign_manifest(reply, kGateway, fleet.get_hostile_keys());

  ASSERT_TRUE(fleet.send_message(kSatellite, encode_message(ManifestList{{reply}})));
  ASSERT_TRUE(fleet.send_bundle(kSatellite, encode_whole_payload(reply.get_descriptor(), content)));
  fleet.run_for(5s);

  EXPECT_EQ(count_invalid_messages(fleet, kSatellite), 1);
  EXPECT_FALSE(fleet.get_engine(kSatellite).get_catalog().has_final_status(reply.id));
}

TEST(HostileStationTest, CannotReplaceTheFleetsPlanOrBlockLaterOnes) {
  HostileFleet fleet(kStation);
  const auto encode_empty_plan = [](std::uint64_t version) {
    return encode_document_bundle(
        {kStation, kGateway, kSimulationEpoch},
        {DocumentType::kPlan,
         Buffer::copy_from(encode_tagged(PlanDocument{encode_plan(ContactPlan(version, {}))}))});
  };

  ASSERT_TRUE(fleet.send_bundle(kGateway, encode_empty_plan(1)));
  ASSERT_TRUE(fleet.send_bundle(kSatellite, encode_empty_plan(UINT64_MAX)));
  fleet.run_for(2s);

  EXPECT_EQ(fleet.get_engine(kGateway).get_snapshot().plan->get_version(), 0);
  EXPECT_EQ(fleet.get_engine(kSatellite).get_snapshot().plan->get_version(), 0);
}

TEST(HostileOrbitalNodeTest, CannotSendAnotherNodesFragments) {
  HostileFleet fleet(HostileFleet::kOtherSatellite);
  const Bytes content(1000, 9);

  ASSERT_TRUE(
      fleet.send_bundle(kStation, encode_whole_payload(create_manifest(content).get_descriptor(), content)));
  fleet.run_for(1s);

  EXPECT_EQ(count_invalid_messages(fleet, kStation), 1);
  EXPECT_EQ(fleet.get_engine(kStation).get_snapshot().nodes.front().used_bytes, 0);
}

}  // namespace
}  // namespace obt
