#include "programs/cli/node_text.h"

#include "programs/cli/text_format.h"

namespace obt {
namespace {

std::string get_text(const Json& node, const char* key) {
  const Json value = node.value(key, Json());
  return value.is_string() ? value.get<std::string>() : "unknown";
}

std::string describe_plan(const Json& node) {
  if (!node.contains("plan_version")) return "unknown";
  return node["plan_version"].dump() + (node["has_current_plan"] == true ? "" : " (differs)");
}

}  // namespace

std::string format_node_table(const Json& nodes, WallTime now) {
  std::vector<TableRow> rows = {{"NODE", "ROLE", "STATE", "VERSION", "KEY", "PLAN", "LAST REPORT"}};
  for (const Json& node : nodes) {
    rows.push_back({node["name"], node["role"], node["state"], get_text(node, "version"),
                    get_text(node, "key_id"), describe_plan(node),
                    node.contains("report_time")
                        ? format_duration(now - node["report_time"].get<WallTime>()) + " ago"
                        : "never"});
  }
  return format_table(rows);
}

std::string format_node_digest(const Json& nodes) {
  std::map<std::string, std::size_t> counts;
  for (const Json& node : nodes) {
    ++counts["with version " + get_text(node, "version")];
    if (!node.value("has_current_plan", true)) ++counts["with another plan"];
    if (node["state"] != "in_service" && node["state"] != "unknown") ++counts[node["state"]];
  }
  std::string text = fmt::format("{} nodes (list them with --nodes):", nodes.size());
  for (const auto& [label, count] : counts) text += fmt::format(" {} {},", count, label);
  text.pop_back();
  return format_table({{text}});
}

}  // namespace obt
