#include "programs/lab/simulator/leak_audit.h"

#include <fmt/format.h>

#include "archive/object_store/record_log.h"
#include "archive/publication/spilled_payload.h"
#include "custody/store/payload/stored_extents.h"
#include "programs/lab/scenario_cluster.h"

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

class ObjectAudit {
 public:
  ObjectAudit(const SimulationContext& context, const SimulatedNodes& nodes)
      : context_(context), nodes_(nodes) {}

  void add_staged_objects(std::vector<LeakedObject>& leaks) const {
    for (const auto& [id, node] : nodes_) {
      if (!node.is_running()) continue;
      // Its deletion can have failed, or have been undone by a restore.
      const bool may_await_cleanup =
          faults_.find_fault(id, {FaultType::kDiskError, FaultType::kStoreError}) ||
          faults_.find_fault(kObjectStore, {FaultType::kDiskLoss, FaultType::kStoreError});
      const NodeConfig& config = node.get_config();
      if (auto file = find_remaining_file(node.get_disk(), config.data_directory / kStagingKey))
        leaks.push_back({*file, may_await_cleanup});
      for (const std::string& name : list_names(store_disk_, root_ / kStagingKey)) {
        if (name.starts_with(config.name + "+"))
          leaks.push_back({fmt::format("the staged object {} was never discarded", name), may_await_cleanup});
      }
    }
  }

  void add_superseded_bases(std::vector<LeakedObject>& leaks) const {
    // A delayed gateway can write a base after its collection.
    const bool has_delayed_gateway = faults_.find_fault([&](const ObservedFault& fault) {
      return (fault.type == FaultType::kPause || fault.type == FaultType::kStoreError) &&
             fault.node != kObjectStore && context_.scenario.get_node(fault.node).role == Role::kArchive;
    });
    for (const NodeId node : context_.cluster.list_nodes(Role::kOrbital)) {
      const Path directory = root_ / "bases" / context_.cluster.get_node(node).name;
      for (const std::string& stream : list_names(store_disk_, directory)) {
        const std::vector<std::string> names = list_names(store_disk_, directory / stream);
        if (names.size() <= kMaximumBasesPerStream || may_need_old_bases(node, stream)) continue;
        const std::size_t returned_count = std::ranges::count_if(names, [&](const std::string& name) {
          return context_.returned_bases.contains(directory / stream / name);
        });
        leaks.push_back({fmt::format("{} still has the bases {{{:.14}}}", (directory / stream).string(),
                                     fmt::join(names, " ")),
                         has_delayed_gateway || names.size() - returned_count <= kMaximumBasesPerStream});
      }
    }
  }

  void add_spilled_chunks(std::vector<LeakedObject>& leaks) const {
    store_disk_.visit_files(root_ / kSpillKey, [&](const Path& path, const SparseBytes&) {
      if (!may_need_chunk(path))
        leaks.push_back({fmt::format("the spilled chunk {} was never deleted", path.string())});
    });
  }

 private:
  // Whether a fault has removed the file's record, and also the file or every disk that knew its outcome.
  bool is_missing_or_forgotten(const ObservedFile& file) const {
    const auto has_lost_disk = [&](NodeId node) {
      return faults_.find_disk_loss(node, {file.time, file.time}, context_.get_time()) != nullptr;
    };
    const bool is_forgotten = has_lost_disk(file.node) &&
                              std::ranges::all_of(context_.cluster.list_nodes(Role::kArchive), has_lost_disk);
    return file.direction == Direction::kPush && (is_forgotten || !store_disk_.get_status(file.path)) &&
           faults_.find_record_loss(format_log_key(file.direction, context_.cluster.get_node(file.node).name),
                                    {file.time, file.time}, context_.get_time());
  }

  // A base may be all that remains of a missing file, and that of a forgotten file looks like a pending
  // push's.
  bool may_need_old_bases(NodeId node, const std::string& stream) const {
    // A machine that stays silent may return with a delta that its orbital node has forgotten.
    if (faults_.find_fault(node, {FaultType::kDiskLoss}) &&
        faults_.find_fault(&ObservedFault::destroys_machine))
      return true;
    return std::ranges::any_of(context_.observation.files, [&](const ObservedFile& file) {
      return file.node == node && file.stream == stream && is_missing_or_forgotten(file);
    });
  }

  // It may be all that remains of a missing file. Or its node and the gateway that wrote it have lost the
  // push, and a gateway reports the chunk.
  bool may_need_chunk(const Path& path) const {
    const PayloadDescriptor descriptor = parse_chunk_name(path.filename()).value().descriptor;
    const std::optional<std::size_t> row_index = context_.find_row_index(descriptor.id);
    const auto is_lost_file = [&](const ObservedFile& file) {
      return parse_transfer_name(file.name) == row_index && is_missing_or_forgotten(file);
    };
    const auto knows_transfer = [&](const SimulatedNode& node) {
      return node.is_running() && node.get_config().role != Role::kStation &&
             node.get_engine().get_catalog().read_status(descriptor.id);
    };
    const auto is_loss_of_writer = [&](const ObservedFault& fault) {
      return (fault.type == FaultType::kDiskLoss || fault.destroys_machine()) && fault.node != kObjectStore &&
             context_.scenario.get_node(fault.node).name == path.parent_path().filename();
    };
    const auto reports_chunk = [&](const SimulatedNode& node) {
      return node.is_running() &&
             node.lists_problem("orphaned_spill", path.parent_path().lexically_relative(root_));
    };
    return std::ranges::any_of(context_.observation.files, is_lost_file) ||
           (faults_.find_fault(descriptor.orbital_node, {FaultType::kDiskLoss}) &&
            faults_.find_fault(is_loss_of_writer) &&
            std::ranges::any_of(nodes_, reports_chunk, &SimulatedNodes::value_type::second) &&
            std::ranges::none_of(nodes_, knows_transfer, &SimulatedNodes::value_type::second));
  }

  const SimulationContext& context_;
  const SimulatedNodes& nodes_;
  const FaultIndex faults_ = context_.index_faults();
  const Path root_ = context_.cluster.archive.store;
  SimulatedFileSystem& store_disk_ = nodes_.begin()->second.get_store_disk();
};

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

std::vector<LeakedObject> list_leaked_objects(const SimulationContext& context, const SimulatedNodes& nodes) {
  const ObjectAudit audit(context, nodes);
  std::vector<LeakedObject> leaks;
  audit.add_staged_objects(leaks);
  audit.add_superseded_bases(leaks);
  audit.add_spilled_chunks(leaks);
  std::ranges::stable_sort(leaks, {}, &LeakedObject::may_await_cleanup);
  return leaks;
}

}  // namespace obt
