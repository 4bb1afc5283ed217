// The pulls that users have requested at this gateway for one orbital node, until the log has them.
#pragma once

#include <deque>

#include "pull/source/pull_log.h"
#include "status/status_publisher.h"

namespace obt {

// Every request is answered once the store has made no progress for kStoreTimeout.
class GroundRequests {
 public:
  GroundRequests(EventLoop& loop, StatusPublisher& statuses) : loop_(loop), statuses_(statuses) {}

  void add_request(Manifest request, std::string idempotency_key, StatusCallback callback,
                   ErrorCallback error_callback);
  // The oldest requests, without numbers. It answers those whose idempotency key has become known.
  std::vector<IssuedTicket> propose_tickets(std::size_t limit);
  // Call it on the worker thread, just before the append. Throws if a proposed request has been refused
  // since.
  void begin_append() const;
  void accept_request(const TransferId& id);  // The log has it. Other ids are ignored.
  void record_store_result(const std::optional<Error>& error);

 private:
  struct Request {
    IssuedTicket ticket;
    StatusCallback callback;
    ErrorCallback error_callback;
    MonotonicTime submission_time;
    bool is_proposed = false;
    bool may_be_logged = false;  // By an earlier proposal.
  };
  enum class ProposalState { kOpen, kAppending, kWithdrawn };

  void expire_requests();
  void reject_request(const Request& request, bool may_be_logged);

  EventLoop& loop_;
  StatusPublisher& statuses_;
  std::deque<Request> requests_;
  mutable std::atomic<ProposalState> proposal_state_ = ProposalState::kOpen;
  MonotonicTime progress_time_;  // Of the last store operation that succeeded.
  std::optional<Error> last_error_;
  Timer expiry_timer_{loop_, [this] { expire_requests(); }};
};

}  // namespace obt
