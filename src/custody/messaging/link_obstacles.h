// What is known to prevent contacts, besides silence.
#pragma once

#include "base/core/observer_list.h"
#include "transport/link/pass_sharing.h"
#include "transport/link/peer_mismatch.h"

namespace obt {

class LinkObstacles {
 public:
  void set_inhibited(bool is_inhibited) {
    if (std::exchange(is_inhibited_, is_inhibited) != is_inhibited) change_observers.notify_observers();
  }
  void set_awaiting_gateway(bool is_awaiting) {
    if (std::exchange(is_awaiting_gateway_, is_awaiting) != is_awaiting) change_observers.notify_observers();
  }
  void set_mismatch(NodeId peer, const std::optional<PeerMismatch>& mismatch) {
    mismatches_.erase(peer);
    if (mismatch) mismatches_.emplace(peer, *mismatch);
    change_observers.notify_observers();
  }
  void set_pass_grants(const PassGrants& grants) {
    pass_grants_ = grants;
    grant_observers.notify_observers();
  }

  // What other nodes that share the pass over `station` leave to this one.
  PassGrant get_pass_grant(NodeId station) const {
    const auto grant = pass_grants_.find(station);
    return grant != pass_grants_.end() ? grant->second : PassGrant{.has_downlink = true, .has_uplink = true};
  }
  bool is_inhibited() const { return is_inhibited_; }
  // An orbital node with a new disk may have forgotten that the fleet has removed a station.
  bool is_awaiting_gateway() const { return is_awaiting_gateway_; }
  const std::map<NodeId, PeerMismatch>& get_mismatches() const { return mismatches_; }

  ObserverList<> change_observers;
  ObserverList<> grant_observers;

 private:
  bool is_inhibited_ = false;
  bool is_awaiting_gateway_ = false;
  std::map<NodeId, PeerMismatch> mismatches_;
  PassGrants pass_grants_;
};

}  // namespace obt
