#include <gtest/gtest.h>

#include "archive/files/catalog_indexer.h"
#include "archive/files/file_retention.h"
#include "archive/files/restore_references.h"
#include "archive/object_store/directory/directory_store.h"
#include "archive/object_store/guarded_store.h"
#include "archive/status/status_text.h"
#include "base/simulation/seeded_random.h"
#include "custody/store/store_process.h"

namespace obt {
namespace {

// Runs `interference` just before the read with the index interference_index.
struct InterleavedStore : GuardedStore {
  using GuardedStore::GuardedStore;

  std::optional<Bytes> read_record(const std::string& key) override {
    count_read();
    return GuardedStore::read_record(key);
  }
  std::set<std::string> find_absent_objects(const std::set<std::string>& keys) override {
    count_read();
    return GuardedStore::find_absent_objects(keys);
  }
  void run_jobs(std::span<const BlockingJob> jobs) override {
    for (const BlockingJob& job : jobs) job();
  }

  void count_read() {
    if (interference && interference_index-- == 0) std::exchange(interference, nullptr)();
  }

  int interference_index = 0;
  BlockingJob interference;
};

// `directory` is another gateway's access to the store. Rank R is pushed by the node sat-R.
struct GroupGateway {
  TransferStatus publish_member(std::uint64_t step, std::uint32_t rank) {
    const std::string node_name = fmt::format("sat-{}", rank);
    const std::string content = fmt::format("step {} rank {}", step, rank);
    Decision decision{.manifest = {.id = {step, rank + 1},
                                   .orbital_node = rank + 1,
                                   .stream = "s",
                                   .name = "model.pt",
                                   .content = Content{.size_bytes = content.size(),
                                                      .sha256 = compute_sha256(as_bytes(content))}},
                      .sequence = step};
    decision.manifest.content->group_member = {
        .group = "g", .step = step, .run_id = "a", .rank = rank, .rank_count = 2};
    const std::string key = format_decided_key(node_name, decision.manifest, step);
    directory->replace_record(key, as_bytes(content));
    decision.fingerprint = directory->read_fingerprint({key}).value;
    directory->replace_record(RecordLog(*directory, "records/" + node_name).format_key(step - 1),
                              encode_record(CommitRecord{.decisions = {decision}}));
    return describe_outcome(*to_outcome(decision, node_name, *directory));
  }

  std::vector<TransferStatus> publish_step(std::uint64_t step) {
    return {publish_member(step, 0), publish_member(step, 1)};
  }

  // Returns the index of its deletion record.
  std::uint64_t delete_members(std::span<const TransferStatus> members) const {
    DeletionRecord record{.is_finished = true};
    for (const TransferStatus& member : members) {
      record.ids.push_back(member.id);
      record.keys.push_back(format_file_key(member));
    }
    const RecordLog log(*directory, kDeletionLogKey);
    const LogPosition end = log.read_records<DeletionRecord>({}).end;
    EXPECT_TRUE(log.append_record(end, record).is_appended);
    for (const std::string& key : record.keys) directory->remove_object(key);
    return end.next_index;
  }

  const ClusterConfig cluster{.archive = {.store = "/store"},
                              .nodes = {{.name = "sat-0", .id = 1}, {.name = "sat-1", .id = 2}}};
  SimulatedFileSystem disk{1};
  SeededRandom random{1};
  std::unique_ptr<ObjectStore> directory = create_directory_store({"/store", "other"}, disk, random);
  std::shared_ptr<InterleavedStore> store =
      std::make_shared<InterleavedStore>(create_directory_store({"/store", "test"}, disk, random));
  StoreProcess process{disk};
  ProblemRegistry problems;
  Catalog catalog{*process.store, cluster, process.loop, problems};
  PublishedFiles files{catalog, store};
};

TEST(GroupFilesTest, LatestIsWholeWheneverAnotherGatewayReplacesIt) {
  for (const bool follows_deletions : {false, true}) {
    std::set<std::uint64_t> selected_steps;
    for (int read_index = 0;; ++read_index) {
      SCOPED_TRACE(fmt::format("follows_deletions={} read_index={}", follows_deletions, read_index));
      GroupGateway gateway;
      const std::vector<TransferStatus> first_step = gateway.publish_step(1);
      gateway.store->interference_index = read_index;
      gateway.store->interference = [&] {
        gateway.publish_step(2);
        gateway.delete_members(first_step);
        if (follows_deletions) gateway.files.apply_new_deletions();  // As another thread would.
      };
      const std::vector<GroupStep> steps = gateway.files.select_group_steps("g", {});
      ASSERT_EQ(steps.size(), 1);
      EXPECT_EQ(explain_unusable_steps(steps), std::nullopt);
      selected_steps.insert(steps.front().get_label().step);
      if (gateway.store->interference) break;
    }
    EXPECT_EQ(selected_steps, (std::set<std::uint64_t>{1, 2}));
  }
}

TEST(GroupFilesTest, NoStepExpiresAfterAnotherGatewayHasDeletedARankOfTheKeptOne) {
  std::set<bool> outcomes;
  for (int read_index = 0;; ++read_index) {
    SCOPED_TRACE(fmt::format("read_index={}", read_index));
    GroupGateway gateway;
    const std::vector<TransferStatus> first_step = gateway.publish_step(1);
    const std::vector<TransferStatus> second_step = gateway.publish_step(2);
    std::optional<std::uint64_t> removal_index;
    gateway.store->interference_index = read_index;
    gateway.store->interference = [&] { removal_index = gateway.delete_members({&second_step.back(), 1}); };
    visit_expired_members(gateway.files, "g", std::nullopt, {}, {},
                          [&](const std::vector<TransferStatus>& files, const DeletionCondition& condition) {
                            gateway.files.delete_files(files, DeletionKind::kRemoval, condition);
                          });
    for (const TransferStatus& member : first_step) {
      const bool is_kept = gateway.directory->read_record(format_file_key(member)).has_value();
      EXPECT_EQ(is_kept, removal_index == 0);
      outcomes.insert(is_kept);
    }
    if (!removal_index) break;
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST(GroupFilesTest, PullThatBeginsDuringAPruneProtectsItsWholeStep) {
  GroupGateway gateway;
  const std::vector<TransferStatus> first_step = gateway.publish_step(1);
  gateway.publish_step(2);
  std::size_t expired_count = 0;
  visit_expired_members(gateway.files, "g", std::nullopt, {}, {},
                        [&](std::vector<TransferStatus> files, const DeletionCondition& condition) {
                          expired_count += files.size();
                          create_restore_reference(*gateway.directory,
                                                   {.pull_id = {9, 9},
                                                    .sha256 = first_step[0].content->sha256,
                                                    .file_key = format_file_key(first_step[0])});
                          gateway.files.delete_unpulled_files(files, DeletionKind::kRemoval, condition);
                        });
  EXPECT_EQ(expired_count, 2);
  for (const TransferStatus& member : first_step)
    EXPECT_TRUE(gateway.directory->read_record(format_file_key(member)));
}

}  // namespace
}  // namespace obt
