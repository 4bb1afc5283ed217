#include "format/plan/crosslink_plan.h"

#include <fmt/format.h>

#include "base/config/csv_table.h"
#include "base/config/removed_node.h"
#include "base/config/text_values.h"
#include "format/plan/node_name_index.h"
#include "format/plan/plan_file.h"

namespace obt {
namespace {

const std::vector<std::string_view> kCrosslinkColumns = {"node", "peer", "start", "end", "mbps"};

}  // namespace

std::vector<Crosslink> read_crosslink_file(const TextSource& source, const ClusterConfig& cluster) {
  const NodeNameIndex names(cluster);
  return read_crosslink_table(source,
                              [&](std::string_view name) { return names.get_node_id(name, Role::kOrbital); });
}

std::vector<Crosslink> read_crosslink_table(
    const TextSource& source, const std::function<std::optional<NodeId>(std::string_view)>& resolve_name) {
  std::vector<Crosslink> crosslinks;
  read_csv_table(source, kCrosslinkColumns, [&](const CsvRow& row) {
    const std::optional<NodeId> node = row.parse_field("node", resolve_name);
    const std::optional<NodeId> peer = row.parse_field("peer", resolve_name);
    if (!node || !peer) return;
    const Crosslink crosslink{*node, *peer, row.parse_field("start", parse_time),
                              row.parse_field("end", parse_time), row.get_mbps("mbps")};
    if (crosslink.node == crosslink.peer)
      throw Error(ErrorCode::kInvalidArgument, "node and peer are both '{}'", row.get_text("node"));
    if (crosslink.end <= crosslink.start)
      throw make_interval_error(row.get_text("start"), row.get_text("end"));
    crosslinks.push_back(crosslink);
  });
  return crosslinks;
}

std::string format_crosslinks(std::span<const Crosslink> crosslinks, const ClusterConfig& cluster) {
  std::string text = fmt::format("{}\n", fmt::join(kCrosslinkColumns, ","));
  for (const Crosslink& crosslink : crosslinks) {
    const NodeConfig* node = cluster.find_node(crosslink.node);
    const NodeConfig* peer = cluster.find_node(crosslink.peer);
    if (node == nullptr || peer == nullptr || is_removed_node(*node) || is_removed_node(*peer)) continue;
    text += fmt::format("{},{},{},{},{}\n", format_csv_field(node->name), format_csv_field(peer->name),
                        format_time(crosslink.start), format_time(crosslink.end), crosslink.rate.to_mbps());
  }
  return text;
}

}  // namespace obt
