#include "transport/routing/scheduler.h"

#include <unordered_set>

#include "transport/routing/capacity_model.h"
#include "transport/routing/delivery_curve.h"
#include "transport/routing/fair_queue.h"
#include "transport/routing/incremental_order.h"

namespace obt {
namespace {

// A station finishes the fragment under way before a new demand takes effect, and sends another one before it
// repairs a loss. This dominates the latency on a slow uplink.
constexpr double kPullMarginBytes = 2 * kMinimumSegmentBytes;
constexpr double kVerificationBytesPerSecond = 1e9;
// How long data keeps flowing to a station before its report and the next schedule can stop it.
constexpr double kReactionSeconds = 0.5;
constexpr Duration kCurveLifetime = 50ms;  // Far less than the margin of an admission.
constexpr double kMaximumEtaSeconds = 10 * 365 * 86400.0;

// A small delta of a large file takes as long as that file.
Duration estimate_verification_time(const TransferDemand& demand) {
  return demand.processing_time +
         from_seconds(static_cast<double>(std::max(demand.size_bytes, demand.file_bytes)) /
                      kVerificationBytesPerSecond);
}

std::uint64_t count_sent_bytes(const TransferDemand& demand) {
  return demand.size_bytes - std::min(demand.size_bytes, demand.remaining_bytes);
}

double get_sent_volume(const TransferDemand& demand) { return static_cast<double>(count_sent_bytes(demand)); }

void update_share(FairQueue& shares, const TransferDemand& demand) {
  shares.add_file(demand.id, demand.stream, demand.size_bytes, count_sent_bytes(demand));
  shares.record_progress(demand.id, count_sent_bytes(demand), /*is_waiting=*/demand.remaining_bytes > 0);
}

double get_margin_bytes(Direction direction) { return direction == Direction::kPull ? kPullMarginBytes : 0; }

double compute_conservative_offset(const DeliveryCurve& curve, Direction direction, Duration time_left) {
  return curve.get_arrived_volume(to_seconds(time_left) - kConservativeLatencySeconds) -
         get_margin_bytes(direction);
}

// For each demand, the index of the previous demand of its stream.
std::vector<std::size_t> find_predecessors(std::span<const TransferDemand> demands) {
  std::unordered_map<std::string_view, std::size_t> last_indexes;
  std::vector<std::size_t> predecessors(demands.size());
  for (std::size_t index = 0; index < demands.size(); ++index) {
    const auto entry = last_indexes.try_emplace(demands[index].stream, kNoPredecessor).first;
    predecessors[index] = std::exchange(entry->second, index);
  }
  return predecessors;
}

bool has_future_deadline(WallTime now, const TransferDemand& demand) {
  return demand.deadline && *demand.deadline >= now;
}

double estimate_visibility_seconds(const TransferDemand& demand, double arrival_time) {
  return arrival_time + kExpectedLatencySeconds + to_seconds(estimate_verification_time(demand));
}

std::optional<WallTime> convert_to_eta(WallTime origin, double seconds) {
  return seconds < kMaximumEtaSeconds ? std::optional(origin + from_seconds(seconds)) : std::nullopt;
}

// The delivery curves for the first `volume` bytes of a queue, with times relative to `origin`.
struct Curves {
  WallTime origin;
  double volume = 0;
  DeliveryCurve expected;                     // On the node's own passes, as is the conservative curve.
  std::optional<DeliveryCurve> shared;        // See CapacityModel::build_shared_graph().
  std::optional<DeliveryCurve> conservative;  // Computed for the first deadline.

