// Turns the plan, and what an orbital node has observed, into the contact graph that it can count on.
#pragma once

#include "transport/routing/shared_capacity.h"

namespace obt {

// ETAs use kExpected. Admission uses kConservative, so that an admitted deadline has slack.
enum class Estimate { kExpected, kConservative };

inline constexpr double kPayloadFraction = 0.955;  // File bytes per IP byte received.
inline constexpr double kTypicalLossFraction = 0.05;
inline constexpr double kConservativePayloadFraction = 0.93;
// From the arrival of a file's last first transmission to its publication: repair, syncs and ground delay.
inline constexpr double kExpectedLatencySeconds = 0.25;
inline constexpr double kConservativeLatencySeconds = 0.9;

struct StationEstimate {
  double backlog = 0;        // Bytes.
  double backhaul_rate = 0;  // File bytes per second; greater than 0.
  double storage = kUnlimited;
  bool is_forwarding = true;    // False while the station reports that it cannot reach the archive.
  bool is_replicating = false;  // Then backhaul_rate is the measured rate of its copies to other stations.
};

class CapacityModel {
 public:
  // `cluster` must outlive the model.
  CapacityModel(const ClusterConfig& cluster, NodeId orbital_node)
      : cluster_(cluster), orbital_node_(orbital_node) {}

  void set_plan(const ContactPlan& plan);
  void set_backlog(Direction direction, bool has_backlog) {
    shared_capacity_.set_backlog(direction, has_backlog);
  }
  void observe_contacts(WallTime now, const std::vector<OpenContact>& contacts);
  void observe_station(WallTime now, NodeId station, const StationLoad& load);
  void observe_custody(WallTime now, NodeId station, std::uint64_t size_bytes);
  // Learns from the planned passes that have ended. The queries below are relative to `now`.
  void advance_time(WallTime now);

  // The node's own passes, all of which a transfer with an admitted deadline gets.
  ContactGraph build_graph(Direction direction, Estimate estimate) const;
  // The expected share of its own and its relayed passes. nullopt if it shares no passes with other nodes.
  std::optional<ContactGraph> build_shared_graph(Direction direction) const;
  // The conservative graph without the obstructed stations, and with the backlog that is not yet reported.
  ContactGraph build_admission_graph(Direction direction) const;
  std::vector<NodeId> list_rejecting_stations(Direction direction) const;   // See Scheduler.
  std::vector<NodeId> list_obstructed_stations(Direction direction) const;  // See Scheduler.
  StationOutages list_station_outages() const;                              // See Scheduler.
  StationEstimate estimate_station(NodeId station) const;

 private:
  struct StationHistory {
    std::optional<OpenContact> contact;  // The current or latest one.
    bool is_open = false;
    WallTime close_time;
    std::array<double, 2> rate_ratios{1, 1};  // Measured over planned in that contact, by Direction.
    std::optional<StationLoad> load;
    WallTime load_time;
    WallTime backlog_end_time;  // Counts the bytes that the station has taken since `load`.
    bool lacks_archive = false;
    std::optional<WallTime> no_storage_since_time;  // Forwarding will free none either.

    bool rejects_data(Direction direction) const;
  };

  const StationHistory& get_history(NodeId station) const;
  const Contact* find_current_row(NodeId station) const;
  double to_offset(WallTime time) const { return to_seconds(time - now_); }
  void learn_from_pass(const Pass& pass);
  double estimate_goodput_fraction(const StationHistory& history, Estimate estimate) const;
  double estimate_remaining_silence(const Pass& pass) const;
  void add_planned_contacts(ContactGraph& graph, const Pass& pass, Direction direction,
                            Estimate estimate) const;
  void add_unplanned_contact(ContactGraph& graph, const StationHistory& history, Direction direction,
                             Estimate estimate) const;
  ContactGraph build_space_graph(Direction direction, Estimate estimate) const;
  ContactGraph add_ground_network(ContactGraph graph, Direction direction) const;

  const ClusterConfig& cluster_;
  NodeId orbital_node_;
  std::vector<Pass> passes_;
  SharedCapacity shared_capacity_;
  std::map<NodeId, StationHistory> stations_;
  WallTime now_;
  WallTime observation_start_ = WallTime::max();
  // Moving averages over planned passes.
  double lateness_seconds_ = 0;
  double availability_ = 1;  // The fraction of a pass, after its late start, in which the station was heard.
  double loss_fraction_ = kTypicalLossFraction;
  std::array<double, 2> rate_ratios_{1, 1};
};

}  // namespace obt
