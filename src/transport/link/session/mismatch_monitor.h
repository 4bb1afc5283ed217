// Reports a problem while a peer's beacons show that it is incompatible with this node.
#pragma once

#include "transport/link/link_set.h"

namespace obt {

// Most of the evidence is unauthenticated, so it changes only what the operator is told.
class MismatchMonitor {
 public:
  MismatchMonitor(const LinkSetEnvironment& environment, LinkStatus& status)
      : environment_(environment), status_(status) {}

  // Returns whether to answer with a beacon, from which the peer learns of the mismatch too.
  bool record_mismatch(const PeerMismatch& mismatch);
  void clear_mismatch();

 private:
  const LinkSetEnvironment& environment_;
  LinkStatus& status_;
  int beacon_count_ = 0;  // Since the last compatible one.
  MonotonicTime next_answer_time_ = MonotonicTime::min();
};

}  // namespace obt
