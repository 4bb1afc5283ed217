#include "programs/lab/simulator/simulated_faults.h"

#include <spdlog/spdlog.h>

#include "custody/store/payload/stored_extents.h"
#include "programs/lab/scenario_cluster.h"
#include "programs/lab/scenario_file.h"
#include "programs/lab/simulator/file_losses.h"
#include "programs/lab/simulator/holder_lies.h"

namespace obt {
namespace {

constexpr Duration kBlockedPollInterval = 10ms;
constexpr Duration kRestartInterval = 1s;
constexpr Duration kSlowWorkDelay = 400ms;
constexpr Duration kSlowStoreDelay = 3s;

}  // namespace

void SimulatedFaults::schedule_faults() {
  for (const NodeId gateway : context_.cluster.list_nodes(Role::kArchive)) {
    if (context_.settings.ground_loss_fraction > 0)
      context_.record_fault(FaultType::kPacketLoss, gateway, std::nullopt);
  }
  if (context_.settings.station_addition) schedule_station_addition(*context_.settings.station_addition);
  for (const ScenarioEvent& event : context_.scenario.events) {
    if (event.action != EventAction::kRollback) continue;
    schedule_step(event.target, event.snapshot_time, [this, &event] {
      const SimulatedNode& node = nodes_.at(event.target);
      spdlog::info("FAULT snapshot of {}", node.get_config().name);
      snapshots_[&event] = node.take_snapshot();
    });
  }
  for (const ScenarioEvent& event : context_.scenario.events)
    schedule_step(event.target, event.time, [this, &event] { apply_event(event); });
  for (const DeviceFault& fault : context_.settings.device_faults) {
    schedule_step(fault.node, fault.time, [this, &fault] {
      if (!fault.waits_for_activity) return apply_device_fault(fault);
      waiting_faults_.emplace(fault.node, &fault);
    });
  }
}

void SimulatedFaults::record_damaged_transfers(NodeId node) {
  for (const TransferId& id : block_faults_.take_damaged_transfers(nodes_.at(node)))
    context_.record_fault(FaultType::kCorruption, node, 0s).transfer_id = id;
}

void SimulatedFaults::handle_activity(NodeId node) {
  record_damaged_transfers(node);
  const auto entry = waiting_faults_.find(node);
  if (entry == waiting_faults_.end() || context_.random.draw_bool(0.7)) return;
  const Duration delay = context_.random.draw_duration(0s, 10 * context_.settings.maximum_work_delay);
  schedule_step(node, context_.get_time() + delay,
                [this, fault = entry->second] { apply_device_fault(*fault); });
  waiting_faults_.erase(entry);
}

void SimulatedFaults::schedule_step(NodeId node, Duration time, std::function<void()> step) {
  ++scheduled_count_;
  context_.scheduler.schedule_at(time, [this, node, step = std::move(step)] {
    --scheduled_count_;
    nodes_.at(node).is_blocked() ? schedule_step(node, context_.get_time() + kBlockedPollInterval, step)
                                 : step();
  });
}

void SimulatedFaults::schedule_recovery(const FaultKey& key, std::optional<Duration> duration,
                                        std::function<void()> recover) {
  ++active_counts_[key];
  if (!duration) return;
  schedule_step(key.first, context_.get_time() + *duration, [this, key, recover = std::move(recover)] {
    if (--active_counts_[key] > 0) return;
    spdlog::info("FAULT {} of {} ends", key.second, context_.scenario.get_node(key.first).name);
    recover();
  });
}

void SimulatedFaults::schedule_station_addition(const StationAddition& addition) {
  nodes_.at(addition.station).reload_cluster();
  crash_node(nodes_.at(addition.station), FaultType::kCrash, addition.time);
  context_.record_fault(FaultType::kPartition, addition.station, addition.time + addition.reload_delay);
  if (!context_.settings.fleet_changes.empty()) return;
  for (auto& entry : nodes_) {
    const Duration time = addition.time + context_.random.draw_duration(0s, addition.reload_delay);
    schedule_step(entry.first, time, [&entry] { entry.second.reload_cluster(); });
  }
}

void SimulatedFaults::apply_event(const ScenarioEvent& event) {
  SimulatedNode& node = nodes_.at(event.target);
  spdlog::info("FAULT {} {} duration={:.3f} clock_offset={:.3f}", to_string(event.action),
               node.get_config().name, to_seconds(event.duration.value_or(kUnlimitedDuration)),
               to_seconds(event.clock_offset));
  switch (event.action) {
    case EventAction::kKill:
      return crash_node(node, FaultType::kCrash, event.duration);
    case EventAction::kPause:
      return pause_node(node, event.duration);
    case EventAction::kPartition:  // The network has the schedule.
      context_.record_fault(FaultType::kPartition, event.target, event.duration);
      return;
    case EventAction::kWipe:
    case EventAction::kRollback:
      crash_node(node, FaultType::kDiskLoss, event.duration);
      context_.observation.faults.back().snapshot_time = snapshots_[&event].time;
      return record_file_losses(context_, nodes_, [&] { node.restore_snapshot(snapshots_[&event]); });
    case EventAction::kCorrupt:
      return corrupt_payload(node);
    case EventAction::kClockSkew:
      return node.set_clock_offset(event.clock_offset);
    case EventAction::kLoadPlan:
      return client_.load_plan(event.target, context_.scenario.replacement_plans.at(event.plan_file));
    case EventAction::kAbandon:
      return client_.abandon_transfer(event.target, event.transfer_index);
  }
}

void SimulatedFaults::apply_device_fault(const DeviceFault& fault) {
  SimulatedNode& node = nodes_.at(fault.node);
  spdlog::info("FAULT {} {} duration={:.3f} peer={}", to_string(fault.type), node.get_config().name,
               to_seconds(fault.duration), fault.peer);
  if (fault.type == DeviceFaultType::kPowerLoss) {
    crash_node(node, FaultType::kCrash, fault.duration);
    node.get_disk().simulate_power_loss();
  } else if (fault.type == DeviceFaultType::kOneWayPartition) {
    network_.block_direction({fault.node, fault.peer}, context_.get_time() + fault.duration);
    for (const NodeId end : {fault.node, fault.peer})
      context_.record_fault(FaultType::kPartition, end, fault.duration);
  } else if (fault.type == DeviceFaultType::kBitFlip) {
    corrupt_payload(node);
  } else if (fault.type == DeviceFaultType::kLostBlock) {
    context_.record_fault(FaultType::kDiskError, fault.node, 0s);
    block_faults_.damage_random_block(node);
    record_damaged_transfers(fault.node);
  } else if (fault.type == DeviceFaultType::kLyingHolder) {
    context_.record_fault(FaultType::kWrongData, fault.node, fault.duration);
    node.set_fragment_filter(create_lying_filter(context_.random));
    schedule_recovery({fault.node, to_string(fault.type)}, fault.duration,
                      [&node] { node.set_fragment_filter(nullptr); });
  } else if (fault.type >= DeviceFaultType::kLostStoreReplies) {
    store_request_faults_.add_fault(node, fault);
  } else {
    apply_disk_fault(node, fault);
  }
}

void SimulatedFaults::apply_disk_fault(SimulatedNode& node, const DeviceFault& fault) {
  SimulatedFileSystem& disk = node.get_disk();
  const FaultKey key{fault.node, to_string(fault.type)};
  std::optional<Duration> effect_duration = fault.duration + kDiskErrorEffect;
  if (fault.type == DeviceFaultType::kFullDisk) {
    disk.set_capacity(disk.get_used_bytes() +
                      context_.random.draw_element<std::uint64_t>({0, 10'000, 100'000}));
    schedule_recovery(key, fault.duration, [&disk] { disk.set_capacity(std::nullopt); });
  } else if (fault.type == DeviceFaultType::kStoreOutage) {
    node.set_store_reachable(false);
    schedule_recovery(key, fault.duration, [&node] { node.set_store_reachable(true); });
  } else if (fault.type == DeviceFaultType::kSlowStore) {
    node.set_maximum_store_delay(kSlowStoreDelay);
    schedule_recovery(key, fault.duration, [&node] { node.set_maximum_store_delay(0s); });
  } else if (fault.type == DeviceFaultType::kSlowDisk) {
    node.set_maximum_work_delay(kSlowWorkDelay);
    schedule_recovery(key, fault.duration,
                      [this, &node] { node.set_maximum_work_delay(context_.settings.maximum_work_delay); });
  } else {
    effect_duration.reset();  // The failing operation may come at any later time.
    if (fault.type == DeviceFaultType::kFailedSync) {
      disk.fail_next_syncs(context_.random.draw_integer(1, 3));
    } else {
      disk.fail_operation(disk.get_operation_count() + context_.random.draw_integer(0, 30));
    }
  }
  const bool is_store_fault =
      fault.type == DeviceFaultType::kStoreOutage || fault.type == DeviceFaultType::kSlowStore;
  context_.record_fault(is_store_fault ? FaultType::kStoreError : FaultType::kDiskError, fault.node,
                        effect_duration);
}

void SimulatedFaults::crash_node(SimulatedNode& node, FaultType type, std::optional<Duration> duration) {
  context_.record_fault(type, node.get_config().id, duration);
  node.stop_process();
  schedule_recovery({node.get_config().id, "outage"}, duration, [this, &node] { restart_node(node); });
}

// Like a service manager, it retries a start that a disk fault prevents.
void SimulatedFaults::restart_node(SimulatedNode& node) {
  try {
    node.start_process();
  } catch (const Error& error) {
    const std::string message = fmt::format("{} cannot restart: {}", node.get_config().name, error.what());
    const bool is_disk_fault =
        error.get_code() == ErrorCode::kIo || error.get_code() == ErrorCode::kStorageExhausted;
    if (!is_disk_fault) return context_.add_violation(Promise::kLiveness, std::nullopt, message);
    spdlog::info("{}", message);
    crash_node(node, FaultType::kCrash, kRestartInterval);
  }
}

void SimulatedFaults::pause_node(SimulatedNode& node, std::optional<Duration> duration) {
  context_.record_fault(FaultType::kPause, node.get_config().id, duration);
  if (node.is_running()) node.get_loop().pause();
  schedule_recovery({node.get_config().id, "pause"}, duration, [&node] {
    if (node.is_running()) node.get_loop().resume();
  });
}

void SimulatedFaults::corrupt_payload(SimulatedNode& node) {
  const Path& directory = node.get_config().data_directory;
  if (!node.get_disk().get_status(directory / "journal")) return;
  std::vector<StoredExtent> extents = list_stored_extents(node.get_disk(), directory);
  std::erase_if(extents, [&](const StoredExtent& extent) {
    const std::optional<std::size_t> row_index = context_.find_row_index(extent.descriptor.id);
    return extent.range.empty() || !row_index ||
           std::ranges::count(context_.observation.files, format_transfer_name(*row_index),
                              &ObservedFile::name) > 0;
  });
  if (extents.empty()) return;
  const StoredExtent extent = context_.random.draw_element(extents);
  if (!block_faults_.reserve_for_bit_flips(extent.path)) return;
  const std::uint64_t offset = context_.random.draw_integer(0, extent.range.size() - 1);
  spdlog::info("FAULT bit flip in row-{} at offset {}", *context_.find_row_index(extent.descriptor.id) + 1,
               extent.range.begin + offset);
  node.get_disk().flip_bit(extent.path, extent.file_offset + offset);
  context_.record_fault(FaultType::kCorruption, node.get_config().id, 0s).transfer_id = extent.descriptor.id;
}

}  // namespace obt
