#include "archive/restore_claims.h"

#include "manifest/hash_chain.h"
#include "object_store/record_log.h"

namespace obt {
namespace {

constexpr const char* kClaimsKey = "restores";

// The leading fields of IssuedTicket and PullRecord.
struct TicketPrefix {
  Manifest request;

  OBT_FIELDS(request)
};
struct PullRecordPrefix {
  std::vector<TicketPrefix> tickets;
  std::vector<TicketPrefix> final_tickets;

  OBT_FIELDS(kRetiredField<std::uint64_t>, tickets, kRetiredField<Bytes>, kRetiredField<Bytes>,
             kRetiredField<Bytes>, final_tickets)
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
  std::vector<RestoreClaim> claims;
  std::mutex mutex;
  std::vector<BlockingJob> jobs;
  for (const std::string& name : store.list_children(kClaimsKey)) {
    jobs.emplace_back([&, key = fmt::format("{}/{}", kClaimsKey, name)] {
      const std::optional<RestoreClaim> claim = load_intact_record<RestoreClaim>(store, key);
      if (!claim || !is_pull_pending(store, catalog, *claim)) return store.remove_record(key);
      const std::scoped_lock lock(mutex);
      claims.push_back(*claim);
    });
  }
  store.run_jobs(jobs);
  return claims;
}

}  // namespace obt
