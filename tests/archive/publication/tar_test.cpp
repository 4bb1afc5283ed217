#include <archive.h>
#include <archive_entry.h>
#include <sys/stat.h>

#include <fstream>

#include "archive/object_store/directory/directory_store.h"
#include "archive/publication/backend_test.h"
#include "base/core/file_operations.h"
#include "format/content/tar_packer.h"
#include "format/content/tar_unpacker.h"
#include "format/manifest/hash_chain.h"

namespace obt {
namespace {

struct ForeignEntry {
  std::string path;
  unsigned type = AE_IFREG;
};

// An archive as another program writes it.
Bytes make_pax_archive(const std::vector<ForeignEntry>& entries) {
  Bytes bytes(64 * kKibibyte);
  std::size_t size = 0;
  archive* writer = archive_write_new();
  archive_write_set_format_pax(writer);
  archive_write_open_memory(writer, bytes.data(), bytes.size(), &size);
  for (const auto& [path, type] : entries) {
    archive_entry* entry = archive_entry_new();
    archive_entry_set_pathname(entry, path.c_str());
    archive_entry_set_filetype(entry, type);
    if (type == AE_IFLNK) archive_entry_set_symlink(entry, "..");
    archive_write_header(writer, entry);
    archive_entry_free(entry);
  }
  archive_write_free(writer);
  bytes.resize(size);
  return bytes;
}

class TarTest : public testing::Test {
 protected:
  void write_source_file(const Path& path, std::string_view content) const {
    std::filesystem::create_directories((source / path).parent_path());
    std::ofstream(source / path) << content;
  }

  Bytes pack_directory(const Path& path) {
    const TarPacker packer(file_system, path);
    Bytes bytes;
    packer.write_archive(append_to(bytes));
    EXPECT_EQ(bytes.size(), packer.compute_size_bytes());
    Bytes source_bytes;
    read_source(packer, source_bytes);
    EXPECT_TRUE(source_bytes == bytes);
    return bytes;
  }

  static void read_source(const TarPacker& packer, Bytes& bytes) {
    const ByteSource read_bytes = packer.create_source();
    Bytes chunk(700);
    while (const std::size_t count = read_bytes(chunk)) append_to(bytes)({chunk.data(), count});
  }

  void unpack_bytes(ByteView bytes) {
    file_system.remove_path(destination);
    replace_file_durably(file_system, directory.get_path() / "input.tar", bytes);
    for (const BlockingJob& job :
         begin_unpacking(file_system, directory.get_path() / "input.tar", destination))
      job();
  }

