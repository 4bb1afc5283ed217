// Bit flips, failed syncs and full disks.
#include <gmock/gmock.h>

#include "base/core/block_io.h"
#include "custody/store/payload/stored_extents.h"
#include "custody/store/store_process.h"
#include "format/manifest/payload_cipher.h"

namespace obt {
namespace {

void flip_payload_bit(SimulatedFileSystem& disk, std::uint64_t offset) {
  for (const StoredExtent& extent : list_stored_extents(disk, "/data")) {
    if (offset < extent.range.begin || offset >= extent.range.end) continue;
    return disk.flip_bit(extent.path, extent.file_offset + offset - extent.range.begin);
  }
  FAIL() << "no extent holds offset " << offset;
}

// Calls `check` once for each byte of the file, with one bit of that byte flipped.
void check_each_bit_flip(SimulatedFileSystem& disk, const Path& path, const std::function<void()>& check) {
  const SimulatedFileSystem::Snapshot snapshot = disk.take_snapshot("/data");
  const std::uint64_t size_bytes = disk.get_status(path).value().size_bytes;
  for (std::uint64_t offset = 0; offset < size_bytes && !testing::Test::HasFailure(); ++offset) {
    SCOPED_TRACE(testing::Message() << "offset=" << offset);
    disk.restore_snapshot(snapshot, "/data");
    disk.flip_bit(path, offset);
    check();
  }
}

TEST(DiskFaultTest, ParityRepairsIngestedPayloadsRepeatedly) {
  for (const std::uint64_t size :
       {1UL, 40UL, kSegment + 1, kInlinePayloadBytes, kFilePayloadBytes, 250 * kSegment + 1}) {
    SimulatedFileSystem disk;
    StoreProcess process(disk);
    const Fragment payload = generate_payload(1, size);
    process.ingest_payload(payload);
    for (const auto& offsets :
         {std::array{0UL, size / 2, size - 1}, std::array{size / 4, size / 3, size * 3 / 4}}) {
      for (const std::uint64_t offset : offsets) flip_payload_bit(disk, offset);
      EXPECT_TRUE(process.can_read(payload, payload.get_range())) << "size=" << size;
    }
  }
}

TEST(DiskFaultTest, ParityRepairsDespiteACorruptSymbolAndReleasedNeighbours) {
  SimulatedFileSystem disk;
  StoreProcess process(disk);
  const Fragment payload = generate_payload(1, 300 * kSegment);
  process.ingest_payload(payload);
  const std::uint64_t initial_used_bytes = disk.get_used_bytes();
  process.store->release_ranges(payload.descriptor.id, Range{0, 290 * kSegment});
  process.scheduler.run_for(1s);
  EXPECT_EQ(initial_used_bytes - disk.get_used_bytes(), 250 * kSegment - 2 * kDiskBlockBytes);  // One frame.
  flip_payload_bit(disk, 295 * kSegment);
  disk.flip_bit("/data/payload/000000000001.parity", 3 * kSegment);
  EXPECT_TRUE(process.can_read(payload, Range{290 * kSegment, 300 * kSegment}));
}

TEST(DiskFaultTest, DropsOnlyTheSegmentsThatCannotBeRepaired) {
  for (const bool has_parity : {false, true}) {
    for (const std::uint64_t size : {kInlinePayloadBytes, kFilePayloadBytes}) {
      SimulatedFileSystem disk;
      StoreProcess process(disk);
      const Fragment payload = generate_payload(1, size);
      const TransferId id = payload.descriptor.id;
      if (has_parity) process.ingest_payload(payload);
      process.write_fragment(payload);
      for (std::uint64_t index = 0; index < 4; ++index) flip_payload_bit(disk, index * kSegment);
      EXPECT_THROW(process.store->open_reader(id)->read_fragment({0, size}), Error);
      EXPECT_FALSE(process.read_fragment(id, {0, size}));
      EXPECT_EQ(process.store->get_durable_ranges(id), IntervalSet(Range{4 * kSegment, size}));
      EXPECT_EQ(process.write_fragment(payload), WriteOutcome::kDurable);
      process.scheduler.run_for(1s);
      EXPECT_TRUE(process.can_read(payload, payload.get_range()));
    }
  }
}

TEST(DiskFaultTest, AnEncryptingReadRepairsOrDropsCorruptSegments) {
  const PayloadCipher cipher({1}, {2});
  for (const std::uint64_t size : {kInlinePayloadBytes, kFilePayloadBytes}) {
    SimulatedFileSystem disk;
    StoreProcess process(disk);
    const Fragment payload = generate_payload(1, size);
    const TransferId id = payload.descriptor.id;
    process.ingest_payload(payload);
    const auto read_encrypted = [&] {
      return process.wait_for_result<std::optional<Fragment>>([&](auto callback) {
        process.store->read_fragment(id, {0, size}, callback,
                                     std::bind_front(&PayloadCipher::encrypt_fragment, cipher));
      });
    };
    Fragment expected = generate_payload(1, size);
    cipher.encrypt_fragment(expected);

    flip_payload_bit(disk, size - 1);
    const Fragment repaired = read_encrypted().value();
    EXPECT_TRUE(as_text(repaired.data.get_view()) == as_text(expected.data.get_view())) << "size=" << size;
    EXPECT_EQ(repaired.checksums, expected.checksums);

    for (std::uint64_t index = 0; index < 4; ++index) flip_payload_bit(disk, index * kSegment);
    EXPECT_FALSE(read_encrypted());
    EXPECT_EQ(process.store->get_durable_ranges(id), IntervalSet(Range{4 * kSegment, size}));
  }
}

TEST(DiskFaultTest, StoresAPayloadAgainAfterItsFilesWereDeleted) {
  SimulatedFileSystem disk;
  const Fragment payload = generate_payload(1, kFilePayloadBytes);
  StoreProcess(disk).write_fragment(payload);
  disk.remove_path("/data/payload");
  StoreProcess process(disk);
  EXPECT_TRUE(process.store->get_durable_ranges(payload.descriptor.id).empty());
  EXPECT_EQ(process.write_fragment(payload), WriteOutcome::kDurable);
  EXPECT_TRUE(process.can_read(payload, payload.get_range()));
}

TEST(DiskFaultTest, LosesNothingToABitFlipAnywhereInALog) {
  SimulatedFileSystem disk;
  const Fragment payload = generate_payload(1, 100);
  {
    StoreProcess process(disk);
    process.store->put_record(RecordTable::kNode, to_bytes("a"), to_bytes("1"));
    process.wait_for_commit();
    process.store->put_record(RecordTable::kNode, to_bytes("b"), to_bytes("2"));
    process.ingest_payload(payload);
  }
  check_each_bit_flip(disk, "/data/journal/000000000001.log", [&] {
    StoreProcess process(disk);
    EXPECT_THAT(read_records(*process.store),
                testing::ElementsAre(testing::Pair("a", "1"), testing::Pair("b", "2")));
    EXPECT_TRUE(process.can_read(payload, payload.get_range()));
  });
}

TEST(DiskFaultTest, LosesNothingToABitFlipAfterAPowerLossThatDropsTheSeal) {
  SimulatedFileSystem disk;
  const Fragment payload = generate_payload(1, 100);
  StoreProcess(disk).ingest_payload(payload);
  disk.simulate_power_loss(PowerLossMode::kDropAll);
  check_each_bit_flip(disk, "/data/journal/000000000001.log",
                      [&] { EXPECT_TRUE(StoreProcess(disk).can_read(payload, payload.get_range())); });
}

TEST(DiskFaultTest, ParityRepairsTheLastCommitAfterAPowerLoss) {
  SimulatedFileSystem disk;
  const Fragment payload = generate_payload(1, kInlinePayloadBytes);
  {
    StoreProcess process(disk);
    process.ingest_payload(payload);
    process.scheduler.run_for(50ms);
  }
  for (const std::uint64_t offset : {0UL, 1UL, kSegment, 2 * kSegment}) flip_payload_bit(disk, offset);
  disk.simulate_power_loss(PowerLossMode::kDropAll);
  EXPECT_TRUE(StoreProcess(disk).can_read(payload, payload.get_range()));
}

TEST(DiskFaultTest, RepairsTheLastOfManyCommitsAfterAPowerLoss) {
  for (const int commit_count : {100, 300}) {
    SimulatedFileSystem disk;
    {
      StoreProcess process(disk);
      for (int seed = 1; seed <= commit_count; ++seed) process.ingest_payload(generate_payload(seed, 100));
    }
    disk.simulate_power_loss(PowerLossMode::kDropAll);
    const StoredExtent last = list_stored_extents(disk, "/data").back();
    for (int index = 0; index < 5; ++index) disk.flip_bit(last.path, last.file_offset + index);
    EXPECT_TRUE(StoreProcess(disk).can_read(generate_payload(commit_count, 100), Range{0, 100}));
  }
}

TEST(DiskFaultTest, RetriesAFailedRemoval) {
  for (std::uint64_t index = 0; index < 10; ++index) {
    SimulatedFileSystem disk;
    StoreProcess process(disk);
    process.ingest_payload(generate_payload(1, kFilePayloadBytes));
    disk.fail_operation(disk.get_operation_count() + index);
    process.store->remove_payload({1, 1});
    process.scheduler.run_for(1s);
    EXPECT_THAT(disk.list_directory("/data/payload"), testing::IsEmpty()) << "index=" << index;
  }
}

TEST(DiskFaultTest, RetriesAFailedRemovalOfTheLastCancelledIngest) {
  SimulatedFileSystem disk;
  StoreProcess process(disk);
  auto writer = process.write_ingest(generate_payload(1, kFilePayloadBytes));
  process.scheduler.run_for(10s);
  disk.fail_operation(disk.get_operation_count());
  writer.reset();
  ASSERT_THAT(disk.list_directory("/data/payload"), testing::SizeIs(4));
  process.scheduler.run_for(2s);
  EXPECT_THAT(disk.list_directory("/data/payload"), testing::IsEmpty());
}

TEST(DiskFaultTest, LosesNothingToABitFlipAnywhereInAStatesFile) {
  SimulatedFileSystem disk;
  const Fragment payload = generate_payload(1, kFilePayloadBytes);
  StoreProcess(disk).write_fragment(slice_fragment(payload, {0, 3 * kSegment}));
  check_each_bit_flip(disk, "/data/payload/000000000001.states", [&] {
    EXPECT_TRUE(StoreProcess(disk).can_read(payload, Range{0, 3 * kSegment}));
  });
}

TEST(DiskFaultTest, KeepsTheCommitsThatFollowADestroyedOne) {
  SimulatedFileSystem disk;
  {
    StoreProcess process(disk);
    for (const char* key : {"a", "b"}) {
      process.store->put_record(RecordTable::kNode, to_bytes(key), {});
      process.wait_for_commit();
    }
  }
  disk.open_file("/data/journal/000000000001.log", OpenMode::kReadWrite, CacheMode::kBuffered)
      ->write_at(0, Bytes(2 * kDiskBlockBytes));
  EXPECT_THAT(read_records(*StoreProcess(disk).store), testing::ElementsAre(testing::Key("b")));
}

TEST(DiskFaultTest, FailedSyncFailsTheWritesThatItCovered) {
  SimulatedFileSystem disk;
  const Fragment payload = generate_payload(1, kFilePayloadBytes);
  {
    StoreProcess process(disk);
    disk.fail_next_syncs(1);
    EXPECT_EQ(process.write_fragment(payload), WriteOutcome::kFailed);
    EXPECT_EQ(process.store->get_used_bytes(), 0);
    EXPECT_EQ(process.write_fragment(payload), WriteOutcome::kDurable);
  }
  disk.simulate_power_loss(PowerLossMode::kDropAll);
  EXPECT_TRUE(StoreProcess(disk).can_read(payload, payload.get_range()));
}

TEST(DiskFaultTest, SlowSyncsDelayAcknowledgmentsButDoNotLimitTheRate) {
  constexpr Duration kFragmentInterval = 7ms;  // 1.2 Gbit/s.
  SimulatedFileSystem disk;
  StoreProcess process(disk);
  process.loop.set_sync_delay(200ms);
  const Fragment payload = generate_payload(1, 160 * kMebibyte);
  for (std::uint64_t offset = 0; offset < payload.data.size(); offset += kMebibyte) {
    process.store->write_fragment(slice_fragment(payload, {offset, offset + kMebibyte}), [](WriteOutcome) {});
    process.scheduler.run_for(kFragmentInterval);
    ASSERT_LT(process.store->get_pending_bytes(), 16 * kMebibyte);
  }
  process.scheduler.run_for(1600ms);  // Two payload syncs and two commits.
  EXPECT_TRUE(process.store->has_whole_payload(payload.descriptor));
}

TEST(DiskFaultTest, WritesWaitWhileManyPayloadsAreUnsynced) {
  constexpr std::uint64_t kPayloadCount = 400;
  SimulatedFileSystem disk;
  StoreProcess process(disk);
  process.loop.set_sync_delay(2s);
  std::uint64_t durable_count = 0;
  for (std::uint64_t seed = 0; seed < kPayloadCount; ++seed) {
    process.store->write_fragment(
        slice_fragment(generate_payload(seed, kFilePayloadBytes), {0, kSegment}),
        [&](WriteOutcome outcome) { durable_count += outcome == WriteOutcome::kDurable ? 1 : 0; });
  }
  process.scheduler.run_for(1s);
  EXPECT_GT(process.store->get_pending_bytes(), 100 * kSegment);
  process.scheduler.run_for(200s);
  EXPECT_EQ(durable_count, kPayloadCount);
}

TEST(DiskFaultTest, ManyPayloadsShareSlowSyncsAlthoughOneIsRemoved) {
  constexpr std::uint64_t kPayloadCount = 200;
  for (const bool removes_payload : {false, true}) {
    SimulatedFileSystem disk;
    StoreProcess process(disk);
    process.loop.set_sync_delay(200ms);
    std::uint64_t durable_count = 0;
    for (std::uint64_t seed = 0; seed < kPayloadCount; ++seed) {
      process.store->write_fragment(
          slice_fragment(generate_payload(seed, kFilePayloadBytes), {0, kSegment}),
          [&](WriteOutcome outcome) { durable_count += outcome == WriteOutcome::kDurable ? 1 : 0; });
    }
    if (removes_payload) process.store->remove_payload(generate_payload(7, kFilePayloadBytes).descriptor.id);
    process.scheduler.run_for(1500ms);  // One payload sync and two commits. Separate syncs would take 3.6 s.
    EXPECT_EQ(durable_count, kPayloadCount - (removes_payload ? 1 : 0));
  }
}

TEST(DiskFaultTest, PullDoesNotWaitForTheCoalescingOfManyPushes) {
  SimulatedFileSystem disk;
  StoreProcess process(disk);
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    process.store->write_fragment(slice_fragment(generate_payload(seed, kFilePayloadBytes), {0, kSegment}),
                                  [](WriteOutcome) {});
  }
  Fragment pull = generate_payload(400, kFilePayloadBytes);
  pull.descriptor.direction = Direction::kPull;
  const MonotonicTime start_time = process.loop.get_time();
  EXPECT_EQ(process.write_fragment(pull), WriteOutcome::kDurable);
  EXPECT_LT(process.loop.get_time() - start_time, 50ms);
}

TEST(DiskFaultTest, SlowWritesEnlargeBatchesAndDoNotLimitTheRate) {
  constexpr Duration kFragmentInterval = 14ms;  // 600 Mbit/s.
  SimulatedFileSystem disk;
  StoreProcess process(disk);
  process.loop.set_maximum_work_delay(1s);
  const Fragment payload = generate_payload(1, kMebibyte);
  ASSERT_EQ(process.write_fragment(payload), WriteOutcome::kDurable);
  for (int count = 0; count < 1000; ++count) {  // Duplicates take the same batches, and no memory.
    process.store->write_fragment(payload, [](WriteOutcome) {});
    process.scheduler.run_for(kFragmentInterval);
  }
  EXPECT_LT(process.store->get_pending_bytes(), 200 * kMebibyte);
}

TEST(DiskFaultTest, FullDiskRefusesWritesUntilARemovalFreesSpace) {
  SimulatedFileSystem disk;
  StoreProcess process(disk);
  const Fragment large = generate_payload(1, 20 * kMebibyte);
  process.ingest_payload(large);
  disk.set_capacity(disk.get_used_bytes());
  EXPECT_EQ(process.store->get_available_disk_bytes(), 0);
  EXPECT_EQ(process.write_fragment(generate_payload(2, kFilePayloadBytes)), WriteOutcome::kFailed);
  EXPECT_EQ(process.write_fragment(generate_payload(3, kInlinePayloadBytes)), WriteOutcome::kFailed);
  EXPECT_THROW(process.write_ingest(generate_payload(4, kFilePayloadBytes)), Error);
  EXPECT_THROW(process.write_ingest(generate_payload(5, kInlinePayloadBytes)), Error);

  process.store->put_record(RecordTable::kNode, to_bytes("a"), Bytes(10'000));
  process.store->remove_payload(large.descriptor.id);
  process.scheduler.run_for(1s);
  EXPECT_GT(process.store->get_available_disk_bytes(), kMebibyte);
  EXPECT_EQ(process.write_fragment(generate_payload(2, kFilePayloadBytes)), WriteOutcome::kDurable);
}

TEST(DiskFaultTest, JournalSizeStaysBounded) {
  SimulatedFileSystem disk;
  const Fragment retained = generate_payload(0, 100);
  {
    StoreProcess process(disk);
    process.ingest_payload(retained);
    for (std::uint64_t seed = 1; seed <= 1000; ++seed) {
      process.write_fragment(generate_payload(seed, 200 * kKibibyte));
      process.store->remove_payload({1, seed});
      ASSERT_LT(disk.get_used_bytes(), 24 * kMebibyte);
    }
  }
  EXPECT_TRUE(StoreProcess(disk).can_read(retained, retained.get_range()));
}

}  // namespace
}  // namespace obt
