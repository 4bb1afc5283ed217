#include "archive/status/refusal_reporter.h"

#include "archive/status/messages.h"
#include "custody/store/node_records.h"

namespace obt {
namespace {

constexpr std::string_view kRecordName = "unacknowledged_refusals";
constexpr std::size_t kMaximumRefusalCount = 256;  // A client that retries in a loop displaces the oldest.
constexpr std::size_t kRefusalsPerMessage = 8;

}  // namespace

RefusalReporter::RefusalReporter(NodeContext& context, MessageRouter& router, Ledger& ledger,
                                 const Catalog& catalog, StatusPublisher& statuses)
    : context_(context),
      router_(router),
      ledger_(ledger),
      catalog_(catalog),
      unacknowledged_ids_(read_node_record<std::vector<TransferId>>(context.store, kRecordName)) {
  statuses.final_observers.add_observer([this](const TransferStatus& status) {
    if (status.state == TransferState::kRefused && ledger_.find_entry(status.id) == nullptr)
      add_refusal(status.id);
  });
}

void RefusalReporter::send_refusals(NodeId gateway) {
  StatusList list;
  for (const TransferId& id : unacknowledged_ids_) {
    if (list.statuses.size() == kRefusalsPerMessage) break;
    if (auto status = catalog_.find_status(id)) list.statuses.push_back(*std::move(status));
  }
  if (!list.statuses.empty()) router_.send_message(gateway, list);
}

void RefusalReporter::acknowledge_refusal(const TransferId& id) {
  if (std::erase(unacknowledged_ids_, id) > 0) save_ids();
}

void RefusalReporter::add_refusal(const TransferId& id) {
  if (unacknowledged_ids_.size() == kMaximumRefusalCount)
    unacknowledged_ids_.erase(unacknowledged_ids_.begin());
  unacknowledged_ids_.push_back(id);
  save_ids();
}

void RefusalReporter::save_ids() { put_node_record(context_.store, kRecordName, unacknowledged_ids_); }

}  // namespace obt
