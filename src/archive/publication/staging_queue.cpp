#include "archive/publication/staging_queue.h"

namespace obt {
namespace {

constexpr BitRate kNominalStagingRate = BitRate::from_mbps(100);
constexpr Duration kNominalJobDuration = 10ms;
constexpr Duration kSaturationDelay = 1s;
constexpr Duration kSaturationHoldTime = 5s;
constexpr BitRate kSaturatedJobRate = BitRate::from_mbps(64);  // A tenth of one connection to Amazon S3.

}  // namespace

StagingRank compute_staging_rank(const Manifest& manifest, MonotonicTime start_time) {
  return {-std::int64_t{manifest.priority}, /*is_payload_incomplete=*/false,
          start_time + *compute_transmission_time(manifest.content->size_bytes, kNominalStagingRate),
          manifest.orbital_node};
}

void StagingQueue::submit_work(const StagingRank& rank, std::function<void()> work,
                               EventLoop::Completion completion, std::uint64_t memory_bytes) {
  waiting_jobs_.emplace(rank, Job{std::move(work), std::move(completion), memory_bytes});
  ++waiting_job_counts_[rank.orbital_node];
  start_jobs();
}

Duration StagingQueue::get_backlog_delay(NodeId orbital_node) const {
  const auto count = waiting_job_counts_.find(orbital_node);
  return count == waiting_job_counts_.end() ? Duration::zero() : count->second * kNominalJobDuration;
}

bool StagingQueue::has_room() const {
  return running_job_count_ < maximum_running_job_count_ &&
         running_memory_bytes_ < maximum_running_job_count_ * kMeanStagingJobBytes;
}

bool StagingQueue::has_been_full() const {
  return full_time_ && loop_.get_time() - *full_time_ >= kSaturationDelay;
}

bool StagingQueue::is_saturated() const { return has_been_full() || loop_.get_time() < saturation_end_time_; }

void StagingQueue::start_jobs() {
  for (; has_room() && !waiting_jobs_.empty(); ++running_job_count_) {
    --waiting_job_counts_[waiting_jobs_.begin()->first.orbital_node];
    Job job = std::move(waiting_jobs_.extract(waiting_jobs_.begin()).mapped());
    running_memory_bytes_ += job.memory_bytes;
    loop_.submit_work(
        lane_, std::move(job.work),
        [this, memory_bytes = job.memory_bytes, start_time = loop_.get_time(),
         completion = std::move(job.completion)](const std::optional<Error>& error) {
          if (loop_.get_time() - start_time >
                  std::max(kSaturationDelay, *compute_transmission_time(memory_bytes, kSaturatedJobRate)) &&
              !error)
            saturation_end_time_ = loop_.get_time() + kSaturationHoldTime;
          completion(error);  // First, so that the task's next job competes for this thread.
          --running_job_count_;
          running_memory_bytes_ -= memory_bytes;
          start_jobs();
        });
  }
  if (has_been_full()) saturation_end_time_ = loop_.get_time() + kSaturationHoldTime;
  full_time_ = has_room() ? std::nullopt : std::optional(full_time_.value_or(loop_.get_time()));
}

}  // namespace obt
