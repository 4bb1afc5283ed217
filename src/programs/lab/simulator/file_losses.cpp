#include "programs/lab/simulator/file_losses.h"

#include "programs/lab/scenario_cluster.h"
#include "programs/lab/simulator/simulated_content.h"

namespace obt {
namespace {

struct RowFile {
  NodeId node = kObjectStore;
  std::size_t row_index = 0;
  std::string path;

  auto operator<=>(const RowFile&) const = default;
};

void add_file_copies(const SimulationContext& context, SimulatedFileSystem& disk, const Path& root,
                     NodeId node, std::set<RowFile>& copies) {
  for (const char* directory : {"objects", "recovered", "inbox"}) {
    disk.visit_files(root / directory, [&](const Path& path, const SparseBytes&) {
      for (const Path& name : path) {
        if (const auto row_index = parse_transfer_name(name.native()))
          copies.insert({node, *row_index, path});
      }
    });
  }
  disk.visit_files(root / "bases", [&](const Path& path, const SparseBytes&) {
    const std::size_t row_index = context.observation.find_content_row(hash_path(disk, path));
    if (row_index < context.observation.transfers.size()) copies.insert({node, row_index, path});
  });
}

std::set<RowFile> list_file_copies(const SimulationContext& context, const SimulatedNodes& nodes) {
  std::set<RowFile> copies;
  add_file_copies(context, nodes.begin()->second.get_store_disk(), context.cluster.archive.store,
                  kObjectStore, copies);
  for (const NodeId id : context.cluster.list_nodes(Role::kOrbital))
    add_file_copies(context, nodes.at(id).get_disk(), nodes.at(id).get_config().data_directory, id, copies);
  return copies;
}

}  // namespace

void record_file_losses(SimulationContext& context, const SimulatedNodes& nodes,
                        const std::function<void()>& apply_fault) {
  const std::set<RowFile> previous_copies = list_file_copies(context, nodes);
  apply_fault();
  const std::set<RowFile> copies = list_file_copies(context, nodes);
  const Duration now = context.get_time();
  for (const RowFile& copy : previous_copies) {
    if (copies.contains(copy)) continue;
    context.observation.faults.push_back({.type = FaultType::kFileLoss,
                                          .node = copy.node,
                                          .start = now,
                                          .end = now,
                                          .row_index = copy.row_index});
  }
}

}  // namespace obt
