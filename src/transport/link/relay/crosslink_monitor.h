// Lists a problem for each planned crosslink that does not work.
#pragma once

#include "transport/link/session/encrypted_shard.h"

namespace obt {

inline constexpr ProblemKind kCrosslinkDownProblem{"crosslink_down", Severity::kWarning};

class CrosslinkMonitor {
 public:
  explicit CrosslinkMonitor(EncryptedShard& neighbors) : neighbors_(neighbors) {}

  void update_problems();  // Call it several times a second.

 private:
  struct Outage {
    MonotonicTime start_time;
    bool is_reported = false;
  };

  EncryptedShard& neighbors_;
  std::map<NodeId, Outage> outages_;  // By neighbor.
};

}  // namespace obt
