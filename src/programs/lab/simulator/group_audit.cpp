#include "programs/lab/simulator/group_audit.h"

#include "archive/files/published_files.h"
#include "programs/lab/scenario_cluster.h"
#include "programs/lab/simulator/simulated_content.h"

namespace obt {
namespace {

// Whether the store has a file for each rank of `step`, with the bytes of a row that was pushed as that rank.
bool has_intact_ranks(const SimulationContext& context, SimulatedFileSystem& store_disk,
                      const GroupStep& step) {
  std::uint32_t rank = 0;
  for (const TransferStatus& file : select_rank_files(step)) {
    const std::size_t row_index = parse_transfer_name(file.name).value();
    const ScenarioTransfer& row = context.scenario.transfers.at(row_index);
    if (row.step != step.get_label().step || row.rank != rank++ ||
        hash_path(store_disk, file.path) != context.observation.transfers[row_index].source_sha256)
      return false;
  }
  return rank == step.get_label().rank_count;
}

std::optional<std::string> find_wrong_selection(const SimulationContext& context,
                                                const SimulatedNode& gateway) {
  SimulatedFileSystem& store_disk = gateway.get_store_disk();
  const FaultIndex faults = context.index_faults();
  const PublishedFiles files(gateway.get_engine().get_catalog(), gateway.find_archive()->get_object_store());
  const bool has_lost_records =
      faults.find_fault(kObjectStore, {FaultType::kDiskLoss, FaultType::kRecordLoss});
  std::vector<GroupStep> steps;
  try {
    steps = files.select_group_steps(kScenarioGroup, {});
  } catch (const Error& error) {
    return has_lost_records ? std::nullopt : std::optional<std::string>(error.what());
  }
  if (const auto error = steps.empty() ? std::nullopt : explain_unusable_steps(steps)) {
    const auto is_lost = [&](const TransferStatus& member) {
      return faults.find_file_loss(kObjectStore, parse_transfer_name(member.name).value(),
                                   context.get_time());
    };
    return std::ranges::any_of(steps.front().members, is_lost) ? std::nullopt : error;
  }
  const std::optional<std::uint64_t> number =
      steps.empty() ? std::nullopt : std::optional(steps.front().get_label().step);
  if (number && !has_intact_ranks(context, store_disk, steps.front()))
    return fmt::format("step {} lacks an intact rank", *number);
  // A file that has lost its record, or that a restore has returned after its deletion, is no member.
  if (const std::optional<std::uint64_t> expected_number = find_newest_stored_step(context, store_disk);
      number < expected_number && !has_lost_records)
    return fmt::format("it omits the complete step {}", *expected_number);
  return std::nullopt;
}

}  // namespace

std::optional<std::uint64_t> find_newest_stored_step(const SimulationContext& context,
                                                     SimulatedFileSystem& store_disk) {
  std::map<std::uint64_t, std::set<std::uint32_t>> stored_ranks;  // By step.
  std::optional<std::uint64_t> newest_step;
  for (const ObservedFile& file : context.observation.files) {
    const ScenarioTransfer& row = context.scenario.transfers.at(parse_transfer_name(file.name).value());
    if (row.rank_count == 0 || !store_disk.get_status(file.path)) continue;
    stored_ranks[row.step].insert(row.rank);
    if (stored_ranks[row.step].size() == row.rank_count)
      newest_step = std::max(row.step, newest_step.value_or(0));
  }
  return newest_step;
}

void audit_latest_step(SimulationContext& context, const SimulatedNodes& nodes) {
  if (std::ranges::none_of(context.scenario.transfers, std::identity(), &ScenarioTransfer::rank_count))
    return;
  for (const NodeId id : context.cluster.list_nodes(Role::kArchive)) {
    const SimulatedNode& gateway = nodes.at(id);
    if (!gateway.is_responsive()) continue;
    if (const std::optional<std::string> error = find_wrong_selection(context, gateway)) {
      context.add_violation(
          Promise::kIntegrity, std::nullopt,
          fmt::format("`latest` of the group is wrong on {}: {}", gateway.get_config().name, *error));
    }
  }
}

}  // namespace obt
