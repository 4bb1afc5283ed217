// Usage: catalog_benchmark FILE_COUNT DATA_DIRECTORY
// Fills a gateway's catalog with visible files. catalog_queries.py runs it, and then measures that gateway.
#include <cmath>

#include "archive/status/catalog.h"
#include "archive/status/status_text.h"
#include "base/core/split_mix.h"
#include "base/platform/posix_file_system.h"
#include "base/platform/process_settings.h"
#include "base/platform/system_event_loop.h"

namespace obt {
namespace {

constexpr int kNodeCount = 48;
constexpr int kStreamCount = 100;
constexpr std::size_t kRowsPerChange = 50'000;

// A few nodes and streams get most of the files.
class FileGenerator {
 public:
  TransferStatus create_status(const ClusterConfig& cluster) {
    const int node = draw_skewed_number(kNodeCount);
    const int stream = draw_skewed_number(kStreamCount);
    const std::uint64_t sequence = ++last_sequences_[{node, stream}];
    TransferStatus status{.id = {++file_count_, random_.draw_integer()},
                          .orbital_node = static_cast<NodeId>(node),
                          .stream = fmt::format("stream-{}", stream),
                          .name = fmt::format("step-{}.safetensors", sequence),
                          .content = Content{.size_bytes = random_.draw_integer() % kGibibyte},
                          .state = TransferState::kVisible,
                          .sequence = sequence};
    status.content->sha256.fill(1);
    status.content->payload_sha256.fill(1);
    status.final_time = get_creation_time(status.id);
    status.node_name = fmt::format("sat-{:02}", node);
    status.path = format_visible_path(cluster, status);
    return status;
  }

 private:
  int draw_skewed_number(int maximum) {
    return static_cast<int>(std::pow(maximum + 1, random_.draw_fraction()));
  }

  SplitMix64 random_{1};
  std::uint64_t file_count_ = 0;
  std::map<std::pair<int, int>, std::uint64_t> last_sequences_;
};

void fill_catalog(std::uint64_t file_count, const Path& directory) {
  const ClusterConfig cluster{.archive = {"/srv/archive"}};
  PosixFileSystem file_system;
  SystemEventLoop loop;
  ProblemRegistry problems;
  const auto store = open_custody_store({.directory = directory}, file_system, loop);
  const CatalogOptions options{directory / "catalog.sqlite"};
  Catalog catalog(*store, cluster, loop, problems, options);
  FileGenerator generator;
  while (file_count > options.recent_count) {
    CatalogChange change;
    for (; file_count > options.recent_count && change.rows.size() < kRowsPerChange; --file_count)
      change.rows.push_back({generator.create_status(cluster)});
    catalog.apply_change(change);
  }
  for (; file_count > 0; --file_count) catalog.set_status(generator.create_status(cluster));
  store->request_commit([&] { store->request_commit([&] { loop.request_stop(); }); });
  loop.run_until_stopped();
  catalog.apply_change({});
}

}  // namespace
}  // namespace obt

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  obt::apply_process_settings();
  obt::fill_catalog(std::stoull(arguments[1]), arguments[2]);
}