  // An admitted deadline gives the node precedence on its own passes.
  double get_arrival_time(double offset, bool is_admitted) const {
    const double time = (shared ? *shared : expected).get_arrival_time(offset);
    return is_admitted ? std::min(time, expected.get_arrival_time(offset)) : time;
  }
  // Other sources can take relayed passes, so an admission does not count on them.
  double get_expected_offset(double time, bool is_admitted) const {
    const double offset = expected.get_arrived_volume(time);
    return shared && !is_admitted ? std::max(offset, shared->get_arrived_volume(time)) : offset;
  }
};

bool fits_budget(const std::optional<DeadlineBudget>& budget, double end_offset) {
  return budget &&
         end_offset <= (budget->is_admitted ? budget->expected_offset : budget->conservative_offset);
}

// `end_offset` is the queue offset at which the file and its predecessors are complete.
DeadlineStatus evaluate_deadline(WallTime now, const TransferDemand& demand,
                                 const std::optional<DeadlineBudget>& budget, double end_offset,
                                 std::optional<WallTime> eta) {
  if (!demand.deadline) return DeadlineStatus::kNone;
  if (*demand.deadline < now) return DeadlineStatus::kLate;
  // An admission does not end by the ETA, which includes time that may already have elapsed for the sent
  // bytes.
  return fits_budget(budget, end_offset) && (demand.is_admitted || (eta && eta <= demand.deadline))
             ? DeadlineStatus::kOnTrack
             : DeadlineStatus::kInfeasible;
}

struct Request {
  WallTime now;
  Direction direction = Direction::kPush;
  std::span<const TransferDemand> demands;
  double volume = 0;
  double in_flight_volume = 0;
};

// Whether the sum of all latencies is lower if the next bytes take the `alternatives`, and not a station that
// would forward them at `forwarding_time`. Through the station, each byte delays the file in service, and its
// successors that would be complete by then, by 1 / backhaul_rate. It advances every later file by the time
// per byte of the alternatives.
bool is_waiting_faster(const Request& request, const std::vector<Booking>& bookings,
                       const DeliveryCurve& alternatives, double forwarding_time, double backhaul_rate) {
  std::string_view stream_in_service;
  double offset = 0;
  double delayed_count = 0;
  double advanced_count = 0;
  for (const Booking& booking : bookings) {
    const TransferDemand& demand = request.demands[booking.demand_index];
    if (demand.remaining_bytes == 0) continue;
    if (offset == 0) stream_in_service = demand.stream;
    offset += static_cast<double>(demand.remaining_bytes);
    if (alternatives.get_arrival_time(offset) + kConservativeLatencySeconds < forwarding_time) {
      if (demand.stream == stream_in_service) ++delayed_count;
    } else if (booking.deadline_status == DeadlineStatus::kOnTrack) {
      return false;  // Its admission counted on the station.
    } else {
      ++advanced_count;
    }
  }
  return delayed_count / backhaul_rate > advanced_count * alternatives.get_arrival_time(offset) / offset;
}

class ContactGraphScheduler final : public Scheduler {
 public:
  ContactGraphScheduler(const ClusterConfig& cluster, NodeId orbital_node)
      : orbital_node_(orbital_node), model_(cluster, orbital_node) {}

  void set_plan(SharedPlan plan) override { model_.set_plan(*plan); }
  void observe_contacts(WallTime now, const std::vector<OpenContact>& contacts) override {
    model_.observe_contacts(now, contacts);
  }
  Duration estimate_forwarding_time(NodeId station, std::uint64_t size_bytes) const override {
    const StationEstimate estimate = model_.estimate_station(station);
    return from_seconds(
        std::min(kMaximumEtaSeconds, (estimate.backlog + size_bytes) / estimate.backhaul_rate));
  }
  void observe_station(WallTime now, NodeId station, const StationLoad& load) override {
    model_.observe_station(now, station, load);
  }
  void observe_custody(WallTime now, NodeId station, std::uint64_t size_bytes) override {
    model_.observe_custody(now, station, size_bytes);
  }
  std::vector<NodeId> list_rejecting_stations(Direction direction) const override {
    return model_.list_rejecting_stations(direction);
  }
  StationOutages list_station_outages() const override { return model_.list_station_outages(); }
  std::vector<NodeId> list_obstructed_stations(Direction direction) const override {
    return model_.list_obstructed_stations(direction);
  }

