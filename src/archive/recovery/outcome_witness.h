// Tells a gateway which outcomes this orbital node has heard of, and learns which files the archive has lost
// or deleted.
#pragma once

#include "archive/recovery/receipt_keeper.h"
#include "archive/status/catalog.h"
#include "custody/ledger/ledger.h"
#include "custody/messaging/message_router.h"

namespace obt {

class OutcomeWitness {
 public:
  OutcomeWitness(NodeContext& context, MessageRouter& router, Ledger& ledger, Catalog& catalog,
                 ReceiptKeeper& receipts);

 private:
  void handle_query(const MessageOrigin& origin, const OutcomeQuery& query);
  OutcomeList read_outcomes(const OutcomeQuery& query) const;
  void handle_notice(const MessageOrigin& origin, const FileNotice& notice);
  void mark_recovered_files(const std::vector<TransferId>& ids);
  void set_missing_flags(const std::vector<TransferId>& ids, bool is_missing);

  NodeContext& context_;
  MessageRouter& router_;
  Ledger& ledger_;
  Catalog& catalog_;
  ReceiptKeeper& receipts_;
  // They select the next pages.
  CatalogQuery missing_query_{.states = {TransferState::kFailed}};
  CatalogQuery visible_query_{.direction = Direction::kPush, .states = {TransferState::kVisible}};
  CatalogQuery abandoned_query_{
      .direction = Direction::kPush, .states = {TransferState::kAbandoned}, .is_deleted = true};
};

}  // namespace obt
