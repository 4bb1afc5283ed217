// Lost and unreadable disk blocks, scrubbing, and the quarantine.
#include <gmock/gmock.h>

#include "base/core/block_io.h"
#include "base/core/file_operations.h"
#include "base/core/problem.h"
#include "custody/store/store_process.h"

namespace obt {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

const Path kDataPath = "/data/payload/000000000001.data";
const Path kLogPath = "/data/journal/000000000001.log";

std::map<Path, Bytes> read_files(SimulatedFileSystem& disk) {
  std::map<Path, Bytes> files;
  disk.visit_files("/data", [&](const Path& path, const SparseBytes&) {
    if (path.filename() != "reserve") files[path] = read_whole_file(disk, path);
  });
  return files;
}

// A store with a snapshot and logs, whose payloads have each layout.
class BlockFaultTest : public testing::TestWithParam<BlockFault> {
 protected:
  BlockFaultTest() {
    StoreProcess process(disk);
    for (const std::uint64_t size : {100UL, kSegment + 1, 16 * kSegment + 7, 5000UL}) {
      process.store->put_record(RecordTable::kNode, encode_value(size), Bytes(3000, 1));
      process.ingest_payload(payloads.emplace_back(generate_payload(size, size)));
      if (payloads.size() != 2) continue;
      process.store->erase_record(RecordTable::kStream, Bytes(kMebibyte / 2));  // Causes a compaction.
      process.scheduler.run_for(1s);
    }
    process.write_fragment(payloads.emplace_back(generate_payload(1, kSegment + 9)));
    process.scheduler.run_for(1s);
  }

  void check_each_block(const std::function<void(const Path&, std::uint64_t offset)>& check) {
    const SimulatedFileSystem::Snapshot snapshot = disk.take_snapshot("/data");
    for (const auto& [path, bytes] : read_files(disk)) {
      for (std::uint64_t offset = 0; offset < bytes.size() && !HasFailure(); offset += kDiskBlockBytes) {
        const ByteView block =
            ByteView(bytes).subspan(offset, std::min(kDiskBlockBytes, bytes.size() - offset));
        if (std::ranges::max(block) == 0) continue;  // The erased key.
        SCOPED_TRACE(testing::Message() << path << " offset=" << offset);
        disk.restore_snapshot(snapshot, "/data");
        check(path, offset);
      }
    }
  }

  void expect_nothing_lost() {
    StoreProcess process(disk);
    EXPECT_EQ(read_records(*process.store).size(), 4);
    for (const Fragment& payload : payloads) EXPECT_TRUE(process.can_read(payload, payload.get_range()));
    EXPECT_FALSE(disk.get_status("/data/quarantine"));
  }

