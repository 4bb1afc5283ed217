// The control messages by which the fleet remembers the archive. docs/backup.md describes their use.
#pragma once

#include "archive/status/transfer_status.h"
#include "custody/messaging/messages.h"

namespace obt {

// From a gateway to any node.
struct ReceiptUpdate {
  static constexpr MessageType kType = MessageType::kArchiveAnnouncement;
  bool is_report_requested = false;
  // The epoch plus 1, or 0 while the gateway does not use its store. When it changes, a station forgets which
  // pushes it has released.
  std::uint64_t generation = 0;
  std::vector<Receipt> new_receipts;
  std::vector<Receipt> verified_receipts;  // Of the node's report. The store matched them all at one time.
  bool is_recovering = false;  // The gateway has yet to log, in this epoch, the outcomes that only it has.
  std::optional<std::uint64_t>
      attachment_id;  // See ArchiveMonitor::find_attachment_id(). Sent when it changes.

  std::optional<std::uint64_t> find_epoch() const {
    return generation == 0 ? std::nullopt : std::optional(generation - 1);
  }
  OBT_FIELDS(kRetiredField<Bytes>, is_report_requested, generation, new_receipts, verified_receipts,
             is_recovering, attachment_id)
};

// To a gateway: the receipts that the sender holds.
struct ReceiptReport {
  static constexpr MessageType kType = MessageType::kArchiveReply;
  std::vector<Receipt> receipts;

  OBT_FIELDS(kRetiredField<Bytes>, receipts)
};

// From a gateway to an orbital node: asks for the outcomes of its pushes that follow an event cursor.
struct OutcomeQuery {
  static constexpr MessageType kType = MessageType::kOutcomeQuery;
  std::uint32_t nonce = 0;
  std::uint64_t after_cursor = 0;
  bool are_statuses_requested = false;
  std::optional<Receipt> receipt;  // Of the node's publication log. It tells the node the epoch.
  bool has_deleted_files = false;  // The archive has deleted some of the node's files.

  OBT_FIELDS(nonce, after_cursor, are_statuses_requested, receipt, has_deleted_files)
};

struct OutcomeList {
  static constexpr MessageType kType = MessageType::kOutcomeList;
  std::uint32_t nonce = 0;
  std::uint64_t cursor = 0;
  bool is_at_end = false;
  std::vector<TransferId> ids;
  std::vector<TransferStatus> statuses;
  std::vector<TransferId> missing_ids;  // The next page of the files that the node lists as missing.
  // The next page of its visible pushes, by is_deleted. It is empty while neither side knows of a deletion.
  std::vector<TransferId> undeleted_ids;
  std::vector<TransferId> deleted_ids;
  std::vector<TransferId> abandoned_ids;  // The next page of the missing files that it lists as abandoned.

  OBT_FIELDS(nonce, cursor, is_at_end, ids, statuses, missing_ids, undeleted_ids, deleted_ids, abandoned_ids)
};

// From a gateway to an orbital node or a station: what has become of the node's published files.
struct FileNotice {
  static constexpr MessageType kType = MessageType::kFileNotice;
  std::vector<TransferId> missing_ids;
  std::vector<TransferId> restored_ids;
  std::vector<TransferId> deleted_ids;  // Or missing, and abandoned.
  std::vector<TransferId> recovered_ids;
  std::vector<TransferId> undeleted_ids;  // A restore of the store has undone their deletion.

  bool operator==(const FileNotice&) const = default;
  OBT_FIELDS(missing_ids, restored_ids, deleted_ids, recovered_ids, undeleted_ids)
};

}  // namespace obt
