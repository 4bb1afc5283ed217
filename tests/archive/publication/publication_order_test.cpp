// Abandonment, disk losses, and manifests that are older than the client's history.
#include <gmock/gmock.h>

#include "archive/publication/simulated_machine.h"
#include "base/core/file_operations.h"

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

  // A push of the second process, whose disk is empty. It has heard of the first chain from a gateway.
  static TestTransfer make_push_after_wipe(std::uint64_t number, std::uint64_t index,
                                           const std::string& stream = "s") {
    TestTransfer transfer = make_transfer(number, index == 1 ? 0 : number - 1);
    transfer.manifest.stream = stream;
    transfer.manifest.order.position = {{2}, index};
    transfer.manifest.order.lineage = {{{2}, {kFirstChain}}};
    return transfer;
  }

  // The first push of the second process, whose disk ends with push start_index.
  static TestTransfer make_push_after_restart(std::uint64_t number, std::uint64_t start_index) {
    TestTransfer transfer = make_transfer(number, start_index);
    transfer.manifest.order.position = {{2}, 1};
    transfer.manifest.order.start_position = {kFirstChain, start_index};
    transfer.manifest.order.lineage = {{kFirstChain}, {.chain = {2}, .parent_push_count = start_index}};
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
  EXPECT_EQ(gateway->publisher->find_obstacle({3, 0}).id, (TransferId{1, 0}));
  deliver_transfers({make_transfer(1, 0)});
  EXPECT_THAT(list_names("/archive/objects/sat/s"), ElementsAre("00000001", "00000003"));
}

TEST_F(PublicationOrderTest, BlockedStreamDoesNotDelayAnother) {
  TestTransfer other = make_transfer(3, 0);
  other.manifest.stream = "other";
  deliver_transfers({make_transfer(2, 1), other});
  EXPECT_THAT(gateway->list_visible_numbers(), ElementsAre(3));
}

TEST_F(PublicationOrderTest, WaitsForASilentStationAfterAWipeAndPublishesItsFilesFirst) {
  gateway->has_silent_station = true;
  deliver_transfers({make_transfer(1, 0)});
  deliver_transfers({make_push_after_wipe(10, 1), make_push_after_wipe(11, 2)});
  scheduler.run_for(1h);
  EXPECT_THAT(gateway->list_visible_numbers(), ElementsAre(1));
  gateway->deliver_transfer(make_transfer(3, 2));
  gateway->waiting_survey.value().callback(true);
  deliver_transfers({make_transfer(2, 1)});
  EXPECT_THAT(gateway->list_visible_numbers(), ElementsAre(1, 2, 3, 10, 11));
}

TEST_F(PublicationOrderTest, AnotherGatewayWaitsForThePushesThatTheSurveyFound) {
  deliver_transfers({make_transfer(1, 0)});
  gateway->publisher->add_manifest(make_transfer(2, 1).manifest);
  deliver_transfers({make_push_after_wipe(10, 1)});
  gateway.reset();
  gateway = start_process(kSecondGateway);
  deliver_transfers({make_push_after_wipe(10, 1)});
  EXPECT_EQ(gateway->publisher->find_obstacle({10, 0}).id, (TransferId{2, 0}));
  deliver_transfers({make_transfer(2, 1)});
  EXPECT_THAT(gateway->list_visible_numbers(), ElementsAre(1, 2, 10));
}

TEST_F(PublicationOrderTest, PlainRestartWaitsForNoSilentStation) {
  gateway->has_silent_station = true;
  deliver_transfers({make_transfer(1, 0), make_push_after_restart(10, 1)});
  EXPECT_THAT(gateway->list_visible_numbers(), ElementsAre(1, 10));
}

TEST_F(PublicationOrderTest, BaseBehindTheCursorWaitsForASilentStation) {
  gateway->has_silent_station = true;
  deliver_transfers({make_transfer(1, 0), make_transfer(2, 1), make_push_after_restart(10, 1)});
  EXPECT_THAT(gateway->list_visible_numbers(), ElementsAre(1, 2));
  gateway->waiting_survey.value().callback(true);
  scheduler.run_for(1s);
  EXPECT_THAT(gateway->list_visible_numbers(), ElementsAre(1, 2, 10));
}

TEST_F(PublicationOrderTest, FileBehindTheCursorIsRecoveredAndBlocksNothing) {
  deliver_transfers({make_transfer(1, 0)});
  deliver_transfers({make_push_after_wipe(10, 1)});
  gateway->publisher->add_manifest(make_transfer(2, 1).manifest);
  deliver_transfers({make_transfer(3, 2), make_push_after_wipe(11, 2)});
  EXPECT_THAT(gateway->list_visible_numbers(), ElementsAre(1, 10, 11));
  EXPECT_EQ(gateway->outcomes.at({3, 0}).state, TransferState::kRecovered);
  EXPECT_THAT(list_names("/archive/recovered/sat/s/" + to_string(TransferId{3, 0})), ElementsAre("f3"));
}

