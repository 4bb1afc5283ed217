#include "archive/object_store/store_reserve.h"

#include <gmock/gmock.h>

#include "archive/object_store/directory/directory_store.h"
#include "archive/object_store/guarded_store.h"
#include "base/simulation/seeded_random.h"
#include "base/simulation/simulated_file_system.h"

namespace obt {
namespace {

class StoreReserveTest : public testing::Test {
 protected:
  StoreReserveTest() {
    store.refill_reserve();
    disk.set_capacity(disk.get_used_bytes());
  }

  static auto throws_storage_exhausted() {
    return testing::Throws<Error>(testing::Property(&Error::get_code, ErrorCode::kStorageExhausted));
  }
  std::size_t count_fillers() { return store.list_children("reserve").size(); }
  void begin_object() { store.begin_object(store.create_staging_name(), {"objects/a/s/00000001/file"}); }

  SeededRandom random{1};
  SimulatedFileSystem disk;
  GuardedStore store{create_directory_store({"/store", "a"}, disk, random)};
  const Bytes record = Bytes(kKibibyte);
};

TEST_F(StoreReserveTest, LogRecordTakesOnlyTheSpaceThatItNeeds) {
  const std::size_t filler_count = count_fillers();
  for (const char* key : {"deletions/0", "records/a/0.commit", "logs/commands/0"})
    EXPECT_TRUE(store.create_record(key, record));
  EXPECT_EQ(count_fillers(), filler_count - 1);
  EXPECT_GT(store.get_failed_write_count(), 0);
}

TEST_F(StoreReserveTest, NewWorkDoesNotUseTheReserve) {
  const std::size_t filler_count = count_fillers();
  for (const char* key : {"spill/a/0", "pulls/a/0", "shards/versions/0"})
    EXPECT_THAT([&] { store.create_record(key, record); }, throws_storage_exhausted());
  EXPECT_EQ(count_fillers(), filler_count);
}

TEST_F(StoreReserveTest, NoObjectIsStagedUntilTheReserveIsRefilled) {
  store.create_record("deletions/0", record);
  EXPECT_THAT([&] { begin_object(); }, throws_storage_exhausted());
  EXPECT_THAT([&] { store.refill_reserve(); }, throws_storage_exhausted());
  EXPECT_THAT([&] { begin_object(); }, throws_storage_exhausted());
  disk.set_capacity(std::nullopt);
  store.refill_reserve();
  EXPECT_NO_THROW(begin_object());
}

TEST_F(StoreReserveTest, RecordThatExceedsTheReserveFails) {
  EXPECT_THAT([&] { store.create_record("deletions/0", Bytes(disk.get_used_bytes() + 1)); },
              throws_storage_exhausted());
}

}  // namespace
}  // namespace obt
