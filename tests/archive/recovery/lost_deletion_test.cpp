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

struct LostDeletionTest : testing::Test {
  struct Gateway {
    explicit Gateway(LostDeletionTest& test)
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

  LostDeletionTest() {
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
  void expect_deletion(bool is_deleted) {
    Gateway new_gateway(*this);
    for (Gateway* reader : {&gateway, &new_gateway}) {
      reader->files.apply_new_deletions();
      EXPECT_EQ(reader->catalog.read_status(file.id)->is_deleted, is_deleted);
    }
  }

  void append_record(const DeletionRecord& record) const {
    log.append_record(gateway.files.apply_new_deletions(), record);
  }

  const ClusterConfig cluster{.archive = {.store = "/store"}, .nodes = {{.name = "sat", .id = 1}}};
  const TransferStatus file = create_status(1);
  const TransferStatus other_file = create_status(2);
  SimulatedFileSystem disk{1};
  SeededRandom random{1};
  std::shared_ptr<ObjectStore> store =
      std::make_shared<GuardedStore>(create_directory_store({"/store", "test"}, disk, random));
  const RecordLog log{*store, kDeletionLogKey};
  // The two records of release 0.4.0.
  const DeletionRecord restatement{.ids = {file.id}, .is_finished = true, .is_restated = true};
  const DeletionRecord revocation{.is_finished = true, .returned_ids = {file.id}};
  Gateway gateway{*this};
  std::uint64_t epoch = 0;
};

TEST_F(LostDeletionTest, CatalogDoesNotLogALostDeletionAgain) {
  expect_deletion(false);
  EXPECT_FALSE(log.read_record(0));
}

TEST_F(LostDeletionTest, StoredRestatementHoldsUntilItsRevocation) {
  append_record(restatement);
  expect_deletion(true);
  append_record(revocation);
  expect_deletion(false);
  append_record(restatement);
  expect_deletion(true);
}

TEST_F(LostDeletionTest, StoredRevocationDoesNotUndoARemoval) {
  append_record(restatement);
  Gateway(*this).files.delete_files({&file, 1});
  append_record(revocation);
  expect_deletion(true);
}

TEST_F(LostDeletionTest, RecordOfAVanishedFileRemovesNoObjectThatHasReturned) {
  create_object(file);
  gateway.files.delete_files({&file, 1}, DeletionKind::kVanished);
  expect_deletion(true);
  EXPECT_TRUE(store->read_record(format_file_key(file)));
}

TEST_F(LostDeletionTest, VanishedFileWithALoggedLossIsNotAbandoned) {
  gateway.files.delete_files({&file, 1}, DeletionKind::kVanished);
  Gateway new_gateway(*this);
  new_gateway.catalog.apply_change({.rows = {{copy_with_missing_flag(file, true), /*is_amendment=*/true}}});
  new_gateway.files.apply_new_deletions();
  const CatalogQuery query{.states = {TransferState::kVisible}, .is_deleted = true};
  EXPECT_EQ(new_gateway.catalog.list_statuses(query).statuses.size(), 1u);
}

}  // namespace
}  // namespace obt
