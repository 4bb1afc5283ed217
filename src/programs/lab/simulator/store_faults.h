// Applies a case's accidents to the simulated object store, and checks that the fleet reports what it has
// lost.
#pragma once

#include "programs/lab/simulator/publication_monitor.h"

namespace obt {

// Records the loss of spilled chunks. Returns a fault, which it does not record, with the lost log records.
ObservedFault replace_simulated_store(SimulationContext& context, SimulatedFileSystem& disk,
                                      const SimulatedFileSystem::Snapshot& snapshot);

class StoreFaults {
 public:
  StoreFaults(SimulationContext& context, const SimulatedNodes& nodes, SimulatedFileSystem& disk,
              PublicationMonitor& publications);

  bool is_finished() const { return pending_count_ == 0; }
  std::optional<std::string> find_unreported_loss() const;

 private:
  // Runs `step` at `time`, or as soon afterwards as the store is mounted.
  void schedule_step(Duration time, const std::function<void()>& step);
  void apply_fault(const StoreFault& fault);
  // Calls change_store, and records a fault that names the logs that it has damaged.
  void record_log_losses(FaultType type, Duration snapshot_time, const std::function<void()>& change_store);
  void restore_backup(const StoreFault& fault);
  void expire_records(const StoreFault& fault);
  void unmount_store(Duration duration);
  void remove_shards(Duration duration);
  void damage_record(Duration duration);
  void fill_store(Duration duration);
  std::size_t count_removals() const;  // Including promotions.

  struct Backup {
    Duration time{};
    SimulatedFileSystem::Snapshot snapshot;
  };

  SimulationContext& context_;
  const SimulatedNodes& nodes_;
  SimulatedFileSystem& disk_;
  PublicationMonitor& publications_;
  const Path root_ = context_.cluster.archive.store;
  std::map<const StoreFault*, Backup> backups_;
  // The operator's repairs. Each is repeated after a restore, whose backup may have the damage.
  std::vector<std::function<void()>> completed_repairs_;
  std::set<Path> damaged_paths_;
  std::size_t removal_count_ = 0;  // Of restores and expiries, after which a key can get another record.
  Duration mount_time_{};
  std::size_t pending_count_ = 0;
};

}  // namespace obt
