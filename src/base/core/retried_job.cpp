#include "base/core/retried_job.h"

#include <utility>

namespace obt {

RetriedJob::RetriedJob(EventLoop& loop, ProblemRegistry& problems, RetryOptions options,
                       std::function<JobAttempt()> prepare_attempt)
    : loop_(loop),
      problems_(problems),
      options_(std::move(options)),
      prepare_attempt_(std::move(prepare_attempt)) {}

void RetriedJob::start_attempt() {
  is_attempt_pending_ = is_running_;
  if (is_running_ || backoff_timer_.is_armed()) return;
  JobAttempt attempt = prepare_attempt_();
  if (!attempt.work) return clear_failure();
  is_running_ = true;
  std::function<void()> work = std::exchange(attempt.work, nullptr);
  loop_.submit_work(
      options_.lane, std::move(work),
      [weak_self = std::weak_ptr(self_), attempt = std::move(attempt)](const std::optional<Error>& error) {
        if (const auto self = weak_self.lock()) (*self)->finish_attempt(attempt, error);
      });
}

void RetriedJob::finish_attempt(const JobAttempt& attempt, const std::optional<Error>& error) {
  is_running_ = false;
  if (!error) {
    clear_failure();
    if (is_attempt_pending_) schedule_attempt();
    if (attempt.handle_success) attempt.handle_success();
    return;
  }
  if (!last_error_) first_failure_time_ = loop_.get_time();
  retry_delay_ =
      last_error_ ? std::min(2 * retry_delay_, options_.maximum_retry_delay) : options_.first_retry_delay;
  last_error_ = error;
  backoff_timer_.arm_after(retry_delay_);
  if (loop_.get_time() - first_failure_time_ >= options_.problem_delay) {
    is_problem_listed_ = true;
    problems_.report_problem(options_.problem_kind,
                             {.subject = options_.subject,
                              .node = options_.node,
                              .message = fmt::format("cannot {}: {}", options_.action, error->what()),
                              .remedy = options_.remedy});
  }
  if (attempt.handle_failure) attempt.handle_failure(*error);
}

void RetriedJob::clear_failure() {
  last_error_.reset();
  if (std::exchange(is_problem_listed_, false))
    problems_.clear_problem(options_.problem_kind, options_.subject);
}

}  // namespace obt
