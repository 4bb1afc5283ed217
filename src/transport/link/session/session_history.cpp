#include "transport/link/session/session_history.h"

namespace obt {
namespace {

constexpr Duration kClockTolerance = 2s;
constexpr std::size_t kRememberedBootCount = 8;

}  // namespace

bool SessionHistory::is_send_time_fresh(WallTime send_time, WallTime wall_time) const {
  return send_time > std::max(newest_send_time_, wall_time - kClockTolerance) &&
         send_time < wall_time + kClockTolerance;
}

bool SessionHistory::is_beacon_retired(const BeaconHeader& header) const {
  return std::ranges::any_of(last_packets_, [&](const BeaconHeader& last) {
    return last.session.boot_id == header.session.boot_id &&
           std::tie(header.session.number, header.packet_number) <=
               std::tie(last.session.number, last.packet_number);
  });
}

void SessionHistory::retire_session(const SessionId& session, std::uint64_t last_packet_number) {
  std::erase_if(last_packets_,
                [&](const BeaconHeader& last) { return last.session.boot_id == session.boot_id; });
  if (last_packets_.size() == kRememberedBootCount) last_packets_.erase(last_packets_.begin());
  last_packets_.push_back({session, last_packet_number});
}

}  // namespace obt
