// Abandonment, forks, and manifests that are older than the client's history.
#include <gmock/gmock.h>

#include "publication/simulated_machine.h"

namespace obt {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class PublicationOrderTest : public testing::Test, protected SimulatedMachine {
 protected:
  void deliver_transfers(const std::vector<TestTransfer>& transfers) {
    for (const TestTransfer& transfer : transfers) gateway->deliver_transfer(transfer);
    scheduler.run_for(1s);
  }

  static TestTransfer mark_first_since_boot(TestTransfer transfer) {
    transfer.manifest.is_first_since_boot = true;
    return transfer;
  }

  std::unique_ptr<PublisherProcess> gateway = start_process(kFirstGateway);
};

TEST_F(PublicationOrderTest, AbandonmentConsumesASequenceNumberAndUnblocksTheStream) {
  gateway->publisher->add_manifest(make_transfer(1, 0).manifest);
  deliver_transfers({make_transfer(2, 1)});
  EXPECT_THAT(gateway->outcomes, IsEmpty());
  gateway->publisher->request_abandonment({1, 0});
  scheduler.run_for(1s);
  deliver_transfers({make_transfer(1, 0)});
  EXPECT_EQ(gateway->outcomes.at({1, 0}).state, TransferState::kAbandoned);
  EXPECT_THAT(list_names("/archive/objects/sat/s"), ElementsAre("00000002"));
}

TEST_F(PublicationOrderTest, AbandonmentAheadOfAPredecessorDoesNotLetASuccessorOvertakeIt) {
  deliver_transfers({make_transfer(2, 1)});
  gateway->publisher->request_abandonment({2, 0});
  scheduler.run_for(1s);
  EXPECT_EQ(gateway->outcomes.at({2, 0}).sequence, 0U);
  gateway.reset();
  gateway = start_process(kFirstGateway);
  deliver_transfers({make_transfer(3, 2)});
  EXPECT_THAT(gateway->list_visible_numbers(), IsEmpty());
  EXPECT_EQ(gateway->publisher->find_blocker({3, 0}), (TransferId{1, 0}));
  deliver_transfers({make_transfer(1, 0)});
  EXPECT_THAT(list_names("/archive/objects/sat/s"), ElementsAre("00000001", "00000003"));
}

TEST_F(PublicationOrderTest, BlockedStreamDoesNotDelayAnother) {
  TestTransfer other = make_transfer(3, 0);
  other.manifest.stream = "other";
  deliver_transfers({make_transfer(2, 1), other});
  EXPECT_THAT(gateway->list_visible_numbers(), ElementsAre(3));
}

TEST_F(PublicationOrderTest, PublishesTheCollectedOlderBranchOfAForkFirst) {
  deliver_transfers({make_transfer(1, 0)});
  deliver_transfers({mark_first_since_boot(make_transfer(10, 0)), make_transfer(11, 10)});
  ASSERT_EQ(gateway->collections.size(), 1U);
  EXPECT_TRUE(gateway->collections[0].is_fork_evident);
  gateway->publisher->add_manifest(make_transfer(2, 1).manifest);
  gateway->deliver_transfer(make_transfer(3, 2));
  gateway->collections[0].callback();
  scheduler.run_for(1s);
  EXPECT_EQ(gateway->publisher->find_blocker({10, 0}), (TransferId{2, 0}));
  deliver_transfers({make_transfer(2, 1)});
  EXPECT_THAT(gateway->list_visible_numbers(), ElementsAre(1, 2, 3, 10, 11));
}

TEST_F(PublicationOrderTest, SeesNoForkAfterAPlainRestartOfTheSource) {
  deliver_transfers({make_transfer(1, 0), mark_first_since_boot(make_transfer(2, 1))});
  ASSERT_EQ(gateway->collections.size(), 1U);
  EXPECT_FALSE(gateway->collections[0].is_fork_evident);
  EXPECT_THAT(gateway->list_visible_numbers(), ElementsAre(1));
  gateway->collections[0].callback();
  EXPECT_TRUE(gateway->wait_for_outcome(make_transfer(2, 1)));
}

TEST_F(PublicationOrderTest, PublishesOrphansBeforeLowerIds) {
  for (const TestTransfer& orphan : {make_transfer(10, 0), make_transfer(11, 10)}) {
    gateway->deliver_transfer(orphan);
    gateway->publisher->mark_orphaned(orphan.get_id());
  }
  deliver_transfers({make_transfer(1, 0)});
  EXPECT_THAT(gateway->list_visible_numbers(), ElementsAre(10, 11, 1));
}

TEST_F(PublicationOrderTest, LateBranchNeedsAProofAlsoAfterAnAbandonmentAndARestart) {
  deliver_transfers({make_transfer(10, 0)});
  gateway->unproven_ids = {{1, 0}, {2, 0}};
  deliver_transfers({make_transfer(1, 0), make_transfer(2, 1)});
  gateway->publisher->request_abandonment({1, 0});
  scheduler.run_for(1s);
  gateway.reset();
  gateway = start_process(kFirstGateway);
  gateway->unproven_ids = {{2, 0}, {11, 0}};
  deliver_transfers({make_transfer(2, 1), make_transfer(11, 10)});
  EXPECT_THAT(list_names("/archive/objects/sat/s"), ElementsAre("00000001"));
  gateway->publisher->request_abandonment({2, 0});
  scheduler.run_for(1s);
  EXPECT_THAT(list_names("/archive/objects/sat/s"), ElementsAre("00000001", "00000004"));
}

TEST_F(PublicationOrderTest, SearchesTheLogForTransfersBeyondTheClientsHistory) {
  for (const std::uint64_t number : {1, 2, 3, 4}) deliver_transfers({make_transfer(number, number - 1)});
  gateway->outcomes.clear();
  deliver_transfers({make_transfer(1, 0), make_transfer(3, 2)});
  EXPECT_THAT(gateway->list_visible_numbers(), ElementsAre(1, 2, 3));  // 2 is found as a predecessor.
  EXPECT_EQ(list_names("/archive/objects/sat/s").size(), 4U);

  gateway->outcomes.clear();
  deliver_transfers({make_transfer(5, 2)});  // From a source that was rolled back.
  EXPECT_EQ(gateway->outcomes.at({5, 0}).sequence, 5U);
}

TEST_F(PublicationOrderTest, DoesNotAbandonAVisibleTransferBeyondTheClientsHistory) {
  deliver_transfers({make_transfer(1, 0), make_transfer(2, 1), make_transfer(3, 2)});
  gateway->outcomes.erase({3, 0});
  gateway->publisher->add_manifest(make_transfer(4, 3).manifest);
  gateway->publisher->mark_orphaned({4, 0});
  gateway->publisher->add_manifest(make_transfer(3, 2).manifest);
  gateway->publisher->request_abandonment({3, 0});
  scheduler.run_for(1s);
  EXPECT_EQ(gateway->outcomes.at({3, 0}).state, TransferState::kVisible);
}

TEST_F(PublicationOrderTest, LogsAPlaceholderThatTheClientAbandonedByItself) {
  deliver_transfers({make_transfer(2, 1)});
  Manifest placeholder = make_transfer(1, 0).manifest;
  placeholder.content.reset();
  gateway->outcomes[placeholder.id].state = TransferState::kAbandoned;
  gateway->publisher->add_manifest(placeholder);
  gateway->publisher->request_abandonment(placeholder.id);
  scheduler.run_for(1s);
  EXPECT_THAT(list_names("/archive/objects/sat/s"), ElementsAre("00000002"));
}

TEST_F(PublicationOrderTest, PublishesLowerIdsAfterTheSourcesClockStepsBack) {
  for (const TestTransfer& transfer : {make_transfer(10, 0), make_transfer(5, 10), make_transfer(2, 0)}) {
    deliver_transfers({transfer});
  }
  EXPECT_THAT(gateway->list_visible_numbers(), ElementsAre(10, 5, 2));
}

TEST_F(PublicationOrderTest, LearnsThatAnotherGatewayPublishedThePredecessor) {
  const auto other_gateway = start_process(kSecondGateway);
  deliver_transfers({make_transfer(2, 1)});
  other_gateway->deliver_transfer(make_transfer(1, 0));
  scheduler.run_for(1s);
  EXPECT_THAT(gateway->list_visible_numbers(), ElementsAre(1, 2));
}

TEST_F(PublicationOrderTest, PublishesTenThousandPendingFilesInBatches) {
  constexpr std::uint64_t kCount = 10'000;
  for (std::uint64_t number = kCount; number > 0; --number)
    gateway->deliver_transfer(make_transfer(number, number - 1));
  scheduler.run_for(5s);
  EXPECT_EQ(gateway->outcomes.size(), kCount);
  EXPECT_TRUE(std::ranges::is_sorted(gateway->list_visible_numbers()));
}

}  // namespace
}  // namespace obt
