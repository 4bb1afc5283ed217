#include "archive/files/retention_policies.h"

#include "base/security/stream_prefixes.h"

namespace obt {

void RetentionPolicies::read_new_records() {
  for (bool is_at_end = false; !is_at_end;) {
    const LogSegment<Change> segment = log_.read_records<Change>(position_);
    apply_segment(segment);
    is_at_end = segment.is_at_end;
  }
}

void RetentionPolicies::set_policy(const RetentionScope& scope, const RetentionPolicy& policy) {
  Change change{scope, policy};
  do {
    read_new_records();
    change.policy->epoch = position_.epoch;
  } while (!try_append_change(change));
}

RetentionPolicy RetentionPolicies::remove_policy(const RetentionScope& scope) {
  read_new_records();
  if (!policies_.contains(scope))
    throw Error(ErrorCode::kNotFound, "no retention rule is set for {}", format_retention_scope(scope));
  const RetentionPolicy policy = policies_.at(scope);
  while (!try_append_change({scope})) read_new_records();
  return policy;
}

const RetentionPolicy* RetentionTable::find_policy(const std::string& node_name, const std::string& stream,
                                                   const std::string& group) const {
  for (const RetentionScope& scope :
       {group.empty() ? RetentionScope{node_name, stream} : RetentionScope{.group = group},
        RetentionScope{node_name, stream}, RetentionScope{"", stream}, RetentionScope{node_name},
        RetentionScope()}) {
    if (const auto entry = policies_.find(scope);
        entry != policies_.end() && covers_name(entry->second.stream_prefixes, stream))
      return is_suspended(entry->second) ? nullptr : &entry->second;
  }
  return nullptr;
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
