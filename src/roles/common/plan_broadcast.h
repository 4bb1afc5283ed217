// Carries the plan to an orbital node that may not transmit, because it has `transmit = "planned"` and its
// own plan lacks the contact. The station repeats the node's signed part of the plan in its beacons.
#pragma once

#include "roles/common/plan_distributor.h"

namespace obt {

struct PlanChunk {
  static constexpr MessageType kType = MessageType::kPlanChunk;
  std::uint64_t version = 0;
  std::uint64_t document_id = 0;  // The first bytes of the encoded PlanDocument's SHA-256.
  std::uint32_t chunk_count = 0;
  std::uint32_t index = 0;
  Bytes data;

  OBT_FIELDS(version, document_id, chunk_count, index, data)
};

// Runs on a station.
class PlanBroadcaster {
 public:
  PlanBroadcaster(NodeContext& context, LinkLayer& link, const PeerTable& peers, PlanDistributor& plans);

  void update_broadcasts();  // Call it after the configuration has changed.

 private:
  struct Broadcast {
    Broadcast(PlanBroadcaster& owner, NodeId node)
        : timer(owner.context_.loop, [&owner, node] { owner.send_next_chunk(node); }) {}

    std::uint64_t revision = 0;
    Duration chunk_interval{};
    Buffer document;
    PlanChunk chunk;
    Timer timer;
  };

  std::map<NodeId, BitRate> list_silent_nodes() const;  // With their planned uplink.
  void start_broadcast(NodeId node, const Buffer& document);
  void send_next_chunk(NodeId node);

  NodeContext& context_;
  LinkLayer& link_;
  const PeerTable& peers_;
  PlanDistributor& plans_;
  std::map<NodeId, Broadcast> broadcasts_;
  Timer update_timer_{context_.loop, [this] { update_broadcasts(); }};
};

// Runs on an orbital node. Chunks can be replayed, which is harmless because the plan is signed.
class PlanAssembler {
 public:
  PlanAssembler(const NodeContext& context, MessageRouter& router, PlanDistributor& plans);

 private:
  struct Assembly {
    std::uint64_t document_id = 0;
    std::map<std::uint32_t, Bytes> chunks;
  };

  void handle_chunk(const MessageOrigin& origin, const PlanChunk& chunk);

  const NodeContext& context_;
  PlanDistributor& plans_;
  std::map<NodeId, Assembly> assemblies_;  // By station.
};

}  // namespace obt
