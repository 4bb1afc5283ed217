#include "programs/lab/simulator/durability_audit.h"

#include <bit>

#include "archive/object_store/directory/directory_store.h"
#include "archive/publication/gateway_store.h"
#include "format/manifest/hash_chain.h"
#include "programs/lab/scenario_cluster.h"

namespace obt {
namespace {

// The sum of the audited disks' sizes. Beyond it, the interval between audits doubles each time.
constexpr std::uint64_t kMaximumAuditedBytes = 2 * kGibibyte;

bool is_segment_intact(PayloadReader& reader, Range segment) {
  try {
    Fragment fragment = reader.read_fragment(segment);
    return verify_fragment(fragment);
  } catch (const Error&) {
    return false;
  }
}

// A store on a copy of the node's synced bytes: its data directory, and what a gateway keeps in the object
// store.
struct DurableCopy {
  explicit DurableCopy(const SimulatedNode& node) {
    const NodeConfig& config = node.get_config();
    loop.stop();
    disk.restore_snapshot(node.get_disk().take_durable_snapshot(config.data_directory), "/data");
    store = open_custody_store({.directory = "/data", .use_ingest_threads = false}, disk, loop);
    if (config.role != Role::kArchive) return;
    disk.restore_snapshot(node.get_store_disk().take_durable_snapshot("/archive/spill"), "/spill");
    store = open_gateway_store(std::move(store), create_directory_store({"/", config.name}, disk, random),
                               config, loop, problems);
  }

  SimulatedFileSystem disk;
  SeededRandom random{1};
  ProblemRegistry problems;
  VirtualScheduler scheduler;
  SimulatedEventLoop loop{scheduler};
  std::unique_ptr<CustodyStore> store;
};

// Any gateway deletes the spilled ranges of a transfer that is final.
bool is_spill_readable(const SimulationContext& context, const TransferId& id) {
  const std::optional<std::size_t> row_index = context.find_row_index(id);
  if (!context.is_store_mounted || !row_index) return context.is_store_mounted;
  const ObservedTransfer& transfer = context.observation.transfers[*row_index];
  return !transfer.abandon_request_time && !transfer.recovery_time &&
         std::ranges::count(context.observation.files, format_transfer_name(*row_index),
                            &ObservedFile::name) == 0;
}

IntervalSet find_intact_ranges(const DurableCopy& copy, const TransferId& id, const IntervalSet& ranges) {
  const auto& store = copy.store;
  IntervalSet recoverable;
  for (const PayloadDescriptor& descriptor : store->list_payloads()) {
    if (descriptor.id != id) continue;
    for (const Range range : ranges & store->get_durable_ranges(id)) {
      const std::shared_ptr<PayloadReader> reader = store->open_reader(id);
      for (std::uint64_t offset = range.begin; offset < range.end; offset += descriptor.segment_bytes) {
        const Range segment{offset, std::min(range.end, offset + descriptor.segment_bytes)};
        if (is_segment_intact(*reader, segment)) recoverable.add_range(segment);
      }
    }
  }
  return recoverable;
}

}  // namespace

IntervalSet find_recoverable_ranges(const SimulatedNode& node, const TransferId& id,
                                    const IntervalSet& ranges) {
  return find_intact_ranges(DurableCopy(node), id, ranges);
}

void audit_durable_ranges(SimulationContext& context, const SimulatedNode& node, const TransferId& id,
                          const IntervalSet& ranges) {
  if (ranges.empty()) return;
  if (context.audited_bytes > kMaximumAuditedBytes && !std::has_single_bit(++context.excess_audit_count))
    return;
  context.audited_bytes += node.get_disk().get_used_bytes();
  const DurableCopy copy(node);
  const NodeConfig& config = node.get_config();
  for (const PayloadDescriptor& descriptor : copy.store->list_payloads()) {
    if (config.role != Role::kStation || descriptor.is_encrypted) continue;
    context.add_violation(Promise::kCustody, context.find_row_index(descriptor.id),
                          fmt::format("{} holds the plaintext of a payload", config.name));
  }
  const IntervalSet lost = ranges - find_intact_ranges(copy, id, ranges);
  if (lost.empty() || (config.role == Role::kArchive && !is_spill_readable(context, id)) ||
      context.index_faults().find_corruption(config.id, id, context.get_time()))
    return;
  context.add_violation(Promise::kCustody, context.find_row_index(id),
                        fmt::format("{} confirmed {}, which a power loss at that moment destroys",
                                    config.name, lost.to_string()));
}

}  // namespace obt
