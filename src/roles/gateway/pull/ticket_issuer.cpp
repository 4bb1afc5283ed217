#include "roles/gateway/pull/ticket_issuer.h"

#include <ranges>

#include "base/config/removed_node.h"
#include "custody/ledger/bundle_receiver.h"
#include "roles/common/pull/deferred_request.h"
#include "roles/gateway/pull/key_recovery.h"
#include "roles/gateway/pull/lookup_markers.h"

namespace obt {
namespace {

constexpr std::size_t kBatchSize = 256;  // Of each kind of decision in one record.
constexpr std::size_t kMaximumUnloggedRefusalCount = 1024;
constexpr std::uint64_t kMaximumTicketNumber = std::uint64_t{1} << 60;

constexpr ProblemKind kPullLogUnavailable{"pull_log_unavailable", Severity::kWarning};

struct StoredPosition {
  std::uint64_t last_number = 0;
  LogPosition position;
  std::string log_key;  // Empty up to release 0.3.0.
  std::uint64_t snapshot_index = 0;
  std::vector<TransferId> dropped_ticket_ids;  // Their stored replies still have the tickets.

  OBT_FIELDS(kRetiredField<Bytes>, last_number, position, log_key, snapshot_index, dropped_ticket_ids)
};

PullOutcome create_outcome(Manifest request, TransferState state, std::uint64_t sequence, WallTime time) {
  request.outcome.state = state;
  request.outcome.sequence = sequence;
  request.signature = {};
  return {std::move(request), time};
}

}  // namespace

TicketIssuer::TicketIssuer(NodeContext& context, Ledger& ledger, StatusPublisher& statuses, Catalog& catalog,
                           const SourceTracker& sources, ShardServer& shards, TicketListener& listener,
                           PullLogLocator& locator, ShardListStore& shard_lists, NodeId orbital_node)
    : context_(context),
      ledger_(ledger),
      catalog_(catalog),
      sources_(sources),
      shards_(shards),
      listener_(listener),
      locator_(locator),
      shard_lists_(shard_lists),
      orbital_node_(orbital_node),
      follower_(context.loop, shards.get_object_store(),
                format_log_key(Direction::kPull, context.get_name(orbital_node)), *this),
      ground_requests_(context.loop, statuses, catalog, std::bind_front(&TicketIssuer::is_logged, this),
                       [this] { follower_.schedule_proposal(); }) {}

void TicketIssuer::restore_record(const std::string& stream, ByteView value) {
  if (!stream.empty()) return book_.set_last_request(stream, decode_stored_value<TransferId>(value));
  const auto stored = decode_stored_value<StoredPosition>(value);
  // The log that a removed node had may now be its replacement's.
  if (is_removed_node(node_config_) && stored.log_key != follower_.get_log().get_key()) return;
  if (!stored.log_key.empty()) follower_.set_key(stored.log_key);
  follower_.set_position(stored.position);
  last_number_ = stored.last_number;
  snapshot_index_ = stored.snapshot_index;
  unlogged_ticket_ids_.insert(stored.dropped_ticket_ids.begin(), stored.dropped_ticket_ids.end());
}

void TicketIssuer::store_position() {
  std::vector<TransferId> dropped_ticket_ids(overtaken_ids_.begin(), overtaken_ids_.end());
  std::ranges::copy(lost_tickets_ | std::views::keys, std::back_inserter(dropped_ticket_ids));
  std::erase_if(dropped_ticket_ids,
                [this](const TransferId& id) { return shards_.get_ticket_number(id) == 0; });
  context_.store.put_record(RecordTable::kPull, encode_value(PullLogRecordKey{orbital_node_}),
                            encode_stored_value(StoredPosition{last_number_, follower_.get_position(),
                                                               follower_.get_log().get_key(), snapshot_index_,
                                                               std::move(dropped_ticket_ids)}));
}

bool TicketIssuer::is_idle() const {
  return follower_.is_idle() && follower_.is_at_end() && ground_requests_.is_idle() &&
         !is_updating_snapshot_ && (!history_reader_ || history_reader_->is_idle());
}

void TicketIssuer::restore_ticket(const CustodyEntry& entry, std::uint64_t number) {
  if (unlogged_ticket_ids_.erase(entry.id) > 0) {  // An earlier process has dropped it.
    if (has_had_turn(*entry.manifest)) {
      lost_tickets_.try_emplace(entry.id);
    } else {
      overtaken_ids_.insert(entry.id);
    }
    return follower_.schedule_proposal();
  }
  book_.set_ticket(entry.id, entry.manifest->stream, number);
  if (number <= get_epoch_offset()) mark_passed_tickets(entry.manifest->stream, get_epoch_offset());
}

void TicketIssuer::erase_state() {
  std::vector<std::string> streams = book_.list_streams();
  streams.emplace_back();
  for (const std::string& stream : streams)
    context_.store.erase_record(RecordTable::kPull, encode_value(PullLogRecordKey{orbital_node_, stream}));
  data_sets_.erase_state();
}

void TicketIssuer::submit_ground_request(GroundRequest request) {
  ground_requests_.add_request(std::move(request));
  follower_.schedule_read();
}

bool TicketIssuer::is_logged(const TransferId& id) const {
  return ledger_.find_entry(id) != nullptr || catalog_.has_final_status(id) || data_sets_.contains(id);
}

void TicketIssuer::review_data_sets() {
  if (!select_expansions().empty()) follower_.schedule_proposal();
}

bool TicketIssuer::request_ticket(const TransferId& id) {
  if (!data_sets_.request_ticket(id)) return false;
  follower_.schedule_proposal();
  return true;
}

bool TicketIssuer::has_waiting_request(const std::string& stream) const {
  return ground_requests_.has_single_request(stream) ||
         (!book_.list_requests(stream).empty() && listener_.may_order_requests(orbital_node_, stream));
}

std::vector<DataSetQueue::Expansion> TicketIssuer::select_expansions() const {
  const std::size_t limit = std::min<std::size_t>(
      kBatchSize, subtract_saturating(kMaximumEntryCount, ledger_.get_entries().size()));
  return data_sets_.select_expansions(limit, [this](const DataSet& data_set) -> std::size_t {
    const std::string& stream = data_set.request.stream;
    if (data_set.request.orbital_node != orbital_node_ || has_waiting_request(stream)) return SIZE_MAX;
    if (!listener_.is_owner(orbital_node_)) return 0;
    const std::size_t window =
        compute_ticket_window(context_, data_set, sources_.is_in_contact(orbital_node_));
    const std::size_t count = subtract_saturating(window, book_.list_tickets(stream).size());
    return count >= std::min<std::size_t>(window / 4, data_set.indices.count_bytes()) ? count : 0;
  });
}

void TicketIssuer::add_request(const CustodyEntry& entry) {
  const Manifest& request = *entry.manifest;
  expected_ids_.erase(entry.id);
  if (book_.find_ticket(entry.id) || overtaken_ids_.contains(entry.id)) return;
  if (is_deferred_request(request)) {
    if (!is_released_prefix(request)) expected_ids_.insert(entry.id);
  } else if (awaits_ticket(request)) {
    lost_tickets_.erase(entry.id);
    if (!book_.contains(entry.id))
      book_.add_request(entry.id, request.stream, request.ticket->previous_request);
  } else if (has_had_turn(request)) {
    book_.remove_pull(entry.id);
    lost_tickets_.try_emplace(entry.id);
  } else {
    version_1_ids_.insert(entry.id);
  }
  if (sources_.get_knowledge(entry.id).is_orphaned) orphaned_ids_.insert(entry.id);
  follower_.schedule_proposal();
}

void TicketIssuer::add_outcome(Manifest request, TransferState state, std::uint64_t sequence, WallTime time) {
  OBT_CHECK(is_final(state));
  const TransferId id = request.id;
  outcomes_.try_emplace(id, create_outcome(std::move(request), state, sequence, time));
  follower_.schedule_proposal();
}

void TicketIssuer::add_refusal(const TransferStatus& refusal) {
  if (refusals_.size() < kMaximumUnloggedRefusalCount) refusals_.try_emplace(refusal.id, refusal);
  follower_.schedule_proposal();
}

void TicketIssuer::add_presence_change(const TransferId& id, InboxSequence sequence) {
  presence_changes_[id] = sequence;
  follower_.schedule_proposal();
}

void TicketIssuer::finalize_content(const TransferId& id) {
  finalized_ids_.insert(id);
  follower_.schedule_proposal();
}

bool TicketIssuer::confirm_previous_request(const CustodyEntry& entry,
                                            const std::optional<TransferId>& previous_request) {
  if (previous_request != book_.find_last_request(entry.manifest->stream)) return false;
  if (previous_request == entry.id) {
    overtaken_ids_.insert(entry.id);  // The log has lost its ticket, and a later one names it.
  } else if (book_.is_blocked(entry.id)) {
    book_.add_request(entry.id, entry.manifest->stream, previous_request);
  }
  follower_.schedule_proposal();
  return true;
}

void TicketIssuer::renumber_stream(const TransferId& id, std::uint64_t last_number) {
  OBT_CHECK(book_.find_ticket(id));
  if (last_number > kMaximumTicketNumber) return;
  mark_passed_tickets(describe_ticket(id).request.stream, last_number);
  follower_.schedule_proposal();
}

// Pulls with lost tickets are not in book_. The numbers that their node has signed order them.
std::vector<TransferId> TicketIssuer::list_predecessors(const CustodyEntry& entry) const {
  if (is_deferred_request(*entry.manifest)) return list_deferred_predecessors(*entry.manifest);
  const auto get_position = [this](const TransferId& id) {
    const Manifest& request = *ledger_.find_entry(id)->manifest;
    return has_had_turn(request) ? request.ticket->number : get_original_number(id);
  };
  std::vector<TransferId> candidates;
  if (has_lost_ticket(entry.id)) candidates = book_.list_tickets(entry.manifest->stream);
  std::ranges::copy(lost_tickets_ | std::views::keys, std::back_inserter(candidates));
  std::erase_if(candidates, [&](const TransferId& id) {
    return ledger_.find_entry(id)->manifest->stream != entry.manifest->stream ||
           get_position(id) >= get_position(entry.id);
  });
  std::vector<TransferId> ids = book_.list_predecessors(entry.id);
  std::ranges::copy(candidates, std::back_inserter(ids));
  if (!candidates.empty()) std::ranges::stable_sort(ids, {}, get_position);
  return ids;
}

// A prefix has the position of its first open shard. Without one, it follows all pulls of its stream.
std::vector<TransferId> TicketIssuer::list_deferred_predecessors(const Manifest& request) const {
  std::vector<TransferId> ids;
  const CustodyEntry* first_shard = nullptr;
  for (const CustodyEntry* other : ledger_.list_entries(orbital_node_)) {
    if (!other->manifest || other->direction != Direction::kPull || other->manifest->stream != request.stream)
      continue;
    const std::uint64_t position = get_deferred_position(*other->manifest);
    if (position > 0 && position < get_deferred_position(request)) ids.push_back(other->id);
    if (is_shard_of_prefix(*other->manifest, request) &&
        (first_shard == nullptr || other->id < first_shard->id))
      first_shard = other;
  }
  if (first_shard != nullptr) {
    ids = list_predecessors(*first_shard);
    std::erase_if(ids, [&](const TransferId& id) {
      return is_shard_of_prefix(*ledger_.find_entry(id)->manifest, request);
    });
  } else if (!is_released_prefix(request)) {
    std::ranges::copy(book_.list_tickets(request.stream), std::back_inserter(ids));
    // A request that follows this one shows that its node has released it meanwhile.
    std::ranges::copy_if(book_.list_requests(request.stream), std::back_inserter(ids),
                         [this](const TransferId& id) { return !book_.is_blocked(id); });
  }
  return ids;
}

void TicketIssuer::mark_passed_tickets(const std::string& stream, std::uint64_t last_number) {
  passed_numbers_[stream] = std::max(passed_numbers_[stream], last_number);
}

std::uint64_t TicketIssuer::get_epoch_offset() const {
  return follower_.get_position().epoch << kTicketEpochShift;
}

std::uint64_t TicketIssuer::get_original_number(const TransferId& id) const {
  if (original_numbers_.contains(id)) return original_numbers_.at(id);
  return book_.find_ticket(id).value_or(Ticket{UINT64_MAX}).number;
}

std::optional<PullRecord> TicketIssuer::propose_record() {
  ground_requests_.begin_operation();
  if (has_history()) {
    ground_requests_.resolve_keys(
        kBatchSize, {orbital_node_, {node_config_.name, Path(follower_.get_log().get_key()).filename()}},
        [this, key = follower_.get_log().get_key(), end = follower_.get_position()] {
          recover_keyed_pulls(catalog_, RecordLog(shards_.get_object_store(), key), end, node_config_);
        });
  }

  PullRecord record;
  if (has_history()) propose_refusals(record);
  if (record.empty()) propose_renumbering(record);
  data_set_proposal_ = {.pending = data_sets_.list_data_sets(), .time = context_.get_wall_time()};
  if (record.empty()) record.data_sets = data_sets_.list_unlogged_data_sets(follower_.get_position().epoch);
  if (record.empty()) {
    data_set_proposal_.expansions = select_expansions();
    // No request overtakes a data set of its stream.
    if (std::ranges::none_of(data_set_proposal_.pending, [this](const auto& data_set) {
          return has_waiting_request(data_set->request.stream);
        })) {
      propose_requests(record);
      std::ranges::move(ground_requests_.propose_tickets(
                            kBatchSize, has_history(),
                            [&](const std::string& stream) {
                              const std::optional<TransferId> id = find_unticketed_pull(stream, record);
                              if (id) listener_.handle_awaited_request(*ledger_.find_entry(*id));
                              return id;
                            },
                            data_set_proposal_.requests),
                        std::back_inserter(record.tickets));
    }
  }
  std::uint64_t number = std::max(last_number_, get_epoch_offset());
  for (IssuedTicket& ticket : record.tickets) {
    if (ticket.number == 0) ticket.number = ++number;
    // If an earlier record is lost, this one still shows that the ticket follows that request.
    if (const std::optional<TransferId> last_request = book_.find_last_request(ticket.request.stream))
      record.last_requests.try_emplace(ticket.request.stream, *last_request);
  }
  data_set_proposal_.last_number = number;
  for (const auto& request : data_set_proposal_.requests) record.data_sets.push_back(request->data_set);
  for (const auto& [data_set, indices] : data_set_proposal_.expansions) {
    record.data_set_ends[data_set->request.id] = indices.back().end;
    if (const std::optional<TransferId> last_request = book_.find_last_request(data_set->request.stream))
      record.last_requests.try_emplace(data_set->request.stream, *last_request);
  }
  propose_outcomes(record);
  for (const auto& [id, sequence] : presence_changes_ | std::views::take(kBatchSize)) {
    if (sequence) {
      record.found_sequences[id] = *sequence;
    } else {
      record.lost_ids.push_back(id);
    }
  }
  propose_contents(record);
  for (const auto& [id, refusal] : refusals_ | std::views::take(kBatchSize))
    record.refusals.push_back(refusal);
  return record.empty() ? std::nullopt : std::optional(std::move(record));
}

IssuedTicket TicketIssuer::describe_ticket(const TransferId& id, std::uint64_t number) const {
  const CustodyEntry* entry = ledger_.find_entry(id);
  OBT_CHECK(entry != nullptr && entry->manifest);
  IssuedTicket ticket{*entry->manifest, number, std::nullopt, entry->idempotency_key,
                      shards_.is_provisional(id)};
  if (const Content* content = entry->find_content()) {
    ticket.content = *content;
  } else if (const std::optional<PlannedPull> planned_pull = shards_.find_plan(*entry)) {
    ticket.content = planned_pull->file;
    ticket.payload_plan = planned_pull->plan;
  }
  return ticket;
}

// A ground request follows every pull that this gateway knows.
std::optional<TransferId> TicketIssuer::find_unticketed_pull(const std::string& stream,
                                                             const PullRecord& record) const {
  std::vector<TransferId> ids = book_.list_requests(stream);
  std::ranges::copy(expected_ids_, std::back_inserter(ids));
  std::ranges::copy(version_1_ids_, std::back_inserter(ids));
  std::set<TransferId> proposed_ids;
  for (const IssuedTicket& ticket : record.tickets) proposed_ids.insert(ticket.request.id);
  for (const TransferId& id : ids) {
    if (proposed_ids.contains(id) || outcomes_.contains(id) || book_.find_ticket(id) || has_lost_ticket(id))
      continue;
    const CustodyEntry* entry = ledger_.find_entry(id);
    if (entry != nullptr && entry->manifest->stream == stream && !entry->is_abandonment_requested) return id;
  }
  return std::nullopt;
}

// An outcome can overtake the revision of the request that has the content, and the record that has it.
void TicketIssuer::propose_outcomes(PullRecord& record) const {
  for (const auto& [id, outcome] : outcomes_ | std::views::take(kBatchSize)) {
    Manifest& request = record.outcomes.emplace_back(outcome).request;
    if (const CustodyEntry* entry = ledger_.find_entry(id);
        entry != nullptr && entry->manifest && !request.content)
      request.content = describe_ticket(id).content;
    // The outcome of a finished pull is logged again, because the store has lost it.
    if (const auto status = request.content ? std::nullopt : catalog_.find_status(id);
        status && is_final(status->state))
      request.content = status->content;
  }
}

// The append fails if another gateway has logged a content first, so each pull gets only one.
void TicketIssuer::propose_contents(PullRecord& record) {
  std::erase_if(finalized_ids_, [this](const TransferId& id) {
    if (ledger_.find_entry(id) == nullptr) return true;
    return shards_.is_provisional(id) ? !book_.find_ticket(id) : describe_ticket(id).content.has_value();
  });
  for (const TransferId& id : finalized_ids_ | std::views::take(kBatchSize)) {
    const bool gets_ticket = std::ranges::any_of(
        record.tickets, [&](const IssuedTicket& ticket) { return ticket.request.id == id; });
    if (!gets_ticket) record.final_tickets.emplace_back(describe_ticket(id)).is_provisional = false;
  }
  // The record renews the reference of a restore, which the store may have lost with the ticket.
  for (const auto& [id, is_content_logged] : lost_tickets_) {
    if (record.final_tickets.size() >= kBatchSize) break;
    if (!is_content_logged && !finalized_ids_.contains(id))
      record.final_tickets.emplace_back(describe_ticket(id)).is_provisional = false;
  }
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
    std::ranges::stable_sort(ids, {}, std::bind_front(&TicketIssuer::get_original_number, this));
    for (const TransferId& id : ids) record.tickets.push_back(describe_ticket(id));
    return;
  }
}

