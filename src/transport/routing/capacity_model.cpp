#include "transport/routing/capacity_model.h"

#include <cmath>
#include <set>

#include "format/plan/relayed_contacts.h"
#include "transport/routing/delivery_curve.h"

namespace obt {
namespace {

constexpr double kSampleWeight = 0.2;  // Of one pass in a moving average.
constexpr double kConservativeLossFraction = 0.08;
constexpr double kStartupSeconds = 0.1;
// A file whose first transmission ends this close to the end of a pass needs the next pass for its repair.
constexpr double kRepairSeconds = 0.4;
constexpr double kRateTolerance = 0.1;  // A smaller difference from the planned rate is a probe or noise.
constexpr double kRepairBytes =
    2 * kMinimumSegmentBytes;             // Adds to kRepairSeconds; it dominates on slow links.
constexpr BitRate kFeedbackRate{50'000};  // Beacons and reports, which a slow uplink carries too.
constexpr Duration kContactTimeout =
    1500ms;  // A contact still appears open for up to this long after its end.
// The pacing rate errs both ways while it searches, and overshoots during each later probe.
constexpr Duration kRateSearchTime = 2s;
constexpr double kMaximumProbeRatio = 1.5;
constexpr Duration kMinimumUnplannedDuration = 3s;
constexpr Duration kMinimumRejectionDuration = 900ms;  // Writes under way fill a small station for moments.
constexpr Duration kMaximumFadeDuration = 2s;  // After the contact has closed. A restart takes less too.
constexpr double kCutoffSeconds = 600;  // The rest of any pass in low orbit, but not of a standing contact.
constexpr double kMaximumBacklogSeconds = 365 * 86400.0;
constexpr BitRate kDefaultBackhaul = BitRate::from_mbps(100'000);

double to_bytes_per_second(BitRate rate) { return static_cast<double>(rate.bits_per_second) / 8; }
std::size_t to_index(Direction direction) { return static_cast<std::size_t>(direction); }

double get_rate(const auto& contact, Direction direction) {
  return to_bytes_per_second(direction == Direction::kPush ? contact.downlink : contact.uplink);
}

double apply_rate_tolerance(double ratio) { return std::abs(ratio - 1) < kRateTolerance ? 1 : ratio; }

double estimate_rate_ratio(double measured_ratio, Duration contact_age, Estimate estimate) {
  const double ratio = apply_rate_tolerance(measured_ratio);
  if (contact_age < kRateSearchTime) return estimate == Estimate::kExpected ? 1 : std::min(1.0, ratio);
  return estimate == Estimate::kExpected ? ratio : std::min(ratio, std::max(1.0, ratio / kMaximumProbeRatio));
}

bool has_archive_outage(const StationLoad& load) { return load.backhaul == BitRate{} || load.cannot_publish; }

void add_contact(ContactGraph& graph, const GraphContact& contact) {
  if (contact.rate >= 1 && contact.end > contact.start) graph.contacts.push_back(contact);
}

}  // namespace

void CapacityModel::set_plan(const ContactPlan& plan) {
  passes_ = group_passes(plan.select_contacts(orbital_node_));
  shared_capacity_.set_relayed_contacts(
      list_relayed_contacts(plan, orbital_node_, WallTime::min(), SIZE_MAX));
}

void CapacityModel::advance_time(WallTime now) {
  observation_start_ = std::min(observation_start_, now);
  for (auto& [station, history] : stations_) {
    if (history.load_time > now) history.backlog_end_time = now;  // The clock has stepped back.
  }
  for (const Pass& pass : passes_) {
    if (pass.start >= now) break;
    if (pass.start >= observation_start_ && pass.end > now_ && pass.end <= now) learn_from_pass(pass);
  }
  now_ = now;
}

void CapacityModel::observe_contacts(WallTime now, const std::vector<OpenContact>& contacts) {
  advance_time(now);
  shared_capacity_.observe_contacts(now, contacts);
  for (auto& [station, history] : stations_) {
    if (!history.is_open && !find_current_row(station)) history.rate_ratios.fill(1);
    if (std::exchange(history.is_open, false)) history.close_time = now;
  }
  for (const OpenContact& contact : contacts) {
    if (contact.is_relayed) continue;
    StationHistory& history = stations_[contact.station];
    history.contact = contact;
    history.is_open = true;
    const Contact* row = find_current_row(contact.station);
    if (row == nullptr) continue;
    for (const Direction direction : {Direction::kPush, Direction::kPull}) {
      if (get_rate(*row, direction) == 0 || get_rate(contact, direction) == 0) continue;
      // The downlink figure is the pacing rate; the uplink figure is a noisy count of received bytes.
      double& ratio = history.rate_ratios[to_index(direction)];
      ratio = std::lerp(ratio, get_rate(contact, direction) / get_rate(*row, direction),
                        direction == Direction::kPush ? 1 : kSampleWeight);
    }
  }
}

void CapacityModel::observe_station(WallTime now, NodeId station, const StationLoad& load) {
  StationHistory& history = stations_[station];
  const std::optional<BitRate> previous_backhaul = history.load ? history.load->backhaul : std::nullopt;
  history.load = load;
  history.load_time = now;
  if (!load.backhaul && previous_backhaul > BitRate{}) history.load->backhaul = previous_backhaul;
  history.backlog_end_time = now;
  observe_custody(now, station, load.backlog_bytes);

  const bool lacks_archive = history.lacks_archive = has_archive_outage(load);
  // A working gateway knows whether the other stations' outages have ended. Their next passes may be a day
  // away.
  for (auto& [other_station, other] : stations_) {
    if (!lacks_archive && !other.is_open && other.load)
      other.lacks_archive =
          has_archive_outage(*other.load) && std::ranges::count(load.unreachable_stations, other_station) > 0;
  }
  if (load.free_bytes >= kMaximumSegmentBytes || load.backlog_bytes > 0 || lacks_archive) {
    history.no_storage_since_time.reset();
  } else {
    history.no_storage_since_time = std::min(now, history.no_storage_since_time.value_or(now));
  }
}

void CapacityModel::observe_custody(WallTime now, NodeId station, std::uint64_t size_bytes) {
  WallTime& end_time = stations_[station].backlog_end_time;
  const double seconds =
      std::max(0.0, to_seconds(end_time - now)) + size_bytes / estimate_station(station).backhaul_rate;
  end_time = now + from_seconds(std::min(seconds, kMaximumBacklogSeconds));
}

bool CapacityModel::StationHistory::rejects_data(Direction direction) const {
  if (!load || (direction == Direction::kPull && !load->lacks_pull_storage)) return false;
  return load->is_draining ||
         (no_storage_since_time && load_time - *no_storage_since_time >= kMinimumRejectionDuration);
}

std::vector<NodeId> CapacityModel::list_obstructed_stations(Direction direction) const {
  std::vector<NodeId> stations;
  for (const auto& [station, history] : stations_) {
    if (history.lacks_archive || history.rejects_data(direction)) stations.push_back(station);
  }
  return stations;
}

std::vector<NodeId> CapacityModel::list_rejecting_stations(Direction direction) const {
  std::vector<NodeId> stations = list_obstructed_stations(direction);
  std::erase_if(stations, [&](NodeId station) { return !get_history(station).rejects_data(direction); });
  return stations;
}

const CapacityModel::StationHistory& CapacityModel::get_history(NodeId station) const {
  static const StationHistory no_history;
  const auto entry = stations_.find(station);
  return entry == stations_.end() ? no_history : entry->second;
}

const Contact* CapacityModel::find_current_row(NodeId station) const {
  for (const Pass& pass : passes_) {
    if (pass.start > now_) break;
    if (pass.station == station && pass.end > now_)
      return &*std::ranges::upper_bound(pass.rows, now_, {}, &Contact::end);
  }
  return nullptr;
}

void CapacityModel::learn_from_pass(const Pass& pass) {
  const auto add_sample = [](double& average, double sample) {
    average = std::lerp(average, sample, kSampleWeight);
  };
  const StationHistory& history = get_history(pass.station);
  const WallTime heard_from = history.contact ? std::max(pass.start, history.contact->start) : pass.end;
  const WallTime heard_until = history.is_open ? pass.end : std::min(pass.end, history.close_time);
  if (heard_until <= heard_from) {
    // Silence is no evidence against a pass that was planned without an uplink.
    if (compute_mean_rate(pass, &Contact::uplink) > BitRate{}) add_sample(availability_, 0);
    return;
  }
  add_sample(lateness_seconds_, to_seconds(heard_from - pass.start));
  add_sample(availability_, to_seconds(heard_until - heard_from) / to_seconds(pass.end - heard_from));
  add_sample(loss_fraction_, history.contact->loss_fraction);
  for (std::size_t index = 0; index < rate_ratios_.size(); ++index) {
    add_sample(rate_ratios_[index], std::min(1.0, history.rate_ratios[index]));
  }
}

StationEstimate CapacityModel::estimate_station(NodeId station) const {
  const NodeConfig* config = cluster_.find_node(station);
  const StationHistory& history = get_history(station);
  BitRate backhaul = config && config->backhaul > BitRate{} ? *config->backhaul : kDefaultBackhaul;
  if (history.load && history.load->backhaul > BitRate{}) backhaul = *history.load->backhaul;
  if (history.load && history.load->replication_rate > BitRate{}) backhaul = *history.load->replication_rate;
  StationEstimate estimate{.backhaul_rate = to_bytes_per_second(backhaul) * kConservativePayloadFraction};
  if (config && config->storage_bytes) estimate.storage = static_cast<double>(*config->storage_bytes);
  if (!history.load) return estimate;

  const auto reported_backlog = static_cast<double>(history.load->backlog_bytes);
  const double forwarded_volume = estimate.backhaul_rate * std::max(0.0, -to_offset(history.load_time));
  estimate.backlog = std::max(0.0, reported_backlog - forwarded_volume);
  estimate.storage = reported_backlog + static_cast<double>(history.load->free_bytes);
  estimate.is_forwarding = history.load->backhaul != BitRate{};
  estimate.is_replicating = history.load->replication_rate > BitRate{};
  return estimate;
}

ContactGraph CapacityModel::build_graph(Direction direction, Estimate estimate) const {
  return add_ground_network(build_space_graph(direction, estimate), direction);
}

std::optional<ContactGraph> CapacityModel::build_shared_graph(Direction direction) const {
  if (!shared_capacity_.has_effect(direction)) return std::nullopt;
  ContactGraph graph = build_space_graph(direction, Estimate::kExpected);
  shared_capacity_.apply_to_graph(graph, orbital_node_, now_, direction,
                                  kPayloadFraction * (1 - loss_fraction_));
  return add_ground_network(std::move(graph), direction);
}

ContactGraph CapacityModel::build_space_graph(Direction direction, Estimate estimate) const {
  ContactGraph graph;
  for (const auto& [station, history] : stations_) {
    if (history.is_open && !find_current_row(station))
      add_unplanned_contact(graph, history, direction, estimate);
  }
  for (const Pass& pass : passes_) {
    if (pass.end > now_) add_planned_contacts(graph, pass, direction, estimate);
  }
  return graph;
}

ContactGraph CapacityModel::build_admission_graph(Direction direction) const {
  ContactGraph graph = build_graph(direction, Estimate::kConservative);
  for (const NodeId station : list_obstructed_stations(direction))
    std::erase_if(graph.contacts, [&](const GraphContact& contact) { return contact.to == station; });
  for (GraphContact& contact : graph.contacts) {
    if (contact.to == kArchiveVertex)
      contact.backlog =
          std::max(contact.backlog, to_offset(get_history(contact.from).backlog_end_time) * contact.rate);
  }
  return graph;
}

double CapacityModel::estimate_goodput_fraction(const StationHistory& history, Estimate estimate) const {
  const double loss_fraction = history.is_open ? history.contact->loss_fraction : loss_fraction_;
  if (estimate == Estimate::kExpected) return kPayloadFraction * (1 - loss_fraction);
  return kConservativePayloadFraction * (1 - std::max(loss_fraction, kConservativeLossFraction));
}

// In seconds, for a pass without an open contact. A station that has been cut off is assumed to stay silent
// for the rest of the pass, and one that is late or fading for as long again.
double CapacityModel::estimate_remaining_silence(const Pass& pass) const {
  if (pass.start > now_) return 0;
  const WallTime close_time = get_history(pass.station).close_time;
  const Contact& row = *std::ranges::upper_bound(pass.rows, now_, {}, &Contact::end);
  const bool is_cut_off = close_time > pass.start + kContactTimeout && row.uplink > BitRate{} &&
                          row.downlink > BitRate{} &&
                          now_ - std::max(close_time, row.start) >= kMaximumFadeDuration;
  const double silent_seconds = -to_offset(std::max({pass.start, close_time, observation_start_}));
  return is_cut_off ? std::max(silent_seconds, kCutoffSeconds) : silent_seconds;
}

StationOutages CapacityModel::list_station_outages() const {
  StationOutages outages;
  for (const Pass& pass : passes_) {
    if (pass.start > now_) break;
    if (pass.end > now_ && !get_history(pass.station).is_open &&
        estimate_remaining_silence(pass) >= to_offset(pass.end))
      outages[pass.station] = pass.end;
  }
  return outages;
}

void CapacityModel::add_planned_contacts(ContactGraph& graph, const Pass& pass, Direction direction,
                                         Estimate estimate) const {
  const StationHistory& history = get_history(pass.start <= now_ ? pass.station : kNoNode);
  double rate_factor = estimate_goodput_fraction(history, estimate);
  double start = 0;
  if (history.is_open) {
    rate_factor *= estimate_rate_ratio(history.rate_ratios[to_index(direction)],
                                       now_ - history.contact->start, estimate);
  } else {
    rate_factor *= availability_ * apply_rate_tolerance(rate_ratios_[to_index(direction)]);
    const double silent_seconds = estimate_remaining_silence(pass);
    const double lateness_seconds = std::min(lateness_seconds_, to_seconds(pass.end - pass.start) / 2);
    start =
        std::max({0.0, silent_seconds, to_offset(pass.start) + std::max(lateness_seconds, kStartupSeconds)});
  }
  for (const Contact& row : pass.rows) {
    // A station sends only the ranges that the node demands, and a push cannot repair losses without reports.
    if (row.downlink == BitRate{} || (row.uplink == BitRate{} && estimate == Estimate::kConservative))
      continue;
    double rate = get_rate(row, direction);
    double end = to_offset(pass.end);
    if (estimate == Estimate::kConservative && rate > 0) {
      if (direction == Direction::kPull) rate = std::max(rate / 2, rate - to_bytes_per_second(kFeedbackRate));
      end -= kRepairSeconds + kRepairBytes / rate;
    }
    add_contact(graph, {orbital_node_, pass.station, std::max(start, to_offset(row.start)),
                        std::min(end, to_offset(row.end)), rate * rate_factor});
  }
}

// A contact outside the plan is assumed to last as long again as it has been outside the plan.
void CapacityModel::add_unplanned_contact(ContactGraph& graph, const StationHistory& history,
                                          Direction direction, Estimate estimate) const {
  const OpenContact& contact = *history.contact;
  Duration remaining = std::max(now_ - contact.start, kMinimumUnplannedDuration);
  for (const Pass& pass : passes_) {
    if (pass.station != contact.station || pass.end <= contact.start) continue;
    remaining = std::min(remaining, pass.end <= now_ ? now_ - pass.end - kContactTimeout : pass.start - now_);
  }
  add_contact(graph, {orbital_node_, contact.station, 0, to_seconds(remaining),
                      get_rate(contact, direction) * estimate_goodput_fraction(history, estimate)});
}

ContactGraph CapacityModel::add_ground_network(ContactGraph graph, Direction direction) const {
  std::set<NodeId> stations;
  for (const GraphContact& contact : graph.contacts) stations.insert(contact.to);
  for (const NodeId station : stations) {
    if (get_history(station).rejects_data(direction)) continue;
    const StationEstimate estimate = estimate_station(station);
    graph.contacts.push_back({.from = station,
                              .to = kArchiveVertex,
                              .end = kUnlimited,
                              .rate = estimate.backhaul_rate,
                              .backlog = direction == Direction::kPush ? estimate.backlog : 0});
    graph.storage[station] = estimate.storage;
  }
  if (direction == Direction::kPull) {
    for (GraphContact& contact : graph.contacts) std::swap(contact.from, contact.to);
  }
  return graph;
}

}  // namespace obt
