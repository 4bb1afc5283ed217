// Explicit histories of processes and disks, and the chain decisions that follow from them.
#include "custody/order/chain_planner.h"

#include <gmock/gmock.h>

namespace obt {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Chain N starts N hours after the clock was set.
ChainHeader make_header(std::uint8_t number, std::vector<ChainId> after = {}) {
  return {.chain = {number}, .after = std::move(after), .start_time = kEarliestSetClock + number * 1h};
}

class ChainPlannerTest : public testing::Test {
 protected:
  void add_push(const Lineage& lineage) { planner.add_lineage(lineage, LineageSource::kManifest); }

  // One round trip of the running process. Returns its new lineage.
  Lineage exchange_lineage(Lineage lineage) {
    planner.add_lineage(lineage, LineageSource::kReport);
    lineage = apply_summary(lineage, planner.compose_summary(lineage));
    planner.add_lineage(lineage, LineageSource::kReport);
    return lineage;
  }

  std::vector<std::string> log_decisions(NodeDecommission decommission = NodeDecommission::kNone) {
    constexpr std::array kVerdictNames{"link", "adopt", "exclude"};
    std::vector<std::string> texts;
    for (const ChainDecision& decision : planner.plan_decisions(decommission)) {
      order.apply_decision(decision);
      texts.push_back(fmt::format("{} {}", kVerdictNames.at(static_cast<std::size_t>(decision.get_verdict())),
                                  decision.chain[0]));
      if (const Range conflicts = decision.conflicting_ordinals; !conflicts.empty())
        texts.back() += fmt::format(" unless {}..{}", conflicts.begin, conflicts.end - 1);
    }
    planner.erase_decided_chains();
    return texts;
  }

  void link_first_chain(std::uint8_t number = 1) {
    add_push({make_header(number)});
    EXPECT_FALSE(planner.has_sign_of_loss());
    ASSERT_THAT(log_decisions(), ElementsAre(fmt::format("link {}", number)));
  }

