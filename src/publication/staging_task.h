// Turns one transfer's stored bytes into a verified, staged object, on worker threads.
#pragma once

#include "publication/chain_verifier.h"
#include "publication/publisher_context.h"

namespace obt {

// The transfer's own payload, the complete payload of another transfer, or a file or directory.
using StagingSource = std::variant<TransferId, std::shared_ptr<PayloadReader>, Path>;

// The object, the payload's corrupt ranges, or an error. kInvalidArgument means that the source does not
// yield the content, so a retry cannot succeed.
using StagingResult = std::variant<StagedObject, IntervalSet, Error>;

// Call it on the loop's thread only.
class StagingTask : public std::enable_shared_from_this<StagingTask> {
 public:
  using Callback = std::function<void(const StagingResult&)>;

  StagingTask(PublisherContext& context, const std::string& key, const Manifest& manifest,
              StagingSource source, Callback callback);

  // Starts the jobs that can run. Call it once, and again whenever the payload's durable ranges grow.
  void start_jobs();
  // Suppresses the callback, and discards what is staged and not exposed.
  void cancel_task();
  bool has_unfinished_jobs() const { return job_count_ > 0; }

 private:
  enum class Phase { kBegin, kParts, kUnpacking, kDone };
  // A request takes round trips or syncs, whatever the object's size.
  enum class JobKind { kRequest, kBulk };

  void submit_job(JobKind kind, Phase next_phase, BlockingJob job);  // Enters next_phase when the job ends.
  void submit_work(JobKind kind, BlockingJob job, EventLoop::Completion completion);
  JobKind select_finishing_kind() const;
  void start_part_jobs();
  void start_unpacking_jobs();
  void report_result(const StagingResult& result);
  void discard_staging();
  std::shared_ptr<PayloadReader> open_reader() const;

  // These run on worker threads.
  void begin_object(const PayloadReader* reader);
  void process_part(PayloadReader& reader, Range part);
  void finish_bytes(PayloadReader* reader);
  void write_stream(const std::function<void(const ByteSink&)>& producer);
  void decompress_payload(PayloadReader* reader, const ByteSink& sink) const;
  void read_local_copy(const Path& path, const ByteSink& sink) const;

  PublisherEnvironment environment_;
  ObjectStore& object_store_;
  const bool is_small_upload_;
  StagingQueue& queue_;
  const ObjectDescriptor descriptor_;
  const Content content_;
  const StagingRank rank_;
  const StagingSource source_;
  const std::string staging_name_;
  const std::uint64_t part_bytes_;
  Callback callback_;  // Empty once cancelled.
  ChainVerifier verifier_;
  Phase phase_ = Phase::kBegin;
  IntervalSet unread_ranges_;
  std::size_t job_count_ = 0;
  std::size_t next_unpacking_index_ = 0;
  std::optional<Error> error_;
  // Written only by jobs that run alone.
  std::unique_ptr<ObjectWriter> writer_;
  bool is_linked_ = false;
  std::vector<BlockingJob> unpacking_jobs_;
  std::optional<StagedObject> object_;
};

}  // namespace obt
