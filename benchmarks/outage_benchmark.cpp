// Simulates seven days of a 48 x 12 x 3 fleet whose archive nodes are all down from day 1 to day 6. It prints
// each role's memory and disk use twice a day.
//
// Usage: outage_benchmark [TIME_SCALE]. With the default of 1, a day has 86,400 virtual seconds.
// File sizes stay the same, so at 20 and above the uplinks cannot clear the pulls within the last day.
#include <malloc.h>
#include <sys/wait.h>
#include <unistd.h>

#include <list>

#include "archive/status/pass_history.h"
#include "custody/ledger/storage_budget.h"
#include "programs/lab/generator/scenario_generator.h"
#include "programs/lab/simulator/simulation.h"

namespace obt {
namespace {

// Links run at the lowest supported rates. Simulated disks are in memory, so files and storage shrink
// further: a checkpoint or a shard of 40 GB to 1 MB, and 2 TB of storage to 50 MB.
constexpr double kBandwidthScale = 0.01;
constexpr double kSizeScale = 1e6 / 40e9;

Scenario create_scenario(int time_scale) {
  const Duration day = Duration(24h) / time_scale;
  Scenario scenario = generate_scenario({.duration = 7 * day,
                                         .time_scale = static_cast<double>(time_scale),
                                         .bandwidth_scale = kBandwidthScale,
                                         .shard_bytes = 40e9,
                                         .submission_fraction = 0.97});
  const double size_factor = kSizeScale * time_scale / kBandwidthScale;
  for (ScenarioTransfer& transfer : scenario.transfers) transfer.size_bytes *= size_factor;
  for (NodeId id = 1; id <= scenario.nodes.size(); ++id) {
    ScenarioNode& node = scenario.nodes[id - 1];
    if (node.role == Role::kArchive) {
      scenario.events.push_back({day, EventAction::kKill, id, 5 * day});
    } else {
      *node.storage_bytes *= size_factor;
    }
  }
  return scenario;
}

std::size_t get_heap_bytes() {
  const struct mallinfo2 heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

std::uint64_t count_record_bytes(CustodyStore& store) {
  std::uint64_t size_bytes = 0;
  for (const RecordTable table :
       {RecordTable::kNode, RecordTable::kCustody, RecordTable::kStream, RecordTable::kPublisher}) {
    store.visit_records(table, [&](ByteView key, ByteView value) {
      if (!as_text(key).starts_with("pass/")) size_bytes += key.size() + value.size();
    });
  }
  return size_bytes;
}

// Stops the nodes of `role`: their memory is what that frees. The histories of final transfers and of passes,
// which are bounded by count, are left out of the heap and of the live journal records, but not of the disk.
void print_mean_usage_destructively(double day, Role role, const ClusterConfig& cluster,
                                    SimulatedNodes& all_nodes) {
  std::vector<SimulatedNode*> nodes;
  std::vector<PassHistory::Records> pass_lists;
  for (auto& [id, node] : all_nodes) {
    if (node.get_config().role != role) continue;
    nodes.push_back(&node);
    if (node.is_running()) pass_lists.push_back(node.get_engine().get_pass_history().get_records());
  }
  const std::size_t running_heap_bytes = get_heap_bytes();
  for (SimulatedNode* node : nodes) node->stop_process();
  const std::uint64_t heap_bytes = running_heap_bytes - get_heap_bytes();

  VirtualScheduler scheduler;
  SimulatedEventLoop loop(scheduler);
  std::vector<std::unique_ptr<CustodyStore>> stores;
  std::uint64_t disk_bytes = 0;
  std::uint64_t record_bytes = 0;
  for (SimulatedNode* node : nodes) {
    disk_bytes += node->get_disk().get_used_bytes();
    stores.push_back(
        open_custody_store({.directory = node->get_config().data_directory, .use_ingest_threads = false},
                           node->get_disk(), loop));
    record_bytes += count_record_bytes(*stores.back());
  }

  const std::size_t store_heap_bytes = get_heap_bytes();
  ProblemRegistry problems;
  std::list<Catalog> catalogs;
  std::uint64_t transfer_count = 0;
  for (const auto& store : stores)
    transfer_count += catalogs.emplace_back(*store, cluster, loop, problems).get_last_serial();
  const std::list<PassHistory::Records> pass_histories(pass_lists.begin(), pass_lists.end());
  std::uint64_t pass_count = 0;
  for (const PassHistory::Records& passes : pass_histories) pass_count += passes.size();
  const std::uint64_t history_bytes = get_heap_bytes() - store_heap_bytes;

  const std::uint64_t divisor = nodes.size() * kKibibyte;
  fmt::print(
      "day {:.1f} {}: heap {:6} KiB, disk {:6} KiB, records {:5} KiB; history of {:4} transfers and {:4} "
      "passes {:4} KiB\n",
      day, to_string(role), subtract_saturating(heap_bytes, history_bytes) / divisor, disk_bytes / divisor,
      record_bytes / divisor, transfer_count / nodes.size(), pass_count / nodes.size(),
      history_bytes / divisor);
  std::fflush(stdout);
}

void print_usage(const SimulationContext& context, SimulatedNodes& nodes) {
  const Duration day = context.scenario.duration / 7;
  if (context.get_time() % (day / 2) != day / 2 - 1s) return;
  const pid_t process_id = fork();
  OBT_CHECK(process_id >= 0);
  if (process_id == 0) {
    for (const Role role : {Role::kOrbital, Role::kStation, Role::kArchive})
      print_mean_usage_destructively(to_seconds(context.get_time()) / to_seconds(day), role, context.cluster,
                                     nodes);
    _exit(0);
  }
  waitpid(process_id, nullptr, 0);
}

}  // namespace
}  // namespace obt

int main(int argument_count, char** arguments) {
  const int time_scale = argument_count > 1 ? std::stoi(arguments[1]) : 1;
  const obt::SimulationCase simulation_case{.scenario = obt::create_scenario(time_scale),
                                            .deletes_pulled_files = true};
  const obt::Report report = obt::run_simulation(simulation_case, {.inspect_nodes = obt::print_usage});
  fmt::print("{}", obt::format_report_summary(simulation_case.scenario, report));
  const auto visible_count =
      std::ranges::count(report.rows, obt::RowState::kVisible, &obt::RowOutcome::state);
  return report.violations.empty() && visible_count == std::ssize(report.rows) ? 0 : 1;
}
