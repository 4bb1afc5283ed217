// Carries datagrams between simulated nodes, over the same channel model as the emulator.
#pragma once

#include "programs/lab/simulator/simulated_streams.h"
#include "programs/lab/simulator/simulation_context.h"

namespace obt {

class SimulatedNetwork {
 public:
  using Receiver = std::function<void(NodePair pair, Bytes datagram)>;

  SimulatedNetwork(SimulationContext& context, Receiver receiver);

  void send_datagram(NodePair pair, ByteView datagram);
  void block_direction(NodePair pair, Duration end_time);
  std::map<NodePair, ChannelCounters> get_space_counters() const;
  SimulatedStreams& get_streams() { return streams_; }

 private:
  bool draw_ground_loss(NodePair pair);
  std::optional<Duration> filter_stream_chunk(NodePair pair, std::size_t size_bytes);
  void send_ground_datagram(NodePair pair, ByteView datagram);
  void deliver_datagram(NodePair pair, Duration arrival_time, ByteView datagram);

  SimulationContext& context_;
  Receiver receiver_;
  std::map<NodePair, Channel> space_channels_;
  std::map<NodeId, Channel> egress_channels_;
  std::map<NodeId, Channel> ingress_channels_;
  PartitionSchedule partitions_;
  std::map<NodePair, Duration> block_end_times_;
  SimulatedStreams streams_{context_.scenario, context_.scheduler,
                            std::bind_front(&SimulatedNetwork::filter_stream_chunk, this)};
};

}  // namespace obt