  Schedule compute_schedule(WallTime now, Direction direction,
                            std::span<const TransferDemand> demands) override {
    model_.advance_time(now);
    update_files(direction, demands);
    Request request{now, direction, demands};
    for (const TransferDemand& demand : demands) {
      request.volume += static_cast<double>(demand.remaining_bytes);
      request.in_flight_volume += static_cast<double>(demand.in_flight_bytes);
    }
    model_.set_backlog(direction, request.volume > request.in_flight_volume);
    if (demands.empty()) return {};
    const ContactGraph graph = model_.build_graph(direction, Estimate::kExpected);
    queues_[direction].curves = compute_curves(now, direction, graph, request.volume);
    Schedule schedule{create_bookings(request, create_queue(request), find_slowest_backlog(graph))};
    if (direction == Direction::kPush)
      schedule.withheld_stations = select_withheld_stations(request, graph, schedule.bookings);
    return schedule;
  }

  Booking predict_booking(WallTime now, Direction direction, const TransferDemand& demand) override {
    return evaluate_demand(now, direction, demand).booking;
  }

  Insertion insert_demand(WallTime now, Direction direction, const TransferDemand& demand) override {
    const auto [booking, placement, slack_bytes] = evaluate_demand(now, direction, demand);
    DirectionQueue& queue = queues_[direction];
    update_share(queue.shares, demand);
    return {booking, queue.order.insert_file(demand, placement, slack_bytes)};
  }

  void record_progress(Direction direction, const TransferDemand& demand) override {
    DirectionQueue& queue = queues_[direction];
    queue.shares.record_progress(demand.id, count_sent_bytes(demand), demand.remaining_bytes > 0);
    queue.order.set_remaining_bytes(demand.id, static_cast<double>(demand.remaining_bytes));
  }

  void remove_demand(Direction direction, const TransferId& id) override {
    queues_[direction].shares.remove_file(id);
    queues_[direction].order.remove_file(id);
  }

 private:
  struct DirectionQueue {
    FairQueue shares;
    IncrementalOrder order;
    std::optional<Curves> curves;
    std::optional<std::pair<WallTime, DeliveryCurve>> plan_curve;  // Conservative, for an unending queue.
  };
  struct Evaluation {
    Booking booking;
    IncrementalOrder::Placement placement;
    double slack_bytes = 0;
  };

  // Makes the direction's queue hold exactly `demands`, not yet in send order.
  void update_files(Direction direction, std::span<const TransferDemand> demands) {
    FairQueue& shares = queues_[direction].shares;
    // The sizes of pulls become known in any order. Such a pull and its successors get their tags anew.
    std::unordered_set<std::string_view> resized_streams;
    std::vector<const TransferDemand*> removed_demands;
    for (const TransferDemand& demand : demands) {
      update_share(shares, demand);
      if (shares.is_resized(demand.id)) resized_streams.insert(demand.stream);
      if (resized_streams.empty() || !resized_streams.contains(demand.stream)) continue;
      shares.remove_file(demand.id);
      removed_demands.push_back(&demand);
    }
    for (const TransferDemand* demand : removed_demands) update_share(shares, *demand);
    if (shares.count_files() > demands.size()) {
      std::unordered_set<TransferId> ids;
      for (const TransferDemand& demand : demands) ids.insert(demand.id);
      for (const TransferId& id : shares.list_ids()) {
        if (!ids.contains(id)) remove_demand(direction, id);
      }
    }
    queues_[direction].order.clear_order();
  }

  Curves compute_curves(WallTime now, Direction direction, const ContactGraph& expected_graph,
                        double volume) const {
    Curves curves{now, volume, {expected_graph, orbital_node_, direction, volume}};
    if (const std::optional<ContactGraph> graph = model_.build_shared_graph(direction))
      curves.shared.emplace(*graph, orbital_node_, direction, volume);
    return curves;
  }

