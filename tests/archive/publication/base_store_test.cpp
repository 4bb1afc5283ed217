#include "archive/publication/base_store.h"

#include <gmock/gmock.h>

#include "archive/object_store/directory/directory_store.h"
#include "base/core/file_operations.h"
#include "base/simulation/seeded_random.h"
#include "base/simulation/simulated_file_system.h"
#include "format/manifest/hash_chain.h"

namespace obt {
namespace {

class BaseStoreTest : public testing::Test {
 protected:
  BaseStoreTest() {
    const ObjectDescriptor visible{"objects/sat/model/00000001/weights", base.sha256};
    for (const ObjectDescriptor& object : {bases.prepare_retention(visible, 1, content.size()), visible}) {
      const auto writer = store->begin_object(store->create_staging_name(), object);
      writer->write_part(0, 0, content);
      store->expose_object(writer->finish_object(), StagingOrigin::kThisProcess);
    }
  }

  // Returns no bytes if no copy is usable.
  Bytes read_base() {
    const RangeReader reader = bases.open_base(base, damage);
    Bytes bytes(reader ? content.size() : 0);
    if (reader) reader(0, bytes);
    return bytes;
  }

  SimulatedFileSystem disk;
  SeededRandom random{1};
  const std::unique_ptr<ObjectStore> store = create_directory_store({"/store", "gateway"}, disk, random);
  const BaseStore bases{*store, "objects/sat", "model"};
  const Bytes content = Bytes(40'000, 7);
  BaseFile base{1, "weights", content.size(), compute_sha256(content)};
  const Path visible_path = "/store/objects/sat/model/00000001/weights";
  const Path retained_path = "/store/bases/sat/model/" + format_base_label(1, base.sha256) + "/file";
  BaseDamage damage;
};

TEST_F(BaseStoreTest, VisibleFileServesInsteadOfAnUnreadableBaseWhichIsKept) {
  disk.set_unreadable_ranges(retained_path, Range{4096, 8192});
  EXPECT_THROW(read_base(), Error);
  bases.find_damage(base, damage);
  EXPECT_EQ(read_base(), content);
  disk.remove_path(visible_path);
  EXPECT_THAT(read_base(), testing::IsEmpty());
  disk.set_unreadable_ranges(retained_path, {});
  EXPECT_EQ(read_base(), content);
}

TEST_F(BaseStoreTest, CorruptBaseIsReplacedByTheVisibleFile) {
  disk.flip_bit(retained_path, 5);
  bases.find_damage(base, damage);
  EXPECT_EQ(read_base(), content);
  EXPECT_EQ(read_whole_file(disk, retained_path), content);
}

TEST_F(BaseStoreTest, BaseOutlivesTheVisibleFile) {
  disk.remove_path(visible_path);
  EXPECT_EQ(read_base(), content);
}

TEST_F(BaseStoreTest, DamageToTheVisibleFileLeavesTheBaseIntact) {
  disk.flip_bit(visible_path, 5);
  bases.find_damage(base, damage);
  EXPECT_EQ(read_base(), content);
}

TEST_F(BaseStoreTest, DamageToBothCopiesFreesTheKeyForAResend) {
  disk.flip_bit(retained_path, 5);
  disk.flip_bit(visible_path, 5);
  bases.find_damage(base, damage);
  EXPECT_THAT(read_base(), testing::IsEmpty());
  EXPECT_THAT(bases.list_bases(), testing::IsEmpty());
}

TEST_F(BaseStoreTest, EditedVisibleFileDoesNotBecomeTheBase) {
  bases.remove_base(create_base_key("model", base));
  disk.flip_bit(visible_path, 5);
  EXPECT_THAT(read_base(), testing::IsEmpty());
  EXPECT_THAT(bases.list_bases(), testing::IsEmpty());
}

TEST_F(BaseStoreTest, WrongSizeInAManifestRemovesNoBase) {
  ++base.size_bytes;
  EXPECT_THAT(read_base(), testing::IsEmpty());
  EXPECT_EQ(read_whole_file(disk, retained_path), content);
}

TEST_F(BaseStoreTest, OnlyAnIntactBaseRestoresTheVisibleFile) {
  disk.remove_path(visible_path);
  EXPECT_TRUE(bases.restore_visible_file(base, bases));
  EXPECT_EQ(read_whole_file(disk, visible_path), content);
  disk.remove_path(visible_path);
  disk.flip_bit(retained_path, 5);
  EXPECT_FALSE(bases.restore_visible_file(base, bases));
  EXPECT_FALSE(disk.get_status(visible_path));
}

// Release 0.3.0 takes a directory for corrupt if another program had packed it.
TEST_F(BaseStoreTest, DirectoryIsRetainedAsItsTarArchive) {
  const ObjectDescriptor visible{"objects/sat/model/00000002/weights", base.sha256, /*is_directory=*/true};
  EXPECT_FALSE(bases.prepare_retention(visible, 2, content.size()).is_directory);
}

TEST_F(BaseStoreTest, ListingIgnoresOtherNames) {
  for (const std::string name : {"retain-before-00000003", "00000002-xyz", "notes"})
    store->create_record("bases/sat/model/" + name, {});
  EXPECT_THAT(bases.list_bases(), testing::ElementsAre(create_base_key("model", base)));
}

}  // namespace
}  // namespace obt
