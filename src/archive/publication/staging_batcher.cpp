#include "archive/publication/staging_batcher.h"

#include <spdlog/spdlog.h>

#include "base/core/rounding.h"

namespace obt {
namespace {

constexpr std::size_t kMaximumRunningBatchCount = 16;
// FileSystem::sync_paths() syncs fewer files one after another, so those are divided among the workers.
constexpr std::size_t kMinimumGroupSyncCount = 33;
constexpr std::size_t kMaximumBatchJobCount = 64;

void run_unless_failed(std::optional<Error>& error, const BlockingJob& job) {
  try {
    if (!error) job();
  } catch (const Error& job_error) {
    error = job_error;
  }
}

}  // namespace

void StagingBatcher::submit_job(const StagingRank& rank, Job job) {
  waiting_jobs_.emplace(rank, std::move(job));
  timer_.arm_after(0s);
}

void StagingBatcher::start_batches() {
  for (; running_batch_count_ < kMaximumRunningBatchCount && !waiting_jobs_.empty(); ++running_batch_count_) {
    const std::size_t job_count =
        waiting_jobs_.size() >= kMinimumGroupSyncCount
            ? divide_rounding_up(waiting_jobs_.size(),
                                 divide_rounding_up(waiting_jobs_.size(), kMaximumBatchJobCount))
            : divide_rounding_up(waiting_jobs_.size(), kMaximumRunningBatchCount - running_batch_count_);
    const auto batch = std::make_shared<std::vector<RunningJob>>();
    const std::string group = store_.create_staging_name();
    member_counts_[group] = job_count;
    for (std::size_t index = 0; index < job_count; ++index) {
      batch->push_back({std::move(waiting_jobs_.extract(waiting_jobs_.begin()).mapped())});
      batch->back().job.begin(fmt::format("{}/{}", group, index));
    }
    loop_.submit_work(
        WorkLane::kRequest, [this, batch] { run_batch(*batch); },
        [this, batch](const std::optional<Error>& sync_error) {
          --running_batch_count_;
          for (const auto& [job, error] : *batch) job.completion(error ? error : sync_error);
          timer_.arm_after(0s);
        });
  }
}

void StagingBatcher::discard_staging(const std::string& staging_name) {
  const std::string group = Path(staging_name).parent_path();
  const bool is_last = --member_counts_.at(group) == 0;
  if (is_last) member_counts_.erase(group);
  discarded_names_.push_back(is_last ? group : staging_name);
  discard_timer_.arm_after(0s);
}

void StagingBatcher::start_discard() {
  const std::vector<std::string> names = std::exchange(discarded_names_, {});
  loop_.submit_work(
      WorkLane::kRequest,
      [this, names] {
        std::optional<Error> last_error;
        for (const std::string& name : names) {
          std::optional<Error> error;
          run_unless_failed(error, [&] { store_.discard_staging(name); });
          if (error) last_error = error;
        }
        if (last_error) throw Error(*last_error);
      },
      [this, names](const std::optional<Error>& error) {
        if (!error) return;
        spdlog::warn("discarding staging will be retried: {}", error->what());
        discarded_names_.insert(discarded_names_.end(), names.begin(), names.end());
        discard_timer_.arm_after(kDiscardRetryDelay);
      });
}

void StagingBatcher::run_batch(std::vector<RunningJob>& batch) const {
  DeferredSyncs syncs;
  for (RunningJob& running : batch) run_unless_failed(running.error, [&] { running.job.write(syncs); });
  store_.run_syncs(syncs);
  for (RunningJob& running : batch) run_unless_failed(running.error, running.job.finish);
}

}  // namespace obt
