// Decides whether this gateway's view of its store, and its clock, may justify a deletion by policy.
// See journal/current-view-for-deletions.md.
#pragma once

#include "archive/files/deletion_clearance.h"
#include "archive/recovery/receipt_issuer.h"
#include "archive/status/summary_table.h"

namespace obt {

class DeletionGate {
 public:
  // Blocks to read `store` if the disk is new.
  DeletionGate(NodeContext& context, const ReceiptIssuer& receipts, const SummaryTable& summaries,
               ObjectStore& store);

  DeletionClearance get_clearance();
  // The operator has declared that the store is the archive.
  void handle_acceptance() { is_accepted_ = true; }

 private:
  NodeContext& context_;
  const ReceiptIssuer& receipts_;
  const SummaryTable& summaries_;
  // The disk was new when the archive already had files, and some station has not confirmed the store since.
  bool is_disk_unproven_ = false;
  bool is_accepted_ = false;
};

}  // namespace obt
