// One node's view of the contact plan: for each peer, the windows that adjacent rows form.
#pragma once

#include <map>

#include "format/plan/contact_plan.h"
#include "format/plan/crosslink_plan.h"

namespace obt {

struct PlannedWindow {
  WallTime start;
  WallTime end;
  BitRate send_rate;  // Both rates are those of the row that is nearest to the time of the query.
  BitRate receive_rate;
  bool is_shifted = false;  // By the offset of the stations' clocks.

  // 0 inside the window.
  Duration get_distance(WallTime time) const {
    return std::max<Duration>({start - time, time - end + 1ns, 0s});
  }
  bool plans_transmission(WallTime time) const { return get_distance(time) == 0s && send_rate > BitRate{}; }
};

class PlannedWindows {
 public:
  PlannedWindows() = default;
  PlannedWindows(const ContactPlan& plan, NodeId self);
  PlannedWindows(std::span<const Crosslink> crosslinks, NodeId self);

  std::optional<PlannedWindow> find_nearest_window(NodeId peer, WallTime time) const;
  std::vector<NodeId> list_peers_near_window(WallTime time, Duration maximum_distance) const;
  WallTime get_plan_end() const { return spans_.empty() ? WallTime::min() : spans_.back().latest_end; }
  // The median over this node's rows, for a contact that the plan does not have. 0 if there are no rows.
  BitRate get_typical_send_rate() const { return typical_send_rate_; }
  BitRate get_peak_receive_rate() const { return peak_receive_rate_; }

 private:
  struct Row {
    WallTime start;
    PlannedWindow window;
  };

  struct Span {
    NodeId peer = kNoNode;
    WallTime start;
    WallTime end;
    WallTime latest_end;  // Of this span and all earlier ones.
  };

  void index_windows();

  std::vector<Span> spans_;                          // One for each window, sorted by start.
  std::map<NodeId, std::vector<Row>> rows_by_peer_;  // Sorted by start.
  BitRate typical_send_rate_;
  BitRate peak_receive_rate_;
};

using SharedWindows = std::shared_ptr<const PlannedWindows>;

}  // namespace obt
