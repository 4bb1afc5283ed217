#include "archive/recovery/log_recovery.h"

#include <gtest/gtest.h>

#include "archive/files/file_retention.h"
#include "archive/object_store/directory/directory_store.h"
#include "archive/status/status_text.h"
#include "base/simulation/seeded_random.h"
#include "custody/store/store_process.h"

namespace obt {
namespace {

// An unnoticed restore has given two pushes one path. The store has the file of `stored`.
struct RestatementTest : testing::Test {
  static TransferStatus create_status(std::uint64_t number, std::string_view content) {
    return {.id = {number, number},
            .orbital_node = 1,
            .stream = "s",
            .name = "model.pt",
            .content = Content{.size_bytes = content.size(), .sha256 = compute_sha256(as_bytes(content))},
            .state = TransferState::kVisible,
            .sequence = 1,
            .node_name = "sat"};
  }

  RestatementTest() { store->create_record(format_file_key(stored), as_bytes("step 2")); }

  std::vector<bool> list_missing_flags(const std::vector<TransferStatus>& statuses) const {
    std::vector<bool> flags;
    std::ranges::transform(create_restatements(files, statuses), std::back_inserter(flags),
                           &PublicationOutcome::is_missing);
    return flags;
  }

  const ClusterConfig cluster{.archive = {.store = "/store"}, .nodes = {{.name = "sat", .id = 1}}};
  const TransferStatus lost = create_status(1, "step 1");
  const TransferStatus stored = create_status(2, "step 2");
  SimulatedFileSystem disk{1};
  SeededRandom random{1};
  std::shared_ptr<ObjectStore> store = create_directory_store({"/store", "test"}, disk, random);
  StoreProcess process{disk};
  ProblemRegistry problems;
  Catalog catalog{*process.store, cluster, process.loop, problems};
  PublishedFiles files{catalog, store};
};

TEST_F(RestatementTest, FileOfALoggedPushDoesNotPassForALostOne) {
  catalog.set_status(stored);
  process.scheduler.run_for(2s);
  EXPECT_EQ(list_missing_flags({lost}), std::vector{true});
}

TEST_F(RestatementTest, SharedFileCountsOnceForRetention) {
  for (const TransferStatus& status : {lost, stored}) catalog.set_status(status);
  process.scheduler.run_for(2s);
  // The newer file makes both pushes part of the second batch.
  TransferStatus newer = create_status(3, "step 3");
  newer.sequence = 2;
  store->create_record(format_file_key(newer), as_bytes("step 3"));
  catalog.set_status(newer);
  process.scheduler.run_for(2s);
  std::size_t expired_count = 0;
  visit_expired_files(files, {.direction = Direction::kPush}, {.kept_count = 2},
                      [&](const auto& expired_files, const auto&) { expired_count += expired_files.size(); });
  EXPECT_EQ(expired_count, 0u);
}

TEST_F(RestatementTest, DigestDecidesBetweenTwoRestatedPushes) {
  EXPECT_EQ(list_missing_flags({lost, stored}), (std::vector{true, false}));
}

// `stored` has got the path of an earlier push during an unnoticed restore.
struct SharedPathTest : RestatementTest {
  void add_statuses(std::initializer_list<TransferStatus> statuses) {
    for (const TransferStatus& status : statuses) catalog.set_status(status);
    process.scheduler.run_for(2s);
  }

  TransferStatus create_file(std::uint64_t number, std::uint64_t sequence) const {
    TransferStatus file = create_status(number, "later");
    file.sequence = sequence;
    store->create_record(format_file_key(file), as_bytes("later"));
    return file;
  }

  void prune_files(const RetentionRule& rule) const {
    visit_expired_files(files, {.direction = Direction::kPush}, rule,
                        [&](const auto& expired_files, const auto& confirm_kept_files) {
                          files.delete_files(expired_files, DeletionKind::kRemoval, confirm_kept_files);
                        });
  }

  bool has_stored_file() const { return store->find_absent_objects({format_file_key(stored)}).empty(); }
  bool is_deleted(const TransferStatus& file) const { return catalog.read_status(file.id)->is_deleted; }

