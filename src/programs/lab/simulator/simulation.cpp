#include "programs/lab/simulator/simulation.h"

#include <spdlog/spdlog.h>

#include "archive/recovery/archive_identity.h"
#include "base/core/file_operations.h"
#include "programs/lab/simulator/archive_operator.h"
#include "programs/lab/simulator/base_faults.h"
#include "programs/lab/simulator/drain_monitor.h"
#include "programs/lab/simulator/durability_audit.h"
#include "programs/lab/simulator/event_log.h"
#include "programs/lab/simulator/file_deleter.h"
#include "programs/lab/simulator/file_losses.h"
#include "programs/lab/simulator/fleet_operator.h"
#include "programs/lab/simulator/group_audit.h"
#include "programs/lab/simulator/leak_audit.h"
#include "programs/lab/simulator/mirror_faults.h"
#include "programs/lab/simulator/publication_monitor.h"
#include "programs/lab/simulator/restore_client.h"
#include "programs/lab/simulator/shard_writer.h"
#include "programs/lab/simulator/simulated_faults.h"
#include "programs/lab/simulator/status_monitor.h"
#include "programs/lab/simulator/store_faults.h"

namespace obt {
namespace {

// With a pass every 20 s. The longest wait of the design is 120 s, before a repair.
constexpr Duration kMaximumStallTime = 180s;
// Of a stall. By then, the checks that await the fleet's convergence have applied.
constexpr Duration kCleanupDelay = 90s;
constexpr std::array kTraceEventNames{"sent",      "sent_blind",   "sent_repair",     "stored",
                                      "signalled", "acknowledged", "revoked",         "evicted",
                                      "discarded", "released",     "manifest_stored", "offered"};
static_assert(kTraceEventNames.size() == static_cast<std::size_t>(TraceEventType::kMaximum) + 1);

class Simulation final : private NodeObserver {
 public:
  Simulation(const SimulationCase& simulation_case, const SimulationOptions& options)
      : options_(options), context_(simulation_case) {
    create_directories_durably(*store_disk_, context_.cluster.archive.store);
    SeededRandom identity_random(context_.scenario.seed);
    context_.cluster.archive.id = format_archive(context_.cluster.archive, *store_disk_, identity_random);
    client_.prepare_sources(*open_archive(context_.cluster.archive, "lab", *store_disk_, context_.random));
    mirror_faults_.start_mirror();
    for (const NodeConfig& config : context_.cluster.nodes) add_node(config);
    for (auto& [id, node] : nodes_) {
      if (id != context_.settings.station_addition.value_or(StationAddition()).station) node.start_process();
    }
    faults_.schedule_faults();
    for (const BaseFault& fault : context_.settings.base_faults) {
      context_.scheduler.schedule_at(fault.time, [this, &fault] {
        record_file_losses(context_, nodes_, [&] {
          apply_base_fault(context_, nodes_.at(fault.orbital_node), publications_, fault.type);
        });
      });
    }
    client_.schedule_submissions();
    client_.schedule_operator_actions();
  }

  Report run_to_end() {
    const Scenario& scenario = context_.scenario;
    while (context_.get_time() < scenario.duration) advance_time(scenario.duration);
    drain_fleet();
    complete_observation();
    Report report = evaluate_run(scenario, context_.observation);
    report.violations.insert(report.violations.begin(), context_.violations.begin(),
                             context_.violations.end());
    std::ranges::stable_sort(report.violations, {}, &Violation::time);
    return report;
  }

 private:
  void add_node(const NodeConfig& config) {
    const bool holds_store = context_.settings.is_store_on_gateway_disk &&
                             config.id == context_.cluster.list_nodes(Role::kArchive).front();
    auto disk =
        holds_store ? store_disk_ : std::make_shared<SimulatedFileSystem>(context_.random.draw_bits());
    create_directories_durably(*disk, config.data_directory);
    nodes_.try_emplace(config.id, context_, config.id, network_, std::move(disk), *store_disk_,
                       static_cast<NodeObserver&>(*this));
  }

