// Deletions at a gateway whose catalog lacks the restores that another gateway has accepted.
#include "archive/files/restore_references.h"

#include <gmock/gmock.h>

#include "archive/files/deletion_record.h"
#include "archive/files/published_files.h"
#include "archive/object_store/directory/directory_store.h"
#include "archive/object_store/record_log.h"
#include "archive/status/status_text.h"
#include "base/simulation/seeded_random.h"
#include "custody/store/store_process.h"
#include "roles/gateway/pull/pull_log.h"

namespace obt {
namespace {

struct RestoreReferencesTest : testing::Test {
  struct Gateway {
    explicit Gateway(RestoreReferencesTest& test)
        : catalog(*process.store, test.cluster, process.loop, problems), files(catalog, test.store) {
      set_status(test.file);
    }

    void set_status(const TransferStatus& status) {
      catalog.set_status(status);
      process.scheduler.run_for(2s);
    }

    SimulatedFileSystem disk{1};
    StoreProcess process{disk};
    ProblemRegistry problems;
    Catalog catalog;
    PublishedFiles files;
  };

  RestoreReferencesTest() { store->create_record(format_file_key(file), as_bytes("content")); }

  bool has_file() const { return store->read_record(format_file_key(file)).has_value(); }
  bool append_ticket() const {
    const PullRecord record{.tickets = {{.request = {.id = reference.pull_id}, .number = 1}}};
    return RecordLog(*store, reference.log_key).append_record({}, record).is_appended;
  }

  const ClusterConfig cluster{.archive = {.store = "/store"}, .nodes = {{.name = "sat", .id = 1}}};
  const TransferStatus file{.id = {1, 1},
                            .orbital_node = 1,
                            .stream = "s",
                            .name = "a",
                            .content = Content{.sha256 = {7}},
                            .state = TransferState::kVisible,
                            .sequence = 1,
                            .node_name = "sat"};
  const RestoreReference reference{
      .pull_id = {2, 2}, .sha256 = {7}, .ticket_index = 0, .log_key = "pulls/sat"};
  SimulatedFileSystem disk{1};
  SeededRandom random{1};
  std::shared_ptr<ObjectStore> store = create_directory_store({"/store", "test"}, disk, random);
  Gateway restoring{*this};
  Gateway deleting{*this};
};

TEST_F(RestoreReferencesTest, AcceptedRestoreBlocksDeletionUntilItIsFinal) {
  create_restore_reference(*store, reference);
  restoring.files.fence_deletions();
  ASSERT_TRUE(append_ticket());

  EXPECT_THAT(
      [&] {
        deleting.files.delete_files({&file, 1});
      },
      testing::ThrowsMessage<Error>(testing::HasSubstr(to_string(reference.pull_id))));
  EXPECT_TRUE(has_file());

  deleting.set_status(
      {.id = reference.pull_id, .direction = Direction::kPull, .state = TransferState::kAbandoned});
  deleting.files.delete_files({&file, 1});
  EXPECT_FALSE(has_file());
  EXPECT_TRUE(store->list_children("restores").empty());
}

TEST_F(RestoreReferencesTest, PruneSkipsAFileThatIsReferencedAfterItsSelection) {
  std::vector files{file, file};
  files.back().id = {3, 3};
  files.back().sequence = 2;
  files.back().content->sha256 = {8};
  store->create_record(format_file_key(files.back()), as_bytes("other content"));
  create_restore_reference(*store, reference);
  restoring.files.fence_deletions();
  ASSERT_TRUE(append_ticket());

  deleting.files.delete_unpulled_files(files);
  EXPECT_TRUE(has_file());
  ASSERT_EQ(files.size(), 1);
  EXPECT_FALSE(store->read_record(format_file_key(files.front())));
}

TEST_F(RestoreReferencesTest, DeletionThatLosesItsIndexListsTheReferencesAgainOnlyAfterAFence) {
  const auto append_other_deletion = [&](std::uint64_t index) {
    const DeletionRecord record{.ids = {{4, index}}, .is_finished = true};
    ASSERT_TRUE(
        store->create_record(RecordLog(*store, kDeletionLogKey).format_key(index), encode_record(record)));
  };
  // A listing removes the damaged reference, so the store shows whether an attempt has listed the references.
  const std::string damaged_key = "restores/damaged";
  std::vector<bool> has_listed_references;
  const auto lose_race = [&] {
    has_listed_references.push_back(store->create_record(damaged_key, as_bytes("damaged")));
    if (has_listed_references.size() < 3) return append_other_deletion(has_listed_references.size() - 1);
    append_other_deletion(2);
    create_restore_reference(*store, reference);
    restoring.files.fence_deletions();
    append_other_deletion(4);
    ASSERT_TRUE(append_ticket());
  };

  EXPECT_THAT(
      [&] {
        deleting.files.delete_files({&file, 1}, DeletionKind::kRemoval, {lose_race});
      },
      testing::ThrowsMessage<Error>(testing::HasSubstr(to_string(reference.pull_id))));
  EXPECT_THAT(has_listed_references, testing::ElementsAre(true, false, false));
  EXPECT_TRUE(has_file());
}

TEST_F(RestoreReferencesTest, LoggedOutcomeEndsAReferenceThatTheCatalogLacks) {
  RestoreReference later_reference = reference;
  later_reference.ticket_index.reset();
  create_restore_reference(*store, reference);
  create_restore_reference(*store, later_reference);
  ASSERT_TRUE(append_ticket());
  const auto write_outcome = [&](std::uint64_t index, const TransferId& id) {
    store->create_record(RecordLog(*store, reference.log_key).format_key(index),
                         encode_record(PullRecord{.outcomes = {{.request = {.id = id}}}}));
  };
  write_outcome(1, {3, 3});
  EXPECT_THAT(collect_restore_references(*store, deleting.catalog), testing::SizeIs(2));
  write_outcome(2, reference.pull_id);
  deleting.files.delete_files({&file, 1});
  EXPECT_FALSE(has_file());
  EXPECT_TRUE(store->list_children("restores").empty());
}

TEST_F(RestoreReferencesTest, DeletionPreventsTheTicketOfAnInterruptedRestore) {
  create_restore_reference(*store, reference);
  restoring.files.fence_deletions();
  deleting.files.delete_files({&file, 1});
  EXPECT_FALSE(has_file());
  EXPECT_FALSE(append_ticket());
}

TEST_F(RestoreReferencesTest, FullStoreDeletesAndRecordsOnlyAnUnreferencedFile) {
  create_restore_reference(*store, reference);
  disk.set_capacity(disk.get_used_bytes());
  EXPECT_THROW(deleting.files.delete_files({&file, 1}), Error);
  EXPECT_TRUE(has_file());

  disk.remove_path("/store/restores");
  disk.set_capacity(disk.get_used_bytes());
  deleting.files.delete_files({&file, 1});
  EXPECT_FALSE(has_file());
  std::vector<std::string> deleted_keys;
  for (const DeletionRecord& record :
       RecordLog(*store, kDeletionLogKey).read_records<DeletionRecord>({}).records)
    std::ranges::copy(record.keys, std::back_inserter(deleted_keys));
  EXPECT_THAT(deleted_keys, testing::ElementsAre(format_file_key(file)));
}

TEST_F(RestoreReferencesTest, FenceRevealsAnEarlierDeletion) {
  deleting.files.delete_files({&file, 1});
  EXPECT_FALSE(restoring.catalog.read_status(file.id)->is_deleted);
  restoring.files.fence_deletions();
  EXPECT_TRUE(restoring.catalog.read_status(file.id)->is_deleted);
}

}  // namespace
}  // namespace obt
