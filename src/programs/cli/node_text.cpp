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

std::string describe_fleet_version(const Json& node) {
  const std::string version = node.contains("fleet_version") ? node["fleet_version"].dump() : "unknown";
  return node.value("has_current_fleet", true) ? version : version + " (outdated)";
}

}  // namespace

std::string format_node_table(const Json& nodes, WallTime now) {
  std::vector<TableRow> rows = {{"NODE", "ROLE", "STATE", "VERSION", "KEY", "PLAN", "FLEET", "LAST REPORT"}};
  for (const Json& node : nodes) {
    rows.push_back({node["name"], node["role"], node["state"], get_text(node, "version"),
                    get_text(node, "key_id"), describe_plan(node), describe_fleet_version(node),
                    node.contains("report_time")
                        ? format_duration(now - node["report_time"].get<WallTime>()) + " ago"
                        : "never"});
  }
  return format_table(rows);
}

std::string format_fleet_state(const Json& page) {
  constexpr std::size_t kMaximumNameCount = 20;
  if (page.value("fleet_version", 0) == 0) return "";
  std::vector<std::string> names;
  for (const Json& node : page["nodes"]) {
    if (node["has_current_fleet"] == false && node["state"] != "out_of_service")
      names.push_back(node["name"]);
  }
  const std::string text = "Fleet version " + page["fleet_version"].dump();
  if (names.empty()) return text + ".\n";
  return fmt::format("{} has not reached {}.\n", text, format_name_list(names, kMaximumNameCount));
}

std::string format_name_list(std::span<const std::string> names, std::size_t limit) {
  const std::string text = fmt::to_string(fmt::join(names.first(std::min(limit, names.size())), ", "));
  return names.size() > limit ? fmt::format("{} and {} more", text, names.size() - limit) : text;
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
