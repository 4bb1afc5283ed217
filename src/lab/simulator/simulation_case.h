// The input of one simulation: a scenario, and the faults that only virtual devices can inject.
#pragma once

#include <functional>

#include "lab/scenario_network.h"

namespace obt {

enum class DeviceFaultType {
  kPowerLoss,
  kFailedSync,
  kFailedOperation,  // One of the next few disk operations fails.
  kFullDisk,
  kSlowDisk,
  kBitFlip,
  kOneWayPartition,  // What ground node `node` sends to ground node `peer` is lost.
  kLostBlock,
  kStoreOutage,  // Archive node `node` cannot reach the object store.
};

struct DeviceFault {
  DeviceFaultType type = DeviceFaultType::kPowerLoss;
  NodeId node = kNoNode;
  Duration time{};
  Duration duration{};
  NodeId peer = kNoNode;
  // Postpones the fault until shortly after the node's next trace event, when it has work in progress.
  bool waits_for_activity = false;
};

enum class BaseFaultType {
  kPrunedFiles,  // A user deletes the node's visible pushes.
  kLostPins,
  kCorruptPin,
  kCorruptCopy,  // On the orbital node's disk.
  kDeletedInboxFiles,
  kMaximum = kDeletedInboxFiles
};

struct BaseFault {
  BaseFaultType type = BaseFaultType::kPrunedFiles;
  NodeId orbital_node = kNoNode;
  Duration time{};
};

enum class StoreFaultType { kRestore, kExpiry, kUnmount, kLostShards };

struct StoreFault {
  StoreFaultType type = StoreFaultType::kRestore;
  Duration time{};
  Duration snapshot_time{};  // Of the backup, or of the newest records that expire.
  Duration duration{};       // Of an unmount, or until lost shards are put again.
};

struct StationDrain {
  NodeId station = kNoNode;
  Duration start{};
  Duration end{};
};

struct PriorityChange {
  NodeId node = kNoNode;  // Where the operator asks for it.
  Duration time{};
  std::size_t row_index = 0;
  std::int32_t priority = 0;
};

struct Decommission {
  NodeId gateway = kNoNode;  // Where the operator asks for it.
  Duration time{};
  NodeId node = kNoNode;
};

// The operator abandons the predecessors of a row.
struct StreamRelease {
  NodeId node = kNoNode;
  Duration time{};
  std::size_t row_index = 0;
};

// Returns the extra delay of a datagram that its channel delivers, or nullopt to drop it.
using PacketFilter =
    std::function<std::optional<Duration>(NodePair pair, Duration time, std::size_t size_bytes)>;

struct SimulationCase {
  Scenario scenario;
  std::vector<DeviceFault> device_faults;
  std::vector<BaseFault> base_faults;
  std::optional<StoreFault> store_fault;
  std::optional<StationDrain> station_drain;
  std::vector<PriorityChange> priority_changes;
  std::vector<Decommission> decommissions;
  std::vector<StreamRelease> stream_releases;
  std::vector<Duration> key_rotation_times;  // Of up to three steps, in order.
  bool overlaps_submissions = false;  // A row does not wait for the reply to the previous row of its stream.
  double reorder_fraction = 0;
  double duplicate_fraction = 0;
  double ground_loss_fraction = 0;
  PacketFilter packet_filter;
  Duration maximum_work_delay = 1ms;
  // The object store is on the first archive node's disk, so publication can use hard links.
  bool is_store_on_gateway_disk = false;
  // After scenario.duration an operator abandons failed transfers and deletes pulled files. Every transfer
  // must then become final, and every store empty, within scenario.drain.
  bool must_drain = false;
  bool deletes_pulled_files = false;  // Also before scenario.duration, as a user who consumes them does.
};

// From this seed on, a case also has series of checkpoints, and faults of their bases.
inline constexpr std::uint64_t kFirstCheckpointSeed = 1'000'000'000;

// A small fleet with a random workload and random faults, followed by fault-free contacts.
SimulationCase generate_random_case(std::uint64_t seed);

std::string_view to_string(DeviceFaultType type);
std::string format_case(const SimulationCase& simulation_case);

}  // namespace obt
