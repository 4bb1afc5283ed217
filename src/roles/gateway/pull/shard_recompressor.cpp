#include "roles/gateway/pull/shard_recompressor.h"

#include <sys/resource.h>

#include "base/core/rounding.h"
#include "base/core/split_mix.h"
#include "format/content/payload/block_format.h"

namespace obt {
namespace {

constexpr Duration kBusyListingInterval = 1s;
constexpr Duration kIdleListingInterval = 10s;
constexpr Duration kListingDelayPerJob = 200us;
constexpr Duration kJobPollInterval = 20ms;
// The limit of a job's backoff grows with the cost of the retries, up to kMaximumJobRetryDelay.
constexpr Duration kSmallJobRetryDelay = 10s;
constexpr Duration kRetryDelayPerMebibyte = 1s;
constexpr Duration kRetryDelayPerFailedJob = 1s;
constexpr Duration kMaximumJobRetryDelay = 10min;
constexpr int kJobNiceness = 10;
constexpr const char* kJobProblemSubject = "recompression";

}  // namespace

ShardRecompressor::ShardRecompressor(NodeContext& context, const PeerTable& peers, ObjectStore& store,
                                     int thread_count, std::function<bool()> is_store_ready)
    : context_(context),
      peers_(peers),
      store_(store),
      thread_count_(thread_count),
      is_store_ready_(std::move(is_store_ready)) {
  listing_.schedule_attempt(kBusyListingInterval);
}

void ShardRecompressor::set_due_times(std::map<RecompressionJob, WallTime> due_times) {
  due_times_ = std::move(due_times);
  if (jobs_.empty() && !due_times_.empty()) listing_.schedule_attempt();
}

JobAttempt ShardRecompressor::prepare_listing() {
  if (!is_store_ready_()) {
    listing_.schedule_attempt(kBusyListingInterval);
    return {};
  }
  const auto jobs = std::make_shared<std::set<RecompressionJob>>();
  return {[this, jobs] { *jobs = list_recompression_jobs(store_); },
          [this, jobs, start_time = context_.get_time()] {
            jobs_ = std::move(*jobs);
            listing_time_ = start_time;
            std::erase_if(failed_jobs_, [this](const auto& item) { return !jobs_.contains(item.first); });
            if (failed_jobs_.empty())
              context_.problems.clear_problem(kStoreRequestFailed, kJobProblemSubject);
            sort_queue();
            start_jobs();
            listing_.schedule_attempt(jobs_.empty()
                                          ? kIdleListingInterval
                                          : kBusyListingInterval + kListingDelayPerJob * std::ssize(jobs_));
          }};
}

// Rendezvous hashing, so that only the jobs of a failed gateway move.
bool ShardRecompressor::is_assigned_here(const RecompressionJob& job) const {
  const std::uint32_t seed = compute_crc32c(job.sha256);
  return std::ranges::none_of(peers_.get_open_gateways(), [&](NodeId gateway) {
    return peers_.can_publish(gateway) &&
           compute_split_mix(seed, gateway) > compute_split_mix(seed, context_.self);
  });
}

int ShardRecompressor::count_job_threads(const RecompressionJob& job) const {
  return static_cast<int>(std::clamp<std::uint64_t>(
      divide_rounding_up(job.size_bytes, kMaximumBzip3BlockBytes), 1, std::max(thread_count_, 1)));
}

void ShardRecompressor::sort_queue() {
  queue_.clear();
  for (const RecompressionJob& job : jobs_) {
    const bool is_delayed =
        failed_jobs_.contains(job) && failed_jobs_.at(job).retry_time > context_.get_time();
    if (!is_delayed && !running_jobs_.contains(job) && is_assigned_here(job))
      queue_.emplace(due_times_.contains(job) ? due_times_.at(job) : WallTime::max(), job);
  }
}

// A job has its own thread, because a thread cannot regain its priority, and a stopping loop waits for its
// workers. The encoder's threads inherit the priority.
void ShardRecompressor::start_jobs() {
  while (!queue_.empty() && used_thread_count_ < std::max(thread_count_, 1)) {
    const RecompressionJob job = queue_.extract(queue_.begin()).value().second;
    used_thread_count_ += count_job_threads(job);
    const auto run_job = [this, job] {
      if (thread_count_ > 0) setpriority(PRIO_PROCESS, /*who=*/0, kJobNiceness);
      run_recompression_job(store_, job, std::min(thread_count_, count_job_threads(job)),
                            stop_source_.get_token());
    };
    try {
      running_jobs_[job] = {
          std::async(thread_count_ > 0 ? std::launch::async : std::launch::deferred, run_job)};
    } catch (const std::system_error& error) {
      return finish_job(job, Error(ErrorCode::kUnavailable, "cannot start a thread: {}", error.what()));
    }
    poll_timer_.arm_after(kJobPollInterval);
  }
}

void ShardRecompressor::poll_jobs() {
  for (auto& [job, running] : running_jobs_) {
    if (running.is_finishing) continue;
    if (running.result.wait_for(0s) == std::future_status::timeout) {
      poll_timer_.arm_after(kJobPollInterval);
      continue;
    }
    running.is_finishing = true;
    context_.loop.submit_work(
        WorkLane::kRequest, [result = running.result] { result.get(); },
        std::bind_front(&ShardRecompressor::finish_job, this, job));
  }
}

void ShardRecompressor::finish_job(const RecompressionJob& job, const std::optional<Error>& error) {
  running_jobs_.erase(job);
  used_thread_count_ -= count_job_threads(job);
  if (!error) {
    jobs_.erase(job);
    return start_jobs();
  }
  Backoff& backoff = failed_jobs_[job];
  const Duration delay_limit = kSmallJobRetryDelay + kRetryDelayPerFailedJob * std::ssize(failed_jobs_) +
                               kRetryDelayPerMebibyte * static_cast<std::int64_t>(job.size_bytes / kMebibyte);
  backoff = {std::min({2 * backoff.delay, delay_limit, kMaximumJobRetryDelay}),
             context_.get_time() + backoff.delay};
  context_.problems.report_problem(kStoreRequestFailed,
                                   {.subject = kJobProblemSubject,
                                    .message = fmt::format("cannot recompress the shard with sha256={}: {}",
                                                           format_hex(job.sha256), error->what()),
                                    .remedy = RetryOptions().remedy});
}

}  // namespace obt
