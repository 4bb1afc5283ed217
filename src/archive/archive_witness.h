// Remembers the archive's identity and positions on a station or an orbital node, for gateways that ask.
#pragma once

#include "archive/messages.h"
#include "messaging/message_router.h"

namespace obt {

class ArchiveWitness {
 public:
  ArchiveWitness(NodeContext& context, MessageRouter& router);

 private:
  void handle_announcement(const MessageOrigin& origin, const ArchiveAnnouncement& announcement);

  NodeContext& context_;
  MessageRouter& router_;
  ArchiveMemory memory_;
};

}  // namespace obt
