#include "programs/lab/simulator/drain_monitor.h"

#include "archive/files/published_files.h"
#include "programs/lab/scenario_cluster.h"
#include "programs/lab/simulator/durability_audit.h"
#include "programs/lab/simulator/restore_client.h"

namespace obt {
namespace {

constexpr Duration kOperatorDelay = 70s;  // A failed transfer may still be supplied again before that.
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

bool has_fault_hit_base(const SimulationContext& context, const TransferStatus& file) {
  if (!file.content || !file.content->base) return false;
  const std::size_t base_index = context.observation.find_content_row(file.content->base->sha256);
  return context.index_faults().find_file_loss(kObjectStore, base_index, context.get_time());
}

bool awaits_unknown_pushes(const TransferStatus& status) {
  return status.reason.code == ReasonCode::kWaitingForManifest && status.position;
}

}  // namespace

void DrainMonitor::run_due_actions() {
  free_full_inboxes();
  decommission_destroyed_nodes();
  abandon_failed_transfers();
  abandon_missing_deltas();
  record_taken_files();
}

// Pulls and the inbox are always entitled to half of a node's storage (docs/pulls.md).
void DrainMonitor::free_full_inboxes() {
  for (const NodeId id : context_.cluster.list_nodes(Role::kOrbital)) {
    const SimulatedNode& node = nodes_.at(id);
    const std::optional<std::uint64_t>& storage_bytes = node.get_config().storage_bytes;
    if (!node.is_running()) continue;
    std::uint64_t pull_bytes = 0;
    bool is_prefetch_full = false;
    node.get_engine().get_catalog().visit_pending_statuses([&](const TransferStatus& status) {
      if (status.direction == Direction::kPull && status.content)
        pull_bytes = std::max(pull_bytes, status.content->size_bytes);
      is_prefetch_full |=
          status.prefetch_bytes > 0 && status.reason.code == ReasonCode::kWaitingForNodeStorage;
    });
    if (!storage_bytes && !is_prefetch_full) continue;
    // The base of a pending delta takes space of its own, unless it is a link to a file in the inbox.
    std::set<const SparseBytes*> inbox_files;
    node.get_disk().visit_files(node.get_config().data_directory / "inbox",
                                [&](const Path&, const SparseBytes& bytes) { inbox_files.insert(&bytes); });
    node.get_disk().visit_files(node.get_config().data_directory / "bases/inbox",
                                [&](const Path&, const SparseBytes& bytes) {
                                  if (!inbox_files.contains(&bytes)) pull_bytes += bytes.get_size();
                                });
    if (!is_prefetch_full && node.count_inbox_bytes() + pull_bytes <= *storage_bytes / 2) continue;
    publications_.delete_files(id, Direction::kPull);
    if (const Path directory = node.get_config().data_directory / "inbox" / kRestoreStream;
        !context_.settings.restores.empty() && node.get_disk().get_status(directory)) {
      for (const std::string& name : node.get_disk().list_directory(directory)) {
        if (node.get_disk().take_durable_snapshot(directory / name))
          node.get_disk().restore_snapshot(nullptr, directory / name);
      }
    }
    // A rollback can restore files that the user has deleted, which publications_ no longer tracks.
    for (const ObservedFile& file : context_.observation.files) {
      if (file.node != id || file.direction != Direction::kPull ||
          !node.get_disk().take_durable_snapshot(file.path))
        continue;
      context_.record_fault(FaultType::kFileLoss, id, 0s).row_index = parse_transfer_name(file.name).value();
      node.get_disk().restore_snapshot(nullptr, file.path);
    }
  }
}

void DrainMonitor::decommission_destroyed_nodes() {
  const auto gateway = std::ranges::find_if(nodes_, [](const auto& entry) {
    return entry.second.is_running() && entry.second.get_config().role == Role::kArchive;
  });
  for (const ObservedFault& fault : std::vector(context_.observation.faults)) {  // A decommission adds one.
    if (fault.destroys_machine() && gateway != nodes_.end() &&
        context_.get_time() >= fault.start + kDecommissionDelay &&
        decommissioned_nodes_.insert(fault.node).second) {
      client_.decommission_node(gateway->first, fault.node);
    }
  }
}

void DrainMonitor::abandon_failed_transfers() {
  const auto previous_times = std::exchange(failure_times_, {});
  std::vector<std::pair<NodeId, TransferStatus>> overdue;
  visit_pending_statuses(nodes_, [&](const NodeConfig& node, const TransferStatus& status) {
    if ((status.state != TransferState::kFailed && !awaits_unknown_pushes(status)) ||
        node.role == Role::kStation)
      return;
    if (client_.is_acknowledged({status.id, awaits_unknown_pushes(status)})) return;
    context_.record_progress();  // The fleet waits for the operator.
    const auto previous = previous_times.find({node.id, status.id});
    const Duration failure_time = previous == previous_times.end() ? context_.get_time() : previous->second;
    // Such gaps show one at a time, and the operator knows their cause after the first.
    const bool is_known_gap = awaits_unknown_pushes(status) && nodes_with_gaps_.contains(status.orbital_node);
    if (context_.get_time() < failure_time + (is_known_gap ? kKnownGapDelay : kOperatorDelay) ||
        !context_.index_faults().has_converged({{}, context_.get_time()}, status.orbital_node)) {
      failure_times_[{node.id, status.id}] = failure_time;
    } else {
      overdue.emplace_back(node.id, status);
      if (awaits_unknown_pushes(status)) nodes_with_gaps_.insert(status.orbital_node);
    }
  });
  std::set<SimulatedClient::AbandonmentKey> sent_commands;
  for (const auto& [node, status] : overdue) {
    const bool has_gap = awaits_unknown_pushes(status);
    if (!sent_commands.emplace(status.id, has_gap).second) continue;
    has_gap ? audit_gap(status) : audit_failure(status);
    has_gap ? client_.abandon_predecessors(node, status) : client_.abandon_transfer(node, status);
  }
}

// The ground keeps the delta of a missing file until its base returns, or until that file is abandoned.
void DrainMonitor::abandon_missing_deltas() {
  if (context_.get_time() < context_.progress_time + kOperatorDelay) return;
  for (const NodeId id : context_.cluster.list_nodes(Role::kArchive)) {
    SimulatedNode& gateway = nodes_.at(id);
    if (!gateway.is_responsive()) continue;
    Catalog& catalog = gateway.get_engine().get_catalog();
    for (const TransferStatus& file : catalog.list_missing_files(SIZE_MAX, /*node_name=*/"")) {
      if (!gateway.lists_problem("base_missing", to_string(file.id)) || !has_fault_hit_base(context_, file) ||
          !context_.index_faults().has_converged({{}, context_.get_time()}, file.orbital_node) ||
          !abandoned_deltas_.insert(file.id).second)
        continue;
      const PublishedFiles files(catalog, gateway.find_archive()->get_object_store());
      gateway.get_loop().submit_work(
          WorkLane::kRequest,
          [files, file] {
            files.delete_files({&file, 1});
          },
          [](const std::optional<Error>&) {});
    }
  }
}

// The remedy of `release_blocked` for a file that the simulated user has removed from the store.
void DrainMonitor::record_taken_files() {
  for (const NodeId id : context_.cluster.list_nodes(Role::kArchive)) {
    SimulatedNode& gateway = nodes_.at(id);
    if (!gateway.is_responsive()) continue;
    Catalog& catalog = gateway.get_engine().get_catalog();
    for (const Problem& problem : gateway.list_problems("release_blocked")) {
      const std::optional<TransferStatus> file = catalog.read_status(parse_transfer_id(problem.transfer_id));
      if (!file || file->is_deleted || !publications_.was_deleted(file->path)) continue;
      gateway.get_loop().submit_work(
          WorkLane::kRequest,
          [files = PublishedFiles(catalog, gateway.find_archive()->get_object_store()), file] {
            files.delete_files({&*file, 1}, DeletionKind::kVanished);
          },
          [](const std::optional<Error>&) {});
    }
  }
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

// check_custody() checks that faults have hit every copy. This checks on the disks that none has survived
// them.
void DrainMonitor::audit_failure(const TransferStatus& status) {
  const bool is_lost_push = status.direction == Direction::kPush &&
                            (!status.content || status.reason.code == ReasonCode::kBaseLost);
  if (is_lost_push) return;
  if (status.name.starts_with("objects/") &&
      may_lack_published_file(context_, parse_transfer_name(Path(status.name).filename().native()).value()))
    return;
  IntervalSet missing =
      status.direction == Direction::kPush ? Range{0, status.content->payload_bytes} : Range();
  for (const auto& [id, node] : nodes_) {
    if (node.is_running()) missing -= find_recoverable_ranges(node, status.id, missing);
  }
  if (!missing.empty()) return;
  context_.add_violation(
      Promise::kLiveness, context_.find_row_index(status.id),
      fmt::format("stays failed ({}) although the fleet has every byte", status.reason.text));
}

// Only a lost disk can leave a push without the manifest of a predecessor.
void DrainMonitor::audit_gap(const TransferStatus& successor) {
  const std::optional<std::size_t> row_index = context_.find_row_index(successor.id);
  const FaultIndex faults = context_.index_faults();
  if (faults.find_fault(successor.orbital_node, {FaultType::kDiskLoss})) return;
  context_.add_violation(
      Promise::kLiveness, row_index,
      fmt::format("stays queued ({}) although its node has lost no disk", successor.reason.text));
}

}  // namespace obt
