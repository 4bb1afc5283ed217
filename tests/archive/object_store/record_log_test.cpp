// The contract of RecordLog and LogFollower, for each kind of log.
#include <gmock/gmock.h>

#include "archive/object_store/directory/directory_store.h"
#include "archive/object_store/guarded_store.h"
#include "archive/object_store/log_follower.h"
#include "base/simulation/seeded_random.h"
#include "base/simulation/simulated_event_loop.h"
#include "base/simulation/simulated_file_system.h"

namespace obt {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

struct NumberRecord {
  std::uint64_t number = 0;

  OBT_FIELDS(number)
};

struct TestGateway {
  TestGateway(SimulatedFileSystem& disk, SeededRandom& random, const std::string& key)
      : store(create_directory_store({.root = "/store", .owner_name = "test"}, disk, random)),
        log(store, key) {}

  std::vector<std::uint64_t> read_numbers() {
    std::vector<std::uint64_t> numbers;
    for (bool is_at_end = false; !is_at_end;) {
      const LogSegment<NumberRecord> segment = log.read_records<NumberRecord>(position);
      for (const NumberRecord& record : segment.records) numbers.push_back(record.number);
      position = segment.end;
      if (segment.snapshot_index) position = {*segment.snapshot_index, std::nullopt, position.epoch};
      is_at_end = segment.is_at_end;
    }
    return numbers;
  }

  void append_numbers(std::uint64_t begin, std::uint64_t end) {
    for (std::uint64_t number = begin; number < end; ++number)
      position = log.append_record(position, NumberRecord{number}).end;
  }

  void begin_epoch(std::uint64_t number) {
    registry.set_epoch({number, {{log.get_key(), log.survey_records(/*should_read_records=*/true)}}});
  }

  void expect_loss(std::uint64_t index) {
    EXPECT_THAT([&] { read_numbers(); }, ThrowsMessage<Error>(HasSubstr(log.format_key(index))));
    EXPECT_FALSE(registry.list_unverified_receipts().empty());
  }

  GuardedStore store;
  LogRegistry& registry = *store.find_log_registry();
  RecordLog log;
  LogPosition position;
};

struct RecordLogTest : testing::TestWithParam<const char*> {
  Path get_path(std::uint64_t index) const { return Path("/store") / writer.log.format_key(index); }

  void remove_records(std::uint64_t begin, std::uint64_t end) {
    for (std::uint64_t index = begin; index < end; ++index) disk.remove_path(get_path(index));
  }

