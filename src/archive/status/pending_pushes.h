// Totals of the pushes that are not yet in the archive, for each stream and group.
#pragma once

#include "archive/status/catalog.h"

namespace obt {

struct PendingPushes {
  NodeId node = kNoNode;
  std::string stream;
  std::string group;  // These two are empty for pushes that are no members of a group.
  std::string history_id;
  std::uint64_t count = 0;
  std::uint64_t payload_bytes = 0;
  std::uint64_t single_copy_bytes = 0;
  std::uint64_t unknown_bytes = 0;  // No ground node claims them, and their orbital node has not reported.

  OBT_FIELDS(node, stream, group, history_id, count, payload_bytes, single_copy_bytes, unknown_bytes)
};

// The payload bytes that the custodians of `push` hold, apart from its orbital node.
std::uint64_t count_ground_bytes(const TransferStatus& push);

// `role` is that of the catalog's node. The work is proportional to the number of pending transfers.
std::vector<PendingPushes> sum_pending_pushes(const Catalog& catalog, const std::set<NodeId>& nodes,
                                              Role role);

}  // namespace obt
