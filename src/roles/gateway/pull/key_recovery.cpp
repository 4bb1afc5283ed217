#include "roles/gateway/pull/key_recovery.h"

#include <ranges>

#include "archive/shards/shard_records.h"
#include "archive/status/status_text.h"
#include "roles/common/pull/messages.h"
#include "roles/gateway/pull/pull_log.h"

namespace obt {
namespace {

constexpr std::size_t kRecoveredRowsPerChange = 8192;

using KeyedPulls = std::map<TransferId, TransferStatus>;

void replay_pull_record(const PullRecord& record, const NodeConfig& node, KeyedPulls& pulls) {
  for (const IssuedTicket& ticket : record.tickets) {
    if (ticket.request.orbital_node == node.id && !ticket.idempotency_key.empty())
      pulls[ticket.request.id].idempotency_key = ticket.idempotency_key;
  }
  for (const PullOutcome& outcome : record.outcomes) {
    const Manifest& request = outcome.request;
    const auto pull = pulls.find(request.id);
    if (pull == pulls.end() ||
        (is_final(pull->second.state) && !overrides_outcome(request.outcome.state, pull->second.state)))
      continue;
    TransferStatus status = describe_manifest(request);
    status.idempotency_key = pull->second.idempotency_key;
    status.node_name = node.name;
    status.state = request.outcome.state;
    status.sequence = request.outcome.sequence;
    status.reason = outcome.refusal_reason.value_or(explain_final_state(status));
    set_final_time(status, outcome.time);
    pull->second = std::move(status);
  }
  const auto set_presence = [&](const TransferId& id, InboxSequence sequence) {
    const auto pull = pulls.find(id);
    if (pull == pulls.end() || pull->second.state != TransferState::kVisible) return;
    pull->second.sequence = sequence.value_or(pull->second.sequence);
    pull->second.reason = sequence ? explain_final_state(pull->second) : explain_lost_pull(node.name);
  };
  for (const TransferId& id : record.lost_ids) set_presence(id, std::nullopt);
  for (const auto& [id, sequence] : record.found_sequences) set_presence(id, sequence);
}

KeyedPulls read_keyed_pulls(const RecordLog& log, const LogPosition& end, const NodeConfig& node) {
  KeyedPulls pulls;
  for (LogPosition position{.epoch = end.epoch}; position.next_index < end.next_index;) {
    const LogSegment<PullRecord> segment = log.read_records<PullRecord>(position);
    if (segment.is_restarted)
      throw Error(ErrorCode::kUnavailable, "the log {} has begun a new epoch", log.get_key());
    for (const PullRecord& record : segment.records | std::views::take(end.next_index - position.next_index))
      replay_pull_record(record, node, pulls);
    if (segment.is_at_end) break;
    position = segment.end;
  }
  return pulls;
}

}  // namespace

void recover_keyed_pulls(Catalog& catalog, const RecordLog& log, const LogPosition& end,
                         const NodeConfig& orbital_node) {
  const std::uint64_t rebuild_count = catalog.get_rebuild_count();
  const std::string source = fmt::format("pull_keys/{}", orbital_node.id);
  const std::uint64_t recovered_mark = catalog.read_position(source);
  const std::uint64_t mark = catalog.get_gap_serial() + 1;
  if (recovered_mark >= mark) return;
  const std::vector<StatusRecord> oldest_records = catalog.list_recent_events(0, 1);
  if (oldest_records.empty() || oldest_records.front().serial == 1) {  // The journal has every status.
    try_write([&] { catalog.apply_change({.positions = {{source, mark}}}); });
    return;
  }
  CatalogChange change;
  for (auto& [id, status] : read_keyed_pulls(log, end, orbital_node)) {
    // A status in memory reaches the database only after the journal.
    if (!is_final(status.state) || catalog.find_status(id)) continue;
    if (status.state == TransferState::kVisible && status.reason.code != ReasonCode::kLostWithDisk)
      status.path = orbital_node.data_directory / format_file_key(status);
    change.rows.push_back({std::move(status)});
    if (change.rows.size() == kRecoveredRowsPerChange) catalog.apply_change(std::exchange(change, {}));
  }
  catalog.check_rebuild_count(rebuild_count);
  change.positions = {{source, mark}};
  catalog.apply_change(change);
}

}  // namespace obt
