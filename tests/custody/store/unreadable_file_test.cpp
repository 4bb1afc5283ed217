// Journal files without a readable block.
#include <gmock/gmock.h>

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

enum class JournalFault {
  kUnreadableFile,
  kUnreadableFirstFrame,
  kUnreadableLastFrame,
  kZeroedFile,
  kDeletedFile
};
enum class JournalRepair { kCompaction, kScrubbing };

// The fault never ends.
class DamagedJournalTest : public UnreadableFileTest,
                           public testing::WithParamInterface<std::tuple<JournalFault, Path, JournalRepair>> {
 protected:
  void inject_fault(JournalFault fault, const Path& path, std::uint64_t last_frame_offset) {
    const std::uint64_t size_bytes = disk.get_status(path)->size_bytes;
    switch (fault) {
      case JournalFault::kUnreadableFile:
        return make_unreadable(path);
      case JournalFault::kUnreadableFirstFrame:
        return disk.set_unreadable_ranges(path,
                                          Range{0, last_frame_offset > 0 ? last_frame_offset : size_bytes});
      case JournalFault::kUnreadableLastFrame:
        return disk.set_unreadable_ranges(path, Range{last_frame_offset, size_bytes});
      case JournalFault::kZeroedFile:
        return disk.open_file(path, OpenMode::kReadWrite, CacheMode::kBuffered)
            ->write_at(0, Bytes(size_bytes));
      case JournalFault::kDeletedFile:
        return disk.remove_path(path);
    }
  }
};

TEST_P(DamagedJournalTest, RunningStoreWritesEveryRecordAgain) {
  const auto& [fault, path, repair] = GetParam();
  {
    StoreProcess process(disk);
    run_compaction(process);
    process.store->put_record(RecordTable::kStream, to_bytes("first"), {});
    process.wait_for_commit();
    const std::uint64_t last_frame_offset =
        path == kSnapshotPath ? 0 : disk.get_status(path)->size_bytes - kDiskBlockBytes;
    process.store->put_record(RecordTable::kStream, to_bytes("second"), {});
    process.wait_for_commit();
    inject_fault(fault, path, last_frame_offset);
    if (repair == JournalRepair::kCompaction) {
      run_compaction(process);
    } else {
      process.store->get_integrity().start_scrubbing([](const TransferId&, const IntervalSet&) {});
      process.scheduler.run_for(1min);
    }
    EXPECT_FALSE(disk.get_status(path));
  }
  StoreProcess process(disk);
  EXPECT_FALSE(process.store->get_integrity().has_lost_commits());
  EXPECT_THAT(read_records(*process.store, RecordTable::kStream), testing::SizeIs(2));
  for (const Fragment& payload : payloads) EXPECT_TRUE(process.can_read(payload, payload.get_range()));
}

INSTANTIATE_TEST_SUITE_P(
    Faults, DamagedJournalTest,
    testing::Combine(testing::Values(JournalFault::kUnreadableFile, JournalFault::kUnreadableFirstFrame,
                                     JournalFault::kUnreadableLastFrame, JournalFault::kZeroedFile,
                                     JournalFault::kDeletedFile),
                     testing::Values(kSnapshotPath, Path("/data/journal/000000000004.log")),
                     testing::Values(JournalRepair::kCompaction, JournalRepair::kScrubbing)));

TEST_F(UnreadableFileTest, ScrubbingOfIntactFilesStartsNoCompaction) {
  StoreProcess process(disk);
  run_compaction(process);
  process.store->get_integrity().start_scrubbing([](const TransferId&, const IntervalSet&) {});
  process.store->put_record(RecordTable::kStream, to_bytes("first"), {});
  process.scheduler.run_for(10min);
  EXPECT_TRUE(disk.get_status(kSnapshotPath));
}

// The parameter is the index of the log's unreadable commit, of two.
class UnreadableCommitTest : public UnreadableFileTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Commits, UnreadableCommitTest, testing::Values(0, 1));

TEST_P(UnreadableCommitTest, StartReportsACommitThatWasLostBeforeAnyCompaction) {
  const Path path = "/data/journal/000000000004.log";
  {
    StoreProcess process(disk);
    run_compaction(process);
    std::vector<std::uint64_t> offsets{0};
    for (const char* key : {"first", "second"}) {
      process.store->put_record(RecordTable::kStream, to_bytes(key), {});
      process.wait_for_commit();
      offsets.push_back(disk.get_status(path)->size_bytes - kDiskBlockBytes);  // Without the seal.
    }
    disk.set_unreadable_ranges(path, Range{offsets[GetParam()], offsets[GetParam() + 1]});
  }
  {
    StoreProcess process(disk);
    EXPECT_TRUE(process.store->get_integrity().has_lost_commits());
    run_compaction(process);
  }
  EXPECT_EQ(open_store(0s), false);
}

}  // namespace
}  // namespace obt
