#include "pull/source/ground_requests.h"

namespace obt {
namespace {

constexpr Duration kStoreTimeout = 5s;

}  // namespace

void GroundRequests::add_request(Manifest request, std::string idempotency_key, StatusCallback callback) {
  requests_.push_back({{.request = std::move(request), .idempotency_key = std::move(idempotency_key)},
                       std::move(callback),
                       loop_.get_time()});
}

std::vector<IssuedTicket> GroundRequests::propose_tickets(std::size_t limit) {
  std::vector<IssuedTicket> tickets;
  std::set<std::string> keys;
  for (auto request = requests_.begin(); request != requests_.end() && tickets.size() < limit;) {
    const std::string& key = request->ticket.idempotency_key;
    if (statuses_.reply_if_repeated({.idempotency_key = key}, request->callback)) {
      request = requests_.erase(request);
      continue;
    }
    if (!key.empty() && !keys.insert(key).second) break;  // It repeats a request of this proposal.
    tickets.push_back(request++->ticket);
  }
  return tickets;
}

void GroundRequests::accept_request(const TransferId& id) {
  const auto request = find_request(id);
  if (request == requests_.end()) return;
  statuses_.reply_when_durable(id, request->callback);
  requests_.erase(request);
}

void GroundRequests::handle_store_error(const Error& error, const PullRecord& uncertain_record) {
  for (const IssuedTicket& ticket : uncertain_record.tickets) {
    if (const auto request = find_request(ticket.request.id); request != requests_.end())
      request->may_be_logged = true;
  }
  if (requests_.empty() || loop_.get_time() - requests_.front().submission_time < kStoreTimeout) return;
  // The later ones are refused too, so that none is accepted without its predecessors.
  std::erase_if(requests_, [&](const Request& request) {
    if (request.may_be_logged) return false;
    TransferStatus status = describe_manifest(request.ticket.request);
    status.state = TransferState::kRefused;
    status.reason = {ReasonCode::kStoreUnavailable,
                     fmt::format("the archive's store cannot record the request: {}", error.what())};
    statuses_.publish_final_status(status, loop_.get_wall_time());
    statuses_.reply_when_durable(status.id, request.callback);
    return true;
  });
}

std::deque<GroundRequests::Request>::iterator GroundRequests::find_request(const TransferId& id) {
  return std::ranges::find(requests_, id, [](const Request& request) { return request.ticket.request.id; });
}

}  // namespace obt