TEST_F(PublicationOrderTest, AbandoningPredecessorsReleasesOnlyThatStream) {
  gateway->has_silent_station = true;
  deliver_transfers({make_transfer(1, 0)});
  deliver_transfers({make_push_after_wipe(10, 1), make_push_after_wipe(20, 1, "other")});
  gateway->publisher->abandon_predecessors({10, 0});
  scheduler.run_for(1s);
  EXPECT_THAT(gateway->list_visible_numbers(), ElementsAre(1, 10));
  gateway.reset();
  gateway = start_process(kSecondGateway);
  gateway->has_silent_station = true;
  deliver_transfers({make_push_after_wipe(20, 1, "other"), make_push_after_wipe(11, 2)});
  EXPECT_THAT(gateway->list_visible_numbers(), ElementsAre(1, 10, 11));
  gateway->waiting_survey.value().callback(true);
  EXPECT_TRUE(gateway->wait_for_outcome(make_push_after_wipe(20, 1)));
}

TEST_F(PublicationOrderTest, AbandonsPredecessorsWhetherKnownOrNot) {
  gateway->publisher->add_manifest(make_transfer(2, 1).manifest);
  deliver_transfers({make_transfer(6, 5), make_transfer(7, 6)});
  gateway->publisher->abandon_predecessors({6, 0});
  scheduler.run_for(1s);
  deliver_transfers({make_transfer(3, 2)});
  EXPECT_THAT(list_names("/archive/objects/sat/s"), ElementsAre("00000006", "00000007"));
  for (const std::uint64_t number : {1, 2, 3, 5})
    EXPECT_EQ(gateway->outcomes.at({number, 0}).state, TransferState::kAbandoned) << number;
}

TEST_F(PublicationOrderTest, NeitherRecoversNorAbandonsAVisibleFileBeyondTheClientsHistory) {
  deliver_transfers({make_transfer(1, 0), make_transfer(2, 1), make_transfer(3, 2)});
  gateway->unloaded_outcomes = std::exchange(gateway->outcomes, {});
  gateway->publisher->add_manifest(make_transfer(3, 2).manifest);
  gateway->publisher->request_abandonment({3, 0});
  deliver_transfers({make_transfer(1, 0)});
  EXPECT_THAT(gateway->list_visible_numbers(), ElementsAre(1, 3));
  EXPECT_THAT(list_names("/archive/recovered"), IsEmpty());
}

TEST_F(PublicationOrderTest, LogsAMissingPushThatTheClientAbandonedByItself) {
  deliver_transfers({make_transfer(2, 1)});
  const MissingPush missing = gateway->publisher->find_missing_push({1, 0}).value();
  gateway->outcomes[missing.manifest.id].state = TransferState::kAbandoned;
  gateway->publisher->add_manifest(missing.manifest);
  gateway->publisher->request_abandonment(missing.manifest.id);
  scheduler.run_for(1s);
  EXPECT_THAT(list_names("/archive/objects/sat/s"), ElementsAre("00000002"));
}

TEST_F(PublicationOrderTest, ObstacleIsNeverAPushThatTheClientAbandonedByItself) {
  gateway->publisher->add_manifest(make_transfer(1, 0).manifest);
  deliver_transfers({make_transfer(4, 3)});
  EXPECT_EQ(gateway->publisher->find_obstacle({4, 0}).id, TransferId(3, 0));
  gateway->outcomes[{3, 0}].state = TransferState::kAbandoned;
  EXPECT_EQ(gateway->publisher->find_obstacle({4, 0}).id, TransferId(1, 0));
}

// The disk of push 1 is wiped, and returns after the second process has accepted push 10.
TEST_F(PublicationOrderTest, AbandoningPredecessorsSparesANewerChainThatAnAdoptionPutsFirst) {
  TestTransfer newer = make_push_after_wipe(10, 1);
  newer.manifest.order.lineage = {{{2}}};
  gateway->publisher->add_manifest(newer.manifest);
  scheduler.run_for(1s);
  deliver_transfers({make_transfer(1, 0)});
  gateway->publisher->abandon_predecessors({1, 0});
  gateway->publisher->get_node(kOrbitalNode).exchange_lineage({{kFirstChain}, {{3}, {ChainId{2}}}});
  scheduler.run_for(1s);
  EXPECT_THAT(gateway->outcomes, IsEmpty());
  deliver_transfers({newer});
  EXPECT_THAT(gateway->list_visible_numbers(), ElementsAre(10, 1));
}

