// Journal files without a readable block.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/core/file_operations.h"
#include "custody/store/journal/frame.h"
#include "custody/store/store_process.h"

namespace obt {
namespace {

const Path kFirstLogPath = "/data/journal/000000000001.log";
const Path kSecondLogPath = "/data/journal/000000000002.log";
const Path kSnapshotPath = "/data/journal/000000000004.snapshot";

void run_compaction(StoreProcess& process) {
  process.store->put_record(RecordTable::kNode, to_bytes("key"), Bytes(kMebibyte));
  process.store->put_record(RecordTable::kNode, to_bytes("key"), Bytes(1));
  process.wait_for_commit();
  process.scheduler.run_for(1min);
}

class UnreadableFileTest : public testing::Test {
 protected:
  UnreadableFileTest() {
    for (const Fragment& payload : payloads) StoreProcess(disk).ingest_payload(payload);
  }

  // Returns whether the store has lost commits, or nullopt if it does not open.
  std::optional<bool> open_store(Duration wall_clock_offset) {
    VirtualScheduler scheduler;
    SimulatedEventLoop loop(scheduler, 1);
    loop.set_wall_clock_offset(wall_clock_offset);
    try {
      const auto store = open_custody_store({"/data", false}, disk, loop);
      loop.stop();
      return store->get_integrity().has_lost_commits();
    } catch (const Error& error) {
      EXPECT_THAT(error.what(), testing::HasSubstr("Input/output error"));
      return std::nullopt;
    }
  }

  void make_unreadable(const Path& path) { disk.set_unreadable_ranges(path, Range{0, kGibibyte}); }

  SimulatedFileSystem disk;
  const std::array<Fragment, 2> payloads{generate_payload(1, kFilePayloadBytes),
                                         generate_payload(2, kFilePayloadBytes)};
};

TEST_F(UnreadableFileTest, LogOfAnEarlierShortRunIsRedundant) {
  make_unreadable(kFirstLogPath);
  for (int start_count = 0; start_count < 4; ++start_count) {  // One of these compacts.
    StoreProcess process(disk);
    EXPECT_FALSE(process.store->get_integrity().has_lost_commits());
    for (const Fragment& payload : payloads) EXPECT_TRUE(process.can_read(payload, payload.get_range()));
    process.wait_for_commit();
    process.scheduler.run_for(1s);
  }
  EXPECT_FALSE(disk.get_status(kFirstLogPath));
  EXPECT_FALSE(disk.get_status("/data/quarantine"));
}

TEST_F(UnreadableFileTest, TemporaryFaultsAndClockStepsLoseNothing) {
  for (const Duration offset : {0h, 1h}) {
    make_unreadable(kSecondLogPath);
    for (int second = 0; second < 480; second += 5) ASSERT_EQ(open_store(offset + second * 1s), std::nullopt);
    ASSERT_EQ(open_store(offset + 1000h), std::nullopt);
    disk.set_unreadable_ranges(kSecondLogPath, {});
    ASSERT_EQ(open_store(offset), false);
  }
  StoreProcess process(disk);
  for (const Fragment& payload : payloads) EXPECT_TRUE(process.can_read(payload, payload.get_range()));
}

TEST_F(UnreadableFileTest, LastingFaultCostsOnlyTheCommitsOfThatLog) {
  make_unreadable(kSecondLogPath);
  for (int minute = 0; minute < 9; ++minute) ASSERT_EQ(open_store(minute * 1min), std::nullopt);
  ASSERT_EQ(open_store(9min), true);
  EXPECT_EQ(compute_sha256(read_whole_file(disk, "/data/quarantine/2/000000000002.data")),
            payloads[1].end_state);

  const Fragment later = generate_payload(3, kFilePayloadBytes);  // It reuses the file number.
  StoreProcess(disk).ingest_payload(later);
  disk.set_unreadable_ranges("/data/quarantine/1" / kSecondLogPath.filename(), {});
  StoreProcess process(disk);
  EXPECT_THAT(process.store->list_payloads(),
              testing::UnorderedElementsAre(payloads[0].descriptor, later.descriptor));
  for (const Fragment& payload : {payloads[0], later})
    EXPECT_TRUE(process.can_read(payload, payload.get_range()));
}

TEST_F(UnreadableFileTest, RunningStoreDiscardsNoRecord) {
  {
    StoreProcess process(disk);
    run_compaction(process);
    make_unreadable(kSnapshotPath);
    for (int minute = 0; minute < 20; ++minute) run_compaction(process);
    disk.set_unreadable_ranges(kSnapshotPath, {});
    run_compaction(process);
    EXPECT_FALSE(disk.get_status(kSnapshotPath));
  }
  StoreProcess process(disk);
  for (const Fragment& payload : payloads) EXPECT_TRUE(process.can_read(payload, payload.get_range()));
}

// The parameter is the number of the log's unreadable commit, of two.
class UnreadableCommitTest : public UnreadableFileTest, public testing::WithParamInterface<int> {
 protected:
  void compact_during_fault(bool is_temporary) {
    const Path path = "/data/journal/000000000004.log";
    StoreProcess process(disk);
    run_compaction(process);
    std::vector<std::uint64_t> offsets{0};
    for (const char* key : {"first", "second"}) {
      process.store->put_record(RecordTable::kStream, to_bytes(key), {});
      process.wait_for_commit();
      offsets.push_back(disk.get_status(path)->size_bytes - kDiskBlockBytes);  // Without the seal.
    }
    disk.set_unreadable_ranges(path, Range{offsets[GetParam()], offsets[GetParam() + 1]});
    run_compaction(process);
    if (!is_temporary) return;
    disk.set_unreadable_ranges(path, {});
    run_compaction(process);
    EXPECT_FALSE(disk.get_status(path));
  }
};

TEST_P(UnreadableCommitTest, TemporaryFaultDuringACompactionLosesNoRecord) {
  compact_during_fault(/*is_temporary=*/true);
  EXPECT_THAT(read_records(*StoreProcess(disk).store, RecordTable::kStream), testing::SizeIs(2));
}

TEST_P(UnreadableCommitTest, NextStartReportsALastingFaultAndCompacts) {
  compact_during_fault(/*is_temporary=*/false);
  {
    StoreProcess process(disk);
    EXPECT_TRUE(process.store->get_integrity().has_lost_commits());
    run_compaction(process);
  }
  EXPECT_EQ(open_store(0s), false);
}

INSTANTIATE_TEST_SUITE_P(Commits, UnreadableCommitTest, testing::Values(0, 1));

TEST_F(UnreadableFileTest, KnownIssueCompactionsFailUntilARestart) {
  StoreProcess process(disk);
  run_compaction(process);
  make_unreadable(kSnapshotPath);
  for (int minute = 0; minute < 20; ++minute) run_compaction(process);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(disk.get_status(kSnapshotPath)), "kSnapshotPath");
}

}  // namespace
}  // namespace obt
