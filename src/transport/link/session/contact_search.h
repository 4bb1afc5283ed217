// Finds contacts that the plan does not have. An orbital node beacons to every station once in each search
// period, and a station only answers.
#pragma once

#include "transport/link/session/peer_link.h"

namespace obt {

class ContactSearch {
 public:
  ContactSearch(const LinkContext& context, std::function<void(NodeId station)> send_beacon);

 private:
  void update_stations();
  void send_beacons();

  const LinkContext& context_;
  std::function<void(NodeId station)> send_beacon_;
  Timer timer_;
  std::int64_t next_station_index_;
  std::size_t listed_node_count_ = 0;  // Of the cluster, when stations_ was filled.
  std::vector<NodeId> stations_;
  Duration idle_period_{};
};

}  // namespace obt