  void drain_fleet() {
    const SimulationCase& settings = context_.settings;
    const Duration end_time = context_.scenario.duration + context_.scenario.drain;
    const Duration first_pass_time =
        settings.drain_passes ? context_.get_time() + settings.drain_passes->delay : end_time;
    const auto get_stall_time = [&] {
      return context_.get_time() - std::max(first_pass_time, context_.progress_time);
    };
    while (context_.violations.empty()) {
      const bool has_unsettled_problem = statuses_.has_unsettled_problem();
      // find_remaining_work() replays every journal, so it is called only if its result decides something.
      const bool needs_work =
          !has_unsettled_problem || context_.get_time() >= end_time || get_stall_time() > kCleanupDelay;
      const std::optional<std::string> work = needs_work ? find_remaining_work() : std::nullopt;
      if (!work && !has_unsettled_problem) {
        restores_.check_outcomes();
        return audit_latest_step(context_, nodes_);
      }
      if (context_.get_time() >= end_time || get_stall_time() > kMaximumStallTime) {
        if (work && settings.must_drain) context_.add_violation(Promise::kLiveness, std::nullopt, *work);
        return;
      }
      if (settings.must_drain) drain_.run_due_actions();
      if (work && get_stall_time() > kCleanupDelay) start_periodic_cleanup(*work);
      advance_time(end_time);
    }
  }

  // Nodes also run their hourly and daily cleanups when they start, so one restart stands for that wait.
  // It could hide any other defect, so find_remaining_work() names such a leak only if nothing else remains.
  void start_periodic_cleanup(const std::string& remaining_work) {
    if (has_started_cleanup_) return;
    const std::vector<LeakedObject> leaks = list_leaked_objects(context_, nodes_);
    if (leaks.empty() || !leaks[0].may_await_cleanup || leaks[0].description != remaining_work) return;
    has_started_cleanup_ = true;
    for (auto& [id, node] : nodes_) {
      if (node.is_responsive() && node.get_config().role != Role::kStation)
        faults_.crash_node(node, FaultType::kCrash, 0s);
    }
  }

  void advance_time(Duration end_time) {
    context_.scheduler.run_for(std::min<Duration>(1s, end_time - context_.get_time()));
    shard_writer_.run_due_puts();
    if (context_.settings.deletes_pulled_files) publications_.delete_pulled_files();
    if (context_.observation.has_all_faults) statuses_.poll_nodes();
    if (options_.inspect_nodes) options_.inspect_nodes(context_, nodes_);
    if (options_.event_log) log_status_changes();
  }

  std::optional<std::string> find_remaining_work() const {
    if (auto transfer = drain_.find_pending_transfer()) return transfer;
    if (!faults_.is_finished() || !store_faults_.is_finished()) return "a fault has not ended";
    if (!shard_writer_.is_finished() || !restores_.is_finished()) return "a put or a restore has no reply";
    // The API answers no listing before that.
    for (const auto& [id, node] : nodes_) {
      if (node.is_running() && node.get_engine().get_snapshot().is_catching_up)
        return node.get_config().name + " is still reading the archive's records";
    }
    if (auto work = mirror_faults_.find_remaining_work()) return work;
    if (auto loss = store_faults_.find_unreported_loss()) return loss;
    if (!context_.settings.must_drain) return std::nullopt;
    if (auto change = fleet_operator_.find_unfinished_change()) return change;
    if (auto payload = find_leaked_payload(nodes_); payload || !context_.observation.has_all_faults)
      return payload;
    const std::vector<LeakedObject> leaks = list_leaked_objects(context_, nodes_);
    if (!leaks.empty() && !leaks[0].may_await_cleanup) return leaks[0].description;
    if (auto file = file_deleter_.find_undeleted_file()) return file;
    if (auto file = statuses_.find_unreported_abandonment()) return file;
    if (auto event = statuses_.find_missing_event()) return event;
    return leaks.empty() ? std::nullopt : std::optional(leaks[0].description);
  }

  void handle_trace_event(SimulatedNode& node, const TraceEvent& event) override {
    const NodeId id = node.get_config().id;
    if (options_.event_log) log_trace_event(event);
    context_.observation.trace.push_back({context_.get_time(), id, event});
    if (event.type != TraceEventType::kManifestStored && event.type != TraceEventType::kOffered)
      faults_.handle_activity(id);
    if (event.type == TraceEventType::kStored || event.type == TraceEventType::kReleased)
      context_.record_progress();
    if (event.type == TraceEventType::kSignalled) {
      IntervalSet& audited = audited_ranges_[{id, node.get_start_count(), event.id}];
      audit_durable_ranges(context_, node, event.id, event.ranges - audited);
      audited = event.ranges;
    } else if (event.type == TraceEventType::kReleased) {
      audited_ranges_.erase({id, node.get_start_count(), event.id});
      // A node that drops an entry without a manifest or data releases no copy.
      if (manifest_holders_.contains({id, event.id}) || !event.ranges.empty())
        publications_.audit_release(node, event.id);
    } else if (event.type == TraceEventType::kManifestStored) {
      manifest_holders_.emplace(id, event.id);
    }
  }

