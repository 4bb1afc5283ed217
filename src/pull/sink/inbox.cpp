#include "pull/sink/inbox.h"

namespace obt {

Inbox::Inbox(const RoleServices& services, ReplyTable& replies, StatusPublisher& statuses,
             TransferSchedule& schedule, TransferRegistry& registry, InboxSpace& space)
    : agent_(services.agent),
      replies_(replies),
      catalog_(services.catalog),
      statuses_(statuses),
      schedule_(schedule),
      registry_(registry),
      space_(space),
      publisher_(create_inbox_publisher(services.get_publisher_environment(), *this)) {
  agent_.ledger.change_observers.add_observer(std::bind_front(&Inbox::handle_change, this));
  recovery_.recovery_observers.add_observer([this](const std::string& stream) {
    for (const CustodyEntry* entry : list_stream_pulls(stream)) update_publisher(*entry);
  });
  // All positions must be known before the publisher sees the first pull.
  for (const auto& [id, entry] : agent_.ledger.get_entries()) {
    if (entry.direction == Direction::kPull && !entry.is_closed()) open_pulls_.insert(get_position(entry));
  }
  for (const auto& [stream, index, id] : open_pulls_) update_publisher(*agent_.ledger.find_entry(id));
}

Inbox::StreamPosition Inbox::get_position(const CustodyEntry& entry) {
  return {entry.manifest->stream, entry.submission_index, entry.id};
}

void Inbox::submit_pull(const Submission& submission, const StatusCallback& callback) {
  Manifest request = registry_.create_manifest(Direction::kPull, submission);
  if (statuses_.reply_if_repeated(submission, callback)) return;
  if (const std::optional<std::string> reason = schedule_.find_refusal_reason(request, /*payload_bytes=*/1)) {
    registry_.record_refusal(request, {ReasonCode::kDeadlineInfeasible, *reason},
                             DeadlineStatus::kInfeasible);
  } else {
    request.predecessor = find_previous_pull({request.stream, UINT64_MAX, {}});
    const CustodyEntry& entry = registry_.register_transfer(request, submission.idempotency_key);
    recovery_.add_new_pull(entry);
    open_pulls_.insert(get_position(entry));
    update_publisher(entry);
  }
  statuses_.reply_when_durable(request.id, callback);
}

void Inbox::adopt_pull(Manifest request, bool is_predecessor_unknown) {
  const bool was_lost = request.signer == agent_.context.self || recovery_.detect_late_order(request);
  const std::optional<Content> content = std::exchange(request.content, std::nullopt);
  ++request.revision;
  CustodyEntry& entry = registry_.register_transfer(request, /*idempotency_key=*/"");
  if (was_lost) {
    recovery_.add_lost_pull(entry);
    entry.submission_index = select_lost_pull_index(request);
    agent_.ledger.mark_changed(entry);
    agent_.ledger.commit_manifest(entry);
  } else {
    recovery_.add_new_pull(entry);
  }
  open_pulls_.insert(get_position(entry));
  if (const std::optional<TransferId> newer_id = was_lost ? find_overtaking_pull(entry) : std::nullopt)
    return refuse_pull(entry, {ReasonCode::kOutOfOrder, explain_overtaking(*newer_id)});
  if (was_lost && has_lost_predecessor(request, is_predecessor_unknown))
    return refuse_pull(entry, {ReasonCode::kOutOfOrder, explain_lost_predecessor(*request.predecessor)});
  update_publisher(entry);
  update_successor(entry);
  if (content) admit_content(entry, *content);
}

std::vector<CustodyEntry*> Inbox::list_stream_pulls(const std::string& stream) const {
  std::vector<CustodyEntry*> entries;
  std::transform(open_pulls_.lower_bound({stream, 0, {}}), open_pulls_.lower_bound({stream, UINT64_MAX, {}}),
                 std::back_inserter(entries), [this](const StreamPosition& position) {
                   return agent_.ledger.find_entry(std::get<TransferId>(position));
                 });
  return entries;
}

// A lost pull goes before the new ones, which a clock step may give lower ids, and among the others by id.
std::uint64_t Inbox::select_lost_pull_index(const Manifest& request) const {
  const bool is_order = request.signer != agent_.context.self;
  std::uint64_t index = 0;
  for (const CustodyEntry* other : list_stream_pulls(request.stream)) {
    const bool may_be_older = !recovery_.is_new(*other) || (is_order && other->id == request.predecessor);
    if (may_be_older && other->id < request.id) index = other->submission_index;
  }
  return index;
}

// Returns a pull that is or will be visible before the lost one, although it may be newer.
std::optional<TransferId> Inbox::find_overtaking_pull(const CustodyEntry& lost_entry) const {
  const Manifest& lost_request = *lost_entry.manifest;
  // An unaudited pull is known to be older only if the chain of predecessors leads to it.
  const CustodyEntry* entry = &lost_entry;
  while (const std::optional<TransferId> previous_id = find_predecessor(*entry)) {
    const CustodyEntry* previous = agent_.ledger.find_entry(*previous_id);
    if (!recovery_.is_unaudited(*previous)) break;
    if (previous_id != entry->manifest->predecessor) return previous_id;
    entry = previous;
  }
  if (new_visible_ids_.contains(lost_request.stream)) return new_visible_ids_.at(lost_request.stream);
  const bool is_unaudited = recovery_.may_have_published_unaudited(lost_request.stream);
  const CatalogPage page = catalog_.list_statuses({.direction = Direction::kPull,
                                                   .stream = lost_request.stream,
                                                   .states = {TransferState::kVisible},
                                                   .limit = is_unaudited ? SIZE_MAX : 1});
  if (page.statuses.empty()) return std::nullopt;
  if (page.statuses.back().id > lost_request.id) return page.statuses.back().id;
  // After a clock step, the last visible pull need not have the highest id.
  const TransferId& last_id = std::ranges::max_element(page.statuses, {}, &TransferStatus::sequence)->id;
  const bool is_in_doubt =
      is_unaudited && lost_request.predecessor != find_predecessor(lost_entry).value_or(last_id);
  return is_in_doubt ? std::optional(last_id) : std::nullopt;
}

// Whether an earlier pull of the same branch may be neither pending nor decided.
bool Inbox::has_lost_predecessor(const Manifest& lost_request, bool is_unknown_to_gateway) const {
  if (!lost_request.predecessor) return false;
  const TransferId& id = *lost_request.predecessor;
  if (catalog_.has_final_status(id)) return catalog_.find_status(id)->reason.code == ReasonCode::kOutOfOrder;
  return is_unknown_to_gateway && agent_.ledger.find_entry(id) == nullptr;
}

void Inbox::refuse_pull(CustodyEntry& entry, const Reason& reason, DeadlineStatus deadline_status) {
  registry_.record_refusal(*entry.manifest, reason, deadline_status);
  publisher_->remove_manifest(entry.id);
  close_pull(entry, TransferState::kRefused, /*sequence=*/0);
  update_successor(entry);
}

void Inbox::abandon_pull(CustodyEntry& entry) {
  entry.is_abandonment_requested = true;
  agent_.ledger.mark_changed(entry);
  update_publisher(entry);
}

void Inbox::handle_change(CustodyEntry& entry) {
  if (entry.direction != Direction::kPull || entry.is_closed()) return;
  if (!entry.manifest->content && entry.find_content() != nullptr && !awaits_predecessor_size(entry))
    admit_content(entry, *entry.find_content());
  const bool is_reply_overdue = !replies_.find_reply(entry.id) && !entry.manifest->content &&
                                schedule_.get_booking(entry.id).deadline_status != DeadlineStatus::kNone;
  if (is_reply_overdue) {
    if (const auto reason = schedule_.find_refusal_reason(*entry.manifest, /*payload_bytes=*/1))
      refuse_pull(entry, {ReasonCode::kDeadlineInfeasible, *reason}, DeadlineStatus::kInfeasible);
  }
  if (!entry.is_closed()) publisher_->notify_progress(entry.id);
}

// A deadline cannot be admitted before the sizes of the earlier pulls of its stream are known.
bool Inbox::awaits_predecessor_size(const CustodyEntry& entry) const {
  return entry.manifest->deadline &&
         std::any_of(open_pulls_.lower_bound({entry.manifest->stream, 0, {}}),
                     open_pulls_.lower_bound(get_position(entry)), [this](const StreamPosition& position) {
                       const CustodyEntry& other = *agent_.ledger.find_entry(std::get<TransferId>(position));
                       return !other.manifest->content &&
                              (!replies_.find_reply(other.id) || other.announced_content);
                     });
}

// The request takes on the content, so that every gateway serves the same version of the object.
void Inbox::admit_content(CustodyEntry& entry, const Content& content) {
  std::optional<std::string> reason = schedule_.find_refusal_reason(*entry.manifest, content.payload_bytes);
  const DeadlineStatus deadline_status = reason ? DeadlineStatus::kInfeasible : DeadlineStatus::kNone;
  if (content.size_bytes > space_.get_maximum_file_bytes()) {
    reason = fmt::format("not enough storage: size_bytes={} exceeds the {} bytes that pulls may use",
                         content.size_bytes, space_.get_maximum_file_bytes());
  }
  registry_.revise_manifest(entry, [&](Manifest& request) { request.content = content; });
  if (reason) {
    refuse_pull(entry,
                {deadline_status == DeadlineStatus::kNone ? ReasonCode::kStorageExhausted
                                                          : ReasonCode::kDeadlineInfeasible,
                 *reason},
                deadline_status);
  } else {
    schedule_.add_entry(entry);
    update_publisher(entry);
  }
}

std::optional<TransferId> Inbox::find_predecessor(const CustodyEntry& entry) const {
  return find_previous_pull(get_position(entry));
}

std::optional<TransferId> Inbox::find_previous_pull(const StreamPosition& position) const {
  const auto next = open_pulls_.lower_bound(position);
  if (next == open_pulls_.begin()) return std::nullopt;
  const auto& [stream, index, id] = *std::prev(next);
  return stream == std::get<std::string>(position) ? std::optional(id) : std::nullopt;
}

void Inbox::update_publisher(const CustodyEntry& entry) {
  Manifest manifest = *entry.manifest;
  manifest.predecessor = find_predecessor(entry);
  if (is_recovering(manifest.stream)) manifest.content.reset();  // It then only holds its position.
  publisher_->add_manifest(manifest);
  if (entry.is_abandonment_requested) publisher_->request_abandonment(entry.id);
}

void Inbox::update_successor(const CustodyEntry& entry) {
  const auto position = open_pulls_.upper_bound(get_position(entry));
  if (position == open_pulls_.end()) return;
  const TransferId& successor_id = std::get<TransferId>(*position);
  update_publisher(*agent_.ledger.find_entry(successor_id));
  statuses_.schedule_update(successor_id);
}

// The entry stays until the archive confirms that it has the final manifest.
void Inbox::close_pull(CustodyEntry& entry, TransferState state, std::uint64_t sequence) {
  const auto successor = open_pulls_.erase(open_pulls_.find(get_position(entry)));
  if (successor != open_pulls_.end()) statuses_.schedule_update(std::get<TransferId>(*successor));
  unreserved_ids_.erase(entry.id);
  copied_ids_.erase(entry.id);
  failures_.erase(entry.id);
  space_.cancel_reservation(entry.id);
  agent_.ledger.release_payload(entry);
  registry_.revise_manifest(entry, [&](Manifest& request) {
    request.state = state;
    request.sequence = sequence;
  });
}

std::vector<CustodyEntry*> Inbox::list_pulls_in_send_order() const {
  std::vector<CustodyEntry*> entries;
  for (const auto& [stream, index, id] : open_pulls_) {
    CustodyEntry* entry = agent_.ledger.find_entry(id);
    if (!entry->is_tentative && !entry->is_abandonment_requested) entries.push_back(entry);
  }
  std::ranges::sort(entries, {}, [this](const CustodyEntry* entry) {
    return std::pair(schedule_.get_rank(*entry), entry->id);
  });

  return entries;
}

// A long queue reserves nothing beyond lookahead_bytes, which leaves the storage to pushes and urgent pulls.
std::vector<CustodyEntry*> Inbox::select_pulls(std::uint64_t lookahead_bytes) {
  const std::vector<CustodyEntry*> entries = list_pulls_in_send_order();
  const auto needs_storage_now = [this](const CustodyEntry* entry) {
    return schedule_.get_booking(entry->id).deadline_status == DeadlineStatus::kOnTrack ||
           (entry->manifest->content && space_.find_file(entry->manifest->content->sha256));
  };
  auto pending_need_count = std::ranges::count_if(entries, needs_storage_now);
  std::vector<CustodyEntry*> selected;
  std::set<std::string_view> blocked_streams;
  std::set<Sha256Digest> selected_digests;
  for (CustodyEntry* entry : entries) {
    const std::optional<Content>& content = entry->manifest->content;
    const bool is_due = lookahead_bytes > 0 || pending_need_count > 0 || space_.is_reserved(entry->id) ||
                        unreserved_ids_.contains(entry->id) || !agent_.ledger.get_held_ranges(*entry).empty();
    if (needs_storage_now(entry)) --pending_need_count;
    if (!content && entry->find_content() && !awaits_predecessor_size(*entry))
      agent_.ledger.schedule_notification(*entry);
    if (!content || !is_due) {
      // Its successors must not take storage that it may need.
      blocked_streams.insert(entry->manifest->stream);
      selected.push_back(entry);
    } else if (reserve_storage(*entry, blocked_streams) && !copy_if_held(*entry) &&
               selected_digests.insert(content->sha256).second) {
      lookahead_bytes = subtract_saturating(lookahead_bytes,
                                            content->payload_bytes - schedule_.count_crossed_bytes(*entry));
      selected.push_back(entry);
    }
  }
  if (!unreserved_ids_.empty()) space_.recount_files();
  update_unreserved_streams();
  return selected;
}

void Inbox::update_unreserved_streams() {
  const std::set<std::string> previous_streams = std::exchange(unreserved_streams_, {});
  for (const TransferId& id : unreserved_ids_)
    unreserved_streams_.insert(agent_.ledger.find_entry(id)->manifest->stream);
  if (unreserved_streams_ == previous_streams) return;
  for (const auto& [stream, index, id] : open_pulls_) statuses_.schedule_update(id);
}

bool Inbox::reserve_storage(CustodyEntry& entry, std::set<std::string_view>& blocked_streams) {
  const Content& content = *entry.manifest->content;
  const bool may_reserve = space_.is_reserved(entry.id) || !blocked_streams.contains(entry.manifest->stream);
  const std::uint64_t size_bytes = std::max(content.size_bytes, content.payload_bytes);
  if (may_reserve && (space_.reserve_file(entry, size_bytes) || reclaim_storage(entry, size_bytes))) {
    if (unreserved_ids_.erase(entry.id) > 0) statuses_.schedule_update(entry.id);
    return true;
  }
  // A reservation for the compressed size alone must not keep other pulls waiting.
  if (space_.is_reserved(entry.id)) cancel_reservation(entry);
  blocked_streams.insert(entry.manifest->stream);
  if (may_reserve && unreserved_ids_.insert(entry.id).second) statuses_.schedule_update(entry.id);
  return false;
}

void Inbox::cancel_reservation(CustodyEntry& entry) {
  space_.cancel_reservation(entry.id);
  agent_.ledger.release_payload(entry);
}

// Reserves size_bytes for `entry` at the expense of the pulls that wait for an unreserved predecessor, which
// would deadlock otherwise, and of later pulls that have not begun. Changes nothing if that is not enough.
bool Inbox::reclaim_storage(const CustodyEntry& entry, std::uint64_t size_bytes) {
  std::vector<CustodyEntry*> displaced_pulls;
  std::uint64_t reclaimable_bytes = space_.get_reserved_bytes(entry.id);
  std::string_view blocked_stream;
  for (const auto& [stream, index, id] : open_pulls_) {
    CustodyEntry& other = *agent_.ledger.find_entry(id);
    if (id == entry.id || !space_.is_reserved(id)) {
      blocked_stream = stream;
    } else if (stream == blocked_stream ||
               (schedule_.get_rank(other) > schedule_.get_rank(entry) && other.receiving.empty() &&
                agent_.ledger.get_held_ranges(other).empty())) {
      displaced_pulls.push_back(&other);
      reclaimable_bytes += space_.get_reserved_bytes(id);
    }
  }
  if (size_bytes > space_.get_unreserved_bytes(reclaimable_bytes)) return false;
  for (CustodyEntry* pull : displaced_pulls) cancel_reservation(*pull);
  return space_.reserve_file(entry, size_bytes);
}

bool Inbox::copy_if_held(const CustodyEntry& entry) {
  if (copied_ids_.contains(entry.id)) return true;
  const std::optional<Path> path = space_.find_file(entry.manifest->content->sha256);
  if (!path || agent_.ledger.has_whole_payload(entry)) return false;
  copied_ids_.insert(entry.id);
  publisher_->supply_from_file(entry.id, *path);
  return true;
}

// Fragments can overtake the reply that tells the file's size.
bool Inbox::admit_fragment(const CustodyEntry& entry, const PayloadDescriptor& descriptor) {
  return !is_waiting_for_storage(entry.id) && space_.reserve_file(entry, descriptor.size_bytes);
}

std::optional<std::string> Inbox::find_failure(const CustodyEntry& entry) const {
  if (const auto failure = failures_.find(entry.id); failure != failures_.end()) return failure->second;
  return replies_.find_missing_object_reason(entry);
}

void Inbox::handle_outcome(const PublicationOutcome& outcome) {
  if (outcome.state == TransferState::kVisible) space_.add_file(outcome.path, *outcome.manifest.content);
  statuses_.publish_outcome(outcome);
  CustodyEntry* entry = agent_.ledger.find_entry(outcome.manifest.id);
  if (entry == nullptr || entry->is_closed()) return;
  if (outcome.state == TransferState::kVisible) {
    if (recovery_.is_new(*entry)) new_visible_ids_[outcome.manifest.stream] = entry->id;
    // These lost pulls were adopted while this one was being published.
    while (const std::optional<TransferId> id = find_predecessor(*entry))
      refuse_pull(*agent_.ledger.find_entry(*id), {ReasonCode::kOutOfOrder, explain_overtaking(entry->id)});
  }
  close_pull(*entry, outcome.state, outcome.sequence);
}

void Inbox::handle_corrupt_ranges(const TransferId& id, const IntervalSet& ranges) {
  if (CustodyEntry* entry = agent_.ledger.find_entry(id)) {
    agent_.ledger.release_ranges(*entry, ranges, TraceEventType::kDiscarded);
  }
}

void Inbox::handle_failure(const TransferId& id, const std::string& reason) {
  failures_[id] = reason;
  statuses_.schedule_update(id);
}

void Inbox::handle_local_copy_mismatch(const TransferId& id) {
  const CustodyEntry* entry = agent_.ledger.find_entry(id);
  if (entry == nullptr || copied_ids_.erase(id) == 0) return;
  space_.forget_files(entry->manifest->content->sha256);
  agent_.ledger.schedule_notification(*entry);
}

}  // namespace obt
