#include "programs/lab/simulator/simulated_network.h"

namespace obt {
namespace {

constexpr Duration kGroundDelay = 50us;
constexpr Duration kMaximumReorderDelay = 30ms;
constexpr Duration kMaximumDuplicateDelay = 3s;  // Long enough to reach a restarted receiver.

std::optional<Duration> cross_backhaul(std::map<NodeId, Channel>& channels, NodeId node, Duration now,
                                       std::size_t size_bytes) {
  const auto channel = channels.find(node);
  return channel == channels.end() ? now : channel->second.transmit_datagram(now, size_bytes);
}

}  // namespace

SimulatedNetwork::SimulatedNetwork(SimulationContext& context, Receiver receiver)
    : context_(context),
      receiver_(std::move(receiver)),
      space_channels_(create_space_channels(context.scenario)),
      partitions_(context.scenario.events) {
  for (const NodeConfig& node : context.cluster.nodes) {
    if (const auto channel = create_backhaul_channel(context.scenario.get_node(node.id)))
      egress_channels_.emplace(node.id, *channel);
  }
  ingress_channels_ = egress_channels_;
}

void SimulatedNetwork::send_datagram(NodePair pair, ByteView datagram) {
  const auto is_on_ground = [&](NodeId node) {
    return context_.scenario.get_node(node).role != Role::kOrbital;
  };
  if (is_on_ground(pair.first) && is_on_ground(pair.second)) return send_ground_datagram(pair, datagram);
  const auto channel = space_channels_.find(pair);
  if (channel == space_channels_.end()) return;
  if (const auto time = channel->second.transmit_datagram(context_.get_time(), datagram.size()))
    deliver_datagram(pair, *time, datagram);
}

void SimulatedNetwork::block_direction(NodePair pair, Duration end_time) {
  block_end_times_[pair] = std::max(block_end_times_[pair], end_time);
}

std::map<NodePair, ChannelCounters> SimulatedNetwork::get_space_counters() const {
  std::map<NodePair, ChannelCounters> counters;
  for (const auto& [pair, channel] : space_channels_) counters[pair] = channel.get_counters();
  return counters;
}

bool SimulatedNetwork::draw_ground_loss(NodePair pair) {
  const Duration now = context_.get_time();
  return partitions_.is_partitioned(pair.first, now) || partitions_.is_partitioned(pair.second, now) ||
         now < block_end_times_[pair] || context_.random.draw_bool(context_.settings.ground_loss_fraction);
}

std::optional<Duration> SimulatedNetwork::filter_stream_chunk(NodePair pair, std::size_t size_bytes) {
  if (draw_ground_loss(pair)) return std::nullopt;
  const PacketFilter& filter = context_.settings.packet_filter;
  return filter ? filter(pair, context_.get_time(), size_bytes) : Duration();
}

void SimulatedNetwork::send_ground_datagram(NodePair pair, ByteView datagram) {
  const Duration now = context_.get_time();
  if (draw_ground_loss(pair)) return;
  const std::optional<Duration> egress_time =
      cross_backhaul(egress_channels_, pair.first, now, datagram.size());
  if (!egress_time) return;
  if (!ingress_channels_.contains(pair.second))
    return deliver_datagram(pair, *egress_time + kGroundDelay, datagram);
  context_.scheduler.schedule_at(
      *egress_time + kGroundDelay, [this, pair, bytes = Bytes(datagram.begin(), datagram.end())] {
        if (const auto time =
                cross_backhaul(ingress_channels_, pair.second, context_.get_time(), bytes.size()))
          deliver_datagram(pair, *time, bytes);
      });
}

void SimulatedNetwork::deliver_datagram(NodePair pair, Duration arrival_time, ByteView datagram) {
  const SimulationCase& settings = context_.settings;
  SeededRandom& random = context_.random;
  if (settings.packet_filter) {
    const std::optional<Duration> delay = settings.packet_filter(pair, context_.get_time(), datagram.size());
    if (!delay) return;
    arrival_time += *delay;
  }
  const auto schedule_copy = [&](Duration delay) {
    context_.scheduler.schedule_at(arrival_time + delay,
                                   [this, pair, bytes = Bytes(datagram.begin(), datagram.end())]() mutable {
                                     receiver_(pair, std::move(bytes));
                                   });
  };
  schedule_copy(random.draw_bool(settings.reorder_fraction) ? random.draw_duration(0s, kMaximumReorderDelay)
                                                            : 0s);
  if (random.draw_bool(settings.duplicate_fraction)) {
    schedule_copy(
        random.draw_duration(0s, random.draw_bool(0.1) ? kMaximumDuplicateDelay : kMaximumReorderDelay));
  }
}

}  // namespace obt