  void handle_created_path(SimulatedNode& node, const Path& path) override {
    publications_.handle_created_path(node, path);
  }

  void log_trace_event(const TraceEvent& event) const {
    const std::optional<std::size_t> row_index = context_.find_row_index(event.id);
    spdlog::info("{} {} {} {}", kTraceEventNames.at(static_cast<std::size_t>(event.type)),
                 row_index ? fmt::format("row-{}", *row_index + 1) : to_string(event.id),
                 event.peer == kNoNode ? "-" : context_.scenario.get_node(event.peer).name,
                 event.ranges.to_string());
  }

  void visit_statuses(const std::function<void(const NodeConfig&, const TransferStatus&)>& visitor) const {
    for (const auto& entry : nodes_) {
      const SimulatedNode& node = entry.second;
      if (!node.is_running()) continue;
      node.get_engine().get_catalog().visit_statuses(
          [&](const TransferStatus& status) { visitor(node.get_config(), status); });
    }
  }

  void log_status_changes() {
    visit_statuses([&](const NodeConfig& node, const TransferStatus& status) {
      const std::string text = fmt::format("{} ({})", to_string(status.state), status.reason.text);
      if (std::exchange(logged_statuses_[{node.id, status.id}], text) == text) return;
      spdlog::info("status of {} on {}: {}", status.name.empty() ? to_string(status.id) : status.name,
                   node.name, text);
    });
  }

  void complete_observation() {
    Observation& observation = context_.observation;
    observation.end_time = context_.get_time();
    observation.space_channels = network_.get_space_counters();
    for (const auto& [id, node] : nodes_) {
      if (!node.is_running()) continue;
      if (node.get_config().role != Role::kStation) observation.final_statuses.try_emplace(id);
      for (const LinkStatus& link : node.get_engine().get_snapshot().links) {
        observation.reported_traffic[{id, link.peer}] = {link.sent_bytes, link.sent_feedback_bytes};
      }
    }
    visit_statuses([&](const NodeConfig& node, const TransferStatus& status) {
      if (node.role != Role::kStation) observation.final_statuses[node.id].push_back(status);
    });
    publications_.verify_files();
  }

  const SimulationOptions& options_;
  SimulationContext context_;
  ScopedEventLog event_log_{context_.scheduler, options_.event_log};
  std::shared_ptr<SimulatedFileSystem> store_disk_ =
      std::make_shared<SimulatedFileSystem>(context_.random.draw_bits());
  SimulatedNetwork network_{context_, [this](NodePair pair, Bytes datagram) {
                              nodes_.at(pair.second).receive_datagram(pair.first, std::move(datagram));
                            }};
  SimulatedNodes nodes_;
  SimulatedClient client_{context_, nodes_};
  SimulatedFaults faults_{context_, nodes_, network_, client_};
  PublicationMonitor publications_{context_};
  StoreFaults store_faults_{context_, nodes_, *store_disk_, publications_};
  MirrorFaults mirror_faults_{context_, nodes_, *store_disk_, faults_, publications_};
  ArchiveOperator archive_operator_{context_, nodes_, mirror_faults_};
  FleetOperator fleet_operator_{context_, nodes_};
  DrainMonitor drain_{context_, nodes_, client_, publications_};
  FileDeleter file_deleter_{context_, nodes_, client_, publications_};
  ShardWriter shard_writer_{context_, *store_disk_};
  RestoreClient restores_{context_, nodes_, client_, publications_};
  StatusMonitor statuses_{context_, nodes_};
  std::map<std::tuple<NodeId, std::uint64_t, TransferId>, IntervalSet> audited_ranges_;  // Also by process.
  std::map<std::pair<NodeId, TransferId>, std::string> logged_statuses_;
  std::set<std::pair<NodeId, TransferId>> manifest_holders_;
  bool has_started_cleanup_ = false;
};

}  // namespace

Report run_simulation(const SimulationCase& simulation_case, const SimulationOptions& options) {
  return Simulation(simulation_case, options).run_to_end();
}

std::optional<std::string> find_first_violation(const SimulationCase& simulation_case) {
  const Report report = run_simulation(simulation_case);
  if (report.violations.empty()) return std::nullopt;
  return format_violation(report.violations.front());
}

}  // namespace obt
