// Contact graph routing with volumes, after CCSDS 734.3-B-1 (SABR).
// Times are seconds from an arbitrary origin, volumes are bytes, and rates are bytes per second.
#pragma once

#include <limits>
#include <map>
#include <queue>
#include <vector>

#include "base/core/units.h"

namespace obt {

inline constexpr double kUnlimited = std::numeric_limits<double>::infinity();

// A one-way contact.
struct GraphContact {
  NodeId from = kNoNode;
  NodeId to = kNoNode;
  double start = 0;
  double end = 0;
  double rate = 0;  // Greater than 0.
  double delay = 0;
  double backlog = 0;  // The volume that is queued ahead of every booking.
};

struct ContactGraph {
  std::vector<GraphContact> contacts;
  std::map<NodeId, double> storage;  // What a relay can hold, including its backlog. Absent: unlimited.
};

struct Route {
  std::vector<std::size_t> hops;  // Indexes into ContactGraph::contacts.
  double best_delivery_time = 0;  // Of the first byte, if no other traffic is queued.
};

// Enumerates the loop-free routes lazily, by best-first search. `graph` must outlive the search.
class RouteSearch {
 public:
  RouteSearch(const ContactGraph& graph, NodeId source, NodeId destination);
  std::optional<Route> find_next_route();  // In order of best_delivery_time.

 private:
  // A path from the source: the path `parent_index`, extended by one contact. Index 0 is the empty path.
  struct PathStep {
    NodeId node = kNoNode;
    std::size_t parent_index = 0;
    std::size_t contact_index = 0;
  };
  using Candidate = std::pair<double, std::size_t>;  // The arrival time and the index of a path.

  void extend_path(std::size_t path_index, double arrival_time);
  bool visits_node(std::size_t path_index, NodeId node) const;

  const ContactGraph& graph_;
  NodeId destination_;
  std::map<NodeId, std::vector<std::size_t>> outgoing_contacts_;
  std::vector<PathStep> paths_;
  std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>> candidates_;
};

struct Transmission {
  double first_byte_time = 0;
  double last_byte_time = 0;
};

struct RouteBooking {
  double volume = 0;
  std::vector<Transmission> hops;
};

// Tracks the unbooked time of each contact. `graph` must outlive the ledger.
class VolumeLedger {
 public:
  explicit VolumeLedger(const ContactGraph& graph);
  // Books all the volume that `route` can carry after the earlier bookings. One hop must have a finite end.
  RouteBooking book_route(const Route& route);

 private:
  double compute_storage_limit(const GraphContact& inbound, const GraphContact& outbound,
                               double inbound_start, double outbound_start, double stop_time) const;

  const ContactGraph& graph_;
  std::vector<double> idle_times_;  // By contact: its earliest transmission opportunity.
};

}  // namespace obt
