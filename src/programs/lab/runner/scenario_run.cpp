#include "programs/lab/runner/scenario_run.h"

#include "base/core/parallel_jobs.h"
#include "format/manifest/hash_chain.h"
#include "programs/lab/content_generator.h"
#include "programs/lab/runner/node_status.h"
#include "roles/node/trace_file.h"

namespace obt {
namespace {

void hash_sources(const Scenario& scenario, const InterruptMonitor& interrupts,
                  std::vector<ObservedTransfer>& transfers) {
  run_parallel_jobs(transfers.size(), [&](std::size_t index) {
    Sha256Hasher hasher;
    ContentGenerator(scenario, index).stream_bytes([&](ByteView bytes) {
      interrupts.throw_if_interrupted();
      hasher.append_bytes(bytes);
    });
    transfers[index].source_sha256 = hasher.get_digest();
  });
}

}  // namespace

ScenarioRun::ScenarioRun(const Scenario& scenario, const RunDirectory& directory,
                         const InterruptMonitor& interrupts, EventHandler handle_event)
    : scenario_(scenario),
      interrupts_(interrupts),
      handle_event_(std::move(handle_event)),
      cluster_(scenario, directory, interrupts),
      clock_(cluster_.get_origin()),
      watcher_(get_config(), clock_),
      workload_(scenario, get_config(), clock_) {
  if (scenario.archive) {
    bucket_watcher_.emplace(get_config(), clock_);
    start_task([this] { bucket_watcher_->poll_bucket(); });
  }
  start_task([this] { watcher_.watch_directories(); });
  start_fault_injectors();
  for (std::function<void()>& task : workload_.create_tasks()) start_task(std::move(task));
}

RunProgress ScenarioRun::get_progress() const {
  const Duration time = get_time();
  RunProgress progress;
  for (const ScenarioContact& row : scenario_.contacts)
    progress.open_contact_count += row.start <= time && time < row.end;
  for (const ObservedTransfer& row : workload_.get_transfers())
    progress.submitted_count += row.reply.has_value();
  std::set<std::size_t> rows = get_visible_rows();
  progress.visible_count = rows.size();
  for (const std::size_t index : rows) progress.visible_bytes += scenario_.transfers[index].size_bytes;
  rows.merge(workload_.get_withdrawn_rows());
  progress.is_complete = rows.size() == scenario_.transfers.size();
  return progress;
}

void ScenarioRun::check_processes() {
  if (clock_.is_stopped()) join_tasks();
  for (const NodeConfig& node : get_config().nodes) {
    const std::optional<std::string> message = cluster_.get_process(node.id).take_unexpected_exit();
    if (!message) continue;
    handle_event_(get_time(), *message);
    unexpected_crashes_.push_back({FaultType::kCrash, node.id, get_time()});
    crash_violations_.push_back({.promise = Promise::kLiveness, .time = get_time(), .message = *message});
  }
}

bool ScenarioRun::is_finished() const {
  const Duration overtime = get_time() - scenario_.duration;
  return overtime >= scenario_.drain || (overtime >= 0s && get_progress().is_complete);
}

RunResult ScenarioRun::finish_run() {
  Observation observation{
      .origin = clock_.get_origin().wall_time, .end_time = get_time(), .maximum_sync_delay = 1s};
  join_tasks();
  collect_node_statuses(cluster_, observation);
  check_processes();
  observation.resource_usage = cluster_.kill_processes();
  RunResult result{.emulator = cluster_.stop_network()};
  observation.space_channels = result.emulator.channels;
  observation.emulator_overrun_count = result.emulator.overrun_count;

  observation.transfers = workload_.get_transfers();
  auto hashing =
      std::async(std::launch::async, [&] { hash_sources(scenario_, interrupts_, observation.transfers); });
  watcher_.collect_files(observation);
  if (bucket_watcher_) bucket_watcher_->collect_files(observation);
  collect_traces(observation);
  observation.faults = unexpected_crashes_;
  for (const auto& [node, injector] : fault_injectors_) {
    std::ranges::copy(injector.get_faults(), std::back_inserter(observation.faults));
  }
  hashing.get();

  result.report = evaluate_run(scenario_, observation);
  result.report.violations.insert(result.report.violations.begin(), crash_violations_.begin(),
                                  crash_violations_.end());
  return result;
}

void ScenarioRun::start_task(std::function<void()> task) {
  const auto stop_on_failure = [this](const std::function<void()>& action) {
    try {
      action();
    } catch (...) {
      clock_.stop_run();
      throw;
    }
  };
  stop_on_failure(
      [&] { tasks_.push_back(std::async(std::launch::async, stop_on_failure, std::move(task))); });
}

void ScenarioRun::start_fault_injectors() {
  const FaultEnvironment environment{scenario_,
                                     cluster_,
                                     clock_,
                                     watcher_,
                                     [this] { return list_visible_ids(); },
                                     [this](const std::string& text) { handle_event_(get_time(), text); }};
  for (const ScenarioEvent& event : scenario_.events)
    fault_injectors_.try_emplace(event.target, environment, event.target);
  for (auto& entry : fault_injectors_) start_task([&entry] { entry.second.run_steps(); });
}

void ScenarioRun::join_tasks() {
  clock_.stop_run();
  for (std::future<void>& task : std::exchange(tasks_, {})) task.get();
}

std::set<std::size_t> ScenarioRun::get_visible_rows() const {
  std::set<std::size_t> rows = watcher_.get_visible_rows();
  if (bucket_watcher_) rows.merge(bucket_watcher_->get_visible_rows());
  rows.erase(rows.lower_bound(scenario_.transfers.size()), rows.end());  // Files that a user pushed by hand.
  return rows;
}

std::set<TransferId> ScenarioRun::list_visible_ids() const {
  const std::vector<ObservedTransfer> transfers = workload_.get_transfers();
  std::set<TransferId> ids;
  for (const std::size_t index : get_visible_rows()) {
    if (transfers[index].reply) ids.insert(transfers[index].reply->id);
  }
  return ids;
}

void ScenarioRun::collect_traces(Observation& observation) {
  const Duration origin = clock_.get_origin().monotonic_time.time_since_epoch();
  for (const NodeConfig& node : get_config().nodes) {
    for (TraceRecord& record :
         TraceFileReader(cluster_.get_process(node.id).get_trace_path()).read_new_records()) {
      observation.trace.push_back({record.monotonic_time - origin, node.id, std::move(record.event)});
    }
  }
}

}  // namespace obt
