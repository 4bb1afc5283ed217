// Shards in a directory store whose disk loses power or is full.
#include <gmock/gmock.h>

#include "archive/object_store/directory/directory_store.h"
#include "archive/shards/shard_deletion.h"
#include "base/simulation/seeded_random.h"
#include "base/simulation/simulated_file_system.h"
#include "format/content/memory_codec.h"

namespace obt {
namespace {

struct SimulatedStore {
  void put_bytes(const std::string& object, const Bytes& bytes) const {
    put_shard(*store, {.object = object, .source = create_memory_source(bytes), .may_inline = true});
  }

  Bytes read_bytes(const ShardEntry& entry) const {
    Bytes bytes;
    read_shard_file(
        *store, entry.content, {0, entry.content.size_bytes},
        [&](ByteView part) { bytes.insert(bytes.end(), part.begin(), part.end()); }, entry.object);
    return bytes;
  }

  std::map<std::string, Bytes> read_shards() const {
    std::map<std::string, Bytes> shards;
    for (const ShardEntry& entry : list_shards(*store, "set/")) shards[entry.object] = read_bytes(entry);
    return shards;
  }

  SeededRandom random{1};
  SimulatedFileSystem disk;
  std::unique_ptr<ObjectStore> store = create_directory_store({"/store", "a"}, disk, random);
};

using ShardDiskTest = testing::TestWithParam<std::size_t>;  // The size of each shard.

TEST_P(ShardDiskTest, ListedVersionOfAnInterruptedPutSurvivesAPowerLoss) {
  bool is_confirmed = false;
  for (std::uint64_t operation_count = 0; !is_confirmed; ++operation_count) {
    SimulatedStore archive;
    archive.put_bytes("set/a", archive.random.draw_bytes(GetParam()));
    const Bytes bytes = archive.random.draw_bytes(GetParam());
    archive.disk.fail_from_operation(archive.disk.get_operation_count() + operation_count);
    try {
      archive.put_bytes("set/a", bytes);
      is_confirmed = true;
    } catch (const Error& error) {
      ASSERT_EQ(error.get_code(), ErrorCode::kIo) << error.what();
    }
    archive.disk.clear_failures();
    const Bytes listed_bytes = archive.read_shards().at("set/a");
    archive.disk.simulate_power_loss(PowerLossMode::kDropAll);
    ASSERT_TRUE(archive.read_shards().at("set/a") == (is_confirmed ? bytes : listed_bytes))
        << operation_count;
  }
}

TEST_P(ShardDiskTest, DeletionFreesAFullDiskAndSparesPulledContent) {
  SimulatedStore archive;
  const Bytes pulled_bytes = archive.random.draw_bytes(GetParam());
  archive.put_bytes("set/a", pulled_bytes);
  for (int index = 0; index < 2; ++index) archive.put_bytes("set/b", archive.random.draw_bytes(GetParam()));
  const std::vector<ShardEntry> entries = list_shards(*archive.store, "");
  ShardUsage usage;
  usage.add_content(entries.front().content);
  archive.disk.set_capacity(archive.disk.get_used_bytes());
  delete_shards(*archive.store, entries, WallTime(1s), [&] { return usage; });
  EXPECT_THAT(archive.read_shards(), testing::IsEmpty());
  EXPECT_THAT(list_shard_deletions(*archive.store), testing::SizeIs(1));
  EXPECT_TRUE(archive.read_bytes(entries.front()) == pulled_bytes);
}

TEST(ShardUnmountTest, PutIsUnavailableIfTheStoreIsUnmountedMeanwhile) {
  SimulatedStore archive;
  const Bytes bytes = archive.random.draw_bytes(3 * kMinimumPartBytes);
  const ByteSource read_bytes = create_memory_source(bytes);
  const ByteSource source = [&](MutableByteView chunk) {
    if (archive.disk.get_status("/store/staging"))
      archive.disk.rename_path("/store", "/unmounted", RenameMode::kNoReplace);
    return read_bytes(chunk);
  };
  try {
    put_shard(*archive.store, {.object = "a", .source = source});
    ADD_FAILURE() << "the put has succeeded";
  } catch (const Error& error) {
    EXPECT_EQ(error.get_code(), ErrorCode::kUnavailable) << error.what();
  }
}

INSTANTIATE_TEST_SUITE_P(Sizes, ShardDiskTest, testing::Values(20'000, 100'000));

}  // namespace
}  // namespace obt
