#include "roles/gateway/pull/new_disk_record.h"

#include "custody/ledger/custody_policy.h"
#include "custody/store/node_records.h"

namespace obt {
namespace {

constexpr std::string_view kRecordName = "new_disk";

}  // namespace

NewDiskRecord::NewDiskRecord(NodeContext& context)
    : context_(context), state_(read_node_record<State>(context.store, kRecordName)) {
  // A disk of release 0.3.0 has no record either.
  if (state_.creation_time == WallTime() && context_.store.get_integrity().get_position() == 0) {
    state_ = {context_.get_wall_time(), context_.cluster.list_nodes(Role::kOrbital)};
    put_node_record(context_.store, kRecordName, state_);
  }
}

void NewDiskRecord::handle_node_heard(NodeId orbital_node) {
  if (std::erase(state_.unheard_nodes, orbital_node) > 0)
    put_node_record(context_.store, kRecordName, state_);
}

NodeId NewDiskRecord::find_unheard_node(std::span<const NodeId> nodes) const {
  const auto node = std::ranges::find_if(state_.unheard_nodes, [&](NodeId candidate) {
    return std::ranges::count(nodes, candidate) > 0 && !context_.policy->is_decommissioned(candidate);
  });
  return node == state_.unheard_nodes.end() ? kNoNode : *node;
}

}  // namespace obt
