// A gateway that is far behind starts from a snapshot of the publication log.
#include <gmock/gmock.h>

#include "archive/object_store/record_format.h"
#include "archive/publication/commit_packs.h"
#include "archive/publication/simulated_machine.h"

namespace obt {
namespace {

// The log starts with files 1 and 2 of the stream "idle" and the abandonment of its file 4. Its file 3 is
// still under way. The remaining batches have one file of the stream "s" each.
class LogSnapshotTest : public testing::Test, protected SimulatedMachine {
 protected:
  static constexpr std::uint64_t kFirstNumber = 10;
  static constexpr std::uint64_t kFileCount = 2 * kSnapshotInterval + 10;
  static constexpr std::uint64_t kEndNumber = kFirstNumber + kFileCount;

  void SetUp() override {
    const auto gateway = start_process(kFirstGateway);
    for (const std::uint64_t number : {1, 2, 4}) gateway->deliver_transfer(make_idle_transfer(number));
    gateway->publisher->request_abandonment({4, 0});
    scheduler.run_for(1s);
    for (std::uint64_t number = kFirstNumber; number < kEndNumber; ++number) {
      const TestTransfer transfer = make_transfer(number, number - kFirstNumber);
      gateway->deliver_transfer(transfer);
      ASSERT_TRUE(gateway->wait_for_outcome(transfer));
    }
    all_outcomes = gateway->outcomes;
  }

  static TestTransfer make_idle_transfer(std::uint64_t number) {
    TestTransfer transfer = make_transfer(number, number - 1);
    transfer.manifest.stream = "idle";
    return transfer;
  }

  std::map<TransferId, PublicationOutcome> all_outcomes;
};

TEST_F(LogSnapshotTest, NewGatewaySkipsOldBatchesAndKeepsEveryStreamInOrder) {
  const auto gateway = start_process(kSecondGateway);
  gateway->unloaded_outcomes = all_outcomes;
  gateway->deliver_transfer(make_transfer(kEndNumber, kFileCount));
  for (const std::uint64_t number : {1, 5}) gateway->deliver_transfer(make_idle_transfer(number));
  scheduler.run_for(2s);
  EXPECT_LT(gateway->outcomes.size(), kSnapshotInterval);
  EXPECT_EQ(gateway->outcomes.at({kEndNumber, 0}).sequence, kFileCount + 1);
  EXPECT_EQ(gateway->outcomes.at({1, 0}).sequence, 1U);
  EXPECT_EQ(gateway->outcomes.at({4, 0}).state, TransferState::kAbandoned);
  EXPECT_FALSE(gateway->has_outcome({5, 0}));

  gateway->deliver_transfer(make_idle_transfer(3));
  scheduler.run_for(2s);
  EXPECT_THAT(list_names("/archive/objects/sat/idle"),
              testing::ElementsAre("00000001", "00000002", "00000003", "00000005"));
}

TEST_F(LogSnapshotTest, SkippedPositionsSurviveARestart) {
  auto gateway = start_process(kSecondGateway);
  scheduler.run_for(2s);
  gateway.reset();
  gateway = start_process(kSecondGateway);
  for (const std::uint64_t number : {3, 5}) gateway->deliver_transfer(make_idle_transfer(number));
  scheduler.run_for(2s);
  EXPECT_EQ(gateway->outcomes.at({5, 0}).sequence, 5U);
}

TEST_F(LogSnapshotTest, ReadsEveryBatchIfTheSnapshotsAreMissingOrCorrupt) {
  const auto get_path = [](std::uint64_t index) {
    return fmt::format("/archive/records/sat/{:012}.snapshot", index);
  };
  disk.remove_path(get_path(kSnapshotInterval));
  disk.flip_bit(get_path(2 * kSnapshotInterval), 10);
  const auto gateway = start_process(kSecondGateway);
  scheduler.run_for(2s);
  EXPECT_EQ(gateway->outcomes.size(), kFileCount + 3);
}

TEST_F(LogSnapshotTest, PacksHaveTheCommitsOfTheLog) {
  const auto gateway = start_process(kSecondGateway);
  ObjectStore& store = *gateway->archive->get_object_store();
  const std::vector<CommitRecord> commits = read_packed_commits(store, "sat", {kPackBatchCount, UINT64_MAX});
  ASSERT_EQ(commits.size(), 2 * kSnapshotInterval - kPackBatchCount);
  for (std::uint64_t index = kPackBatchCount; const CommitRecord& commit : commits)
    EXPECT_EQ(encode_record(commit), RecordLog(store, "records/sat").read_record(index++));
}

TEST_F(LogSnapshotTest, PacksEndAtDamageAndAreIgnoredIfTheLogDiffers) {
  const auto gateway = start_process(kSecondGateway);
  ObjectStore& store = *gateway->archive->get_object_store();
  disk.flip_bit(fmt::format("/archive/packs/sat/{:012}", 2 * kPackBatchCount), 10);
  EXPECT_EQ(read_packed_commits(store, "sat", {0, UINT64_MAX}).size(), 2 * kPackBatchCount);
  store.replace_record(RecordLog(store, "records/sat").format_key(2 * kPackBatchCount - 1),
                       encode_record(CommitRecord()));
  EXPECT_THAT(read_packed_commits(store, "sat", {0, UINT64_MAX}), testing::IsEmpty());
}

TEST_F(LogSnapshotTest, GatewayPacksALogThatHasNoPacks) {
  disk.remove_path("/archive/packs");
  const auto gateway = start_process(kFirstGateway);
  for (std::uint64_t number = kEndNumber; number < kEndNumber + kPackBatchCount; ++number) {
    const TestTransfer transfer = make_transfer(number, number - kFirstNumber);
    gateway->deliver_transfer(transfer);
    ASSERT_TRUE(gateway->wait_for_outcome(transfer));
  }
  scheduler.run_for(1s);
  EXPECT_EQ(list_names("/archive/packs/sat").size(), 2 * kSnapshotInterval / kPackBatchCount + 1);
}

TEST_F(LogSnapshotTest, ContinuesAfterTheBatchesBehindASnapshotExpire) {
  for (std::uint64_t index = 0; index < kSnapshotInterval + 10; ++index) {
    for (const char* kind : {"intent", "commit", "snapshot"})
      disk.remove_path(fmt::format("/archive/records/sat/{:012}.{}", index, kind));
  }
  const auto gateway = start_process(kSecondGateway);
  for (const std::uint64_t number : {3, 5}) gateway->deliver_transfer(make_idle_transfer(number));
  scheduler.run_for(2s);
  EXPECT_EQ(gateway->outcomes.at({5, 0}).sequence, 5U);
}

}  // namespace
}  // namespace obt
