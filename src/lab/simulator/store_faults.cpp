#include "lab/simulator/store_faults.h"

#include <spdlog/spdlog.h>

#include "lab/scenario_cluster.h"
#include "publication/publication_log.h"

namespace obt {
namespace {

// If a file's record and its orbital node's disk are both lost, nothing may remain of its sequence number.
bool has_orbital_disk_loss(const Scenario& scenario) {
  return std::ranges::any_of(scenario.events, [&](const ScenarioEvent& event) {
    return (event.action == EventAction::kWipe || event.action == EventAction::kRollback) &&
           scenario.get_node(event.target).role == Role::kOrbital;
  });
}

// The store then holds part of a gateway's custody, which must not vanish under the running process.
bool may_spill(const SimulationCase& simulation_case, NodeId gateway) {
  return simulation_case.scenario.get_node(gateway).storage_bytes ||
         std::ranges::any_of(simulation_case.device_faults, [&](const DeviceFault& fault) {
           return fault.node == gateway && fault.type == DeviceFaultType::kFullDisk;
         });
}

}  // namespace

void add_store_fault(SimulationCase& simulation_case, Duration time, SeededRandom& random) {
  using enum StoreFaultType;
  Scenario& scenario = simulation_case.scenario;
  // A file that a user deletes in the store stays visible, like an unreported loss.
  if (std::ranges::count(simulation_case.base_faults, BaseFaultType::kPrunedFiles, &BaseFault::type) > 0)
    return;
  const StoreFault fault{
      random.draw_element<StoreFaultType>({kRestore, kRestore, kRestore, kExpiry, kUnmount, kLostShards}),
      time, random.draw_duration(0s, time), random.draw_duration(10ms, 10s)};
  const bool loses_records = fault.type == kRestore || fault.type == kExpiry;
  if (loses_records && has_orbital_disk_loss(scenario)) return;
  simulation_case.store_fault = fault;
  for (NodeId node = 1; node <= scenario.nodes.size(); ++node) {
    if (scenario.get_node(node).role != Role::kArchive) continue;
    if (random.draw_bool(0.3) && !may_spill(simulation_case, node)) continue;
    ScenarioEvent outage{
        time,
        random.draw_element<EventAction>({EventAction::kKill, EventAction::kWipe, EventAction::kRollback}),
        node, random.draw_duration(10ms, 3s)};
    outage.snapshot_time = fault.snapshot_time;
    scenario.events.push_back(outage);
  }
  std::ranges::stable_sort(scenario.events, {}, &ScenarioEvent::time);
}

StoreFaults::StoreFaults(SimulationContext& context, const SimulatedNodes& nodes, SimulatedFileSystem& disk,
                         PublicationMonitor& publications)
    : context_(context), nodes_(nodes), disk_(disk), publications_(publications) {
  const std::optional<StoreFault>& fault = context_.settings.store_fault;
  if (!fault) return;
  context_.scheduler.schedule_at(fault->snapshot_time, [this] { snapshot_ = disk_.take_snapshot(root_); });
  context_.scheduler.schedule_at(fault->time, [this, &fault] { apply_fault(*fault); });
}

void StoreFaults::apply_fault(const StoreFault& fault) {
  if (fault.type == StoreFaultType::kExpiry) return expire_records();
  if (fault.type == StoreFaultType::kLostShards) return remove_shards(fault.duration);
  for (const NodeId gateway : context_.cluster.list_nodes(Role::kArchive)) {
    if (!disk_.get_status(root_ / "spill" / context_.cluster.get_node(gateway).name)) continue;
    context_.observation.faults.push_back({FaultType::kDiskLoss, gateway, fault.time, fault.time});
  }
  if (fault.type == StoreFaultType::kRestore) {
    spdlog::info("FAULT the store is restored to time={:.3f}", to_seconds(fault.snapshot_time));
    disk_.restore_snapshot(snapshot_, root_);
    context_.observation.has_store_loss = true;
    publications_.mark_lost_files();
    mark_lost_transfers(fault);
  } else {
    spdlog::info("FAULT the store is unmounted for duration={:.3f}", to_seconds(fault.duration));
    snapshot_ = disk_.take_snapshot(root_);
    disk_.restore_snapshot(nullptr, root_);
    context_.scheduler.schedule_after(fault.duration, [this] { disk_.restore_snapshot(snapshot_, root_); });
  }
  publications_.cancel_release_audits();
}

void StoreFaults::mark_lost_transfers(const StoreFault& restore) {
  std::vector<ObservedTransfer>& transfers = context_.observation.transfers;
  for (std::size_t index = 0; index < transfers.size(); ++index) {
    const ScenarioTransfer& row = context_.scenario.transfers[index];
    ObservedTransfer& observed = transfers[index];
    const bool precedes_backup = observed.reply && observed.reply_time < restore.snapshot_time;
    const bool has_lost_ticket = row.ordered_by != kNoNode && row.time <= restore.time && !precedes_backup;
    observed.is_lost_with_store = has_lost_ticket || observed.recovery_time >= restore.snapshot_time;
  }
  for (const ObservedFile& file : context_.observation.files)
    transfers.at(parse_transfer_name(file.name).value()).is_lost_with_store |= file.is_lost_with_store;
}

void StoreFaults::remove_shards(Duration duration) {
  const Path directory = root_ / "shards/data";
  if (!disk_.get_status(directory)) return;
  spdlog::info("FAULT the shards are lost for duration={:.3f}", to_seconds(duration));
  for (const std::string& name : disk_.list_directory(directory)) {
    const Path path = directory / name;
    context_.scheduler.schedule_after(duration, [this, path, snapshot = disk_.take_snapshot(path)] {
      disk_.restore_snapshot(snapshot, path);
    });
    disk_.restore_snapshot(nullptr, path);
  }
}

// Like a lifecycle rule, it removes the records that existed at the snapshot's time.
void StoreFaults::expire_records() {
  SimulatedFileSystem old_store;
  old_store.restore_snapshot(snapshot_);
  old_store.visit_files(kPublicationLogsKey, [&](const Path& key, const SparseBytes&) {
    spdlog::info("FAULT {} expires", key.string());
    if (disk_.get_status(root_ / key)) disk_.restore_snapshot(nullptr, root_ / key);
    context_.observation.has_store_loss = true;
  });
}

std::optional<std::string> StoreFaults::find_unreported_loss() const {
  std::optional<std::string> description;
  for (const auto& entry : nodes_) {
    const SimulatedNode& node = entry.second;
    if (!context_.settings.store_fault || !node.is_running()) continue;
    node.get_engine().get_catalog().visit_statuses(
        [&](const TransferStatus& status) {
          if (is_supply_stream(status.stream) || disk_.get_status(status.path)) return;
          description = fmt::format("{} lists the absent {} as visible", node.get_config().name, status.path);
        },
        {.direction = Direction::kPush, .states = {TransferState::kVisible}});
  }
  return description;
}

}  // namespace obt
