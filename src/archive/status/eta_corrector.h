// On a gateway: postpones the ETAs that count on a station which is unreachable. Orbital nodes cannot know
// that.
#pragma once

#include "archive/status/fleet_records.h"
#include "archive/status/transfer_status.h"
#include "custody/messaging/peer_table.h"
#include "format/plan/pass.h"
#include "transport/routing/scheduler.h"

namespace obt {

class EtaCorrector {
 public:
  EtaCorrector(const NodeContext& context, const PeerTable& peers, std::function<void()> handle_change);

  void handle_contact_change() { update_timer_.arm_after(0s); }

  // `summary` is the last one of the transfer's orbital node, or null.
  void correct_status(TransferStatus& status, const NodeSummary* summary) const;
  const std::set<NodeId>& get_unreachable_stations() const { return unreachable_stations_; }
  StationOutages list_station_outages() const;

 private:
  void update_stations();
  double compute_reachable_fraction(std::span<const Pass> passes, BitRate Contact::*rate) const;

  const NodeContext& context_;
  const PeerTable& peers_;
  const std::function<void()> handle_change_;
  std::set<NodeId> unreachable_stations_;
  Timer update_timer_{context_.loop, [this] { update_stations(); }};
};

}  // namespace obt
