// A client may hold any cursor that the catalog has returned, so the catalog must not lose one with its
// power.
#include <gmock/gmock.h>
#include <sqlite3.h>

#include "archive/status/catalog_database.h"
#include "base/core/temporary_directory.h"

namespace obt {
namespace {

// While it exists, each sync of an SQLite file copies the file to the subdirectory `synced`.
class SyncRecorder {
 public:
  SyncRecorder() {
    recording_vfs_.zName = "recording";
    recording_vfs_.xOpen = open_file;
    sqlite3_vfs_register(&recording_vfs_, /*makeDflt=*/1);
  }
  ~SyncRecorder() {
    sqlite3_vfs_unregister(&recording_vfs_);
    sqlite3_vfs_register(sqlite3_vfs_find("unix"), /*makeDflt=*/1);
  }

 private:
  struct OpenFile {
    Path path;
    const sqlite3_io_methods* system_methods = nullptr;
    sqlite3_io_methods methods{};
  };

  static int open_file(sqlite3_vfs* /*vfs*/, const char* name, sqlite3_file* file, int flags,
                       int* result_flags) {
    sqlite3_vfs* system_vfs = sqlite3_vfs_find("unix");
    const int result = system_vfs->xOpen(system_vfs, name, file, flags, result_flags);
    if (result != SQLITE_OK || (flags & (SQLITE_OPEN_MAIN_DB | SQLITE_OPEN_WAL)) == 0) return result;
    OpenFile& entry = get_files()[file] = {name, file->pMethods, *file->pMethods};
    entry.methods.xSync = sync_file;
    file->pMethods = &entry.methods;
    return result;
  }

  static int sync_file(sqlite3_file* file, int flags) {
    const OpenFile& entry = get_files().at(file);
    std::filesystem::copy_file(entry.path, entry.path.parent_path() / "synced" / entry.path.filename(),
                               std::filesystem::copy_options::overwrite_existing);
    return entry.system_methods->xSync(file, flags);
  }

  static std::map<sqlite3_file*, OpenFile>& get_files() {
    static std::map<sqlite3_file*, OpenFile> files;
    return files;
  }

  sqlite3_vfs recording_vfs_ = *sqlite3_vfs_find("unix");
};

TEST(CatalogPowerLossTest, KeepsEveryCursorThatItHasReturned) {
  const TemporaryDirectory directory;
  std::filesystem::create_directory(directory.get_path() / "synced");
  std::vector<CatalogEvent> events;
  {
    const SyncRecorder recorder;
    CatalogDatabase database(directory.get_path() / "catalog.sqlite");
    for (const std::uint64_t number : {3, 1, 2})
      database.apply_change({.rows = {{{.id = {number, 0}, .state = TransferState::kVisible}}}});
    events = database.list_events(0, 10).value();
    // The power fails here, before closing the database syncs it.
    std::filesystem::copy(directory.get_path() / "synced", directory.get_path() / "restarted");
  }
  CatalogDatabase database(directory.get_path() / "restarted/catalog.sqlite");
  ASSERT_EQ(events.size(), 3);
  for (std::size_t index = 0; index < events.size(); ++index)
    EXPECT_THAT(database.list_events(events[index].cursor, 10),
                testing::Optional(testing::SizeIs(2 - index)));
}

}  // namespace
}  // namespace obt
