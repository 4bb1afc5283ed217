#include "roles/gateway/pull/pull_history_reader.h"

namespace obt {

// It repeats the presence changes behind the snapshot, because follower_ did not know their pulls.
void PullHistoryReader::apply_records(const LogSegment<PullRecord>& segment) {
  std::uint64_t index = segment.end.next_index - segment.records.size();
  for (const PullRecord& record : segment.records) {
    if (segment.end.epoch != follower_.get_position().epoch || index >= follower_.get_position().next_index)
      break;
    if (index++ < snapshot_index_) {
      for (const IssuedTicket& ticket : record.tickets) {
        if (!ticket.idempotency_key.empty()) idempotency_keys_[ticket.request.id] = ticket.idempotency_key;
      }
      for (const PullOutcome& outcome : record.outcomes) {
        const auto key = idempotency_keys_.extract(outcome.request.id);
        handlers_.apply_outcome(outcome, key ? key.mapped() : "");
      }
      for (const TransferStatus& refusal : record.refusals) handlers_.apply_refusal(refusal);
    }
    for (const TransferId& id : record.lost_ids) handlers_.apply_presence_change(id, std::nullopt);
    for (const auto& [id, sequence] : record.found_sequences) handlers_.apply_presence_change(id, sequence);
  }
  handlers_.handle_progress(std::nullopt);
}

}  // namespace obt
