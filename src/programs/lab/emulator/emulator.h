// Forwards UDP datagrams between programs through channel models, in real time.
//
// Each endpoint has one proxy port. Programs send to the proxy of the receiver, and receive from the proxy of
// the sender. The sender is identified by its source address; with two endpoints it is always the other one.
#pragma once

#include "programs/lab/emulator/statistics.h"

namespace obt {

struct EmulatorEndpoint {
  NodeId id = kNoNode;
  std::string proxy_address;  // Empty: a free loopback port.
  std::string address;        // Where the program receives. Empty: the source address of its latest datagram.
  // The channels for pairs that have none of their own. Without `egress` such datagrams are dropped.
  std::optional<Channel> egress;
  std::optional<Channel> ingress;
  std::size_t thread_count = 1;  // The threads that divide its senders among them. Must be 1 with `ingress`.
};

struct EmulatorConfig {
  std::vector<EmulatorEndpoint> endpoints;
  std::map<NodePair, Channel> channels;
  PartitionSchedule partitions{{}};
  Path capture_path;  // A pcap file of the delivered datagrams. Empty: none.
  std::size_t thread_count = 2;
  bool uses_ipv6 = false;
};

// For the calling thread, because a real link does not slow down when its nodes are busy. It has no effect
// without CAP_SYS_NICE.
void raise_emulator_priority();

class Emulator {
 public:
  // Binds the proxy ports and starts forwarding. Channel time is negative until set_origin().
  explicit Emulator(EmulatorConfig config);
  ~Emulator();

  std::string get_proxy_address(NodeId id) const;
  void set_origin(MonotonicTime origin);  // The time 0 of the channel windows.
  EmulatorStatistics stop_forwarding();

 private:
  struct Network;
  class Worker;

  std::unique_ptr<Network> network_;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace obt
