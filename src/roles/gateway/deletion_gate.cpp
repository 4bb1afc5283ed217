#include "roles/gateway/deletion_gate.h"

#include <fmt/ranges.h>

#include "custody/ledger/custody_policy.h"
#include "custody/store/node_records.h"

namespace obt {
namespace {

constexpr std::string_view kUnprovenDiskRecord = "is_disk_unproven";
constexpr Duration kAgreeingClockOffset = 5s;  // A report's delay looks like an offset.

}  // namespace

DeletionGate::DeletionGate(NodeContext& context, const ReceiptIssuer& receipts, const SummaryTable& summaries,
                           ObjectStore& store)
    : context_(context),
      receipts_(receipts),
      summaries_(summaries),
      is_disk_unproven_(read_node_record<bool>(context.store, kUnprovenDiskRecord)) {
  if (context_.store.get_integrity().get_position() > 0) return;
  try {
    is_disk_unproven_ = !store.list_children(kPublicationLogsKey).empty();
  } catch (const Error&) {
    is_disk_unproven_ = true;
  }
  if (is_disk_unproven_) put_node_record(context_.store, kUnprovenDiskRecord, true);
}

// A new disk has no receipts of its own, so it waits for every station. An older one may have been restored
// together with the store, and waits until it must have heard one witness of each log.
DeletionClearance DeletionGate::get_clearance() {
  std::size_t station_count = 0;
  std::vector<std::string> unheard_names;
  for (const NodeId station : context_.cluster.list_nodes(Role::kStation)) {
    if (context_.policy->is_decommissioned(station)) continue;
    ++station_count;
    if (!is_accepted_ && !receipts_.has_confirmed_store(station))
      unheard_names.push_back(context_.get_name(station));
  }
  DeletionClearance clearance{.clock_offset = summaries_.find_fleet_clock_offset()};
  if (clearance.clock_offset && std::chrono::abs(*clearance.clock_offset) <= kAgreeingClockOffset)
    clearance.clock_offset = 0s;
  if (unheard_names.empty()) {
    if (std::exchange(is_disk_unproven_, false)) put_node_record(context_.store, kUnprovenDiskRecord, false);
    return clearance;
  }
  const bool has_quorum = unheard_names.size() < std::min(station_count, kWitnessesPerRole);
  if (has_quorum && !is_disk_unproven_) return clearance;
  clearance.store_doubt = fmt::format(
      "the store may have been restored from a backup, and stations [{}] have yet to confirm that it is "
      "current",
      fmt::join(unheard_names, ", "));
  if (!has_quorum && is_disk_unproven_) clearance.severe_store_doubt = clearance.store_doubt;
  return clearance;
}

}  // namespace obt