  const TransferStatus duplicate = create_status(1, "step 2");
};

using RetentionTest = SharedPathTest;

TEST_F(RetentionTest, FileThatAnotherGatewayDeletesDuringTheScanHasNotVanished) {
  constexpr std::size_t kVanishedCount = 1000;  // They fill the first page, and `stored` is on the second.
  for (std::uint64_t number = 3; number < 3 + kVanishedCount; ++number) {
    TransferStatus file = create_status(number, "vanished");
    file.sequence = number;
    catalog.set_status(file);
  }
  add_statuses({stored});
  std::size_t file_count = 0;
  files.visit_vanished_files({.direction = Direction::kPush}, [&](const auto& vanished_files) {
    if (std::exchange(file_count, file_count + vanished_files.size()) > 0) return;
    const std::string key = format_file_key(stored);
    RecordLog(*store, kDeletionLogKey).append_record({}, DeletionRecord{{stored.id}, {key}});
    store->remove_object(key);
  });
  EXPECT_EQ(file_count, kVanishedCount);
}

TEST_F(RetentionTest, HashesFilesWithoutAFingerprintOnlyIfAnotherExpires) {
  add_statuses({stored, create_file(3, 2), create_file(4, 3)});
  const auto count_hashed_blocks = [&](const RetentionRule& rule) {
    int block_count = 0;
    visit_expired_files(files, {.direction = Direction::kPush}, rule, [](const auto&...) {},
                        {.check_cancellation = [&] { ++block_count; }});
    return block_count;
  };
  EXPECT_EQ(count_hashed_blocks({.kept_count = 2}), 2);
  EXPECT_EQ(count_hashed_blocks({.kept_count = 2}), 1);  // The result for the second file is cached.
  EXPECT_EQ(count_hashed_blocks({.kept_count = 3}), 0);
  EXPECT_EQ(count_hashed_blocks({.kept_count = 0}), 0);
  EXPECT_EQ(count_hashed_blocks({.published_before = get_creation_time(stored.id)}), 0);
}

TEST_F(RetentionTest, FileThatIsDeletedDuringItsHashDoesNotCountAsKept) {
  const TransferStatus newest = create_file(3, 2);
  add_statuses({stored, newest});
  visit_expired_files(files, {.direction = Direction::kPush}, {.kept_count = 1},
                      [](const auto&...) { ADD_FAILURE() << "the stream's last file has expired"; },
                      {.check_cancellation = [&] {
                        files.delete_files({&newest, 1});
                      }});
  EXPECT_TRUE(is_deleted(newest));
}

TEST_F(RetentionTest, NothingExpiresAfterACancelledRead) {
  add_statuses({stored, create_file(3, 2)});
  const RetentionOptions options{
      .check_cancellation = [] { throw Error(ErrorCode::kUnavailable, "the client disconnected"); }};
  EXPECT_THROW(
      visit_expired_files(
          files, {.direction = Direction::kPush}, {}, [](const auto&...) { ADD_FAILURE(); }, options),
      Error);
}

struct UnprovenOrderTest : SharedPathTest {
  TransferStatus create_unproven_file(std::uint64_t sequence) const {
    TransferStatus file = create_file(10 + sequence, sequence);
    file.position = {ChainId{7}, sequence};
    file.is_order_unproven = true;
    return file;
  }

