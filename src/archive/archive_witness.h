// Remembers the archive's identity and positions on a station or an orbital node, for gateways that ask.
#pragma once

#include "archive/messages.h"
#include "messaging/message_router.h"

namespace obt {

class ArchiveWitness {
 public:
  ArchiveWitness(NodeContext& context, MessageRouter& router);

  // A gateway has restarted, or the store has a new generation. So earlier publications may have been undone.
  ObserverList<> restart_observers;

 private:
  void handle_announcement(const MessageOrigin& origin, const ArchiveAnnouncement& announcement);

  NodeContext& context_;
  MessageRouter& router_;
  ArchiveMemory memory_;
  std::map<NodeId, BootId> boot_ids_;
  std::uint64_t generation_ = 0;
};

}  // namespace obt
