#include "programs/lab/runner/lab_cluster.h"

#include "api/client.h"
#include "archive/publication/archive.h"
#include "archive/recovery/archive_identity.h"
#include "base/core/parallel_jobs.h"
#include "base/platform/posix_file_system.h"
#include "base/platform/system_random.h"
#include "base/security/key_generation.h"
#include "format/plan/plan_file.h"
#include "programs/lab/content_generator.h"
#include "programs/lab/output_file.h"
#include "programs/lab/scenario_cluster.h"

namespace obt {
namespace {

constexpr Duration kReadinessTimeout = 60s;  // Beyond the start-up allowance.
constexpr Duration kReadinessPollInterval = 10ms;

void put_shards(const Scenario& scenario, const ClusterConfig& config, const InterruptMonitor& interrupts) {
  PosixFileSystem file_system;
  SystemRandom random;
  const std::unique_ptr<Archive> archive = open_archive(config.archive, "lab", file_system, random);
  run_parallel_jobs(scenario.transfers.size(), [&](std::size_t index) {
    if (scenario.transfers[index].direction != Direction::kPull) return;
    const auto read_content =
        [&, source = ContentGenerator(scenario, index).create_source()](MutableByteView buffer) {
          interrupts.throw_if_interrupted();
          return source(buffer);
        };
    archive->put_shard({.object = format_transfer_name(index), .source = read_content});
  });
}

Duration estimate_startup_time(std::int64_t node_count) {
  return 1s + node_count * (5ms + Duration(60ms) / count_usable_cores());
}

}  // namespace

LabCluster::LabCluster(const Scenario& scenario, const RunDirectory& directory,
                       const InterruptMonitor& interrupts)
    : directory_(directory),
      config_(create_cluster_config(scenario, directory.get_path())),
      network_(scenario, config_) {
  PosixFileSystem file_system;
  SystemRandom random;
  config_.archive.id = format_archive(config_.archive, file_system, random);
  write_output_file(directory.get_path() / "cluster.toml", format_cluster_config(config_));
  generate_missing_keys(config_);
  put_shards(scenario, config_, interrupts);
  for (const NodeConfig& node : config_.nodes)
    processes_.emplace_back(directory, node.name, scenario.get_node(node.id).sync_delay);

  // The plan has absolute times, so time 0 is chosen before the nodes start. If they are late, they start
  // again.
  Duration allowance = estimate_startup_time(std::ssize(config_.nodes));
  while (!start_processes(scenario, allowance, interrupts)) {
    allowance = 2 * (allowance + (std::chrono::steady_clock::now() - origin_.monotonic_time));
    kill_processes();
    for (const NodeConfig& node : config_.nodes) std::filesystem::remove_all(node.data_directory);
  }
  network_.set_origin(origin_.monotonic_time);
}

std::map<NodeId, ResourceUsage> LabCluster::kill_processes() {
  for (NodeProcess& process : processes_) process.request_kill();
  std::map<NodeId, ResourceUsage> usage;
  for (const NodeConfig& node : config_.nodes) {
    get_process(node.id).kill_process();
    usage[node.id] = get_process(node.id).take_usage();
  }
  return usage;
}

bool LabCluster::start_processes(const Scenario& scenario, Duration allowance,
                                 const InterruptMonitor& interrupts) {
  const WallTime wall_time = std::chrono::system_clock::now();
  origin_.wall_time = std::chrono::ceil<std::chrono::milliseconds>(wall_time + allowance);
  origin_.monotonic_time = std::chrono::steady_clock::now() + (origin_.wall_time - wall_time);
  write_output_file(config_.plan, format_plan_rows(to_plan_rows(
                                      create_plan_contacts(scenario.plan, origin_.wall_time), config_)));
  if (config_.has_crosslinks()) {
    write_output_file(config_.crosslink_plan,
                      format_crosslinks(create_crosslink_plan(scenario, origin_.wall_time), config_));
  }
  run_parallel_jobs(processes_.size(), [&](std::size_t index) { processes_[index].start_process(); });
  run_parallel_jobs(processes_.size(),
                    [&](std::size_t index) { wait_until_ready(config_.nodes[index], interrupts); });
  return std::chrono::steady_clock::now() < origin_.monotonic_time;
}

void LabCluster::wait_until_ready(const NodeConfig& node, const InterruptMonitor& interrupts) {
  for (ApiClient client(config_, node); !client.is_healthy();) {
    interrupts.throw_if_interrupted(kReadinessPollInterval);
    if (const auto message = get_process(node.id).take_unexpected_exit()) {
      throw Error(ErrorCode::kUnavailable, "{}", *message);
    }
    if (std::chrono::steady_clock::now() > origin_.monotonic_time + kReadinessTimeout) {
      throw Error(ErrorCode::kUnavailable, "node {} is not ready after {} s: see {}", node.name,
                  kReadinessTimeout / 1s, directory_.get_log_path(node.name).string());
    }
  }
}

}  // namespace obt
