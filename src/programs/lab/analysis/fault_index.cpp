#include "programs/lab/analysis/fault_index.h"

#include "programs/lab/scenario_cluster.h"

namespace obt {
namespace {

constexpr Duration kGroundConvergenceTime = 30s;
constexpr Duration kMinimumPassLength = 3s;
constexpr int kConvergencePassCount = 3;

}  // namespace

bool may_precede_first_contact(const Scenario& scenario, const Observation& observation, NodeId node,
                               Duration time) {
  return std::ranges::any_of(observation.faults, [&](const ObservedFault& loss) {
    const auto proves_contact = [&](const ObservedFile& file) {
      const std::optional<std::size_t> row_index = parse_transfer_name(file.name);
      return row_index && file.node == node && file.direction == Direction::kPull && file.time < time &&
             scenario.transfers.at(*row_index).time > loss.end;
    };
    return loss.type == FaultType::kDiskLoss && loss.node == node &&
           std::ranges::none_of(observation.files, proves_contact);
  });
}

bool covers_record(const ObservedFault& fault, Period write_period) {
  if (fault.type == FaultType::kRecordLoss) return fault.snapshot_time >= write_period.start;
  return fault.snapshot_time <= write_period.end && fault.end >= write_period.start;
}

std::string format_fault(const Scenario& scenario, const ObservedFault& fault) {
  constexpr std::array kNames{"crash",       "disk_loss",   "pause",       "partition",   "corruption",
                              "disk_error",  "store_error", "record_loss", "file_loss",   "decommission",
                              "clock_error", "drain",       "key_change",  "packet_loss", "wrong_data",
                              "promotion",   "mirror_error"};
  return fmt::format("{} of {} at {:.3f} s", kNames.at(static_cast<std::size_t>(fault.type)),
                     fault.node == kObjectStore ? "the store" : scenario.get_node(fault.node).name,
                     to_seconds(fault.start));
}

FaultIndex::FaultIndex(const Scenario& scenario, std::vector<ObservedFault> faults)
    : scenario_(scenario), faults_(std::move(faults)) {
  for (const ScenarioEvent& event : scenario.events) {
    if (event.action != EventAction::kClockSkew) continue;
    for (ObservedFault& fault : faults_) {
      if (fault.type == FaultType::kClockError && fault.node == event.target)
        fault.end = std::min(fault.end, event.time);
    }
    if (event.clock_offset != 0s) faults_.push_back({FaultType::kClockError, event.target, event.time});
  }
  std::ranges::stable_sort(faults_, {}, &ObservedFault::start);
}

const ObservedFault* FaultIndex::find_fault(NodeId node, const std::vector<FaultType>& types,
                                            Period period) const {
  return find_fault([&](const ObservedFault& fault) {
    return (node == kAnyNode || fault.node == node) && std::ranges::count(types, fault.type) > 0 &&
           fault.start <= period.end && fault.end >= period.start;
  });
}

const ObservedFault* FaultIndex::find_outage(NodeId node, Period period) const {
  return find_fault([&](const ObservedFault& fault) {
    return fault.node == node && fault.is_outage() && fault.start <= period.end && fault.end >= period.start;
  });
}

const ObservedFault* FaultIndex::find_corruption(NodeId node, const TransferId& id, Duration time) const {
  return find_fault([&](const ObservedFault& fault) {
    return fault.type == FaultType::kCorruption && fault.node == node && fault.transfer_id == id &&
           fault.start <= time;
  });
}

const ObservedFault* FaultIndex::find_file_loss(NodeId node, std::size_t row_index, Duration time) const {
  return find_fault([&](const ObservedFault& fault) {
    return fault.type == FaultType::kFileLoss && fault.node == node && fault.row_index == row_index &&
           fault.start <= time;
  });
}

const ObservedFault* FaultIndex::find_disk_loss(NodeId node, Period write_period, Duration time) const {
  return find_fault([&](const ObservedFault& fault) {
    return fault.type == FaultType::kDiskLoss && fault.node == node &&
           fault.snapshot_time <= write_period.end && fault.end >= write_period.start && fault.start <= time;
  });
}

const ObservedFault* FaultIndex::find_record_loss(const std::string& log_key, Period write_period,
                                                  Duration time) const {
  return find_fault([&](const ObservedFault& fault) {
    return fault.damaged_logs.contains(log_key) && covers_record(fault, write_period) && fault.start <= time;
  });
}

const ObservedFault* FaultIndex::find_request_loss(const std::string& log_key, Period request_period,
                                                   Duration time) const {
  return find_fault([&](const ObservedFault& fault) {
    return fault.damaged_logs.contains(log_key) && covers_record(fault, request_period) &&
           fault.start <= time && (fault.type != FaultType::kPromotion || fault.start <= request_period.end);
  });
}

bool FaultIndex::has_converged(Period period, NodeId orbital_node) const {
  for (const ObservedFault& fault : faults_) {
    if (fault.start > period.end) break;
    // The fleet must converge although a fault is permanent.
    period.start = std::max(period.start, fault.end == kUnlimitedDuration ? fault.start : fault.end);
  }
  if (period.end - period.start < kGroundConvergenceTime) return false;
  int pass_count = 0;  // A long pass counts as several.
  for (const ScenarioContact& contact : scenario_.contacts) {
    const Period overlap{std::max(contact.start, period.start), std::min(contact.end, period.end)};
    if (contact.node != orbital_node || overlap.end <= overlap.start || contact.uplink == BitRate() ||
        find_outage(contact.station, {overlap.end, overlap.end}))
      continue;
    const bool is_sufficient = overlap.end - overlap.start >= kMinimumPassLength;
    pass_count += std::max<int>(
        is_sufficient, (overlap.end - overlap.start) * kConvergencePassCount / kGroundConvergenceTime);
  }
  return orbital_node == kNoNode || pass_count >= kConvergencePassCount;
}

}  // namespace obt
