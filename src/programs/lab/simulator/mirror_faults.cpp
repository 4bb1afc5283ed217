#include "programs/lab/simulator/mirror_faults.h"

#include <spdlog/spdlog.h>

#include <numeric>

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
constexpr Duration kDetectionTimeout = 15s;
constexpr const char* kUnmountedMirrorRoot = "/unmounted";

}  // namespace

void MirrorFaults::start_mirror() {
  if (!context_.cluster.archive.mirror) return;
  attach_mirror(context_.cluster.archive, /*is_new_archive=*/true, RoleChange::kChecked, disk_,
                context_.random);
  for (const MirrorFault& fault : context_.settings.mirror_faults) {
    ++pending_count_;
    context_.scheduler.schedule_at(std::max<Duration>(0s, fault.time - fault.duration), [this, &fault] {
      if (is_mirror_complete()) backups_[&fault] = disk_.take_durable_snapshot(kSimulatedMirrorRoot);
    });
    context_.scheduler.schedule_at(fault.time, [this, &fault] {
      --pending_count_;
      add_step([&fault] {
        spdlog::info("FAULT {}: duration={:.3f}", kMirrorFaultNames.at(static_cast<std::size_t>(fault.type)),
                     to_seconds(fault.duration));
        return true;
      });
      if (fault.type == MirrorFaultType::kLostPrimary || fault.type == MirrorFaultType::kEarlyPromotion)
        return add_promotion_steps(fault);
      add_outage_steps(fault);
    });
  }
  run_steps();
}

void MirrorFaults::add_outage_steps(const MirrorFault& fault) {
  using enum MirrorFaultType;
  add_step([this, &fault] {
    begin_outage(FaultType::kMirrorError);
    disk_.restore_snapshot(
        fault.type == kLostMirror ? nullptr : disk_.take_durable_snapshot(kSimulatedMirrorRoot),
        kUnmountedMirrorRoot);
    disk_.restore_snapshot(nullptr, kSimulatedMirrorRoot);
    return true;
  });
  add_delay(fault.duration);
  // Nothing finds a loss during an outage that a running gateway has missed.
  add_step([this, &fault, end_time = std::optional<Duration>()]() mutable {
    if (fault.type != kRestoredMirror && fault.type != kDamagedMirror) return true;
    if (!end_time) end_time = context_.get_time() + kDetectionTimeout;
    if (!has_every_gateway_noticed_outage()) return context_.get_time() >= *end_time;
    const bool is_complete = read_simulated_role(disk_, kUnmountedMirrorRoot) == MirrorRole::kComplete;
    if (is_complete && fault.type == kDamagedMirror) remove_mirrored_objects(kUnmountedMirrorRoot);
    if (is_complete && fault.type == kRestoredMirror && backups_.contains(&fault)) {
      spdlog::info("FAULT the mirror is restored");
      for (const char* directory : {"objects", "records", "pulls", "deletions", "logs", "shards/data"}) {
        disk_.visit_files(Path(kUnmountedMirrorRoot) / directory,
                          [this](const Path& path, const SparseBytes&) {
                            if (path.extension() != kSnapshotSuffix)
                              lost_keys_.insert(path.lexically_relative(kUnmountedMirrorRoot));
                          });
      }
      disk_.restore_snapshot(backups_.at(&fault), kUnmountedMirrorRoot);
    }
    return true;
  });
  const bool is_replaced = fault.type == kLostMirror || fault.type == kReattachment;
  if (is_replaced) {
    const Duration delay = context_.random.draw_duration(0s, 2 * fault.duration);
    add_step([this, delay] {
      if (!context_.is_store_mounted) return false;
      detach_forcibly();
      context_.record_fault(FaultType::kMirrorError, kObjectStore, delay);  // The cause of mirror_detached.
      return true;
    });
    add_delay(delay);
  }
  add_step([this, &fault] {
    if (fault.type == kReattachment) remove_mirrored_objects(kUnmountedMirrorRoot);
    disk_.restore_snapshot(disk_.take_snapshot(kUnmountedMirrorRoot), kSimulatedMirrorRoot);
    disk_.restore_snapshot(nullptr, kUnmountedMirrorRoot);
    outage_index_.reset();
    return true;
  });
  if (is_replaced) add_attachment_step();
}

void MirrorFaults::remove_mirrored_objects(const Path& root) {
  std::set<Path> keys;
  for (const char* directory : {"objects", "shards/data"}) {
    disk_.visit_files(root / directory, [&](const Path& path, const SparseBytes&) {
      const Path key = path.lexically_relative(root);
      constexpr int kObjectKeyLength = 4;  // objects/NODE/STREAM/SEQUENCE, or shards/data/ID.
      const int length = *key.begin() == "objects" ? kObjectKeyLength : kObjectKeyLength - 1;
      keys.insert(std::accumulate(key.begin(), std::next(key.begin(), length), Path(), std::divides()));
    });
  }
  for (const Path& key : keys) {
    if (context_.random.draw_bool(0.5)) continue;
    spdlog::info("FAULT the mirror loses {}", key.string());
    disk_.restore_snapshot(nullptr, root / key);
    lost_keys_.insert(key);
  }
}

bool MirrorFaults::has_every_gateway_noticed_outage() const {
  return std::ranges::all_of(context_.cluster.list_nodes(Role::kArchive), [this](NodeId id) {
    const SimulatedNode& gateway = nodes_.at(id);
    if (!gateway.is_running()) return true;
    const std::vector<ProblemGroup> problems = gateway.get_engine().get_problems().list_problems(1);
    return std::ranges::count(problems, "mirror_unavailable", &ProblemGroup::kind) > 0;
  });
}