// Batch 1 has the files 1 to 3.
TEST_F(PublicationOrderTest, RebuildsADamagedCommitOnlyIfItsLastFileProvesIt) {
  const Path commit_path = "/archive/records/sat/000000000001.commit";
  for (const std::uint64_t number : {1, 2, 3}) gateway->write_payload(make_transfer(number, number - 1));
  scheduler.run_for(1s);
  gateway->loop.set_maximum_work_delay(0s);
  for (const std::uint64_t number : {1, 2, 3})
    gateway->publisher->add_manifest(make_transfer(number, number - 1).manifest);
  scheduler.run_for(1s);
  ASSERT_EQ(list_names("/archive/records/sat").size(), 4);
  const Bytes commit = read_whole_file(disk, commit_path);
  const auto last_file = disk.take_snapshot("/archive/objects/sat/s/00000003");
  for (const char* sequence : {"00000001", "00000003"})
    disk.remove_path(Path("/archive/objects/sat/s") / sequence);
  disk.flip_bit(commit_path, 20);
  const Bytes damaged_commit = read_whole_file(disk, commit_path);

  gateway = start_process(kSecondGateway);
  deliver_transfers({make_transfer(4, 3)});
  EXPECT_THAT(gateway->outcomes, IsEmpty());
  EXPECT_EQ(read_whole_file(disk, commit_path), damaged_commit);

  disk.restore_snapshot(last_file, "/archive/objects/sat/s/00000003");
  scheduler.run_for(5s);
  EXPECT_THAT(gateway->list_visible_numbers(), ElementsAre(1, 2, 3, 4));
  EXPECT_EQ(read_whole_file(disk, commit_path), commit);
}

TEST_F(PublicationOrderTest, IgnoresTheOrderOfIds) {
  deliver_transfers({make_transfer(7, 2), make_transfer(8, 1), make_transfer(9, 0)});
  EXPECT_THAT(gateway->list_visible_numbers(), ElementsAre(9, 8, 7));
}

TEST_F(PublicationOrderTest, RestatedOutcomeOfAnAdoptedChainHasNoProvenOrder) {
  TestTransfer newer = make_push_after_wipe(10, 1);
  newer.manifest.order.lineage = {{{2}}};
  deliver_transfers({newer});
  deliver_transfers({make_transfer(1, 0)});
  gateway->publisher->get_node(kOrbitalNode).exchange_lineage({{kFirstChain}, {{3}, {ChainId{2}}}});
  scheduler.run_for(1s);
  ASSERT_THAT(gateway->list_visible_numbers(), ElementsAre(10, 1));
  PublicationOutcome outcome = gateway->outcomes.extract({1, 0}).mapped();
  ASSERT_TRUE(std::exchange(outcome.is_order_unproven, false));
  gateway->publisher->get_node(kOrbitalNode).restate_outcomes({outcome}, [] {});
  scheduler.run_for(1s);
  EXPECT_TRUE(gateway->outcomes.at({1, 0}).is_order_unproven);
}

TEST_F(PublicationOrderTest, RestatedOutcomeKeepsItsSequenceNumberWithoutItsChain) {
  gateway->publisher->set_recovering(true);
  gateway->publisher->get_node(kOrbitalNode)
      .restate_outcomes({{.manifest = make_transfer(2, 1).manifest, .sequence = 2, .is_missing = true}},
                        [&] { gateway->publisher->set_recovering(false); });
  TestTransfer successor = make_push_after_restart(10, 2);
  successor.manifest.order.lineage.clear();
  gateway->publisher->get_node(kOrbitalNode)
      .set_disk_history({}, {{successor.manifest.order.position.chain}});
  deliver_transfers({successor});
  EXPECT_TRUE(gateway->outcomes.at({2, 0}).is_missing);
  EXPECT_THAT(list_names("/archive/objects/sat/s"), ElementsAre("00000003"));
}

TEST_F(PublicationOrderTest, PublishesMoreStreamsThanAreActiveAtOnce) {
  constexpr std::uint64_t kCount = 2000;
  for (std::uint64_t number = 1; number <= kCount; ++number) {
    TestTransfer transfer = make_transfer(number, 0);
    transfer.manifest.stream = std::to_string(number);
    gateway->deliver_transfer(transfer);
  }
  scheduler.run_for(5s);
  EXPECT_EQ(gateway->list_visible_numbers().size(), kCount);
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
