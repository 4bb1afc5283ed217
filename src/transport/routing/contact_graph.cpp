#include "transport/routing/contact_graph.h"

#include <algorithm>

namespace obt {

RouteSearch::RouteSearch(const ContactGraph& graph, NodeId source, NodeId destination)
    : graph_(graph), destination_(destination), paths_{{source}} {
  for (std::size_t index = 0; index < graph.contacts.size(); ++index) {
    outgoing_contacts_[graph.contacts[index].from].push_back(index);
  }
  candidates_.emplace(0, 0);
}

std::optional<Route> RouteSearch::find_next_route() {
  while (!candidates_.empty()) {
    const auto [arrival_time, path_index] = candidates_.top();
    candidates_.pop();
    if (paths_[path_index].node != destination_) {
      extend_path(path_index, arrival_time);
      continue;
    }
    Route route{.best_delivery_time = arrival_time};
    for (std::size_t index = path_index; index != 0; index = paths_[index].parent_index) {
      route.hops.push_back(paths_[index].contact_index);
    }
    std::ranges::reverse(route.hops);
    return route;
  }
  return std::nullopt;
}

void RouteSearch::extend_path(std::size_t path_index, double arrival_time) {
  for (const std::size_t contact_index : outgoing_contacts_[paths_[path_index].node]) {
    const GraphContact& contact = graph_.contacts[contact_index];
    if (contact.end <= arrival_time || visits_node(path_index, contact.to)) continue;
    candidates_.emplace(std::max(arrival_time, contact.start) + contact.delay, paths_.size());
    paths_.push_back({contact.to, path_index, contact_index});
  }
}

bool RouteSearch::visits_node(std::size_t path_index, NodeId node) const {
  while (path_index != 0 && paths_[path_index].node != node) path_index = paths_[path_index].parent_index;
  return paths_[path_index].node == node;
}

VolumeLedger::VolumeLedger(const ContactGraph& graph) : graph_(graph) {
  for (const GraphContact& contact : graph.contacts) {
    idle_times_.push_back(contact.start + contact.backlog / contact.rate);
  }
}

RouteBooking VolumeLedger::book_route(const Route& route) {
  const auto get_contact = [&](std::size_t hop) -> const GraphContact& {
    return graph_.contacts[route.hops[hop]];
  };
  const std::size_t hop_count = route.hops.size();
  RouteBooking booking{kUnlimited, std::vector<Transmission>(hop_count)};

  double arrival_time = 0;
  for (std::size_t hop = 0; hop < hop_count; ++hop) {
    booking.hops[hop].first_byte_time = std::max(arrival_time, idle_times_[route.hops[hop]]);
    arrival_time = booking.hops[hop].first_byte_time + get_contact(hop).delay;
  }

  // A hop is useful until the earliest end among it and its successors.
  double stop_time = kUnlimited;
  for (std::size_t hop = hop_count; hop-- > 0;) {
    Transmission& transmission = booking.hops[hop];
    stop_time = std::min(stop_time, get_contact(hop).end);
    booking.volume =
        std::clamp(get_contact(hop).rate * (stop_time - transmission.first_byte_time), 0.0, booking.volume);
    if (hop + 1 == hop_count) continue;
    const double storage_limit =
        compute_storage_limit(get_contact(hop), get_contact(hop + 1), transmission.first_byte_time,
                              booking.hops[hop + 1].first_byte_time, stop_time);
    if (storage_limit < booking.volume) {
      booking.volume = storage_limit;
      transmission.last_byte_time = stop_time;  // The full relay slows the sender for the rest of the hop.
    }
  }

  arrival_time = 0;
  for (std::size_t hop = 0; hop < hop_count && booking.volume > 0; ++hop) {
    Transmission& transmission = booking.hops[hop];
    transmission.last_byte_time =
        std::max({transmission.last_byte_time, arrival_time,
                  transmission.first_byte_time + booking.volume / get_contact(hop).rate});
    idle_times_[route.hops[hop]] = transmission.last_byte_time;
    arrival_time = transmission.last_byte_time + get_contact(hop).delay;
  }
  return booking;
}

// A relay accepts its free storage, and what passes through it while both contacts are open.
double VolumeLedger::compute_storage_limit(const GraphContact& inbound, const GraphContact& outbound,
                                           double inbound_start, double outbound_start,
                                           double stop_time) const {
  const auto storage = graph_.storage.find(inbound.to);
  if (storage == graph_.storage.end()) return kUnlimited;
  const double overlap_start = std::max(inbound_start + inbound.delay, outbound.start);
  const double queued_volume = (outbound_start - overlap_start) * outbound.rate;
  const double relayed_volume =
      std::max(0.0, stop_time - overlap_start) * std::min(inbound.rate, outbound.rate);
  return std::max(0.0, storage->second - queued_volume) + relayed_volume;
}

}  // namespace obt
