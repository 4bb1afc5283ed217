// Relays the TCP connections of ground nodes through their backhauls and partitions, in real time.
#pragma once

#include <deque>
#include <list>
#include <thread>

#include "base/platform/tcp_listener.h"
#include "programs/lab/backhaul_model.h"

namespace obt {

class StreamEmulator {
 public:
  // Sets the ground_address of each ground node in `cluster` to a port that relays to its `listen` address.
  StreamEmulator(const Scenario& scenario, ClusterConfig& cluster, std::size_t thread_count);
  ~StreamEmulator();

  void set_origin(MonotonicTime origin) { origin_ = origin; }  // The time 0 of the partitions.

 private:
  class Direction;
  class Relay;
  struct Worker;

  void add_relay(NodePair pair, const SocketAddress& target, const std::shared_ptr<FileDescriptor>& socket);
  bool is_partitioned(NodePair pair, MonotonicTime now) const;

  const PartitionSchedule partitions_;
  std::atomic<MonotonicTime> origin_ = MonotonicTime::max();
  std::atomic<bool> has_reported_failure_ = false;
  std::mutex model_mutex_;
  BackhaulModel model_;
  std::vector<std::unique_ptr<Worker>> workers_;
  std::deque<TcpListener> listeners_;  // On the first worker.
};

}  // namespace obt
