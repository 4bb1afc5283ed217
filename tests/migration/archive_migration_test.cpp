#include "migration/archive_migration.h"

#include <gmock/gmock.h>

#include "archive/object_store/directory/directory_store.h"
#include "archive/recovery/archive_identity.h"
#include "archive/shards/shard_collection.h"
#include "archive/shards/shard_locations.h"
#include "archive/shards/shard_versions.h"
#include "base/simulation/seeded_random.h"
#include "base/simulation/simulated_file_system.h"
#include "format/content/memory_codec.h"
#include "migration/migrated_view.h"

namespace obt {
namespace {

using Shards = std::map<std::string, std::string>;  // The content, by name.
using testing::IsEmpty;

// The fields that releases up to 0.4.0 read.
struct EarlierIdentityRecord {
  ArchiveIds ids;
  std::uint64_t generation = 1;
  ArchiveIds upgraded_ids;

  OBT_FIELDS(ids, generation, upgraded_ids)
};

Shards read_shards(ObjectStore& store, std::string_view prefix = "set/") {
  Shards shards;
  for (const ShardEntry& entry : list_shards(store, prefix)) {
    read_shard_file(
        store, entry.content, {0, entry.content.size_bytes},
        [&](ByteView bytes) { shards[entry.object] += as_text(bytes); }, entry.object);
  }
  return shards;
}

void put_text(ObjectStore& store, const std::string& object, const std::string& text,
              WallTime time = WallTime(9s), bool may_inline = false) {
  put_shard(store, {.object = object,
                    .source = create_memory_source(as_bytes(text)),
                    .time = time,
                    .may_inline = may_inline});
}

void delete_shard(ObjectStore& store, const std::string& object) {
  record_shard_deletion(store, store.create_staging_name(),
                        {{find_entry_for_deletion(store, object, WallTime()).value()}, WallTime(9s)});
}

void collect_content(ObjectStore& store) {
  ShardCollection collection(store);
  collection.recover_interrupted_work({"a"});
  request_collection(store, {});
  for (int pass_count = 0; pass_count < 3; ++pass_count) collection.run_pass([] { return ShardUsage(); });
}

std::string format_name_key(const std::string& object) { return "shards/names/" + compute_name_hash(object); }

// A store of release 0.3.0, which release 0.4.0 has continued.
struct EarlierStore {
  EarlierStore() {
    store->create_record(kIdentityKey, encode_record(EarlierIdentityRecord{{7}}));
    put_unversioned_shard("set/inline", "inline", /*may_inline=*/true);
    put_unversioned_shard("set/large", "large");
    record_deletion(kShardDeletionsKey, put_unversioned_shard("set/deleted", "deleted"));
    store->remove_record(format_name_key("set/deleted"));
    record_deletion(kShardRetirementsKey, put_unversioned_shard("set/half-deleted", "half-deleted"));
    record_deletion(kShardRetirementsKey, put_unversioned_shard("set/put-again", "first"));
    put_unversioned_shard("set/put-again", "second", /*may_inline=*/false,
                          WallTime(1s));  // The clock stepped back.
    put_unversioned_shard("set/replaced", "replaced");
    put_text(*store, "set/replaced", "by 0.4.0");
    const ShardEntry entry = put_unversioned_shard("set/hidden", "deleted by 0.4.0");
    store->create_record(
        format_version_key(compute_name_hash(entry.object), "0000000000000000-legacy", kTombstoneSuffix),
        encode_record(entry));
  }

  ShardEntry put_unversioned_shard(const std::string& object, const std::string& text,
                                   bool may_inline = false, WallTime time = WallTime(5s)) const {
    put_text(*store, object, text, time, may_inline);
    ShardEntry entry = find_shard_entry(*store, object).value();
    NameRecord record = load_record<NameRecord>(*store, format_entry_key(entry)).value();
    remove_name_records(*store, entry, {});
    record.version = entry.version = "";
    store->replace_record(format_name_key(object), encode_record(record));
    for (const std::string& key : list_location_keys(*store, entry.content.payload_sha256)) {
      store->create_record("shards/locations/" + format_hex(entry.content.payload_sha256),
                           store->read_record(key).value());
      store->remove_record(key);
    }
    return entry;
  }

  void record_deletion(const std::string& parent_key, const ShardEntry& entry) const {
    store->create_record(join_key(parent_key, "old+" + compute_name_hash(entry.object)),
                         encode_record(Retirement{{entry}, WallTime(6s)}));
  }

  std::unique_ptr<ObjectStore> open_store(const std::string& gateway) {
    return create_directory_store({"/store", gateway}, disk, random);
  }

  bool is_readable_by_earlier_releases() const {
    const auto record = load_record<EarlierIdentityRecord>(*store, kIdentityKey).value();
    return !record.ids.empty() || !record.upgraded_ids.empty();
  }

  SeededRandom random{1};
  SimulatedFileSystem disk;
  std::unique_ptr<ObjectStore> store = open_store("a");
  Shards expected_shards{{"set/inline", "inline"},
                         {"set/large", "large"},
                         {"set/put-again", "second"},
                         {"set/replaced", "by 0.4.0"}};
};

// Runs `interruption` before its change number change_index.
class PausedStore final : public GuardedStore {
 public:
  using GuardedStore::GuardedStore;

