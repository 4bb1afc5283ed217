#include "archive/files/restore_claims.h"

#include <ranges>

#include "archive/object_store/record_log.h"
#include "format/manifest/hash_chain.h"

namespace obt {
namespace {

constexpr const char* kClaimsKey = "restores";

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

// The claim's gateway may have died before it appended the ticket. An empty record at ticket_index decides
// that. If the gateway is alive, its append then fails, and it starts again with a new claim.
bool is_ticket_logged(ObjectStore& store, const RestoreClaim& claim) {
  if (!claim.ticket_index) return true;
  const RecordLog log(store, claim.log_key);
  const std::uint64_t index = *claim.ticket_index;
  const bool is_log_end = !log.read_record(index) && (index == 0 || log.read_record(index - 1));
  if (is_log_end) store.create_record(log.format_key(index), encode_record(PullRecordPrefix()));
  const auto record = load_record<PullRecordPrefix>(store, log.format_key(index));
  const auto is_claimed = [&](const TicketPrefix& ticket) { return ticket.request.id == claim.pull_id; };
  return record && (std::ranges::any_of(record->tickets, is_claimed) ||
                    std::ranges::any_of(record->final_tickets, is_claimed));
}

bool is_pull_pending(ObjectStore& store, const Catalog& catalog, const RestoreClaim& claim) {
  if (const std::optional<TransferStatus> status = catalog.read_status(claim.pull_id))
    return !is_final(status->state);
  try {
    return is_ticket_logged(store, claim);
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

void create_restore_claim(ObjectStore& store, const RestoreClaim& claim) {
  const Bytes record = encode_record(claim);
  store.create_record(fmt::format("{}/{}", kClaimsKey, format_hex(compute_sha256(record))), record);
}

std::vector<RestoreClaim> list_restore_claims(ObjectStore& store) {
  std::vector<RestoreClaim> claims;
  for (const std::string& name : store.list_children(kClaimsKey)) {
    if (auto claim = load_intact_record<RestoreClaim>(store, fmt::format("{}/{}", kClaimsKey, name)))
      claims.push_back(*std::move(claim));
  }
  return claims;
}

std::vector<RestoreClaim> collect_restore_claims(ObjectStore& store, const Catalog& catalog) {
  std::map<std::string, RestoreClaim> claims_by_key;
  std::mutex mutex;
  std::vector<BlockingJob> jobs;
  for (const std::string& name : store.list_children(kClaimsKey)) {
    jobs.emplace_back([&, key = fmt::format("{}/{}", kClaimsKey, name)] {
      const std::optional<RestoreClaim> claim = load_intact_record<RestoreClaim>(store, key);
      if (!claim || !is_pull_pending(store, catalog, *claim)) return store.remove_record(key);
      const std::scoped_lock lock(mutex);
      claims_by_key.emplace(key, *claim);
    });
  }
  store.run_jobs(jobs);
  // A backup keeps the claims of finished pulls, and a new catalog lacks the pulls of a removed node.
  std::map<std::string, std::set<TransferId>> unknown_ids;  // By log key.
  for (const RestoreClaim& claim : std::views::values(claims_by_key)) {
    if (!claim.log_key.empty() && !catalog.find_status(claim.pull_id))
      unknown_ids[claim.log_key].insert(claim.pull_id);
  }
  std::set<TransferId> finished_ids;
  for (const auto& [log_key, pull_ids] : unknown_ids)
    finished_ids.merge(find_finished_pulls(store, log_key, pull_ids));
  std::vector<RestoreClaim> claims;
  for (const auto& [key, claim] : claims_by_key)
    finished_ids.contains(claim.pull_id) ? store.remove_record(key) : claims.push_back(claim);
  return claims;
}

}  // namespace obt
