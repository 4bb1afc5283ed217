#include "format/plan/relayed_contacts.h"

#include <queue>
#include <unordered_map>

namespace obt {
namespace {

constexpr std::size_t kMaximumRouteCountPerHolder = 2;  // With different first hops.
constexpr std::size_t kMaximumConcurrentPassCount = 8;
constexpr std::size_t kMaximumRelayedRowCount = 250'000;  // About 3 MB when encoded.
constexpr Duration kSweepDuration = 30min;
constexpr std::size_t kTypicalRowCountPerPass = 5;

struct HolderRoute {
  NodeId holder = kNoNode;
  BitRate rate{UINT64_MAX};  // Of its slowest crosslink.
  std::size_t hop_count = 0;
  NodeId first_hop = kNoNode;
  BitRate first_hop_rate;

  // The best route is the greatest.
  bool operator<(const HolderRoute& other) const {
    return std::tuple(rate, other.hop_count, other.holder, other.first_hop) <
           std::tuple(other.rate, hop_count, holder, first_hop);
  }
};

// The crosslinks of one node at a time that only increases.
class CrosslinkCursor {
 public:
  explicit CrosslinkCursor(std::vector<Crosslink> rows) : rows_(std::move(rows)) {}

  // Returns the time of the next change.
  WallTime advance_time(WallTime time) {
    std::erase_if(open_rows_, [&](const Crosslink& row) { return row.end <= time; });
    for (; next_index_ < rows_.size() && rows_[next_index_].start <= time; ++next_index_) {
      const Crosslink& row = rows_[next_index_];
      if (row.end > time && row.rate > BitRate{}) open_rows_.push_back(row);
    }
    WallTime change_time = next_index_ < rows_.size() ? rows_[next_index_].start : WallTime::max();
    for (const Crosslink& row : open_rows_) change_time = std::min(change_time, row.end);
    return change_time;
  }
  std::span<const Crosslink> get_open_rows() const { return open_rows_; }

 private:
  std::vector<Crosslink> rows_;
  std::size_t next_index_ = 0;
  std::vector<Crosslink> open_rows_;
};

// Goes through the plan in intervals in which the routes do not change.
class RelaySweep {
 public:
  RelaySweep(const ContactPlan& plan, NodeId source) : plan_(plan), source_(source) {}

  std::vector<Contact> list_rows(WallTime time, std::size_t limit) {
    while (time < WallTime::max() && rows_.size() < limit) {
      const WallTime change_time = find_routes(time);
      time = std::max(time, find_next_start(time, change_time));
      if (time == change_time) continue;
      const WallTime end_time = change_time - kSweepDuration > time ? time + kSweepDuration : change_time;
      time = sweep_interval(time, end_time, limit);
    }
    return std::move(rows_);
  }

 private:
  struct Candidate {
    Contact row;
    const HolderRoute* route = nullptr;
  };

  // Dijkstra's search for the fastest, then the shortest routes. Returns the time until which they hold.
  WallTime find_routes(WallTime time) {
    WallTime change_time = WallTime::max();
    routes_.clear();
    std::priority_queue<HolderRoute> queue;
    std::size_t holder_count = 0;
    for (queue.push({source_}); !queue.empty();) {
      const HolderRoute route = queue.top();
      queue.pop();
      const std::size_t route_count = std::ranges::count(routes_, route.holder, &HolderRoute::holder);
      const bool is_repeated = std::ranges::any_of(routes_, [&](const HolderRoute& other) {
        return other.holder == route.holder &&
               (other.first_hop == route.first_hop || other.holder == source_);
      });
      if (is_repeated || route_count == kMaximumRouteCountPerHolder) continue;
      if (route_count == 0 && holder_count++ > kMaximumHolderCount) break;
      routes_.push_back(route);
      if (route.hop_count == kMaximumRouteHopCount) continue;
      auto cursor = cursors_.find(route.holder);
      if (cursor == cursors_.end())
        cursor = cursors_.emplace(route.holder, plan_.list_crosslinks(route.holder)).first;
      change_time = std::min(change_time, cursor->second.advance_time(time));
      for (const Crosslink& link : cursor->second.get_open_rows()) {
        const NodeId peer = link.node == route.holder ? link.peer : link.node;
        const bool is_first_hop = route.hop_count == 0;
        queue.push({peer, std::min(route.rate, link.rate), route.hop_count + 1,
                    is_first_hop ? peer : route.first_hop, is_first_hop ? link.rate : route.first_hop_rate});
      }
    }
    std::ranges::stable_sort(routes_, {}, &HolderRoute::hop_count);
    return change_time;
  }

  // Of another node's row, or end_time.
  WallTime find_next_start(WallTime time, WallTime end_time) const {
    for (const HolderRoute& route : std::span(routes_).subspan(1)) {
      for (const Contact& row : plan_.list_upcoming_contacts(route.holder, time, 1, end_time))
        end_time = row.start;
    }
    return end_time;
  }