  SimulatedFileSystem disk;
  std::vector<Fragment> payloads;
};

TEST_P(BlockFaultTest, LosesNothingToAnyOneBlock) {
  ASSERT_TRUE(disk.get_status("/data/journal/000000000002.snapshot"));
  check_each_block([&](const Path& path, std::uint64_t offset) {
    disk.damage_block(path, offset, GetParam());
    expect_nothing_lost();
  });
}

TEST_P(BlockFaultTest, ScrubbingRestoresAnyOneBlock) {
  check_each_block([&](const Path& path, std::uint64_t offset) {
    StoreProcess process(disk);
    const Bytes expected = read_whole_file(disk, path);
    if (path.extension() == ".log" && offset + kDiskBlockBytes == expected.size())
      return;  // A seal holds no data.
    disk.damage_block(path, offset, GetParam());
    process.store->get_integrity().start_scrubbing(
        [](const TransferId&, const IntervalSet&) { ADD_FAILURE(); });
    process.scheduler.run_for(5s);
    const bool has_padding = path.extension() == ".states";  // Between the records and their backups.
    EXPECT_TRUE(
        std::ranges::equal(read_whole_file(disk, path), expected, [&](int actual_byte, int expected_byte) {
          return actual_byte == expected_byte || (has_padding && expected_byte == 0);
        }));
  });
}

TEST_P(BlockFaultTest, ReceivedPayloadDropsTheDamagedRangesAndStoresThemAgain) {
  const Fragment payload = generate_payload(2, kFilePayloadBytes);
  for (const auto& [extension, offset] :
       {std::pair{"data", 0UL}, {"data", kFilePayloadBytes - 1}, {"states", 0UL}}) {
    SimulatedFileSystem station_disk;
    StoreProcess process(station_disk);
    process.write_fragment(payload);
    station_disk.damage_block(Path(kDataPath).replace_extension(extension), offset, GetParam());
    IntervalSet lost_ranges;
    process.store->get_integrity().start_scrubbing(
        [&](const TransferId&, const IntervalSet& ranges) { lost_ranges |= ranges; });
    process.scheduler.run_for(5s);
    EXPECT_FALSE(lost_ranges.empty());
    EXPECT_EQ(process.store->get_durable_ranges(payload.descriptor.id), payload.get_range() - lost_ranges);
    EXPECT_EQ(process.write_fragment(payload), WriteOutcome::kDurable);
    EXPECT_TRUE(process.can_read(payload, payload.get_range()));
  }
}

TEST_P(BlockFaultTest, StagedPayloadWhoseRecordsAreLostIsStoredAgain) {
  SimulatedFileSystem gateway_disk;
  StoreProcess process(gateway_disk);
  const Fragment payload = generate_payload(2, kFilePayloadBytes);
  process.write_fragment(payload);
  gateway_disk.create_hard_link(kDataPath, "/staged");
  gateway_disk.damage_block(Path(kDataPath).replace_extension("states"), 0, GetParam());
  EXPECT_FALSE(process.read_fragment(payload.descriptor.id, payload.get_range()));
  EXPECT_EQ(process.write_fragment(payload), WriteOutcome::kDurable);
  EXPECT_TRUE(process.can_read(payload, payload.get_range()));
}

TEST_P(BlockFaultTest, RepairOfAStagedPayloadIsWrittenAgainAfterAFailedSync) {
  SimulatedFileSystem gateway_disk;
  StoreProcess process(gateway_disk);
  const Fragment payload = generate_payload(2, kFilePayloadBytes);
  process.write_fragment(payload);
  gateway_disk.create_hard_link(kDataPath, "/staged");
  gateway_disk.damage_block(kDataPath, 0, GetParam());
  EXPECT_FALSE(process.read_fragment(payload.descriptor.id, payload.get_range()));
  process.wait_for_commit();
  gateway_disk.fail_next_syncs(1);
  EXPECT_EQ(process.write_fragment(payload), WriteOutcome::kFailed);
  EXPECT_EQ(process.write_fragment(payload), WriteOutcome::kDurable);

  SimulatedFileSystem durable_disk;
  durable_disk.restore_snapshot(gateway_disk.take_durable_snapshot(kDataPath), "/payload");
  EXPECT_EQ(compute_sha256(read_whole_file(durable_disk, "/payload")), payload.end_state);
}

TEST_P(BlockFaultTest, MirroredFileSurvivesAnyOneBlock) {
  const Bytes bytes(5000, 7);
  const Bytes content = encode_mirrored_file(bytes);
  for (std::uint64_t offset = 0; offset < content.size(); offset += kDiskBlockBytes) {
    replace_file_durably(disk, "/record", content);
    disk.damage_block("/record", offset, GetParam());
    EXPECT_EQ(read_mirrored_file(disk, "/record"), bytes);
  }
}

INSTANTIATE_TEST_SUITE_P(Fault, BlockFaultTest,
                         testing::Values(BlockFault::kZeroed, BlockFault::kGarbage, BlockFault::kUnreadable));

TEST(UnreadablePayloadTest, KeepsItsCauseAndReturnsWhenTheDiskRecovers) {
  SimulatedFileSystem disk;
  const Fragment payload = generate_payload(1, kFilePayloadBytes);
  const TransferId id = payload.descriptor.id;
  {
    StoreProcess process(disk);
    process.ingest_payload(payload);
    disk.set_unreadable_ranges(kDataPath, payload.get_range());
    EXPECT_FALSE(process.read_fragment(id, payload.get_range()));
    process.scheduler.run_for(1s);
  }
  StoreProcess process(disk);
  process.store->get_integrity().start_scrubbing([](const TransferId&, const IntervalSet&) {});
  process.scheduler.run_for(10s);
  EXPECT_TRUE(process.store->get_durable_ranges(id).empty());
  EXPECT_THAT(process.store->get_integrity().get_loss_cause(id), testing::HasSubstr("Input/output error"));
  disk.set_unreadable_ranges(kDataPath, {});
  process.scheduler.run_for(10s);
  EXPECT_TRUE(process.can_read(payload, payload.get_range()));
  EXPECT_EQ(process.store->get_integrity().get_loss_cause(id), "");
}

TEST(LostRecordsTest, AreRecomputedOnlyFromDataThatMatchesItsParity) {
  for (const bool is_data_intact : {true, false}) {
    SimulatedFileSystem disk;
    const Fragment payload = generate_payload(1, 260 * kSegment + 7);
    StoreProcess(disk).ingest_payload(payload);
    disk.remove_path(Path(kDataPath).replace_extension("states"));
    if (!is_data_intact) disk.flip_bit(kDataPath, 0);
    StoreProcess process(disk);
    EXPECT_EQ(process.read_fragment(payload.descriptor.id, {255 * kSegment, 256 * kSegment}).has_value(),
              is_data_intact);
    EXPECT_EQ(static_cast<bool>(process.can_read(payload, payload.get_range())), is_data_intact);
  }
}

TEST(ScrubberTest, WaitsUntilTheStoreIsIdle) {
  SimulatedFileSystem disk;
  StoreProcess process(disk);
  const Fragment payload = generate_payload(1, kFilePayloadBytes);
  process.write_fragment(payload);
  disk.damage_block(kDataPath, kSegment, BlockFault::kZeroed);
  bool has_lost_ranges = false;
  process.store->get_integrity().start_scrubbing(
      [&](const TransferId&, const IntervalSet&) { has_lost_ranges = true; });
  for (int second = 0; second < 20; ++second) {
    EXPECT_TRUE(process.can_read(payload, Range{0, kSegment}));
    process.scheduler.run_for(1s);
  }
  EXPECT_FALSE(has_lost_ranges);
  process.scheduler.run_for(5s);
  EXPECT_TRUE(has_lost_ranges);
}

TEST(QuarantineTest, KeepsAndReportsAPayloadWhoseCommitIsLost) {
  for (const bool is_log_deleted : {false, true}) {
    SimulatedFileSystem disk;
    const Fragment payload = generate_payload(1, kFilePayloadBytes);
    {
      StoreProcess process(disk);
      process.ingest_payload(payload);
      process.scheduler.run_for(1s);
    }
    for (const std::uint64_t offset : {0UL, kDiskBlockBytes})
      disk.damage_block(kLogPath, offset, BlockFault::kZeroed);
    if (is_log_deleted) disk.remove_path(kLogPath);

    ProblemRegistry problems;
    StoreProcess process(disk, {"/data", false, &problems});
    process.scheduler.run_for(1s);
    EXPECT_EQ(process.store->get_integrity().has_lost_commits(), !is_log_deleted);
    const Path directory = is_log_deleted ? "/data/quarantine/1" : "/data/quarantine/2";
    EXPECT_EQ(compute_sha256(read_whole_file(disk, directory / kDataPath.filename())), payload.end_state);
    EXPECT_THAT(problems.list_problems(1), ElementsAre(Field(&ProblemGroup::kind, "quarantined_files")));
    disk.remove_path("/data/quarantine");
    process.scheduler.run_for(20s);
    EXPECT_THAT(problems.list_problems(1), IsEmpty());
  }
}

TEST(QuarantineTest, KeepsAnIndexedPayloadWhoseUserLostItsRecord) {
  SimulatedFileSystem disk;
  const Fragment payload = generate_payload(1, kFilePayloadBytes);
  {
    StoreProcess process(disk);
    process.ingest_payload(payload);
    process.store->release_ranges(payload.descriptor.id, Range{0, kSegment});
    process.wait_for_commit();
  }
  for (const std::uint64_t offset : {0UL, kDiskBlockBytes})
    disk.damage_block(kLogPath, offset, BlockFault::kZeroed);
  StoreProcess process(disk);
  process.store->remove_payload(payload.descriptor.id);
  process.scheduler.run_for(1s);
  EXPECT_EQ(compute_sha256(read_whole_file(disk, "/data/quarantine/2" / kDataPath.filename())),
            payload.end_state);
}

TEST(QuarantineTest, UnreadableDeviceIsAnErrorAndNotAnEmptyStore) {
  SimulatedFileSystem disk;
  const Fragment payload = generate_payload(1, kFilePayloadBytes);
  StoreProcess(disk).ingest_payload(payload);
  disk.set_unreadable_ranges(kLogPath, Range{0, kGibibyte});
  EXPECT_THROW(StoreProcess{disk}, Error);
  disk.set_unreadable_ranges(kLogPath, {});
  EXPECT_TRUE(StoreProcess(disk).can_read(payload, payload.get_range()));
}

}  // namespace
}  // namespace obt
