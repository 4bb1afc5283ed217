// The control messages by which the fleet remembers the archive. docs/backup.md describes their use.
#pragma once

#include "archive/archive_identity.h"
#include "messaging/messages.h"
#include "status/transfer_status.h"

namespace obt {

// From a gateway: its store, or no ids while it does not use that store.
struct ArchiveAnnouncement {
  static constexpr MessageType kType = MessageType::kArchiveAnnouncement;
  ArchiveMemory archive;
  bool is_reply_requested = false;
  std::uint64_t generation = 0;

  OBT_FIELDS(archive, is_reply_requested, generation)
};

// To a gateway: what the sender remembered before the announcement.
struct ArchiveReply {
  static constexpr MessageType kType = MessageType::kArchiveReply;
  ArchiveMemory memory;

  OBT_FIELDS(memory)
};

// From a gateway to an orbital node: asks for the outcomes of its pushes that follow an event cursor.
struct OutcomeQuery {
  static constexpr MessageType kType = MessageType::kOutcomeQuery;
  std::uint32_t nonce = 0;
  std::uint64_t after_cursor = 0;
  bool are_statuses_requested = false;

  OBT_FIELDS(nonce, after_cursor, are_statuses_requested)
};

inline constexpr std::size_t kMaximumListedMissingIds = 64;

struct OutcomeList {
  static constexpr MessageType kType = MessageType::kOutcomeList;
  std::uint32_t nonce = 0;
  std::uint64_t cursor = 0;
  bool is_at_end = false;
  std::vector<TransferId> ids;
  std::vector<TransferStatus> statuses;
  std::vector<TransferId> missing_ids;  // Of any age. The node lists them as missing from the archive.

  OBT_FIELDS(nonce, cursor, is_at_end, ids, statuses, missing_ids)
};

// From a gateway to an orbital node or a station: what has become of the node's published files.
struct FileNotice {
  static constexpr MessageType kType = MessageType::kFileNotice;
  std::vector<TransferId> missing_ids;
  std::vector<TransferId> restored_ids;
  std::vector<TransferId> abandoned_ids;
  std::vector<TransferId> recovered_ids;

  bool operator==(const FileNotice&) const = default;
  OBT_FIELDS(missing_ids, restored_ids, abandoned_ids, recovered_ids)
};

}  // namespace obt
