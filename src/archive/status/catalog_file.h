// SQLite does not detect a flipped bit in a value or an index. So each page of a catalog ends with a CRC32C,
// which a VFS writes and checks. A mismatch is SQLITE_CORRUPT.
#pragma once

#include "base/core/file_system.h"

namespace SQLite {
class Database;
}

namespace obt {

// Where SQLite keeps the index of the write-ahead log.
enum class WalIndexStorage {
  kFile,
  kMemory,  // It needs no disk space, but no other process can open the catalog.
};

// Returns the name of the VFS that opens `path`. No connection to that file may exist. It converts a file of
// release 0.3.0; while the disk has no space for that, that VFS has no checksums. Null is SQLite's default.
// Throws kMalformedData or SQLite::Exception if such a file is damaged.
const char* prepare_catalog_file(const Path& path, WalIndexStorage index_storage);

// Call it before the first write to a new database.
void reserve_page_checksums(SQLite::Database& database);

}  // namespace obt