  ChainOrder order;
  ChainPlanner planner{order};
};

TEST_F(ChainPlannerTest, RestartsNeedNoRoundTrip) {
  link_first_chain();
  add_push({make_header(1), make_header(2), make_header(3)});
  EXPECT_FALSE(planner.has_sign_of_loss());
  EXPECT_THAT(log_decisions(), ElementsAre("link 2", "link 3"));
  EXPECT_EQ(order.find_ordinal({3}), 3);
}

TEST_F(ChainPlannerTest, DiskThatLacksPushesOfTheHeadIsASignOfLoss) {
  link_first_chain();
  add_push({make_header(1), {.chain = {2}, .parent_push_count = 3}});
  EXPECT_FALSE(planner.has_sign_of_loss(/*head_push_count=*/3));
  EXPECT_TRUE(planner.has_sign_of_loss(/*head_push_count=*/4));
}

TEST_F(ChainPlannerTest, LinkRestoresThePreviousOneIfItsRecordHasExpired) {
  link_first_chain();
  add_push({make_header(1), make_header(2)});
  ChainOrder reread_order;
  reread_order.apply_decision(planner.plan_decisions().at(0));
  EXPECT_EQ(reread_order.find_ordinal({1}), 1);
}

// The records of chains 1 to 3 have expired. The node, of release 0.3.0, has closed chain 3 before chain 2.
TEST_F(ChainPlannerTest, ExpiredOrdinalsAreRestoredBehindAChainThatWasClosedEarly) {
  order.apply_decision({.chain = {4}, .ordinal = 4, .previous_head = {3}});
  const Lineage lineage{make_header(2), make_header(4), make_header(5)};
  add_push(lineage);
  planner.set_disk_history({.chains = {ChainId{1}, ChainId{3}}}, lineage);
  EXPECT_THAT(log_decisions(), ElementsAre("link 2", "link 1"));
  EXPECT_THAT(log_decisions(), ElementsAre("link 5"));
  for (std::uint8_t number = 1; number <= 5; ++number) EXPECT_EQ(order.find_ordinal({number}), number);
}

TEST_F(ChainPlannerTest, ChainWithALostLinkWaitsForTheReportOfItsAncestors) {
  planner.add_lineage({ChainHeader{.chain = {2}}}, LineageSource::kLinkedManifest);
  EXPECT_THAT(log_decisions(), IsEmpty());
  planner.set_disk_history({.chains = {ChainId{1}}}, {ChainHeader{.chain = {2}}});
  planner.add_forgotten_ancestors();
  EXPECT_THAT(log_decisions(), ElementsAre("link 1", "link 2"));
}

TEST_F(ChainPlannerTest, WipedNodeIsLinkedOnceItHasHeardOfTheHead) {
  link_first_chain();
  add_push({make_header(2)});
  EXPECT_THAT(log_decisions(), IsEmpty());
  exchange_lineage({make_header(2)});
  EXPECT_TRUE(planner.has_sign_of_loss());
  EXPECT_THAT(log_decisions(), ElementsAre("link 2"));
}

TEST_F(ChainPlannerTest, ChainThatARollbackForgotGoesFirstWhateverItsClock) {
  link_first_chain();
  add_push({make_header(1), make_header(9)});
  add_push({make_header(1), make_header(3)});
  EXPECT_TRUE(planner.has_sign_of_loss());
  EXPECT_THAT(log_decisions(), IsEmpty());
  exchange_lineage({make_header(1), make_header(3)});
  EXPECT_THAT(log_decisions(), ElementsAre("link 9", "link 3"));
}

TEST_F(ChainPlannerTest, AdoptsAnAncestorThatBootedWithAnUnsetClock) {
  link_first_chain();
  exchange_lineage({{.chain = {2}}, make_header(3)});
  EXPECT_THAT(log_decisions(), ElementsAre("adopt 2", "link 3"));
}

TEST_F(ChainPlannerTest, AdoptsAncestorsOnADiskThatReturnedOnlyConditionally) {
  link_first_chain(5);
  exchange_lineage({{.chain = {1}}, make_header(2), make_header(6), make_header(7)});
  EXPECT_THAT(log_decisions(),
              ElementsAre("adopt 1 unless 1..1", "adopt 2 unless 1..1", "adopt 6", "link 7"));
}

TEST_F(ChainPlannerTest, ClockThatIsEvidentlyBehindVetoesNoAdoption) {
  link_first_chain(5);
  exchange_lineage({make_header(2), make_header(3)});
  EXPECT_THAT(log_decisions(), ElementsAre("adopt 2", "link 3"));
}

TEST_F(ChainPlannerTest, ExcludesALateChainOnlyOnceAnotherProcessHasHeardOfIt) {
  link_first_chain(2);
  add_push({make_header(1)});
  EXPECT_THAT(log_decisions(), IsEmpty());
  exchange_lineage({make_header(2)});
  EXPECT_THAT(log_decisions(), ElementsAre("exclude 1"));
}

TEST_F(ChainPlannerTest, LostChainWithoutPushesDisplacesNoOther) {
  planner.add_lineage({make_header(1)}, LineageSource::kReport);
  add_push({make_header(2)});
  exchange_lineage({make_header(3)});
  EXPECT_THAT(log_decisions(), ElementsAre("link 2", "link 3", "exclude 1"));
}

TEST_F(ChainPlannerTest, DecommissionExcludesAChainOnlyOnRequest) {
  link_first_chain();
  add_push({make_header(1), make_header(2)});
  add_push({make_header(3)});
  EXPECT_THAT(log_decisions(NodeDecommission::kDeclared), ElementsAre("link 2"));
  EXPECT_THAT(log_decisions(NodeDecommission::kForced), ElementsAre("exclude 3"));
}

// Chain 7 may be the oldest, with a clock that was ahead, from a station that the survey has skipped.
TEST_F(ChainPlannerTest, NoClockAdoptsAChainOfALostDisk) {
  link_first_chain(5);
  order.apply_survey(SurveyOutcome::kComplete);
  add_push({make_header(7)});
  EXPECT_THAT(log_decisions(NodeDecommission::kDeclared), IsEmpty());
  exchange_lineage({make_header(5), make_header(8)});
  EXPECT_THAT(log_decisions(), ElementsAre("link 8", "exclude 7"));
}

TEST_F(ChainPlannerTest, LoggedReportLinksAChainBetweenTwoDiskLosses) {
  link_first_chain(2);
  order.apply_report({make_header(3, {ChainId{2}})});
  add_push({make_header(1)});
  add_push({make_header(3)});
  planner.add_logged_reports();
  exchange_lineage({make_header(4)});
  EXPECT_THAT(log_decisions(), ElementsAre("link 3", "link 4", "exclude 1"));
  EXPECT_THAT(order.get_reports(), IsEmpty());
}

TEST_F(ChainPlannerTest, LineageShrinksOnceLinkedAndSurvivesAStaleSummary) {
  link_first_chain();
  const ChainSummary stale_summary = planner.compose_summary({make_header(2)});
  Lineage lineage = exchange_lineage({make_header(2)});
  ASSERT_THAT(log_decisions(), ElementsAre("link 2"));
  lineage = exchange_lineage(lineage);
  EXPECT_EQ(lineage, Lineage{{.chain = {2}}});

  lineage.push_back(make_header(3));
  add_push(apply_summary(lineage, stale_summary));
  EXPECT_FALSE(planner.has_sign_of_loss());
  EXPECT_THAT(log_decisions(), ElementsAre("link 3"));
}

// The gateway answers the last report of process 2, whose disk had not yet dropped chain 1 when it crashed.
TEST_F(ChainPlannerTest, StaleSummaryKeepsTheOrderOfClosedChainsForARestore) {
  Lineage lineage{make_header(1), make_header(2), make_header(3)};
  add_push(lineage);
  const Lineage manifest_lineage = lineage;
  ASSERT_THAT(log_decisions(), ElementsAre("link 1", "link 2", "link 3"));
  ClosedChains closed;
  for (const Lineage& reported_lineage : {Lineage{make_header(2)}, manifest_lineage}) {
    const Lineage previous_lineage =
        std::exchange(lineage, apply_summary(lineage, planner.compose_summary(reported_lineage)));
    closed.add_dropped_chains(previous_lineage, lineage, {}, {});
  }
  EXPECT_THAT(closed.chains, ElementsAre(ChainId{1}, ChainId{2}));

  order = {};  // The restore loses every decision.
  planner.erase_decided_chains();
  add_push(manifest_lineage);
  planner.set_disk_history(closed, lineage);
  planner.add_forgotten_ancestors();
  EXPECT_THAT(log_decisions(), ElementsAre("link 1", "link 2", "link 3"));
}

}  // namespace
}  // namespace obt
