// The staging of compressed files of several parts, on each back end.
#include <gtest/gtest-spi.h>

#include "archive/publication/backend_test.h"
#include "archive/publication/intercepted_file_system.h"
#include "archive/publication/simulated_machine.h"
#include "archive/publication/staging_cleaner.h"
#include "format/content/fixture_files.h"
#include "format/content/floats/master_codec.h"
#include "format/content/memory_codec.h"
#include "format/content/synthetic_tensors.h"
#include "format/manifest/random_payload.h"

namespace obt {
namespace {

using testing::IsEmpty;

// Odd sizes put the boundaries of blocks at unaligned offsets.
Bytes create_training_state(std::size_t layer_count, std::uint64_t step = 1) {
  constexpr std::size_t kRowCount = 1001;
  std::vector<NamedTensor> weights;
  std::vector<NamedTensor> masters;
  for (std::size_t layer = 0; layer < layer_count; ++layer) {
    const Bytes master = add_noise(draw_master(kRowCount * kRowCount, layer), 0.001F, 100 * step + layer);
    weights.push_back(
        {fmt::format("w{}", layer), "BF16", {kRowCount, kRowCount}, round_master(FloatType::kBf16, master)});
    masters.push_back({fmt::format("m{}", layer), "F32", {kRowCount, kRowCount}, master});
  }
  return pack_files(
      {{"model", create_safetensors_file(weights)}, {"optimizer", create_safetensors_file(masters)}});
}

TestTransfer make_encoded_transfer(std::uint64_t number, const MemoryPayload& payload) {
  TestTransfer transfer = make_transfer(number, number - 1, payload.bytes);
  describe_payload(*transfer.manifest.content, payload.file, payload.bytes.size(),
                   compute_sha256(payload.bytes));
  return transfer;
}

// As release 23e9e9e encodes it.
MemoryPayload remove_part_index(MemoryPayload payload) {
  std::size_t offset = payload.file.verbatim_bytes;
  for (std::uint64_t size_bytes = offset; size_bytes < payload.file.size_bytes;) {
    const LocatedBlock block = locate_block(ByteView(payload.bytes).subspan(offset)).value();
    size_bytes += block.header.size_bytes;
    offset += block.get_encoded_bytes();
  }
  payload.bytes.resize(offset);
  return payload;
}

// Half of each byte is random, after an incompressible prefix.
Bytes create_compressible_file(std::size_t size_bytes, std::size_t prefix_bytes = 0) {
  Bytes file = SeededRandom(size_bytes).draw_bytes(size_bytes);
  for (std::uint8_t& byte : std::span(file).subspan(prefix_bytes)) byte &= 0x0f;
  return file;
}

class PartStagingTest : public BackendTest {
 protected:
  void restart_gateway() {
    gateway.reset();
    cluster.archive = config;
    gateway = std::make_unique<PublisherProcess>(scheduler, cluster, kFirstGateway, file_system, random);
  }

  ObjectStore& get_store() const { return *gateway->archive->get_object_store(); }

  std::uint64_t count_saved_bytes(const TestTransfer& transfer) {
    const auto records = StagingProgressStore(file_system, directory.get_path() / "first")
                             .load_progress(transfer.manifest.content->payload_sha256);
    return records.empty() ? 0 : records.front().parts.count_bytes();
  }

  void expect_file(const TestTransfer& transfer, const Bytes& file) {
    ASSERT_TRUE(gateway->wait_for_outcome(transfer));
    const Content& content = *transfer.manifest.content;
    const std::string key =
        format_object_key("objects/sat", "s", transfer.get_id().creation_ms, transfer.manifest.name);
    EXPECT_TRUE(find_object(get_store(), {key, content.sha256, content.is_directory}) == file);
    scheduler.run_for(1s);
    EXPECT_THAT(get_store().list_children(kStagingKey), IsEmpty());
    EXPECT_EQ(count_saved_bytes(transfer), 0);
  }