  bool create_record(const std::string& key, ByteView bytes) override {
    count_change();
    return GuardedStore::create_record(key, bytes);
  }
  void replace_record(const std::string& key, ByteView bytes) override {
    count_change();
    GuardedStore::replace_record(key, bytes);
  }
  void remove_record(const std::string& key) override {
    count_change();
    GuardedStore::remove_record(key);
  }

  int change_index = 0;
  std::function<void()> interruption;

 private:
  void count_change() {
    if (change_index-- == 0) interruption();
  }
};

TEST(ArchiveMigrationTest, ContinuesAfterAPowerLossAtEveryOperation) {
  bool is_complete = false;
  for (std::uint64_t operation_count = 0; !is_complete; ++operation_count) {
    SCOPED_TRACE(testing::Message() << "operation_count=" << operation_count);
    EarlierStore archive;
    const std::vector<std::string> locations = archive.store->list_children("shards/locations");
    archive.disk.fail_from_operation(archive.disk.get_operation_count() + operation_count);
    try {
      migrate_archive(*archive.store);
      is_complete = true;
    } catch (const Error& error) {
      ASSERT_EQ(error.get_code(), ErrorCode::kIo) << error.what();
    }
    archive.disk.simulate_power_loss(PowerLossMode::kDropAll);
    archive.store = archive.open_store("a");
    if (archive.is_readable_by_earlier_releases()) {
      ASSERT_EQ(archive.store->list_children("shards/locations"), locations);
    }
    migrate_archive(*archive.store);
    ASSERT_FALSE(archive.is_readable_by_earlier_releases());
    ASSERT_TRUE(archive.store->read_record("logs/commands/format.commit"));
    ASSERT_EQ(read_archive_ids(*archive.store), ArchiveIds{7});
    collect_content(*archive.store);
    ASSERT_EQ(read_shards(*archive.store), archive.expected_shards);
    ASSERT_EQ(archive.store->list_children(kShardDataKey).size(), 2 * 3);  // A payload and a chain each.
    ASSERT_THAT(archive.store->list_children("shards/names"), IsEmpty());
  }
}

TEST(ArchiveMigrationTest, PausedGatewayUndoesNoChangeOfOneThatHasFinished) {
  for (int change_index = 0;; ++change_index) {
    SCOPED_TRACE(testing::Message() << "change_index=" << change_index);
    EarlierStore archive;
    PausedStore paused_store(archive.open_store("b"));
    paused_store.change_index = change_index;
    paused_store.interruption = [&] {
      migrate_archive(*archive.store);
      ASSERT_EQ(read_shards(*archive.store), archive.expected_shards);
      for (const char* object : {"set/large", "set/deleted"})
        put_text(*archive.store, object, archive.expected_shards[object] = "new", WallTime());
      delete_shard(*archive.store, "set/inline");
      archive.expected_shards.erase("set/inline");
      collect_content(*archive.store);
    };
    migrate_archive(paused_store);
    collect_content(*archive.store);
    ASSERT_EQ(read_shards(*archive.store), archive.expected_shards);
    if (paused_store.change_index >= 0) return;
  }
}

TEST(ArchiveMigrationTest, ConvertedStoreIsNotWrittenAgain) {
  EarlierStore archive;
  migrate_archive(*archive.store);
  PausedStore store(archive.open_store("b"));
  store.interruption = [] { ADD_FAILURE(); };
  migrate_archive(store);
}

TEST(ArchiveMigrationTest, ViewChangesNothing) {
  EarlierStore archive;
  MigratedView view(archive.open_store("copy"));
  archive.disk.set_capacity(archive.disk.get_used_bytes());
  migrate_archive(view);
  EXPECT_EQ(read_shards(view), archive.expected_shards);
  EXPECT_EQ(read_shards(view, ""), archive.expected_shards);
  EXPECT_EQ(read_store_identity(view).format, kStoreFormat);
  EXPECT_TRUE(archive.is_readable_by_earlier_releases());
  EXPECT_EQ(archive.store->list_children("shards/names").size(), 6);
}

TEST(ArchiveMigrationTest, DamagedNameBlocksCollectionUntilItIsDeleted) {
  EarlierStore archive;
  archive.store->replace_record(format_name_key("set/large"), as_bytes("damaged"));
  migrate_archive(*archive.store);
  EXPECT_THROW(list_shards(*archive.store, ""), Error);
  EXPECT_THROW(collect_content(*archive.store), Error);
  delete_shard(*archive.store, "set/large");
  archive.expected_shards.erase("set/large");
  EXPECT_EQ(read_shards(*archive.store, ""), archive.expected_shards);
}

TEST(ArchiveMigrationTest, RefusesTheStoreOfALaterRelease) {
  EarlierStore archive;
  archive.store->replace_record(kIdentityKey,
                                encode_record(IdentityRecord{.ids = {7}, .format = kStoreFormat + 1}));
  EXPECT_THAT([&] { migrate_archive(*archive.store); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("upgrade obt")));
  EXPECT_EQ(archive.store->list_children("shards/names").size(), 6);
}

}  // namespace
}  // namespace obt
