#include "programs/lab/analysis/space_network.h"

namespace obt {
namespace {

constexpr double kNegligibleBytesPerSecond = 1e-3;  // Absorbs rounding errors.

double compute_delivery_rate(BitRate rate, double loss_fraction) {
  return static_cast<double>(rate.bits_per_second) / 8 * (1 - loss_fraction);
}

}  // namespace

std::vector<SpaceEdge> list_space_edges(const RunIndex& run, Direction direction) {
  std::vector<SpaceEdge> edges;
  for (std::size_t index = 0; index < run.passes.size(); ++index) {
    for (const ScenarioContact& row : run.passes[index].rows) {
      const BitRate rate = direction == Direction::kPush ? row.downlink : row.uplink;
      edges.push_back(
          {row.node, kNoNode, row.start, row.end, compute_delivery_rate(rate, row.loss_fraction), index});
    }
  }
  for (const ScenarioCrosslink& row : run.scenario.crosslinks)
    edges.push_back(
        {row.node, row.peer, row.start, row.end, compute_delivery_rate(row.rate, row.loss_fraction)});
  return edges;
}

SpaceNetwork::SpaceNetwork(std::vector<SpaceEdge> edges) : edges_(std::move(edges)) {
  std::ranges::stable_sort(edges_, {}, &SpaceEdge::start);
}

void SpaceNetwork::advance_time(Duration time) {
  while (started_count_ < edges_.size() && edges_[started_count_].start <= time)
    current_edges_.push_back(&edges_[started_count_++]);
  std::erase_if(current_edges_, [&](const SpaceEdge* edge) { return edge->end <= time; });
  arcs_.clear();
  arc_indexes_.clear();
  for (const SpaceEdge* edge : current_edges_) {
    for (const auto& [tail, head] : {NodePair(edge->node, edge->peer), NodePair(edge->peer, edge->node)}) {
      arc_indexes_[tail].push_back(arcs_.size());
      arcs_.push_back({head, edge->bytes_per_second, edge});
    }
  }
}

Duration SpaceNetwork::get_next_change_time() const {
  Duration time = started_count_ < edges_.size() ? edges_[started_count_].start : kUnlimitedDuration;
  for (const SpaceEdge* edge : current_edges_) time = std::min(time, edge->end);
  return time;
}

// Breadth-first. Returns the indexes of the path's arcs, or none.
std::vector<std::size_t> SpaceNetwork::find_augmenting_path(NodeId source) {
  if (!arc_indexes_.contains(source)) return {};
  std::map<NodeId, std::size_t> incoming_arcs{{source, SIZE_MAX}};
  std::vector<NodeId> queue{source};
  for (std::size_t position = 0; position < queue.size() && !incoming_arcs.contains(kNoNode); ++position) {
    for (const std::size_t index : arc_indexes_.at(queue[position])) {
      const Arc& arc = arcs_[index];
      if (arc.residual_rate > kNegligibleBytesPerSecond && arc_indexes_.contains(arc.head) &&
          incoming_arcs.emplace(arc.head, index).second)
        queue.push_back(arc.head);
    }
  }
  std::vector<std::size_t> path;
  if (incoming_arcs.contains(kNoNode)) {
    for (NodeId node = kNoNode; node != source; node = arcs_[path.back() ^ 1].head)
      path.push_back(incoming_arcs.at(node));
  } else {
    for (const NodeId node : queue) arc_indexes_.erase(node);  // No later flow gives these nodes a path.
  }
  return path;
}

double SpaceNetwork::add_maximum_flow(NodeId source) {
  double total_rate = 0;
  for (auto path = find_augmenting_path(source); !path.empty(); path = find_augmenting_path(source)) {
    double rate = std::numeric_limits<double>::max();
    for (const std::size_t index : path) rate = std::min(rate, arcs_[index].residual_rate);
    for (const std::size_t index : path) {
      arcs_[index].residual_rate -= rate;
      arcs_[index ^ 1].residual_rate += rate;
    }
    total_rate += rate;
  }
  return total_rate;
}

std::map<std::size_t, double> SpaceNetwork::get_pass_rates() const {
  std::map<std::size_t, double> rates;
  for (const Arc& arc : arcs_) {
    if (arc.head == kNoNode) rates[arc.edge->pass_index] += arc.edge->bytes_per_second - arc.residual_rate;
  }
  return rates;
}

}  // namespace obt
