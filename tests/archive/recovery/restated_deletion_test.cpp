// Deletions whose records a restore has lost, at gateways that share the store.
#include <gtest/gtest.h>

#include "archive/files/deletion_record.h"
#include "archive/files/published_files.h"
#include "archive/object_store/directory/directory_store.h"
#include "archive/object_store/guarded_store.h"
#include "archive/status/status_text.h"
#include "base/simulation/seeded_random.h"
#include "custody/store/store_process.h"

namespace obt {
namespace {

struct RestatedDeletionTest : testing::Test {
  struct Gateway {
    explicit Gateway(RestatedDeletionTest& test)
        : catalog(*process.store, test.cluster, process.loop, problems), files(catalog, test.store) {
      catalog.set_status(test.file);
      catalog.set_status(test.other_file);
      process.scheduler.run_for(2s);
    }

    SimulatedFileSystem disk{1};
    StoreProcess process{disk};
    ProblemRegistry problems;
    Catalog catalog;
    PublishedFiles files;
  };

  static TransferStatus create_status(std::uint64_t number) {
    return {.id = {number, number},
            .orbital_node = 1,
            .stream = "s",
            .name = "a",
            .content = Content{.sha256 = {7}},
            .state = TransferState::kVisible,
            .sequence = number,
            .node_name = "sat"};
  }

  RestatedDeletionTest() {
    create_object(other_file);
    gateway.files.delete_files({&file, 1});
    accept_deletion_log(/*end_index=*/0);
  }

  void create_object(const TransferStatus& status) const {
    store->create_record(format_file_key(status), Bytes(100'000));
  }

  // Truncates the log as a restore does, and starts the next epoch.
  void accept_deletion_log(std::uint64_t end_index) {
    store->remove_record(log.format_key(end_index));
    store->find_log_registry()->set_epoch({++epoch, {{kDeletionLogKey, {.end_index = end_index}}}});
  }

  // At `gateway`, and at a new one that applies the whole log in one change.
  void expect_state(DeletionState expected_state) {
    Gateway new_gateway(*this);
    for (Gateway* reader : {&gateway, &new_gateway}) {
      reader->files.apply_new_deletions();
      EXPECT_EQ(reader->catalog.read_deletion_state(file.id), expected_state);
      EXPECT_EQ(reader->catalog.read_status(file.id)->is_deleted, expected_state != DeletionState::kNone);
      EXPECT_EQ(reader->catalog.list_restated_deletions({}, 10).size(),
                expected_state == DeletionState::kRestated ? 1u : 0u);
    }
  }

  std::size_t count_reappeared_files() const {
    return gateway.files.list_reappeared_files({.direction = Direction::kPush}).statuses.size();
  }

  const ClusterConfig cluster{.archive = {.store = "/store"}, .nodes = {{.name = "sat", .id = 1}}};
  const TransferStatus file = create_status(1);
  const TransferStatus other_file = create_status(2);
  SimulatedFileSystem disk{1};
  SeededRandom random{1};
  std::shared_ptr<ObjectStore> store =
      std::make_shared<GuardedStore>(create_directory_store({"/store", "test"}, disk, random));
  const RecordLog log{*store, kDeletionLogKey};
  Gateway gateway{*this};
  std::uint64_t epoch = 0;
};

TEST_F(RestatedDeletionTest, ReturnedFileIsUndeletedAtEveryGateway) {
  expect_state(DeletionState::kRestated);
  create_object(file);
  Gateway(*this).files.revoke_restated_deletions({file.id}, epoch);
  expect_state(DeletionState::kNone);
}

TEST_F(RestatedDeletionTest, RevocationDoesNotUndoAConcurrentDeletion) {
  expect_state(DeletionState::kRestated);
  Gateway(*this).files.delete_files({&file, 1});
  log.append_record(gateway.files.apply_new_deletions(),
                    DeletionRecord{.is_finished = true, .returned_ids = {file.id}});
  expect_state(DeletionState::kFinal);
  create_object(file);
  EXPECT_EQ(count_reappeared_files(), 1u);
}

TEST_F(RestatedDeletionTest, CheckInAnEarlierEpochRevokesNothing) {
  gateway.files.revoke_restated_deletions({file.id}, epoch - 1);
  expect_state(DeletionState::kRestated);
}

TEST_F(RestatedDeletionTest, LostDeletionOfAReturnedFileIsRestatedAgain) {
  gateway.files.revoke_restated_deletions({file.id}, epoch);
  gateway.files.delete_files({&file, 1});
  expect_state(DeletionState::kFinal);
  accept_deletion_log(/*end_index=*/2);
  expect_state(DeletionState::kRestated);
}

TEST_F(RestatedDeletionTest, LostSecondRevocationIsLoggedAgain) {
  gateway.files.revoke_restated_deletions({file.id}, epoch);
  gateway.files.delete_files({&file, 1});
  accept_deletion_log(/*end_index=*/2);
  gateway.files.revoke_restated_deletions({file.id}, epoch);
  expect_state(DeletionState::kNone);
  accept_deletion_log(/*end_index=*/3);
  expect_state(DeletionState::kNone);
}

TEST_F(RestatedDeletionTest, GatewayThatMissedALostDeletionDoesNotRevokeItsRestatement) {
  gateway.files.revoke_restated_deletions({file.id}, epoch);
  Gateway stale_gateway(*this);
  stale_gateway.files.apply_new_deletions();
  gateway.files.delete_files({&file, 1});
  accept_deletion_log(/*end_index=*/2);
  expect_state(DeletionState::kRestated);
  stale_gateway.files.apply_new_deletions();
  EXPECT_EQ(stale_gateway.catalog.read_deletion_state(file.id), DeletionState::kRestated);
  expect_state(DeletionState::kRestated);
}

TEST_F(RestatedDeletionTest, RestatedDeletionsAreListedInPages) {
  gateway.files.delete_files({&other_file, 1});
  store->remove_record(log.format_key(1));
  accept_deletion_log(/*end_index=*/0);
  gateway.files.apply_new_deletions();
  TransferId after_id;
  for (const TransferId& expected_id : {file.id, other_file.id}) {
    const std::vector<TransferStatus> page = gateway.catalog.list_restated_deletions(after_id, 1);
    ASSERT_EQ(page.size(), 1u);
    EXPECT_EQ(after_id = page.front().id, expected_id);
  }
  EXPECT_TRUE(gateway.catalog.list_restated_deletions(after_id, 1).empty());
}

TEST_F(RestatedDeletionTest, DeletionFreesAStoreThatIsTooFullForTheRestatement) {
  disk.set_capacity(disk.get_used_bytes());
  gateway.files.delete_files({&other_file, 1});
  EXPECT_FALSE(store->read_record(format_file_key(other_file)));
  EXPECT_EQ(gateway.catalog.read_deletion_state(other_file.id), DeletionState::kFinal);
  expect_state(DeletionState::kRestated);
}

}  // namespace
}  // namespace obt
