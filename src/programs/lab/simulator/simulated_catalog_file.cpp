#include "programs/lab/simulator/simulated_catalog_file.h"

#include <SQLiteCpp/Backup.h>
#include <fmt/core.h>

namespace obt {
namespace {

std::uint64_t created_file_count = 0;

}  // namespace

SimulatedCatalogFile::SimulatedCatalogFile()
    : path_(fmt::format("file:/catalog-{}?vfs=memdb", ++created_file_count)),
      connection_(std::make_shared<SQLite::Database>(
          path_.c_str(), SQLite::OPEN_READWRITE | SQLite::OPEN_CREATE | SQLite::OPEN_URI)) {}

SimulatedCatalogFile SimulatedCatalogFile::take_snapshot() const {
  SimulatedCatalogFile snapshot;
  SQLite::Backup(*snapshot.connection_, *connection_).executeStep();
  return snapshot;
}

}  // namespace obt
