#include "roles/gateway/pull/pull_snapshot.h"

#include "roles/gateway/pull/data_set_queue.h"

namespace obt {
namespace {

constexpr std::uint64_t kMaximumRecordsPerUpdate = 8 * kPullSnapshotInterval;

std::string format_pull_snapshot_key(const RecordLog& log) {
  return Path(kPullSnapshotsKey) / Path(log.get_key()).filename();
}

std::optional<PullSnapshot> read_matching_snapshot(const RecordLog& log) {
  auto snapshot = load_intact_record<PullSnapshot>(log.get_store(), format_pull_snapshot_key(log));
  const std::shared_ptr<const Epoch> epoch = log.get_store().find_log_registry()->get_epoch();
  if (!snapshot || snapshot->end.epoch != epoch->number || !log.matches_position(snapshot->end, *epoch))
    return std::nullopt;
  return snapshot;
}

}  // namespace

// The result has a record for each one with pending tickets, and a last one with the streams and data sets.
void PullSnapshot::add_records(std::vector<PullRecord> new_records) {
  std::ranges::move(new_records, std::back_inserter(records));
  PullRecord summary;
  std::set<TransferId> finished_ids;
  for (const PullRecord& record : records) {
    for (const IssuedTicket& ticket : record.tickets)
      last_ticket_number = std::max(last_ticket_number, ticket.number);
    for (const PullOutcome& outcome : record.outcomes) finished_ids.insert(outcome.request.id);
    for (const auto& [stream, id] : record.last_requests) summary.last_requests[stream] = id;
    for (DataSet data_set : record.data_sets) {
      std::erase_if(summary.data_sets, [&](const DataSet& known) {
        if (known.request.id == data_set.request.id) data_set.indices &= known.indices;
        return known.request.id == data_set.request.id;
      });
      summary.data_sets.push_back(std::move(data_set));
    }
    for (DataSet& data_set : summary.data_sets) {
      if (const auto item = record.data_set_ends.find(data_set.request.id);
          item != record.data_set_ends.end())
        remove_indices_below(data_set, item->second);
    }
    std::erase_if(summary.data_sets, [](const DataSet& data_set) { return data_set.indices.empty(); });
  }
  const auto is_finished = [&](const IssuedTicket& ticket) {
    return finished_ids.contains(ticket.request.id);
  };
  for (PullRecord& record : std::exchange(records, {})) {
    std::erase_if(record.tickets, is_finished);
    std::erase_if(record.final_tickets, is_finished);
    PullRecord pending{.tickets = std::move(record.tickets),
                       .final_tickets = std::move(record.final_tickets)};
    if (!pending.empty()) records.push_back(std::move(pending));
  }
  records.push_back(std::move(summary));
}

// Finished pulls decide whether a ticket of an earlier epoch was overtaken.
std::optional<PullSnapshot> read_pull_snapshot(const RecordLog& log) {
  std::optional<PullSnapshot> snapshot = read_matching_snapshot(log);
  if (!snapshot) return std::nullopt;
  for (const PullRecord& record : snapshot->records) {
    for (const IssuedTicket& ticket : record.tickets) {
      if (ticket.number >> kTicketEpochShift < snapshot->end.epoch) return std::nullopt;
    }
  }
  return snapshot;
}

bool update_pull_snapshot(const RecordLog& log, const LogPosition& log_end) {
  PullSnapshot snapshot = read_matching_snapshot(log).value_or(PullSnapshot{{.epoch = log_end.epoch}});
  const std::uint64_t start_index = snapshot.end.next_index;
  const std::uint64_t end_index = subtract_saturating(log_end.next_index, kPullSnapshotInterval);
  while (snapshot.end.next_index < std::min(end_index, start_index + kMaximumRecordsPerUpdate)) {
    LogSegment<PullRecord> segment = log.read_records<PullRecord>(snapshot.end);
    if (segment.is_restarted || segment.end == snapshot.end || segment.end.next_index > end_index) break;
    snapshot.add_records(std::move(segment.records));
    snapshot.end = segment.end;
  }
  if (snapshot.end.next_index > start_index)
    log.get_store().replace_record(format_pull_snapshot_key(log), encode_record(snapshot));
  return snapshot.end.next_index < start_index + kMaximumRecordsPerUpdate;
}

}  // namespace obt
