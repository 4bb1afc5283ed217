// The routes and crosslinks of this node, and whose data its passes have carried.
#pragma once

#include "transport/link/relay_report.h"

namespace obt {

struct RelayStatus {
  std::vector<LinkStatus> crosslinks;
  std::vector<RouteStatus> routes;
  std::map<NodeId, RelayedBytes> relayed_totals;  // By source, since the process started.
};

class RelayStatistics {
 public:
  void add_report(const RelayReport& report) {
    status_.crosslinks = report.crosslinks;
    status_.routes = report.routes;
    for (const auto& [peer, sources] : report.traffic) {
      for (const auto& [source, bytes] : sources) {
        status_.relayed_totals[source] += bytes;
        new_traffic_[peer][source] += bytes;
      }
    }
  }

  const RelayStatus& get_status() const { return status_; }
  // By source: what the pass with `peer` has relayed since the previous call.
  std::map<NodeId, RelayedBytes> take_traffic(NodeId peer) {
    auto entry = new_traffic_.extract(peer);
    return entry ? std::move(entry.mapped()) : std::map<NodeId, RelayedBytes>();
  }

 private:
  RelayStatus status_;
  RelayedTraffic new_traffic_;
};

}  // namespace obt
