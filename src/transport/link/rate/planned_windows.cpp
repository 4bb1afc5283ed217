#include "transport/link/rate/planned_windows.h"

#include "format/plan/pass.h"

namespace obt {

namespace {

// Each neighbor of `self` takes the role of a station.
ContactPlan convert_to_contacts(std::span<const Crosslink> crosslinks, NodeId self) {
  std::vector<Contact> contacts;
  for (const auto& [node, peer, start, end, rate] : crosslinks) {
    if (node == self || peer == self)
      contacts.push_back({self, node == self ? peer : node, start, end, rate, rate});
  }
  return {0, std::move(contacts)};
}

}  // namespace

PlannedWindows::PlannedWindows(std::span<const Crosslink> crosslinks, NodeId self)
    : PlannedWindows(convert_to_contacts(crosslinks, self), self) {}

PlannedWindows::PlannedWindows(const ContactPlan& plan, NodeId self) {
  std::vector<BitRate> send_rates;
  for (const Pass& pass : group_passes(plan.list_upcoming_contacts(self, WallTime::min(), SIZE_MAX))) {
    const bool is_orbital = pass.node == self;
    for (const Contact& row : pass.rows) {
      PlannedWindow window{pass.start, pass.end, row.downlink, row.uplink};
      if (!is_orbital) std::swap(window.send_rate, window.receive_rate);
      if (window.send_rate > BitRate{}) send_rates.push_back(window.send_rate);
      peak_receive_rate_ = std::max(peak_receive_rate_, window.receive_rate);
      rows_by_peer_[is_orbital ? pass.station : pass.node].push_back({row.start, window});
    }
  }
  std::ranges::sort(send_rates);
  if (!send_rates.empty()) typical_send_rate_ = send_rates[send_rates.size() / 2];
  index_windows();
}

void PlannedWindows::index_windows() {
  for (const auto& [peer, rows] : rows_by_peer_) {
    for (const Row& row : rows) {
      if (row.start == row.window.start) spans_.push_back({peer, row.start, row.window.end});
    }
  }
  std::ranges::stable_sort(spans_, {}, &Span::start);
  WallTime latest_end = WallTime::min();
  for (Span& span : spans_) span.latest_end = latest_end = std::max(latest_end, span.end);
}

std::optional<PlannedWindow> PlannedWindows::find_nearest_window(NodeId peer, WallTime time) const {
  const auto entry = rows_by_peer_.find(peer);
  if (entry == rows_by_peer_.end()) return std::nullopt;
  const std::vector<Row>& rows = entry->second;
  const auto next = std::ranges::upper_bound(rows, time, {}, &Row::start);
  if (next == rows.begin()) return next->window;
  const PlannedWindow& previous = std::prev(next)->window;
  const bool is_next_nearer =
      next != rows.end() && next->window.get_distance(time) < previous.get_distance(time);
  return is_next_nearer ? next->window : previous;
}

std::vector<NodeId> PlannedWindows::list_peers_near_window(WallTime time, Duration maximum_distance) const {
  std::vector<NodeId> peers;
  const WallTime earliest_time = time - maximum_distance;
  for (auto span = std::ranges::upper_bound(spans_, earliest_time, {}, &Span::latest_end);
       span != spans_.end() && span->start <= time + maximum_distance; ++span) {
    if (span->end > earliest_time) peers.push_back(span->peer);
  }
  return peers;
}

}  // namespace obt
