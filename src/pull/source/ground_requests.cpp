#include "pull/source/ground_requests.h"

#include "transfer/command_log.h"

namespace obt {

void GroundRequests::add_request(Manifest request, std::string idempotency_key, StatusCallback callback,
                                 ErrorCallback error_callback) {
  requests_.push_back({{.request = std::move(request), .idempotency_key = std::move(idempotency_key)},
                       std::move(callback),
                       std::move(error_callback),
                       loop_.get_time()});
  expiry_timer_.arm_after(kStoreTimeout);
}

std::vector<IssuedTicket> GroundRequests::propose_tickets(std::size_t limit) {
  const bool was_appending = proposal_state_.exchange(ProposalState::kOpen) == ProposalState::kAppending;
  for (auto request = requests_.begin(); request != requests_.end() && request->is_proposed; ++request) {
    request->may_be_logged |= was_appending;
    request->is_proposed = false;
  }
  std::vector<IssuedTicket> tickets;
  std::set<std::string> keys;
  for (auto request = requests_.begin(); request != requests_.end() && tickets.size() < limit;) {
    const std::string& key = request->ticket.idempotency_key;
    if (statuses_.reply_if_repeated({.idempotency_key = key}, request->callback)) {
      request = requests_.erase(request);
      continue;
    }
    if (!key.empty() && !keys.insert(key).second) break;  // It repeats a request of this proposal.
    request->is_proposed = true;
    tickets.push_back(request++->ticket);
  }
  return tickets;
}

void GroundRequests::begin_append() const {
  if (proposal_state_.exchange(ProposalState::kAppending) == ProposalState::kWithdrawn)
    throw Error(ErrorCode::kUnavailable, "the store took more than {} s to reply", to_seconds(kStoreTimeout));
}

void GroundRequests::accept_request(const TransferId& id) {
  const auto request =
      std::ranges::find(requests_, id, [](const Request& other) { return other.ticket.request.id; });
  if (request == requests_.end()) return;
  statuses_.reply_when_durable(id, request->callback);
  requests_.erase(request);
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
  if (requests_.front().is_proposed)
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
  TransferStatus status = describe_manifest(request.ticket.request);
  status.state = TransferState::kRefused;
  status.reason = {ReasonCode::kStoreUnavailable, "the archive's store cannot record the request: " + cause};
  statuses_.publish_final_status(status, loop_.get_wall_time());
  statuses_.reply_when_durable(status.id, request.callback);
}

}  // namespace obt
