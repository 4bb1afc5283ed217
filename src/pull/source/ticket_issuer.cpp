#include "pull/source/ticket_issuer.h"

#include <ranges>

#include "config/removed_node.h"
#include "shards/shard_recompression.h"

namespace obt {
namespace {

constexpr std::size_t kBatchSize = 256;  // Of each kind of decision in one record.
constexpr std::uint64_t kMaximumTicketNumber = std::uint64_t{1} << 60;
constexpr int kTicketEpochShift = 40;  // The upper bits of a ticket number are its epoch.
constexpr ProblemKind kPullLogUnavailable{"pull_log_unavailable", Severity::kWarning};

struct StoredPosition {
  std::uint64_t last_number = 0;
  LogPosition position;
  std::string log_key;  // Empty up to release 0.3.0.

  OBT_FIELDS(kRetiredField<Bytes>, last_number, position, log_key)
};

PullOutcome create_outcome(Manifest request, TransferState state, std::uint64_t sequence, WallTime time) {
  request.state = state;
  request.sequence = sequence;
  request.signature = {};
  return {std::move(request), time};
}

}  // namespace

TicketIssuer::TicketIssuer(NodeContext& context, Ledger& ledger, StatusPublisher& statuses,
                           const Catalog& catalog, const SourceTracker& sources, ShardServer& shards,
                           TicketListener& listener, PullLogLocator& locator, NodeId orbital_node)
    : context_(context),
      ledger_(ledger),
      catalog_(catalog),
      sources_(sources),
      shards_(shards),
      listener_(listener),
      locator_(locator),
      orbital_node_(orbital_node),
      follower_(context.loop, shards.get_object_store(),
                format_log_key(Direction::kPull, context.get_name(orbital_node)), *this),
      ground_requests_(context.loop, statuses) {}

void TicketIssuer::restore_record(const std::string& stream, ByteView value) {
  if (!stream.empty()) return book_.set_last_request(stream, decode_stored_value<TransferId>(value));
  const auto stored = decode_stored_value<StoredPosition>(value);
  // The log that a removed node had may now be its replacement's.
  if (is_removed_node(node_config_) && stored.log_key != follower_.get_log().get_key()) return;
  if (!stored.log_key.empty()) follower_.set_key(stored.log_key);
  follower_.set_position(stored.position);
  last_number_ = stored.last_number;
}

void TicketIssuer::restore_ticket(const CustodyEntry& entry, std::uint64_t number) {
  book_.set_ticket(entry.id, entry.manifest->stream, number);
  if (number <= get_epoch_base()) mark_passed_tickets(entry.manifest->stream, get_epoch_base());
}

void TicketIssuer::submit_ground_request(Manifest request, std::string idempotency_key,
                                         StatusCallback callback, ErrorCallback error_callback) {
  ground_requests_.add_request(std::move(request), std::move(idempotency_key), std::move(callback),
                               std::move(error_callback));
  follower_.schedule_proposal();
}

void TicketIssuer::add_request(const CustodyEntry& entry) {
  const Manifest& request = *entry.manifest;
  if (book_.find_ticket(entry.id)) return;
  if (awaits_ticket(request)) {
    if (!book_.contains(entry.id))
      book_.add_request(entry.id, request.stream, request.ticket->previous_request);
    if (sources_.get_knowledge(entry.id).is_orphaned) orphaned_ids_.insert(entry.id);
  } else {
    book_.remove_pull(entry.id);
    preordered_ids_.insert(entry.id);
  }
  follower_.schedule_proposal();
}

void TicketIssuer::add_outcome(Manifest request, TransferState state, std::uint64_t sequence, WallTime time) {
  OBT_CHECK(is_final(state));
  const TransferId id = request.id;
  outcomes_.try_emplace(id, create_outcome(std::move(request), state, sequence, time));
  follower_.schedule_proposal();
}

void TicketIssuer::add_lost_pull(const TransferId& id) {
  lost_ids_.insert(id);
  follower_.schedule_proposal();
}

void TicketIssuer::finalize_content(const TransferId& id) {
  finalized_ids_.insert(id);
  follower_.schedule_proposal();
}

bool TicketIssuer::confirm_previous_request(const CustodyEntry& entry,
                                            const std::optional<TransferId>& previous_request) {
  if (previous_request != book_.find_last_request(entry.manifest->stream)) return false;
  if (book_.is_blocked(entry.id)) book_.add_request(entry.id, entry.manifest->stream, previous_request);
  follower_.schedule_proposal();
  return true;
}

void TicketIssuer::renumber_stream(const TransferId& id, std::uint64_t last_number) {
  OBT_CHECK(book_.find_ticket(id));
  if (last_number > kMaximumTicketNumber) return;
  mark_passed_tickets(describe_ticket(id).request.stream, last_number);
  follower_.schedule_proposal();
}

void TicketIssuer::mark_passed_tickets(const std::string& stream, std::uint64_t last_number) {
  passed_numbers_[stream] = std::max(passed_numbers_[stream], last_number);
}

std::uint64_t TicketIssuer::get_epoch_base() const {
  return follower_.get_position().epoch << kTicketEpochShift;
}

std::optional<PullRecord> TicketIssuer::propose_record() {
  PullRecord record;
  propose_renumbering(record);
  if (record.empty()) {
    if (listener_.may_order_requests(orbital_node_)) {
      propose_requests(record);
      propose_refusals(record);
    }
    std::ranges::move(ground_requests_.propose_tickets(kBatchSize), std::back_inserter(record.tickets));
  }
  std::uint64_t number = std::max(last_number_, get_epoch_base());
  for (IssuedTicket& ticket : record.tickets) {
    if (ticket.number == 0) ticket.number = ++number;
  }
  std::ranges::copy(outcomes_ | std::views::values | std::views::take(kBatchSize),
                    std::back_inserter(record.outcomes));
  std::ranges::copy(lost_ids_ | std::views::take(kBatchSize), std::back_inserter(record.lost_ids));
  std::erase_if(finalized_ids_, [this](const TransferId& id) {
    return !shards_.is_provisional(id) || !book_.find_ticket(id);
  });
  for (const TransferId& id : finalized_ids_ | std::views::take(kBatchSize))
    record.final_tickets.emplace_back(describe_ticket(id)).is_provisional = false;
  if (!record.tickets.empty()) gateway_names_ = list_gateway_names(context_.cluster);
  return record.empty() ? std::nullopt : std::optional(std::move(record));
}

IssuedTicket TicketIssuer::describe_ticket(const TransferId& id, std::uint64_t number) const {
  const CustodyEntry* entry = ledger_.find_entry(id);
  OBT_CHECK(entry != nullptr && entry->manifest);
  const Content* content = entry->find_content();
  return {*entry->manifest, number, content != nullptr ? std::optional(*content) : std::nullopt,
          entry->idempotency_key, shards_.is_provisional(id)};
}

// All tickets of a stream move in one record, which keeps their order. In a new epoch, this also logs the
// tickets again that the store has lost.
void TicketIssuer::propose_renumbering(PullRecord& record) {
  for (; !passed_numbers_.empty(); passed_numbers_.erase(passed_numbers_.begin())) {
    const auto& [stream, passed_number] = *passed_numbers_.begin();
    const std::optional<TransferId> first_id = book_.find_next_pull(stream, 0);
    if (!first_id || book_.find_ticket(*first_id)->number > passed_number) continue;
    last_number_ = std::max(last_number_, passed_number);
    // A gateway that had not read the lost records may have renumbered only the stream's first tickets.
    std::vector<TransferId> ids = book_.list_tickets(stream);
    std::ranges::stable_sort(ids, {}, [this](const TransferId& id) {
      return original_numbers_.contains(id) ? original_numbers_.at(id) : book_.find_ticket(id)->number;
    });
    for (const TransferId& id : ids) record.tickets.push_back(describe_ticket(id));
    return;
  }
}

void TicketIssuer::propose_requests(PullRecord& record) const {
  for (const TransferId& id : preordered_ids_ | std::views::take(kBatchSize))
    record.tickets.push_back(describe_ticket(id));
  const auto is_known_to_node = [this](const TransferId& id) {
    return sources_.is_confirmed(*ledger_.find_entry(id)) && !sources_.get_knowledge(id).is_orphaned;
  };
  for (const TransferId& id :
       book_.list_next_requests(kBatchSize - record.tickets.size(), is_known_to_node)) {
    record.tickets.push_back(describe_ticket(id));
    record.last_requests[record.tickets.back().request.stream] = id;
  }
}

// Only a process that knows a request can state that it is newer than its stream's last one.
void TicketIssuer::propose_refusals(PullRecord& record) const {
  for (const TransferId& id : orphaned_ids_ | std::views::take(kBatchSize)) {
    if (!book_.is_blocked(id) || outcomes_.contains(id) || !sources_.get_knowledge(id).is_orphaned) continue;
    record.outcomes.push_back(create_outcome(describe_ticket(id).request, TransferState::kRefused,
                                             /*sequence=*/0, context_.get_wall_time()));
    record.outcomes.back().refusal_reason = {
        ReasonCode::kOutOfOrder,
        "it would be out of order: the node lost it with its disk, and it does not follow its stream's last "
        "request; pull it again if it is still needed"};
  }
}

void TicketIssuer::complete_record(PullRecord& record) const {
  std::vector<IssuedTicket*> new_tickets;  // No gateway has sent their content.
  for (IssuedTicket& ticket : record.tickets) {
    if (!ticket.content) new_tickets.push_back(&ticket);
  }
  shards_.look_up_contents(record.tickets, node_config_.name);
  shards_.mark_provisional_tickets(new_tickets, gateway_names_);
  std::vector<BlockingJob> jobs;
  for (IssuedTicket& ticket : record.final_tickets) {
    if (!ticket.request.content)
      jobs.emplace_back(
          [&] { ticket.content = select_recompressed_content(shards_.get_object_store(), *ticket.content); });
  }
  shards_.get_object_store().run_jobs(jobs);
  shards_.claim_restored_files(record.tickets, {.ticket_index = follower_.get_position().next_index,
                                                .log_key = follower_.get_log().get_key()});
  ground_requests_.begin_append();
}

void TicketIssuer::apply_records(const LogSegment<PullRecord>& segment) {
  context_.problems.clear_problem(kPullLogUnavailable, context_.get_name(orbital_node_));
  ground_requests_.record_store_result(std::nullopt);
  if (segment.is_restarted) {
    for (const CustodyEntry* entry : ledger_.list_entries(orbital_node_)) {
      if (book_.find_ticket(entry->id)) mark_passed_tickets(entry->manifest->stream, get_epoch_base());
    }
  }
  if (segment.records.empty()) return;
  const auto put_record = [this](const std::string& stream, const auto& value) {
    context_.store.put_record(RecordTable::kPull, encode_value(PullLogRecordKey{orbital_node_, stream}),
                              encode_stored_value(value));
  };
  for (const PullRecord& record : segment.records) {
    for (const IssuedTicket& ticket : record.tickets) apply_ticket(ticket);
    // A reply names the stream's previous ticket, which is final only once the whole record is applied.
    for (const IssuedTicket& ticket : record.tickets) issue_reply(ticket);
    for (const IssuedTicket& ticket : record.final_tickets) issue_reply(ticket);
    for (const auto& [stream, id] : record.last_requests) {
      book_.set_last_request(stream, id);
      put_record(stream, id);
    }
    for (const PullOutcome& outcome : record.outcomes) apply_outcome(outcome);
    for (const TransferId& id : record.lost_ids) {
      lost_ids_.erase(id);
      listener_.handle_lost_pull(id);
    }
  }
  put_record("", StoredPosition{last_number_, segment.end, follower_.get_log().get_key()});
  ledger_.commit_changes([] {});  // The entries share a commit with the position.
  listener_.handle_log_advance(orbital_node_, segment.is_appended);
  for (const PullRecord& record : segment.records) {
    for (const IssuedTicket& ticket : record.tickets) ground_requests_.accept_request(ticket.request.id);
  }
}

void TicketIssuer::apply_ticket(const IssuedTicket& ticket) {
  Manifest request = ticket.request;
  request.orbital_node = orbital_node_;  // A replacement has a new id, and inherits the pulls of its name.
  last_number_ = std::max(last_number_, ticket.number);
  forget_proposals(request.id);
  if (ticket.number == 0) return;
  if (catalog_.has_final_status(request.id)) {
    // The store may have lost the outcome. If a later record has it, that cancels this proposal.
    const TransferStatus status = *catalog_.find_status(request.id);
    if (get_epoch_base() > 0) add_outcome(request, status.state, status.sequence, *status.final_time);
    return;
  }
  CustodyEntry* entry = ledger_.ensure_entry(request.id, orbital_node_, Direction::kPull);
  if (entry == nullptr) return;
  if (entry->idempotency_key.empty()) entry->idempotency_key = ticket.idempotency_key;
  ledger_.merge_manifest(*entry, request);
  if (const auto original = book_.find_ticket(request.id); original && original->number <= get_epoch_base())
    original_numbers_.try_emplace(request.id, original->number);
  restore_ticket(*entry, ticket.number);
}

void TicketIssuer::issue_reply(const IssuedTicket& ticket) {
  const std::optional<Ticket> issued = book_.find_ticket(ticket.request.id);
  if (!issued) return;
  CustodyEntry& entry = *ledger_.find_entry(ticket.request.id);
  if (ticket.is_provisional || shards_.is_provisional(entry.id)) {
    shards_.issue_provisional_reply(entry, *issued, ticket);
  } else {
    shards_.issue_reply(entry, *issued, ticket);
  }
  listener_.handle_ticket(entry);
}

void TicketIssuer::apply_outcome(PullOutcome outcome) {
  outcome.request.orbital_node = orbital_node_;
  forget_proposals(outcome.request.id);
  outcomes_.erase(outcome.request.id);
  original_numbers_.erase(outcome.request.id);
  book_.remove_pull(outcome.request.id);
  listener_.handle_outcome(outcome);
}

void TicketIssuer::handle_store_error(const Error& error, const std::optional<PullRecord>&) {
  context_.problems.report_problem(
      kPullLogUnavailable,
      {.subject = context_.get_name(orbital_node_),
       .node = orbital_node_,
       .message = fmt::format("new pulls wait for the archive's store: {}", error.what()),
       .remedy = "Restore this archive node's access to the store."});
  ground_requests_.record_store_result(error);
}

void TicketIssuer::forget_proposals(const TransferId& id) {
  for (std::set<TransferId>* ids : {&preordered_ids_, &orphaned_ids_}) ids->erase(id);
}

}  // namespace obt
