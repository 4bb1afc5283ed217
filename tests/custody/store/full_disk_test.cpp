// The journal on a disk that has no free block.
#include "custody/store/store_process.h"

namespace obt {
namespace {

void put_records(StoreProcess& process, int record_count) {
  for (int index = 0; index < record_count; ++index)
    process.store->put_record(RecordTable::kCustody, to_bytes(std::to_string(index)), Bytes(500));
  process.wait_for_commit();
  process.scheduler.run_for(1s);
}

// The parameter is the number of live records, which each compaction must copy.
class FullDiskFaultTest : public testing::TestWithParam<int> {};

TEST_P(FullDiskFaultTest, CommitsContinueWhileAnotherProgramTakesAllFreeSpace) {
  constexpr int kCommitCount = 1500;  // 12 MiB of frames.
  SimulatedFileSystem disk;
  const Fragment payload = generate_payload(1, kFilePayloadBytes);
  {
    StoreProcess process(disk);
    process.ingest_payload(payload);
    put_records(process, GetParam());
  }
  for (int commit_count = 0; commit_count < kCommitCount;) {
    disk.set_capacity(disk.get_used_bytes());
    StoreProcess process(disk);
    for (const int end = commit_count + 1 + commit_count / 2; commit_count < std::min(end, kCommitCount);) {
      process.store->put_record(RecordTable::kNode, to_bytes("count"),
                                to_bytes(std::to_string(++commit_count)));
      process.wait_for_commit();
      process.scheduler.run_for(100ms);
      if (commit_count % 50 == 0) disk.set_capacity(disk.get_used_bytes());
    }
  }
  StoreProcess process(disk);
  EXPECT_EQ(read_records(*process.store).at("count"), std::to_string(kCommitCount));
  EXPECT_EQ(read_records(*process.store, RecordTable::kCustody).size(), GetParam());
  EXPECT_TRUE(process.can_read(payload, payload.get_range()));
  process.store->remove_payload(payload.descriptor.id);
  EXPECT_EQ(process.store->get_integrity().get_releasing_bytes(), kFilePayloadBytes);
  process.scheduler.run_for(5s);
  EXPECT_TRUE(disk.list_directory("/data/payload").empty());
  EXPECT_EQ(process.store->get_integrity().get_releasing_bytes(), 0);
}

INSTANTIATE_TEST_SUITE_P(RecordCounts, FullDiskFaultTest, testing::Values(0, 2000));

TEST(FullDiskTest, StartsWithoutAReserveAfterACutFrame) {
  SimulatedFileSystem disk;
  {
    StoreProcess process(disk);
    process.store->put_record(RecordTable::kNode, to_bytes("key"), to_bytes("value"));
    process.wait_for_commit();
  }
  disk.open_file("/data/journal/000000000001.log", OpenMode::kReadWrite, CacheMode::kBuffered)
      ->set_size(4096);
  disk.remove_path("/data/journal/reserve");
  disk.set_capacity(disk.get_used_bytes());
  EXPECT_EQ(read_records(*StoreProcess(disk).store).at("key"), "value");
}

}  // namespace
}  // namespace obt
