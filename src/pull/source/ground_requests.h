// The pulls that users have requested at this gateway for one orbital node, until the log has them.
#pragma once

#include <deque>

#include "pull/source/pull_log.h"
#include "status/status_publisher.h"

namespace obt {

class GroundRequests {
 public:
  GroundRequests(EventLoop& loop, StatusPublisher& statuses) : loop_(loop), statuses_(statuses) {}

  void add_request(Manifest request, std::string idempotency_key, StatusCallback callback);
  // The oldest requests, without numbers. It answers those whose idempotency key has become known.
  std::vector<IssuedTicket> propose_tickets(std::size_t limit);
  void accept_request(const TransferId& id);  // The log has it. Other ids are ignored.
  // Refuses the requests that have waited for the store, and that are certainly not in the log.
  void handle_store_error(const Error& error, const PullRecord& uncertain_record);

 private:
  struct Request {
    IssuedTicket ticket;
    StatusCallback callback;
    MonotonicTime submission_time;
    bool may_be_logged = false;
  };

  std::deque<Request>::iterator find_request(const TransferId& id);

  EventLoop& loop_;
  StatusPublisher& statuses_;
  std::deque<Request> requests_;
};

}  // namespace obt
