// The record of custody events that the lab's promise checker and metrics read.
#pragma once

#include "format/manifest/fragment.h"

namespace obt {

enum class TraceEventType {
  kSent,            // `ranges` were handed to the link to `peer`.
  kSentBlind,       // The same, in a planned window in which `peer` is not heard.
  kSentRepair,      // The same, for ranges whose acknowledgment was revoked.
  kStored,          // A fragment from `peer` is verified and durable. Duplicates are recorded too.
  kSignalled,       // This node told `peer` that it holds `ranges` durably. Cumulative.
  kAcknowledged,    // Custodian `peer` newly acknowledged `ranges` to this node.
  kRevoked,         // Custodian `peer` lost `ranges`, or has been unreachable for the repair timeout.
  kEvicted,         // This node freed `ranges` of a transfer that is not final.
  kDiscarded,       // This node dropped `ranges` because they are corrupt.
  kReleased,        // This node freed all of a transfer because it is final.
  kManifestStored,  // This node has put a revision of the manifest into its ledger.
  kOffered,         // This node has begun to store `ranges` from the neighbor `peer`, which traces no kSent.
  kMaximum = kOffered,
};

struct TraceEvent {
  TraceEventType type = TraceEventType::kSent;
  TransferId id;
  Direction direction = Direction::kPush;
  NodeId peer = kNoNode;
  IntervalSet ranges;

  OBT_FIELDS(type, id, direction, peer, ranges)
};

// Called on the loop's thread. The implementation adds the node and the time.
class TraceSink {
 public:
  virtual ~TraceSink() = default;
  virtual void record_event(const TraceEvent& event) = 0;
};

}  // namespace obt
