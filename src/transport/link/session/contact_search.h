// Finds contacts that the plan does not have. An orbital node beacons to every node of one role once in each
// search period. A station only answers.
#pragma once

#include "transport/link/session/peer_link.h"

namespace obt {

class ContactSearch {
 public:
  ContactSearch(const LinkContext& context, Role peer_role, std::function<void(NodeId peer)> send_beacon);

 private:
  void update_peers();
  void send_beacons();

  const LinkContext& context_;
  Role peer_role_;
  std::function<void(NodeId peer)> send_beacon_;
  Timer timer_;
  std::int64_t next_peer_index_;
  std::size_t listed_node_count_ = 0;  // Of the cluster, when peers_ was filled.
  std::vector<NodeId> peers_;
  Duration idle_period_{};
};

}  // namespace obt
