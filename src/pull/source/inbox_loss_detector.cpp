#include "pull/source/inbox_loss_detector.h"

namespace obt {
namespace {

// Outcomes can overtake each other on their way to the log, so one known pull does not end the search.
constexpr std::size_t kMinimumBatchSize = 8;
constexpr std::size_t kCatalogBatchSize = 64;  // The catalog is in the order of requests, not of outcomes.

bool is_listed_in_inbox(const TransferStatus& status) {
  return status.state == TransferState::kVisible && status.reason.code != ReasonCode::kLostWithDisk;
}

}  // namespace

void InboxLossDetector::check_inbox(const BootId& boot_id, std::uint64_t end_index) {
  if (is_reading_) return;
  if (std::exchange(boot_id_, boot_id) != boot_id) queried_batch_ = {.position = {end_index}};
  if (queried_batch_.visible_ids.empty()) return read_earlier_outcomes();
  router_.send_message(orbital_node_, InboxCheck{queried_batch_.visible_ids});
}

std::vector<TransferId> InboxLossDetector::handle_answer(const InboxCheck& answer) {
  if (answer.ids.empty() || answer.ids != queried_batch_.visible_ids) return {};
  std::vector<TransferId> lost_ids = std::exchange(queried_batch_.visible_ids, {});
  std::erase_if(lost_ids,
                [&](const TransferId& id) { return std::ranges::count(answer.unknown_ids, id) == 0; });
  if (lost_ids.empty()) queried_batch_.position = {.is_at_end = !queried_batch_.is_from_log};
  read_earlier_outcomes();
  return lost_ids;
}

void InboxLossDetector::read_earlier_outcomes() {
  if (queried_batch_.position.is_at_end) return;
  is_reading_ = true;
  const auto batch = std::make_shared<OutcomeBatch>(OutcomeBatch{queried_batch_.position});
  loop_.submit_work(
      WorkLane::kRequest,
      [this, batch] {
        read_log_batch(*batch);
        if (!batch->is_from_log) read_catalog_batch(*batch);
      },
      [this, batch](const std::optional<Error>& error) {
        is_reading_ = false;
        if (error) return;
        queried_batch_ = std::move(*batch);
        check_inbox(boot_id_, queried_batch_.position.log_end_index);
      });
}

void InboxLossDetector::read_log_batch(OutcomeBatch& batch) const {
  std::uint64_t& index = batch.position.log_end_index;
  while (index > 0 && batch.visible_ids.size() < kMinimumBatchSize) {
    const std::optional<Bytes> record = log_.read_record(--index);
    if (!record) {
      index = 0;
      break;
    }
    for (const PullOutcome& outcome : decode_record<PullRecord>(log_.get_key(), *record).outcomes) {
      const std::optional<TransferStatus> status = catalog_.read_status(outcome.request.id);
      if (status && is_listed_in_inbox(*status)) batch.visible_ids.push_back(status->id);
    }
  }
  batch.is_from_log = !batch.visible_ids.empty();
}

void InboxLossDetector::read_catalog_batch(OutcomeBatch& batch) const {
  while (!batch.position.is_at_end && batch.visible_ids.size() < kCatalogBatchSize) {
    const CatalogPage page = catalog_.list_statuses({.node_name = node_name_,
                                                     .direction = Direction::kPull,
                                                     .states = {TransferState::kVisible},
                                                     .before = batch.position.catalog_end_id,
                                                     .limit = kCatalogBatchSize});
    for (const TransferStatus& status : page.statuses) {
      if (is_listed_in_inbox(status)) batch.visible_ids.push_back(status.id);
    }
    batch.position.is_at_end = !page.is_truncated;
    if (page.is_truncated) batch.position.catalog_end_id = page.statuses.front().id;
  }
}

}  // namespace obt
