// The CustodyStore contract, on the real and on the simulated disk.
#include <gmock/gmock.h>

#include "base/core/file_operations.h"
#include "base/core/temporary_directory.h"
#include "base/platform/posix_file_system.h"
#include "custody/store/payload/segment_record.h"
#include "custody/store/store_process.h"

namespace obt {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class CustodyStoreTest : public testing::TestWithParam<bool> {
 protected:
  CustodyStoreTest() { restart_process(); }

  void restart_process() {
    process.emplace(disk, StoreOptions{.directory = directory.get_path()});
    store = process->store.get();
  }

  TemporaryDirectory directory;
  PosixFileSystem real_disk;
  SimulatedFileSystem simulated_disk;
  FileSystem& disk = GetParam() ? static_cast<FileSystem&>(real_disk) : simulated_disk;
  std::optional<StoreProcess> process;
  CustodyStore* store = nullptr;
};

TEST_P(CustodyStoreTest, KeepsTheLatestRecordsOfEachTable) {
  store->put_record(RecordTable::kNode, to_bytes("a"), to_bytes("1"));
  store->put_record(RecordTable::kNode, to_bytes("b"), to_bytes("2"));
  store->put_record(RecordTable::kCatalog, to_bytes("b"), {});
  process->wait_for_commit();
  store->put_record(RecordTable::kNode, to_bytes("a"), to_bytes("3"));
  store->erase_record(RecordTable::kNode, to_bytes("b"));
  process->scheduler.run_for(50ms);
  restart_process();
  EXPECT_THAT(read_records(*store), ElementsAre(Pair("a", "3")));
  EXPECT_THAT(read_records(*store, RecordTable::kCatalog), ElementsAre(Pair("b", "")));
}

TEST_P(CustodyStoreTest, IngestsPayloadsOfBoundarySizes) {
  for (const std::uint64_t size :
       {1UL, kSegment - 1, kSegment, kSegment + 1, 16 * kSegment, 16 * kSegment + 1, kMebibyte, kMebibyte + 1,
        250 * kSegment, 11 * kMebibyte - 1, 27 * kMebibyte}) {
    const Fragment payload = generate_payload(size, size);
    auto writer = process->write_ingest(payload);
    EXPECT_EQ(writer->get_sha256(), compute_sha256(payload.data.get_view()));
    EXPECT_EQ(writer->get_descriptor(), payload.descriptor);
    store->adopt_payload(std::exchange(writer, nullptr));
    process->wait_for_commit();
    restart_process();
    EXPECT_TRUE(process->can_read(payload, payload.get_range()));
  }
}

TEST_P(CustodyStoreTest, IngestsAnEmptyPayload) {
  const PayloadDescriptor descriptor{.id = {1, 1}, .segment_bytes = kSegment};
  const auto writer = process->write_ingest({.descriptor = descriptor});
  EXPECT_EQ(writer->get_sha256(), compute_sha256({}));
  store->adopt_payload(writer);
  process->wait_for_commit();
  restart_process();
  EXPECT_THAT(store->list_payloads(), ElementsAre(descriptor));
}

TEST_P(CustodyStoreTest, ReadsAnIngestBackWhileItIsWritten) {
  const Buffer payload = generate_payload(1, 16 * kMebibyte).data;
  const auto writer = store->begin_ingest({.segment_bytes = kSegment});
  for (std::size_t size = 0, count = 1001; size + count <= payload.size(); count += count / 3) {
    writer->append_bytes(payload.get_view().subspan(size, count));
    size += count;
    Bytes bytes(size - size / 5);
    writer->read_range(size / 5, bytes);
    EXPECT_TRUE(std::ranges::equal(bytes, payload.get_view().subspan(size / 5, bytes.size())))
        << "size=" << size;
  }
}

TEST_P(CustodyStoreTest, DeletesTheFilesOfACancelledIngest) {
  store->begin_ingest({.segment_bytes = kSegment})->append_bytes(Bytes(12 * kMebibyte));
  process->write_ingest(generate_payload(1, kFilePayloadBytes));
  EXPECT_THAT(disk.list_directory(directory.get_path() / "payload"), IsEmpty());
}

TEST_P(CustodyStoreTest, StoresOverlappingFragmentsInAnyOrder) {
  for (const std::uint64_t size : {kInlinePayloadBytes, kFilePayloadBytes}) {
    const Fragment payload = generate_payload(size, size);
    const std::uint64_t initial_used_bytes = store->get_used_bytes();
    std::vector<WriteOutcome> outcomes;
    for (const Range range :
         {Range{4 * kSegment, size}, {0, 2 * kSegment}, {kSegment, 3 * kSegment}, {0, kSegment}}) {
      store->write_fragment(slice_fragment(payload, range),
                            [&](WriteOutcome outcome) { outcomes.push_back(outcome); });
    }
    EXPECT_EQ(store->get_used_bytes() - initial_used_bytes, size - kSegment);
    EXPECT_TRUE(store->get_durable_ranges(payload.descriptor.id).empty());
    process->wait_for_commit();
    EXPECT_EQ(outcomes, std::vector(4, WriteOutcome::kDurable));
    EXPECT_EQ(store->get_pending_bytes(), 0);
    EXPECT_EQ(store->get_used_bytes() - initial_used_bytes, size - kSegment);

    restart_process();
    const IntervalSet expected{{0, 3 * kSegment}, {4 * kSegment, size}};
    EXPECT_EQ(store->get_durable_ranges(payload.descriptor.id), expected);
    EXPECT_TRUE(process->can_read(payload, expected));
    EXPECT_FALSE(process->read_fragment(payload.descriptor.id, {0, size}));
  }
}

TEST_P(CustodyStoreTest, RejectsCorruptDataAndConflictingDescriptors) {
  Fragment corrupt = generate_payload(1, kInlinePayloadBytes);
  corrupt.data.data()[9] ^= 1;
  EXPECT_EQ(process->write_fragment(corrupt), WriteOutcome::kCorrupt);
  EXPECT_EQ(process->write_fragment({}), WriteOutcome::kCorrupt);
  EXPECT_THAT(store->list_payloads(), IsEmpty());
  EXPECT_EQ(store->get_used_bytes(), 0);
  EXPECT_EQ(process->write_fragment(generate_payload(1, kFilePayloadBytes)), WriteOutcome::kDurable);
  EXPECT_EQ(process->write_fragment(generate_payload(1, kInlinePayloadBytes)), WriteOutcome::kCorrupt);
}

TEST(SegmentRecordTest, IsRefusedForCiphertextThatHasChangedSinceItsVerification) {
  Fragment fragment = generate_payload(1, 2 * kSegment);
  fragment.descriptor.is_encrypted = true;
  fragment.checksums = compute_segment_checksums(fragment);
  EXPECT_EQ(create_segment_records(fragment).size(), 2);
  fragment.data.get_view().back() ^= 1;
  EXPECT_THROW(create_segment_records(fragment), Error);
}

TEST_P(CustodyStoreTest, KeepsStoredBytesAndDropsBothSidesOfAChainBreak) {
  const Fragment payload = generate_payload(1, kFilePayloadBytes);
  Fragment other = generate_payload(2, kFilePayloadBytes);
  other.descriptor = payload.descriptor;
  process->write_fragment(slice_fragment(payload, {0, 2 * kSegment}));
  process->write_fragment(slice_fragment(other, {0, 4 * kSegment}));
  EXPECT_TRUE(process->can_read(payload, Range{0, 2 * kSegment}));
  EXPECT_FALSE(process->read_fragment(payload.descriptor.id, {0, 4 * kSegment}));
  EXPECT_EQ(store->get_durable_ranges(payload.descriptor.id),
            (IntervalSet{{0, kSegment}, {3 * kSegment, 4 * kSegment}}));
}

TEST_P(CustodyStoreTest, RemovalFailsPendingWritesAndDeletesFiles) {
  const Fragment payload = generate_payload(1, kFilePayloadBytes);
  process->write_fragment(slice_fragment(payload, {0, kSegment}));
  std::optional<WriteOutcome> outcome;
  store->write_fragment(payload, [&](WriteOutcome value) { outcome = value; });
  store->remove_payload(payload.descriptor.id);
  process->scheduler.run_for(1s);
  EXPECT_EQ(outcome, WriteOutcome::kFailed);
  EXPECT_EQ(store->get_used_bytes(), 0);
  EXPECT_THAT(disk.list_directory(directory.get_path() / "payload"), IsEmpty());
}

TEST_P(CustodyStoreTest, StoresAPayloadAgainWhoseFileIsDeletedWhileOpen) {
  const Fragment payload = generate_payload(1, kFilePayloadBytes);
  process->write_fragment(slice_fragment(payload, {0, kSegment}));
  disk.remove_path(directory.get_path() / "payload/000000000001.data");
  EXPECT_EQ(process->write_fragment(payload), WriteOutcome::kDurable);
  EXPECT_FALSE(process->read_fragment(payload.descriptor.id, payload.get_range()));
  EXPECT_EQ(process->write_fragment(payload), WriteOutcome::kDurable);
  EXPECT_TRUE(process->can_read(payload, payload.get_range()));
}

TEST_P(CustodyStoreTest, NeverChangesAHardLinkedFile) {
  const Fragment payload = generate_payload(1, kFilePayloadBytes);
  const TransferId id = payload.descriptor.id;
  process->write_fragment(slice_fragment(payload, {0, kSegment}));
  EXPECT_FALSE(store->open_reader(id)->get_file_path());
  process->write_fragment(payload);
  const Path published_path = directory.get_path() / "published";
  disk.create_hard_link(store->open_reader(id)->get_file_path().value(), published_path);

  restart_process();
  store->release_ranges(id, payload.get_range());
  process->scheduler.run_for(1s);
  Fragment other = generate_payload(2, kFilePayloadBytes);
  other.descriptor = payload.descriptor;
  EXPECT_EQ(process->write_fragment(other), WriteOutcome::kFailed);
  EXPECT_EQ(process->write_fragment(slice_fragment(payload, {0, kSegment})), WriteOutcome::kDurable);
  store->remove_payload(id);
  process->scheduler.run_for(1s);
  EXPECT_EQ(compute_sha256(read_whole_file(disk, published_path)), payload.end_state);
}

TEST_P(CustodyStoreTest, DuplicatesKeepTheModificationTimeOfAHardLinkedFile) {
  for (const bool is_removed : {true, false}) {
    const Fragment payload = generate_payload(1 + is_removed, kFilePayloadBytes);
    const TransferId id = payload.descriptor.id;
    process->write_fragment(payload);
    const Path published_path = directory.get_path() / to_string(id);
    disk.create_hard_link(store->open_reader(id)->get_file_path().value(), published_path);
    const std::uint64_t expected_stamp = disk.get_status(published_path)->modification_stamp;

    if (!is_removed) {
      restart_process();
      store->release_ranges(id, payload.get_range());
      process->scheduler.run_for(1s);
    }
    store->write_fragment(payload, [](WriteOutcome) {});
    if (is_removed) store->remove_payload(id);
    process->scheduler.run_for(1s);
    EXPECT_EQ(disk.get_status(published_path)->modification_stamp, expected_stamp)
        << "is_removed=" << is_removed;
  }
}

TEST_P(CustodyStoreTest, RepairsACorruptSegmentOfAHardLinkedFile) {
  const Fragment payload = generate_payload(1, kFilePayloadBytes);
  process->write_fragment(payload);
  const Path staged_path = directory.get_path() / "staged";
  disk.create_hard_link(store->open_reader(payload.descriptor.id)->get_file_path().value(), staged_path);
  disk.open_file(staged_path, OpenMode::kReadWrite, CacheMode::kBuffered)->write_at(0, as_bytes("corrupt"));
  EXPECT_FALSE(process->read_fragment(payload.descriptor.id, payload.get_range()));
  EXPECT_EQ(process->write_fragment(payload), WriteOutcome::kDurable);
  EXPECT_TRUE(process->can_read(payload, payload.get_range()));
}

TEST_P(CustodyStoreTest, BoundsOpenFiles) {
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    store->write_fragment(slice_fragment(generate_payload(seed, kFilePayloadBytes), {0, kSegment}),
                          [](WriteOutcome outcome) { EXPECT_EQ(outcome, WriteOutcome::kDurable); });
  }
  process->wait_for_commit();
  EXPECT_EQ(store->list_payloads().size(), 400);
  EXPECT_LT(real_disk.list_directory("/proc/self/fd").size(), 534);
}

INSTANTIATE_TEST_SUITE_P(IsRealDisk, CustodyStoreTest, testing::Bool());

}  // namespace
}  // namespace obt
