#include "roles/gateway/pull/removed_node_restores.h"

#include "archive/files/restore_references.h"
#include "archive/status/status_text.h"
#include "roles/gateway/pull/pull_log.h"

namespace obt {

std::optional<TransferStatus> abandon_restore_of_removed_node(ObjectStore& store,
                                                              const ClusterConfig& cluster,
                                                              const Abandonment& abandonment, WallTime time) {
  const std::vector<RestoreReference> references = list_restore_references(store);
  const auto reference = std::ranges::find(references, abandonment.id, &RestoreReference::pull_id);
  if (reference == references.end() || reference->log_key.empty()) return std::nullopt;
  const RecordLog log(store, reference->log_key);
  std::optional<PullOutcome> outcome;
  bool is_logged = false;
  for (auto segment = log.read_records<PullRecord>({});;) {
    for (const PullRecord& record : segment.records) {
      for (const auto* tickets : {&record.tickets, &record.final_tickets}) {
        for (const IssuedTicket& ticket : *tickets) {
          if (ticket.request.id == abandonment.id && !outcome) outcome = {ticket.request, time};
        }
      }
      for (const PullOutcome& logged_outcome : record.outcomes) {
        if (logged_outcome.request.id != abandonment.id) continue;
        outcome = logged_outcome;
        is_logged = true;
      }
    }
    if (!segment.is_at_end) {
      segment = log.read_records<PullRecord>(segment.end);
      continue;
    }
    if (!outcome || cluster.find_node(outcome->request.orbital_node) != nullptr) return std::nullopt;
    if (is_logged) break;
    outcome->request.outcome.state = TransferState::kAbandoned;
    outcome->request.outcome.abandoned_by = abandonment.token_name;
    outcome->request.signature = {};
    segment = log.append_record(segment.end, PullRecord{.outcomes = {*outcome}});
  }
  TransferStatus status = describe_manifest(outcome->request);
  status.state = outcome->request.outcome.state;
  status.sequence = outcome->request.outcome.sequence;
  status.reason = explain_final_state(status);
  set_final_time(status, outcome->time);
  return status;
}

}  // namespace obt
