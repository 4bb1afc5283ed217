#include <gtest/gtest.h>

#include "archive/files/catalog_indexer.h"
#include "archive/files/file_retention.h"
#include "archive/object_store/directory/directory_store.h"
#include "archive/object_store/guarded_store.h"
#include "archive/publication/publication_log.h"
#include "archive/status/status_text.h"
#include "base/simulation/seeded_random.h"
#include "custody/store/store_process.h"

namespace obt {
namespace {

enum class StoreFault {
  kNone,
  kRemoved,
  kTruncated,
  kOverwritten,
  kDeleted,
  kPathReused,
  kPathReusedAndAccepted,
  kOutage
};

// Returns false if the gateway refuses to use its store.
bool try_operation(const std::function<void()>& operation) {
  try {
    operation();
    return true;
  } catch (const Error& error) {
    EXPECT_EQ(error.get_code(), ErrorCode::kUnavailable) << error.what();
    return false;
  }
}

// The gateway has read the publications of `older` and `newer`. A fault then changes the store without it.
struct FileStateTest : testing::TestWithParam<StoreFault> {
  FileStateTest() {
    index_new_records(catalog, *store, "sat");
    older = *catalog.read_status(older.id);
    newer = *catalog.read_status(newer.id);
  }

  TransferStatus publish_file(std::uint64_t number, std::uint64_t sequence, std::string_view content) const {
    Decision decision{.manifest = {.id = {number, number},
                                   .orbital_node = 1,
                                   .stream = "s",
                                   .name = "model.pt",
                                   .content = Content{.size_bytes = content.size(),
                                                      .sha256 = compute_sha256(as_bytes(content))}},
                      .sequence = sequence};
    const std::string key = format_decided_key("sat", decision.manifest, sequence);
    directory->replace_record(key, as_bytes(content));
    decision.fingerprint = directory->read_fingerprint({key}).value;
    directory->replace_record(RecordLog(*directory, "records/sat").format_key(sequence - 1),
                              encode_record(CommitRecord{.decisions = {decision}}));
    return describe_outcome(*to_outcome(decision, "sat", *directory));
  }

  void inject_fault() const {
    using enum StoreFault;
    const StoreFault fault = GetParam();
    const std::string key = format_file_key(newer);
    if (fault == kRemoved || fault == kDeleted) directory->remove_object(key);
    if (fault == kTruncated) directory->replace_record(key, as_bytes("s"));
    if (fault == kOverwritten) directory->replace_record(key, as_bytes("step ?"));
    if (fault == kDeleted)
      RecordLog(*directory, kDeletionLogKey).append_record({}, DeletionRecord{{newer.id}, {key}, true});
    if (fault == kPathReused || fault == kPathReusedAndAccepted) publish_file(3, 2, "step 3");
    if (fault == kPathReusedAndAccepted) store->find_log_registry()->set_epoch({1, {{"records/sat", {2}}}});
    if (fault == kOutage) store->refuse_access(StoreAccess::kAny, "the store is unmounted");
  }

  std::string read_object(const TransferStatus& file) const {
    return std::string(as_text(directory->read_record(format_file_key(file)).value_or(Bytes())));
  }

