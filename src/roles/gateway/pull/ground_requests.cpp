#include "roles/gateway/pull/ground_requests.h"

#include "roles/common/command_log.h"
#include "roles/common/transfer_factory.h"

namespace obt {

namespace {

constexpr Duration kPredecessorTimeout = 3s;

// Whether `request`, which has the pull's key, needs a new pull. Unknown content is not unchanged.
bool is_outdated(const TransferStatus& pull, const Manifest& request,
                 const std::optional<Sha256Digest>& shard_sha256) {
  if (pull.direction != Direction::kPull || pull.orbital_node != request.orbital_node ||
      pull.stream != request.stream)
    return false;
  if (pull.reason.code == ReasonCode::kLostWithDisk) return true;
  if (!shard_sha256 || pull.name != request.name) return false;
  return pull.content ? pull.content->sha256 != shard_sha256 : pull.state == TransferState::kVisible;
}

}  // namespace

void GroundRequests::add_request(Manifest manifest, const Submission& submission, StatusCallback callback,
                                 ErrorCallback error_callback) {
  Request request{{.request = std::move(manifest), .idempotency_key = submission.idempotency_key},
                  std::move(callback),
                  std::move(error_callback),
                  loop_.get_time(),
                  submission.shard_sha256,
                  operation_count_ + 1,
                  submission.has_batch_failed};
  if (const auto pull = request.shard_sha256 ? std::nullopt : find_repeated_pull(request))
    return statuses_.reply_when_durable(pull->id, request.callback);
  requests_.push_back(std::move(request));
  expiry_timer_.arm_after(kStoreTimeout);
}

// Advances the request's key to the end of its list of pulls, and beyond if the last one is outdated.
std::optional<TransferStatus> GroundRequests::find_repeated_pull(Request& request) const {
  std::string& key = request.ticket.idempotency_key;
  Manifest& manifest = request.ticket.request;
  while (auto pull = key.empty() ? std::nullopt : catalog_.find_by_idempotency_key(key)) {
    const std::string next_key = format_successor_key(pull->id);
    if (pull->id == manifest.id ||
        (!catalog_.find_by_idempotency_key(next_key) && !is_outdated(*pull, manifest, request.shard_sha256)))
      return pull;
    key = next_key;
    manifest.id = embed_key_hash(manifest.id, key);
  }
  return std::nullopt;
}

std::vector<IssuedTicket> GroundRequests::propose_tickets(std::size_t limit,
                                                          const PullFinder& find_unticketed_pull) {
  const bool was_appending = proposal_state_.exchange(ProposalState::kOpen) == ProposalState::kAppending;
  for (Request& request : requests_) {
    request.may_be_logged |= std::exchange(request.is_proposed, false) && was_appending;
    request.wait_reason.clear();
  }
  std::vector<IssuedTicket> tickets;
  std::set<std::string> keys;
  std::map<std::string, bool> open_streams;  // false: its remaining requests wait for a later proposal.
  for (auto request = requests_.begin(); request != requests_.end() && tickets.size() < limit;) {
    const std::string& stream = request->ticket.request.stream;
    const std::string& key = request->ticket.idempotency_key;
    const std::optional<TransferStatus> pull = find_repeated_pull(*request);
    const bool lacks_content = pull && !pull->content && !is_final(pull->state) &&
                               pull->name == request->ticket.request.name &&
                               pull->reason.code != ReasonCode::kAbandonmentRequested;
    if (pull && (!request->shard_sha256 ||
                 (last_complete_operation_ >= request->first_operation && !lacks_content))) {
      statuses_.reply_when_durable(pull->id, request->callback);
      request = requests_.erase(request);
      continue;
    }
    const auto [is_open, is_first] = open_streams.try_emplace(stream, true);
    if (const auto predecessor = is_first && !pull ? find_unticketed_pull(stream) : std::nullopt) {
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
    // A key in `keys` repeats a request of this proposal.
    is_open->second =
        is_open->second && !pull && request->wait_reason.empty() && (key.empty() || keys.insert(key).second);
    request->is_proposed = is_open->second;
    if (request->is_proposed) tickets.push_back(request->ticket);
    ++request;
  }
  return tickets;
}

// The stream's later requests expire too, so that none is accepted without its predecessors.
void GroundRequests::expire_waiting_requests() {
  std::map<std::string, std::string> reasons;  // By stream.
  for (Request& request : std::exchange(requests_, {})) {
    const std::string& stream = request.ticket.request.stream;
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

bool GroundRequests::accept_request(const TransferId& id) {
  const auto request =
      std::ranges::find(requests_, id, [](const Request& other) { return other.ticket.request.id; });
  if (request == requests_.end()) return false;
  statuses_.reply_when_durable(id, request->callback);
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
  const bool has_key = !request.ticket.idempotency_key.empty();
  if (has_key || may_be_logged) {
    return request.error_callback(
        {ErrorCode::kUnavailable,
         "the archive's store has not confirmed the request ({}), but may have it; {}", cause,
         has_key ? "repeat it with the same idempotency key"
                 : "once the store works, check with: obt status " + to_string(request.ticket.request.id)});
  }
  if (request.has_batch_failed && std::exchange(*request.has_batch_failed, true))
    return request.error_callback({ErrorCode::kUnavailable, "an earlier item of the batch was not accepted"});
  TransferStatus status = describe_manifest(request.ticket.request);
  status.state = TransferState::kRefused;
  status.reason = {ReasonCode::kStoreUnavailable, "the archive's store cannot record the request: " + cause};
  statuses_.publish_final_status(status, loop_.get_wall_time());
  statuses_.reply_when_durable(status.id, request.callback);
}

}  // namespace obt
