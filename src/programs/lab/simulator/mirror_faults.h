// Destroys the primary store, or destroys or damages its mirror, and acts as the operator who then promotes,
// detaches and attaches.
#pragma once

#include <deque>

#include "archive/mirror/mirror_state.h"
#include "programs/lab/simulator/publication_monitor.h"
#include "programs/lab/simulator/simulated_faults.h"

namespace obt {

class MirrorFaults {
 public:
  MirrorFaults(SimulationContext& context, SimulatedNodes& nodes, SimulatedFileSystem& disk,
               SimulatedFaults& faults, PublicationMonitor& publications)
      : context_(context), nodes_(nodes), disk_(disk), faults_(faults), publications_(publications) {}

  void start_mirror();  // Call it before the nodes start, once the store has the initial shards.
  // Whether `obt archive accept` would succeed. Otherwise the operator promotes or replaces the mirror.
  bool prepare_acceptance(std::span<const Receipt> failed_receipts);
  std::optional<std::string> find_remaining_work() const;

 private:
  using Step = std::function<bool()>;  // It is repeated while it returns false or throws Error.

  void add_step(const Step& step) { steps_.push_back(step); }
  void add_delay(Duration duration);
  void begin_outage(FaultType type);  // run_steps() prolongs it until outage_index_ is reset.
  void run_steps();
  void add_outage_steps(const MirrorFault& fault);
  void add_promotion_steps(const MirrorFault& fault);
  void add_recovery_steps();  // For a primary that has lost what its mirror has.
  void detach_forcibly();
  void remove_mirrored_objects(const Path& root);
  bool has_every_gateway_noticed_outage() const;
  void add_attachment_step();
  void promote_store();
  bool replace_primary();
  bool is_mirror_complete() const;
  bool has_destroyed_gateway() const;

  SimulationContext& context_;
  SimulatedNodes& nodes_;
  SimulatedFileSystem& disk_;
  SimulatedFaults& faults_;
  PublicationMonitor& publications_;
  const Path primary_root_ = context_.cluster.archive.store;
  std::deque<Step> steps_;
  std::size_t pending_count_ = 0;            // Of the faults whose time has not come.
  std::optional<std::size_t> outage_index_;  // Into Observation::faults, until a store works again.
  SimulatedFileSystem::Snapshot former_primary_;
  std::map<const MirrorFault*, SimulatedFileSystem::Snapshot> backups_;  // Of the mirror.
  std::size_t restore_count_ = 0;  // Of the primary's restores to which the operator has reacted.
  bool is_recovery_due_ = false;
  bool is_recovering_ = false;
  bool is_detached_ = false;  // The mirror may have no record of that.
  std::set<Path> lost_keys_;  // Those that the mirror has lost, until it has them again.
};

MirrorRole read_simulated_role(const SimulatedFileSystem& disk, const Path& root);  // Of the store at `root`.
// Does what the API does before it acknowledges a put. Throws Error.
void confirm_simulated_put(SimulationContext& context, SimulatedFileSystem& disk, const std::string& object);

}  // namespace obt
