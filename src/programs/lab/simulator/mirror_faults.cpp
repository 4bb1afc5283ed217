#include "programs/lab/simulator/mirror_faults.h"

#include <spdlog/spdlog.h>

#include "archive/backup/shard_copy.h"
#include "archive/mirror/mirror_administration.h"
#include "archive/mirror/mirror_state.h"
#include "archive/object_store/record_log.h"
#include "programs/lab/simulator/simulated_content.h"
#include "programs/lab/simulator/store_faults.h"

namespace obt {
namespace {

constexpr Duration kMirrorStepInterval = 50ms;
constexpr Duration kMirrorPollDelay = 6s;  // Until every gateway has read the stores' roles.
constexpr const char* kUnmountedMirrorRoot = "/unmounted";

}  // namespace

void MirrorFaults::start_mirror() {
  if (!context_.cluster.archive.mirror) return;
  attach_mirror(context_.cluster.archive, /*is_new_archive=*/true, RoleChange::kChecked, disk_,
                context_.random);
  for (const MirrorFault& fault : context_.settings.mirror_faults) {
    ++pending_count_;
    context_.scheduler.schedule_at(fault.time, [this, &fault] {
      --pending_count_;
      add_step([&fault] {
        spdlog::info("FAULT {}: duration={:.3f}", kMirrorFaultNames.at(static_cast<std::size_t>(fault.type)),
                     to_seconds(fault.duration));
        return true;
      });
      if (fault.type == MirrorFaultType::kLostPrimary || fault.type == MirrorFaultType::kEarlyPromotion)
        return add_promotion_steps(fault);
      add_step([this, &fault] {
        begin_outage(FaultType::kMirrorError);
        const bool is_lost = fault.type == MirrorFaultType::kLostMirror;
        disk_.restore_snapshot(is_lost ? nullptr : disk_.take_durable_snapshot(kSimulatedMirrorRoot),
                               kUnmountedMirrorRoot);
        disk_.restore_snapshot(nullptr, kSimulatedMirrorRoot);
        return true;
      });
      add_delay(fault.duration);
      if (fault.type == MirrorFaultType::kMirrorOutage) {
        return add_step([this] {
          disk_.restore_snapshot(disk_.take_snapshot(kUnmountedMirrorRoot), kSimulatedMirrorRoot);
          disk_.restore_snapshot(nullptr, kUnmountedMirrorRoot);
          outage_index_.reset();
          return true;
        });
      }
      add_step([this] {
        spdlog::info("OPERATOR detaches the mirror: {}",
                     detach_mirror(context_.cluster.archive, RoleChange::kChecked, disk_, context_.random));
        outage_index_.reset();
        return true;
      });
      add_delay(context_.random.draw_duration(0s, 2 * fault.duration));
      add_attachment_step();
    });
  }
  run_steps();
}

void MirrorFaults::add_delay(Duration duration) {
  add_step([this, duration, end_time = std::optional<Duration>()]() mutable {
    if (!end_time) end_time = context_.get_time() + duration;
    return context_.get_time() >= *end_time;
  });
}

void MirrorFaults::add_attachment_step() {
  add_step([this] {
    attach_mirror(context_.cluster.archive, /*is_new_archive=*/false, RoleChange::kChecked, disk_,
                  context_.random);
    spdlog::info("OPERATOR has attached an empty mirror");
    context_.record_fault(FaultType::kMirrorError, kObjectStore, kMirrorPollDelay);
    return true;
  });
}

void MirrorFaults::begin_outage(FaultType type) {
  if (outage_index_) return;
  outage_index_ = context_.observation.faults.size();
  context_.record_fault(type, kObjectStore, kMirrorPollDelay);
}

void MirrorFaults::run_steps() {
  context_.scheduler.schedule_after(kMirrorStepInterval, [this] { run_steps(); });
  if (outage_index_) context_.observation.faults[*outage_index_].end = context_.get_time() + kMirrorPollDelay;
  try {
    for (; !steps_.empty() && steps_.front()(); steps_.pop_front()) context_.record_progress();
  } catch (const Error& error) {
    spdlog::info("OPERATOR will repeat a command: {}", error.what());
  }
  const bool is_unmounted = disk_.take_snapshot(Path(kUnmountedMirrorRoot) / "mirror") != nullptr;
  const Path root = is_unmounted ? kUnmountedMirrorRoot : kSimulatedMirrorRoot;
  const MirrorRole role = read_simulated_role(disk_, root);
  publications_.set_audited_mirror(role == MirrorRole::kComplete || role >= MirrorRole::kFenced ? root
                                                                                                : Path());
}

// The archive nodes keep using the former primary, if it exists, until the operator restarts them.
void MirrorFaults::add_promotion_steps(const MirrorFault& fault) {
  const auto is_skipped = std::make_shared<bool>();
  add_step([this, &fault, is_skipped] {
    // A failed promotion has already fenced it.
    *is_skipped =
        !is_mirror_complete() && read_simulated_role(disk_, kSimulatedMirrorRoot) < MirrorRole::kFenced;
    if (*is_skipped) return has_destroyed_gateway();
    begin_outage(FaultType::kStoreError);
    if (fault.type == MirrorFaultType::kEarlyPromotion) {
      promote_store();
      return true;
    }
    former_primary_ = disk_.take_snapshot(primary_root_);
    disk_.restore_snapshot(nullptr, primary_root_);
    context_.is_store_mounted = false;
    publications_.skip_primary_audits();
    return true;
  });
  add_delay(fault.duration);
  add_step([this, is_skipped] { return *is_skipped || replace_primary(); });
  add_delay(context_.random.draw_element<Duration>({0s, 1s, 10s}));
  add_attachment_step();
}

void MirrorFaults::promote_store() {
  ClusterConfig cluster = context_.cluster;
  cluster.archive = cluster.archive.describe_mirror();
  cluster.archive.id = context_.cluster.archive.id;
  promote_mirror(cluster, RoleChange::kChecked, disk_, context_.random);
  spdlog::info("OPERATOR has promoted the mirror");
}

// The operator mounts the promoted store at the primary's path, so the cluster file stays the same.
bool MirrorFaults::replace_primary() {
  const std::vector<NodeId> gateways = context_.cluster.list_nodes(Role::kArchive);
  if (std::ranges::any_of(gateways, [this](NodeId id) { return nodes_.at(id).is_blocked(); })) return false;
  promote_store();
  for (const NodeId id : gateways)
    faults_.crash_node(nodes_.at(id), FaultType::kCrash, context_.random.draw_duration(1ms, 2s));
  if (former_primary_) disk_.restore_snapshot(std::exchange(former_primary_, nullptr), primary_root_);
  ObservedFault losses =
      replace_simulated_store(context_, disk_, disk_.take_durable_snapshot(kSimulatedMirrorRoot));
  disk_.restore_snapshot(nullptr, kSimulatedMirrorRoot);
  context_.is_store_mounted = true;
  publications_.handle_promotion(disk_);
  // Only what nobody has confirmed may be lost. So this is no kDiskLoss, which would excuse lost pushes.
  std::erase_if(losses.damaged_logs, [](const std::string& key) { return !key.starts_with(kPullLogsKey); });
  outage_index_.reset();
  ObservedFault& fault = context_.record_fault(FaultType::kPromotion, kObjectStore, 0s);
  fault.damaged_logs = losses.damaged_logs;
  fault.lost_ticket_ids = losses.lost_ticket_ids;
  for (const TransferId& id : losses.lost_ticket_ids) {
    const std::optional<std::size_t> row_index = context_.find_row_index(id);
    if (!row_index || context_.scenario.transfers[*row_index].ordered_by == kNoNode ||
        context_.settings.uses_data_sets)
      continue;
    const std::optional<TransferStatus>& reply = context_.observation.transfers[*row_index].reply;
    if (reply && reply->id == id && reply->state != TransferState::kRefused)
      context_.add_violation(Promise::kCustody, row_index,
                             "the mirror lacks the ticket of an acknowledged pull");
  }
  return true;
}

bool MirrorFaults::is_mirror_complete() const {
  return read_simulated_role(disk_, kSimulatedMirrorRoot) == MirrorRole::kComplete;
}

// The first copy waits for that gateway's acknowledgment until it is decommissioned.
bool MirrorFaults::has_destroyed_gateway() const {
  return std::ranges::any_of(context_.observation.faults, [this](const ObservedFault& fault) {
    return fault.destroys_machine() && context_.scenario.get_node(fault.node).role == Role::kArchive;
  });
}

std::optional<std::string> MirrorFaults::find_remaining_work() const {
  if (!context_.cluster.archive.mirror) return std::nullopt;
  if (pending_count_ > 0 || !steps_.empty()) return "a fault of the mirror has not ended";
  if (!is_mirror_complete()) {
    return has_destroyed_gateway() ? std::nullopt
                                   : std::optional("the first copy to the mirror has not ended");
  }
  std::optional<std::string> difference;
  for (const auto& [root, other_root] :
       {std::pair<Path, Path>(primary_root_, kSimulatedMirrorRoot), {kSimulatedMirrorRoot, primary_root_}}) {
    disk_.visit_files(
        root / "objects", [&, &root = root, &other_root = other_root](const Path& path, const SparseBytes&) {
          const Path other_path = other_root / path.lexically_relative(root);
          if (!disk_.take_snapshot(other_path))
            difference = fmt::format("{} exists, but {} does not", path.string(), other_path.string());
        });
  }
  return difference;
}

MirrorRole read_simulated_role(const SimulatedFileSystem& disk, const Path& root) {
  std::map<std::uint64_t, MirrorRole> roles;
  disk.visit_files(root / "mirror/states", [&](const Path& path, const SparseBytes& bytes) {
    Bytes record(bytes.get_size());
    bytes.read_at(0, record);
    roles[std::stoull(path.filename())] = decode_record<MirrorState>(path, record).role;
  });
  return roles.empty() ? MirrorRole::kUnmirrored : roles.rbegin()->second;
}

void confirm_simulated_put(SimulationContext& context, SimulatedFileSystem& disk, const std::string& object) {
  const ArchiveConfig& config = context.cluster.archive;
  if (read_simulated_role(disk, config.store) < MirrorRole::kMirrored ||
      read_simulated_role(disk, config.store) == MirrorRole::kPromoted)
    return;
  if (!MirrorState{read_simulated_role(disk, kSimulatedMirrorRoot)}.is_following())
    throw Error(ErrorCode::kUnavailable, "the mirror is unavailable");
  const auto primary = open_object_store(config, "lab", disk, context.random);
  const auto mirror = open_object_store(config.describe_mirror(), "lab", disk, context.random);
  StoreCopier copier(*primary, *mirror, /*trusts_destination=*/true,
                     {.is_mirror = true, .uses_threads = false});
  copy_shard_names(copier, {object}, LostShardPolicy::kReport);
  if (copier.get_error_count() > 0)
    throw Error(ErrorCode::kUnavailable, "{}", copier.take_result().errors.front());
}

}  // namespace obt
