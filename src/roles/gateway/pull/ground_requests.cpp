#include "roles/gateway/pull/ground_requests.h"

#include <ranges>

#include "roles/common/command_log.h"
#include "roles/common/transfer_factory.h"

namespace obt {

namespace {

constexpr Duration kPredecessorTimeout = 3s;

}  // namespace

bool is_outdated(const TransferStatus& pull, const Manifest& request,
                 const std::optional<Sha256Digest>& shard_sha256) {
  if (pull.direction != Direction::kPull || pull.stream != request.stream) return false;
  if (pull.reason.code == ReasonCode::kLostWithDisk) return true;
  if (!shard_sha256 || pull.name != request.name) return false;
  return pull.content ? pull.content->sha256 != shard_sha256 : pull.state == TransferState::kVisible;
}

Error make_unconfirmed_error(const GroundRequest& request, std::string_view cause) {
  TransferId pull_id = request.manifest.id;
  if (request.data_set) ++pull_id.nonce;  // Its first pull.
  return {ErrorCode::kUnavailable,
          "the archive's store has not confirmed the request ({}), but may have it; {}", cause,
          request.submission.idempotency_key.empty()
              ? "once the store works, check with: obt status " + to_string(pull_id)
              : "repeat it with the same idempotency key"};
}

Error make_batch_error() {
  return {ErrorCode::kUnavailable, "an earlier item of the batch was not accepted"};
}

void GroundRequests::add_request(GroundRequest request) {
  requests_.push_back({std::move(request), "", loop_.get_time(), operation_count_ + 1});
  expiry_timer_.arm_after(kStoreTimeout);
}

bool GroundRequests::has_single_request(const std::string& stream) const {
  return std::ranges::any_of(requests_, [&](const Request& request) {
    return !request.data_set && request.manifest.stream == stream;
  });
}

// The catalog has the keys of all applied tickets, but only the recent ones in memory. A resolution therefore
// reads the database once, and then holds until the log gets one of the keys that it has found unused.
void GroundRequests::resolve_keys(std::size_t limit, const GroundDestination& destination,
                                  const BlockingJob& recover_keys) {
  discard_stale_resolutions();
  if (is_resolving_) return;
  logged_keys_.clear();
  if (last_complete_operation_ == 0) return;  // The log's name may still change.
  std::map<TransferId, Submission> submissions;
  for (const Request& request : requests_ | std::views::take(2 * limit)) {
    if (request.awaits_resolution()) submissions[request.manifest.id] = request.submission;
  }
  if (submissions.empty()) return;
  is_resolving_ = true;
  const auto resolutions = std::make_shared<std::map<TransferId, KeyResolution>>();
  loop_.submit_work(
      WorkLane::kRequest,
      [this, resolutions, destination, recover_keys, submissions = std::move(submissions)] {
        // Any of these reads can find the database damaged, and replace it.
        for (std::optional<std::uint64_t> count; count != catalog_.get_rebuild_count();) {
          count = catalog_.get_rebuild_count();
          recover_keys();
          for (const auto& [id, submission] : submissions)
            (*resolutions)[id] = resolve_idempotency_key(catalog_, submission, destination);
        }
      },
      [this, resolutions](const std::optional<Error>& error) {
        is_resolving_ = false;
        if (error) {
          last_error_ = error;
          return reject_requests();
        }
        apply_resolutions(std::move(*resolutions));
      });
}

void GroundRequests::apply_resolutions(std::map<TransferId, KeyResolution> resolutions) {
  for (Request& request : requests_) {
    auto resolution = resolutions.extract(request.manifest.id);
    if (!resolution) continue;
    request.resolution = std::move(resolution.mapped());
    // If an uncertain append has logged the request, its id must stay until apply_ticket() has seen it.
    if (request.resolution->transfer && request.resolution->transfer->id == request.manifest.id) continue;
    request.stored_key = request.resolution->new_key;
    request.manifest.id = embed_key_hash(request.manifest.id, request.stored_key);
  }
  if (!last_error_) progress_time_ = loop_.get_time();
  schedule_proposal_();
}

void GroundRequests::discard_stale_resolutions() {
  const auto is_logged = [this](const std::string& key) { return logged_keys_.contains(key); };
  for (Request& request : requests_) {
    if (!request.resolution) continue;
    std::optional<TransferStatus>& pull = request.resolution->transfer;
    const bool had_pull = pull.has_value();
    if (had_pull) pull = catalog_.find_status(pull->id);
    if ((had_pull && (!pull || pull->state == TransferState::kRefused)) ||
        std::ranges::any_of(request.resolution->unused_keys, is_logged))
      request.resolution.reset();
  }
}

std::optional<TransferStatus> GroundRequests::find_repeated_pull(const Request& request) const {
  if (!request.resolution || !request.resolution->transfer ||
      is_outdated(*request.resolution->transfer, request.manifest, request.submission.shard_sha256))
    return std::nullopt;
  return request.resolution->transfer;
}

// Another gateway may have logged a forwarded request before it fell silent. A key shows that by itself.
bool GroundRequests::answer_logged_request(const Request& request) {
  if (!request.submission.idempotency_key.empty()) return false;
  const TransferId& id = request.manifest.id;
  if (!request.data_set) {
    if (!is_logged_(id)) return false;
    statuses_.reply_when_durable(id, request.callback);
  } else {
    if (!is_logged_(id) && !is_logged_({id.creation_ms, id.nonce + 1})) return false;
    loop_.schedule_callback(loop_.get_time(),
                            std::bind_front(request.callback, describe_manifest(request.manifest)));
  }
  return true;
}

std::vector<IssuedTicket> GroundRequests::propose_tickets(
    std::size_t limit, bool are_keys_known, const PullFinder& find_unticketed_pull,
    std::vector<std::shared_ptr<DataSetRequest>>& data_sets) {
  const bool was_appending = proposal_state_.exchange(ProposalState::kOpen) == ProposalState::kAppending;
  for (Request& request : requests_) {
    request.may_be_logged |= std::exchange(request.is_proposed, false) && was_appending;
    request.wait_reason.clear();
  }
  std::vector<IssuedTicket> tickets;
  std::set<std::string> keys;
  std::set<TransferId> ids;
  std::map<std::string, bool> open_streams;  // false: its remaining requests wait for a later proposal.
  for (auto request = requests_.begin(); request != requests_.end() && tickets.size() < limit;) {
    if (answer_logged_request(*request)) {
      request = requests_.erase(request);
      continue;
    }
    const std::string& stream = request->manifest.stream;
    const std::optional<TransferStatus> pull = find_repeated_pull(*request);
    const bool lacks_content = pull && request->submission.shard_sha256 && !pull->content &&
                               !is_final(pull->state) && pull->name == request->manifest.name &&
                               pull->reason.code != ReasonCode::kAbandonmentRequested;
    if (pull && last_complete_operation_ >= request->first_operation && !lacks_content) {
      statuses_.reply_when_durable(pull->id, request->callback);
      request = requests_.erase(request);
      continue;
    }
    const auto [is_open, is_first] = open_streams.try_emplace(stream, true);
    if (const auto predecessor = is_first && !pull && !request->awaits_resolution()
                                     ? find_unticketed_pull(stream)
                                     : std::nullopt) {
      request->wait_reason = fmt::format(
          "it must follow pull {0} of stream \"{1}\", which has no position yet (see: obt status {0}); "
          "repeat it "
          "after the node's next contact, or abandon that pull",
          to_string(*predecessor), stream);
    } else if (lacks_content && last_complete_operation_ >= request->first_operation) {
      request->wait_reason = fmt::format(
          "the content of pull {}, which has the same idempotency key, is not "
          "recorded yet; repeat the request",
          to_string(pull->id));
    }
    if (!request->wait_reason.empty()) wait_timer_.arm_at(request->submission_time + kPredecessorTimeout);
    const bool repeats_proposed_request =
        !ids.insert(request->manifest.id).second ||
        (request->resolution &&
         std::ranges::any_of(request->resolution->unused_keys,
                             [&](const std::string& key) { return keys.contains(key); }));
    is_open->second = is_open->second && !pull && request->wait_reason.empty() &&
                      !request->awaits_resolution() && !repeats_proposed_request;
    // The keys of a data set are resolved against the log alone, so it shares no record with other requests.
    is_open->second &= data_sets.empty() && (!request->data_set || tickets.empty());
    is_open->second &= are_keys_known || request->submission.idempotency_key.empty();
    request->is_proposed = is_open->second;
    if (request->is_proposed && request->data_set) {
      data_sets.push_back(request->data_set);
    } else if (request->is_proposed) {
      keys.insert(request->stored_key);
      tickets.push_back({.request = request->manifest, .idempotency_key = request->stored_key});
    }
    ++request;
  }
  return tickets;
}

// The stream's later requests expire too, so that none is accepted without its predecessors.
void GroundRequests::expire_waiting_requests() {
  std::map<std::string, std::string> reasons;  // By stream.
  for (Request& request : std::exchange(requests_, {})) {
    const std::string& stream = request.manifest.stream;
    if (const MonotonicTime expiry = request.submission_time + kPredecessorTimeout;
        !request.wait_reason.empty()) {
      if (expiry <= loop_.get_time()) {
        reasons.emplace(stream, request.wait_reason);
      } else {
        wait_timer_.arm_at(expiry);
      }
    }
    if (!reasons.contains(stream)) {
      requests_.push_back(std::move(request));
    } else if (request.may_be_logged) {
      reject_request(request, /*may_be_logged=*/true);
    } else {
      request.error_callback(
          {ErrorCode::kUnavailable, "the request is not accepted: {}", reasons.at(stream)});
    }
  }
}

void GroundRequests::begin_append() const {
  if (proposal_state_.exchange(ProposalState::kAppending) == ProposalState::kWithdrawn)
    throw Error(ErrorCode::kUnavailable, "the store took more than {} s to reply", to_seconds(kStoreTimeout));
}

bool GroundRequests::apply_ticket(const IssuedTicket& ticket) {
  if (!requests_.empty()) logged_keys_.insert(ticket.idempotency_key);
  const TransferId& id = ticket.request.id;
  const auto request =
      std::ranges::find(requests_, id, [](const Request& other) { return other.manifest.id; });
  if (request == requests_.end()) return false;
  statuses_.reply_when_durable(id, request->callback);
  requests_.erase(request);
  return true;
}

bool GroundRequests::apply_data_set(const DataSet& data_set) {
  const auto request = std::ranges::find(requests_, data_set.request.id,
                                         [](const Request& other) { return other.manifest.id; });
  if (request == requests_.end()) return false;
  request->data_set->data_set = data_set;
  loop_.schedule_callback(loop_.get_time(),
                          std::bind_front(request->callback, describe_manifest(data_set.request)));
  requests_.erase(request);
  return true;
}

void GroundRequests::record_store_result(const std::optional<Error>& error) {
  last_error_ = error;
  if (!error) progress_time_ = loop_.get_time();
}

// The later requests expire with the first, so that none is accepted without its predecessors.
void GroundRequests::expire_requests() {
  if (requests_.empty()) return;
  const MonotonicTime expiry = std::max(requests_.front().submission_time, progress_time_) + kStoreTimeout;
  if (expiry > loop_.get_time()) return expiry_timer_.arm_at(expiry);
  reject_requests();
}

void GroundRequests::reject_requests() {
  ProposalState state = ProposalState::kOpen;
  if (std::ranges::any_of(requests_, &Request::is_proposed))
    proposal_state_.compare_exchange_strong(state, ProposalState::kWithdrawn);
  for (const Request& request : std::exchange(requests_, {}))
    reject_request(request,
                   request.may_be_logged || (request.is_proposed && state == ProposalState::kAppending));
}

// A request with an idempotency key is never refused here: any gateway may have logged an earlier attempt.
void GroundRequests::reject_request(const Request& request, bool may_be_logged) {
  const std::string cause =
      last_error_ ? last_error_->what() : fmt::format("no reply within {} s", to_seconds(kStoreTimeout));
  if (!request.submission.idempotency_key.empty() || may_be_logged)
    return request.error_callback(make_unconfirmed_error(request, cause));
  if (request.submission.has_batch_failed && std::exchange(*request.submission.has_batch_failed, true))
    return request.error_callback(make_batch_error());
  TransferStatus status = describe_manifest(request.manifest);
  status.state = TransferState::kRefused;
  status.reason = {ReasonCode::kStoreUnavailable, "the archive's store cannot record the request: " + cause};
  request.callback(status);
}

}  // namespace obt