void TicketIssuer::propose_requests(PullRecord& record) const {
  const auto may_order = [this](const std::string& stream) {
    return listener_.may_order_requests(orbital_node_, stream);
  };
  for (const TransferId& id : version_1_ids_) {
    if (has_history() && record.tickets.size() < kBatchSize &&
        may_order(ledger_.find_entry(id)->manifest->stream))
      record.tickets.push_back(describe_ticket(id));
  }
  if (!record.tickets.empty()) return;
  const auto is_known_to_node = [this](const TransferId& id) {
    return sources_.is_confirmed(*ledger_.find_entry(id))
               ? std::optional(!sources_.get_knowledge(id).is_orphaned)
               : std::nullopt;
  };
  for (const TransferId& id : book_.list_next_requests(kBatchSize, is_known_to_node, may_order)) {
    record.tickets.push_back(describe_ticket(id));
    record.last_requests[record.tickets.back().request.stream] = id;
  }
}

// Refuses the pulls whose position the log cannot prove. While a node has a pull, it may still prove that.
void TicketIssuer::propose_refusals(PullRecord& record) const {
  const auto refuse_pull = [&](const TransferId& id, std::string_view cause) {
    if (record.outcomes.size() == kBatchSize || outcomes_.contains(id)) return;
    record.outcomes.push_back(create_outcome(describe_ticket(id).request, TransferState::kRefused,
                                             /*sequence=*/0, context_.get_wall_time()));
    record.outcomes.back().refusal_reason = explain_unproven_position(cause);
  };
  for (const TransferId& id : overtaken_ids_)
    refuse_pull(id, "the store has lost its ticket, and a later pull of its stream has one");
  for (const TransferId& id : orphaned_ids_) {
    if (overtaken_ids_.contains(id) || !sources_.get_knowledge(id).is_orphaned ||
        !listener_.may_order_requests(orbital_node_, ledger_.find_entry(id)->manifest->stream))
      continue;
    if (has_lost_ticket(id)) {
      refuse_pull(id, "the store has lost its ticket, and the node has lost it with its disk");
    } else if (is_deferred_request(*ledger_.find_entry(id)->manifest)) {
      refuse_pull(id, "the node lost it with its disk, and only the pulls that have a ticket continue");
    } else if (book_.is_blocked(id)) {
      refuse_pull(id, "the node lost it with its disk, and it does not follow its stream's last request");
    }
  }
}

