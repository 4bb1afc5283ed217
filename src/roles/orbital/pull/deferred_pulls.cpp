#include "roles/orbital/pull/deferred_pulls.h"

#include "base/core/rounding.h"
#include "custody/ledger/bundle_receiver.h"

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

// The pulls of a prefix have ascending ids, which end with last_id.
TransferId derive_shard_pull_id(TransferId last_id, std::uint64_t later_pull_count) {
  last_id.nonce -= later_pull_count;
  return last_id;
}

}  // namespace

DeferredPulls::DeferredPulls(NodeContext& context, Ledger& ledger, Catalog& catalog,
                             StatusPublisher& statuses, TransferRegistry& registry, Inbox& inbox,
                             ShardLister& lister)
    : context_(context),
      ledger_(ledger),
      catalog_(catalog),
      statuses_(statuses),
      registry_(registry),
      inbox_(inbox),
      lister_(lister) {
  restore_requests();
}

void DeferredPulls::restore_requests() {
  std::map<TransferId, std::map<std::uint64_t, Bytes>> records;
  context_.store.visit_records(RecordTable::kDeferredPull, [&](ByteView encoded_key, ByteView value) {
    const auto key = decode_value<DeferredRecordKey>(encoded_key);
    records[key.id][key.record_index].assign(value.begin(), value.end());
  });
  for (auto& [id, values] : records) {
    const auto first_value = values.extract(0);
    if (!first_value) continue;
    Request request{decode_stored_value<StoredRequest>(first_value.mapped())};
    for (const auto& [record_index, value] : values)
      std::ranges::move(decode_stored_value<DeferredNames>(value).names, std::back_inserter(request.names));
    streams_[request.manifest.stream].push_back(std::move(request));
  }
  for (auto& [stream, requests] : streams_) {
    requests.sort([](const Request& left, const Request& right) {
      return left.submission_index < right.submission_index;
    });
    for (const Request& request : requests) publish_status(request);
    advance_timer_.arm_after(0s);
  }
}

bool DeferredPulls::must_defer(const Submission& submission) const {
  return submission.name.ends_with('/') || streams_.contains(submission.stream);
}

void DeferredPulls::submit_request(const Submission& submission, const StatusCallback& callback) {
  Request request{
      {.idempotency_key = submission.idempotency_key, .is_prefix = submission.name.ends_with('/')}};
  request.manifest = request.is_prefix
                         ? registry_.create_prefix_manifest(submission, kMaximumPrefixShardCount)
                         : registry_.create_manifest(Direction::kPull, submission);
  if (statuses_.reply_if_repeated(submission, callback)) return;
  const TransferId id = request.manifest.id;
  if (streams_.contains(submission.stream)) {
    const std::list<Request>& requests = streams_.at(submission.stream);
    if (requests.size() >= kMaximumDeferredRequestCount) {
      throw Error(ErrorCode::kUnavailable, "stream {} has reached the limit of {} requests behind {}",
                  submission.stream, kMaximumDeferredRequestCount, requests.front().manifest.name);
    }
    if (submission.deadline && submission.if_infeasible == InfeasiblePolicy::kRefuse) {
      const Reason obstacle{.text = "waiting for " + requests.back().manifest.name};
      registry_.record_refusal(
          request.manifest,
          {ReasonCode::kDeadlineInfeasible, explain_blocked_deadline(request.manifest, obstacle)},
          DeadlineStatus::kInfeasible);
      return statuses_.reply_when_durable(id, callback);
    }
    request.submission_index = requests.back().submission_index + 1;
  }
  if (request.is_prefix) request.listing = lister_.begin_listing(submission.name);
  save_request(streams_[submission.stream].emplace_back(std::move(request)));
  advance_timer_.arm_after(kReleaseInterval);
  statuses_.reply_when_durable(id, callback);
}

const DeferredPulls::Request* DeferredPulls::find_request(const TransferId& id) const {
  for (const auto& [stream, requests] : streams_) {
    const auto request =
        std::ranges::find(requests, id, [](const Request& other) { return other.manifest.id; });
    if (request != requests.end()) return &*request;
  }
  return nullptr;
}

void DeferredPulls::advance_requests() {
  std::vector<Request*> first_requests;
  first_requests.reserve(streams_.size());
  for (auto& [stream, requests] : streams_) first_requests.push_back(&requests.front());
  for (Request* request : first_requests) {
    if (const std::optional<Reason> refusal = adopt_listing(*request)) {
      registry_.record_refusal(request->manifest, *refusal, DeadlineStatus::kNone);
    } else if (!release_pulls(*request)) {
      publish_status(*request);
      continue;
    }
    remove_request(*request);
    advance_timer_.arm_after(kReleaseInterval);
  }
  if (!streams_.empty()) advance_timer_.arm_after(kDeferredCheckInterval);
}

