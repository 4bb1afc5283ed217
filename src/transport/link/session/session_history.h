// What a node remembers of a peer's earlier sessions, to recognize replayed beacons. Its size is bounded.
#pragma once

#include "transport/link/session/packet_format.h"

namespace obt {

class SessionHistory {
 public:
  explicit SessionHistory(WallTime boot_time) : newest_send_time_(boot_time) {}

  // Whether send_time is near wall_time, and later than this node's start and every accepted beacon.
  bool is_send_time_fresh(WallTime send_time, WallTime wall_time) const;
  void record_send_time(WallTime send_time) { newest_send_time_ = std::max(newest_send_time_, send_time); }

  // A blind sender does not learn of a close, so its session may resume at a higher packet number.
  bool is_beacon_retired(const BeaconHeader& header) const;
  void retire_session(const SessionId& session, std::uint64_t last_packet_number);

 private:
  WallTime newest_send_time_;
  std::vector<BeaconHeader> last_packets_;  // One for each recent boot of the peer.
};

}  // namespace obt
