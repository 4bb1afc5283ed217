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
  // They select the next pages.
  struct PageQueries {
    CatalogQuery missing{.states = {TransferState::kFailed}};
    CatalogQuery visible{.direction = Direction::kPush, .states = {TransferState::kVisible}};
    CatalogQuery abandoned{
        .direction = Direction::kPush, .states = {TransferState::kAbandoned}, .is_deleted = true};
  };

  void handle_query(const MessageOrigin& origin, const OutcomeQuery& query);
  OutcomeList read_outcomes(const OutcomeQuery& query) const;
  void handle_notice(const MessageOrigin& origin, const FileNotice& notice);
  // Stores each logged outcome of `ids` for which `amend` returns true.
  void amend_outcomes(const std::vector<TransferId>& ids, const std::function<bool(TransferStatus&)>& amend);

  NodeContext& context_;
  MessageRouter& router_;
  Ledger& ledger_;
  Catalog& catalog_;
  ReceiptKeeper& receipts_;
  PageQueries pages_;
};

}  // namespace obt