std::optional<Reason> DeferredPulls::adopt_listing(Request& request) {
  const std::string prefix = request.manifest.name.substr(0, request.manifest.prefix_bytes);
  if (request.names.size() != request.shard_count)
    return Reason{ReasonCode::kDataLost,
                  "this node's disk has lost the list of shards; pull the prefix again"};
  if (!request.is_prefix || request.shard_count > 0) return std::nullopt;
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

// The pulls and the new next_index share a commit.
bool DeferredPulls::release_pulls(Request& request) {
  if (ledger_.get_entries().size() + kReleasesPerCallback > kMaximumEntryCount) return false;
  if (!request.is_prefix) {
    inbox_.add_request(request.manifest, request.idempotency_key);
    return true;
  }
  if (request.shard_count == 0) return false;
  if (request.skips_to_last_shard) request.next_index = request.shard_count - 1;
  const std::uint64_t count =
      std::min({kReleasesPerCallback, request.shard_count - request.next_index,
                subtract_saturating(request.open_pull_limit,
                                    inbox_.get_queue().count_pulls(request.manifest.stream))});
  if (count == 0) return false;
  for (const std::uint64_t end = request.next_index + count; request.next_index < end; ++request.next_index) {
    const std::uint64_t later_pull_count = request.shard_count - 1 - request.next_index;
    Manifest pull = request.manifest;
    pull.id = derive_shard_pull_id(pull.id, later_pull_count);
    pull.name.replace(pull.prefix_bytes, std::string::npos, request.names[request.next_index]);
    inbox_.add_request(pull, later_pull_count == 0 ? request.idempotency_key : "");
    statuses_.reply_when_durable(pull.id, [](const TransferStatus&) {});  // Lists it at once.
  }
  if (request.next_index == request.shard_count) return true;
  save_request(request);
  advance_timer_.arm_after(kReleaseInterval);
  return false;
}

void DeferredPulls::abandon_request(const Abandonment& abandonment) {
  Request& request = get_request(abandonment.id);
  const std::uint64_t shard_count = request.shard_count;
  const std::uint64_t released_count = request.next_index;
  close_request(request, abandonment.token_name);
  for (std::uint64_t index = released_count; index-- > 0;) {
    if (CustodyEntry* pull =
            ledger_.find_entry(derive_shard_pull_id(abandonment.id, shard_count - 1 - index)))
      inbox_.abandon_open_pull(*pull, abandonment.token_name);
  }
}

void DeferredPulls::abandon_predecessors(const Abandonment& abandonment) {
  Request& request = get_request(abandonment.id);
  std::list<Request>& requests = streams_.at(request.manifest.stream);
  while (&requests.front() != &request) close_request(requests.front(), abandonment.token_name);
  request.skips_to_last_shard = true;
  save_request(request);
  std::vector<CustodyEntry*> pulls;
  for (CustodyEntry* pull = inbox_.get_queue().find_last_pull(request.manifest.stream); pull != nullptr;
       pull = inbox_.get_queue().find_predecessor(*pull))
    pulls.push_back(pull);
  for (CustodyEntry* pull : pulls) inbox_.abandon_open_pull(*pull, abandonment.token_name);
}

void DeferredPulls::set_priority(const TransferId& id, std::int32_t priority) {
  Request& request = get_request(id);
  request.manifest.priority = priority;
  save_request(request);
}

void DeferredPulls::close_request(Request& request, const std::string& token_name) {
  request.manifest.outcome.abandoned_by = token_name;
  statuses_.finalize_status(describe_manifest(request.manifest), TransferState::kAbandoned, /*sequence=*/0,
                            context_.get_wall_time());
  remove_request(request);
}

void DeferredPulls::publish_status(const Request& request) {
  TransferStatus status = describe_manifest(request.manifest);
  status.idempotency_key = request.idempotency_key;
  status.reason = {ReasonCode::kWaitingForPredecessor, "waiting for an earlier prefix of its stream"};
  if (request.shard_count > 0) {
    status.reason.text = fmt::format("{} of its {} shards wait for their turn",
                                     request.shard_count - request.next_index, request.shard_count);
  } else if (request.listing && !request.listing->is_complete) {
    status.reason = request.listing->wait_reason;
  }
  update_lateness(status, context_.get_wall_time());
  catalog_.set_status(std::move(status));
}

void DeferredPulls::save_request(const Request& request) {
  context_.store.put_record(RecordTable::kDeferredPull, encode_value(DeferredRecordKey{request.manifest.id}),
                            encode_stored_value<StoredRequest>(request));
  publish_status(request);
  ledger_.commit_changes([] {});
}

void DeferredPulls::remove_request(const Request& request) {
  const TransferId id = request.manifest.id;
  for (std::uint64_t index = 0; index <= divide_rounding_up(request.shard_count, kNamesPerRecord); ++index)
    context_.store.erase_record(RecordTable::kDeferredPull, encode_value(DeferredRecordKey{id, index}));
  ledger_.commit_changes([] {});
  const auto stream = streams_.find(request.manifest.stream);
  stream->second.remove_if([&](const Request& other) { return other.manifest.id == id; });
  if (stream->second.empty()) streams_.erase(stream);
}

}  // namespace obt
