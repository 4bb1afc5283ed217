// Usage: log_benchmark DIRECTORY BATCH_COUNT STORE [ENDPOINT]
// Writes one orbital node's publication log to the empty STORE, with one file in each batch. Then times how
// long two new gateways, with their data below DIRECTORY, take to catch up. The first finds no snapshot and
// writes them.
#include "archive/object_store/record_format.h"
#include "archive/publication/publication_log.h"
#include "archive/publication/publisher_process.h"
#include "base/core/temporary_directory.h"
#include "base/platform/posix_file_system.h"

namespace obt {
namespace {

void write_log(ObjectStore& store, std::uint64_t batch_count) {
  std::vector<BlockingJob> jobs;
  jobs.reserve(batch_count);
  for (std::uint64_t index = 0; index < batch_count; ++index) {
    jobs.emplace_back([&store, index] {
      const Decision decision{.manifest = make_transfer(index + 1, index).manifest, .sequence = index + 1};
      store.create_record(fmt::format("records/sat/{:012}.commit", index),
                          encode_record(CommitRecord{{decision}}));
    });
  }
  store.run_jobs(jobs);
}

void measure_catch_up(const ClusterConfig& cluster, NodeId gateway_id, FileSystem& file_system,
                      SeededRandom& random) {
  VirtualScheduler scheduler;
  const auto start_time = std::chrono::steady_clock::now();
  const PublisherProcess gateway(scheduler, cluster, gateway_id, file_system, random);
  OBT_CHECK(scheduler.run_until([&] { return gateway.publisher->has_read_logs(); }, 24h));
  fmt::print("{} gateway: {:.3f} s, {} outcomes\n", cluster.get_node(gateway_id).name,
             to_seconds(std::chrono::steady_clock::now() - start_time), gateway.outcomes.size());
}

}  // namespace
}  // namespace obt

int main(int argument_count, char** argument_values) {
  const std::vector<std::string> arguments(argument_values + 1, argument_values + argument_count);
  if (arguments.size() != 3 && arguments.size() != 4) {
    fmt::print(stderr, "usage: log_benchmark DIRECTORY BATCH_COUNT STORE [ENDPOINT]\n");
    return 2;
  }
  const obt::TemporaryDirectory directory(std::filesystem::absolute(arguments[0]));
  const obt::ClusterConfig cluster =
      obt::make_cluster(directory.get_path(), {arguments[2], arguments.size() == 4 ? arguments[3] : ""});
  obt::PosixFileSystem file_system;
  obt::SeededRandom random(1);
  obt::write_log(*obt::open_archive(cluster.archive, "writer", file_system, random)->get_object_store(),
                 std::stoull(arguments[1]));
  for (const obt::NodeId gateway : {obt::kFirstGateway, obt::kSecondGateway})
    obt::measure_catch_up(cluster, gateway, file_system, random);
}