// Adds the tickets of the expansions, and resolves the keys of a new data set.
void TicketIssuer::complete_data_sets(PullRecord& record) const {
  std::uint64_t number = data_set_proposal_.last_number;
  for (const auto& [data_set, indices] : data_set_proposal_.expansions) {
    const bool is_for_former_id = data_set->request.orbital_node != orbital_node_;
    if (const auto list = is_for_former_id ? nullptr : shard_lists_.find_list(data_set->list_digest)) {
      for (const Range range : indices) {
        for (std::uint64_t index = range.begin; index < range.end; ++index)
          record.tickets.emplace_back(create_shard_ticket(*data_set, index, list->shards.at(index))).number =
              ++number;
      }
      continue;
    }
    record.data_set_ends[data_set->request.id] = UINT64_MAX;
    PullOutcome& refusal = record.outcomes.emplace_back(
        create_outcome(data_set->request, TransferState::kRefused, /*sequence=*/0, data_set_proposal_.time));
    refusal.request.orbital_node = orbital_node_;
    refusal.request.name += "*";
    refusal.refusal_reason = {
        is_for_former_id ? ReasonCode::kNodeDecommissioned : ReasonCode::kDataLost,
        fmt::format(
            "{} pulls of this data set are refused, because {}; pull it again if it is still needed",
            data_set->indices.count_bytes(),
            is_for_former_id ? "another id has replaced its node" : "the store has lost its list of shards")};
  }
  for (const auto& request : data_set_proposal_.requests) {
    if (request->data_set.idempotency_key.empty()) continue;
    const RecordLog log(shards_.get_object_store(), follower_.get_log().get_key());
    // Any of these reads can find the database damaged, and replace it.
    for (std::optional<std::uint64_t> count; count != catalog_.get_rebuild_count();) {
      count = catalog_.get_rebuild_count();
      recover_keyed_pulls(catalog_, log, follower_.get_position(), node_config_);
      record.data_sets = {
          resolve_data_set_keys(*request, data_set_proposal_.pending, shard_lists_, catalog_,
                                {orbital_node_, {node_config_.name, Path(log.get_key()).filename()}})};
    }
  }
}

