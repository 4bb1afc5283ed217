#include "lab/simulator/durability_audit.h"

#include "manifest/hash_chain.h"
#include "object_store/directory/directory_store.h"
#include "publication/gateway_store.h"

namespace obt {
namespace {

constexpr std::uint64_t kMaximumAuditedBytes = 2 * kGibibyte;  // The sum of the audited disks' sizes.

bool is_segment_intact(PayloadReader& reader, Range segment) {
  try {
    Fragment fragment = reader.read_fragment(segment);
    return verify_fragment(fragment);
  } catch (const Error&) {
    return false;
  }
}

// Copies the node's synced bytes to `disk`: its data directory, and what a gateway keeps in the object store.
std::unique_ptr<CustodyStore> open_durable_copy(const SimulatedNode& node, SimulatedFileSystem& disk,
                                                EventLoop& loop) {
  const NodeConfig& config = node.get_config();
  disk.restore_snapshot(node.get_disk().take_durable_snapshot(config.data_directory), "/data");
  auto store = open_custody_store({.directory = "/data", .use_ingest_threads = false}, disk, loop);
  if (config.role != Role::kArchive) return store;
  disk.restore_snapshot(node.get_store_disk().take_durable_snapshot("/archive/spill"), "/spill");
  SeededRandom random(1);
  static ProblemRegistry problems;  // It outlives the returned store.
  return open_gateway_store(std::move(store), create_directory_store({"/", config.name}, disk, random),
                            config, loop, problems);
}

bool has_corrupt_disk(const SimulationContext& context, NodeId node) {
  return std::ranges::any_of(context.observation.faults, [&](const ObservedFault& fault) {
    return fault.node == node && fault.type == FaultType::kCorruption;
  });
}

}  // namespace

IntervalSet find_recoverable_ranges(const SimulatedNode& node, const TransferId& id,
                                    const IntervalSet& ranges) {
  SimulatedFileSystem disk;
  VirtualScheduler scheduler;
  SimulatedEventLoop loop(scheduler);
  loop.stop();
  const auto store = open_durable_copy(node, disk, loop);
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

void audit_durable_ranges(SimulationContext& context, const SimulatedNode& node, const TransferId& id,
                          const IntervalSet& ranges) {
  if (ranges.empty() || context.audited_bytes > kMaximumAuditedBytes ||
      has_corrupt_disk(context, node.get_config().id))
    return;
  context.audited_bytes += node.get_disk().get_used_bytes();
  const IntervalSet lost = ranges - find_recoverable_ranges(node, id, ranges);
  if (lost.empty()) return;
  context.add_violation(Promise::kCustody, context.find_row_index(id),
                        fmt::format("{} confirmed {}, which a power loss at that moment destroys",
                                    node.get_config().name, lost.to_string()));
}

}  // namespace obt
