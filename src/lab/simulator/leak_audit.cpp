#include "lab/simulator/leak_audit.h"

#include <fmt/format.h>

#include "publication/spilled_payload.h"
#include "store/payload/stored_extents.h"

namespace obt {
namespace {

constexpr std::size_t kMaximumBasesPerStream = 2;

std::vector<std::string> list_names(SimulatedFileSystem& disk, const Path& directory) {
  return disk.get_status(directory) ? disk.list_directory(directory) : std::vector<std::string>();
}

std::optional<std::string> find_remaining_file(const SimulatedFileSystem& disk, const Path& directory) {
  std::optional<std::string> description;
  disk.visit_files(directory, [&](const Path& path, const SparseBytes&) {
    description = fmt::format("{} of {} was never deleted", path.string(), directory.filename().string());
  });
  return description;
}

}  // namespace

std::optional<std::string> find_leaked_payload(const SimulatedNodes& nodes) {
  for (const auto& [id, node] : nodes) {
    if (!node.is_running()) continue;
    const NodeConfig& config = node.get_config();
    const std::uint64_t used_bytes = node.get_engine().get_snapshot().nodes.front().used_bytes;
    if (used_bytes > node.count_inbox_bytes() ||
        !list_stored_extents(node.get_disk(), config.data_directory).empty())
      return fmt::format("{} still reports used_bytes={}", config.name, used_bytes);
    if (auto file = find_remaining_file(node.get_disk(), config.data_directory / "payload")) return file;
  }
  return std::nullopt;
}

std::optional<std::string> find_leaked_object(const SimulationContext& context, const SimulatedNodes& nodes) {
  const FaultIndex faults = context.index_faults();
  const Path root = context.cluster.archive.store;
  SimulatedFileSystem& store_disk = nodes.begin()->second.get_store_disk();
  for (const auto& [id, node] : nodes) {
    // A staged object whose deletion has failed, or was undone by a restore, is discarded after a day.
    if (!node.is_running() || faults.find_fault(id, {FaultType::kDiskError, FaultType::kStoreError}) ||
        faults.find_fault(kObjectStore, {FaultType::kDiskLoss, FaultType::kStoreError}))
      continue;
    const NodeConfig& config = node.get_config();
    if (auto file = find_remaining_file(node.get_disk(), config.data_directory / kStagingKey)) return file;
    for (const std::string& name : list_names(store_disk, root / kStagingKey)) {
      if (name.starts_with(config.name + "+"))
        return fmt::format("the staged object {} was never discarded", name);
    }
  }
  // A base or a spilled range may be all that remains of a file that a restore has removed. If every
  // disk has forgotten a file's outcome, its base looks like that of a pending push.
  const auto is_missing = [&](const ObservedFile& file) {
    const auto has_lost_disk = [&](NodeId node) {
      return faults.find_disk_loss(node, {file.time, file.time}, context.get_time()) != nullptr;
    };
    const bool is_forgotten = has_lost_disk(file.node) &&
                              std::ranges::all_of(context.cluster.list_nodes(Role::kArchive), has_lost_disk);
    return file.direction == Direction::kPush && (is_forgotten || !store_disk.get_status(file.path)) &&
           faults.find_record_loss(kObjectStore, {file.time, file.time}, context.get_time());
  };
  if (std::ranges::any_of(context.observation.files, is_missing)) return std::nullopt;
  // A delayed gateway can write a base after its collection. The hourly listing finds that.
  const bool has_late_writes = faults.find_fault([&](const ObservedFault& fault) {
    return (fault.type == FaultType::kPause || fault.type == FaultType::kStoreError) &&
           fault.node != kObjectStore && context.scenario.get_node(fault.node).role == Role::kArchive;
  });
  for (const NodeId node : context.cluster.list_nodes(Role::kOrbital)) {
    if (has_late_writes) break;
    // A machine that stays silent may return with a delta that its orbital node has forgotten.
    if (faults.find_fault(node, {FaultType::kDiskLoss}) &&
        faults.find_fault(&ObservedFault::destroys_machine))
      continue;
    const Path directory = root / "bases" / context.cluster.get_node(node).name;
    for (const std::string& stream : list_names(store_disk, directory)) {
      const std::vector<std::string> names = list_names(store_disk, directory / stream);
      if (names.size() > kMaximumBasesPerStream)
        return fmt::format("{} still has the bases {{{:.14}}}", (directory / stream).string(),
                           fmt::join(names, " "));
    }
  }
  std::optional<std::string> description;
  store_disk.visit_files(root / kSpillKey, [&](const Path& path, const SparseBytes&) {
    // Nothing deletes the ranges of a push that both its node and its gateway have forgotten.
    const NodeId gateway = context.cluster.get_node(path.parent_path().filename().native()).id;
    const NodeId source = parse_chunk_name(path.filename()).value().descriptor.orbital_node;
    if (!faults.find_fault(gateway, {FaultType::kDiskLoss}) ||
        !faults.find_fault(source, {FaultType::kDiskLoss}))
      description = fmt::format("the spilled chunk {} was never deleted", path.string());
  });
  return description;
}

}  // namespace obt
