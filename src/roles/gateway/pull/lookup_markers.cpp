#include "roles/gateway/pull/lookup_markers.h"

namespace obt {
namespace {

// The names of one log sort by index.
std::string format_marker_name(const std::string& log_key, std::uint64_t index) {
  return fmt::format("{:016x}+{}", index, Path(log_key).filename().native());
}

std::vector<PullRecord> read_and_fence_log(const RecordLog& log, const LogPosition& position,
                                           const std::vector<std::string>& marker_names) {
  std::vector<PullRecord> records;
  for (LogSegment<PullRecord> segment{{.end = position}};;) {
    if (!segment.is_at_end) {
      segment = log.read_records<PullRecord>(segment.end);
    } else if (std::ranges::binary_search(marker_names,
                                          format_marker_name(log.get_key(), segment.end.next_index))) {
      segment = log.append_record(segment.end, PullRecord());
    } else {
      return records;
    }
    std::ranges::move(segment.records, std::back_inserter(records));
  }
}

}  // namespace

void add_ticket_usage(const IssuedTicket& ticket, ShardUsage& usage) {
  if (ticket.content && ticket.content->origin.empty()) usage.add_content(*ticket.content);
  if (ticket.payload_plan && ticket.payload_plan->base)
    usage.file_digests.insert(ticket.payload_plan->base->file.sha256);
}

void create_lookup_marker(ObjectStore& store, const std::string& log_key, std::uint64_t index,
                          const PullRecord& record) {
  if (record.tickets.empty() && record.final_tickets.empty()) return;
  store.create_record(join_key(kShardLookupsKey, format_marker_name(log_key, index)), wrap_record({}));
}

void add_logged_usage(ObjectStore& store, const PullLogPositions& positions, ShardUsage& usage,
                      DataSetList& data_sets) {
  const std::vector<std::string> marker_names = store.list_children(kShardLookupsKey);
  std::mutex mutex;
  std::vector<BlockingJob> jobs;
  jobs.reserve(positions.size());
  for (const auto& position : positions) {
    jobs.emplace_back([&] {
      for (const PullRecord& record :
           read_and_fence_log(RecordLog(store, position.first), position.second, marker_names)) {
        const std::scoped_lock lock(mutex);
        for (const IssuedTicket& ticket : record.tickets) add_ticket_usage(ticket, usage);
        for (const IssuedTicket& ticket : record.final_tickets) add_ticket_usage(ticket, usage);
        for (const DataSet& data_set : record.data_sets)
          data_sets.push_back(std::make_shared<DataSet>(data_set));
      }
    });
  }
  store.run_jobs(jobs);
}

void remove_obsolete_lookup_markers(ObjectStore& store, const PullLogPositions& positions) {
  std::vector<std::string> keys;
  for (const std::string& name : store.list_children(kShardLookupsKey)) {
    const auto position = positions.find(format_log_key(Direction::kPull, name.substr(name.find('+') + 1)));
    if (position != positions.end() &&
        name < format_marker_name(position->first, position->second.next_index))
      keys.push_back(join_key(kShardLookupsKey, name));
  }
  remove_unused_keys(store, keys);
}

}  // namespace obt
