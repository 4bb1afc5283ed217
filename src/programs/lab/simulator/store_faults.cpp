#include "programs/lab/simulator/store_faults.h"

#include <spdlog/spdlog.h>

#include "archive/publication/publication_log.h"
#include "archive/publication/spilled_payload.h"
#include "programs/lab/simulator/file_losses.h"
#include "programs/lab/simulator/simulated_content.h"
#include "roles/gateway/pull/pull_log.h"

namespace obt {
namespace {

constexpr std::array kLogDirectories{"records", "pulls", "deletions", "logs"};

using LogRecords = std::map<Path, Bytes>;  // By key.

LogRecords read_log_records(SimulatedFileSystem& disk, const Path& root) {
  LogRecords records;
  for (const char* directory : kLogDirectories) {
    disk.visit_files(root / directory, [&](const Path& path, const SparseBytes& bytes) {
      Bytes& record = records[path.lexically_relative(root)] = Bytes(bytes.get_size());
      bytes.read_at(0, record);
    });
  }
  return records;
}

bool has_chain_update(const Path& key, const Bytes& record) {
  try {
    if (key.extension() != ".commit") return false;
    const std::optional<ChainUpdate> update = decode_record<CommitRecord>(key, record).chain_update;
    return update && update->report.empty();
  } catch (const Error&) {
    return false;  // The fault that has damaged it is its loss.
  }
}

// The pulls that have a ticket in an intact record.
std::set<TransferId> list_ticket_ids(const LogRecords& records) {
  std::set<TransferId> ids;
  for (const auto& [key, record] : records) {
    if (*key.begin() != "pulls") continue;
    try {
      for (const IssuedTicket& ticket : decode_record<PullRecord>(key, record).tickets)
        ids.insert(ticket.request.id);
    } catch (const Error&) {
      continue;  // A damaged record has no ticket.
    }
  }
  return ids;
}

void describe_lost_records(const LogRecords& previous_records, const LogRecords& records,
                           ObservedFault& fault) {
  for (const auto& [key, record] : previous_records) {
    if (records.contains(key) && records.at(key) == record) continue;
    fault.damaged_logs.insert(key.parent_path());
    if (has_chain_update(key, record)) fault.logs_with_lost_order.insert(key.parent_path());
  }
  std::ranges::set_difference(list_ticket_ids(previous_records), list_ticket_ids(records),
                              std::inserter(fault.lost_ticket_ids, fault.lost_ticket_ids.end()));
}

// The directories bases/NODE/STREAM/LABEL.
std::set<Path> list_bases(SimulatedFileSystem& disk, const Path& root) {
  constexpr int kBaseDepth = 3;
  std::set<Path> directories{root / "bases"};
  for (int depth = 0; depth < kBaseDepth; ++depth) {
    for (const Path& parent : std::exchange(directories, {})) {
      const auto status = disk.get_status(parent);
      if (!status || !status->is_directory) continue;
      for (const std::string& name : disk.list_directory(parent)) directories.insert(parent / name);
    }
  }
  return directories;
}

// A gateway keeps part of its custody in the store.
std::vector<Path> list_chunk_paths(const SimulatedFileSystem& disk, const Path& root) {
  std::vector<Path> paths;
  disk.visit_files(root / kSpillKey, [&](const Path& path, const SparseBytes&) { paths.push_back(path); });
  return paths;
}

void record_lost_chunks(SimulationContext& context, SimulatedFileSystem& disk,
                        const std::vector<Path>& chunk_paths) {
  for (const Path& path : chunk_paths) {
    if (disk.get_status(path)) continue;
    const NodeId gateway = context.cluster.get_node(path.parent_path().filename().native()).id;
    const SpillChunk chunk = parse_chunk_name(path.filename()).value();
    ObservedFault& loss = context.record_fault(FaultType::kCorruption, gateway, 0s);
    loss.transfer_id = chunk.descriptor.id;
    loss.removed_range = chunk.get_range();
  }
}

}  // namespace

ObservedFault replace_simulated_store(SimulationContext& context, SimulatedFileSystem& disk,
                                      const SimulatedFileSystem::Snapshot& snapshot) {
  const Path root = context.cluster.archive.store;
  const LogRecords previous_records = read_log_records(disk, root);
  const std::vector<Path> chunk_paths = list_chunk_paths(disk, root);
  disk.restore_snapshot(snapshot, root);
  record_lost_chunks(context, disk, chunk_paths);
  ObservedFault losses;
  describe_lost_records(previous_records, read_log_records(disk, root), losses);
  return losses;
}

StoreFaults::StoreFaults(SimulationContext& context, const SimulatedNodes& nodes, SimulatedFileSystem& disk,
                         PublicationMonitor& publications)
    : context_(context), nodes_(nodes), disk_(disk), publications_(publications) {
  for (const StoreFault& fault : context_.settings.store_faults) {
    schedule_step(fault.snapshot_time, [this, &fault] {
      backups_[&fault] = {context_.get_time(), disk_.take_snapshot(root_)};
    });
    schedule_step(fault.time, [this, &fault] { apply_fault(fault); });
  }
}

void StoreFaults::schedule_step(Duration time, const std::function<void()>& step) {
  ++pending_count_;
  context_.scheduler.schedule_at(time, [this, step] {
    --pending_count_;
    // Steps that wait for the same second keep their order.
    if (context_.is_store_being_replaced)
      return schedule_step(std::chrono::floor<std::chrono::seconds>(context_.get_time()) + 1s, step);
    context_.get_time() < mount_time_ ? schedule_step(mount_time_, step) : step();
  });
}

void StoreFaults::apply_fault(const StoreFault& fault) {
  spdlog::info("FAULT {} of the store: snapshot_time={:.3f} duration={:.3f}",
               kStoreFaultNames.at(static_cast<std::size_t>(fault.type)), to_seconds(backups_[&fault].time),
               to_seconds(fault.duration));
  switch (fault.type) {
    case StoreFaultType::kRestore:
      return restore_backup(fault);
    case StoreFaultType::kExpiry:
      return expire_records(fault);
    case StoreFaultType::kUnmount:
      return unmount_store(fault.duration);
    case StoreFaultType::kLostShards:
      return remove_shards(fault.duration);
    case StoreFaultType::kDamagedRecord:
      return damage_record(fault.duration);
    case StoreFaultType::kFull:
      return fill_store(fault.duration);
  }
}

void StoreFaults::record_log_losses(FaultType type, Duration snapshot_time,
                                    const std::function<void()>& change_store) {
  const LogRecords previous_records = read_log_records(disk_, root_);
  change_store();
  ObservedFault& fault = context_.record_fault(type, kObjectStore, 0s);
  fault.snapshot_time = snapshot_time;
  describe_lost_records(previous_records, read_log_records(disk_, root_), fault);
}

void StoreFaults::restore_backup(const StoreFault& fault) {
  const Backup& backup = backups_[&fault];
  ++removal_count_;
  const std::vector<Path> chunk_paths = list_chunk_paths(disk_, root_);
  const std::set<Path> previous_bases = list_bases(disk_, root_);
  record_log_losses(FaultType::kDiskLoss, backup.time, [&] {
    record_file_losses(context_, nodes_, [&] { disk_.restore_snapshot(backup.snapshot, root_); });
  });
  if (context_.observation.faults.back().damaged_logs.empty()) {
    std::ranges::set_difference(list_bases(disk_, root_), previous_bases,
                                std::inserter(context_.returned_bases, context_.returned_bases.end()));
  }
  record_lost_chunks(context_, disk_, chunk_paths);
  for (const auto& repair : completed_repairs_) repair();
  publications_.cancel_release_audits();
}

// Like a lifecycle rule, it removes the publication records that existed at the backup's time.
void StoreFaults::expire_records(const StoreFault& fault) {
  ++removal_count_;
  SimulatedFileSystem old_store;
  old_store.restore_snapshot(backups_[&fault].snapshot);
  std::vector<Path> expired_keys;
  old_store.visit_files("records", [&](const Path& key, const SparseBytes&) {
    if (disk_.get_status(root_ / key)) expired_keys.push_back(key);
  });
  if (expired_keys.empty()) return;
  record_log_losses(FaultType::kRecordLoss, backups_[&fault].time, [&] {
    for (const Path& key : expired_keys) {
      spdlog::info("FAULT {} expires", key.string());
      disk_.restore_snapshot(nullptr, root_ / key);
    }
  });
}

void StoreFaults::unmount_store(Duration duration) {
  context_.record_fault(FaultType::kStoreError, kObjectStore, duration);
  schedule_step(context_.get_time() + duration, [this, snapshot = disk_.take_snapshot(root_)] {
    disk_.restore_snapshot(snapshot, root_);
    context_.is_store_mounted = true;
  });
  mount_time_ = context_.get_time() + duration;
  context_.is_store_mounted = false;
  disk_.restore_snapshot(nullptr, root_);
  publications_.cancel_release_audits();
}

// The operator puts the shards again after `duration`.
void StoreFaults::remove_shards(Duration duration) {
  const Path directory = root_ / "shards/data";
  if (!disk_.get_status(directory)) return;
  for (const std::string& name : disk_.list_directory(directory)) {
    const Path path = directory / name;
    const auto repair = [this, path, snapshot = disk_.take_snapshot(path)] {
      // A restore can have undone the first put, which is then repeated.
      if (disk_.get_status(path.parent_path())) disk_.restore_snapshot(snapshot, path);
    };
    schedule_step(context_.get_time() + duration,
                  [this, repair] { completed_repairs_.emplace_back(repair)(); });
    disk_.restore_snapshot(nullptr, path);
  }
  for (std::size_t index = 0; index < context_.scenario.transfers.size(); ++index) {
    if (context_.scenario.transfers[index].direction == Direction::kPull)
      context_.record_fault(FaultType::kFileLoss, kObjectStore, duration).row_index = index;
  }
}

// Flips a bit of a log record. The operator copies the record from a backup after `duration`.
void StoreFaults::damage_record(Duration duration) {
  std::vector<Path> paths;
  for (const char* directory : kLogDirectories)
    disk_.visit_files(root_ / directory, [&](const Path& path, const SparseBytes& bytes) {
      if (bytes.get_size() > 0 && !damaged_paths_.contains(path)) paths.push_back(path);
    });
  if (paths.empty()) return;
  const Path path = *damaged_paths_.insert(context_.random.draw_element(paths)).first;
  spdlog::info("FAULT {} is damaged", path.string());
  const SimulatedFileSystem::Snapshot intact_record = disk_.take_snapshot(path);
  const std::optional<Sha256Digest> intact_sha256 = hash_path(disk_, path);
  const Duration start = context_.record_fault(FaultType::kStoreError, kObjectStore, duration).start;
  record_log_losses(FaultType::kRecordLoss, start, [&] {
    disk_.flip_bit(path, context_.random.draw_integer(0, disk_.get_status(path)->size_bytes - 1));
  });
  const auto repair = [=, this, damaged_sha256 = hash_path(disk_, path)] {
    if (hash_path(disk_, path) == damaged_sha256) disk_.restore_snapshot(intact_record, path);
  };
  schedule_step(start + duration, [=, this, removal_count = count_removals()] {
    completed_repairs_.emplace_back(repair)();
    if (hash_path(disk_, path).value_or(*intact_sha256) != intact_sha256 && removal_count == count_removals())
      context_.add_violation(Promise::kIntegrity, std::nullopt,
                             "a gateway has rewritten the damaged record " + path.string());
  });
}

std::size_t StoreFaults::count_removals() const {
  return removal_count_ +
         std::ranges::count(context_.observation.faults, FaultType::kPromotion, &ObservedFault::type);
}

void StoreFaults::fill_store(Duration duration) {
  context_.record_fault(FaultType::kStoreError, kObjectStore, duration);
  if (context_.settings.is_store_on_gateway_disk)
    context_.record_fault(FaultType::kDiskError, context_.cluster.list_nodes(Role::kArchive).front(),
                          duration + kDiskErrorEffect);
  disk_.set_capacity(disk_.get_used_bytes());
  schedule_step(context_.get_time() + duration, [this] { disk_.set_capacity(std::nullopt); });
}

std::optional<std::string> StoreFaults::find_unreported_loss() const {
  std::optional<std::string> description;
  for (const auto& entry : nodes_) {
    const SimulatedNode& node = entry.second;
    if (context_.settings.store_faults.empty() || !node.is_running()) continue;
    node.get_engine().get_catalog().visit_statuses(
        [&](const TransferStatus& status) {
          // A file that a user has deleted in the store stays `visible`.
          if (is_supply_stream(status.stream) || disk_.get_status(status.path) ||
              publications_.was_deleted(status.path))
            return;
          description = fmt::format("{} lists the absent {} as visible", node.get_config().name, status.path);
        },
        {.direction = Direction::kPush, .states = {TransferState::kVisible}});
  }
  return description;
}

}  // namespace obt
