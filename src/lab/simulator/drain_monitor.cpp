#include "lab/simulator/drain_monitor.h"

#include "lab/scenario_cluster.h"
#include "lab/simulator/base_faults.h"
#include "lab/simulator/durability_audit.h"
#include "store/payload/stored_extents.h"

namespace obt {
namespace {

constexpr Duration kOperatorDelay = 200s;  // A failed transfer may still be supplied again before that.
constexpr Duration kKnownGapDelay = 20s;
constexpr Duration kDecommissionDelay = 60s;

void visit_pending_statuses(const SimulatedNodes& nodes,
                            const std::function<void(const NodeConfig&, const TransferStatus&)>& visitor) {
  for (const auto& entry : nodes) {
    const SimulatedNode& node = entry.second;
    if (!node.is_running()) continue;
    node.get_engine().get_catalog().visit_pending_statuses(
        [&](const TransferStatus& status) { visitor(node.get_config(), status); });
  }
}

bool awaits_unknown_pushes(const TransferStatus& status) {
  return status.reason.code == ReasonCode::kWaitingForManifest && status.position;
}

}  // namespace

void DrainMonitor::decommission_destroyed_nodes() {
  const auto gateway = std::ranges::find_if(nodes_, [](const auto& entry) {
    return entry.second.is_running() && entry.second.get_config().role == Role::kArchive;
  });
  for (const ObservedFault& fault : context_.observation.faults) {
    const bool is_destroyed = fault.type == FaultType::kCrash && fault.end == kUnlimitedDuration;
    if (is_destroyed && gateway != nodes_.end() && context_.get_time() >= fault.start + kDecommissionDelay &&
        decommissioned_nodes_.insert(fault.node).second)
      client_.decommission_node(gateway->first, fault.node);
  }
}

void DrainMonitor::abandon_failed_transfers() {
  const auto previous_times = std::exchange(failure_times_, {});
  std::vector<std::pair<NodeId, TransferStatus>> overdue;
  visit_pending_statuses(nodes_, [&](const NodeConfig& node, const TransferStatus& status) {
    if ((status.state != TransferState::kFailed && !awaits_unknown_pushes(status)) ||
        node.role == Role::kStation)
      return;
    const auto previous = previous_times.find({node.id, status.id});
    const Duration failure_time = previous == previous_times.end() ? context_.get_time() : previous->second;
    // Such gaps show one at a time, and the operator knows their cause after the first.
    const bool is_known_gap = awaits_unknown_pushes(status) && nodes_with_gaps_.contains(status.orbital_node);
    if (context_.get_time() < failure_time + (is_known_gap ? kKnownGapDelay : kOperatorDelay)) {
      failure_times_[{node.id, status.id}] = failure_time;
    } else {
      overdue.emplace_back(node.id, status);
      if (awaits_unknown_pushes(status)) nodes_with_gaps_.insert(status.orbital_node);
    }
  });
  for (const auto& [node, status] : overdue) audit_failure(status);
  for (const auto& [node, status] : overdue)
    awaits_unknown_pushes(status) ? client_.abandon_predecessors(node, status)
                                  : client_.abandon_transfer(node, status);
}

std::optional<std::string> DrainMonitor::find_pending_transfer() const {
  std::optional<std::string> description;
  visit_pending_statuses(nodes_, [&](const NodeConfig& node, const TransferStatus& status) {
    if (description) return;
    description = fmt::format("{} still lists {} {} as {} ({})", node.name, to_string(status.direction),
                              status.name, to_string(status.state), status.reason.text);
  });
  if (!description && !client_.has_all_replies()) return "a submission has no reply";
  return description;
}

std::optional<std::string> DrainMonitor::find_stored_data() const {
  for (const auto& [id, node] : nodes_) {
    if (!node.is_running()) continue;
    const NodeConfig& config = node.get_config();
    const std::uint64_t used_bytes = node.get_engine().get_snapshot().nodes.front().used_bytes;
    std::uint64_t inbox_bytes = 0;  // A disk loss can bring back files that the user has deleted.
    node.get_disk().visit_files(config.data_directory / "inbox", [&](const Path&, const SparseBytes& bytes) {
      inbox_bytes += bytes.get_size();
    });
    if (used_bytes > inbox_bytes || !list_stored_extents(node.get_disk(), config.data_directory).empty()) {
      return fmt::format("{} still reports used_bytes={}", config.name, used_bytes);
    }
    std::optional<std::string> description;
    node.get_disk().visit_files(config.data_directory / "payload", [&](const Path& path, const SparseBytes&) {
      description = path.string() + " was never deleted";
    });
    if (description) return description;
  }
  return std::nullopt;
}

void DrainMonitor::audit_failure(const TransferStatus& status) {
  const std::optional<std::size_t> row_index = context_.find_row_index(status.id);
  if (status.reason.code == ReasonCode::kBaseLost && could_faults_destroy_base(context_, status.orbital_node))
    return;
  if (!could_faults_destroy(status)) {
    return context_.add_violation(
        Promise::kCustody, row_index,
        fmt::format("failed ({}) although the design tolerates its faults", status.reason.text));
  }
  if (!status.content || status.state != TransferState::kFailed) return;  // A manifest is lost.
  IntervalSet missing = Range{0, status.content->payload_bytes};
  for (const auto& [id, node] : nodes_) {
    if (node.is_running()) missing -= find_recoverable_ranges(node, status.id, missing);
  }
  if (!missing.empty()) return;
  context_.add_violation(
      Promise::kLiveness, row_index,
      fmt::format("failed ({}) although running nodes hold every byte", status.reason.text));
}

// The design tolerates one lost ground machine or one bit flip, but not the loss of the source's disk.
bool DrainMonitor::could_faults_destroy(const TransferStatus& status) const {
  if (status.direction == Direction::kPull) return false;
  // The other copies of a published file are freed.
  const std::optional<std::size_t> row_index = context_.find_row_index(status.id);
  if (row_index && context_.observation.transfers[*row_index].is_lost_with_store) return true;
  int lost_copy_count = 0;
  for (const ObservedFault& fault : context_.observation.faults) {
    const bool is_machine_lost = fault.type == FaultType::kDiskLoss ||
                                 (fault.type == FaultType::kCrash && fault.end == kUnlimitedDuration);
    if (is_machine_lost && fault.node == status.orbital_node) return true;
    const bool may_hold_copy =
        fault.node == status.orbital_node || context_.scenario.get_node(fault.node).role != Role::kOrbital;
    if (may_hold_copy && (is_machine_lost || fault.type == FaultType::kCorruption)) ++lost_copy_count;
  }
  return lost_copy_count >= 2;
}

}  // namespace obt
