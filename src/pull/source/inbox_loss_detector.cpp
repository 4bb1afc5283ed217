#include "pull/source/inbox_loss_detector.h"

namespace obt {
namespace {

// Outcomes can overtake each other on their way to the log, so one known pull does not end the search.
constexpr std::size_t kMinimumBatchSize = 8;

struct OutcomeBatch {
  std::uint64_t first_index = 0;
  std::vector<TransferId> visible_ids;
};

OutcomeBatch read_batch(const PullLog& log, const Catalog& catalog, std::uint64_t end_index) {
  OutcomeBatch batch{end_index};
  while (batch.first_index > 0 && batch.visible_ids.size() < kMinimumBatchSize) {
    const std::optional<PullRecord> record = log.read_record(--batch.first_index);
    if (!record) return {0, std::move(batch.visible_ids)};
    for (const PullOutcome& outcome : record->outcomes) {
      const std::optional<TransferStatus> status = catalog.read_status(outcome.request.id);
      if (status && status->state == TransferState::kVisible &&
          status->reason.code != ReasonCode::kLostWithDisk)
        batch.visible_ids.push_back(status->id);
    }
  }
  return batch;
}

}  // namespace

void InboxLossDetector::check_inbox(const BootId& boot_id, std::uint64_t end_index) {
  if (is_reading_) return;
  if (std::exchange(boot_id_, boot_id) != boot_id) {
    unread_end_index_ = end_index;
    queried_ids_.clear();
  }
  queried_ids_.empty() ? read_earlier_outcomes()
                       : router_.send_message(orbital_node_, InboxCheck{queried_ids_});
}

std::vector<TransferId> InboxLossDetector::handle_answer(const InboxCheck& answer) {
  if (queried_ids_.empty() || answer.ids != queried_ids_) return {};
  std::vector<TransferId> lost_ids = std::exchange(queried_ids_, {});
  std::erase_if(lost_ids,
                [&](const TransferId& id) { return std::ranges::count(answer.unknown_ids, id) == 0; });
  if (lost_ids.empty()) unread_end_index_ = 0;
  read_earlier_outcomes();
  return lost_ids;
}

void InboxLossDetector::read_earlier_outcomes() {
  if (unread_end_index_ == 0) return;
  is_reading_ = true;
  const auto batch = std::make_shared<OutcomeBatch>();
  loop_.submit_work(
      WorkLane::kRequest,
      [this, batch, end_index = unread_end_index_] { *batch = read_batch(log_, catalog_, end_index); },
      [this, batch](const std::optional<Error>& error) {
        is_reading_ = false;
        if (error) return;
        unread_end_index_ = batch->first_index;
        queried_ids_ = std::move(batch->visible_ids);
        check_inbox(boot_id_, unread_end_index_);
      });
}

}  // namespace obt
