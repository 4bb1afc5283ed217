// The links of an orbital node in a fleet with crosslinks (docs/crosslinks.md).
//
// The client sees only contacts with stations, some of which are relayed. Crosslinks end here, and other
// nodes' datagrams are forwarded at once, so the node stores none of them.
#pragma once

#include "transport/link/link_set.h"

namespace obt {

class RelayLinkSet : public LinkSet {
 public:
  virtual void set_crosslink_windows(SharedWindows windows) = 0;
  virtual void set_pass_demand(const PassDemand& demand) = 0;
  virtual void set_announcement(Bytes announcement) = 0;
  virtual void send_neighbor_message(const std::vector<NodeId>& hops, const Buffer& message) = 0;
};

std::unique_ptr<RelayLinkSet> create_relay_link_set(const LinkSetEnvironment& environment,
                                                    LinkSetClient& client);

}  // namespace obt
