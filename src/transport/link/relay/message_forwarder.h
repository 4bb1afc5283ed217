// Carries the messages between neighbors as bundles that name their whole route. Each crosslink repairs its
// own loss, and has a bounded queue.
#pragma once

#include <deque>

#include "transport/link/session/encrypted_link_set.h"

namespace obt {

class MessageForwarder {
 public:
  MessageForwarder(EncryptedLinkSet& crosslinks, LinkClient& client)
      : crosslinks_(crosslinks), client_(client) {}

  void send_message(const std::vector<NodeId>& hops, const Buffer& message);
  void handle_bundle(NodeId peer, const Buffer& bytes);
  std::optional<OutboundBundle> take_bundle(NodeId peer);
  void remove_crosslink(NodeId peer) { queues_.erase(peer); }

 private:
  struct Queue {
    std::array<std::deque<EncodedBundle>, 2> bundles;  // Small ones are first, so requests overtake data.
    std::uint64_t size_bytes = 0;
  };

  void queue_bundle(NodeId peer, EncodedBundle bundle);

  EncryptedLinkSet& crosslinks_;
  LinkClient& client_;
  std::map<NodeId, Queue> queues_;  // By peer.
  std::uint64_t bundle_count_ = 0;
};

}  // namespace obt
