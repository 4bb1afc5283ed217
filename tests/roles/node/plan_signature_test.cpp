// An orbital node adopts only the contacts that a gateway has signed for it.
#include <gmock/gmock.h>

#include "format/plan/plan_version.h"
#include "roles/common/plan_broadcast.h"
#include "roles/node/hostile_fleet.h"

namespace obt {
namespace {

constexpr NodeId kSatellite = HostileFleet::kSatellite;
constexpr NodeId kOtherSatellite = HostileFleet::kOtherSatellite;
constexpr NodeId kStation = HostileFleet::kStation;
constexpr NodeId kGateway = HostileFleet::kGateway;
constexpr std::uint64_t kVersion = compute_next_plan_version(0, 1);

ContactPlan create_plan(std::uint64_t version, double downlink_mbps = 30) {
  std::vector<Contact> contacts;
  for (const NodeId node : {kSatellite, kOtherSatellite}) {
    contacts.push_back({node, kStation, kSimulationEpoch, kSimulationEpoch + 2h,
                        BitRate::from_mbps(downlink_mbps), BitRate::from_mbps(20)});
  }
  return {version, std::move(contacts)};
}

PlanDocument sign_as(NodeId signer, const ContactPlan& plan) {
  return sign_plan(plan, std::array{kSatellite, kOtherSatellite}, signer,
                   NodeKeyRing(create_seeded_key_set(signer, 1)));
}

class PlanSignatureTest : public testing::Test {
 protected:
  // Returns the version that the orbital node has afterwards.
  std::uint64_t offer_document(const PlanDocument& document) {
    EXPECT_TRUE(fleet.send_bundle(
        kSatellite,
        encode_document_bundle({kStation, kSatellite, kSimulationEpoch},
                               {DocumentType::kPlan, Buffer::copy_from(encode_tagged(document))})));
    fleet.run_for(1s);
    return fleet.get_engine(kSatellite).get_snapshot().plan->get_version();
  }

  bool has_problem(std::string_view kind) {
    return std::ranges::count(fleet.get_engine(kSatellite).get_snapshot().nodes.front().problems, kind,
                              &ProblemGroup::kind) > 0;
  }

  HostileFleet fleet{kStation};
  const ContactPlan plan = create_plan(kVersion);
  const PlanDocument signatures = sign_as(kGateway, plan);
};

TEST_F(PlanSignatureTest, RejectsAlteredContactsAndAcceptsTheOriginal) {
  EXPECT_EQ(offer_document(select_orbital_document(create_plan(kVersion, 0), signatures, kSatellite)), 0);
  EXPECT_EQ(offer_document(select_orbital_document({kVersion, {}}, signatures, kSatellite)), 0);
  EXPECT_TRUE(has_problem("plan_rejected"));
  EXPECT_EQ(offer_document(select_orbital_document(plan, signatures, kSatellite)), kVersion);
  EXPECT_FALSE(has_problem("plan_rejected"));
}

TEST_F(PlanSignatureTest, RejectsAnotherVersionOrAnotherNodesPart) {
  PlanDocument document = select_orbital_document(create_plan(kVersion + 1), signatures, kSatellite);
  document.signatures.front().version = kVersion + 1;
  EXPECT_EQ(offer_document(document), 0);

  document = select_orbital_document(plan, signatures, kOtherSatellite);
  auto& by_node = document.signatures.front().by_orbital_node;
  by_node[kSatellite] = by_node.at(kOtherSatellite);
  EXPECT_EQ(offer_document(document), 0);
}

TEST_F(PlanSignatureTest, RejectsTheFormsOfEarlierReleases) {
  EXPECT_EQ(offer_document({encode_plan(plan.select_contacts(kSatellite))}), 0);
  EXPECT_EQ(offer_document({.encoded_plan = encode_plan(create_plan(1))}), 0);
}

TEST_F(PlanSignatureTest, RejectsAStationsSignature) {
  EXPECT_EQ(offer_document(select_orbital_document(plan, sign_as(kStation, plan), kSatellite)), 0);
}

TEST_F(PlanSignatureTest, AssemblesChunksInAnyOrderAndRejectsInvalidOnes) {
  const Bytes document = encode_tagged(select_orbital_document(plan, signatures, kSatellite));
  const auto middle = document.begin() + 100;
  for (const PlanChunk& chunk : {PlanChunk{kVersion, 7, UINT32_MAX, 0, {}}, PlanChunk{kVersion, 7, 2, 2, {}},
                                 PlanChunk{kVersion, 7, 2, 1, {middle, document.end()}},
                                 PlanChunk{kVersion, 7, 2, 0, {document.begin(), middle}}})
    ASSERT_TRUE(fleet.send_message(kSatellite, encode_message(chunk)));
  fleet.run_for(1s);
  const NodeSnapshot snapshot = fleet.get_engine(kSatellite).get_snapshot();
  EXPECT_EQ(snapshot.plan->get_version(), kVersion);
  EXPECT_EQ(snapshot.counters.at("invalid_messages"), 2);
}

}  // namespace
}  // namespace obt
