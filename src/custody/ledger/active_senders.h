// Counts the peers that have sent in the last second, at a cost that does not grow with their number.
#pragma once

#include <list>
#include <unordered_map>

#include "base/core/units.h"

namespace obt {

class ActiveSenders {
 public:
  void record_activity(NodeId peer, MonotonicTime now) {
    const auto [position, is_new] = positions_.try_emplace(peer);
    if (is_new) position->second = senders_.insert(senders_.end(), Sender{peer, now});
    position->second->activity_time = now;
    senders_.splice(senders_.end(), senders_, position->second);
  }

  // `included_peer` counts even if it is inactive.
  std::size_t count_senders(NodeId included_peer, MonotonicTime now) {
    for (; !senders_.empty() && now - senders_.front().activity_time >= 1s; senders_.pop_front())
      positions_.erase(senders_.front().peer);
    return senders_.size() + (positions_.contains(included_peer) ? 0 : 1);
  }

 private:
  struct Sender {
    NodeId peer = kNoNode;
    MonotonicTime activity_time;
  };

  std::list<Sender> senders_;  // Least recently active first.
  std::unordered_map<NodeId, std::list<Sender>::iterator> positions_;
};

}  // namespace obt
