// SQLite does not detect a flipped bit in a value or an index. So each page of a catalog ends with a CRC32C,
// which a VFS writes and checks. A mismatch is SQLITE_CORRUPT.
#pragma once

#include "core/file_system.h"

namespace SQLite {
class Database;
}

namespace obt {

// Returns the name of the VFS that opens `path`. No connection to that file may exist. It converts a file of
// release 0.3.0; while the disk has no space for that, the result is null, which is SQLite's default VFS.
// Throws kMalformedData or SQLite::Exception if such a file is damaged.
const char* prepare_catalog_file(const Path& path);

// Call it before the first write to a new database.
void reserve_page_checksums(SQLite::Database& database);

}  // namespace obt
