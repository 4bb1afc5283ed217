#include "archive/status/catalog_file.h"

#include <SQLiteCpp/SQLiteCpp.h>
#include <endian.h>
#include <spdlog/spdlog.h>
#include <sqlite3.h>

#include <cstring>
#include <fstream>
#include <mutex>

#include "base/core/block_io.h"
#include "base/platform/failed_read.h"

namespace obt {
namespace {

constexpr const char* kVfsName = "obt-page-checksums";
constexpr const char* kExclusiveVfsName = "obt-page-checksums-exclusive";
constexpr const char* kExclusiveBaseVfsName = "unix-excl";  // It keeps the WAL index on the heap.
constexpr int kPageBytes = 4096;
constexpr int kChecksumBytes = sizeof(std::uint32_t);
// In the header of an SQLite file.
constexpr std::size_t kPageSizeOffset = 16;
constexpr std::size_t kReservedSizeOffset = 20;

using Page = std::array<std::uint8_t, kPageBytes>;

// The offset is included, so that a page at the wrong position does not pass.
Page copy_with_checksum(const void* bytes, std::uint64_t offset) {
  Page page{};
  std::memcpy(page.data(), bytes, page.size());
  const std::uint32_t checksum = htole32(compute_crc32c(ByteView(page).first(kPageBytes - kChecksumBytes),
                                                        static_cast<std::uint32_t>(offset / kPageBytes)));
  std::memcpy(&page[kPageBytes - kChecksumBytes], &checksum, kChecksumBytes);
  return page;
}

// It follows the default VFS's own state in an sqlite3_file, whose pMethods points to it.
struct ChecksumMethods {
  sqlite3_io_methods methods;
  const sqlite3_io_methods* base_methods;
  const char* path;  // SQLite keeps it until the file is closed.
};

const sqlite3_io_methods& get_base_methods(const sqlite3_file* file) {
  return *reinterpret_cast<const ChecksumMethods*>(file->pMethods)->base_methods;
}

// The default VFS takes each EIO for corruption. This returns SQLITE_CORRUPT only for a bad sector.
int read_bytes(sqlite3_file* file, void* bytes, int size, sqlite3_int64 offset) {
  const sqlite3_io_methods& methods = get_base_methods(file);
  const int result = methods.xRead(file, bytes, size, offset);
  if (result == SQLITE_OK || result == SQLITE_IOERR_SHORT_READ) return result;
  sqlite3_int64 file_bytes = 0;
  if (result != SQLITE_IOERR_CORRUPTFS || methods.xFileSize(file, &file_bytes) != SQLITE_OK)
    return SQLITE_IOERR;
  const auto read_block = [&](std::uint64_t block_offset, MutableByteView block) -> ssize_t {
    const auto count = static_cast<int>(std::min<std::uint64_t>(block.size(), file_bytes - block_offset));
    if (methods.xRead(file, block.data(), count, block_offset) == SQLITE_OK) return count;
    errno = EIO;
    return -1;
  };
  try {
    const MutableByteView view(static_cast<std::uint8_t*>(bytes), size);
    const FailedFile failed_file{reinterpret_cast<const ChecksumMethods*>(file->pMethods)->path,
                                 static_cast<std::uint64_t>(file_bytes), read_block};
    const MutableByteView remainder = view.subspan(repeat_failed_read(failed_file, offset, view));
    std::ranges::fill(remainder, 0);
    return remainder.empty() ? SQLITE_OK : SQLITE_IOERR_SHORT_READ;
  } catch (const UnreadableDataError&) {
    return SQLITE_CORRUPT;
  } catch (const std::exception&) {
    return SQLITE_IOERR;
  }
}

// SQLite also reads parts of the first page, before it reads all of it.
int read_page(sqlite3_file* file, void* bytes, int size, sqlite3_int64 offset) {
  const int result = read_bytes(file, bytes, size, offset);
  if (result != SQLITE_OK || size != kPageBytes) return result;
  return std::memcmp(copy_with_checksum(bytes, offset).data(), bytes, size) == 0 ? SQLITE_OK : SQLITE_CORRUPT;
}

int write_page(sqlite3_file* file, const void* bytes, int size, sqlite3_int64 offset) {
  if (size != kPageBytes) return get_base_methods(file).xWrite(file, bytes, size, offset);
  return get_base_methods(file).xWrite(file, copy_with_checksum(bytes, offset).data(), size, offset);
}

// The write-ahead log has checksums of its own.
int open_file(sqlite3_vfs* vfs, const char* name, sqlite3_file* file, int flags, int* result_flags) {
  sqlite3_vfs* base_vfs =
      sqlite3_vfs_find(std::string_view(vfs->zName) == kExclusiveVfsName ? kExclusiveBaseVfsName : nullptr);
  const int result = base_vfs->xOpen(base_vfs, name, file, flags, result_flags);
  if (result != SQLITE_OK || (flags & (SQLITE_OPEN_MAIN_DB | SQLITE_OPEN_WAL)) == 0) return result;
  auto* state = new (reinterpret_cast<char*>(file) + vfs->szOsFile - sizeof(ChecksumMethods))
      ChecksumMethods{*file->pMethods, file->pMethods, name};
  const bool is_log = (flags & SQLITE_OPEN_WAL) != 0;
  state->methods.xRead = is_log ? read_bytes : read_page;
  if (!is_log) state->methods.xWrite = write_page;
  file->pMethods = &state->methods;
  return SQLITE_OK;
}

void register_checksum_vfs(sqlite3_vfs& vfs, const char* name) {
  vfs = *sqlite3_vfs_find("unix");
  vfs.zName = name;
  vfs.szOsFile += sizeof(ChecksumMethods);
  vfs.xOpen = open_file;
  sqlite3_vfs_register(&vfs, /*makeDflt=*/0);
}

// False for a file that is absent or empty.
bool lacks_checksums(const Path& path) {
  std::array<char, kReservedSizeOffset + 1> header{};
  return std::ifstream(path, std::ios::binary).read(header.data(), header.size()) &&
         (header[kPageSizeOffset] != kPageBytes >> 8 || header[kPageSizeOffset + 1] != 0 ||
          header[kReservedSizeOffset] != kChecksumBytes);
}

// Throws std::system_error.
void write_checksums(const Path& path) {
  std::fstream file;
  file.exceptions(std::ios::failbit | std::ios::badbit);
  file.open(path, std::ios::in | std::ios::out | std::ios::binary);
  Page page{};
  for (std::uint64_t offset = 0, size = std::filesystem::file_size(path); offset < size;
       offset += kPageBytes) {
    file.seekg(offset).read(reinterpret_cast<char*>(page.data()), kPageBytes);
    page = copy_with_checksum(page.data(), offset);
    file.seekp(offset).write(reinterpret_cast<const char*>(page.data()), kPageBytes);
  }
  file.close();
}

// Returns false if the file is intact, but the copy cannot be written.
bool try_convert_file(const Path& path, const Path& copy_path, const char* base_vfs_name) {
  std::optional<SQLite::Database> database(std::in_place, path.c_str(), SQLite::OPEN_READWRITE, 0,
                                           base_vfs_name);
  if (const std::string result = database->execAndGet("PRAGMA integrity_check(1)"); result != "ok")
    throw Error(ErrorCode::kMalformedData, "catalog {}: {}", path.string(), result);
  try {
    std::ofstream(copy_path, std::ios::trunc).close();
    std::filesystem::permissions(copy_path, std::filesystem::status(path).permissions());
    reserve_page_checksums(*database);
    {
      SQLite::Statement statement(*database, "VACUUM INTO ?");
      statement.bind(1, copy_path.string());
      statement.exec();
    }
    database.reset();
    write_checksums(copy_path);
    // This change makes SQLite sync the file.
    SQLite::Database(copy_path.string(), SQLite::OPEN_READWRITE, 0, kVfsName)
        .exec("PRAGMA journal_mode = WAL");
    std::filesystem::rename(copy_path, path);
    return true;
  } catch (const std::runtime_error& error) {
    spdlog::warn("event=catalog_not_converted path={} cause={}", path.string(), error.what());
    std::error_code ignored_error;
    std::filesystem::remove(copy_path, ignored_error);
    return false;
  }
}

}  // namespace

const char* prepare_catalog_file(const Path& path, WalIndexStorage index_storage) {
  static std::once_flag registration_flag;
  static sqlite3_vfs default_vfs;
  static sqlite3_vfs exclusive_vfs;
  std::call_once(registration_flag, [] {
    register_checksum_vfs(default_vfs, kVfsName);
    register_checksum_vfs(exclusive_vfs, kExclusiveVfsName);
  });
  const bool is_exclusive = index_storage == WalIndexStorage::kMemory;
  const char* base_vfs_name = is_exclusive ? kExclusiveBaseVfsName : nullptr;
  if (lacks_checksums(path) && !try_convert_file(path, path.string() + ".new", base_vfs_name))
    return base_vfs_name;
  return is_exclusive ? kExclusiveVfsName : kVfsName;
}

void reserve_page_checksums(SQLite::Database& database) {
  database.exec(fmt::format("PRAGMA page_size = {}", kPageBytes));
  int size_bytes = kChecksumBytes;
  sqlite3_file_control(database.getHandle(), "main", SQLITE_FCNTL_RESERVE_BYTES, &size_bytes);
}

}  // namespace obt
