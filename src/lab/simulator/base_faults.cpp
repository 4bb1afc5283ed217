#include "lab/simulator/base_faults.h"

#include <spdlog/spdlog.h>

namespace obt {
namespace {

void corrupt_files(SimulatedFileSystem& disk, const Path& directory, SeededRandom& random) {
  std::map<Path, std::uint64_t> sizes;
  disk.visit_files(directory,
                   [&](const Path& path, const SparseBytes& bytes) { sizes[path] = bytes.get_size(); });
  for (const auto& [path, size_bytes] : sizes) {
    if (size_bytes > 0) disk.flip_bit(path, random.draw_integer(0, size_bytes - 1));
  }
}

}  // namespace

void apply_base_fault(SimulationContext& context, const SimulatedNode& orbital_node,
                      PublicationMonitor& publications, BaseFaultType type) {
  const NodeConfig& config = orbital_node.get_config();
  const Path pin_directory = Path(context.cluster.archive.store) / "bases" / config.name;
  spdlog::info("FAULT {} of {}", kBaseFaultNames.at(static_cast<std::size_t>(type)), config.name);
  if (could_faults_destroy_base(context, config.id))
    context.observation.faults.push_back(
        {FaultType::kCorruption, config.id, context.get_time(), context.get_time()});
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

bool could_faults_destroy_base(const SimulationContext& context, NodeId orbital_node) {
  using enum BaseFaultType;
  const auto has_occurred = [&](BaseFaultType type) {
    return std::ranges::any_of(context.settings.base_faults, [&](const BaseFault& fault) {
      return fault.type == type && fault.orbital_node == orbital_node && fault.time <= context.get_time();
    });
  };
  const auto disk_loss_count =
      std::ranges::count_if(context.observation.faults, [&](const ObservedFault& fault) {
        return fault.type == FaultType::kDiskLoss && fault.node == orbital_node;
      });
  const std::optional<StoreFault>& store_fault = context.settings.store_fault;
  const bool was_store_restored =
      store_fault && store_fault->type == StoreFaultType::kRestore && store_fault->time <= context.get_time();
  const bool has_lost_pins = has_occurred(kLostPins) || has_occurred(kCorruptPin);
  return (was_store_restored || (has_occurred(kPrunedFiles) && has_lost_pins)) &&
         (has_occurred(kCorruptCopy) || disk_loss_count > 0);
}

}  // namespace obt
