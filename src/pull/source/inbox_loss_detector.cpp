#include "pull/source/inbox_loss_detector.h"

namespace obt {
namespace {

// Outcomes can overtake each other on their way to the log, so one known pull does not end the search.
constexpr std::size_t kMinimumBatchSize = 8;

struct OutcomeBatch {
  std::uint64_t first_index = 0;
  std::vector<TransferId> visible_ids;
};

OutcomeBatch read_batch(const PullLog& log, std::uint64_t end_index) {
  OutcomeBatch batch{end_index};
  while (batch.first_index > 0 && batch.visible_ids.size() < kMinimumBatchSize) {
    const std::optional<PullRecord> record = log.read_record(--batch.first_index);
    if (!record) return {0, std::move(batch.visible_ids)};
    for (const PullOutcome& outcome : record->outcomes) {
      if (outcome.request.state == TransferState::kVisible) batch.visible_ids.push_back(outcome.request.id);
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
  queried_ids_.empty() ? read_earlier_outcomes() : send_query();
}

std::vector<TransferId> InboxLossDetector::handle_signal(const CustodySignal& signal) {
  std::vector<TransferId> lost_ids;
  if (queried_ids_.empty()) return lost_ids;
  for (const Holding& holding : signal.holdings) {
    if (queried_ids_.erase(holding.id) > 0 && !holding.is_known()) lost_ids.push_back(holding.id);
  }
  has_batch_loss_ = has_batch_loss_ || !lost_ids.empty();
  if (queried_ids_.empty() && has_batch_loss_) read_earlier_outcomes();
  if (queried_ids_.empty() && !has_batch_loss_) unread_end_index_ = 0;
  return lost_ids;
}

void InboxLossDetector::read_earlier_outcomes() {
  if (unread_end_index_ == 0) return;
  is_reading_ = true;
  const auto batch = std::make_shared<OutcomeBatch>();
  loop_.submit_work(
      WorkLane::kRequest,
      [batch, &log = log_, end_index = unread_end_index_] { *batch = read_batch(log, end_index); },
      [this, batch](const std::optional<Error>& error) {
        is_reading_ = false;
        if (error) return;
        unread_end_index_ = batch->first_index;
        has_batch_loss_ = false;
        for (const TransferId& id : batch->visible_ids) {
          const std::optional<TransferStatus> status = catalog_.find_status(id);
          if (status && status->reason.code != ReasonCode::kLostWithDisk) queried_ids_.insert(id);
        }
        check_inbox(boot_id_, unread_end_index_);
      });
}

void InboxLossDetector::send_query() {
  auditor_.send_query(orbital_node_, std::vector(queried_ids_.begin(), queried_ids_.end()));
}

}  // namespace obt