  Evaluation evaluate_demand(WallTime now, Direction direction, const TransferDemand& demand) {
    auto& [shares, order, curves, plan_curve] = queues_[direction];
    const double volume = order.count_bytes() + static_cast<double>(demand.remaining_bytes);
    if (!curves || volume > curves->volume || std::chrono::abs(now - curves->origin) > kCurveLifetime) {
      model_.advance_time(now);
      curves = compute_curves(now, direction, model_.build_graph(direction, Estimate::kExpected), 2 * volume);
    }
    const std::optional<DeadlineBudget> budget =
        compute_budget(now, direction, demand, /*tolerance_bytes=*/0);
    const IncrementalOrder::Placement placement = order.find_placement(
        demand, shares.predict_finish_tag(demand.stream, demand.remaining_bytes), budget);
    const double arrival_time =
        curves->get_arrival_time(placement.end_offset, fits_budget(budget, placement.end_offset));
    const std::optional<WallTime> eta =
        convert_to_eta(curves->origin, estimate_visibility_seconds(demand, arrival_time));
    const Booking booking{0, eta, evaluate_deadline(now, demand, budget, placement.end_offset, eta),
                          placement.rank};
    return {booking, placement, compute_slack_bytes(now, direction, booking, budget, placement.end_offset)};
  }

  std::optional<DeadlineBudget> compute_budget(WallTime now, Direction direction,
                                               const TransferDemand& demand, double tolerance_bytes) {
    if (!has_future_deadline(now, demand)) return std::nullopt;
    Curves& curves = *queues_[direction].curves;
    if (!curves.conservative) {
      curves.conservative.emplace(model_.build_admission_graph(direction), orbital_node_, direction,
                                  curves.volume + get_margin_bytes(direction));
    }
    const WallTime arrival_deadline = *demand.deadline - estimate_verification_time(demand);
    const Duration time_left = arrival_deadline - curves.origin;
    return DeadlineBudget{
        arrival_deadline,
        curves.get_expected_offset(to_seconds(time_left), demand.is_admitted) + tolerance_bytes,
        compute_conservative_offset(*curves.conservative, direction, time_left), demand.is_admitted};
  }

  // The curves of the queue end with it, so they do not show how much may be added before a deadline.
  double compute_slack_bytes(WallTime now, Direction direction, const Booking& booking,
                             const std::optional<DeadlineBudget>& budget, double end_offset) {
    if (booking.deadline_status != DeadlineStatus::kOnTrack) return kUnlimited;
    auto& cached = queues_[direction].plan_curve;
    if (!cached || std::chrono::abs(now - cached->first) > kCurveLifetime)
      cached = {now, {model_.build_admission_graph(direction), orbital_node_, direction, kUnlimited}};
    const auto& [origin, curve] = *cached;
    const double limit_offset =
        compute_conservative_offset(curve, direction, budget->arrival_deadline - origin);
    return std::max(limit_offset, budget->conservative_offset) - end_offset;
  }

  static GraphContact find_slowest_backlog(const ContactGraph& graph) {
    if (graph.contacts.empty()) return {.rate = kUnlimited};
    return std::ranges::max(graph.contacts, {},
                            [](const GraphContact& contact) { return contact.backlog / contact.rate; });
  }

  std::vector<QueueEntry> create_queue(const Request& request) {
    const std::vector<std::size_t> predecessors = find_predecessors(request.demands);
    const FairQueue& shares = queues_[request.direction].shares;
    std::vector<QueueEntry> queue(request.demands.size());
    for (std::size_t index = 0; index < queue.size(); ++index) {
      const TransferDemand& demand = request.demands[index];
      std::uint64_t finish_tag = shares.get_finish_tag(demand.id);
      if (predecessors[index] != kNoPredecessor)
        finish_tag = std::max(finish_tag, queue[predecessors[index]].finish_tag + 1);
      // A transfer that loses its admission also loses its position, so late signals must not cause that.
      const double tolerance_bytes = demand.is_admitted ? request.in_flight_volume : 0;
      queue[index] = {static_cast<double>(demand.remaining_bytes), predecessors[index], demand.priority,
                      finish_tag, compute_budget(request.now, request.direction, demand, tolerance_bytes)};
    }
    return queue;
  }

