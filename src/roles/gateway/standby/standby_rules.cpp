#include "roles/gateway/standby/standby_rules.h"

namespace obt {

std::string find_source_name(const StandbyRule& rule, const NodeNames& names, const Catalog& catalog) {
  const auto name = names.find(
      rule.source_node != kNoNode ? rule.source_node : find_pushing_node(catalog, rule.source_node_name));
  return name == names.end() ? rule.source_node_name : name->second;
}

void StandbyRules::read_new_records() {
  while (!apply_segment(log_.read_records<Change>(position_)).is_at_end) {
  }
}

void StandbyRules::change_rule(const StandbyStream& standby, const std::optional<StandbyRule>& rule) {
  do {
    read_new_records();
  } while (!apply_segment(log_.append_record(position_, Change{standby, rule})).is_appended);
}

LogProgress StandbyRules::apply_segment(const LogSegment<Change>& segment) {
  if (segment.is_restarted) {
    rules_.clear();
    removal_counts_.clear();
  }
  for (const auto& [standby, rule] : segment.records) {
    rules_.erase(standby);
    if (rule) {
      rules_.emplace(standby, *rule);
    } else {
      ++removal_counts_[standby];
    }
  }
  position_ = segment.end;
  return LogProgress(segment);
}

}  // namespace obt
