#include "archive/files/retention_policies.h"

#include "base/security/stream_prefixes.h"

namespace obt {

NodeNames list_orbital_names(const ClusterConfig& cluster) {
  NodeNames names;
  for (const NodeConfig& node : cluster.nodes) {
    if (node.role == Role::kOrbital && !node.is_removed) names[node.id] = node.name;
  }
  return names;
}

NodeId find_pushing_node(const Catalog& catalog, const std::string& node_name) {
  const CatalogPage page =
      catalog.list_statuses({.node_name = node_name, .direction = Direction::kPush, .limit = 1});
  return page.statuses.empty() ? kNoNode : page.statuses.front().orbital_node;
}

void RetentionPolicies::read_new_records() {
  for (bool is_at_end = false; !is_at_end;) {
    const LogSegment<Change> segment = log_.read_records<Change>(position_);
    apply_segment(segment);
    is_at_end = segment.is_at_end;
  }
  for (const auto& [scope, policy] : policies_) {
    if (scope.node_name.empty() || scope.node_id || unrecorded_ids_.contains(scope.node_name)) continue;
    if (const NodeId id = find_pushing_node(catalog_, scope.node_name); id != kNoNode)
      unrecorded_ids_[scope.node_name] = id;
  }
}

void RetentionPolicies::set_policy(const RetentionScope& scope, const RetentionPolicy& policy) {
  Change change{scope, policy};
  do {
    read_new_records();
    change.policy->epoch = position_.epoch;
  } while (!try_append_change(change));
  for (const RetentionScope& other : list_equal_scopes(scope)) {
    while (other != scope && !try_append_change({other})) read_new_records();
  }
}

RetentionPolicy RetentionPolicies::remove_policy(const RetentionScope& scope) {
  read_new_records();
  const std::vector<RetentionScope> scopes = list_equal_scopes(scope);
  if (scopes.empty())
    throw Error(ErrorCode::kNotFound, "no retention rule is set for {}", format_retention_scope(scope));
  const RetentionPolicy policy = policies_.at(scopes.front());
  for (const RetentionScope& other : scopes) {
    while (!try_append_change({other})) read_new_records();
  }
  return policy;
}

std::vector<RetentionScope> RetentionPolicies::list_equal_scopes(const RetentionScope& scope) const {
  std::vector<RetentionScope> scopes;
  for (const auto& [other, policy] : policies_) {
    if (other.stream == scope.stream && other.group == scope.group &&
        get_current_name(other) == scope.node_name)
      scopes.push_back(other);
  }
  return scopes;
}

NodeId RetentionTable::get_node_id(const RetentionScope& scope) const {
  return scope.node_id.value_or(
      unrecorded_ids_.contains(scope.node_name) ? unrecorded_ids_.at(scope.node_name) : kNoNode);
}

std::string RetentionTable::get_current_name(const RetentionScope& scope) const {
  const auto name = node_names_.find(get_node_id(scope));
  return name == node_names_.end() ? scope.node_name : name->second;
}

bool RetentionTable::covers_node(const RetentionScope& scope, const std::string& name, NodeId id) const {
  if (scope.node_id == kNoNode && scope.node_name == name) return true;
  return get_node_id(scope) == id ||
         get_current_name(scope) == (node_names_.contains(id) ? node_names_.at(id) : name);
}

const RetentionPolicy* RetentionTable::find_policy(const TransferStatus& push,
                                                   const std::string& group) const {
  const RetentionPolicy* best_policy = nullptr;
  std::tuple<bool, bool, bool, bool, bool> best_specificity;
  for (const auto& [scope, policy] : policies_) {
    if ((!scope.group.empty() && scope.group != group) ||
        (!scope.stream.empty() && scope.stream != push.stream) ||
        (!scope.node_name.empty() && !covers_node(scope, push.node_name, push.orbital_node)))
      continue;
    const std::tuple specificity(!scope.group.empty(), !scope.stream.empty(), !scope.node_name.empty(),
                                 scope.node_id == kNoNode, scope.node_id == push.orbital_node);
    if (best_policy != nullptr && specificity <= best_specificity) continue;
    best_policy = &policy;
    best_specificity = specificity;
  }
  if (best_policy == nullptr || is_suspended(*best_policy)) return nullptr;
  // A less specific rule may keep fewer files than the one that this rule has replaced.
  const bool is_covered = covers_name(best_policy->stream_prefixes, push.stream) &&
                          (group.empty() || covers_name(best_policy->stream_prefixes, group));
  return is_covered ? best_policy : nullptr;
}

bool RetentionPolicies::try_append_change(const Change& change) {
  const LogSegment<Change> segment = log_.append_record(position_, change);
  apply_segment(segment);
  return segment.is_appended;
}

void RetentionPolicies::apply_segment(const LogSegment<Change>& segment) {
  if (segment.is_restarted) policies_.clear();
  for (const auto& [scope, policy] : segment.records) {
    policies_.erase(scope);
    if (policy) policies_.emplace(scope, *policy);
  }
  position_ = segment.end;
}

std::string format_retention_scope(const RetentionScope& scope) {
  if (!scope.group.empty()) return "group " + scope.group;
  return fmt::format("{} of {}", scope.stream.empty() ? "all streams" : "stream " + scope.stream,
                     scope.node_name.empty() ? "all nodes" : scope.node_name);
}

}  // namespace obt
