#include "format/plan/plan_check.h"

#include <set>

#include "base/config/text_values.h"

namespace obt {
namespace {

void add_crosslinked_nodes(std::span<const Crosslink> crosslinks, std::set<NodeId>& nodes) {
  for (std::size_t previous_count = 0; std::exchange(previous_count, nodes.size()) < nodes.size();) {
    for (const Crosslink& link : crosslinks) {
      if (nodes.contains(link.node) || nodes.contains(link.peer)) nodes.insert({link.node, link.peer});
    }
  }
}

}  // namespace

std::vector<std::string> list_plan_warnings(std::vector<PlanRow> rows, std::span<const Crosslink> crosslinks,
                                            std::span<const NodeConfig> nodes, WallTime now) {
  if (rows.empty()) return {"the plan has no contacts"};
  std::ranges::stable_sort(rows, {}, &PlanRow::start);
  std::vector<std::string> warnings;
  std::map<std::pair<std::string, std::string>, const PlanRow*> last_ending_rows;
  std::set<std::string> participants;
  for (const PlanRow& row : rows) {
    const std::pair names(to_lower_case(row.node), to_lower_case(row.station));
    participants.insert({names.first, names.second});
    const PlanRow*& previous = last_ending_rows[names];
    if (previous && row.start < previous->end) {
      warnings.push_back(
          fmt::format("line {} overlaps line {} for {} and {}; the row that starts first applies",
                      row.line_number, previous->line_number, row.node, row.station));
    }
    if (!previous || row.end > previous->end) previous = &row;
    if (std::max(row.downlink, row.uplink) == BitRate{})
      warnings.push_back(fmt::format("line {} has the rate 0 in both directions", row.line_number));
  }
  std::set<NodeId> connected_nodes;
  for (const NodeConfig& node : nodes) {
    if (node.role == Role::kArchive || participants.contains(to_lower_case(node.name)))
      connected_nodes.insert(node.id);
  }
  add_crosslinked_nodes(crosslinks, connected_nodes);
  for (const NodeConfig& node : nodes) {
    if (!connected_nodes.contains(node.id)) warnings.push_back(fmt::format("{} has no contacts", node.name));
  }
  const WallTime end = std::ranges::max_element(rows, {}, &PlanRow::end)->end;
  if (const auto last = std::ranges::max_element(crosslinks, {}, &Crosslink::end);
      last != crosslinks.end() && last->end < rows.back().start)
    warnings.push_back(
        fmt::format("the crosslinks end at {}, before the contacts do", format_time(last->end)));
  if (end < now + 24h) {
    warnings.push_back(fmt::format("the plan {} at {}", end < now ? "expired" : "expires within 24 hours,",
                                   format_time(end)));
  }
  return warnings;
}

}  // namespace obt
