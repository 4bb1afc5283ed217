// Faults of single requests that change the object store, which hit a gateway inside a worker job.
#pragma once

#include "programs/lab/simulator/simulated_node.h"

namespace obt {

class StoreRequestFaults {
 public:
  using CrashHandler = std::function<void(SimulatedNode& gateway, Duration outage)>;

  StoreRequestFaults(SimulationContext& context, CrashHandler crash_gateway)
      : context_(context), crash_gateway_(std::move(crash_gateway)) {}

  void add_fault(SimulatedNode& gateway,
                 const DeviceFault& fault);  // kLostStoreReplies, kStoreStall or kStoreCrash.

 private:
  struct GatewayFaults {
    Duration reply_loss_end{};
    std::uint64_t change_count = 0;
    std::map<std::uint64_t, const DeviceFault*>
        interruptions;  // By the value of change_count that triggers each.
  };

  void run_change(SimulatedNode& gateway, const StoreChange& change);
  void run_unreliable_change(const StoreChange& change);

  SimulationContext& context_;
  CrashHandler crash_gateway_;
  std::map<NodeId, GatewayFaults> faults_;
};

}  // namespace obt