  VirtualScheduler scheduler;
  ClusterConfig cluster = make_cluster(directory.get_path(), config);
  std::unique_ptr<PublisherProcess> gateway;
};

TEST_P(PartStagingTest, PublishesWhetherTheIndexIsEarlyLateOrAbsent) {
  restart_gateway();
  std::uint64_t number = 0;
  for (const std::size_t prefix_bytes : {0 * kMebibyte, 8 * kMebibyte, 9 * kMebibyte}) {
    const Bytes file = create_compressible_file(prefix_bytes + 20 * kMebibyte + 7, prefix_bytes);
    const MemoryPayload payload = encode_in_memory(file);
    for (const int variant : {0, 1, 2}) {
      const TestTransfer transfer =
          make_encoded_transfer(++number, variant == 2 ? remove_part_index(payload) : payload);
      gateway->publisher->add_manifest(transfer.manifest);
      if (variant > 0) gateway->write_payload(transfer, Range{0, prefix_bytes + 9 * kMebibyte});
      scheduler.run_for(1s);
      gateway->write_payload(transfer);
      expect_file(transfer, file);
    }
  }
}

TEST_P(PartStagingTest, DecryptsPartsInAnyOrder) {
  restart_gateway();
  std::uint64_t number = 0;
  for (const std::size_t prefix_bytes : {9 * kMebibyte, 18 * kMebibyte}) {
    const Bytes file = create_compressible_file(18 * kMebibyte, prefix_bytes);
    TestTransfer transfer = make_encoded_transfer(++number, encode_in_memory(file));
    transfer.manifest.encryption.emplace();
    gateway->publisher->add_manifest(transfer.manifest);
    gateway->write_payload(transfer, Range{kMaximumSegmentBytes, kMaximumPayloadBytes});
    scheduler.run_for(1s);
    gateway->write_payload(transfer, Range{0, kMaximumSegmentBytes});
    expect_file(transfer, file);
  }
}

// Custodians accept any bytes whose checksums match, so only the destination can tell.
TEST_P(PartStagingTest, PublishesNoCiphertextWithValidChecksumsAndWrongBytes) {
  restart_gateway();
  for (const std::uint64_t number : {1, 2}) {
    TestTransfer transfer = make_transfer(number, number - 1, kLinkedPayloadBytes);
    transfer.manifest.encryption.emplace();
    Fragment fragment = generate_payload(number, kLinkedPayloadBytes, kMaximumSegmentBytes);
    fragment.descriptor = transfer.manifest.get_descriptor();
    fragment.end_state = transfer.manifest.content->payload_sha256;
    fragment.checksums = compute_segment_checksums(fragment);
    if (number == 2) transfer.manifest.encryption.reset();
    gateway->store->write_fragment(fragment,
                                   [](WriteOutcome outcome) { EXPECT_EQ(outcome, WriteOutcome::kDurable); });
    scheduler.run_for(1s);
    gateway->publisher->add_manifest(transfer.manifest);
    scheduler.run_for(1s);
    EXPECT_FALSE(gateway->has_outcome(transfer.get_id()));
    EXPECT_EQ(gateway->corrupt_ranges[transfer.get_id()], IntervalSet(fragment.get_range()));
    gateway->store->remove_payload(transfer.get_id());
    gateway->write_payload(transfer);
    expect_file(transfer, transfer.payload);
  }
}

TEST_P(PartStagingTest, StagesAroundALateFirstRangeAndKeepsThosePartsOverARestart) {
  const Bytes file = create_training_state(12);
  const MemoryPayload payload = encode_in_memory(file, {.thread_count = 2});
  for (const std::uint64_t number : {1, 2}) {
    restart_gateway();
    TestTransfer transfer = make_encoded_transfer(number, payload);
    transfer.manifest.content->is_directory = number == 2;
    transfer.manifest.content->can_be_base = true;
    gateway->publisher->add_manifest(transfer.manifest);
    gateway->write_payload(transfer, Range{kMaximumSegmentBytes, kMaximumPayloadBytes});
    scheduler.run_for(5s);
    const std::uint64_t saved_bytes = count_saved_bytes(transfer);
    EXPECT_GE(saved_bytes, 32 * kMebibyte);

    restart_gateway();
    // The file can now be published only if the saved parts are not decoded again.
    const StagingProgress progress = StagingProgressStore(file_system, directory.get_path() / "first")
                                         .load_progress(transfer.manifest.content->payload_sha256)
                                         .at(0);
    const auto last_block = std::prev(std::ranges::lower_bound(
        payload.file.index, progress.parts.decoded_ranges.back().end, {}, &IndexedBlock::offset));
    const std::uint64_t end = last_block->payload_offset / kMaximumSegmentBytes * kMaximumSegmentBytes;
    gateway->store->release_ranges(transfer.get_id(), Range{end - kMaximumSegmentBytes, end});
    gateway->publisher->add_manifest(transfer.manifest);
    gateway->write_payload(transfer, Range{0, kMaximumSegmentBytes});
    expect_file(transfer, file);
  }
}

TEST_P(PartStagingTest, DiscardsSavedPartsThatNoTransferResumes) {
  restart_gateway();
  const TestTransfer transfer =
      make_encoded_transfer(1, encode_in_memory(create_compressible_file(48 * kMebibyte)));
  gateway->publisher->add_manifest(transfer.manifest);
  gateway->write_payload(transfer, Range{kMaximumSegmentBytes, kMaximumPayloadBytes});
  scheduler.run_for(5s);
  restart_gateway();
  scheduler.run_for(5s);
  EXPECT_THAT(get_store().list_children(kStagingKey), testing::SizeIs(1));
  scheduler.run_for(kResumptionTimeout);
  EXPECT_THAT(get_store().list_children(kStagingKey), IsEmpty());
  EXPECT_EQ(count_saved_bytes(transfer), 0);
}

TEST_P(PartStagingTest, RefetchesACorruptPayloadAndFailsAnInvalidOne) {
  restart_gateway();
  const Bytes file = create_compressible_file(20 * kMebibyte);
  MemoryPayload payload = encode_in_memory(file);
  const TestTransfer transfer = make_encoded_transfer(1, payload);
  ++payload.bytes[5000];
  gateway->publisher->add_manifest(transfer.manifest);
  gateway->write_payload(make_encoded_transfer(1, payload), Range{0, kMaximumFragmentBytes});
  gateway->write_payload(transfer, Range{kMaximumFragmentBytes, kMaximumPayloadBytes});
  scheduler.run_for(1s);
  EXPECT_THAT(gateway->failures, IsEmpty());
  gateway->write_payload(transfer, gateway->corrupt_ranges[transfer.get_id()]);
  expect_file(transfer, file);

  --payload.bytes[5000];
  ++payload.bytes[remove_part_index(payload).bytes.size() + 35];  // In the first state of the index.
  const TestTransfer invalid = make_encoded_transfer(2, payload);
  gateway->deliver_transfer(invalid);
  scheduler.run_for(1s);
  EXPECT_THAT(gateway->failures[invalid.get_id()], testing::HasSubstr("does not lead to sha256="));
}

TEST_P(PartStagingTest, DecodesASeriesOfDirectoriesDespiteACorruptCache) {
  restart_gateway();
  Bytes base;
  for (std::uint64_t number = 1; number <= 4; ++number) {
    const Bytes file = create_training_state(2, number);
    EncoderOptions options;
    if (number > 1) options.base = create_memory_base(base);
    TestTransfer transfer = make_encoded_transfer(number, encode_in_memory(file, options));
    Content& content = *transfer.manifest.content;
    content.is_directory = content.can_be_base = true;
    if (number > 1) content.base = {number - 1, "removed", base.size(), compute_sha256(base), true};
    if (number == 4 && GetParam() == Backend::kS3) {
      for (const auto& entry : std::filesystem::directory_iterator(directory.get_path() / "first/base-cache"))
        std::fstream(entry.path()).seekp(kMebibyte) << "junk";
    }
    gateway->deliver_transfer(transfer);
    expect_file(transfer, file);
    base = file;
  }
}

INSTANTIATE_TEST_SUITE_P(Backends, PartStagingTest, testing::Values(Backend::kDirectory, Backend::kS3),
                         format_backend_name);

TEST(StagingSpaceTest, FileThatCannotFitIsNotDecoded) {
  SimulatedMachine machine;
  const auto gateway = machine.start_process(kFirstGateway);
  const TestTransfer transfer = make_encoded_transfer(1, encode_in_memory(Bytes(40 * kMebibyte, 1)));
  gateway->write_payload(transfer);
  machine.scheduler.run_for(1s);
  const std::uint64_t used_bytes = machine.disk.get_used_bytes();
  machine.disk.set_capacity(used_bytes + 30 * kMebibyte);
  gateway->publisher->add_manifest(transfer.manifest);
  EXPECT_FALSE(machine.scheduler.run_until(
      [&] { return machine.disk.get_used_bytes() > used_bytes + kMebibyte; }, 30s));
  EXPECT_THAT(gateway->publisher->find_error(transfer.get_id()),
              testing::Optional(testing::HasSubstr("No space")));
  machine.disk.set_capacity(used_bytes + 42 * kMebibyte);
  EXPECT_TRUE(gateway->wait_for_outcome(transfer));
}

TEST(StagingSpaceTest, SuccessorLeavesTheSpaceThatItsPredecessorNeeds) {
  SimulatedMachine machine;
  const auto gateway = machine.start_process(kFirstGateway);
  const TestTransfer first = make_encoded_transfer(1, encode_in_memory(Bytes(40 * kMebibyte, 1)));
  const TestTransfer second = make_encoded_transfer(2, encode_in_memory(Bytes(20 * kMebibyte, 2)));
  for (const TestTransfer* transfer : {&first, &second}) gateway->write_payload(*transfer);
  machine.scheduler.run_for(1s);
  const std::uint64_t used_bytes = machine.disk.get_used_bytes();
  machine.disk.set_capacity(used_bytes + 30 * kMebibyte);
  for (const TestTransfer* transfer : {&first, &second}) gateway->publisher->add_manifest(transfer->manifest);
  machine.scheduler.run_for(30s);
  machine.disk.set_capacity(used_bytes + 42 * kMebibyte);
  EXPECT_TRUE(gateway->wait_for_outcome(first));
  machine.disk.set_capacity(used_bytes + 62 * kMebibyte);
  EXPECT_TRUE(gateway->wait_for_outcome(second));
}

// The first file's last step fails, and another writer takes the space of its visible copy.
class InterruptedStagingTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kFirstBytes = 64 * kMebibyte;
  static constexpr std::uint64_t kSecondBytes = 4 * kMebibyte;

