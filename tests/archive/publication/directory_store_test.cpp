// A directory store exposes only bytes that it has read back, and reads a directory only from its own files.
#include "archive/object_store/directory/directory_store.h"

#include <archive.h>
#include <archive_entry.h>
#include <sys/resource.h>

#include "archive/publication/backend_test.h"
#include "archive/publication/intercepted_file_system.h"
#include "base/core/file_operations.h"
#include "base/core/temporary_directory.h"
#include "base/platform/foreign_write_watch.h"
#include "base/platform/posix_file_system.h"
#include "base/simulation/simulated_file_system.h"
#include "format/content/tar_unpacker.h"
#include "format/manifest/hash_chain.h"

namespace obt {
namespace {

using testing::IsEmpty;

constexpr const char* kKey = "objects/sat/s/00000001/model";
constexpr const char* kNextKey = "objects/sat/s/00000002/model";

// An archive as another program writes it, without entries for directories.
Bytes create_foreign_archive(const std::map<std::string, std::string>& files) {
  Bytes bytes(4 * kMebibyte);
  std::size_t size = 0;
  archive* writer = archive_write_new();
  archive_write_set_format_pax(writer);
  archive_write_open_memory(writer, bytes.data(), bytes.size(), &size);
  for (const auto& [path, content] : files) {
    archive_entry* entry = archive_entry_new();
    archive_entry_set_pathname(entry, path.c_str());
    archive_entry_set_filetype(entry, AE_IFREG);
    archive_entry_set_perm(entry, path == "script" ? 0755 : 0644);
    archive_entry_set_size(entry, content.size());
    archive_write_header(writer, entry);
    archive_write_data(writer, content.data(), content.size());
    archive_entry_free(entry);
  }
  archive_write_free(writer);
  bytes.resize(size);
  return bytes;
}

class DirectoryStoreTest : public testing::Test {
 protected:
  ObjectDescriptor describe_directory(const std::string& key) const {
    return {key, compute_sha256(archive), /*is_directory=*/true};
  }

  std::unique_ptr<ObjectWriter> write_directory(const std::string& key,
                                                const std::string& staging_name = "x") {
    auto writer = store->begin_object(staging_name, describe_directory(key));
    writer->write_part(0, 0, archive);
    store->run_jobs(writer->begin_unpacking());
    return writer;
  }

  void publish_directory(const std::string& key) {
    const StagedObject object = write_directory(key, store->create_staging_name())->finish_object();
    ASSERT_TRUE(store->expose_object(object, StagingOrigin::kThisProcess));
    store->discard_staging(object.staging_name);
  }

  // Each changes the directory at its argument. A flipped bit leaves the modification stamp as it is.
  std::vector<std::function<void(const Path&)>> list_changes() {
    return {
        [this](const Path& root) { disk.flip_bit(root / "nested/config", 1); },
        [this](const Path& root) { disk.remove_path(root / "nested/config"); },
        [this](const Path& root) { disk.remove_path(root / "empty"); },
        [this](const Path& root) { disk.flip_bit(root / "script", 1); },
        [this](const Path& root) { replace_file_durably(disk, root / "script", as_bytes(large_content)); },
        [this](const Path& root) { replace_file_durably(disk, root / "added", {}); },
        [this](const Path& root) { disk.remove_path(root); }};
  }

  SimulatedFileSystem disk;
  InterceptedFileSystem file_system{disk};
  SeededRandom random{1};
  std::unique_ptr<ObjectStore> store = create_directory_store({"/store", "gateway"}, file_system, random);
  const std::string large_content = std::string(kMinimumDirectFileBytes + 1, 'w');
  Bytes archive = create_foreign_archive(
      {{"empty", ""}, {"nested/config", "{}"}, {"script", large_content}, {"weights", large_content}});
};

TEST_F(DirectoryStoreTest, ReadsBackAFileOfOneWrite) {
  const auto writer = store->begin_object("x", {kKey});
  writer->write_part(0, 0, as_bytes("content"));
  disk.flip_bit("/store/staging/x/object/model", 1);
  store->run_jobs(writer->begin_unpacking());
  EXPECT_THAT([&] { writer->finish_object(); }, throws_error(ErrorCode::kUnavailable, "was modified"));
}

class LargeFileTest : public DirectoryStoreTest {
 protected:
  static constexpr std::uint64_t kPartCount = 7;

  void write_parts(Range indices) {
    for (std::uint64_t index = indices.begin; index < indices.end; ++index)
      writer->write_part(index, index * part.size(), part);
  }