void TicketIssuer::complete_record(PullRecord& record) const {
  const std::size_t request_count = record.tickets.size();
  complete_data_sets(record);
  create_lookup_marker(shards_.get_object_store(), follower_.get_log().get_key(),
                       follower_.get_position().next_index, record);
  shards_.plan_payloads(std::span(record.tickets).subspan(request_count), node_config_.name);
  std::vector<IssuedTicket*> new_tickets;  // No gateway has sent their content.
  for (std::size_t index = 0; index < record.tickets.size(); ++index) {
    if (!record.tickets[index].content || index >= request_count)
      new_tickets.push_back(&record.tickets[index]);
  }
  shards_.look_up_contents(record.tickets, node_config_.name);
  shards_.mark_provisional_tickets(new_tickets);
  std::vector<BlockingJob> jobs;
  for (IssuedTicket& ticket : record.final_tickets) {
    if (ticket.content && !ticket.request.content)
      jobs.emplace_back([&] { shards_.select_smallest_payload(ticket); });
  }
  shards_.get_object_store().run_jobs(jobs);
  shards_.look_up_contents(record.final_tickets, node_config_.name);
  for (std::vector<IssuedTicket>* tickets : {&record.tickets, &record.final_tickets}) {
    shards_.reference_restored_files(*tickets, {.ticket_index = follower_.get_position().next_index,
                                                .log_key = follower_.get_log().get_key()});
  }
  ground_requests_.begin_append();
}

