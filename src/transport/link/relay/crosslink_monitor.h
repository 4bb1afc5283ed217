// Lists a problem for each planned crosslink that does not work.
#pragma once

#include "transport/link/session/encrypted_link_set.h"

namespace obt {

inline constexpr ProblemKind kCrosslinkDownProblem{"crosslink_down", Severity::kWarning};

class CrosslinkMonitor {
 public:
  explicit CrosslinkMonitor(EncryptedLinkSet& neighbors) : neighbors_(neighbors) {}

  void update_problems();  // Call it several times a second.

 private:
  struct Outage {
    MonotonicTime start_time;
    bool is_reported = false;
  };

  EncryptedLinkSet& neighbors_;
  std::map<NodeId, Outage> outages_;  // By neighbor.
};

}  // namespace obt
