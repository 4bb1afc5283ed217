// Blocking work that is repeated until it succeeds, and that is a listed problem while it keeps failing.
#pragma once

#include "base/core/event_loop.h"
#include "base/core/problem.h"

namespace obt {

inline constexpr ProblemKind kStoreRequestFailed{"store_request_failed", Severity::kWarning};

struct RetryOptions {
  ProblemKind problem_kind = kStoreRequestFailed;
  std::string subject;  // Unique among the jobs of problem_kind.
  NodeId node = kNoNode;
  std::string action;  // The problem's message is "cannot ACTION: ERROR".
  std::string remedy = "make the archive's store reachable and writable";
  WorkLane lane = WorkLane::kRequest;
  Duration first_retry_delay = 20ms;  // The delay doubles after each failure.
  Duration maximum_retry_delay = 2s;
  Duration problem_delay = 3s;  // The problem is listed at a failure this long after the first one.
};

struct JobAttempt {
  std::function<void()> work;  // Runs on a worker thread, and throws Error. Empty if there is nothing to do.
  // Both are optional, run on the loop's thread, and may schedule or destroy the job.
  std::function<void()> handle_success;
  std::function<void(const Error&)> handle_failure;
};

// At most one attempt runs at a time. Destroying the job clears its problem and cancels its callbacks, but
// not `work` that is already submitted.
class RetriedJob {
 public:
  // prepare_attempt runs on the loop's thread before each attempt, so that a retry uses current inputs.
  RetriedJob(EventLoop& loop, ProblemRegistry& problems, RetryOptions options,
             std::function<JobAttempt()> prepare_attempt);
  RetriedJob(const RetriedJob&) = delete;
  RetriedJob& operator=(const RetriedJob&) = delete;
  ~RetriedJob() { clear_failure(); }

  // An attempt starts after `delay`, or at an earlier scheduled time. It waits for a running attempt and for
  // the backoff. A periodic job calls this in handle_success.
  void schedule_attempt(Duration delay = 0s) { request_timer_.arm_after(delay); }
  bool is_running() const { return is_running_; }
  const std::optional<Error>& get_last_error() const { return last_error_; }  // nullopt after a success.

 private:
  void start_attempt();
  void finish_attempt(const JobAttempt& attempt, const std::optional<Error>& error);
  void clear_failure();

  EventLoop& loop_;
  ProblemRegistry& problems_;
  RetryOptions options_;
  std::function<JobAttempt()> prepare_attempt_;
  std::optional<Error> last_error_;
  MonotonicTime first_failure_time_;
  Duration retry_delay_{};
  bool is_running_ = false;
  bool is_attempt_pending_ = false;  // An attempt became due during the running one.
  bool is_problem_listed_ = false;
  std::shared_ptr<RetriedJob*> self_ = std::make_shared<RetriedJob*>(this);  // Completions hold it weakly.
  Timer request_timer_{loop_, [this] { start_attempt(); }};
  Timer backoff_timer_{loop_, [this] { start_attempt(); }};
};

}  // namespace obt