void TicketIssuer::handle_append(const LogPosition& start, const LogSegment<PullRecord>& segment) {
  listener_.announce_log_end({orbital_node_,
                              {follower_.get_log().get_key(), segment.end},
                              start,
                              encode_record(segment.records.front())});
  if (segment.end.next_index % kPullSnapshotInterval == 0) update_snapshot();
}

// After an error, the next interval repeats it.
void TicketIssuer::update_snapshot() {
  if (std::exchange(is_updating_snapshot_, true)) return;
  const auto is_current = std::make_shared<bool>(true);
  context_.loop.submit_work(
      WorkLane::kArchive,
      [this, is_current, key = follower_.get_log().get_key(), end = follower_.get_position()] {
        *is_current = update_pull_snapshot(RecordLog(shards_.get_object_store(), key), end);
      },
      [this, is_current](const std::optional<Error>&) {
        is_updating_snapshot_ = false;
        if (!*is_current) update_snapshot();
      });
}

void TicketIssuer::skip_records(LogSegment<PullRecord>& segment) {
  if (history_reader_) return;
  std::optional<PullSnapshot> snapshot = read_pull_snapshot(follower_.get_log());
  if (!snapshot || snapshot->end.epoch != segment.end.epoch ||
      snapshot->end.next_index <= segment.end.next_index)
    return;
  segment.end = snapshot->end;
  segment.records = std::exchange(snapshot->records, {});
  loaded_snapshot_ = std::move(snapshot);
}

