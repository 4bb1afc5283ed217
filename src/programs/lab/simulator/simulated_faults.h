// Applies a case's events and device faults to the simulated nodes, and records them.
#pragma once

#include "programs/lab/simulator/block_faults.h"
#include "programs/lab/simulator/simulated_client.h"
#include "programs/lab/simulator/store_request_faults.h"

namespace obt {

// Faults may overlap: a node restarts, resumes or regains its disk when the last fault of that kind ends.
class SimulatedFaults {
 public:
  SimulatedFaults(SimulationContext& context, SimulatedNodes& nodes, SimulatedNetwork& network,
                  SimulatedClient& client)
      : context_(context), nodes_(nodes), network_(network), client_(client) {}

  void schedule_faults();
  void handle_activity(NodeId node);
  void crash_node(SimulatedNode& node, FaultType type, std::optional<Duration> duration);
  bool is_finished() const { return scheduled_count_ == 0; }  // No fault is yet to start or to end.

 private:
  using FaultKey = std::pair<NodeId, std::string_view>;

  // A step waits while `node` is blocked inside a job, whose stack it would destroy.
  void schedule_step(NodeId node, Duration time, std::function<void()> step);
  // Calls `recover` after `duration`, unless another fault with the same key is still active then.
  void schedule_recovery(const FaultKey& key, std::optional<Duration> duration,
                         std::function<void()> recover);
  void schedule_station_addition(const StationAddition& addition);
  void apply_event(const ScenarioEvent& event);
  void apply_device_fault(const DeviceFault& fault);
  void apply_disk_fault(SimulatedNode& node, const DeviceFault& fault);
  void restart_node(SimulatedNode& node);
  void pause_node(SimulatedNode& node, std::optional<Duration> duration);
  void record_damaged_transfers(NodeId node);
  void corrupt_payload(SimulatedNode& node);

  SimulationContext& context_;
  SimulatedNodes& nodes_;
  SimulatedNetwork& network_;
  SimulatedClient& client_;
  BlockFaults block_faults_{context_.random};
  StoreRequestFaults store_request_faults_{
      context_, [this](SimulatedNode& gateway, Duration outage) {
        schedule_step(gateway.get_config().id, context_.get_time(),
                      [this, &gateway, outage] { crash_node(gateway, FaultType::kCrash, outage); });
      }};
  std::map<const ScenarioEvent*, DiskSnapshot> snapshots_;
  std::multimap<NodeId, const DeviceFault*> waiting_faults_;
  std::map<FaultKey, int> active_counts_;
  std::size_t scheduled_count_ = 0;
};

}  // namespace obt