  void stage_until_disk_is_full(const std::function<void()>& handle_full_disk = [] {}) {
    first.manifest.content->can_be_base = true;
    for (const TestTransfer* transfer : {&first, &second}) gateway.write_payload(*transfer);
    machine.scheduler.run_for(1s);
    initial_bytes = machine.disk.get_used_bytes();
    file_system.before_open = [this, handle_full_disk](const Path& path, OpenMode mode) {
      if (mode != OpenMode::kCreateIfMissing ||
          !machine.disk.get_status(path.parent_path() / "object" / first.manifest.name) ||
          std::exchange(is_full, true))
        return;
      successor_bytes = machine.disk.get_used_bytes() - initial_bytes - 2 * kFirstBytes;
      machine.disk.set_capacity(machine.disk.get_used_bytes() - kFirstBytes);
      handle_full_disk();
      throw Error(ErrorCode::kStorageExhausted, "No space left on device");
    };
    for (const TestTransfer* transfer : {&first, &second})
      gateway.publisher->add_manifest(transfer->manifest);
    machine.scheduler.run_for(10s);
    ASSERT_THAT(gateway.publisher->find_error(first.get_id()),
                testing::Optional(testing::HasSubstr("No space")));
  }

  void expect_publication_in_minimal_space() {
    machine.disk.set_capacity(initial_bytes + 2 * kFirstBytes + kMebibyte);
    EXPECT_TRUE(gateway.wait_for_outcome(first));
    machine.disk.set_capacity(initial_bytes + 2 * (kFirstBytes + kSecondBytes) + kMebibyte);
    EXPECT_TRUE(gateway.wait_for_outcome(second));
    EXPECT_THAT(gateway.list_visible_numbers(), testing::ElementsAre(1, 2));
  }