  // Bytes that have crossed the space link are assumed to wait in the backlog of `backhaul`, in send order.
  std::vector<Booking> create_bookings(const Request& request, const std::vector<QueueEntry>& queue,
                                       const GraphContact& backhaul) {
    const Curves& curves = *queues_[request.direction].curves;
    IncrementalOrder& order = queues_[request.direction].order;
    double later_sent_bytes = 0;
    for (const TransferDemand& demand : request.demands) later_sent_bytes += get_sent_volume(demand);
    struct Completion {
      double end_offset = 0;
      double eta_seconds = 0;
    };
    std::vector<Completion> completions(queue.size());
    std::vector<Booking> bookings;
    bookings.reserve(queue.size());
    const auto send_order = compute_send_order(queue);
    // An admitted transfer gives its precedence to those that go before it.
    double admitted_offset = 0;
    double offset = 0;
    for (const auto& [index, rank] : send_order) {
      offset += queue[index].remaining_bytes;
      if (fits_budget(queue[index].budget, offset)) admitted_offset = offset;
    }
    offset = 0;
    for (const auto& [index, rank] : send_order) {
      const TransferDemand& demand = request.demands[index];
      Completion& completion = completions[index];
      if (queue[index].predecessor_index != kNoPredecessor)
        completion = completions[queue[index].predecessor_index];
      offset += queue[index].remaining_bytes;
      later_sent_bytes -= get_sent_volume(demand);
      if (demand.remaining_bytes > 0) completion.end_offset = offset;
      // An empty file still needs a contact for its manifest.
      if (demand.size_bytes == 0) completion.end_offset = std::max(completion.end_offset, 1.0);

      const std::optional<DeadlineBudget>& budget = queue[index].budget;
      double arrival_time =
          curves.get_arrival_time(completion.end_offset, completion.end_offset <= admitted_offset);
      if (get_sent_volume(demand) > 0)
        arrival_time = std::max(arrival_time, (backhaul.backlog - later_sent_bytes) / backhaul.rate);
      completion.eta_seconds =
          std::max(completion.eta_seconds, estimate_visibility_seconds(demand, arrival_time));
      const std::optional<WallTime> eta = convert_to_eta(request.now, completion.eta_seconds);
      bookings.push_back(
          {index, eta, evaluate_deadline(request.now, demand, budget, completion.end_offset, eta), rank});
      order.append_file(demand, rank,
                        compute_slack_bytes(request.now, request.direction, bookings.back(), budget,
                                            completion.end_offset));
    }
    return bookings;
  }

  // Withholds a station whose backhaul is slower than its open contact, if the other stations are faster
  // even by the conservative estimate.
  std::vector<NodeId> select_withheld_stations(const Request& request, const ContactGraph& graph,
                                               const std::vector<Booking>& bookings) const {
    std::vector<NodeId> stations;
    for (const GraphContact& contact : graph.contacts) {
      if (contact.from != orbital_node_ || contact.start > 0 || request.volume == 0) continue;
      const StationEstimate estimate = model_.estimate_station(contact.to);
      // During an archive outage, the aim is a second ground copy, which lets the orbital node evict.
      if (!(estimate.is_forwarding || estimate.is_replicating) || estimate.backhaul_rate >= contact.rate)
        continue;
      const double next_volume = std::min(request.volume, contact.rate * kReactionSeconds);
      const double forwarding_time = (estimate.backlog + next_volume) / estimate.backhaul_rate;
      stations.push_back(contact.to);
      ContactGraph alternatives = model_.build_graph(Direction::kPush, Estimate::kConservative);
      std::erase_if(alternatives.contacts, [&](const GraphContact& other) {
        return other.to == kArchiveVertex &&
               (std::ranges::count(stations, other.from) > 0 ||
                (estimate.is_forwarding && !model_.estimate_station(other.from).is_forwarding));
      });
      const DeliveryCurve curve(alternatives, orbital_node_, Direction::kPush, request.volume);
      if (!is_waiting_faster(request, bookings, curve, forwarding_time, estimate.backhaul_rate))
        stations.pop_back();
    }
    return stations;
  }

  NodeId orbital_node_;
  CapacityModel model_;
  std::map<Direction, DirectionQueue> queues_;
};

}  // namespace

std::unique_ptr<Scheduler> create_scheduler(const ClusterConfig& cluster, NodeId orbital_node) {
  return std::make_unique<ContactGraphScheduler>(cluster, orbital_node);
}

}  // namespace obt