  void expect_modification() {
    const auto finish_object = [this] {
      store->run_jobs(writer->take_resumption_jobs());
      store->run_jobs(writer->begin_unpacking());
      writer->finish_object();
    };
    EXPECT_THAT(finish_object, throws_error(ErrorCode::kUnavailable, "was modified"));
  }

  const Bytes part = Bytes(kMinimumPartBytes, 1);
  const Path path = "/store/staging/x/object/model";
  std::unique_ptr<ObjectWriter> writer = store->begin_object("x", {kKey});
};

TEST_F(LargeFileTest, OnlyTheFirstPartsAreReadBackAfterTheLastWrite) {
  write_parts({0, kPartCount});
  EXPECT_EQ(writer->begin_unpacking().size(), 4);
}

TEST_F(LargeFileTest, EveryPartIsReadBackAfterTheLastWriteWithoutFanotify) {
  const auto count_read_backs = [this] {
    // The process tries fanotify_init() only once.
    rlimit limit{};
    getrlimit(RLIMIT_NOFILE, &limit);
    const rlimit zero_limit{0, limit.rlim_max};
    setrlimit(RLIMIT_NOFILE, &zero_limit);
    ForeignWriteWatch::count_foreign_writes();
    setrlimit(RLIMIT_NOFILE, &limit);
    const TemporaryDirectory directory;
    PosixFileSystem real_file_system;
    const auto real_store =
        create_directory_store({directory.get_path(), "gateway"}, real_file_system, random);
    writer = real_store->begin_object("x", {kKey});
    write_parts({0, kPartCount});
    return static_cast<int>(std::exchange(writer, nullptr)->begin_unpacking().size());
  };
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(_exit(count_read_backs()), testing::ExitedWithCode(kPartCount), "");
}

TEST_F(LargeFileTest, LaterPartIsReadBackByItsWrite) {
  write_parts({0, kPartCount - 1});
  file_system.before_open = [this](const Path&, OpenMode mode) {
    if (mode == OpenMode::kRead) disk.flip_bit(path, kPartCount * part.size() - 1);
  };
  EXPECT_THAT(
      [&] {
        write_parts({kPartCount - 1, kPartCount});
      },
      throws_error(ErrorCode::kUnavailable, "was modified"));
}

TEST_F(LargeFileTest, DetectsAForeignWriteToAPartThatWasReadBack) {
  for (const std::uint64_t written_count : {kPartCount - 1, kPartCount}) {
    write_parts({0, written_count});
    disk.open_file(path, OpenMode::kReadWrite, CacheMode::kBuffered)
        ->write_at(5 * part.size(), as_bytes("x"));
    write_parts({written_count, kPartCount});
    expect_modification();
    store->discard_staging("x");
    writer = store->begin_object("x", {kKey});
  }
}

TEST_F(LargeFileTest, DetectsTheRemovalOfPartsThatWereReadBack) {
  write_parts({4, kPartCount - 1});
  disk.remove_path(path);
  write_parts({0, 4});
  write_parts({kPartCount - 1, kPartCount});
  expect_modification();
}

TEST_F(LargeFileTest, ResumedPartsAreReadBackAgain) {
  write_parts({0, kPartCount - 1});
  const Bytes state = writer->save_state();
  disk.flip_bit(path, 5 * part.size());
  writer = store->begin_object("y", {kKey});
  ASSERT_TRUE(writer->resume_staging("x", state));
  write_parts({kPartCount - 1, kPartCount});
  expect_modification();
}

class PosixDirectoryStoreTest : public testing::Test {
 protected:
  TemporaryDirectory directory;
  PosixFileSystem file_system;
  SeededRandom random{1};
  std::unique_ptr<ObjectStore> store =
      create_directory_store({directory.get_path(), "gateway"}, file_system, random);
};

// Otherwise each release would hash the file.
TEST_F(PosixDirectoryStoreTest, ExposureKeepsTheFingerprintOfTheStagedObject) {
  const Bytes bytes = create_foreign_archive(
      {{"nested/config", "{}"}, {"weights", std::string(kMinimumDirectFileBytes, 'w')}});
  for (const ObjectDescriptor& descriptor : {ObjectDescriptor{kKey, compute_sha256(bytes)},
                                             {kNextKey, compute_sha256(bytes), /*is_directory=*/true}}) {
    const auto writer = store->begin_object(store->create_staging_name(), descriptor);
    writer->write_part(0, 0, bytes);
    store->run_jobs(writer->begin_unpacking());
    const StagedObject object = writer->finish_object();
    ASSERT_TRUE(store->expose_object(object, StagingOrigin::kThisProcess));
    store->discard_staging(object.staging_name);
    EXPECT_EQ(store->read_fingerprint(descriptor).value, compute_fingerprint_value(object.receipt));
  }
}

// The restored modification time has the effect of an overlap with one of the store's own writes.
TEST_F(PosixDirectoryStoreTest, DetectsAForeignWriteThatNoTimestampShows) {
  const Bytes part(kMinimumPartBytes, 1);
  const auto writer = store->begin_object("x", {kKey});
  for (const std::uint64_t index : {0, 4}) writer->write_part(index, index * part.size(), part);
  const Path path = directory.get_path() / "staging/x/object/model";
  const auto modification_time = last_write_time(path);
  const std::string command =
      fmt::format("dd if=/dev/zero of='{}' bs=1 count=1 seek={} conv=notrunc status=none", path.string(),
                  4 * part.size());
  ASSERT_EQ(std::system(command.c_str()), 0);
  last_write_time(path, modification_time);
  writer->write_part(5, 5 * part.size(), part);
  EXPECT_THAT([&] { store->run_jobs(writer->begin_unpacking()); },
              throws_error(ErrorCode::kUnavailable, "was modified"));
}

TEST_F(DirectoryStoreTest, GroupTellsATakenFileFromADiscardedOneAndSurvivesAPowerLoss) {
  std::vector<std::unique_ptr<ObjectWriter>> writers;
  DeferredSyncs syncs;
  for (const int sequence : {1, 2, 3}) {
    const ObjectDescriptor descriptor{format_object_key("objects/sat", "s", sequence, "f"),
                                      compute_sha256(as_bytes("content"))};
    writers.push_back(store->begin_object(fmt::format("group/{}", sequence), descriptor));
    writers.back()->write_part(0, 0, as_bytes("content"));
    writers.back()->defer_syncs(syncs);
  }
  store->run_syncs(syncs);
  const std::array objects{writers[0]->finish_object(), writers[1]->finish_object(),
                           writers[2]->finish_object()};
  store->create_record("intent", {});
  ASSERT_TRUE(store->expose_object(objects[0], StagingOrigin::kThisProcess));
  disk.remove_path("/store/objects/sat/s/00000001");
  store->discard_staging(objects[1].staging_name);
  EXPECT_TRUE(store->expose_object(objects[0], StagingOrigin::kUnknown));
  EXPECT_FALSE(store->expose_object(objects[1], StagingOrigin::kUnknown));
  disk.simulate_power_loss(PowerLossMode::kDropAll);
  EXPECT_TRUE(store->expose_object(objects[2], StagingOrigin::kUnknown));
  store->discard_staging("group");
  EXPECT_THAT(disk.list_directory("/store/staging"), IsEmpty());
  EXPECT_EQ(as_text(read_whole_file(disk, "/store/objects/sat/s/00000003/f")), "content");
}

// An exposure's rename() may have resolved the staging directory before the discard renamed it.
TEST_F(DirectoryStoreTest, DiscardRemovesNoFileThatAConcurrentRenameCanExpose) {
  for (const auto& [name, child_name] :
       {std::pair("model", "object"), std::pair("object", "object-directory")}) {
    const auto writer = store->begin_object("x", {format_object_key("objects/sat", "s", 1, name)});
    writer->write_part(0, 0, as_bytes("content"));
    writer->finish_object();
    ASSERT_TRUE(disk.get_status(Path("/store/staging/x") / child_name / name));
    std::vector<std::string> removed_names;
    file_system.before_removal = [&](const Path& path) {
      if (disk.get_status(path)) removed_names = disk.list_directory(path);
    };
    store->discard_staging("x");
    file_system.before_removal = [](const Path&) {};
    EXPECT_THAT(removed_names,
                testing::AllOf(testing::SizeIs(2), testing::Not(testing::Contains(child_name))));
    EXPECT_THAT(disk.list_directory("/store/staging"), testing::IsEmpty());
  }
}

TEST_F(DirectoryStoreTest, ConcurrentRemovalsOfOneObjectSucceed) {
  for (auto* hook : {&file_system.after_listing, &file_system.before_rename}) {
    publish_directory(kKey);
    *hook = [this](const Path&) { disk.remove_path((Path("/store") / kKey).parent_path()); };
    EXPECT_NO_THROW(store->remove_object(kKey));
    *hook = [](const Path&) {};
  }
}

TEST_F(DirectoryStoreTest, RemovalSucceedsIfTheParentDirectoryVanishes) {
  publish_directory(kKey);
  const Path parent = (Path("/store") / kKey).parent_path();
  disk.create_directory(parent / "other");  // So the listing does not select the parent for the removal.
  file_system.after_listing = [&](const Path&) { disk.remove_path(parent); };
  EXPECT_NO_THROW(store->remove_object(kKey));
}

TEST_F(DirectoryStoreTest, StagesNothingAtThePathThatEarlierReleasesRead) {
  const StagedObject object = write_directory("objects/sat/s/00000001/object")->finish_object();
  EXPECT_FALSE(disk.get_status("/store/staging/x/object"));
  EXPECT_TRUE(store->expose_object(object, StagingOrigin::kUnknown));
}

TEST_F(DirectoryStoreTest, DetectsAnyChangeToAnUnpackedDirectory) {
  for (const auto& apply_change : list_changes()) {
    const auto writer = write_directory(kKey);
    apply_change("/store/staging/x/object/model");
    EXPECT_THAT([&] { writer->finish_object(); }, throws_error(ErrorCode::kUnavailable, "was modified"));
    store->discard_staging("x");
  }
}

TEST_F(DirectoryStoreTest, ReadsBackAMemberThatWasPartlyWrittenToTheArchive) {
  archive = create_foreign_archive({{"weights", large_content}});
  constexpr std::size_t kSplitOffset = 100'000;
  for (const std::uint64_t offset : {std::size_t{0}, large_content.size() - 1}) {
    const auto writer = store->begin_object("x", describe_directory(kKey));
    writer->write_part(1, kSplitOffset, ByteView(archive).subspan(kSplitOffset));
    writer->write_part(0, 0, ByteView(archive).first(kSplitOffset));
    store->run_jobs(writer->begin_unpacking());
    disk.flip_bit("/store/staging/x/object/model/weights", offset);
    EXPECT_THAT([&] { writer->finish_object(); }, throws_error(ErrorCode::kUnavailable, "was modified"));
    store->discard_staging("x");
  }
}

TEST_F(DirectoryStoreTest, MemberThatVanishesDuringTheListingDoesNotMakeTheArchiveInvalid) {
  const auto writer = write_directory(kKey);
  file_system.after_listing = [this](const Path& directory) { disk.remove_path(directory / "empty"); };
  EXPECT_THAT([&] { writer->finish_object(); }, throws_error(ErrorCode::kUnavailable, "was removed"));
}

TEST_F(DirectoryStoreTest, TakeoverHashesTheDirectoryOfAForeignArchive) {
  for (const auto& apply_change : list_changes()) {
    const StagedObject object = write_directory(kKey)->finish_object();
    apply_change("/store/staging/x/object/model");
    EXPECT_FALSE(store->expose_object(object, StagingOrigin::kUnknown));
  }
  EXPECT_TRUE(store->expose_object(write_directory(kKey)->finish_object(), StagingOrigin::kUnknown));
}

TEST_F(DirectoryStoreTest, OtherDirectoryDoesNotPassAsAForeignArchive) {
  publish_directory(kKey);
  create_directories_durably(disk, Path("/store") / kNextKey);
  EXPECT_THAT([&] { write_directory(kNextKey); }, throws_error(ErrorCode::kAlreadyExists, "other content"));
}

TEST_F(DirectoryStoreTest, ReadsAnyRangeOfAForeignArchive) {
  publish_directory(kKey);
  const RangeReader reader = store->open_range_reader(describe_directory(kKey));
  for (std::size_t offset = 0; offset + 3000 < archive.size(); offset += 1501) {
    Bytes bytes(3000);
    reader(offset, bytes);
    ASSERT_EQ(as_text(bytes), as_text(archive).substr(offset, 3000));
    bytes.clear();
    store->read_object_range(describe_directory(kKey), {offset, offset + 3000}, append_to(bytes));
    ASSERT_EQ(as_text(bytes), as_text(archive).substr(offset, 3000));
  }
}

TEST_F(DirectoryStoreTest, ForeignArchiveShowsEachChangeToItsDirectory) {
  for (const auto& apply_change : list_changes()) {
    publish_directory(kKey);
    EXPECT_TRUE(find_object(*store, describe_directory(kKey)) == archive);
    apply_change(Path("/store") / kKey);
    EXPECT_FALSE(find_object(*store, describe_directory(kKey)) == archive);
    store->remove_object(kKey);
  }
}

TEST_F(DirectoryStoreTest, WholeArchiveOfAnEarlierReleaseServesOnlyAsALayout) {
  publish_directory(kKey);
  disk.remove_path("/store/layouts");
  store->create_record("tars/" + format_hex(compute_sha256(archive)), archive);
  EXPECT_TRUE(find_object(*store, describe_directory(kKey)) == archive);
  disk.flip_bit(Path("/store") / kKey / "weights", 1);
  EXPECT_FALSE(find_object(*store, describe_directory(kKey)) == archive);
}

TEST_F(DirectoryStoreTest, RemovalLeavesNothingOfAForeignArchiveAndSparesAnEqualOne) {
  publish_directory(kKey);
  publish_directory(kNextKey);
  store->remove_object(kKey);
  EXPECT_TRUE(find_object(*store, describe_directory(kNextKey)) == archive);
  store->remove_object(kNextKey);
  disk.visit_files("/store", [](const Path& path, const SparseBytes&) { ADD_FAILURE() << path; });
}

TEST_F(DirectoryStoreTest, InboxCollectsTheLayoutsOfDeletedDirectories) {
  store = create_directory_store({"/store", "sat", /*collects_tar_layouts=*/true}, disk, random);
  publish_directory("inbox/s/kept/model");
  for (int index = 0; index < 10; ++index) {
    publish_directory(fmt::format("inbox/s/{}/model", index));
    disk.remove_path(fmt::format("/store/inbox/s/{}", index));
  }
  EXPECT_EQ(store->list_children("layouts").size(), 2);
  EXPECT_TRUE(find_object(*store, describe_directory("inbox/s/kept/model")) == archive);
}

TEST_F(DirectoryStoreTest, RefusesAnArchiveThatImpliesTooManyDirectories) {
  std::string deep_path;
  for (int depth = 0; depth < 1000; ++depth) deep_path += "/d";
  archive = create_foreign_archive({{"a" + deep_path, ""}, {"b" + deep_path, ""}, {"c" + deep_path, ""}});
  EXPECT_THAT([&] { write_directory(kKey); },
              throws_error(ErrorCode::kInvalidArgument, "imply 2999 directories"));
  EXPECT_THAT(disk.list_directory("/store/staging/x/object"), IsEmpty());
}

TEST_F(DirectoryStoreTest, ExposureCountsIfAConsumerMovesTheStreamBeforeItsSync) {
  const StagedObject object = write_directory(kKey)->finish_object();
  file_system.before_sync = [this](const Path& directory) {
    if (directory == "/store/objects/sat/s") disk.rename_path(directory, "/claimed", RenameMode::kNoReplace);
  };
  EXPECT_TRUE(store->expose_object(object, StagingOrigin::kThisProcess));
  EXPECT_TRUE(disk.get_status("/claimed/00000001/model/weights"));
}

TEST_F(DirectoryStoreTest, EqualFileOfAnotherProgramIsDurableOnceItCountsAsExposed) {
  const ObjectDescriptor descriptor{kKey, compute_sha256(as_bytes("content"))};
  const Path path = Path("/store") / kKey;
  create_directories_durably(disk, path.parent_path());
  disk.open_file(path, OpenMode::kCreateExclusive, CacheMode::kBuffered)->write_at(0, as_bytes("content"));
  ASSERT_TRUE(store->expose_object({descriptor, "x"}, StagingOrigin::kUnknown));
  disk.simulate_power_loss(PowerLossMode::kDropAll);
  EXPECT_EQ(as_text(read_whole_file(disk, path)), "content");
}

TEST_F(DirectoryStoreTest, RemovalOfARecordSurvivesAPowerLoss) {
  store->create_record("probes/gateway", {});
  store->remove_record("probes/gateway");
  disk.simulate_power_loss(PowerLossMode::kDropAll);
  EXPECT_THAT(store->list_children("probes"), IsEmpty());
}

TEST_F(DirectoryStoreTest, RepeatedCreationOrRemovalRepeatsAFailedSync) {
  publish_directory(kKey);
  file_system.before_sync = [](const Path& directory) {
    if (directory == "/store/names" || directory == "/store/objects/sat/s")
      throw Error(ErrorCode::kIo, "EIO");
  };
  EXPECT_THROW(store->create_record("names/a", {}), Error);
  EXPECT_THROW(store->remove_object(kKey), Error);
  EXPECT_THROW(store->create_record("names/a", {}), Error);
  EXPECT_THROW(store->remove_object(kKey), Error);
}

}  // namespace
}  // namespace obt
