#include "api/node_json.h"

#include "base/security/fleet_document.h"

namespace obt {
namespace {

// The summary is null for a node that has not reported.
std::map<NodeId, const NodeSummary*> list_nodes(const FleetView& fleet) {
  std::map<NodeId, const NodeSummary*> summaries;
  for (const NodeSummary& summary : fleet.snapshot.nodes) {
    if (fleet.roles.contains(summary.node)) summaries.emplace(summary.node, &summary);
  }
  if (fleet.get_own_role() != Role::kArchive) return summaries;
  for (const auto& [node, role] : fleet.roles) summaries.try_emplace(node);
  return summaries;
}

std::string_view get_node_state(const FleetView& fleet, NodeId node, const NodeSummary* summary) {
  if (fleet.snapshot.out_of_service_nodes.contains(node)) return "out_of_service";
  if (fleet.is_unreachable(node)) return "unreachable";
  if (summary == nullptr) return "unknown";
  return summary->is_draining ? "draining" : "in_service";
}

Json describe_node_state(const FleetView& fleet, NodeId node, const NodeSummary* summary) {
  Json document{{"name", fleet.get_node_name(node)},
                {"role", to_string(fleet.roles.at(node))},
                {"state", get_node_state(fleet, node, summary)}};
  // A node that has not reported, or that runs 0.4.0, lacks any version.
  document["has_current_fleet"] = (summary != nullptr ? summary->fleet_version.value_or(0) : 0) >=
                                  fleet.snapshot.nodes.front().fleet_version;
  if (summary == nullptr) return document;
  if (summary->fleet_version) document["fleet_version"] = get_fleet_version_number(*summary->fleet_version);
  if (!summary->key_proposal.empty()) document["key_proposal"] = format_hex(summary->key_proposal);
  for (const KeyId& id : summary->payload_key_ids) document["payload_key_ids"].push_back(format_hex(id));
  if (summary->follows_introduced_links) document["follows_introduced_links"] = true;
  if (std::ranges::any_of(summary->problems,
                          [](const ProblemGroup& group) { return group.kind == "restart_required"; }))
    document["needs_restart"] = true;
  document["report_time"] = summary->update_time;
  document["version"] = summary->version.empty() ? Json() : Json(summary->version);
  document["key_id"] = summary->version.empty() ? Json() : Json(format_hex(summary->key_id));
  for (const KeyId& id : summary->accepted_key_ids) document["accepted_key_ids"].push_back(format_hex(id));
  if (summary->public_keys_id) document["public_keys_id"] = format_hex(*summary->public_keys_id);
  if (fleet.roles.at(node) == Role::kOrbital) document["encrypts_payloads"] = summary->encrypts_pushes;
  document["plan_version"] = summary->plan_version;
  document["has_current_plan"] = summary->plan_version == fleet.snapshot.plan->get_version();
  return document;
}

Json describe_usage(const NodeSummary& summary) {
  return {{"clock_offset_s", summary.clock_offset ? Json(to_seconds(*summary.clock_offset)) : Json()},
          {"capacity_bytes", summary.capacity_bytes},
          {"used_bytes", summary.used_bytes},
          {"evictable_bytes", summary.evictable_bytes},
          {"full_time", predict_full_time(summary)},
          {"push_backlog_bytes", summary.push_backlog_bytes},
          {"pull_backlog_bytes", summary.pull_backlog_bytes},
          {"pushed_file_bytes", summary.push_totals.file_bytes},
          {"pushed_payload_bytes", summary.push_totals.payload_bytes}};
}

}  // namespace

Json describe_node_states(const FleetView& fleet) {
  Json nodes = Json::array();
  for (const auto& [node, summary] : list_nodes(fleet))
    nodes.push_back(describe_node_state(fleet, node, summary));
  return nodes;
}

Json describe_nodes(const FleetView& fleet, std::map<NodeId, StationPassCounts> pass_counts) {
  Json nodes = Json::array();
  for (const auto& [node, summary] : list_nodes(fleet)) {
    Json& document = nodes.emplace_back(describe_node_state(fleet, node, summary));
    if (summary != nullptr) document.update(describe_usage(*summary));
    if (fleet.roles.at(node) != Role::kStation) continue;
    document["recent_pass_count"] = pass_counts[node].pass_count;
    document["missed_pass_count"] = pass_counts[node].missed_count;
  }
  return nodes;
}

}  // namespace obt
