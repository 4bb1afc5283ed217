#include "roles/orbital/pull/inbox.h"

#include <spdlog/spdlog.h>

#include "format/manifest/restore_path.h"
#include "roles/common/pull/deferred_request.h"

namespace obt {
namespace {

bool is_open_pull(const CustodyEntry& entry) {
  return entry.direction == Direction::kPull && !entry.is_closed() && !is_deferred_request(*entry.manifest);
}

}  // namespace

Inbox::Inbox(const PublisherEnvironment& environment, const BootId& boot_id, Ledger& ledger,
             const ReplyTable& replies, const Catalog& catalog, StatusPublisher& statuses,
             TransferSchedule& schedule, TransferRegistry& registry, InboxSpace& space,
             ProblemRegistry& problems)
    : loop_(environment.loop),
      boot_id_(boot_id),
      storage_bytes_(environment.cluster.get_node(environment.self).storage_bytes.value_or(UINT64_MAX)),
      ledger_(ledger),
      replies_(replies),
      catalog_(catalog),
      statuses_(statuses),
      schedule_(schedule),
      registry_(registry),
      space_(space),
      problems_(problems),
      tickets_(environment.store),
      bases_(environment, space, problems),
      publisher_(std::make_unique<Publisher>(environment, static_cast<PublisherClient&>(*this))) {
  restore_pulls();
  ledger_.subscribe({EntryEvent::kManifestChanged}, std::bind_front(&Inbox::handle_manifest_change, this));
  ledger_.subscribe({EntryEvent::kRangesStored}, [this](const CustodyEntry& entry) {
    if (is_open_pull(entry)) publisher_->notify_progress(entry.id);
  });
  schedule_.booking_observers.add_observer([this](const CustodyEntry& entry) {
    if (is_open_pull(entry) && !entry.manifest->content)
      loop_.schedule_callback(loop_.get_time(), [this, id = entry.id] { handle_booking(id); });
  });
  schedule_.rank_observers.add_observer([this](const CustodyEntry& entry) { queue_.update_rank(entry.id); });
}

void Inbox::restore_pulls() {
  std::vector<CustodyEntry*> entries;
  for (auto& [id, entry] : ledger_.get_entries()) {
    if (is_open_pull(entry)) entries.push_back(&entry);
  }
  std::ranges::stable_sort(entries, {}, &CustodyEntry::submission_index);
  for (CustodyEntry* entry : entries) update_pull(*entry);
}

void Inbox::submit_pull(const Submission& submission, const StatusCallback& callback) {
  const Manifest request = registry_.create_manifest(Direction::kPull, submission);
  const auto reply_after_linking = [this, callback](const TransferStatus& status) {
    bases_.call_after_linking(std::bind_front(callback, status));
  };
  if (statuses_.reply_if_repeated(submission, reply_after_linking)) return;
  if (const std::optional<Reason> reason = find_deadline_refusal(request, /*payload_bytes=*/1)) {
    registry_.record_refusal(request, *reason, DeadlineStatus::kInfeasible);
  } else {
    add_request(request, submission.idempotency_key);
  }
  statuses_.reply_when_durable(request.id, reply_after_linking);  // It indexes the idempotency key at once.
}

void Inbox::add_request(Manifest request, const std::string& idempotency_key) {
  // A restored disk releases a deferred pull again, which the gateway may have offered meanwhile.
  if (ledger_.find_entry(request.id) != nullptr || has_outcome(request.id)) return;
  append_request(request);
  update_pull(registry_.register_transfer(std::move(request), idempotency_key));
}

void Inbox::adopt_deferred_request(CustodyEntry& entry) {
  registry_.move_to_end(entry);
  registry_.revise_manifest(entry, std::bind_front(&Inbox::append_request, this));
  ledger_.commit_manifest(entry);
  schedule_.add_entry(entry);
  update_pull(entry);
}

void Inbox::append_request(Manifest& request) {
  bases_.offer_base(request);
  if (queue_.find_first_unordered(request.stream) == nullptr) tickets_.follow_foreign_request(request.stream);
  request.ticket = {.previous_request = tickets_.append_request(request.stream, request.id),
                    .boot_id = boot_id_};
}

// Once the publisher knows the pull, the abandonment competes with its publication.
void Inbox::abandon_pull(CustodyEntry& entry) {
  if (awaits_ticket(*entry.manifest)) {
    return handle_outcome(
        {.manifest = *entry.manifest, .state = TransferState::kAbandoned, .time = loop_.get_wall_time()});
  }
  entry.is_abandonment_requested = true;
  ledger_.save_entry(entry);
  update_pull(entry);
}

void Inbox::abandon_open_pull(CustodyEntry& entry, const std::string& token_name) {
  if (entry.is_closed() || entry.is_abandonment_requested) return;
  registry_.record_abandoning_token(entry, token_name);
  abandon_pull(entry);
}

void Inbox::abandon_predecessors(const CustodyEntry& entry, const std::string& token_name) {
  std::vector<CustodyEntry*> predecessors;
  for (CustodyEntry* other = queue_.find_predecessor(entry); other != nullptr;
       other = queue_.find_predecessor(*other)) {
    if (is_proven_predecessor(*other, entry)) predecessors.push_back(other);
  }
  for (CustodyEntry* other : predecessors) abandon_open_pull(*other, token_name);
}

// The prefix comes second, because it also covers the pulls whose turn the first step brings.
void Inbox::apply_abandonment(CustodyEntry& entry, const std::optional<AbandonedPrefix>& prefix,
                              const std::string& token_name) {
  if (entry.is_closed() || entry.is_abandonment_requested) return;
  if (prefix) abandon_deferred_predecessors({prefix->successor_id, token_name});
  abandon_open_pull(entry, token_name);
  if (prefix) abandon_prefix(std::string(entry.manifest->stream), *prefix, token_name);
}

// After a disk loss, the queue can have pulls that have ended in the log. Later pulls overtake those, so a
// position in the queue does not show what the command covers.
void Inbox::abandon_prefix(const std::string& stream, const AbandonedPrefix& prefix,
                           const std::string& token_name) {
  // A pull that has had its turn after the successor may have a lower number from an earlier epoch.
  const CustodyEntry* successor = find_open_pull(prefix.successor_id, stream);
  const std::uint64_t end_number = has_outcome(prefix.successor_id) ? 0 : prefix.successor_number;
  CustodyEntry* pull = successor != nullptr && !awaits_ticket(*successor->manifest)
                           ? ledger_.find_entry(successor->id)
                           : queue_.find_last_pull(stream);
  std::uint64_t end_index = 0;  // The pulls with a lower submission_index were here before a covered request.
  bool precedes_ordered_pull = false;
  std::vector<CustodyEntry*> covered_pulls;
  for (; pull != nullptr; pull = queue_.find_predecessor(*pull)) {
    const std::optional<std::uint64_t> number = find_ticket_number(*pull);
    const bool is_local_request = pull->manifest->ticket.value_or(Ticket{}).previous_request.has_value();
    const bool is_last_request = pull->id == prefix.last_request;
    if (pull != successor && (is_last_request || precedes_ordered_pull || (number && *number < end_number) ||
                              (pull->submission_index < end_index && (is_local_request || !number))))
      covered_pulls.push_back(pull);
    precedes_ordered_pull |= is_last_request && !awaits_ticket(*pull->manifest);
    if (is_local_request && (pull == successor || is_last_request))
      end_index = std::max(end_index, pull->submission_index);
  }
  for (CustodyEntry* covered_pull : covered_pulls) abandon_open_pull(*covered_pull, token_name);
}

CustodyEntry* Inbox::find_open_pull(const TransferId& id, const std::string& stream) {
  CustodyEntry* entry = ledger_.find_entry(id);
  return entry != nullptr && is_open_pull(*entry) && entry->manifest->stream == stream ? entry : nullptr;
}

void Inbox::accept_offer(const PullOffer& offer) {
  CustodyEntry* entry = ledger_.find_entry(offer.request.id);
  if (entry == nullptr) {
    // Adoption would replace the predecessor that the request names, which still decides its ticket.
    if (offer.request.ticket.value_or(Ticket{}).number == 0) return;
    Manifest request = offer.request;
    request.content.reset();
    request.outcome.is_unknown_push = false;
    request.ticket = {.boot_id = boot_id_};
    if (offer.priority_version != 0) request.priority_version = offer.priority_version;
    ++request.revision;
    if (offer.is_last_request) tickets_.set_foreign_request(request.stream, request.id);
    // A restored archive can forget a ground request, and accept its retry as a new one.
    const std::string key = derive_ground_request_key(request);
    const std::optional<TransferStatus> original =
        key.empty() ? std::nullopt : catalog_.find_by_idempotency_key(key);
    entry = &registry_.register_transfer(request, original ? "" : key);
    update_pull(*entry);
    if (!key.empty())
      statuses_.reply_when_durable(request.id, [](const TransferStatus&) {});  // Indexes the key.
    if (original) {
      refuse_pull(*entry, {ReasonCode::kRefusedByNode,
                           fmt::format("it repeats pull {}, which has the same idempotency key",
                                       to_string(original->id))});
      return advance_stream(request.stream);
    }
  }
  if (!is_open_pull(*entry)) return;
  const auto failure = failures_.find(entry->id);
  if (failure != failures_.end() && failure->second.code == ReasonCode::kDataLost) failures_.erase(failure);
  if (offer.failure && !ledger_.has_whole_payload(*entry)) handle_lost_payload(*entry, offer);
  if (entry->find_content() == nullptr)
    ledger_.announce_content(*entry, offer.request.content, offer.encryption);
  accept_secret(*entry, offer);
  tickets_.remove_ticket(entry->manifest->stream, entry->id);  // A restored store may have a lower number.
  accept_reply(*entry, offer.request);
  if (offer.is_abandonment_requested) apply_abandonment(*entry, offer.abandoned_prefix, offer.abandoned_by);
}

void Inbox::handle_lost_payload(CustodyEntry& entry, const PullOffer& offer) {
  const std::optional<Content>& content = entry.manifest->content;
  if (content && offer.request.content && content->payload_sha256 != offer.request.content->payload_sha256)
    return;
  if (const auto fallback = content ? find_fallback_content(*content) : std::nullopt)
    return replace_content(entry, *fallback);
  if (content && offer.replacement && offer.replacement->sha256 == content->sha256)
    return replace_content(entry, *offer.replacement);
  failures_.emplace(entry.id, *offer.failure);
}

// The reply may have been wrapped with a key that was since replaced, or the archive may have lost the
// payload key that the request names. The pull then continues with another ciphertext.
void Inbox::accept_secret(CustodyEntry& entry, const PullOffer& offer) {
  const Manifest& request = *entry.manifest;
  if (!request.encryption || !offer.encryption) return;
  const KeyId key_id = offer.encryption->key_id;
  const bool is_same_key = key_id == request.encryption->key_id;
  if (entry.payload_secret && (is_same_key || ledger_.has_whole_payload(entry))) return;
  const std::optional<PayloadSecret> secret =
      registry_.unwrap_secret(request, *request.content, *offer.encryption);
  if (!secret) return;
  entry.payload_secret = secret;
  ledger_.save_entry(entry);
  if (!is_same_key)
    registry_.revise_manifest(entry, [&](Manifest& revised) { revised.encryption = {key_id}; });
  update_pull(entry);
}

// The request's content overrides the archive's reply on every node.
void Inbox::replace_content(CustodyEntry& entry, const Content& content) {
  spdlog::warn("event=payload_replaced id={} payload_bytes={}", to_string(entry.id), content.payload_bytes);
  registry_.revise_manifest(entry, [&](Manifest& request) { request.content = content; });
  copied_ids_.erase(entry.id);
  schedule_.add_entry(entry);
  update_pull(entry);
}

void Inbox::adopt_outcome(CustodyEntry& entry, const FinalNotice& notice) {
  if (notice.state == TransferState::kAbandoned) return abandon_pull(entry);
  // An empty payload is whole before the request has its content, which no node sends for a final pull.
  const bool is_complete =
      entry.manifest->content && (ledger_.has_whole_payload(entry) || copied_ids_.contains(entry.id));
  const bool may_be_published =
      !awaits_ticket(*entry.manifest) && (is_complete || !publisher_->has_read_logs());
  if (may_be_published) return;
  refuse_pull(entry, notice.is_order_unproven
                         ? explain_unproven_position("the archive cannot prove its position")
                         : explain_lost_outcome(notice.state));
  advance_stream(entry.manifest->stream);
}

void Inbox::handle_manifest_change(CustodyEntry& entry) {
  if (!is_open_pull(entry) || (entry.manifest->content && !awaits_ticket(*entry.manifest))) return;
  if (const Manifest* reply = replies_.find_reply(entry.id)) accept_reply(entry, *reply);
}

// A deadline can be infeasible at any size, so that the refusal needs no reply.
void Inbox::handle_booking(const TransferId& id) {
  CustodyEntry* entry = ledger_.find_entry(id);
  if (entry == nullptr || entry->is_closed() || replies_.find_reply(id) != nullptr ||
      entry->find_content() != nullptr || schedule_.get_booking(id).deadline_status == DeadlineStatus::kNone)
    return;
  const std::optional<Reason> reason = find_deadline_refusal(*entry->manifest, /*payload_bytes=*/1);
  if (!reason) return;
  refuse_pull(*entry, *reason);
  advance_stream(entry->manifest->stream);
}

std::optional<Reason> Inbox::find_deadline_refusal(const Manifest& request, std::uint64_t payload_bytes) {
  const std::optional<std::string> text = schedule_.find_refusal_reason(request, payload_bytes);
  return text ? std::optional(Reason{ReasonCode::kDeadlineInfeasible, *text}) : std::nullopt;
}

void Inbox::accept_reply(CustodyEntry& entry, const Manifest& reply) {
  const std::string stream = entry.manifest->stream;
  // A restored disk has listed a prefix again, and has given this id to another shard.
  if (entry.manifest->prefix_bytes > 0 && reply.name != entry.manifest->name) {
    refuse_pull(entry,
                explain_unproven_position("before this disk was restored, its id named " + reply.name));
    return advance_stream(stream);
  }
  if (awaits_ticket(*entry.manifest) && reply.ticket && reply.ticket->number > 0) {
    tickets_.add_ticket(stream, entry.id, *reply.ticket);
    advance_stream(stream);
  }
  if (entry.is_closed()) return;
  if (reply.outcome.is_unknown_push && entry.find_content() == nullptr) {
    refuse_pull(entry, {ReasonCode::kObjectMissing, explain_unknown_push(reply.name)});
    return advance_stream(stream);
  }
  if (!may_admit(entry, !awaits_ticket(*entry.manifest))) return update_pull(entry);
  revise_request(entry, entry.manifest->ticket);
  advance_stream(stream);
}

// Data flows before the pull's turn. Only a deadline needs the sizes of all earlier pulls of the stream.
bool Inbox::may_admit(const CustodyEntry& entry, bool has_turn) const {
  const Manifest& request = *entry.manifest;
  return !request.content && entry.find_content() != nullptr &&
         (has_turn || request.if_infeasible != InfeasiblePolicy::kRefuse) &&
         (!request.deadline || queue_.find_first_unsized(request.stream) == &entry);
}

void Inbox::advance_stream(const std::string& stream) {
  const auto is_dequeued = [this](const TransferId& id) {
    const CustodyEntry* entry = ledger_.find_entry(id);
    return has_outcome(id) || (entry != nullptr && !awaits_ticket(*entry->manifest));
  };
  while (const std::optional<TransferId> id = tickets_.take_next_pull(stream, is_dequeued))
    order_pull(*ledger_.find_entry(*id), tickets_.get_queue(stream).get_last_number());
  for (CustodyEntry* pull = queue_.find_first_unsized(stream);
       pull != nullptr && may_admit(*pull, !awaits_ticket(*pull->manifest));
       pull = queue_.find_first_unsized(stream))
    revise_request(*pull, pull->manifest->ticket);
}

// The schedule, and this class after a restart, take the stream's order from submission_index.
void Inbox::order_pull(CustodyEntry& entry, std::uint64_t ticket_number) {
  OBT_CHECK(is_open_pull(entry) && awaits_ticket(*entry.manifest));
  if (entry.manifest->ticket->previous_request)
    tickets_.set_last_turn_index(entry.manifest->stream, entry.submission_index);
  const CustodyEntry* predecessor = queue_.find_last_ordered(entry.manifest->stream);
  if (predecessor != nullptr && predecessor->submission_index >= entry.submission_index)
    registry_.move_to_end(entry);
  Ticket ticket = *entry.manifest->ticket;
  ticket.number = ticket_number;
  revise_request(entry, ticket);
}

// The request takes on the content, so that every gateway serves the same version of the object.
void Inbox::revise_request(CustodyEntry& entry, const std::optional<Ticket>& ticket) {
  std::optional<Content> new_content;
  std::optional<Reason> reason;
  if (!entry.manifest->content && entry.find_content() != nullptr) {
    new_content = bases_.select_payload(*entry.manifest, *entry.find_content());
    reason = find_size_refusal(*new_content, storage_bytes_);
    if (!reason)
      reason = find_prefetch_refusal(entry.manifest->name, new_content->size_bytes,
                                     entry.manifest->pull.prefetch_bytes);
    Manifest sized_request = *entry.manifest;
    sized_request.content = new_content;
    if (!reason) reason = find_deadline_refusal(sized_request, new_content->payload_bytes);
    if (!reason && !may_admit(entry, /*has_turn=*/true)) new_content.reset();
    // The gateway reports the loss again if it concerns the selected payload.
    if (new_content && find_fallback_content(*new_content)) failures_.erase(entry.id);
  }
  const PayloadEncryption* encryption = new_content ? entry.find_encryption() : nullptr;
  if (encryption != nullptr)
    entry.payload_secret = registry_.unwrap_secret(*entry.manifest, *new_content, *encryption);
  registry_.revise_manifest(entry, [&](Manifest& request) {
    request.ticket = ticket;
    if (new_content) request.content = new_content;
    if (encryption != nullptr) request.encryption = {encryption->key_id};
  });
  if (reason) return refuse_pull(entry, *reason);
  schedule_.add_entry(entry);
  update_pull(entry);
  const Manifest& request = *entry.manifest;
  if (!new_content || !request.deadline || request.if_infeasible != InfeasiblePolicy::kRefuse) return;
  if (const std::optional<Reason> wait_reason = reserve_admitted_pull(entry))
    refuse_pull(entry, {ReasonCode::kDeadlineInfeasible, explain_blocked_deadline(request, *wait_reason)});
}

void Inbox::refuse_pull(CustodyEntry& entry, const Reason& reason) {
  const bool is_infeasible = reason.code == ReasonCode::kDeadlineInfeasible;
  registry_.record_refusal(*entry.manifest, reason,
                           is_infeasible ? DeadlineStatus::kInfeasible : DeadlineStatus::kNone);
  publisher_->remove_manifest(entry.id);
  close_pull(entry, TransferState::kRefused, /*sequence=*/0);
}

// The entry stays until the archive confirms that it has logged the outcome.
void Inbox::close_pull(CustodyEntry& entry, TransferState state, std::uint64_t sequence) {
  const std::string stream = entry.manifest->stream;
  if (const CustodyEntry* successor = queue_.find_successor(entry)) statuses_.schedule_update(successor->id);
  queue_.remove_pull(entry);
  tickets_.remove_ticket(stream, entry.id);
  if (queue_.find_first_unordered(stream) == nullptr) waiting_streams_.erase(stream);
  unavailable_ids_.erase(entry.id);
  copied_ids_.erase(entry.id);
  failures_.erase(entry.id);
  space_.cancel_reservation(entry.id);
  ledger_.release_payload(entry);
  record_outcome(entry, state, sequence);
  bases_.close_pull(*entry.manifest);
}

void Inbox::record_outcome(CustodyEntry& entry, TransferState state, std::uint64_t sequence) {
  const std::optional<TransferStatus> status = catalog_.find_status(entry.id);
  registry_.revise_manifest(entry, [&](Manifest& request) {
    request.outcome.state = state;
    request.outcome.sequence = sequence;
    if (!status) return;
    request.outcome.neighbor_bytes = status->neighbor_bytes;
    if (request.deadline) request.outcome.final_time = status->final_time;
    if (state != TransferState::kRefused) return;
    request.outcome.refusal_code = to_string(status->reason.code);
    request.outcome.refusal_text = status->reason.text;
  });
}

void Inbox::update_pull(CustodyEntry& entry) {
  OBT_CHECK(is_open_pull(entry));
  const Manifest& request = *entry.manifest;
  const std::optional<Reason> failure = find_failure(entry);
  const bool is_active = !failure && !entry.is_abandonment_requested;
  queue_.update_pull(
      entry, {.needs_reply = !find_ticket_number(entry) || (is_active && entry.find_content() == nullptr),
              .can_receive = is_active && request.content.has_value(),
              .has_reply = entry.find_content() != nullptr || replies_.find_reply(entry.id) != nullptr,
              .refetch_nonce = verification_failures_.get(entry.id).refetch_nonce});
  waiting_streams_.set_membership(request.stream, queue_.find_first_unordered(request.stream) != nullptr);
  const bool lacks_secret = request.encryption && !entry.payload_secret;
  // If the store has lost the ticket, the archive's later replies have lower revisions than the one here.
  const bool may_miss_reply = is_active && !awaits_ticket(request) && entry.find_content() == nullptr &&
                              replies_.find_reply(entry.id) != nullptr;
  unavailable_ids_.set_membership(
      entry.id, failure ? failure->code != ReasonCode::kContentInvalid : lacks_secret || may_miss_reply);
  bases_.update_pull(request);
  if (!awaits_ticket(request)) {
    Manifest file = request;
    file.name = request.get_resolved_name();
    publisher_->add_manifest(file);
    if (entry.is_abandonment_requested) publisher_->request_abandonment(entry.id);
  }
  statuses_.schedule_update(entry.id);
}

bool Inbox::copy_if_held(const CustodyEntry& entry) {
  if (copied_ids_.contains(entry.id)) return true;
  const std::optional<Path> path = space_.find_file(entry.manifest->content->sha256);
  if (!path || ledger_.has_whole_payload(entry)) return false;
  if (awaits_ticket(*entry.manifest)) return true;
  copied_ids_.insert(entry.id);
  publisher_->supply_from_file(entry.id, *path);
  return true;
}

bool Inbox::publish_copy(const CustodyEntry& entry, const TransferId& copy_id, const Content& content) {
  if (awaits_ticket(*entry.manifest) || !copied_ids_.insert(entry.id).second) return false;
  publisher_->supply_from_copy(entry.id, copy_id, content);
  return true;
}

std::optional<Reason> Inbox::find_failure(const CustodyEntry& entry) const {
  if (const auto failure = failures_.find(entry.id); failure != failures_.end()) return failure->second;
  // accept_reply() refuses such a pull, but a status update can run before it.
  if (const Manifest* reply = replies_.find_reply(entry.id);
      reply != nullptr && reply->outcome.is_unknown_push)
    return std::nullopt;
  return replies_.find_missing_object_reason(entry);
}

Reason Inbox::explain_complete_pull(const CustodyEntry& entry) const {
  if (awaits_ticket(*entry.manifest))
    return {ReasonCode::kWaitingForReply, "waiting for the archive to confirm its position in the stream"};
  if (const std::optional<std::string> error = publisher_->find_error(entry.id))
    return {ReasonCode::kStoreUnavailable, "cannot write to the inbox: " + *error};
  return {ReasonCode::kVerifying, "verifying"};
}

StalledPullList Inbox::select_stalled_pulls() {
  StalledPullList list;
  for (const std::string& stream : waiting_streams_.select_next(kMaximumStalledPullsPerQuery / 3)) {
    const TicketQueue& tickets = tickets_.get_queue(stream);
    if (const std::optional<TransferId> id = tickets.find_first_pull())
      list.pulls.push_back({*id, PullObstacle::kEarlierTicket, std::nullopt, tickets.get_last_number()});
    if (const CustodyEntry& entry = *queue_.find_first_unordered(stream); !entry.is_tentative)
      list.pulls.push_back({entry.id, PullObstacle::kTicket, entry.manifest->ticket->previous_request});
  }
  for (const TransferId& id : unavailable_ids_.select_next(kMaximumStalledPullsPerQuery - list.pulls.size()))
    list.pulls.push_back(
        {id, failures_.contains(id) ? PullObstacle::kReadableShard : PullObstacle::kContent});
  return list;
}

void Inbox::record_last_request(const std::string& stream, const TransferId& id) {
  if (find_open_pull(id, stream) == nullptr && !has_outcome(id)) tickets_.set_foreign_request(stream, id);
}

// A request of this process is newer than any of another disk, whose process has ended. An earlier process
// may have run before or after that disk was in use.
bool Inbox::confirm_position(CustodyEntry& entry, const std::optional<TransferId>& last_request) {
  const std::string stream = entry.manifest->stream;
  if (queue_.find_first_unordered(stream) != &entry) return false;
  const CustodyEntry* last_entry = last_request ? find_open_pull(*last_request, stream) : nullptr;
  if (last_request) record_last_request(stream, *last_request);
  const bool is_foreign = last_request && last_request == tickets_.find_foreign_request(stream);
  const bool is_last_request_later = last_entry != nullptr && awaits_ticket(*last_entry->manifest) &&
                                     last_entry->manifest->ticket->previous_request;
  if (last_entry == &entry || is_last_request_later ||
      entry.submission_index < tickets_.get_last_turn_index(stream)) {
    refuse_pull(entry, explain_unproven_position(
                           "the store has lost its ticket, and a later pull of its stream has one"));
  } else if (is_foreign && entry.manifest->ticket->boot_id != boot_id_) {
    refuse_pull(entry, explain_unproven_position(fmt::format(
                           "it was accepted before this node's last restart, and may be older than pull {}, "
                           "which this disk had lost",
                           to_string(*last_request))));
  } else {
    if (is_foreign) tickets_.set_foreign_request(stream, std::nullopt);
    return true;
  }
  advance_stream(stream);
  return false;
}

bool Inbox::is_proven_predecessor(const CustodyEntry& earlier, const CustodyEntry& entry) const {
  if (!awaits_ticket(*entry.manifest)) return true;
  const std::optional<std::uint64_t> earlier_number = find_ticket_number(earlier);
  if (const auto number = find_ticket_number(entry); number && earlier_number) return earlier_number < number;
  // An offered pull joins the end of the queue whatever its ticket is, and names no previous request.
  return !awaits_ticket(*earlier.manifest) || entry.manifest->ticket->previous_request.has_value();
}

std::optional<std::uint64_t> Inbox::find_ticket_number(const CustodyEntry& entry) const {
  if (!awaits_ticket(*entry.manifest)) return entry.manifest->ticket.value_or(Ticket{}).number;
  const TicketQueue& tickets = tickets_.get_queue(entry.manifest->stream);
  return tickets.contains(entry.id) ? std::optional(tickets.get_number(entry.id)) : std::nullopt;
}

void Inbox::handle_outcome(const PublicationOutcome& outcome) {
  if (outcome.state == TransferState::kVisible && !is_supply_stream(outcome.manifest.stream))
    space_.add_file(outcome.path, outcome.manifest.stream, *outcome.manifest.content);
  CustodyEntry* entry = ledger_.find_entry(outcome.manifest.id);
  if (entry == nullptr || entry->is_closed()) return statuses_.publish_outcome(outcome);
  TransferStatus status = describe_outcome(outcome);
  if (outcome.state == TransferState::kVisible) {
    handle_visible_pull(*entry);
    status.neighbor_bytes = entry->neighbor_bytes;
  }
  statuses_.publish_final_status(std::move(status), outcome.time);
  close_pull(*entry, outcome.state, outcome.sequence);
  advance_stream(outcome.manifest.stream);
}

// Ranges that fail again were not damaged here. Their sender has wrong bytes with a consistent hash chain, of
// which only the boundary shows.
void Inbox::handle_corrupt_ranges(const TransferId& id, const IntervalSet& ranges) {
  CustodyEntry* entry = ledger_.find_entry(id);
  if (entry == nullptr) return;
  VerificationFailure& failure = verification_failures_.edit(*entry);
  if ((std::exchange(failure.ranges, ranges) & ranges).empty())
    return ledger_.release_ranges(*entry, ranges, TraceEventType::kDiscarded);
  ledger_.release_ranges(*entry, ranges | ledger_.get_held_ranges(*entry), TraceEventType::kDiscarded);
  // The time distinguishes it from the nonces of earlier processes.
  failure = {.refetch_nonce = static_cast<std::uint32_t>(to_dtn_time_ms(loop_.get_wall_time())) | 1};
  loop_.schedule_callback(loop_.get_time(), [this, id] {
    if (CustodyEntry* pull = ledger_.find_entry(id); pull != nullptr && is_open_pull(*pull))
      update_pull(*pull);
  });
}

std::shared_ptr<const PayloadCipher> Inbox::create_cipher(const Manifest& manifest) const {
  const CustodyEntry* entry = ledger_.find_entry(manifest.id);
  if (entry == nullptr || !entry->payload_secret) {
    throw Error(
        ErrorCode::kUnavailable,
        "its secret was wrapped with a key that has been replaced; a gateway sends it again in the next "
        "contact");
  }
  return std::make_shared<PayloadCipher>(*entry->payload_secret, manifest.content->payload_sha256);
}

void Inbox::handle_failure(const TransferId& id, const std::string& reason) {
  failures_[id] = {ReasonCode::kContentInvalid, reason};
  update_pull(*ledger_.find_entry(id));
}

void Inbox::handle_missing_base(const TransferId& id) {
  CustodyEntry* entry = ledger_.find_entry(id);
  if (entry == nullptr) return;
  if (const std::optional<Content> fallback = find_fallback_content(*entry->manifest->content)) {
    if (bases_.confirm_missing_base(*entry->manifest)) replace_content(*entry, *fallback);
    return;
  }
  if (ledger_.get_entries().size() >= kMaximumEntryCount) return;
  if (const std::optional<Submission> supply = bases_.plan_supply(*entry->manifest))
    submit_pull(*supply, [](const TransferStatus&) {});
}

void Inbox::handle_local_copy_mismatch(const TransferId& id) {
  CustodyEntry* entry = ledger_.find_entry(id);
  if (entry == nullptr || copied_ids_.erase(id) == 0) return;
  space_.forget_files(entry->manifest->content->sha256);
  update_pull(*entry);
}

}  // namespace obt