void TicketIssuer::inspect_records(const LogSegment<PullRecord>& segment) {
  unfinished_last_pulls_.clear();
  if (!segment.is_restarted && !is_reading_again_) return;
  for (const PullRecord& record : segment.records) {
    for (const IssuedTicket& ticket : record.tickets) {
      if (ticket.number > 0 && ticket.request.orbital_node == orbital_node_)
        unfinished_last_pulls_[ticket.request.stream] = ticket.request.id;
    }
  }
  std::erase_if(unfinished_last_pulls_, [this](const auto& item) {
    const std::optional<TransferStatus> status = catalog_.read_status(item.second);
    return status && is_final(status->state);
  });
}

void TicketIssuer::handle_log_end() {
  is_reading_again_ = false;
  unlogged_ticket_ids_.clear();
  if (!has_history() && !history_reader_) {
    history_reader_.emplace(
        context_.loop, follower_, snapshot_index_,
        PullHistoryReader::Handlers{std::bind_front(&TicketIssuer::apply_outcome, this),
                                    std::bind_front(&TicketListener::handle_presence_change, &listener_),
                                    std::bind_front(&TicketListener::handle_refusal, &listener_),
                                    std::bind_front(&TicketIssuer::handle_history_progress, this)});
  }
  listener_.handle_log_end(orbital_node_);
}

void TicketIssuer::handle_history_progress(const std::optional<Error>& error) {
  const std::string subject = node_config_.name + " history";
  if (error) {
    return context_.problems.report_problem(
        kPullLogUnavailable,
        {.subject = subject,
         .node = orbital_node_,
         .message =
             fmt::format("pulls with idempotency keys wait for the earlier records: {}", error->what()),
         .remedy = "Restore this archive node's access to the store."});
  }
  context_.problems.clear_problem(kPullLogUnavailable, subject);
  ground_requests_.record_history_progress();
  if (has_history() || !history_reader_->is_complete()) return;
  snapshot_index_ = 0;
  store_position();
  follower_.schedule_proposal();
}

