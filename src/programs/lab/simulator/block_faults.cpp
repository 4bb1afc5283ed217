#include "programs/lab/simulator/block_faults.h"

#include <spdlog/spdlog.h>

#include "custody/store/payload/stored_extents.h"

namespace obt {

void BlockFaults::damage_random_block(SimulatedNode& node) {
  SimulatedFileSystem& disk = node.get_disk();
  std::vector<Path> paths;
  for (const char* directory : {"journal", "payload", "records"}) {
    disk.visit_files(node.get_config().data_directory / directory,
                     [&](const Path& path, const SparseBytes& bytes) {
                       const bool is_published = disk.get_status(path)->link_count > 1;
                       if (bytes.get_size() > 0 && !is_published && !damaged_paths_.contains(path) &&
                           !flipped_paths_.contains(path)) {
                         paths.push_back(path);
                       }
                     });
  }
  if (paths.empty()) return;

  using enum BlockFault;
  const Path path = random_.draw_element(paths);
  const std::uint64_t offset = random_.draw_integer(0, disk.get_status(path)->size_bytes - 1);
  const auto fault = random_.draw_element<BlockFault>({kZeroed, kGarbage, kUnreadable});
  spdlog::info("FAULT lost block of {} at offset {}: type={}", path.string(), offset,
               static_cast<int>(fault));
  disk.damage_block(path, offset, fault);
  damaged_paths_.insert(path);
  if (path.parent_path().filename() == "payload") unattributed_paths_[node.get_config().id].insert(path);
}

std::set<TransferId> BlockFaults::take_damaged_transfers(const SimulatedNode& node) {
  std::set<Path>& paths = unattributed_paths_[node.get_config().id];
  std::erase_if(paths, [&](const Path& path) { return !node.get_disk().get_status(path); });
  std::set<TransferId> ids;
  if (paths.empty()) return ids;
  for (const StoredExtent& extent : list_stored_extents(node.get_disk(), node.get_config().data_directory)) {
    if (std::erase_if(paths, [&](const Path& path) {
          return Path(path).replace_extension(extent.path.extension()) == extent.path;
        }) > 0)
      ids.insert(extent.descriptor.id);
  }
  return ids;
}

bool BlockFaults::reserve_for_bit_flips(const Path& path) {
  flipped_paths_.insert(path);
  return !damaged_paths_.contains(path);
}

}  // namespace obt
