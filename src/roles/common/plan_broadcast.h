// Carries the plan to an orbital node that may not transmit, because it has `transmit = "planned"` and its
// own plan lacks the contact. The station, or a neighbor, repeats the node's signed part in its beacons.
#pragma once

#include "custody/ledger/custody_agent.h"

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

// Runs on a station, and on an orbital node with crosslinks.
class PlanBroadcaster {
 public:
  // request_document(node) may lead to a call of start_broadcast().
  PlanBroadcaster(CustodyAgent& agent, std::function<void(NodeId)> request_document);

  void start_broadcast(NodeId node, std::uint64_t version, const Buffer& document);  // If the node is silent.
  void repeat_requests();    // Of the documents that have not arrived.
  void stop_broadcasts();    // The next update requests new documents.
  void update_broadcasts();  // Call it after the configuration has changed.

 private:
  struct Broadcast {
    Broadcast(PlanBroadcaster& owner, NodeId node)
        : timer(owner.context_.loop, [&owner, node] { owner.send_next_chunk(node); }) {}

    Duration chunk_interval{};
    MonotonicTime request_time;
    Buffer document;
    PlanChunk chunk;
    Timer timer;
  };

  // Both map each node to its planned rate.
  std::map<NodeId, BitRate> list_silent_nodes() const;
  std::map<NodeId, BitRate> list_silent_neighbors() const;
  void send_next_chunk(NodeId node);

  NodeContext& context_;
  LinkLayer& link_;
  const PeerTable& peers_;
  const RelayStatistics& relays_;
  std::function<void(NodeId)> request_document_;
  std::map<NodeId, Broadcast> broadcasts_;
  Timer update_timer_{context_.loop, [this] { update_broadcasts(); }};
};

// Runs on an orbital node. Chunks can be replayed, which is harmless because the plan is signed.
class PlanAssembler {
 public:
  // Returns the document that `chunk` completes. Throws kMalformedData.
  std::optional<Bytes> add_chunk(NodeId sender, const PlanChunk& chunk, std::uint64_t lowest_version);

 private:
  struct Assembly {
    std::uint64_t document_id = 0;
    std::map<std::uint32_t, Bytes> chunks;
  };

  std::map<NodeId, Assembly> assemblies_;  // By sender.
};

}  // namespace obt
