#include "programs/planning/crosslink_groups.h"

#include <set>

#include "format/plan/relayed_contacts.h"

namespace obt {
namespace {

constexpr double kMinimumUptimeFraction = 0.9;
constexpr double kMinimumRateFraction = 1.0 / 3;

using NeighborRates = std::map<NodeId, std::map<NodeId, double>>;  // In bit/s, by node and neighbor.

double compute_mean_downlink(std::span<const Pass> passes) {
  double size_bytes = 0;
  double seconds = 0;
  for (const Pass& pass : passes) {
    size_bytes += compute_pass_bytes(pass, &Contact::downlink);
    seconds += to_seconds(pass.end - pass.start);
  }
  return seconds > 0 ? 8 * size_bytes / seconds : 0;
}

NeighborRates select_lasting_links(std::span<const Crosslink> crosslinks, TimeInterval period,
                                   double minimum_rate) {
  std::vector<Contact> rows;
  for (const auto& [node, peer, start, end, rate] : crosslinks)
    rows.push_back({std::min(node, peer), std::max(node, peer), start, end, rate});
  std::ranges::stable_sort(rows, {}, &Contact::start);
  std::map<std::pair<NodeId, NodeId>, std::pair<Duration, double>> totals;  // The uptime and the bytes.
  for (const Pass& pass : group_passes(rows)) {
    auto& [uptime, size_bytes] = totals[{pass.node, pass.station}];
    for (const Contact& row : clip_pass(pass, period.start, period.end).rows) {
      if (row.downlink > BitRate{}) uptime += row.end - row.start;
      size_bytes += compute_capacity_bytes(row.downlink, row.end - row.start);
    }
  }
  NeighborRates links;
  for (const auto& [pair, total] : totals) {
    const double rate = 8 * total.second / to_seconds(period.get_duration());
    if (to_seconds(total.first) >= kMinimumUptimeFraction * to_seconds(period.get_duration()) &&
        rate >= minimum_rate)
      links[pair.first][pair.second] = links[pair.second][pair.first] = rate;
  }
  return links;
}

// Breadth first, through `allowed_nodes`, up to maximum_count nodes.
std::vector<NodeId> list_nearby_nodes(const NeighborRates& links, const std::set<NodeId>& allowed_nodes,
                                      NodeId origin, std::size_t maximum_count) {
  std::vector<NodeId> nodes{origin};
  std::vector<std::size_t> hop_counts{0};
  for (std::size_t index = 0; index < nodes.size() && hop_counts[index] < kMaximumRouteHopCount; ++index) {
    for (const auto& [neighbor, rate] : links.at(nodes[index])) {
      if (nodes.size() == maximum_count || !allowed_nodes.contains(neighbor) ||
          std::ranges::count(nodes, neighbor) > 0)
        continue;
      nodes.push_back(neighbor);
      hop_counts.push_back(hop_counts[index] + 1);
    }
  }
  return nodes;
}

}  // namespace

// A ring that is too long for one group is divided into arcs.
std::vector<CrosslinkGroup> find_crosslink_groups(std::span<const Crosslink> crosslinks, TimeInterval period,
                                                  std::span<const Pass> passes) {
  if (crosslinks.empty()) return {};
  const NeighborRates links =
      select_lasting_links(crosslinks, period, kMinimumRateFraction * compute_mean_downlink(passes));
  std::set<NodeId> remaining_nodes;
  for (const auto& [node, neighbors] : links) remaining_nodes.insert(node);
  std::vector<CrosslinkGroup> groups;
  while (!remaining_nodes.empty()) {
    std::vector<NodeId> nodes =
        list_nearby_nodes(links, remaining_nodes, *remaining_nodes.begin(), kMaximumHolderCount + 1);
    const std::set<NodeId> members(nodes.begin(), nodes.end());
    const auto reaches_all = [&](NodeId node) {
      return list_nearby_nodes(links, members, node, SIZE_MAX).size() == nodes.size();
    };
    if (!std::ranges::all_of(nodes, reaches_all)) nodes.resize(kMaximumRouteHopCount + 1);
    double total_rate = 0;
    for (const NodeId node : nodes) {
      remaining_nodes.erase(node);
      for (const auto& [neighbor, rate] : links.at(node)) total_rate += rate;
    }
    if (nodes.size() > 1)
      groups.push_back(
          {{nodes.begin(), nodes.end()}, {static_cast<std::uint64_t>(total_rate / nodes.size())}});
  }
  return groups;
}

}  // namespace obt