  TemporaryDirectory directory;
  PosixFileSystem file_system;
  Path source = directory.get_path() / "source";
  Path destination = directory.get_path() / "destination";
};

TEST_F(TarTest, DirectoryStoreDetectsAChangeToAStagedFileBetweenTwoParts) {
  write_source_file("weights", std::string(3 * kMinimumPartBytes, 'w'));
  const Bytes bytes = pack_directory(source);
  SeededRandom name_source(1);
  for (const std::string_view suffix : {"/object/file", ".tar", ".tar.members/512"}) {
    const auto store =
        create_directory_store({source.parent_path() / "store", "a"}, file_system, name_source);
    const auto writer =
        store->begin_object("x", {"objects/1/file", {}, /*is_directory=*/suffix != "/object/file"});
    writer->write_part(0, 0, ByteView(bytes).first(kMinimumPartBytes));
    std::fstream(store->format_location("staging/x").append(suffix)) << '!';
    writer->write_part(1, kMinimumPartBytes, ByteView(bytes).subspan(kMinimumPartBytes));
    EXPECT_THAT([&] { store->run_jobs(writer->begin_unpacking()); },
                throws_error(ErrorCode::kUnavailable, "was modified after offset 0"))
        << suffix;
    store->discard_staging("x");
  }
}

TEST_F(TarTest, DirectoryStoreUnpacksPartsInAnyOrderWithAnyMemberHint) {
  for (const char* name : {"a", "executable", "small/b", "z"}) {
    std::string content;
    while (content.size() < (name[0] == 's' ? 100 : kMebibyte))
      content += name + std::to_string(content.size());
    write_source_file(name, content);
  }
  std::filesystem::permissions(source / "executable", std::filesystem::perms::owner_all);
  const Bytes canonical_archive = pack_directory(source);
  const Range first_member{512, 512 + std::filesystem::file_size(source / "a")};
  SeededRandom random(1);
  const auto store = create_directory_store({source.parent_path() / "store", "a"}, file_system, random);
  for (std::size_t index = 0; index < 18; ++index) {
    SCOPED_TRACE(index);
    Bytes archive = canonical_archive;
    archive.resize(archive.size() + 512 * (index % 2));  // Other programs pad the trailer.
    const ObjectDescriptor descriptor{fmt::format("objects/{}/tree", index), compute_sha256(archive), true};
    const auto writer = store->begin_object("x", descriptor);
    writer->add_tar_members(std::array{Range(), first_member, Range{1000, 3 * kMebibyte}}[index % 3]);
    constexpr std::size_t kPartBytes = 262'403;
    const std::size_t part_count = archive.size() / kPartBytes + 1;
    for (std::size_t count = 0; count < part_count; ++count) {
      const std::size_t offset = (count + index / 6) % part_count * kPartBytes;
      writer->write_part(0, offset,
                         ByteView(archive).subspan(offset, std::min(kPartBytes, archive.size() - offset)));
    }
    if (index < 2) {
      EXPECT_EQ(std::filesystem::file_size(store->format_location("staging/x.tar.members/512")),
                first_member.size());
    }
    store->run_jobs(writer->begin_unpacking());
    ASSERT_TRUE(store->expose_object(writer->finish_object(), StagingOrigin::kThisProcess));
    EXPECT_TRUE(pack_directory(store->format_location(descriptor.key)) == canonical_archive);
    EXPECT_TRUE(find_object(*store, descriptor) == archive);
    EXPECT_THAT(store->list_children(kStagingKey), testing::ElementsAre("x"));
    EXPECT_THAT(store->list_children("staging/x"), testing::SizeIs(1));  // The marker of the exposure.
    store->discard_staging("x");
  }
}

TEST_F(TarTest, ReadsAnyRangeOfADirectorysArchive) {
  write_source_file("a/empty", "");
  write_source_file("b", std::string(5000, 'b'));
  write_source_file(std::string(200, 'c'), std::string(512, 'c'));
  const Bytes archive = pack_directory(source);
  const TarRangeReader reader(file_system, source);
  for (std::size_t offset = 0; offset < archive.size(); offset += 101) {
    Bytes bytes(1500, 1);
    bytes.resize(reader.read_at(offset, bytes));
    EXPECT_EQ(as_text(bytes), as_text(archive).substr(offset, 1500));
  }
}

TEST_F(TarTest, KeepsTheExecutableBitButNoSpecialBit) {
  using std::filesystem::perms;
  const auto get_mode = [this](const char* name) {
    return std::filesystem::status(destination / name).permissions() & (perms::owner_all | perms::set_uid);
  };
  write_source_file("script", "#!/bin/sh");
  write_source_file("data", "text");
  std::filesystem::permissions(source / "script", perms::owner_all | perms::set_uid);
  const Bytes bytes = pack_directory(source);
  unpack_bytes(bytes);
  EXPECT_EQ(get_mode("script"), perms::owner_all);
  EXPECT_EQ(get_mode("data"), perms::owner_read | perms::owner_write);
  EXPECT_EQ(pack_directory(destination), bytes);
}

TEST_F(TarTest, RoundTripsEveryKindOfNameAndSize) {
  const Path long_path = Path(std::string(255, 'd')) / std::string(255, 'f');
  const Bytes large_content = SeededRandom(1).draw_bytes(5 * kBulkChunkBytes + 513);
  const std::map<Path, std::string_view> files = {{".hidden", "dotfile"},
                                                  {"a/b/empty", ""},
                                                  {long_path, "long"},
                                                  {"größe 1", "UTF-8"},
                                                  {"\xff\xfe", "not UTF-8"},
                                                  {"large", as_text(large_content)},
                                                  {"block", as_text(large_content).substr(0, 512)}};
  for (const auto& [path, content] : files) write_source_file(path, content);
  std::filesystem::create_directories(source / "empty/nested");

  const Bytes archive = pack_directory(source);
  unpack_bytes(archive);
  for (const auto& [path, content] : files) {
    EXPECT_TRUE(as_text(read_whole_file(file_system, destination / path)) == content) << path;
  }
  EXPECT_TRUE(std::filesystem::is_directory(destination / "empty/nested"));
  EXPECT_TRUE(pack_directory(destination) == archive);
}

TEST_F(TarTest, RoundTripsAnEmptyDirectory) {
  std::filesystem::create_directory(source);
  unpack_bytes(pack_directory(source));
  EXPECT_TRUE(std::filesystem::is_empty(destination));
}

// Published directories are verified by packing them again, so these bytes must never change.
TEST_F(TarTest, KeepsTheCanonicalFormatStable) {
  write_source_file(Path("a") / std::string(120, 'b'), "content");
  EXPECT_EQ(compute_crc32c(pack_directory(source)), 426748242U);
}

TEST_F(TarTest, FollowsSymbolicLinks) {
  write_source_file("blobs/1", "weights");
  std::filesystem::create_symlink("blobs/1", source / "model");
  unpack_bytes(pack_directory(source));
  EXPECT_FALSE(std::filesystem::is_symlink(destination / "model"));
  EXPECT_EQ(as_text(read_whole_file(file_system, destination / "model")), "weights");
}

TEST_F(TarTest, RefusesEntriesThatHaveNoContent) {
  const auto pack_source = [&] { pack_directory(source); };
  std::filesystem::create_directory(source);
  std::filesystem::create_symlink(".", source / "c");
  EXPECT_THAT(pack_source, throws_error(ErrorCode::kIo, "symbolic links"));
  std::filesystem::create_symlink("missing", source / "b");
  EXPECT_THAT(pack_source, throws_error(ErrorCode::kInvalidArgument, "b is a dangling symbolic link"));
  ASSERT_EQ(mkfifo((source / "a").c_str(), 0600), 0);
  EXPECT_THAT(pack_source, throws_error(ErrorCode::kInvalidArgument, "a is neither"));
}

TEST_F(TarTest, DetectsASourceThatChangesWhileItIsRead) {
  const Path path = source / "file";
  const std::vector<std::function<void()>> changes = {
      [&] { write_source_file("file", "longer content"); }, [&] { write_source_file("file", "c"); },
      [&] { std::filesystem::remove(path); }, [&] { write_source_file("new file", ""); },
      [&] { std::filesystem::last_write_time(path, std::filesystem::last_write_time(path) + 1s); }};
  for (const auto& apply_change : changes) {
    file_system.remove_path(source);
    write_source_file("file", "content");
    const TarPacker packer(file_system, source);
    apply_change();
    Bytes bytes;
    EXPECT_THAT([&] { packer.write_archive(append_to(bytes)); },
                throws_error(ErrorCode::kInvalidArgument, "file changed while it was read"));
    EXPECT_LT(bytes.size(), packer.compute_size_bytes());
    bytes.clear();
    EXPECT_THAT([&] { read_source(packer, bytes); },
                throws_error(ErrorCode::kInvalidArgument, "file changed while it was read"));
    EXPECT_LT(bytes.size(), packer.compute_size_bytes());
  }
}

TEST_F(TarTest, UnpacksArchivesOfOtherPrograms) {
  unpack_bytes(make_pax_archive({{"./", AE_IFDIR}, {"./z/y/file"}, {"./z", AE_IFDIR}, {"a"}}));
  EXPECT_TRUE(std::filesystem::is_regular_file(destination / "z/y/file"));
  EXPECT_THAT(file_system.list_directory(destination), testing::ElementsAre("a", "z"));
}

TEST_F(TarTest, WritesNothingOutsideTheDestination) {
  const std::map<std::string, std::vector<ForeignEntry>> archives = {
      {"'..' component", {{"a/../../outside"}}},
      {"absolute path", {{directory.get_path() / "outside"}}},
      {"neither a regular file", {{"link", AE_IFLNK}, {"link/outside"}}},
      {"duplicate", {{"a"}, {"a"}}},
      {"both a file and a directory", {{"a"}, {"a/b"}}},
      {"too long", {{std::string(256, 'a')}}}};
  for (const auto& [expected_message, entries] : archives) {
    const Bytes archive = make_pax_archive(entries);
    EXPECT_THAT([&] { unpack_bytes(archive); }, throws_error(ErrorCode::kInvalidArgument, expected_message));
    EXPECT_THAT(file_system.list_directory(directory.get_path()), testing::ElementsAre("input.tar"));
  }
}

TEST_F(TarTest, RefusesATruncatedArchive) {
  write_source_file("file", std::string(600, 'x'));
  const Bytes archive = pack_directory(source);
  for (const std::size_t size : {100, 550, 700}) {
    EXPECT_THAT([&] { unpack_bytes(ByteView(archive).first(size)); },
                throws_error(ErrorCode::kInvalidArgument, "tar"));
  }
}

}  // namespace
}  // namespace obt