  // Returns the time that it has reached.
  WallTime sweep_interval(WallTime time, WallTime end_time, std::size_t limit) {
    std::vector<Candidate> candidates;  // In the order of preference.
    for (const HolderRoute& route : std::span(routes_).subspan(1)) {
      for (const Contact& row : plan_.list_upcoming_contacts(route.holder, time, SIZE_MAX, end_time))
        candidates.push_back({row, &route});
    }
    std::vector<const Candidate*> waiting;
    waiting.reserve(candidates.size());
    for (const Candidate& candidate : candidates) waiting.push_back(&candidate);
    std::ranges::sort(waiting, std::greater(),
                      [](const Candidate* candidate) { return candidate->row.start; });
    std::vector<const Candidate*> open;
    while (time < end_time && rows_.size() < limit) {
      for (; !waiting.empty() && waiting.back()->row.start <= time; waiting.pop_back())
        open.insert(std::ranges::upper_bound(open, waiting.back()), waiting.back());
      std::erase_if(open, [&](const Candidate* candidate) { return candidate->row.end <= time; });
      WallTime next_time = waiting.empty() ? end_time : waiting.back()->row.start;
      for (const Candidate* candidate : open) next_time = std::min(next_time, candidate->row.end);
      select_rows(open, time, next_time);
      time = next_time;
    }
    return time;
  }

  // The nearest passes get the capacity of the source's own crosslinks first.
  void select_rows(std::span<const Candidate* const> candidates, WallTime start, WallTime end) {
    std::vector<Contact> rows;
    std::map<NodeId, std::uint64_t> booked_rates;  // By first hop.
    for (const Candidate* candidate : candidates) {
      const auto& [pass, route] = *candidate;
      // A pass without an uplink carries only its holder's data.
      if (std::min(pass.downlink, pass.uplink) == BitRate{}) continue;
      auto row = std::ranges::find(rows, std::pair(pass.node, pass.station), get_pair);
      if (row == rows.end() && rows.size() == kMaximumConcurrentPassCount) continue;
      if (row == rows.end())
        row = rows.insert(row, {pass.node, pass.station, start, end, {}, std::min(pass.uplink, route->rate)});
      std::uint64_t& booked_rate = booked_rates[route->first_hop];
      const std::uint64_t rate =
          std::min({std::max(pass.downlink, row->downlink).bits_per_second - row->downlink.bits_per_second,
                    route->rate.bits_per_second, route->first_hop_rate.bits_per_second - booked_rate});
      booked_rate += rate;
      row->downlink.bits_per_second += rate;
    }
    for (const Contact& row : rows) append_row(row);
  }

  static std::pair<NodeId, NodeId> get_pair(const Contact& row) { return {row.node, row.station}; }

  void append_row(const Contact& row) {
    const auto [entry, is_first] = last_row_indexes_.try_emplace(get_pair(row));
    if (!is_first) {
      Contact& last = rows_[entry->second];
      if (last == Contact{row.node, row.station, last.start, row.start, row.downlink, row.uplink}) {
        last.end = row.end;
        return;
      }
    }
    entry->second = rows_.size();
    rows_.push_back(row);
  }

  const ContactPlan& plan_;
  NodeId source_;
  std::unordered_map<NodeId, CrosslinkCursor> cursors_;
  std::vector<HolderRoute> routes_;  // By hop count, so the source is first.
  std::vector<Contact> rows_;
  std::map<std::pair<NodeId, NodeId>, std::size_t> last_row_indexes_;
};

template <typename Row>
std::vector<Row> select_upcoming_rows(const std::vector<Row>& rows, WallTime time, std::size_t limit) {
  std::vector<Row> upcoming;
  for (auto row = rows.begin(); row != rows.end() && upcoming.size() < limit; ++row) {
    if (row->end > time) upcoming.push_back(*row);
  }
  return upcoming;
}

}  // namespace

std::vector<Contact> list_relayed_contacts(const ContactPlan& plan, NodeId orbital_node, WallTime time,
                                           std::size_t limit) {
  const RelayPlan& relay_plan = plan.get_relay_plan();
  if (relay_plan.relayed_contacts) return select_upcoming_rows(*relay_plan.relayed_contacts, time, limit);
  if (relay_plan.crosslinks.empty()) return {};
  return RelaySweep(plan, orbital_node).list_rows(time, std::min(limit, kMaximumRelayedRowCount));
}

std::vector<Pass> list_reachable_passes(const ContactPlan& plan, NodeId orbital_node, WallTime time,
                                        std::size_t limit) {
  std::vector<Pass> passes = list_upcoming_passes(plan, orbital_node, time, limit);
  std::ranges::move(
      group_passes(list_relayed_contacts(plan, orbital_node, time, kTypicalRowCountPerPass * limit)),
      std::back_inserter(passes));
  std::ranges::stable_sort(passes, {}, &Pass::start);
  passes.resize(std::min(passes.size(), limit));
  return passes;
}

ContactPlan select_orbital_part(const ContactPlan& plan, NodeId orbital_node, WallTime time,
                                std::size_t row_limit) {
  RelayPlan relay_plan{select_upcoming_rows(plan.list_crosslinks(orbital_node), time, row_limit),
                       plan.get_relay_plan().is_loaded};
  if (std::vector<Contact> rows = list_relayed_contacts(plan, orbital_node, time, row_limit); !rows.empty())
    relay_plan.relayed_contacts = std::move(rows);
  return {plan.get_version(), plan.list_upcoming_contacts(orbital_node, time, row_limit),
          std::move(relay_plan)};
}

}  // namespace obt
