#include "roles/orbital/pull/deferred_pulls.h"

#include <ranges>

#include "base/core/rounding.h"
#include "custody/ledger/bundle_receiver.h"
#include "roles/common/pull/deferred_request.h"

namespace obt {
namespace {

constexpr std::uint64_t kMaximumPrefixShardCount = 1'000'000;
constexpr std::size_t kMaximumDeferredRequestCount = 1024;  // In one stream.
constexpr std::size_t kNamesPerRecord = 64;
// A pull costs memory on its gateway. This many bytes of open pulls let stations prefetch a whole pass.
constexpr std::uint64_t kOpenPullBytes = 4 * kGibibyte;
constexpr std::uint64_t kMinimumOpenPullCount = 16;
constexpr std::uint64_t kMaximumOpenPullCount = 1024;
constexpr std::uint64_t kReleasesPerCallback = 64;
constexpr Duration kReleaseInterval = 5ms;
constexpr Duration kDeferredCheckInterval = 100ms;

// Record 0 is the request, and the later ones are its names.
struct DeferredRecordKey {
  TransferId id;
  std::uint64_t record_index = 0;

  OBT_FIELDS(id, record_index)
};

struct DeferredNames {
  std::vector<std::string> names;

  OBT_FIELDS(names)
};

}  // namespace

// The ids ascend to the request's. If the request is from release 0.5.0, the last shard has the lowest.
TransferId DeferredPulls::Request::get_shard_id(std::uint64_t index) const {
  const std::uint64_t distance = shard_count - (has_own_id ? index : (index + 1) % shard_count);
  return {manifest.id.creation_ms, manifest.id.nonce - distance};
}

std::optional<std::uint64_t> DeferredPulls::Request::find_shard_index(const TransferId& id) const {
  const std::uint64_t distance = manifest.id.nonce - id.nonce;
  if (id.creation_ms != manifest.id.creation_ms || distance == 0 || distance > shard_count)
    return std::nullopt;
  const std::uint64_t index = (2 * shard_count - distance - (has_own_id ? 0 : 1)) % shard_count;
  return index < next_index ? std::optional(index) : std::nullopt;
}

void DeferredPulls::Request::count_outcome(const TransferStatus& shard) {
  if (shard.state == TransferState::kAbandoned) ++abandoned_count;
  if (shard.state == TransferState::kRefused && refused_count++ == 0)
    first_refusal = {shard.reason.code, fmt::format("{}: {}", shard.name, shard.reason.text)};
}

DeferredPulls::DeferredPulls(NodeContext& context, Ledger& ledger, Catalog& catalog,
                             StatusPublisher& statuses, TransferSchedule& schedule,
                             TransferRegistry& registry, Inbox& inbox, ShardLister& lister)
    : context_(context),
      ledger_(ledger),
      catalog_(catalog),
      statuses_(statuses),
      schedule_(schedule),
      registry_(registry),
      inbox_(inbox),
      lister_(lister) {
  inbox_.get_queue().pull_observers.add_observer(std::bind_front(&DeferredPulls::handle_pull_change, this));
  schedule_.booking_observers.add_observer([this](const CustodyEntry& entry) {
    if (contains(entry.id))
      context_.loop.schedule_callback(context_.get_time(), [this, id = entry.id] { handle_booking(id); });
  });
  restore_requests();
}

void DeferredPulls::restore_requests() {
  std::map<TransferId, std::map<std::uint64_t, Bytes>> records;
  context_.store.visit_records(RecordTable::kDeferredPull, [&](ByteView encoded_key, ByteView value) {
    const auto key = decode_value<DeferredRecordKey>(encoded_key);
    records[key.id][key.record_index].assign(value.begin(), value.end());
  });
  std::vector<Request*> requests;
  for (auto& [id, values] : records) {
    const auto first_value = values.extract(0);
    if (!first_value) continue;
    Request& request = requests_[id] = {decode_stored_value<StoredRequest>(first_value.mapped())};
    for (const auto& [record_index, value] : values)
      std::ranges::move(decode_stored_value<DeferredNames>(value).names, std::back_inserter(request.names));
    requests.push_back(&request);
  }
  std::ranges::sort(requests, {}, &Request::submission_index);
  for (Request* request : requests) {
    const CustodyEntry* entry = ledger_.find_entry(request->manifest.id);
    // A damaged sector has taken the record's removal.
    if (catalog_.has_final_status(request->manifest.id) ||
        (entry != nullptr && !is_deferred_request(*entry->manifest))) {
      remove_request(request->manifest.id);
      continue;
    }
    restore_shards(*request, /*are_outcomes_counted=*/entry != nullptr);
    if (entry == nullptr) {  // Release 0.5.0 had only the record.
      request->has_own_id |= request->next_index == 0;
      register_request(*request);
    } else if (!is_released_prefix(*entry->manifest)) {
      streams_[request->manifest.stream].push_back(request);
    }
  }
  for (CustodyEntry* entry : ledger_.list_entries(context_.self)) {
    if (is_deferred_request(*entry->manifest) && !entry->is_closed() && !contains(entry->id))
      refuse_request(*entry, {ReasonCode::kDataLost, "this node's disk has lost the request; pull it again"});
  }
  if (!requests_.empty()) advance_timer_.arm_after(0s);
}

void DeferredPulls::restore_shards(Request& request, bool are_outcomes_counted) {
  if (!are_outcomes_counted) request.abandoned_count = request.refused_count = 0;
  for (std::uint64_t index = 0; index < request.next_index; ++index) {
    const TransferId id = request.get_shard_id(index);
    if (const CustodyEntry* pull = ledger_.find_entry(id); pull != nullptr && !pull->is_closed()) {
      request.open_indices.insert(index);
    } else if (const auto status = are_outcomes_counted ? std::nullopt : catalog_.read_status(id)) {
      request.count_outcome(*status);
    }
  }
}

bool DeferredPulls::must_defer(const Submission& submission) const {
  return submission.name.ends_with('/') || streams_.contains(submission.stream);
}

void DeferredPulls::submit_request(const Submission& submission, const StatusCallback& callback) {
  Request request{{.idempotency_key = submission.idempotency_key,
                   .is_prefix = submission.name.ends_with('/'),
                   .has_own_id = true}};
  request.manifest = request.is_prefix
                         ? registry_.create_prefix_manifest(submission, kMaximumPrefixShardCount)
                         : registry_.create_manifest(Direction::kPull, submission);
  if (statuses_.reply_if_repeated(submission, callback)) return;
  const TransferId id = request.manifest.id;
  if (streams_.contains(submission.stream)) {
    const std::list<Request*>& requests = streams_.at(submission.stream);
    if (requests.size() >= kMaximumDeferredRequestCount) {
      throw Error(ErrorCode::kUnavailable, "stream {} has reached the limit of {} requests behind {}",
                  submission.stream, kMaximumDeferredRequestCount, requests.front()->manifest.name);
    }
    request.submission_index = requests.back()->submission_index + 1;
  }
  if (const std::optional<Reason> reason =
          inbox_.find_deadline_refusal(request.manifest, /*payload_bytes=*/1)) {
    registry_.record_refusal(request.manifest, *reason, DeadlineStatus::kInfeasible);
  } else {
    if (request.is_prefix) request.listing = lister_.begin_listing(submission.name);
    register_request(requests_[id] = std::move(request));
    advance_timer_.arm_after(kReleaseInterval);
  }
  statuses_.reply_when_durable(id, callback);
}

void DeferredPulls::register_request(Request& request) {
  streams_[request.manifest.stream].push_back(&request);
  save_request(request);
  Manifest manifest = request.manifest;
  manifest.ticket = create_deferred_ticket(manifest.id, request.submission_index + 1, context_.boot_id);
  registry_.register_transfer(std::move(manifest), request.idempotency_key);
}

std::vector<CustodyEntry*> DeferredPulls::list_open_shards(const Request& request) const {
  std::vector<CustodyEntry*> pulls;
  pulls.reserve(request.open_indices.size());
  for (const std::uint64_t index : request.open_indices)
    pulls.push_back(ledger_.find_entry(request.get_shard_id(index)));
  return pulls;
}

// The counts share a commit with the shard's outcome.
void DeferredPulls::handle_pull_change(const CustodyEntry& pull) {
  const auto next = requests_.upper_bound(pull.id);
  if (next == requests_.end()) return;
  Request& request = next->second;
  const std::optional<std::uint64_t> index = request.find_shard_index(pull.id);
  if (!index || !catalog_.has_final_status(pull.id) || request.open_indices.erase(*index) == 0) return;
  if (const TransferStatus status = *catalog_.find_status(pull.id); status.state != TransferState::kVisible) {
    request.count_outcome(status);
    save_request(request);
  }
  if (request.open_indices.empty()) advance_timer_.arm_after(0s);
}

// As in Inbox. The shards that are pulls already have their own admission.
void DeferredPulls::handle_booking(const TransferId& id) {
  if (!contains(id) || requests_.at(id).next_index > 0 ||
      schedule_.get_booking(id).deadline_status == DeadlineStatus::kNone)
    return;
  CustodyEntry& entry = *ledger_.find_entry(id);
  if (const std::optional<Reason> reason = inbox_.find_deadline_refusal(*entry.manifest, /*payload_bytes=*/1))
    refuse_request(entry, *reason);
}

void DeferredPulls::advance_requests() {
  std::vector<Request*> first_requests;
  first_requests.reserve(streams_.size());
  for (const auto& [stream, requests] : streams_) first_requests.push_back(requests.front());
  for (Request* request : first_requests) advance_first_request(*request);
  for (auto next = requests_.begin(); next != requests_.end();) finish_if_complete((next++)->second);
  for (auto& [id, request] : requests_) {
    if (!request.is_prefix) continue;
    TransferStatus status{.id = id};
    describe_request(status);
    if (std::exchange(request.described_status, status) != status) statuses_.schedule_update(id);
  }
  if (!requests_.empty()) advance_timer_.arm_after(kDeferredCheckInterval);
}

void DeferredPulls::advance_first_request(Request& request) {
  CustodyEntry& entry = get_entry(request);
  if (!request.is_prefix) {
    remove_request(entry.id);
    inbox_.adopt_deferred_request(entry);
  } else if (const std::optional<Reason> refusal = adopt_listing(request)) {
    refuse_request(entry, *refusal);
  } else {
    release_shards(request);
  }
}

std::optional<Reason> DeferredPulls::adopt_listing(Request& request) {
  const std::string prefix = request.manifest.name.substr(0, request.manifest.prefix_bytes);
  if (request.names.size() != request.shard_count)
    return Reason{ReasonCode::kDataLost,
                  "this node's disk has lost the list of shards; pull the prefix again"};
  if (request.shard_count > 0) return std::nullopt;
  if (!request.listing) request.listing = lister_.begin_listing(prefix);
  if (!request.listing->is_complete) return std::nullopt;
  const auto listing = std::exchange(request.listing, nullptr);
  const std::vector<ShardSummary>& shards = listing->shards;
  if (shards.empty()) return Reason{ReasonCode::kObjectMissing, "the archive has no shard below " + prefix};
  if (shards.size() > kMaximumPrefixShardCount) {
    return Reason{ReasonCode::kRefusedByNode, fmt::format("{} has {} shards, but the limit is {}", prefix,
                                                          shards.size(), kMaximumPrefixShardCount)};
  }
  std::uint64_t size_bytes = 0;
  for (const ShardSummary& shard : shards) {
    if (auto refusal = find_prefetch_refusal(prefix + shard.name, shard.size_bytes,
                                             request.manifest.pull.prefetch_bytes))
      return refusal;
    size_bytes += shard.size_bytes;
  }
  for (const ShardSummary& shard : shards) request.names.push_back(shard.name);
  request.shard_count = shards.size();
  // To admit a deadline, the schedule needs all pulls that have it.
  request.open_pull_limit = request.manifest.deadline
                                ? UINT64_MAX
                                : std::clamp(kOpenPullBytes / (size_bytes / shards.size() + 1),
                                             kMinimumOpenPullCount, kMaximumOpenPullCount);
  for (std::size_t index = 0; index < shards.size(); index += kNamesPerRecord) {
    const auto names =
        std::span(request.names).subspan(index, std::min(kNamesPerRecord, shards.size() - index));
    context_.store.put_record(
        RecordTable::kDeferredPull,
        encode_value(DeferredRecordKey{request.manifest.id, 1 + index / kNamesPerRecord}),
        encode_stored_value(DeferredNames{{names.begin(), names.end()}}));
  }
  save_request(request);
  return std::nullopt;
}

// To admit the deadline of a later request, the schedule needs the sizes of all shards before it. A ground
// request needs their tickets.
std::uint64_t DeferredPulls::get_open_pull_limit(const Request& request) const {
  const bool is_due = std::ranges::any_of(streams_.at(request.manifest.stream), [](const Request* other) {
    return other->manifest.deadline || other->is_awaited;
  });
  return std::max<std::uint64_t>(request.open_pull_limit, is_due ? kMaximumEntryCount / 2 : 0);
}

// The pulls and the new next_index share a commit.
void DeferredPulls::release_shards(Request& request) {
  if (request.shard_count == 0) return;
  if (request.next_index == request.shard_count) {
    // Until the last shard has its ticket, only this request keeps a ground request from overtaking it.
    if (request.open_indices.empty() ||
        has_had_turn(*ledger_.find_entry(request.get_shard_id(*request.open_indices.rbegin()))->manifest))
      end_releases(request);
    return;
  }
  if (ledger_.get_entries().size() + kReleasesPerCallback > kMaximumEntryCount) return;
  const std::uint64_t count =
      std::min({kReleasesPerCallback, request.shard_count - request.next_index,
                subtract_saturating(get_open_pull_limit(request),
                                    inbox_.get_queue().count_pulls(request.manifest.stream))});
  if (count == 0) return;
  const auto list_status = [this](const TransferId& id) {
    statuses_.reply_when_durable(id, [](const TransferStatus&) {});
  };
  for (const std::uint64_t end = request.next_index + count; request.next_index < end;) {
    const std::uint64_t index = request.next_index++;
    Manifest pull = request.manifest;
    pull.id = request.get_shard_id(index);
    pull.name.replace(pull.prefix_bytes, std::string::npos, request.names[index]);
    pull.priority = get_entry(request).manifest->priority;
    // A restored disk may have got the pull as an offer, and finished it.
    if (const CustodyEntry* known = ledger_.find_entry(pull.id);
        catalog_.has_final_status(pull.id) || (known != nullptr && known->is_closed())) {
      if (const auto status = catalog_.find_status(pull.id)) request.count_outcome(*status);
      continue;
    }
    request.open_indices.insert(index);
    inbox_.add_request(pull, /*idempotency_key=*/"");
    list_status(pull.id);
  }
  save_request(request);
  list_status(request.manifest.id);
  advance_timer_.arm_after(kReleaseInterval);
}

void DeferredPulls::dequeue_request(const Request& request) {
  const auto stream = streams_.find(request.manifest.stream);
  if (stream == streams_.end() || std::erase(stream->second, &request) == 0) return;
  if (stream->second.empty()) streams_.erase(stream);
  advance_timer_.arm_after(kReleaseInterval);
}

// The stream's later requests, also those from the ground, no longer wait for this one.
void DeferredPulls::end_releases(Request& request) {
  dequeue_request(request);
  CustodyEntry& entry = get_entry(request);
  registry_.revise_manifest(entry, [](Manifest& manifest) { manifest.ticket->previous_number = 0; });
  schedule_.add_entry(entry);
}

void DeferredPulls::finish_if_complete(Request& request) {
  CustodyEntry& entry = get_entry(request);
  if (!is_released_prefix(*entry.manifest) || !request.open_indices.empty()) return;
  const bool is_abandoned =
      request.abandoned_count > 0 || request.shard_count == 0 || request.next_index < request.shard_count;
  if (!is_abandoned && request.refused_count > 0) {
    return refuse_request(entry,
                          {request.first_refusal.code,
                           fmt::format("{} of its {} shards were refused, first {}", request.refused_count,
                                       request.shard_count, request.first_refusal.text)});
  }
  statuses_.finalize_status(describe_manifest(*entry.manifest),
                            is_abandoned ? TransferState::kAbandoned : TransferState::kVisible,
                            /*sequence=*/0, context_.get_wall_time());
  close_request(entry);
}

void DeferredPulls::refuse_request(CustodyEntry& entry, const Reason& reason) {
  TransferStatus status = describe_manifest(*entry.manifest);
  status.state = TransferState::kRefused;
  status.reason = reason;
  if (reason.code == ReasonCode::kDeadlineInfeasible) status.deadline_status = DeadlineStatus::kInfeasible;
  if (const auto request = requests_.find(entry.id); request != requests_.end()) {
    const Request& prefix = request->second;
    status.has_visible_shards = is_released_prefix(*entry.manifest) && prefix.open_indices.empty() &&
                                prefix.next_index > prefix.refused_count;
  }
  statuses_.publish_refusal(std::move(status));
  close_request(entry);
}

void DeferredPulls::close_request(CustodyEntry& entry) {
  if (contains(entry.id)) remove_request(entry.id);
  inbox_.record_outcome(entry, catalog_.find_status(entry.id)->state, /*sequence=*/0);
}

// It stays open until its shards are final, because their publication may win.
void DeferredPulls::abandon_request(const Abandonment& abandonment) {
  Request& request = requests_.at(abandonment.id);
  CustodyEntry& entry = get_entry(request);
  registry_.record_abandoning_token(entry, abandonment.token_name);
  if (!is_released_prefix(*entry.manifest)) end_releases(request);
  const std::vector<CustodyEntry*> pulls = list_open_shards(request);
  for (CustodyEntry* pull : std::views::reverse(pulls))
    inbox_.abandon_open_pull(*pull, abandonment.token_name);
  finish_if_complete(request);
}

void DeferredPulls::abandon_predecessors(const Abandonment& abandonment) {
  const Request& request = requests_.at(abandonment.id);
  const std::string& stream = request.manifest.stream;
  if (!request.open_indices.empty())
    return inbox_.abandon_predecessors(*list_open_shards(request).front(), abandonment.token_name);
  if (is_released_prefix(*get_entry(request).manifest)) return;
  while (streams_.at(stream).front() != &request)
    abandon_request({streams_.at(stream).front()->manifest.id, abandonment.token_name});
  std::vector<CustodyEntry*> pulls;
  for (CustodyEntry* pull = inbox_.get_queue().find_last_pull(stream); pull != nullptr;
       pull = inbox_.get_queue().find_predecessor(*pull))
    pulls.push_back(pull);
  for (CustodyEntry* pull : pulls) inbox_.abandon_open_pull(*pull, abandonment.token_name);
}

// A lower priority needs a whole schedule, so all pulls have it before the first is booked again.
void DeferredPulls::apply_priority(const TransferId& id) {
  const std::int32_t priority = ledger_.find_entry(id)->manifest->priority;
  const std::vector<CustodyEntry*> pulls = list_open_shards(requests_.at(id));
  for (CustodyEntry* pull : pulls)
    registry_.revise_manifest(*pull, [&](Manifest& manifest) { manifest.priority = priority; });
  for (const CustodyEntry* pull : pulls) schedule_.add_entry(*pull);
}

void DeferredPulls::expedite_stream(const TransferId& id) {
  if (const auto stream = contains(id) ? streams_.find(requests_.at(id).manifest.stream) : streams_.end();
      stream != streams_.end())
    stream->second.back()->is_awaited = true;
}

void DeferredPulls::adopt_outcome(const FinalNotice& notice) {
  if (notice.state == TransferState::kAbandoned) return abandon_request({notice.id, notice.abandoned_by});
  refuse_request(*ledger_.find_entry(notice.id), explain_lost_outcome(notice.state));
}

// A prefix has the obstacle of its first open shard, and the ETA of its last.
void DeferredPulls::describe_request(TransferStatus& status) const {
  const Request& request = requests_.at(status.id);
  const bool is_released =
      request.next_index == request.shard_count || is_released_prefix(*get_entry(request).manifest);
  if (request.listing) {
    status.reason = request.listing->wait_reason;
  } else if (request.shard_count == 0) {
    status.reason = {ReasonCode::kWaitingForPredecessor, "waiting for an earlier prefix of its stream"};
  } else if (!is_released) {
    status.reason = {ReasonCode::kWaitingForPredecessor,
                     fmt::format("{} of its {} shards wait for their turn",
                                 request.shard_count - request.next_index, request.shard_count)};
  } else {
    status.reason = {ReasonCode::kRecordingOutcome, "all of its shards are final"};
  }
  if (request.open_indices.empty()) return;
  const auto describe_shard = [&](std::uint64_t index) {
    return statuses_.describe_entry(*ledger_.find_entry(request.get_shard_id(index)));
  };
  const TransferStatus first = describe_shard(*request.open_indices.begin());
  status.blocking_predecessor = first.id;
  if (is_released || first.state == TransferState::kFailed) {
    status.state = first.state;
    status.reason = {first.reason.code, fmt::format("{}: {}", first.name, first.reason.text)};
  }
  if (!is_released) return;
  const TransferStatus last = describe_shard(*request.open_indices.rbegin());
  status.eta = last.eta;
  status.deadline_status = last.deadline_status;
}

void DeferredPulls::save_request(const Request& request) {
  context_.store.put_record(RecordTable::kDeferredPull, encode_value(DeferredRecordKey{request.manifest.id}),
                            encode_stored_value<StoredRequest>(request));
  ledger_.commit_changes([] {});
}

void DeferredPulls::remove_request(TransferId id) {
  const Request& request = requests_.at(id);
  for (std::uint64_t index = 0; index <= divide_rounding_up(request.shard_count, kNamesPerRecord); ++index)
    context_.store.erase_record(RecordTable::kDeferredPull, encode_value(DeferredRecordKey{id, index}));
  ledger_.commit_changes([] {});
  dequeue_request(request);
  requests_.erase(id);
}

}  // namespace obt
