// How a gateway tells the others what the logs of orbital nodes hold, so that they need not poll the store.
#pragma once

#include "archive/object_store/record_format.h"
#include "archive/object_store/record_log.h"
#include "custody/messaging/message_router.h"

namespace obt {

// The publication log or the pull log of orbital_node reaches end.position.
struct LogEnd {
  NodeId orbital_node = kNoNode;
  Receipt end;
  // If `record` is not empty, the sender has just appended it at `start`.
  LogPosition start;
  Bytes record;

  OBT_FIELDS(orbital_node, end, start, record)
};

struct LogNotice {
  static constexpr MessageType kType = MessageType::kLogNotice;
  std::vector<LogEnd> logs;

  OBT_FIELDS(logs)
};

inline void send_log_end(const PeerTable& peers, MessageRouter& router, const std::set<NodeId>& gateways,
                         LogEnd log) {
  if (log.record.size() > kMaximumControlMessageBytes / 2) log.record.clear();
  const LogNotice notice{{std::move(log)}};
  for (const NodeId gateway : gateways) {
    if (peers.is_open(gateway)) router.send_message(gateway, notice);
  }
}

}  // namespace obt