bool MirrorFaults::prepare_acceptance(std::span<const Receipt> failed_receipts) {
  if (!context_.cluster.archive.mirror) return true;
  try {
    require_no_better_mirror(context_.cluster.archive, failed_receipts, disk_, context_.random);
    return true;
  } catch (const Error& error) {
    spdlog::info("OPERATOR cannot accept the store: {}", error.what());
    is_recovery_due_ |= error.get_code() == ErrorCode::kAlreadyExists;
    return false;
  }
}

// These steps precede those that wait, for which the primary may have to work.
void MirrorFaults::add_recovery_steps() {
  std::deque<Step> later_steps = std::exchange(steps_, {});
  add_delay(context_.random.draw_element<Duration>({0s, 1s, 10s}));
  const auto is_promoted = std::make_shared<bool>(context_.random.draw_bool(0.5));
  add_step([this, is_promoted] {
    if (!context_.is_store_mounted) return false;
    const MirrorRole role = read_simulated_role(disk_, kSimulatedMirrorRoot);
    *is_promoted &=
        role >= MirrorRole::kFenced || (role == MirrorRole::kComplete && !is_detached_ && lost_keys_.empty());
    if (!*is_promoted) {
      detach_forcibly();
      disk_.restore_snapshot(nullptr, kSimulatedMirrorRoot);
      return true;
    }
    begin_outage(FaultType::kStoreError);
    context_.is_store_being_replaced = true;
    return replace_primary();
  });
  add_attachment_step();
  add_step([this] {
    is_recovering_ = false;
    return true;
  });
  std::ranges::move(later_steps, std::back_inserter(steps_));
  is_recovering_ = true;
}

void MirrorFaults::detach_forcibly() {
  begin_outage(FaultType::kMirrorError);
  spdlog::info("OPERATOR detaches the mirror: {}",
               detach_mirror(context_.cluster.archive, RoleChange::kForced, disk_, context_.random));
  outage_index_.reset();
  is_detached_ = true;
  publications_.handle_detachment();
}

void MirrorFaults::add_delay(Duration duration) {
  add_step([this, duration, end_time = std::optional<Duration>()]() mutable {
    if (!end_time) end_time = context_.get_time() + duration;
    return context_.get_time() >= *end_time;
  });
}

void MirrorFaults::add_attachment_step() {
  add_step([this] {
    if (!context_.is_store_mounted) return false;
    try {
      attach_mirror(context_.cluster.archive, /*is_new_archive=*/false, RoleChange::kChecked, disk_,
                    context_.random);
    } catch (const Error& error) {
      // The primary has lost records that the former mirror has, so the remedy is an empty store.
      if (error.get_code() == ErrorCode::kAlreadyExists)
        disk_.restore_snapshot(nullptr, kSimulatedMirrorRoot);
      throw;
    }
    spdlog::info("OPERATOR has attached a mirror");
    backups_.clear();
    is_detached_ = false;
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
  const std::size_t restore_count =
      std::ranges::count_if(context_.observation.faults, [](const ObservedFault& fault) {
        return fault.type == FaultType::kDiskLoss && fault.node == kObjectStore;
      });
  is_recovery_due_ |= std::exchange(restore_count_, restore_count) != restore_count;
  const bool is_unmounted = disk_.take_snapshot(Path(kUnmountedMirrorRoot) / "mirror") != nullptr;
  if (is_recovery_due_ && !is_recovering_ && !outage_index_ && !is_unmounted) {
    is_recovery_due_ = false;
    add_recovery_steps();
  }
  std::erase_if(lost_keys_, [&](const Path& key) {
    return disk_.take_durable_snapshot(kSimulatedMirrorRoot / key) ||
           (context_.is_store_mounted && !disk_.take_snapshot(primary_root_ / key));
  });
  try {
    for (; !steps_.empty() && steps_.front()(); steps_.pop_front()) context_.record_progress();
  } catch (const Error& error) {
    spdlog::info("OPERATOR will repeat a command: {}", error.what());
  }
  const Path root = disk_.take_snapshot(Path(kUnmountedMirrorRoot) / "mirror") ? kUnmountedMirrorRoot
                                                                               : kSimulatedMirrorRoot;
  const MirrorRole role = read_simulated_role(disk_, root);
  const bool is_audited = role >= MirrorRole::kFenced || (role == MirrorRole::kComplete && !is_detached_);
  publications_.set_audited_mirror(is_audited ? root : Path());
}

// The archive nodes keep using the former primary, if it exists, until the operator restarts them.
void MirrorFaults::add_promotion_steps(const MirrorFault& fault) {
  const auto is_skipped = std::make_shared<bool>();
  add_step([this, &fault, is_skipped] {
    if (!context_.is_store_mounted || is_recovery_due_ || !lost_keys_.empty()) return false;
    // A failed promotion has already fenced it.
    *is_skipped =
        !is_mirror_complete() && read_simulated_role(disk_, kSimulatedMirrorRoot) < MirrorRole::kFenced;
    if (*is_skipped) return has_destroyed_gateway();
    begin_outage(FaultType::kStoreError);
    context_.is_store_being_replaced = true;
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
  context_.is_store_being_replaced = is_recovery_due_ = false;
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
  if (!lost_keys_.empty()) return fmt::format("the mirror still lacks {}", lost_keys_.begin()->string());
  if (pending_count_ > 0 || !steps_.empty() || is_recovery_due_) return "a fault of the mirror has not ended";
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
