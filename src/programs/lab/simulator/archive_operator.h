// The simulated operator who runs `obt archive accept` once a gateway has reported store_rolled_back.
#pragma once

#include "programs/lab/simulator/simulated_node.h"

namespace obt {

class ArchiveOperator {
 public:
  ArchiveOperator(SimulationContext& context, const SimulatedNodes& nodes);

 private:
  void check_gateways();
  const SimulatedNode* find_stopped_gateway() const;

  SimulationContext& context_;
  const SimulatedNodes& nodes_;
  std::optional<Duration> report_time_;
};

}  // namespace obt
