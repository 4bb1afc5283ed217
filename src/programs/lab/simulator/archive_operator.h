// The simulated operator who runs `obt archive accept` once a gateway has reported store_rolled_back. If
// that is refused for the sake of the mirror, MirrorFaults continues.
#pragma once

#include "programs/lab/simulator/mirror_faults.h"

namespace obt {

class ArchiveOperator {
 public:
  ArchiveOperator(SimulationContext& context, const SimulatedNodes& nodes, MirrorFaults& mirror_faults);

 private:
  void check_gateways();
  const SimulatedNode* find_stopped_gateway() const;

  SimulationContext& context_;
  const SimulatedNodes& nodes_;
  MirrorFaults& mirror_faults_;
  std::optional<Duration> report_time_;
};

}  // namespace obt
