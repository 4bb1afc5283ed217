#include "transport/routing/delivery_curve.h"

#include <cmath>

namespace obt {
namespace {

// Exceeds the rounding error of a volume, so that the curve covers the last byte of the queue.
constexpr double kRoundingVolume = 64;

// A booked route. Its bytes cross the space link, and arrive, at constant rates.
struct Flow {
  double volume = 0;
  Transmission space_hop;
  Transmission last_hop;
};

double get_duration(const Transmission& hop) { return hop.last_byte_time - hop.first_byte_time; }
double get_fraction_at(const Transmission& hop, double time) {
  return (time - hop.first_byte_time) / get_duration(hop);
}
double get_time_at(const Transmission& hop, double fraction) {
  return std::lerp(hop.first_byte_time, hop.last_byte_time, fraction);
}

// Books routes until they carry `volume` and no further route could complete it sooner.
std::vector<Flow> book_flows(const ContactGraph& graph, NodeId orbital_node, Direction direction,
                             double volume) {
  const bool is_push = direction == Direction::kPush;
  RouteSearch search(graph, is_push ? orbital_node : kArchiveVertex, is_push ? kArchiveVertex : orbital_node);
  VolumeLedger ledger(graph);
  std::vector<Flow> flows;
  double completion_bound = 0;
  while (const std::optional<Route> route = search.find_next_route()) {
    if (volume <= 0 && route->best_delivery_time >= completion_bound) break;
    const RouteBooking booking = ledger.book_route(*route);
    if (booking.volume < 1) continue;
    flows.push_back(
        {booking.volume, is_push ? booking.hops.front() : booking.hops.back(), booking.hops.back()});
    if (volume > 0) completion_bound = std::max(completion_bound, booking.hops.back().last_byte_time);
    volume -= booking.volume;
  }
  return flows;
}

// Calls visit(start, end, total_rate, active_flows), in time order, for each interval in which a constant,
// non-empty set of flows transmits on `hop`.
void visit_intervals(const std::vector<Flow>& flows, Transmission Flow::*hop, const auto& visit) {
  std::vector<std::pair<double, const Flow*>> events;
  for (const Flow& flow : flows) {
    events.emplace_back((flow.*hop).first_byte_time, &flow);
    events.emplace_back((flow.*hop).last_byte_time, &flow);
  }
  std::ranges::sort(events);
  std::vector<const Flow*> active_flows;
  double previous_time = 0;
  for (const auto& [time, flow] : events) {
    if (time > previous_time && !active_flows.empty()) {
      double total_rate = 0;
      for (const Flow* active : active_flows) total_rate += active->volume / get_duration(active->*hop);
      visit(previous_time, time, total_rate, active_flows);
    }
    previous_time = time;
    if (std::erase(active_flows, flow) == 0) active_flows.push_back(flow);
  }
}

// Keeps the `volume` bytes that arrive first.
void trim_flows(std::vector<Flow>& flows, double volume) {
  double completion_time = kUnlimited;
  visit_intervals(flows, &Flow::last_hop, [&](double start, double end, double rate, const auto&) {
    if (volume > 0 && volume <= rate * (end - start)) completion_time = start + volume / rate;
    volume -= rate * (end - start);
  });
  std::erase_if(flows, [&](const Flow& flow) { return flow.last_hop.first_byte_time >= completion_time; });
  for (Flow& flow : flows) {
    const double fraction = std::min(1.0, get_fraction_at(flow.last_hop, completion_time));
    flow.volume *= fraction;
    for (Transmission* hop : {&flow.space_hop, &flow.last_hop})
      hop->last_byte_time = get_time_at(*hop, fraction);
  }
}

// Evaluates at `input` the segment that ends at point `index`.
double interpolate_segment(const std::vector<double>& inputs, const std::vector<double>& outputs,
                           std::size_t index, double input) {
  return std::lerp(outputs[index - 1], outputs[index],
                   (input - inputs[index - 1]) / (inputs[index] - inputs[index - 1]));
}

}  // namespace

DeliveryCurve::DeliveryCurve(const ContactGraph& graph, NodeId orbital_node, Direction direction,
                             double volume) {
  std::vector<Flow> flows = book_flows(graph, orbital_node, direction, volume + kRoundingVolume);
  trim_flows(flows, volume + kRoundingVolume);
  visit_intervals(
      flows, &Flow::space_hop, [&](double start, double end, double rate, const auto& active_flows) {
        for (const double send_time : {start, end}) {
          double arrival_time = arrival_times_.back();
          for (const Flow* flow : active_flows) {
            arrival_time = std::max(arrival_time,
                                    get_time_at(flow->last_hop, get_fraction_at(flow->space_hop, send_time)));
          }
          offsets_.push_back(offsets_.back() + rate * (send_time - start));
          arrival_times_.push_back(arrival_time);
        }
      });
}

double DeliveryCurve::get_arrival_time(double offset) const {
  if (offset <= 0) return 0;
  if (offset > offsets_.back()) return kUnlimited;
  return interpolate_segment(offsets_, arrival_times_,
                             std::ranges::lower_bound(offsets_, offset) - offsets_.begin(), offset);
}

double DeliveryCurve::get_arrived_volume(double time) const {
  if (time < 0) return 0;
  if (time >= arrival_times_.back()) return offsets_.back();
  return interpolate_segment(arrival_times_, offsets_,
                             std::ranges::upper_bound(arrival_times_, time) - arrival_times_.begin(), time);
}

}  // namespace obt
