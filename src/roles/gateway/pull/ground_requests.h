// The pulls that users have requested at this gateway for one orbital node, until the log has them.
#pragma once

#include <deque>

#include "archive/status/status_publisher.h"
#include "roles/gateway/pull/data_set.h"

namespace obt {

// Whether `request`, which has the pull's key, needs a new pull. Unknown content is not unchanged.
bool is_outdated(const TransferStatus& pull, const Manifest& request,
                 const std::optional<Sha256Digest>& shard_sha256);

// A user's pull, or data set.
struct GroundRequest {
  Manifest manifest;
  Submission submission;
  // A refusal without final_time is not recorded yet: only the gateway that took the request knows whether
  // another one has had it too.
  StatusCallback callback;
  ErrorCallback error_callback;
  std::shared_ptr<DataSetRequest> data_set;
  bool may_be_logged = false;  // By an earlier proposal of any gateway.
};

Error make_unconfirmed_error(const GroundRequest& request, std::string_view cause);
Error make_batch_error();

// Every request is answered once the store has made no progress for kStoreTimeout.
class GroundRequests {
 public:
  // Returns a pull of the stream that has no ticket.
  using PullFinder = std::function<std::optional<TransferId>(const std::string& stream)>;

  // Whether the applied records have a pull or a data set with that id.
  using LogLookup = std::function<bool(const TransferId&)>;

  GroundRequests(EventLoop& loop, StatusPublisher& statuses, const Catalog& catalog, LogLookup is_logged,
                 std::function<void()> schedule_proposal)
      : loop_(loop),
        statuses_(statuses),
        catalog_(catalog),
        is_logged_(std::move(is_logged)),
        schedule_proposal_(std::move(schedule_proposal)) {}

  // The caller then schedules a read of the log.
  void add_request(GroundRequest request);
  bool is_idle() const { return requests_.empty() && !is_resolving_; }
  bool has_single_request(const std::string& stream) const;
  void begin_operation() { ++operation_count_; }
  void record_log_end() { last_complete_operation_ = operation_count_; }
  // Call it before each proposal. It looks the keys of the oldest requests up, on a worker thread, after
  // recover_keys() has completed the catalog.
  void resolve_keys(std::size_t limit, const GroundDestination& destination, const BlockingJob& recover_keys);
  // The oldest requests, without numbers. It answers those that repeat a pull, and holds back those that
  // would overtake one. Data sets go to `data_sets` instead. Requests with keys wait unless are_keys_known.
  std::vector<IssuedTicket> propose_tickets(std::size_t limit, bool are_keys_known,
                                            const PullFinder& find_unticketed_pull,
                                            std::vector<std::shared_ptr<DataSetRequest>>& data_sets);
  // Call it on the worker thread, just before the append. Throws if a proposed request has been refused
  // since.
  void begin_append() const;
  bool apply_ticket(const IssuedTicket& ticket);  // Of the log. Returns whether it accepts a request.
  bool apply_data_set(const DataSet& data_set);   // Likewise.
  void record_store_result(const std::optional<Error>& error);
  // Requests with keys wait for the records before the log's snapshot, so reading those is progress too.
  void record_history_progress() {
    if (!last_error_) progress_time_ = loop_.get_time();
  }

 private:
  struct Request : GroundRequest {
    std::string stored_key;  // The idempotency key of its ticket.
    MonotonicTime submission_time;
    std::uint64_t first_operation = 0;        // The first one that starts after the submission.
    std::optional<KeyResolution> resolution;  // The keys of a data set are resolved just before the append.
    std::string wait_reason;                  // Set while it waits for an earlier pull.
    bool is_proposed = false;

    bool awaits_resolution() const { return !submission.idempotency_key.empty() && !resolution && !data_set; }
  };
  enum class ProposalState { kOpen, kAppending, kWithdrawn };

  void discard_stale_resolutions();
  void apply_resolutions(std::map<TransferId, KeyResolution> resolutions);
  std::optional<TransferStatus> find_repeated_pull(const Request& request) const;
  bool answer_logged_request(const Request& request);
  void expire_waiting_requests();
  void expire_requests();
  void reject_requests();
  void reject_request(const Request& request, bool may_be_logged);

  EventLoop& loop_;
  StatusPublisher& statuses_;
  const Catalog& catalog_;
  LogLookup is_logged_;
  std::function<void()> schedule_proposal_;
  bool is_resolving_ = false;
  std::set<std::string> logged_keys_;  // Of the tickets that were applied after a resolution may have begun.
  std::uint64_t operation_count_ = 0;
  std::uint64_t last_complete_operation_ = 0;  // It has reached the end of the log.
  std::deque<Request> requests_;
  mutable std::atomic<ProposalState> proposal_state_ = ProposalState::kOpen;
  MonotonicTime progress_time_;  // Of the last store operation that succeeded.
  std::optional<Error> last_error_;
  Timer wait_timer_{loop_, [this] { expire_waiting_requests(); }};
  Timer expiry_timer_{loop_, [this] { expire_requests(); }};
};

}  // namespace obt