void TicketIssuer::apply_records(const LogSegment<PullRecord>& segment) {
  context_.problems.clear_problem(kPullLogUnavailable, context_.get_name(orbital_node_));
  ground_requests_.record_store_result(std::nullopt);
  if (segment.is_at_end) ground_requests_.record_log_end();
  if (segment.is_restarted) snapshot_index_ = 0;  // The follower reads all records before it proposes one.
  if (const std::optional<PullSnapshot> snapshot = std::exchange(loaded_snapshot_, std::nullopt)) {
    snapshot_index_ = snapshot->end.next_index;
    last_number_ = std::max(last_number_, snapshot->last_ticket_number);
  }
  if (segment.is_restarted) {
    for (const CustodyEntry* entry : ledger_.list_entries(orbital_node_)) {
      if (!book_.find_ticket(entry->id)) continue;
      mark_passed_tickets(entry->manifest->stream, get_epoch_offset());
      unlogged_ticket_ids_.insert(entry->id);
    }
    is_reading_again_ = !unlogged_ticket_ids_.empty();
  }
  std::vector<std::string> streams_with_unknown_tickets;
  for (const auto& [stream, id] : std::exchange(unfinished_last_pulls_, {})) {
    if (!book_.find_ticket(id)) streams_with_unknown_tickets.push_back(stream);
  }
  if (segment.records.empty()) return;
  for (const PullRecord& record : segment.records) {
    for (const IssuedTicket& ticket : record.tickets) apply_ticket(ticket);
    for (const IssuedTicket& ticket : record.tickets) drop_overtaken_tickets(ticket);
    // A reply names the stream's previous ticket, which is final only once the whole record is applied.
    for (const IssuedTicket& ticket : record.tickets) issue_reply(ticket);
    for (const IssuedTicket& ticket : record.final_tickets) apply_content(ticket);
    for (const auto& [stream, id] : record.last_requests) {
      book_.set_last_request(stream, id);
      context_.store.put_record(RecordTable::kPull, encode_value(PullLogRecordKey{orbital_node_, stream}),
                                encode_stored_value(id));
    }
    data_sets_.apply_record(record, segment.end.epoch);
    for (const PullOutcome& outcome : record.outcomes) apply_outcome(outcome, "");
    for (const TransferId& id : record.lost_ids) apply_presence_change(id, std::nullopt);
    for (const auto& [id, sequence] : record.found_sequences) apply_presence_change(id, sequence);
    for (const TransferStatus& refusal : record.refusals) {
      refusals_.erase(refusal.id);
      listener_.handle_refusal(refusal);
    }
  }
  for (const std::string& stream : streams_with_unknown_tickets) drop_unlogged_tickets(stream);
  data_sets_.store_state();
  store_position();
  ledger_.commit_changes([] {});             // The entries share a commit with the position.
  bool is_own_record = segment.is_appended;  // An append whose reply was lost shows only in a later read.
  for (const PullRecord& record : segment.records) {
    for (const IssuedTicket& ticket : record.tickets) is_own_record |= ground_requests_.apply_ticket(ticket);
    for (const DataSet& data_set : record.data_sets)
      is_own_record |= ground_requests_.apply_data_set(data_set);
  }
  if (is_own_record && !segment.is_appended)
    listener_.announce_log_end({orbital_node_, {follower_.get_log().get_key(), segment.end}});
  listener_.handle_log_advance(orbital_node_, is_own_record);
}

// A replacement has a new id. It continues the log of its name, but not the former id's pulls.
bool TicketIssuer::is_for_former_node(const Manifest& request) const {
  return request.orbital_node != orbital_node_ && ledger_.find_entry(request.id) == nullptr;
}

CustodyEntry* TicketIssuer::ensure_entry(const IssuedTicket& ticket) {
  if (is_for_former_node(ticket.request)) return nullptr;
  CustodyEntry* entry = ledger_.ensure_entry(ticket.request.id, orbital_node_, Direction::kPull);
  if (entry == nullptr) return nullptr;
  if (entry->idempotency_key.empty()) entry->idempotency_key = ticket.idempotency_key;
  Manifest request = ticket.request;
  request.orbital_node = orbital_node_;  // Release 0.4.0 gave a former id's pulls to its replacement.
  ledger_.merge_manifest(*entry, request);
  return entry;
}

