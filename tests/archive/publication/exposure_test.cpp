// What the commit of a batch says when something happens to the store between its intent and its commit.
#include <gtest/gtest-spi.h>

#include "archive/publication/backend_test.h"
#include "archive/publication/intercepted_file_system.h"
#include "archive/publication/simulated_machine.h"

namespace obt {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ExposureTest : public testing::Test, protected SimulatedMachine {
 protected:
  static constexpr const char* kFirstDirectory = "/archive/objects/sat/s/00000001";

  // Makes the commit of the first file fail once it has appeared.
  void interrupt_first_batch() {
    file_system.before_rename = [this](const Path& destination) {
      if (destination.extension() == ".commit" && disk.get_status(kFirstDirectory))
        throw Error(ErrorCode::kStorageExhausted, "No space left on device");
    };
    process->deliver_transfer(transfer);
    scheduler.run_for(1s);
    ASSERT_THAT(process->outcomes, IsEmpty());
    ASSERT_TRUE(disk.get_status(kFirstDirectory));
  }

  void finish_after_restart() {
    file_system.before_rename = [](const Path&) {};
    process.emplace(scheduler, cluster, kFirstGateway, file_system, random);
    process->deliver_transfer(transfer);
    ASSERT_TRUE(process->wait_for_outcome(transfer));
  }

  InterceptedFileSystem file_system{disk};
  std::optional<PublisherProcess> process{std::in_place, scheduler,   cluster,
                                          kFirstGateway, file_system, random};
  const TestTransfer transfer = make_transfer(1, 0);
};

TEST_F(ExposureTest, FileThatAConsumerTakesBeforeAFailedCommitDoesNotAppearAgain) {
  interrupt_first_batch();
  disk.remove_path(kFirstDirectory);
  ASSERT_TRUE(process->wait_for_outcome(transfer));
  EXPECT_FALSE(disk.get_status(kFirstDirectory));
}

TEST_F(ExposureTest, FileThatAConsumerTakesBeforeARestartDoesNotAppearAgain) {
  interrupt_first_batch();
  disk.remove_path(kFirstDirectory);
  finish_after_restart();
  EXPECT_FALSE(disk.get_status(kFirstDirectory));
}

// Without a journal, a power loss can leave a renamed directory at neither path. A backup can do so too.
TEST_F(ExposureTest, FileThatIsAtNeitherPathInACopyOfTheStoreIsPublishedAgain) {
  interrupt_first_batch();
  disk.remove_path(kFirstDirectory);
  disk.restore_snapshot(disk.take_snapshot("/archive"), "/archive");
  finish_after_restart();
  EXPECT_TRUE(disk.get_status(kFirstDirectory));
}

// Expected to fail: the taken file looks like such a rename.
TEST_F(ExposureTest, KnownIssueFileThatAConsumerTakesBeforeAPowerLossAppearsAgain) {
  interrupt_first_batch();
  disk.remove_path(kFirstDirectory);
  disk.sync_directory(Path(kFirstDirectory).parent_path());
  process.reset();
  disk.simulate_power_loss();
  finish_after_restart();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(disk.get_status(kFirstDirectory)), "kFirstDirectory");
}

TEST_F(ExposureTest, FileOfAnOpenBatchIsNotAbandonedInACopyOfTheStore) {
  interrupt_first_batch();
  process.reset();
  file_system.before_rename = [](const Path&) {};
  disk.remove_path("/archive/records/sat/" + list_names("/archive/records/sat").back());
  process.emplace(scheduler, cluster, kFirstGateway, file_system, random);
  process->publisher->add_manifest(transfer.manifest);
  process->publisher->request_abandonment(transfer.get_id());
  ASSERT_TRUE(process->wait_for_outcome(transfer));
  EXPECT_EQ(process->outcomes.at(transfer.get_id()).state, TransferState::kVisible);
}

TEST_F(ExposureTest, StreamDirectoryThatRefusesRenamesBlocksOnlyItsStream) {
  int exposure_count = 0;
  file_system.before_rename = [&](const Path& destination) {
    if (destination == kFirstDirectory) ++exposure_count;
    if (destination.parent_path() == "/archive/objects/sat/s")
      throw Error(ErrorCode::kIo, "Invalid cross-device link");
  };
  process->deliver_transfer(transfer);
  scheduler.run_for(60s);
  EXPECT_EQ(exposure_count, 2);  // It is not staged again and again.
  EXPECT_THAT(process->publisher->find_error(transfer.get_id()),
              testing::Optional(testing::HasSubstr("cross-device")));
  TestTransfer other_transfer = make_transfer(2, 0);
  other_transfer.manifest.stream = "other";
  process->deliver_transfer(other_transfer);
  EXPECT_TRUE(process->wait_for_outcome(other_transfer));
  file_system.before_rename = [&](const Path& destination) {
    if (destination.parent_path() != "/archive/objects/sat/s" || destination == kFirstDirectory) return;
    EXPECT_THAT(list_names("/archive/staging"), IsEmpty());  // So no probe can appear.
  };
  EXPECT_TRUE(process->wait_for_outcome(transfer));
  EXPECT_THAT(list_names("/archive/objects/sat/s"), ElementsAre("00000001"));
}

}  // namespace
}  // namespace obt
