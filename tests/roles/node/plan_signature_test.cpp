// An orbital node adopts only the contacts that a gateway has signed for it.
#include <gmock/gmock.h>

#include "format/plan/plan_encoding.h"
#include "format/plan/plan_version.h"
#include "format/plan/relayed_contacts.h"
#include "roles/common/plan_broadcast.h"
#include "roles/common/plan_document.h"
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

PartSignatures sign_as(NodeId signer, const ContactPlan& plan, NodeId node = kSatellite) {
  return sign_part(select_orbital_part(plan, node), node, signer,
                   NodeKeyRing(create_seeded_key_set(signer, 1)));
}

PlanDocument create_part_document(const ContactPlan& plan, const PartSignatures& signatures) {
  return {
      .parts = {{kSatellite, {compute_plan_delta(select_orbital_part(plan, kSatellite), {}), signatures}}}};
}

PlanDocument create_beacon_document(const ContactPlan& plan, const PartSignatures& signatures) {
  return create_contacts_document(plan, kSatellite, signatures);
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
  const PartSignatures signatures = sign_as(kGateway, plan);
};

// The parameter creates one of the two forms of a document.
struct PlanFormTest : PlanSignatureTest, testing::WithParamInterface<decltype(&create_part_document)> {
  std::uint64_t offer_plan(const ContactPlan& offered_plan, const PartSignatures& offered_signatures) {
    return offer_document(GetParam()(offered_plan, offered_signatures));
  }
};
INSTANTIATE_TEST_SUITE_P(, PlanFormTest, testing::Values(create_part_document, create_beacon_document));

TEST_P(PlanFormTest, RejectsAlteredContactsAndAcceptsTheOriginal) {
  EXPECT_EQ(offer_plan(create_plan(kVersion, 0), signatures), 0);
  EXPECT_EQ(offer_plan({kVersion, {}}, signatures), 0);
  EXPECT_TRUE(has_problem("plan_rejected"));
  EXPECT_EQ(offer_plan(plan, signatures), kVersion);
  EXPECT_FALSE(has_problem("plan_rejected"));
}

TEST_P(PlanFormTest, RejectsAnotherVersionOrAnotherNodesPart) {
  EXPECT_EQ(offer_plan(create_plan(kVersion + 1), signatures), 0);
  const ContactPlan empty_plan(kVersion, {});
  EXPECT_EQ(offer_plan(empty_plan, sign_as(kGateway, empty_plan, kOtherSatellite)), 0);
}

TEST_P(PlanFormTest, RejectsAStationsSignature) { EXPECT_EQ(offer_plan(plan, sign_as(kStation, plan)), 0); }

TEST_F(PlanSignatureTest, RejectsAlteredCrosslinks) {
  const Crosslink crosslink{kSatellite, kOtherSatellite, kSimulationEpoch, kSimulationEpoch + 1h, {1000}};
  const ContactPlan altered_plan(kVersion, plan.get_contacts(), {{crosslink}, /*is_loaded=*/true});
  EXPECT_EQ(offer_document(create_part_document(altered_plan, signatures)), 0);
  EXPECT_EQ(offer_document(create_part_document(altered_plan, sign_as(kGateway, altered_plan))), kVersion);
}

TEST_F(PlanSignatureTest, RejectsTheFormsOfEarlierReleases) {
  EXPECT_EQ(offer_document({encode_plan(plan.select_contacts(kSatellite))}), 0);
  EXPECT_EQ(offer_document({.encoded_plan = encode_plan(create_plan(1))}), 0);
}

TEST_F(PlanSignatureTest, AssemblesChunksInAnyOrderAndRejectsInvalidOnes) {
  const Bytes document = encode_tagged(create_beacon_document(plan, signatures));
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
