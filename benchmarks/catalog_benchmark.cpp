// Usage: catalog_benchmark
// Fills a catalog's history with visible files, then measures the two steps of a restart that depend on it.
#include <malloc.h>

#include "core/temporary_directory.h"
#include "platform/posix_file_system.h"
#include "platform/process_settings.h"
#include "platform/system_event_loop.h"
#include "status/catalog.h"
#include "status/status_text.h"

namespace obt {
namespace {

constexpr NodeId kOrbitalNode = 1;

void fill_catalog(const Path& directory, const ClusterConfig& cluster) {
  PosixFileSystem file_system;
  SystemEventLoop loop;
  const auto store = open_custody_store({.directory = directory}, file_system, loop);
  Catalog catalog(*store, cluster);
  for (std::uint64_t sequence = 1; sequence <= Catalog::kDefaultHistoryLimit; ++sequence) {
    TransferStatus status{.id = {sequence, 0},
                          .orbital_node = kOrbitalNode,
                          .stream = "checkpoints",
                          .name = "model.safetensors",
                          .content = Content{},
                          .state = TransferState::kVisible,
                          .final_time = loop.get_wall_time(),
                          .sequence = sequence};
    status.path = format_visible_path(cluster, status);
    catalog.set_status(std::move(status));
  }
  store->request_commit([&] { loop.request_stop(); });
  loop.run_until_stopped();
}

void measure_restart(const Path& directory, const ClusterConfig& cluster) {
  PosixFileSystem file_system;
  SystemEventLoop loop;
  const MonotonicTime start_time = loop.get_time();
  const auto store = open_custody_store({.directory = directory}, file_system, loop);
  const MonotonicTime open_time = loop.get_time();
  const Catalog catalog(*store, cluster);
  fmt::print("{} statuses: store {:.3f} s, catalog {:.3f} s\n", catalog.get_counts().last_cursor,
             to_seconds(open_time - start_time), to_seconds(loop.get_time() - open_time));
}

}  // namespace
}  // namespace obt

int main() {
  obt::apply_process_settings();
  const obt::TemporaryDirectory directory;
  const obt::ClusterConfig cluster{.archive = {"/srv/archive"}, .nodes = {{"sat-01", obt::kOrbitalNode}}};
  obt::fill_catalog(directory.get_path(), cluster);
  malloc_trim(0);  // A new process also faults in its heap.
  obt::measure_restart(directory.get_path(), cluster);
}
