// Observes the passes that this node holds, for the sources that share them.
//
// While only other sources send, the holder's own contact has too few reports to show a queue, and times out
// long after the pass has ended. So the holder requests further reports.
#pragma once

#include "transport/link/relay/circuit_table.h"
#include "transport/link/session/encrypted_link_set.h"

namespace obt {

class PassMonitor {
 public:
  explicit PassMonitor(EncryptedLinkSet& stations) : stations_(stations) {}

  // The passes that can carry relayed contacts, by station.
  std::vector<ObservedPass> observe_passes(const CircuitTable& circuits);

 private:
  enum class Liveness { kHeard, kSilent, kEnded };

  struct Measurement {
    MonotonicTime start_time;
    MonotonicTime next_request_time;
  };

  bool has_ended_as_planned(const LinkStatus& link, WallTime planned_end) const;
  Liveness measure_liveness(PeerLink& link, WallTime planned_end, Measurement& measurement) const;

  EncryptedLinkSet& stations_;
  const LinkContext& context_ = stations_.get_context();
  std::map<NodeId, Measurement> measurements_;  // By the station of each pass that is shared.
};

}  // namespace obt
