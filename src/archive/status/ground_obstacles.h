// What the stations have told an orbital node that keeps its pushes from becoming visible.
#pragma once

#include "archive/status/reason.h"
#include "custody/messaging/peer_table.h"

namespace obt {

class GroundObstacles {
 public:
  GroundObstacles(const NodeContext& context, PeerTable& peers, std::function<void()> handle_change);

  // A station through which a large file passes is full only for moments, which do not count.
  bool is_full(NodeId station) const { return full_stations_.contains(station); }
  const std::optional<Reason>& get_archive_obstacle() const {
    return archive_obstacle_;
  }  // At the last contact.
  void handle_contact_change(NodeId station);
  void handle_status(NodeId station, const PeerStatus& status);

 private:
  bool update_fullness(NodeId station, const PeerStatus& status);  // Returns whether is_full() has changed.
  std::optional<Reason> find_archive_obstacle() const;

  const NodeContext& context_;
  const PeerTable& peers_;
  const std::function<void()> handle_change_;
  std::map<NodeId, MonotonicTime> full_since_times_;
  std::set<NodeId> full_stations_;
  std::optional<Reason> archive_obstacle_;
};

}  // namespace obt
