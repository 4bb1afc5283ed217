// The control messages by which the fleet remembers the archive. docs/backup.md describes their use.
#pragma once

#include "archive/archive_identity.h"
#include "messaging/messages.h"

namespace obt {

// From a gateway: its store, or no ids while it does not use that store.
struct ArchiveAnnouncement {
  static constexpr MessageType kType = MessageType::kArchiveAnnouncement;
  ArchiveMemory archive;
  bool is_reply_requested = false;

  OBT_FIELDS(archive, is_reply_requested)
};

// To a gateway: what the sender remembered before the announcement.
struct ArchiveReply {
  static constexpr MessageType kType = MessageType::kArchiveReply;
  ArchiveMemory memory;

  OBT_FIELDS(memory)
};

}  // namespace obt
