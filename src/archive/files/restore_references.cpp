#include "archive/files/restore_references.h"

#include <ranges>

#include "archive/object_store/record_log.h"
#include "format/manifest/hash_chain.h"

namespace obt {
namespace {

constexpr const char* kReferencesKey = "restores";

// The leading fields of IssuedTicket or PullOutcome, and of PullRecord.
struct TicketPrefix {
  Manifest request;

  OBT_FIELDS(request)
};
struct PullRecordPrefix {
  std::vector<TicketPrefix> tickets;
  std::vector<TicketPrefix> outcomes;
  std::vector<TicketPrefix> final_tickets;

  OBT_FIELDS(kRetiredField<std::uint64_t>, tickets, kRetiredField<Bytes>, outcomes, kRetiredField<Bytes>,
             final_tickets)
};

// The reference's gateway may have died before it appended the ticket. An empty record at ticket_index
// decides that. If the gateway is alive, its append then fails, and it starts again with a new reference.
bool is_ticket_logged(ObjectStore& store, const RestoreReference& reference) {
  if (!reference.ticket_index) return true;
  const RecordLog log(store, reference.log_key);
  const std::uint64_t index = *reference.ticket_index;
  const bool is_log_end = !log.read_record(index) && (index == 0 || log.read_record(index - 1));
  if (is_log_end) store.create_record(log.format_key(index), encode_record(PullRecordPrefix()));
  const auto record = load_record<PullRecordPrefix>(store, log.format_key(index));
  const auto is_referenced = [&](const TicketPrefix& ticket) {
    return ticket.request.id == reference.pull_id;
  };
  return record && (std::ranges::any_of(record->tickets, is_referenced) ||
                    std::ranges::any_of(record->final_tickets, is_referenced));
}

bool is_pull_pending(ObjectStore& store, const Catalog& catalog, const RestoreReference& reference) {
  if (const std::optional<TransferStatus> status = catalog.read_status(reference.pull_id))
    return reads_its_source(*status);
  try {
    return is_ticket_logged(store, reference);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kStorageExhausted) throw;
    return true;  // A full store must still allow the deletion of other files.
  }
}

// Those of pull_ids whose outcomes the log has. It reads from the log's end back to their tickets.
std::set<TransferId> find_finished_pulls(ObjectStore& store, const std::string& log_key,
                                         std::set<TransferId> pull_ids) {
  const RecordLog log(store, log_key);
  const std::vector<std::string> names = store.list_children(log_key);
  std::set<TransferId> finished_ids;
  for (const std::string& name : names | std::views::reverse) {
    const std::string key = log.format_key(std::strtoull(name.c_str(), nullptr, 10));
    if (Path(key).filename() != name) continue;
    const PullRecordPrefix record =
        load_intact_record<PullRecordPrefix>(store, key).value_or(PullRecordPrefix());
    for (const TicketPrefix& outcome : record.outcomes)
      finished_ids.insert(pull_ids.extract(outcome.request.id));
    for (const TicketPrefix& ticket : record.tickets) pull_ids.erase(ticket.request.id);
    for (const TicketPrefix& ticket : record.final_tickets) pull_ids.erase(ticket.request.id);
    if (pull_ids.empty()) break;
  }
  return finished_ids;
}

}  // namespace

void create_restore_reference(ObjectStore& store, const RestoreReference& reference) {
  const Bytes record = encode_record(reference);
  store.create_record(fmt::format("{}/{}", kReferencesKey, format_hex(compute_sha256(record))), record);
}

std::vector<RestoreReference> list_restore_references(ObjectStore& store) {
  std::vector<RestoreReference> references;
  for (const std::string& name : store.list_children(kReferencesKey)) {
    if (auto reference =
            load_intact_record<RestoreReference>(store, fmt::format("{}/{}", kReferencesKey, name)))
      references.push_back(*std::move(reference));
  }
  return references;
}

std::vector<RestoreReference> collect_restore_references(ObjectStore& store, const Catalog& catalog) {
  std::map<std::string, RestoreReference> references_by_key;
  std::mutex mutex;
  std::vector<BlockingJob> jobs;
  for (const std::string& name : store.list_children(kReferencesKey)) {
    jobs.emplace_back([&, key = fmt::format("{}/{}", kReferencesKey, name)] {
      const std::optional<RestoreReference> reference = load_intact_record<RestoreReference>(store, key);
      if (!reference || !is_pull_pending(store, catalog, *reference)) return store.remove_record(key);
      const std::scoped_lock lock(mutex);
      references_by_key.emplace(key, *reference);
    });
  }
  store.run_jobs(jobs);
  // A backup keeps the references of finished pulls, and a new catalog lacks the pulls of a removed node.
  std::map<std::string, std::set<TransferId>> unknown_ids;  // By log key.
  for (const RestoreReference& reference : std::views::values(references_by_key)) {
    if (!reference.log_key.empty() && !catalog.find_status(reference.pull_id))
      unknown_ids[reference.log_key].insert(reference.pull_id);
  }
  std::set<TransferId> finished_ids;
  for (const auto& [log_key, pull_ids] : unknown_ids)
    finished_ids.merge(find_finished_pulls(store, log_key, pull_ids));
  std::vector<RestoreReference> references;
  for (const auto& [key, reference] : references_by_key)
    finished_ids.contains(reference.pull_id) ? store.remove_record(key) : references.push_back(reference);
  return references;
}

}  // namespace obt
