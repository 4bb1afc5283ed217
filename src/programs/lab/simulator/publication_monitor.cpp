#include "programs/lab/simulator/publication_monitor.h"

#include <spdlog/spdlog.h>

#include "archive/publication/publication_log.h"
#include "programs/lab/analysis/visible_path.h"
#include "programs/lab/scenario_cluster.h"
#include "programs/lab/simulator/simulated_content.h"

namespace obt {
namespace {

constexpr Duration kPulledFileLifetime = 5s;

// The published files and directories at or below `path`, or the one that contains it.
std::set<Path> list_objects(const SimulatedFileSystem& disk, const Path& path) {
  std::set<Path> objects;
  disk.visit_files(path, [&](const Path& file_path, const SparseBytes&) {
    Path object;
    for (const Path& name : file_path) {
      object /= name;
      if (parse_transfer_name(object.filename().native())) break;
    }
    objects.insert(object);
  });
  return objects;
}

// Whether a commit in the store at `root` publishes `path`.
bool has_simulated_commit(const SimulatedFileSystem& disk, const Path& root, const Path& path) {
  bool is_found = false;
  disk.visit_files(root / kPublicationLogsKey, [&](const Path& record_path, const SparseBytes& bytes) {
    if (record_path.extension() != ".commit") return;
    Bytes record(bytes.get_size());
    bytes.read_at(0, record);
    for (const Decision& decision : decode_record<CommitRecord>(record_path, record).decisions) {
      is_found |= decision.kind == DecisionKind::kPublish &&
                  root / format_decided_key(record_path.parent_path().filename(), decision.manifest,
                                            decision.sequence) ==
                      path;
    }
  });
  return is_found;
}

}  // namespace

PublicationMonitor::PublicationMonitor(SimulationContext& context)
    : context_(context),
      objects_directory_(Path(context.cluster.archive.store) / "objects"),
      recovered_directory_(Path(context.cluster.archive.store) / kRecoveredKey) {}

void PublicationMonitor::handle_created_path(const SimulatedNode& node, const Path& path) {
  const NodeConfig& config = node.get_config();
  const Path root = config.role == Role::kOrbital ? config.data_directory / "inbox" : objects_directory_;
  if (is_below(path, recovered_directory_)) {
    for (const Path& object : list_objects(node.get_store_disk(), path)) record_recovered_file(node, object);
  }
  if (!is_below(path, root)) return;
  for (const Path& object : list_objects(node.get_file_system().select_disk(path), path))
    record_file(node, root, object);
}

void PublicationMonitor::audit_release(const SimulatedNode& node, const TransferId& id) {
  const std::optional<std::size_t> row_index = context_.find_row_index(id);
  if (row_index) released_rows_.insert(*row_index);
  const auto entry =
      row_index ? unaudited_pushes_.extract(*row_index) : decltype(unaudited_pushes_)::node_type();
  if (!entry) return;
  const StoredPush& file = entry.mapped();
  const auto audit_path = [&](const Path& path) {
    SimulatedFileSystem disk;
    disk.restore_snapshot(node.get_store_disk().take_durable_snapshot(path), "/object");
    if (hash_path(disk, "/object") == file.sha256) return;
    context_.add_violation(
        Promise::kCustody, row_index,
        fmt::format("{} released its copy before {} was durable", node.get_config().name, path.string()));
  };
  if (is_primary_audited_) audit_path(file.path);
  if (mirror_root_.empty()) return;
  audit_path(mirror_root_ / file.path.lexically_relative(context_.cluster.archive.store));
  mirrored_pushes_[*row_index] = file;
}

void PublicationMonitor::handle_promotion(SimulatedFileSystem& store_disk) {
  is_primary_audited_ = true;
  // No loss of the primary excuses this.
  for (const auto& [row_index, file] : std::exchange(mirrored_pushes_, {})) {
    if (!was_deleted(file.path) && hash_path(store_disk, file.path) != file.sha256)
      context_.add_violation(Promise::kCustody, row_index,
                             "the promoted mirror lacks the released " + file.path.string());
  }
  std::vector<ObservedFile>& files = context_.observation.files;
  for (std::size_t index = files.size(); index-- > 0;) {
    const ObservedFile& file = files[index];
    if (file.direction != Direction::kPush || store_disk.take_snapshot(file.path)) continue;
    // Only its commit shows that a deleted file was mirrored.
    const bool is_deleted = was_deleted(file.path);
    const std::size_t row_index = parse_transfer_name(file.name).value();
    const bool has_commit = has_simulated_commit(store_disk, context_.cluster.archive.store, file.path);
    const auto is_earlier_loss = [&](const ObservedFault& fault) {
      if (fault.node != kObjectStore || fault.start < file.time) return false;
      return is_deleted ? fault.damaged_logs.contains(
                              format_log_key(Direction::kPush, context_.cluster.get_node(file.node).name))
                        : fault.type == FaultType::kFileLoss && fault.row_index == row_index;
    };
    if ((is_deleted && has_commit) || ((has_commit || released_rows_.contains(row_index)) &&
                                       std::ranges::any_of(context_.observation.faults, is_earlier_loss)))
      continue;
    spdlog::info("the promoted store lacks {}", file.path);
    recorded_files_.erase({file.path, file.sha256});
    std::erase_if(present_files_, [&](const PresentFile& present) { return present.file_index == index; });
    for (PresentFile& present : present_files_) present.file_index -= present.file_index > index;
    files.erase(files.begin() + static_cast<std::ptrdiff_t>(index));
  }
  std::erase_if(unaudited_pushes_,
                [&](const auto& entry) { return !store_disk.take_snapshot(entry.second.path); });
}

void PublicationMonitor::delete_pulled_files() {
  delete_files_if([&](const ObservedFile& file) {
    return file.direction == Direction::kPull && context_.get_time() >= file.time + kPulledFileLifetime;
  });
}

void PublicationMonitor::delete_files(NodeId orbital_node, Direction direction) {
  delete_files_if([&](const ObservedFile& file) {
    return file.node == orbital_node && file.direction == direction &&
           !unaudited_pushes_.contains(parse_transfer_name(file.name).value());
  });
}

void PublicationMonitor::delete_files_if(const std::function<bool(const ObservedFile&)>& is_selected) {
  std::erase_if(present_files_, [&](const PresentFile& present) {
    const ObservedFile& file = context_.observation.files[present.file_index];
    if (!is_selected(file)) return false;
    if (!present.disk->take_durable_snapshot(file.path)) return false;  // Its publication is not finished.
    verify_file(present);
    spdlog::info("user deletes {}", file.path);
    deleted_paths_.insert(file.path);
    context_
        .record_fault(FaultType::kFileLoss, file.direction == Direction::kPull ? file.node : kObjectStore, 0s)
        .row_index = parse_transfer_name(file.name).value();
    present.disk->restore_snapshot(nullptr, file.path);
    return true;
  });
}

void PublicationMonitor::expect_deletion(const std::string& path) {
  deleted_paths_.insert(path);
  std::erase_if(unaudited_pushes_, [&](const auto& entry) { return entry.second.path == path; });
  std::erase_if(present_files_, [&](const PresentFile& present) {
    return context_.observation.files[present.file_index].path == path;
  });
}

void PublicationMonitor::verify_files() {
  for (const PresentFile& present : present_files_) verify_file(present);
}

void PublicationMonitor::record_file(const SimulatedNode& node, const Path& root, const Path& path) {
  const bool is_push = root == objects_directory_;
  std::optional<ObservedFile> file =
      parse_visible_path(context_.cluster, path, is_push ? kNoNode : node.get_config().id);
  if (!file) return context_.observation.unexpected_paths.push_back(path);
  const PresentFile present{context_.observation.files.size(), &node.get_file_system().select_disk(path)};
  file->time = context_.get_time();
  file->path = path;
  file->direction = is_push ? Direction::kPush : Direction::kPull;
  file->sha256 = hash_path(*present.disk, path).value();
  spdlog::info("visible {}", file->path);
  if (!is_push && file->stream == kRestoreStream && !context_.settings.restores.empty())
    return record_restored_file(*file);
  if (!is_push) audit_prefetch_limit(*present.disk, root, *file);
  // After a disk loss, another version of a shard can get this path. Only that one may then be deleted.
  std::erase_if(present_files_, [&](const PresentFile& other) {
    const ObservedFile& former_file = context_.observation.files[other.file_index];
    if (former_file.path != file->path || former_file.sha256 == file->sha256) return false;
    verify_file(other);
    return true;
  });
  // A publication that a power loss interrupted is repeated under the same path.
  if (!recorded_files_.emplace(file->path, file->sha256).second)
    return track_repeated_pull(*file, *present.disk);
  present_files_.push_back(present);
  if (const auto row_index = parse_transfer_name(file->name); row_index && is_push)
    unaudited_pushes_[*row_index] = {path, file->sha256};
  context_.observation.files.push_back(std::move(*file));
}

void PublicationMonitor::audit_prefetch_limit(const SimulatedFileSystem& disk, const Path& inbox,
                                              const ObservedFile& file) {
  const std::optional<std::size_t> row_index = parse_transfer_name(file.name);
  const std::uint64_t prefetch_bytes =
      row_index ? context_.scenario.transfers.at(*row_index).prefetch_bytes : 0;
  if (prefetch_bytes == 0) return;
  std::uint64_t stream_bytes = 0;
  disk.visit_files(inbox / file.stream,
                   [&](const Path&, const SparseBytes& bytes) { stream_bytes += bytes.get_size(); });
  if (stream_bytes <= prefetch_bytes) return;
  context_.add_violation(Promise::kCustody, row_index,
                         fmt::format("its stream has {} bytes in the inbox, which exceeds prefetch_bytes={}",
                                     stream_bytes, prefetch_bytes));
}

// After a disk loss, a pull that the user has deleted can arrive again. It is verified and deleted again.
void PublicationMonitor::track_repeated_pull(const ObservedFile& file, SimulatedFileSystem& disk) {
  const std::vector<ObservedFile>& files = context_.observation.files;
  const auto is_same = [&](const ObservedFile& other) {
    return other.path == file.path && other.sha256 == file.sha256;
  };
  const std::size_t index = std::ranges::find_if(files, is_same) - files.begin();
  if (file.direction == Direction::kPull &&
      std::ranges::count(present_files_, index, &PresentFile::file_index) == 0) {
    present_files_.push_back({index, &disk});
  }
}

void PublicationMonitor::record_restored_file(const ObservedFile& file) {
  const std::size_t row_index = parse_transfer_name(file.name).value_or(SIZE_MAX);
  const auto is_requested = [&](const PushRestore& restore) {
    return restore.node == file.node && restore.row_index == row_index;
  };
  if (std::ranges::none_of(context_.settings.restores, is_requested))
    return context_.observation.unexpected_paths.push_back(file.path);
  if (file.sha256 != context_.observation.transfers[row_index].source_sha256)
    context_.add_violation(Promise::kIntegrity, row_index, file.path + " differs from its source");
  restored_rows_.emplace(file.node, row_index);
}

void PublicationMonitor::record_recovered_file(const SimulatedNode& node, const Path& path) {
  spdlog::info("recovered {}", path.string());
  const std::size_t row_index = parse_transfer_name(path.filename().string()).value_or(SIZE_MAX);
  if (row_index == SIZE_MAX) return context_.observation.unexpected_paths.push_back(path);
  ObservedTransfer& transfer = context_.observation.transfers.at(row_index);
  if (hash_path(node.get_store_disk(), path) != transfer.source_sha256)
    context_.add_violation(Promise::kIntegrity, row_index, path.string() + " differs from its source");
  transfer.recovery_time = transfer.recovery_time.value_or(context_.get_time());
  unaudited_pushes_[row_index] = {path, transfer.source_sha256};
}

void PublicationMonitor::verify_file(const PresentFile& present) {
  ObservedFile& file = context_.observation.files[present.file_index];
  file.is_intact_at_end = hash_path(*present.disk, file.path) == file.sha256;
}

}  // namespace obt
