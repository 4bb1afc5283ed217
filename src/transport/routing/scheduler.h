// Books an orbital node's pending transfers onto its contacts: send order, ETAs and admission.
#pragma once

#include "format/manifest/manifest.h"
#include "format/manifest/send_rank.h"
#include "format/plan/contact_plan.h"

namespace obt {

enum class DeadlineStatus { kNone, kOnTrack, kInfeasible, kLate, kMaximum = kLate };

struct TransferDemand {
  TransferId id;
  std::string_view stream;
  std::uint64_t size_bytes = 0;       // Payload bytes.
  std::uint64_t remaining_bytes = 0;  // Payload bytes that must still cross a space link.
  std::int32_t priority = 0;
  std::optional<WallTime> deadline;
  bool is_admitted = false;           // Its deadline was kOnTrack in the previous schedule.
  std::uint64_t in_flight_bytes = 0;  // The part of remaining_bytes that may have crossed, unacknowledged.
  std::uint64_t file_bytes = 0;       // What the destination decodes, verifies and writes.
  Duration processing_time{};         // See estimate_processing_time().
};

struct Booking {
  std::size_t demand_index = 0;
  std::optional<WallTime> eta;  // Of visibility; nullopt if the plan ends first.
  DeadlineStatus deadline_status = DeadlineStatus::kNone;
  SendRank rank;
};

struct RankChange {
  TransferId id;
  SendRank rank;
};

struct Insertion {
  Booking booking;
  std::vector<RankChange> moved_predecessors;
};

struct Schedule {
  std::vector<Booking> bookings;  // One for each demand, in send order.
  // Stations in contact that should get no data now, because other contacts deliver all of it sooner.
  std::vector<NodeId> withheld_stations;
};

struct OpenContact {
  NodeId station = kNoNode;
  WallTime start;
  BitRate downlink;  // Measured rates; 0 if not yet known.
  BitRate uplink;
  double loss_fraction = 0;
  bool is_relayed = false;
  std::array<bool, 2> is_granted{true, true};  // By Direction. Otherwise other sources have the pass.
};

// What a station last told this node.
struct StationLoad {
  std::uint64_t backlog_bytes = 0;  // Not yet forwarded to the archive or, while that is unreachable, copied.
  std::uint64_t free_bytes = 0;
  std::optional<BitRate> backhaul;          // Measured under backlog. 0 while no archive node is reachable.
  std::optional<BitRate> replication_rate;  // Then to other stations, measured under backlog.
  bool cannot_publish = false;              // Of the gateway that it reaches.
  bool lacks_pull_storage = false;
  bool is_draining = false;
  std::vector<NodeId> unreachable_stations;  // According to that gateway.
};

using StationOutages = std::map<NodeId, WallTime>;  // The expected end of each.

// Pure computation on the values passed in.
class Scheduler {
 public:
  virtual ~Scheduler() = default;
  virtual void set_plan(SharedPlan plan) = 0;  // The node's part: see select_orbital_part().
  // Call it when a contact opens or closes, and periodically in between. The scheduler derates the plan by
  // the loss, lateness and rates that it observes here, and counts open contacts that the plan lacks.
  virtual void observe_contacts(WallTime now, const std::vector<OpenContact>& contacts) = 0;
  virtual void observe_station(WallTime now, NodeId station, const StationLoad& load) = 0;
  // Adds to the station's backlog until its next report.
  virtual void observe_custody(WallTime now, NodeId station, std::uint64_t size_bytes) = 0;
  // The stations on which no admission counts, because they last reported that they cannot deliver.
  virtual std::vector<NodeId> list_obstructed_stations(Direction direction) const = 0;
  // Those of them that no ETA counts on either.
  virtual std::vector<NodeId> list_rejecting_stations(Direction direction) const = 0;
  // The stations that are silent in a pass, on whose rest no ETA counts.
  virtual StationOutages list_station_outages() const = 0;
  // The time that `station` needs to forward its backlog and size_bytes more.
  virtual Duration estimate_forwarding_time(NodeId station, std::uint64_t size_bytes) const = 0;
  // `demands` are in submission order, which is stream order. A demand that is not yet admitted is
  // kInfeasible if meeting its deadline would break an admitted one of equal or higher priority.
  virtual Schedule compute_schedule(WallTime now, Direction direction,
                                    std::span<const TransferDemand> demands) = 0;

  // These extend the direction's latest schedule, in time that hardly depends on its length. The effect on
  // the ETAs and admissions of other demands appears in the next schedule.
  virtual Booking predict_booking(WallTime now, Direction direction, const TransferDemand& demand) = 0;
  virtual Insertion insert_demand(WallTime now, Direction direction, const TransferDemand& demand) = 0;
  virtual void record_progress(Direction direction, const TransferDemand& demand) = 0;
  virtual void remove_demand(Direction direction, const TransferId& id) = 0;
};

// `cluster` must outlive the scheduler.
std::unique_ptr<Scheduler> create_scheduler(const ClusterConfig& cluster, NodeId orbital_node);

}  // namespace obt