  std::string select_latest_id(const std::string& node_name = "sat") const {
    try {
      return to_string(files.list_latest_files({node_name, Direction::kPush, "s"}).at(0).id);
    } catch (const Error& error) {
      return error.what();
    }
  }
};

TEST_F(UnprovenOrderTest, UnprovenFileDisplacesNoOtherUntilAProvenOneFollows) {
  const TransferStatus unproven = create_unproven_file(2);
  add_statuses({stored, unproven});
  prune_files({.kept_count = 1});
  EXPECT_FALSE(is_deleted(stored) || is_deleted(unproven));
  for (const TransferStatus& file : {stored, unproven})
    EXPECT_NE(select_latest_id().find("(id " + to_string(file.id)), std::string::npos);

  const TransferStatus proven = create_file(3, 3);
  add_statuses({proven});
  EXPECT_EQ(select_latest_id(), to_string(proven.id));
  prune_files({.kept_count = 1});
  EXPECT_TRUE(is_deleted(stored) && is_deleted(unproven) && !is_deleted(proven));
}

TEST_F(UnprovenOrderTest, OneChainProvesTheOrderOfItsFiles) {
  const TransferStatus newest = create_unproven_file(3);
  add_statuses({create_unproven_file(2), newest});
  EXPECT_EQ(select_latest_id(), to_string(newest.id));
}

// Release 0.3.0 numbered the pushes of such a replacement from 1.
TEST_F(UnprovenOrderTest, NameInAnotherLetterCaseHasItsOwnStreams) {
  TransferStatus replacement = create_status(9, "step 2");
  replacement.node_name = "SAT";
  store->create_record(format_file_key(replacement), as_bytes("step 2"));
  store->create_record("records/SAT/000000000000.intent", as_bytes(""));
  const TransferStatus newest = create_file(3, 2);
  add_statuses({stored, newest, replacement});
  EXPECT_EQ(select_latest_id("SAT"), to_string(replacement.id));
  EXPECT_EQ(select_latest_id("sat"), to_string(newest.id));
  EXPECT_EQ(files.list_latest_files({.direction = Direction::kPush}).size(), 2u);
  prune_files({.kept_count = 1});
  EXPECT_TRUE(is_deleted(stored) && !is_deleted(newest) && !is_deleted(replacement));
  EXPECT_FALSE(has_stored_file());
}

TEST_F(SharedPathTest, EqualContentCountsAsOneFileAndIsDeletedTogether) {
  add_statuses({duplicate, stored, create_file(3, 2)});
  prune_files({.kept_count = 2});
  EXPECT_TRUE(has_stored_file());
  prune_files({.kept_count = 1});
  EXPECT_FALSE(has_stored_file());
  EXPECT_TRUE(is_deleted(duplicate));
  EXPECT_TRUE(is_deleted(stored));
}

TEST_F(SharedPathTest, FileIsAsOldAsItsLastPublication) {
  TransferStatus recent = duplicate;
  recent.final_time = get_creation_time(stored.id) + 2h;
  add_statuses({recent, stored, create_file(3, 2)});
  prune_files({.published_before = *recent.final_time - 1h});
  EXPECT_TRUE(has_stored_file());
}

TEST_F(SharedPathTest, DeletionOfAPushWithOtherContentKeepsTheFile) {
  add_statuses({lost, stored});
  files.delete_files({&lost, 1});
  EXPECT_TRUE(has_stored_file());
  EXPECT_TRUE(is_deleted(lost));
  EXPECT_FALSE(is_deleted(stored));
}

TEST_F(SharedPathTest, DeletionOfOneIdKeepsAnotherPushWithEqualContent) {
  add_statuses({duplicate, stored});
  files.delete_files({&duplicate, 1});
  EXPECT_TRUE(is_deleted(duplicate));
  EXPECT_FALSE(is_deleted(stored));
  EXPECT_TRUE(has_stored_file());
  EXPECT_TRUE(files.list_reappeared_files({.direction = Direction::kPush}).statuses.empty());
}

TEST_F(SharedPathTest, LastDeletionRemovesTheFileIfAnotherGatewayLoggedTheFirst) {
  add_statuses({duplicate, stored});
  RecordLog(*store, kDeletionLogKey)
      .append_record({}, DeletionRecord{.ids = {duplicate.id}, .is_finished = true});
  files.delete_files({&stored, 1});
  EXPECT_FALSE(has_stored_file());
}

TEST_F(SharedPathTest, AbandonmentOfAMissingPushKeepsTheFile) {
  TransferStatus missing = duplicate;
  missing.is_missing = true;
  add_statuses({missing, stored});
  files.delete_files({&missing, 1});
  EXPECT_TRUE(has_stored_file());
  EXPECT_FALSE(is_deleted(stored));
}

TEST_F(SharedPathTest, DeletedPushDoesNotReappearWithTheFileOfAnother) {
  add_statuses({lost});
  files.delete_files({&lost, 1});
  store->create_record(format_file_key(stored), as_bytes("step 2"));
  add_statuses({stored});
  EXPECT_TRUE(files.list_reappeared_files({.direction = Direction::kPush}).statuses.empty());
}

}  // namespace
}  // namespace obt
