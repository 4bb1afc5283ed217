#include "pull/source/pull_log.h"

#include <gmock/gmock.h>

#include "object_store/directory/directory_store.h"
#include "simulation/seeded_random.h"
#include "simulation/simulated_file_system.h"

namespace obt {
namespace {

using testing::ElementsAre;

struct PullLogTest : testing::Test {
  PullLogPosition append_records(std::initializer_list<std::uint64_t> nonces,
                                 PullLogPosition position = {}) const {
    for (const std::uint64_t nonce : nonces) position = log.append_record(position, {nonce}).end;
    return position;
  }

  std::vector<std::uint64_t> read_nonces() const {
    std::vector<std::uint64_t> nonces;
    for (PullLogSegment segment; !segment.is_at_end;) {
      segment = log.read_records(segment.end);
      EXPECT_FALSE(segment.is_rolled_back);
      if (segment.is_rolled_back) break;
      for (const PullRecord& record : segment.records) nonces.push_back(record.nonce);
    }
    return nonces;
  }

  static std::string format_key(int index) { return fmt::format("pulls/sat/{:012}", index); }

  SimulatedFileSystem disk{1};
  SeededRandom random{1};
  std::shared_ptr<ObjectStore> store =
      create_directory_store({.root = "/store", .owner_name = "test"}, disk, random);
  PullLog log{*store, "sat"};
};

TEST_F(PullLogTest, LoserOfARaceReadsTheWinningRecord) {
  append_records({1});
  const PullLogSegment segment = log.append_record({}, {2});
  EXPECT_FALSE(segment.is_appended);
  EXPECT_EQ(segment.records.at(0).nonce, 1);
}

TEST_F(PullLogTest, DetectsARollbackAlsoAfterAnotherGatewayHasAppended) {
  const PullLogPosition backup_position = append_records({1});
  const PullLogPosition position = append_records({2}, backup_position);
  store->remove_record(format_key(1));
  EXPECT_TRUE(log.read_records(position).is_rolled_back);
  append_records({3, 4}, backup_position);
  EXPECT_TRUE(log.read_records(position).is_rolled_back);
}

TEST_F(PullLogTest, SkipsExpiredDeletedAndCorruptRecords) {
  PullLogPosition position;
  for (std::uint64_t nonce = 100; nonce < 140; ++nonce) position = append_records({nonce}, position);
  for (int index = 0; index < 38; ++index) {
    if (index != 2) store->remove_record(format_key(index));
  }
  store->replace_record(format_key(38), as_bytes("corrupt"));
  EXPECT_THAT(read_nonces(), ElementsAre(102, 0, 139));
}

}  // namespace
}  // namespace obt
