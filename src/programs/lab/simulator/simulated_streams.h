// TCP connections between simulated ground nodes.
#pragma once

#include "base/core/stream_socket.h"
#include "base/simulation/simulated_event_loop.h"
#include "programs/lab/backhaul_model.h"

namespace obt {

class SimulatedStreams {
 public:
  // Returns the extra delay of a chunk, or nullopt if it is lost and must be retransmitted.
  using ChunkFilter = std::function<std::optional<Duration>(NodePair pair, std::size_t size_bytes)>;

  SimulatedStreams(const Scenario& scenario, VirtualScheduler& scheduler, ChunkFilter filter)
      : scheduler_(scheduler), model_(scenario), filter_(std::move(filter)) {}

  // While a node has no process, connections to it are refused.
  void add_process(NodeId node, SimulatedEventLoop& loop, StreamNetwork::AcceptHandler handler);
  void remove_process(NodeId node) { processes_.erase(node); }
  std::unique_ptr<StreamSocket> connect_nodes(NodePair pair);
  BackhaulModel& get_model() { return model_; }

 private:
  class Pipe;
  class Socket;
  struct Process {
    SimulatedEventLoop* loop = nullptr;
    StreamNetwork::AcceptHandler accept_handler;
  };

  VirtualScheduler& scheduler_;
  BackhaulModel model_;
  ChunkFilter filter_;
  std::map<NodeId, Process> processes_;
};

}  // namespace obt
