// The input of one simulation: a scenario, and the faults that only virtual devices can inject.
#pragma once

#include <functional>

#include "programs/lab/scenario_network.h"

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
  kLyingHolder,  // Orbital node `node` serves wrong data to its neighbors, or none.
  kStoreOutage,  // Archive node `node` cannot reach the object store.
  kSlowStore,
  kLostStoreReplies,  // Some of its changes of the store fail, before or after they take effect.
  kStoreStall,        // It is paused inside one of its next changes of the store.
  kStoreCrash,        // It is killed there.
};
inline constexpr auto kDeviceFaultNames = std::to_array<std::string_view>(
    {"power_loss", "failed_sync", "failed_operation", "full_disk", "slow_disk", "bit_flip",
     "one_way_partition", "lost_block", "lying_holder", "store_outage", "slow_store", "lost_store_replies",
     "store_stall", "store_crash"});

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
};
inline constexpr auto kBaseFaultNames = std::to_array<std::string_view>(
    {"pruned_files", "lost_pins", "corrupt_pin", "corrupt_copy", "deleted_inbox_files"});

struct BaseFault {
  BaseFaultType type = BaseFaultType::kPrunedFiles;
  NodeId orbital_node = kNoNode;
  Duration time{};
};

enum class StoreFaultType { kRestore, kExpiry, kUnmount, kLostShards, kDamagedRecord, kFull };
inline constexpr auto kStoreFaultNames = std::to_array<std::string_view>(
    {"restore", "expiry", "unmount", "lost_shards", "damaged_record", "full"});

struct StoreFault {
  StoreFaultType type = StoreFaultType::kRestore;
  Duration time{};
  Duration snapshot_time{};  // Of the backup, or of the newest records that expire.
  Duration duration{};       // Of the other types: until the operator has repaired the store.
};

enum class MirrorFaultType {
  kLostPrimary,
  kEarlyPromotion,  // The primary and its gateways are intact, and keep running.
  kLostMirror,
  kMirrorOutage,
  kRestoredMirror,  // After an outage, it is as it was `duration` before that.
  kDamagedMirror,   // It loses files and payloads during an outage.
  kReattachment,    // It is detached, loses files and payloads, and is attached again.
};
inline constexpr auto kMirrorFaultNames =
    std::to_array<std::string_view>({"lost_primary", "early_promotion", "lost_mirror", "mirror_outage",
                                     "restored_mirror", "damaged_mirror", "reattachment"});

struct MirrorFault {  // It waits for the end of the previous one, and a promotion for a complete mirror.
  MirrorFaultType type = MirrorFaultType::kLostPrimary;
  Duration time{};
  Duration duration{};  // Until the operator acts.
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

// `obt rm` of a row's file, or `obt prune --keep kept_count` of its stream.
struct FileDeletion {
  NodeId node = kNoNode;  // An archive node for a push, and the orbital node for a pull.
  Duration time{};
  std::size_t row_index = 0;
  std::optional<std::uint64_t> kept_count;
};

// The station first starts at `time`. Each other node reloads its cluster file within reload_delay of that.
struct StationAddition {
  NodeId station = kNoNode;
  Duration time{};
  Duration reload_delay{};
};

enum class FleetChangeType { kApply, kRotation, kRemoval };
inline constexpr auto kFleetChangeNames = std::to_array<std::string_view>({"apply", "rotation", "removal"});

// `obt fleet apply`, which the operator repeats until a rotation has ended. In a case that has one, the other
// nodes learn of a StationAddition from the fleet document too.
struct FleetChange {
  FleetChangeType type = FleetChangeType::kApply;
  Duration time{};
  NodeId node = kNoNode;  // The ground node to remove.
};

// A put of the shard that a row pulls. A row without a first put has its shard from the start.
struct ShardPut {
  Duration time{};
  std::size_t row_index = 0;
  bool is_replacement = false;  // It has the same size as the first version, and another last byte.
};

// A pull of the file of a row's push. The user waits until that is published.
struct PushRestore {
  NodeId node = kNoNode;
  Duration time{};
  std::size_t row_index = 0;
  NodeId ordered_by = kNoNode;
};
inline constexpr std::string_view kRestoreStream = "restore";

struct DirectoryRow {  // The row's content is a directory.
  std::size_t row_index = 0;
};

// After scenario.duration, each orbital node has a planned pass of 4 s every 20 s, over the stations in turn.
struct DrainPasses {
  Duration delay = 2s;  // Before the first one.
  BitRate downlink = BitRate::from_mbps(10);
  BitRate uplink = BitRate::from_mbps(4);
};

// Returns the extra delay of a datagram that its channel delivers, or nullopt to drop it.
using PacketFilter =
    std::function<std::optional<Duration>(NodePair pair, Duration time, std::size_t size_bytes)>;

struct SimulationCase {
  Scenario scenario;
  std::optional<DrainPasses> drain_passes;
  std::vector<DeviceFault> device_faults;
  std::vector<BaseFault> base_faults;
  std::vector<StoreFault> store_faults;
  std::vector<MirrorFault> mirror_faults;  // With any, the store has a mirror.
  std::optional<StationDrain> station_drain;
  std::vector<PriorityChange> priority_changes;
  std::vector<Decommission> decommissions;
  std::vector<StreamRelease> stream_releases;
  std::vector<FileDeletion> file_deletions;
  std::vector<ShardPut> shard_puts;
  std::vector<PushRestore> restores;
  std::optional<StationAddition> station_addition;
  std::vector<FleetChange> fleet_changes;
  std::vector<DirectoryRow> directory_rows;
  std::vector<Duration> key_rotation_times;  // Of up to three steps, in order.
  bool uses_data_sets = false;        // A ground request for an existing shard is a data set of that shard.
  bool overlaps_submissions = false;  // A row does not wait for the reply to the previous row of its stream.
  double reorder_fraction = 0;
  double duplicate_fraction = 0;
  double ground_loss_fraction = 0;
  PacketFilter packet_filter;
  std::optional<std::size_t> recent_status_count;  // Replaces CatalogOptions::recent_count.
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
// From this seed on, a case has more orbital nodes and crosslinks between them instead.
inline constexpr std::uint64_t kFirstCrosslinkSeed = 2'000'000'000;
// From this seed on, those nodes also pull the same files, and some of them die or lie while they serve them.
inline constexpr std::uint64_t kFirstNeighborSeed = 2'500'000'000;

// A small fleet with a random workload and random faults, followed by fault-free contacts. With fault_kinds,
// which are from list_fault_kinds(), it has faults of these kinds only, close together in time.
SimulationCase generate_random_case(std::uint64_t seed, const std::vector<std::string>& fault_kinds = {});
std::vector<std::string_view> list_fault_kinds();

std::string_view to_string(DeviceFaultType type);
// Returns the case's scenario with its drain passes added to the contacts and to every plan.
Scenario expand_scenario(const SimulationCase& simulation_case);

}  // namespace obt
