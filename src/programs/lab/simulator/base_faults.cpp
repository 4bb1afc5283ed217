#include "programs/lab/simulator/base_faults.h"

#include <spdlog/spdlog.h>

namespace obt {
namespace {

void corrupt_files(SimulatedFileSystem& disk, const Path& directory, SeededRandom& random) {
  std::map<Path, std::uint64_t> sizes;
  disk.visit_files(directory,
                   [&](const Path& path, const SparseBytes& bytes) { sizes[path] = bytes.get_size(); });
  for (const auto& [path, size_bytes] : sizes) {
    // A retained base shares its blocks with the visible file, which the promises require to stay intact.
    if (disk.get_status(path)->link_count > 1) disk.restore_snapshot(disk.take_snapshot(path), path);
    if (size_bytes > 0) disk.flip_bit(path, random.draw_integer(0, size_bytes - 1));
  }
}

}  // namespace

void apply_base_fault(SimulationContext& context, const SimulatedNode& orbital_node,
                      PublicationMonitor& publications, BaseFaultType type) {
  const NodeConfig& config = orbital_node.get_config();
  const Path pin_directory = Path(context.cluster.archive.store) / "bases" / config.name;
  spdlog::info("FAULT {} of {}", kBaseFaultNames.at(static_cast<std::size_t>(type)), config.name);
  switch (type) {
    case BaseFaultType::kPrunedFiles:
      return publications.delete_files(config.id, Direction::kPush);
    case BaseFaultType::kLostPins:
      if (!orbital_node.get_store_disk().take_snapshot(pin_directory)) return;
      return orbital_node.get_store_disk().restore_snapshot(nullptr, pin_directory);
    case BaseFaultType::kCorruptPin:
      return corrupt_files(orbital_node.get_store_disk(), pin_directory, context.random);
    case BaseFaultType::kCorruptCopy:
      return corrupt_files(orbital_node.get_disk(), config.data_directory / "bases" / "pushes",
                           context.random);
    case BaseFaultType::kDeletedInboxFiles:
      return publications.delete_files(config.id, Direction::kPull);
  }
}

}  // namespace obt