void TicketIssuer::apply_content(const IssuedTicket& ticket) {
  const TransferId& id = ticket.request.id;
  if (!shards_.is_provisional(id)) finalized_ids_.erase(id);
  if (has_lost_ticket(id)) lost_tickets_[id] = true;
  if (!ticket.content || catalog_.has_final_status(id)) return;
  if (book_.find_ticket(id)) return issue_reply(ticket);
  if (!awaits_ticket(ticket.request) && ledger_.find_entry(id) == nullptr) return;
  // A reply with a lower ticket number would not replace the one that the pull had before its ticket was
  // lost.
  const Manifest* reply = has_lost_ticket(id) ? shards_.find_final_reply(id) : nullptr;
  const Ticket replied_ticket = reply != nullptr ? reply->ticket.value_or(Ticket{}) : Ticket{};
  if (CustodyEntry* entry = ensure_entry(ticket)) shards_.issue_reply(*entry, replied_ticket, ticket);
}

void TicketIssuer::apply_ticket(const IssuedTicket& ticket) {
  const Manifest& request = ticket.request;
  last_number_ = std::max(last_number_, ticket.number);
  forget_proposals(request.id);
  if (ticket.number == 0) return;
  if (catalog_.has_final_status(request.id)) {
    // The store may have lost the outcome. If a later record has it, that cancels this proposal.
    const TransferStatus status = *catalog_.find_status(request.id);
    if (get_epoch_offset() > 0) add_outcome(request, status.state, status.sequence, *status.final_time);
    return;
  }
  if (is_for_former_node(request)) return refuse_former_pull(request);
  CustodyEntry* entry = ensure_entry(ticket);
  if (entry == nullptr) return;
  if (const auto original = book_.find_ticket(request.id); original && original->number <= get_epoch_offset())
    original_numbers_.try_emplace(request.id, original->number);
  // A later restore can bring back the records that an earlier one had lost.
  if (const auto original = original_numbers_.find(request.id); original != original_numbers_.end())
    original->second = std::min(original->second, ticket.number);
  restore_ticket(*entry, ticket.number);
}

// A later record with the pull's outcome cancels this proposal.
void TicketIssuer::refuse_former_pull(Manifest request) {
  const Reason reason{
      ReasonCode::kNodeDecommissioned,
      fmt::format("it was for node id {}, which id {} has replaced; pull it again if it is still needed",
                  request.orbital_node, orbital_node_)};
  request.orbital_node = orbital_node_;  // PullLogLocator takes a log's node from its last pull.
  add_outcome(request, TransferState::kRefused, /*sequence=*/0, context_.get_wall_time());
  outcomes_.at(request.id).refusal_reason = reason;
}

// A gateway that has issued `ticket` had renumbered every earlier ticket of the stream that it knew. The
// store has lost the others, and logging them again would put them behind a pull that may already be visible.
void TicketIssuer::drop_overtaken_tickets(const IssuedTicket& ticket) {
  const std::uint64_t epoch_offset = ticket.number >> kTicketEpochShift << kTicketEpochShift;
  for (std::uint64_t number = 0; const auto id = book_.find_next_pull(ticket.request.stream, number);) {
    number = book_.find_ticket(*id)->number;
    if (number >= epoch_offset || get_original_number(*id) >= get_original_number(ticket.request.id)) return;
    drop_ticket(*id);
  }
}

// The log has a ticket that this gateway never saw. A gateway that had not noticed the loss of the stream's
// unlogged tickets may have issued it, in the same epoch. A later record with such a ticket restores it.
void TicketIssuer::drop_unlogged_tickets(const std::string& stream) {
  for (const TransferId& id : book_.list_tickets(stream)) {
    if (unlogged_ticket_ids_.contains(id)) drop_ticket(id);
  }
}

void TicketIssuer::drop_ticket(const TransferId& id) {
  book_.remove_pull(id);
  const CustodyEntry& entry = *ledger_.find_entry(id);
  if (has_had_turn(*entry.manifest)) {
    add_request(entry);
  } else {
    overtaken_ids_.insert(id);
  }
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

void TicketIssuer::apply_outcome(PullOutcome outcome, const std::string& idempotency_key) {
  outcome.request.orbital_node = orbital_node_;
  forget_proposals(outcome.request.id);
  outcomes_.erase(outcome.request.id);
  original_numbers_.erase(outcome.request.id);
  book_.remove_pull(outcome.request.id);
  listener_.handle_outcome(outcome, idempotency_key);
}

void TicketIssuer::apply_presence_change(const TransferId& id, InboxSequence sequence) {
  if (presence_changes_.contains(id) && presence_changes_.at(id) == sequence) presence_changes_.erase(id);
  listener_.handle_presence_change(id, sequence);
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
  expected_ids_.erase(id);
  version_1_ids_.erase(id);
  lost_tickets_.erase(id);
  overtaken_ids_.erase(id);
  orphaned_ids_.erase(id);
  unlogged_ticket_ids_.erase(id);
}

}  // namespace obt