  SimulatedFileSystem disk{1};
  SeededRandom random{1};
  TestGateway writer{disk, random, GetParam()};
  TestGateway reader{disk, random, GetParam()};
};

INSTANTIATE_TEST_SUITE_P(, RecordLogTest,
                         testing::Values("records/sat", "pulls/sat", "deletions", "logs/commands"),
                         [](const auto& test_info) { return Path(test_info.param).begin()->string(); });

TEST_P(RecordLogTest, LoserOfARaceReadsTheWinningRecord) {
  writer.append_numbers(1, 2);
  const LogSegment<NumberRecord> segment = reader.log.append_record({}, NumberRecord{2});
  EXPECT_FALSE(segment.is_appended);
  EXPECT_EQ(segment.records.at(0).number, 1);
  EXPECT_EQ(segment.end, writer.position);
  EXPECT_EQ(reader.registry.find_receipt(GetParam()), Receipt(GetParam(), writer.position));
  EXPECT_THAT(list_log_keys(reader.store), testing::Contains(GetParam()));
}

TEST_P(RecordLogTest, DetectsARollbackAlsoAfterAnotherGatewayHasAppended) {
  writer.append_numbers(0, 2);
  remove_records(1, 2);
  writer.expect_loss(1);
  reader.read_numbers();
  reader.append_numbers(5, 8);
  writer.expect_loss(1);
}

TEST_P(RecordLogTest, ReceiptOfAnotherNodeBlocksAppendsToARestoredLog) {
  writer.append_numbers(0, 2);
  remove_records(1, 2);
  reader.read_numbers();
  EXPECT_TRUE(reader.log.check_position(reader.position));
  reader.registry.request_verification({GetParam(), writer.position});
  EXPECT_THROW(reader.log.check_position(reader.position), Error);
}

TEST_P(RecordLogTest, VerifiedReceiptShowsAGapToAReaderThatHadFoundTheEnd) {
  EXPECT_THAT(reader.read_numbers(), ElementsAre());
  writer.append_numbers(0, 8);
  remove_records(0, 5);
  reader.registry.request_verification({GetParam(), writer.position});
  reader.expect_loss(0);
}

TEST_P(RecordLogTest, StopsAtAGapUntilAnEpochAcceptsItAndDetectsTheNextLoss) {
  writer.append_numbers(0, 40);
  remove_records(0, 2);
  remove_records(3, 38);
  reader.expect_loss(0);
  reader.begin_epoch(1);
  EXPECT_THAT(reader.read_numbers(), ElementsAre(2, 38, 39));
  remove_records(39, 40);
  reader.expect_loss(39);
}

TEST_P(RecordLogTest, StopsAtADamagedLastRecordUntilItIsCopiedBack) {
  writer.append_numbers(0, 1100);
  const SimulatedFileSystem::Snapshot backup = disk.take_snapshot(get_path(1099));
  disk.flip_bit(get_path(1099), 6);
  reader.expect_loss(1099);
  disk.restore_snapshot(backup, get_path(1099));
  EXPECT_THAT(reader.read_numbers(), ElementsAre(1099));
}

TEST_P(RecordLogTest, EpochAcceptsAnUnreadableRecord) {
  writer.append_numbers(0, 3);
  disk.set_unreadable_ranges(get_path(1), Range{0, 4096});
  reader.expect_loss(1);
  reader.begin_epoch(1);
  EXPECT_FALSE(reader.log.check_position(reader.position));
  EXPECT_THAT(reader.read_numbers(), ElementsAre(0, 2));
}

TEST_P(RecordLogTest, ExpiryBehindASnapshotIsNotALoss) {
  writer.append_numbers(0, 2);
  reader.read_numbers();
  writer.append_numbers(2, 12);
  writer.store.create_record(writer.log.format_key(10, kSnapshotSuffix), encode_record(NumberRecord{}));
  remove_records(0, 10);
  EXPECT_FALSE(reader.log.check_position(reader.position));
  EXPECT_THAT(reader.read_numbers(), ElementsAre(10, 11));
  EXPECT_THAT(reader.read_numbers(), ElementsAre());  // It verifies the superseded receipt.
  EXPECT_TRUE(reader.log.check_position(reader.position));
}

TEST_P(RecordLogTest, AppendJustAfterARestoreLeavesAFailingReceipt) {
  writer.append_numbers(0, 2);
  writer.read_numbers();
  remove_records(1, 2);
  writer.append_numbers(2, 3);
  writer.expect_loss(1);
}

TEST_P(RecordLogTest, DetectsALostEpoch) {
  writer.begin_epoch(1);
  writer.read_numbers();
  reader.position = writer.position;
  EXPECT_THAT([&] { reader.read_numbers(); }, ThrowsMessage<Error>(HasSubstr("epoch 1")));
}

// Appends the number of the records so far, until there are 20.
struct CountingClient final : LogClient<NumberRecord> {
  std::optional<NumberRecord> propose_record() override {
    return record_count < 20 ? std::optional(NumberRecord{record_count}) : std::nullopt;
  }
  void apply_records(const LogSegment<NumberRecord>& segment) override {
    if (segment.is_restarted) record_count = 0;
    for (const NumberRecord& record : segment.records) EXPECT_EQ(record.number, record_count++);
  }
  void handle_store_error(const Error&, const std::optional<NumberRecord>&) override { ++error_count; }

  std::uint64_t record_count = 0;
  int error_count = 0;
};

TEST_P(RecordLogTest, FollowersAppendOnlyAfterReadingEveryRecordAndRestartInANewEpoch) {
  VirtualScheduler scheduler;
  SimulatedEventLoop loop(scheduler, 1);
  CountingClient first_client;
  CountingClient second_client;
  LogFollower<NumberRecord> first(loop, writer.store, GetParam(), first_client);
  const LogFollower<NumberRecord> second(loop, reader.store, GetParam(), second_client);
  disk.fail_operation(disk.get_operation_count() + 30);
  scheduler.run_for(5s);
  EXPECT_EQ(first_client.error_count + second_client.error_count, 1);
  EXPECT_EQ(first.get_position(), second.get_position());

  remove_records(10, 20);
  first.schedule_read();
  scheduler.run_for(5s);
  EXPECT_GT(first_client.error_count, 1);
  EXPECT_FALSE(disk.get_status(get_path(10)));
  writer.begin_epoch(1);
  scheduler.run_for(5s);
  EXPECT_TRUE(disk.get_status(get_path(19)));
  loop.stop();
}

TEST(LogKeyTest, RejectsKeysOutsideTheLogs) {
  for (const char* key : {"", "records", "records/", "records/..", "records/a/b", "objects/a", "pulls/a\n"})
    EXPECT_FALSE(is_log_key(key)) << key;
}

TEST(LogKeyTest, AcceptsEveryValidNodeName) {
  for (const char* key : {"records/Cerulean 2", "pulls/Björk-3@7"}) EXPECT_TRUE(is_log_key(key)) << key;
}

}  // namespace
}  // namespace obt
