#include "archive/status/notice_sequencer.h"

namespace obt {

NoticeSequencer::NoticeSequencer(Ledger& ledger, ClaimAuditor& auditor, StatusPublisher& statuses,
                                 std::function<void(const FinalNotice&)> apply_notice)
    : ledger_(ledger), auditor_(auditor), apply_notice_(std::move(apply_notice)) {
  for (const auto& [id, entry] : ledger_.get_entries()) {
    if (entry.direction == Direction::kPush && entry.manifest && !entry.is_closed()) add_push(entry);
  }
  statuses.final_observers.add_observer([this](const TransferStatus& status) { remove_push(status.id); });
}

void NoticeSequencer::add_push(const CustodyEntry& entry) {
  queues_[entry.manifest->stream].try_emplace({entry.submission_index, entry.id});
}

const CustodyEntry* NoticeSequencer::find_queued_push(const TransferId& id) {
  const CustodyEntry* entry = ledger_.find_entry(id);
  if (entry == nullptr || !entry->manifest) return nullptr;
  const auto queue = queues_.find(entry->manifest->stream);
  return queue != queues_.end() && queue->second.contains({entry->submission_index, id}) ? entry : nullptr;
}

void NoticeSequencer::remove_push(const TransferId& id) {
  const CustodyEntry* entry = find_queued_push(id);
  if (entry == nullptr) return;
  queues_.at(entry->manifest->stream).erase({entry->submission_index, id});
  queried_gateways_.erase(id);
  changed_streams_.insert(entry->manifest->stream);
}

void NoticeSequencer::handle_notice(NodeId gateway, const FinalNotice& notice) {
  const CustodyEntry* entry = notice.state == TransferState::kVisible ? find_queued_push(notice.id) : nullptr;
  if (entry == nullptr) {
    apply_notice_(notice);
    return apply_ready_notices();
  }
  Queue& queue = queues_.at(entry->manifest->stream);
  auto position = queue.find({entry->submission_index, notice.id});
  position->second = notice;
  std::vector<TransferId> ids;
  while (position != queue.begin() && !std::prev(position)->second && ids.size() < kMaximumIdsPerMessage)
    queried_gateways_[ids.emplace_back((--position)->first.second)] = gateway;
  std::ranges::reverse(ids);
  if (!ids.empty()) auditor_.send_query(gateway, ids);
  changed_streams_.insert(entry->manifest->stream);
  apply_ready_notices();
}

// A predecessor that is not final at the gateway has been passed by its stream, and will not become visible.
void NoticeSequencer::handle_reply(NodeId peer, const CustodySignal& signal) {
  for (const Holding& holding : signal.holdings) {
    const auto query = queried_gateways_.find(holding.id);
    if (query != queried_gateways_.end() && query->second == peer && !holding.is_released)
      remove_push(holding.id);
  }
  apply_ready_notices();
}

void NoticeSequencer::apply_ready_notices() {
  while (!changed_streams_.empty()) {
    const auto queue = queues_.find(changed_streams_.extract(changed_streams_.begin()).value());
    if (queue->second.empty()) {
      queues_.erase(queue);
    } else if (const std::optional<FinalNotice> notice = queue->second.begin()->second) {
      remove_push(notice->id);
      apply_notice_(*notice);
    }
  }
}

}  // namespace obt
