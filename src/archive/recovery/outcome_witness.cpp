#include "archive/recovery/outcome_witness.h"

#include "archive/recovery/log_recovery.h"
#include "archive/status/status_text.h"

namespace obt {
namespace {

constexpr std::size_t kMaximumStatusesPerList = 32;

}  // namespace

OutcomeWitness::OutcomeWitness(NodeContext& context, MessageRouter& router, Ledger& ledger, Catalog& catalog,
                               ReceiptKeeper& receipts)
    : context_(context), router_(router), ledger_(ledger), catalog_(catalog), receipts_(receipts) {
  router_.add_handler<OutcomeQuery>(std::bind_front(&OutcomeWitness::handle_query, this));
  router_.add_handler<FileNotice>(std::bind_front(&OutcomeWitness::handle_notice, this));
}

void OutcomeWitness::handle_query(const MessageOrigin& origin, const OutcomeQuery& query) {
  if (!receipts_.accept_receipt(origin, query.receipt)) return;
  const auto list = std::make_shared<OutcomeList>();
  const auto pages = std::make_shared<PageQueries>(pages_);
  context_.loop.submit_work(
      WorkLane::kRequest,
      [this, list, query, pages] {
        *list = read_outcomes(query);
        for (const TransferStatus& file : list_next_page(catalog_, pages->missing))
          list->missing_ids.push_back(file.id);
        for (const TransferStatus& file : list_next_page(catalog_, pages->abandoned))
          list->abandoned_ids.push_back(file.id);
        if (!query.has_deleted_files && !has_deleted_pushes(catalog_, /*node_name=*/"")) return;
        for (const TransferStatus& file : list_next_page(catalog_, pages->visible))
          (file.is_deleted ? list->deleted_ids : list->undeleted_ids).push_back(file.id);
      },
      [this, list, query, pages, gateway = origin.node](const std::optional<Error>& error) {
        if (error) return;  // The gateway asks again.
        pages_ = *pages;
        // A push that was abandoned here stays in the ledger until the archive has logged that.
        std::erase_if(list->statuses,
                      [&](const TransferStatus& status) { return ledger_.find_entry(status.id); });
        for (const TransferStatus& status : list->statuses) list->ids.push_back(status.id);
        if (!query.are_statuses_requested) list->statuses.clear();
        router_.send_message(gateway, *list);
      });
}

OutcomeList OutcomeWitness::read_outcomes(const OutcomeQuery& query) const {
  const std::size_t limit = query.are_statuses_requested ? kMaximumStatusesPerList : kMaximumIdsPerMessage;
  OutcomeList list{.nonce = query.nonce, .cursor = query.after_cursor};
  std::vector<CatalogEvent> events;
  try {
    events = catalog_.wait_for_events(query.after_cursor, limit, 0s);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kInvalidArgument) throw;
    return read_outcomes({query.nonce, 0, query.are_statuses_requested});  // The cursor is from another disk.
  }
  list.is_at_end = events.size() < limit;
  for (CatalogEvent& event : events) {
    list.cursor = event.cursor;
    event.status.idempotency_key.clear();
    event.status.path.clear();
    if (is_logged_outcome(event.status)) list.statuses.push_back(std::move(event.status));
  }
  return list;
}

void OutcomeWitness::handle_notice(const MessageOrigin& origin, const FileNotice& notice) {
  if (!context_.is_gateway(origin.node)) return;
  for (const bool is_missing : {true, false}) {
    amend_outcomes(
        is_missing ? notice.missing_ids : notice.restored_ids, [is_missing](TransferStatus& status) {
          return !status.path.empty() && std::exchange(status.is_missing, is_missing) != is_missing;
        });
  }
  amend_outcomes(notice.recovered_ids, [this](TransferStatus& status) {
    if (status.state != TransferState::kVisible && !status.is_missing) return false;
    status.state = TransferState::kRecovered;
    status.sequence = 0;
    status.path = format_visible_path(context_.cluster, status);
    status.is_missing = false;
    return true;
  });
  if (notice.deleted_ids.empty() && notice.undeleted_ids.empty()) return;
  // After an error the next OutcomeList causes another notice.
  context_.loop.submit_work(
      WorkLane::kRequest,
      [this, notice] {
        catalog_.apply_change({.deleted_ids = notice.deleted_ids, .undeleted_ids = notice.undeleted_ids});
      },
      [](const std::optional<Error>&) {});
}

void OutcomeWitness::amend_outcomes(const std::vector<TransferId>& ids,
                                    const std::function<bool(TransferStatus&)>& amend) {
  catalog_.load_statuses(ids, [this, ids, amend] {
    for (const TransferId& id : ids) {
      std::optional<TransferStatus> status = catalog_.find_status(id);
      if (status && is_logged_outcome(*status) && amend(*status))
        catalog_.amend_status(copy_with_missing_flag(*status, status->is_missing));
    }
  });
}

}  // namespace obt
