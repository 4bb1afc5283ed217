#include "archive/recovery/archive_identity.h"

#include <gmock/gmock.h>

#include "archive/publication/archive.h"
#include "base/simulation/seeded_random.h"
#include "base/simulation/simulated_file_system.h"

namespace obt {
namespace {

using testing::ElementsAre;

struct ArchiveIdentityTest : testing::Test {
  std::uint64_t format_store(std::optional<std::uint64_t> id = std::nullopt) {
    return format_archive({.store = "/store", .id = id}, disk, random);
  }

  SimulatedFileSystem disk{1};
  SeededRandom random{1};
  std::shared_ptr<ObjectStore> store = open_archive({"/store"}, "test", disk, random)->get_object_store();
};

TEST_F(ArchiveIdentityTest, FormatKeepsAnIdentityAndRefusesAnother) {
  EXPECT_THROW(format_store(7), Error);
  EXPECT_FALSE(disk.get_status("/store"));
  const std::uint64_t id = format_store();
  EXPECT_EQ(format_store(), id);
  EXPECT_EQ(format_store(id), id);
  EXPECT_THROW(format_store(id + 1), Error);
}

TEST_F(ArchiveIdentityTest, IdSurvivesAnUnreadableIdentityRecord) {
  const std::uint64_t id = format_store();
  disk.set_unreadable_ranges("/store/identity/archive", Range{0, 4096});
  EXPECT_THAT(read_archive_ids(*store), ElementsAre(id));
}

TEST_F(ArchiveIdentityTest, EpochListsEachLogAndFollowsTheEpochsThatARestoreUndid) {
  for (const int index : {0, 2})
    store->create_record(fmt::format("pulls/sat/{:012}", index), encode_record(index));
  begin_epoch(*store, {"records/sat"}, std::array{Receipt{"records/sat", {.epoch = 4}}});
  ASSERT_EQ(read_epoch_number(*store), 5);
  const Epoch epoch = read_epoch(*store, 5).value();
  EXPECT_EQ(epoch.logs.at("records/sat").end_index, 0);
  EXPECT_EQ(epoch.logs.at("pulls/sat").end_index, 3);
  EXPECT_EQ(epoch.logs.at("pulls/sat").lost_indices, IntervalSet(Range{1, 2}));
}

TEST(ArchiveIdTextTest, InsertsTheIdInTheSyntaxOfTheTable) {
  EXPECT_EQ(insert_archive_id("# a\n[archive]\n  store = 'a'  # b\n", 10),
            "# a\n[archive]\n  id = \"000000000000000a\"\n  store = 'a'  # b\n");
  EXPECT_EQ(insert_archive_id("archive.store = 'a'\n", 10),
            "archive.id = \"000000000000000a\"\narchive.store = 'a'\n");
  EXPECT_EQ(insert_archive_id("archive = { store = 'a' }\n", 10),
            "archive = { id = \"000000000000000a\", store = 'a' }\n");
}

}  // namespace
}  // namespace obt
