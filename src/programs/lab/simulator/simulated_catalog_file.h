// A node's catalog database. SQLite cannot use a simulated disk, so it is kept in memory, beyond each
// process.
#pragma once

#include <memory>

#include "base/core/file_system.h"

namespace SQLite {
class Database;
}  // namespace SQLite

namespace obt {

class SimulatedCatalogFile {
 public:
  SimulatedCatalogFile();  // Empty.

  const Path& get_path() const { return path_; }  // For CatalogOptions::database_path.
  SimulatedCatalogFile take_snapshot() const;

 private:
  Path path_;
  std::shared_ptr<SQLite::Database> connection_;  // The database exists as long as it has a connection.
};

}  // namespace obt
