// The simulated operator who runs `obt fleet apply`.
#pragma once

#include "base/security/fleet_editor.h"
#include "programs/lab/simulator/simulated_node.h"

namespace obt {

KeyPair create_simulated_fleet_key();

class FleetOperator {
 public:
  FleetOperator(SimulationContext& context, const SimulatedNodes& nodes);

  // Every running member must get the last version, and end its rotation.
  std::optional<std::string> find_unfinished_change() const;

 private:
  void apply_change(const FleetChange& change);
  void revise_document(const std::vector<const SimulatedNode*>& gateways);
  void run_command();

  SimulationContext& context_;
  const SimulatedNodes& nodes_;
  std::set<NodeId> excluded_nodes_;
  std::size_t scheduled_count_ = 0;
  bool is_polling_ = false;
  bool requests_new_keys_ = false;
  bool needs_revision_ = false;
  SharedFleetDocument document_ = std::make_shared<FleetDocument>();
};

}  // namespace obt