  SimulatedMachine machine;
  InterceptedFileSystem file_system{machine.disk};
  PublisherProcess gateway{machine.scheduler, machine.cluster, kFirstGateway, file_system, machine.random};
  TestTransfer first = make_encoded_transfer(1, encode_in_memory(Bytes(kFirstBytes, 1)));
  TestTransfer second = make_encoded_transfer(2, encode_in_memory(Bytes(kSecondBytes, 2)));
  std::uint64_t initial_bytes = 0;
  std::uint64_t successor_bytes = 0;  // What `second` occupied when the disk filled.
  bool is_full = false;
};

TEST_F(InterruptedStagingTest, SuccessorReturnsTheSpaceOfItsObject) {
  stage_until_disk_is_full();
  ASSERT_GE(successor_bytes, kSecondBytes);
  expect_publication_in_minimal_space();
}

TEST_F(InterruptedStagingTest, SuccessorRetainsNoBaseBeforeItsPredecessorIsStaged) {
  second.manifest.content->can_be_base = true;
  stage_until_disk_is_full();
  expect_publication_in_minimal_space();
}

// Another gateway, whose reservations this one does not know, can then stage a checkpoint of another stream.
TEST_F(InterruptedStagingTest, CheckpointThatLacksSpaceForItsCopyReturnsTheSpaceOfItsBase) {
  stage_until_disk_is_full();
  EXPECT_LT(machine.disk.get_used_bytes(), initial_bytes + kMebibyte);
}

TEST_F(InterruptedStagingTest, SuccessorKeepsAnObjectWhosePayloadIsGone) {
  stage_until_disk_is_full([this] {
    gateway.store->release_ranges(second.get_id(), Range{0, second.payload.size()});
    gateway.publisher->notify_progress(second.get_id());
  });
  ASSERT_FALSE(gateway.store->has_whole_payload(second.manifest.get_descriptor()));
  machine.disk.set_capacity(initial_bytes + 2 * (kFirstBytes + kSecondBytes));
  EXPECT_TRUE(gateway.wait_for_outcome(second));
}

}  // namespace
}  // namespace obt
