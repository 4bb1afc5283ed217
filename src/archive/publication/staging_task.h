// Turns one transfer's stored bytes into a verified, staged object, on worker threads.
#pragma once

#include <deque>

#include "archive/publication/base_store.h"
#include "archive/publication/part_pipeline.h"
#include "archive/publication/publisher_context.h"
#include "archive/publication/staging_output.h"

namespace obt {

// The complete payload of another transfer of the same file, which may be encoded differently.
struct ForeignPayload {
  std::shared_ptr<PayloadReader> reader;
  std::shared_ptr<const Manifest> manifest;
  bool may_be_linked = false;  // No other file is published from it.
};

// The transfer's own payload, that of another, or a file or directory.
using StagingSource = std::variant<TransferId, ForeignPayload, Path>;

struct StagingTarget {
  std::string key;
  std::string visible_prefix;           // That of format_object_key().
  std::uint64_t sequence = 0;           // 0 if the file does not become visible.
  std::uint64_t predecessor_bytes = 0;  // The space to leave to earlier files that have no reservation yet.
};

// After repeated failures, the attempts to stage a file write at most at this rate.
inline constexpr BitRate kMaximumWastedRate = BitRate::from_mbps(100);
inline constexpr Duration kMaximumStagingRetryDelay = 10min;

struct MissingBase {};

// The object, the payload's corrupt ranges, the lack of a delta's base, or an error. kInvalidArgument means
// that the source does not yield the content, so a retry cannot succeed.
using StagingResult = std::variant<StagedObject, IntervalSet, MissingBase, Error>;

// Call it on the loop's thread only.
class StagingTask : public std::enable_shared_from_this<StagingTask> {
 public:
  using Callback = std::function<void(const StagingResult&)>;
  // Gets the error with which a part is being retried, and nullopt once none is.
  using RetryCallback = std::function<void(const std::optional<Error>&)>;

  StagingTask(PublisherContext& context, const StagingTarget& target, const Manifest& manifest,
              StagingSource source, Callback callback, RetryCallback retry_callback);

  // Starts the jobs that can run. Call it once, and again whenever the payload's durable ranges grow.
  void start_jobs();
  // Suppresses the callback, and discards what is staged and not exposed.
  void cancel_task();
  std::uint64_t get_written_bytes() const { return written_bytes_; }
  bool has_reserved_space() const { return phase_ != Phase::kBegin && !error_; }
  bool has_written_all_bytes() const { return phase_ == Phase::kRetention; }
  // Until this call, a checkpoint's base stays in staging, so that cancel_task() returns all of its space.
  void allow_base_retention() { may_retain_base_ = true; }
  bool is_batched() const { return is_batched_; }  // Whether it shares a job with other small files.

 private:
  // kDiagnosis finds out whether a payload that does not decode is corrupt.
  enum class Phase { kBegin, kParts, kDiagnosis, kUnpacking, kRetention, kDone };
  // A request takes round trips or syncs, whatever the object's size.
  enum class JobKind { kRequest, kBulk };

  struct RunningStep {
    PartPipeline::Step step;
    std::optional<MonotonicTime> first_failure_time;
    RetryDelay retry_delay;
  };

  // Enters next_phase when the job ends.
  void submit_job(
      JobKind kind, Phase next_phase, BlockingJob job, std::function<void()> handle_success = [] {});
  void finish_job(Phase next_phase, const std::optional<Error>& error);
  void submit_step(const std::shared_ptr<RunningStep>& step);
  void handle_step_result(const std::shared_ptr<RunningStep>& step, const std::optional<Error>& error);
  bool may_retry_step(const RunningStep& step, const Error& error) const;
  void submit_work(JobKind kind, BlockingJob job, EventLoop::Completion completion,
                   std::uint64_t memory_bytes = 0);
  JobKind select_finishing_kind() const;
  void start_first_job();
  void start_batched_job();
  void retain_staged_base();
  IntervalSet get_readable_ranges() const;
  SpaceReservation compute_space_reservation() const;
  std::uint64_t count_reserved_bytes(bool is_payload_complete) const;
  void check_space(std::uint64_t size_bytes, std::uint64_t reserved_bytes) const;
  void reserve_space();
  bool uses_pipeline() const;
  void start_pipeline_jobs();
  void save_progress_if_due();
  void start_verification_jobs();
  bool needs_diagnosis() const;
  void release_resources();
  void handle_error();
  void record_base_damage();
  void start_listed_jobs(std::deque<BlockingJob>& jobs);
  void report_result(const StagingResult& result);
  void discard_staging();
  void create_cipher(const Manifest& manifest);
  std::shared_ptr<PayloadReader> open_reader() const;

  // These run on worker threads.
  bool open_base();
  void begin_object(const PayloadReader* reader, bool is_behind);
  void write_small_file(const std::shared_ptr<PayloadReader>& reader, std::uint64_t reserved_bytes);
  void check_verbatim_content() const;
  void finish_object();
  void finish_bytes(PayloadReader* reader);
  void write_stream(const std::function<void(const ByteSink&)>& producer);
  void decompress_payload(PayloadReader* reader, const ByteSink& sink) const;
  void read_local_copy(const Path& path, const ByteSink& sink) const;

  PublisherContext& context_;
  PublisherEnvironment environment_;
  ObjectStore& object_store_;
  const bool is_small_upload_;
  StagingQueue& queue_;
  const ObjectDescriptor descriptor_;
  const Content content_;  // Of the source.
  const BaseStore bases_;
  const std::uint64_t retained_sequence_;  // 0 if the file is not to be retained as a base.
  const bool is_resent_base_;
  const std::uint64_t predecessor_bytes_;
  std::map<Sha256Digest, std::pair<BaseDamage, MonotonicTime>>& known_base_damage_;
  const StagingRank rank_;
  const StagingSource source_;
  std::string staging_name_;  // A batch sets it when it starts.
  const std::uint64_t part_bytes_;
  Callback callback_;  // Empty once cancelled.
  const RetryCallback retry_callback_;
  HashChainVerifier verifier_;
  std::shared_ptr<const PayloadCipher> cipher_;  // Of an encrypted source.
  Phase phase_ = Phase::kBegin;
  IntervalSet unverified_ranges_;  // Of the payload, by verifier_.
  std::size_t job_count_ = 0;      // It includes the steps that wait for a retry.
  std::size_t retried_step_count_ = 0;
  std::optional<Error> error_;
  std::optional<PartPipeline> pipeline_;
  std::uint64_t written_bytes_ = 0;
  std::uint64_t saved_bytes_ = 0;  // Of the last saved progress.
  MonotonicTime next_save_time_;
  bool is_batched_ = false;
  bool is_saving_progress_ = false;
  bool may_retain_base_ = false;
  std::shared_ptr<BaseRangeCache::Entry> cache_entry_;
  // Written only by jobs that run alone.
  std::unique_ptr<StagingOutput> output_;
  std::uint64_t free_bytes_ = 0;
  VerifiedParts resumed_parts_;
  RangeReader read_base_;
  BaseDamage base_damage_;
  bool is_base_missing_ = false;
  bool is_linked_ = false;
  std::deque<BlockingJob> resumption_jobs_;
  std::deque<BlockingJob> unpacking_jobs_;
  std::optional<StagedObject> object_;
  std::optional<StagedObject> staged_base_;  // Until it is retained.
};

}  // namespace obt