  const ClusterConfig cluster{.archive = {.store = "/store"}, .nodes = {{.name = "sat", .id = 1}}};
  SimulatedFileSystem disk{1};
  SeededRandom random{1};
  std::unique_ptr<ObjectStore> directory = create_directory_store({"/store", "other"}, disk, random);
  std::shared_ptr<GuardedStore> store =
      std::make_shared<GuardedStore>(create_directory_store({"/store", "test"}, disk, random));
  StoreProcess process{disk};
  ProblemRegistry problems;
  Catalog catalog{*process.store, cluster, process.loop, problems};
  PublishedFiles files{catalog, store};
  TransferStatus older = publish_file(1, 1, "step 1");
  TransferStatus newer = publish_file(2, 2, "step 2");
};

TEST_P(FileStateTest, OnlyAPresentOrDeletedFileAllowsARelease) {
  using enum StoreFault;
  const std::map<StoreFault, std::optional<FileCondition>> expected_conditions{
      {kNone, FileCondition::kPresent},
      {kRemoved, FileCondition::kAbsent},
      {kTruncated, FileCondition::kDamaged},
      {kOverwritten, FileCondition::kDamaged},
      {kDeleted, FileCondition::kDeleted},
      {kPathReused, std::nullopt},
      {kPathReusedAndAccepted, FileCondition::kDamaged},
      {kOutage, std::nullopt}};
  inject_fault();
  std::optional<FileCondition> condition;
  try_operation([&] { condition = files.read_file_states({&newer, 1}).at(0).condition; });
  EXPECT_EQ(condition, expected_conditions.at(GetParam()));
}

TEST_P(FileStateTest, RmRemovesNoFileOfAnotherPush) {
  using enum StoreFault;
  inject_fault();
  const bool is_deleted = try_operation([&] { files.delete_files({&newer, 1}); });
  EXPECT_EQ(is_deleted, GetParam() != kPathReused && GetParam() != kOutage);
  const std::map<StoreFault, std::string> remaining_contents{
      {kPathReused, "step 3"}, {kPathReusedAndAccepted, "step 3"}, {kOutage, "step 2"}};
  EXPECT_EQ(read_object(newer),
            remaining_contents.contains(GetParam()) ? remaining_contents.at(GetParam()) : "");
}

struct RepublicationTest : FileStateTest {};

TEST_F(RepublicationTest, RecordsTheKeyOfAFileThatWasDeletedWhileMissing) {
  const RecordLog log(*directory, kDeletionLogKey);
  log.append_record({}, DeletionRecord{.ids = {newer.id}, .is_finished = true});
  files.finish_republication(older);
  files.finish_republication(newer);
  EXPECT_EQ(read_object(older), "step 1");
  EXPECT_EQ(read_object(newer), "");
  const std::vector<DeletionRecord> records = log.read_records<DeletionRecord>({}).records;
  ASSERT_EQ(records.size(), 2);
  EXPECT_EQ(records.back().keys, std::vector{format_file_key(newer)});
}

TEST_P(FileStateTest, InterruptedDeletionRemovesNoFileOfAnotherPush) {
  inject_fault();
  const bool is_reused = read_object(newer) == "step 3";
  RecordLog(*directory, kDeletionLogKey)
      .append_record({}, DeletionRecord{{newer.id}, {format_file_key(newer)}});
  const bool is_finished = try_operation([&] { files.finish_deletions(); });
  EXPECT_EQ(read_object(newer), is_reused ? "step 3" : is_finished ? "" : "step 2");
}

TEST_P(FileStateTest, PruneRemovesNoFileWithoutAnIntactSuccessor) {
  inject_fault();
  const std::string newer_content = read_object(newer);
  try_operation([&] {
    visit_expired_files(files, {.direction = Direction::kPush}, {.kept_count = 1},
                        [&](const auto& expired_files, const auto& confirm_kept_files) {
                          files.delete_files(expired_files, DeletionKind::kRemoval, confirm_kept_files);
                        });
  });
  EXPECT_EQ(read_object(older), GetParam() == StoreFault::kNone ? "" : "step 1");
  EXPECT_EQ(read_object(newer), newer_content);
}

TEST_F(FileStateTest, OnlyAChangedObjectIsHashedAndOnlyOnce) {
  using enum FileCondition;
  const auto read_condition = [&](HashPolicy policy) {
    return files.read_file_states({&newer, 1}, policy).at(0).condition;
  };
  EXPECT_EQ(read_condition(HashPolicy::kNeverHash), kPresent);
  for (const auto& [content, expected] : {std::pair("step ?", kDamaged), std::pair("step 2", kPresent)}) {
    directory->replace_record(format_file_key(newer), as_bytes(content));
    EXPECT_EQ(read_condition(HashPolicy::kNeverHash), kUnverified);
    EXPECT_EQ(read_condition(HashPolicy::kHashChangedObject), expected);
    EXPECT_EQ(read_condition(HashPolicy::kNeverHash), expected);
  }
}

INSTANTIATE_TEST_SUITE_P(Faults, FileStateTest,
                         testing::Values(StoreFault::kNone, StoreFault::kRemoved, StoreFault::kTruncated,
                                         StoreFault::kOverwritten, StoreFault::kDeleted,
                                         StoreFault::kPathReused, StoreFault::kPathReusedAndAccepted,
                                         StoreFault::kOutage));

}  // namespace
}  // namespace obt
