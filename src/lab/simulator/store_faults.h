// Applies a case's accident to the simulated object store, and checks that the fleet reports what it has
// lost.
#pragma once

#include "lab/simulator/publication_monitor.h"

namespace obt {

// Adds a random StoreFault to the case, with the gateway outages that accompany it.
void add_store_fault(SimulationCase& simulation_case, Duration time, SeededRandom& random);

class StoreFaults {
 public:
  StoreFaults(SimulationContext& context, const SimulatedNodes& nodes, SimulatedFileSystem& disk,
              PublicationMonitor& publications);

  std::optional<std::string> find_unreported_loss() const;

 private:
  void apply_fault(const StoreFault& fault);
  void expire_records();
  void mark_lost_transfers(const StoreFault& restore);
  void remove_shards(Duration duration);

  SimulationContext& context_;
  const SimulatedNodes& nodes_;
  SimulatedFileSystem& disk_;
  PublicationMonitor& publications_;
  const Path root_ = context_.cluster.archive.store;
  SimulatedFileSystem::Snapshot snapshot_;
};

}  // namespace obt
