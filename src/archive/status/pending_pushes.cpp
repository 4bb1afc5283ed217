#include "archive/status/pending_pushes.h"

#include "base/core/rounding.h"
#include "format/manifest/base_file.h"

namespace obt {

std::uint64_t count_ground_bytes(const TransferStatus& push) {
  IntervalSet ranges;
  for (const CustodianStatus& custodian : push.custodians) {
    if (custodian.node != push.orbital_node) ranges |= custodian.ranges;
  }
  return ranges.count_bytes();
}

std::vector<PendingPushes> sum_pending_pushes(const Catalog& catalog, const std::set<NodeId>& nodes,
                                              Role role) {
  std::map<std::tuple<NodeId, std::string, std::string, std::string>, PendingPushes> totals;
  const GroupMember no_member;
  catalog.visit_pending_statuses([&](const TransferStatus& push) {
    if (push.direction != Direction::kPush || !nodes.contains(push.orbital_node) ||
        is_supply_stream(push.stream))
      return;
    const GroupMember& label = find_group_member(push) != nullptr ? *find_group_member(push) : no_member;
    PendingPushes& total = totals[{push.orbital_node, push.stream, label.group, label.history_id}];
    if (total.count++ == 0) total = {push.orbital_node, push.stream, label.group, label.history_id, 1};
    const std::uint64_t payload_bytes = push.content ? push.content->payload_bytes : 0;
    total.payload_bytes += payload_bytes;
    const std::uint64_t unknown_bytes = role == Role::kArchive && !push.remote_update_time
                                            ? subtract_saturating(payload_bytes, count_ground_bytes(push))
                                            : 0;
    total.single_copy_bytes += subtract_saturating(push.single_copy_bytes, unknown_bytes);
    total.unknown_bytes += unknown_bytes;
  });
  std::vector<PendingPushes> pushes;
  pushes.reserve(totals.size());
  for (auto& [key, total] : totals) pushes.push_back(std::move(total));
  return pushes;
}

}  // namespace obt
