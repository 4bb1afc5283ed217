#include "archive/publication/staging_task.h"

#include <spdlog/spdlog.h>

#include "archive/publication/decrypting_reader.h"
#include "archive/publication/gateway_store.h"
#include "archive/publication/part_writer.h"
#include "base/core/rounding.h"
#include "format/content/tar_packer.h"
#include "format/content/zstd_stream.h"

namespace obt {
namespace {

// Saving progress takes several syncs.
constexpr std::uint64_t kMinimumProgressBytes = 32 * kMebibyte;
constexpr std::uint64_t kMaximumProgressCount = 128;  // For each file.
constexpr Duration kMinimumProgressInterval = 2s;
constexpr std::uint64_t kMaximumSmallObjectBytes = kMebibyte;
constexpr std::uint64_t kMaximumBatchedBytes = 256 * kKibibyte;
constexpr Duration kBaseDamageLifetime = 60s;  // Checking a damaged copy again reads the whole file.

// S3's conditional write protects one key, but not the other names below a sequence number.
void check_sequence_is_free(ObjectStore& store, const Path& key) {
  for (const std::string& name : store.list_children(key.parent_path())) {
    if (name != key.filename())
      throw Error(ErrorCode::kAlreadyExists, "{} exists with other content",
                  store.format_location(key.parent_path()));
  }
}

const Manifest& get_source_manifest(const Manifest& manifest, const StagingSource& source) {
  const auto* payload = std::get_if<ForeignPayload>(&source);
  return payload != nullptr ? *payload->manifest : manifest;
}

}  // namespace

StagingTask::StagingTask(PublisherContext& context, const StagingTarget& target, const Manifest& manifest,
                         StagingSource source, Callback callback, RetryCallback retry_callback)
    : context_(context),
      environment_(context.environment),
      object_store_(context.object_store),
      is_small_upload_(object_store_.is_remote() && manifest.content->size_bytes <= kMaximumSmallObjectBytes),
      queue_(is_small_upload_ ? context.small_upload_queue : context.bulk_queue),
      descriptor_{target.key, manifest.content->sha256, manifest.content->is_directory},
      content_(*get_source_manifest(manifest, source).content),
      bases_(object_store_, target.visible_prefix, manifest.stream),
      retained_sequence_(manifest.content->can_be_base && manifest.content->size_bytes > 0 &&
                                 !context.is_inbox
                             ? target.sequence
                             : 0),
      is_resent_base_(is_supply_stream(manifest.stream) &&
                      manifest.stream.ends_with(format_hex(content_.sha256))),
      predecessor_bytes_(target.predecessor_bytes),
      known_base_damage_(context.base_damage),
      rank_(compute_staging_rank(manifest,
                                 environment_.loop.get_time() +
                                     context.bulk_queue.get_backlog_delay(manifest.orbital_node) +
                                     context.small_upload_queue.get_backlog_delay(manifest.orbital_node))),
      source_(std::move(source)),
      part_bytes_(compute_part_bytes(content_.size_bytes)),
      callback_(std::move(callback)),
      retry_callback_(std::move(retry_callback)),
      verifier_(content_) {
  if (!std::holds_alternative<Path>(source_)) unverified_ranges_.add_range({0, content_.payload_bytes});
  create_cipher(get_source_manifest(manifest, source_));
  is_batched_ = !error_ && !object_store_.is_remote() && std::holds_alternative<TransferId>(source_) &&
                std::max(content_.size_bytes, content_.payload_bytes) <= kMaximumBatchedBytes &&
                content_.size_bytes > 0 && !content_.is_directory && !content_.base &&
                retained_sequence_ == 0 && is_published_key(descriptor_.key) &&
                content_.compression != Compression::kZstd &&
                get_readable_ranges().contains_range({0, content_.payload_bytes});
  if (!is_batched_) staging_name_ = object_store_.create_staging_name();
}

void StagingTask::create_cipher(const Manifest& manifest) {
  if (!manifest.encryption || std::holds_alternative<Path>(source_) || content_.payload_bytes == 0) return;
  try {
    cipher_ = context_.client.create_cipher(manifest);
  } catch (const Error& error) {
    error_ = error;
  }
}

void StagingTask::start_jobs() {
  if (!callback_) return discard_staging();
  if (phase_ == Phase::kBegin) {
    if (job_count_ == 0) is_batched_ ? start_batched_job() : start_first_job();
    return;
  }
  if (phase_ == Phase::kDone) return;
  if (is_base_missing_) return report_result(MissingBase{});
  if (phase_ == Phase::kUnpacking && !error_) start_listed_jobs(unpacking_jobs_);
  if (phase_ == Phase::kParts && !error_) uses_pipeline() ? start_pipeline_jobs() : start_verification_jobs();
  if (phase_ == Phase::kDiagnosis) start_verification_jobs();
  if (job_count_ > 0) return;
  IntervalSet corrupt_ranges = verifier_.get_corrupt_ranges();
  if (pipeline_) corrupt_ranges |= pipeline_->get_corrupt_ranges();
  if (!corrupt_ranges.empty()) return report_result(corrupt_ranges);
  if (needs_diagnosis()) {
    phase_ = Phase::kDiagnosis;
    return start_jobs();
  }
  // Only the whole hash chain proves that the payload is its sender's.
  if (phase_ == Phase::kDiagnosis && error_->get_code() == ErrorCode::kInvalidArgument &&
      !unverified_ranges_.empty())
    return;
  if (error_) return handle_error();
  if (object_) return staged_base_ ? retain_staged_base() : report_result(*object_);
  if (phase_ == Phase::kUnpacking) {
    submit_job(JobKind::kBulk, phase_, [this] { finish_object(); });
  } else if (pipeline_ ? pipeline_->has_started_all_parts() : unverified_ranges_.empty()) {
    submit_job(select_finishing_kind(), Phase::kUnpacking,
               [this, reader = open_reader()] { finish_bytes(reader.get()); });
  }
}

void StagingTask::retain_staged_base() {
  context_.space_reservations.erase(staging_name_);
  phase_ = Phase::kRetention;
  if (!may_retain_base_) return;
  submit_job(
      JobKind::kRequest, phase_, [this] { bases_.retain_base(*staged_base_); },
      [this] { staged_base_.reset(); });
}

IntervalSet StagingTask::get_readable_ranges() const {
  const auto* id = std::get_if<TransferId>(&source_);
  return id != nullptr ? environment_.store.get_durable_ranges(*id)
                       : IntervalSet(Range{0, content_.payload_bytes});
}

bool StagingTask::needs_diagnosis() const {
  return phase_ == Phase::kParts && pipeline_ && error_ && content_.compression == Compression::kBlocks &&
         (error_->get_code() == ErrorCode::kInvalidArgument || error_->get_code() == ErrorCode::kNotFound);
}

void StagingTask::start_first_job() {
  if (error_) return submit_job(JobKind::kRequest, Phase::kParts, [] {});  // The callback must be deferred.
  const bool is_payload_complete = get_readable_ranges().contains_range({0, content_.payload_bytes});
  // A resent base replaces an unreadable one, which may be the last copy until the payload is complete.
  if (is_resent_base_ && !is_payload_complete) return;
  const bool is_behind = is_payload_complete || queue_.is_saturated() ||
                         is_payload_spilled(environment_.store, std::get<TransferId>(source_));
  const MonotonicTime now = environment_.loop.get_time();
  std::erase_if(known_base_damage_,
                [&](const auto& item) { return now - item.second.second >= kBaseDamageLifetime; });
  if (content_.base && known_base_damage_.contains(content_.base->sha256))
    base_damage_ = known_base_damage_.at(content_.base->sha256).first;
  submit_job(
      JobKind::kRequest, Phase::kParts,
      [this, is_behind, reader = open_reader()] {
        if (open_base()) begin_object(reader.get(), is_behind);
      },
      [this] {
        record_base_damage();
        if (output_) reserve_space();
      });
}

// After any failure the task starts again with separate jobs, which find the cause.
void StagingTask::start_batched_job() {
  ++job_count_;
  const auto write = [this, reader = open_reader(),
                      reserved_bytes = count_reserved_bytes(
                          /*is_payload_complete=*/true)](DeferredSyncs& syncs) {
    write_small_file(reader, reserved_bytes);
    output_->defer_syncs(syncs);
  };
  const auto completion = [this, self = shared_from_this()](const std::optional<Error>& error) {
    --job_count_;
    if (!callback_) return discard_staging();
    if (!error) return report_result(*object_);
    output_.reset();
    context_.batcher.discard_staging(std::exchange(staging_name_, object_store_.create_staging_name()));
    is_batched_ = is_linked_ = false;
    start_jobs();
  };
  context_.batcher.submit_job(rank_, {[this](const std::string& name) { staging_name_ = name; }, write,
                                      [this] { finish_object(); }, completion});
}

void StagingTask::handle_error() {
  if (!content_.base || error_->get_code() != ErrorCode::kNotFound) return report_result(*error_);
  error_ = Error(ErrorCode::kUnavailable, "{}", error_->what());
  if (context_.base_cache &&
      context_.base_cache->find_entry(bases_.format_stream_key(), content_.base->sha256)) {
    context_.base_cache->remove_stream(bases_.format_stream_key());  // It may be the corrupt copy.
    return report_result(*error_);
  }
  submit_job(
      JobKind::kBulk, phase_, [this] { bases_.find_damage(*content_.base, base_damage_); },
      [this] { record_base_damage(); });
}

// The next attempt, and other deltas with this base, then avoid the damaged copies.
void StagingTask::record_base_damage() {
  if (base_damage_ == BaseDamage()) return;
  auto& [damage, time] = known_base_damage_[content_.base->sha256];
  if (std::exchange(damage, base_damage_) != base_damage_) time = environment_.loop.get_time();
}

void StagingTask::cancel_task() {
  callback_ = nullptr;
  discard_staging();
}

void StagingTask::submit_job(JobKind kind, Phase next_phase, BlockingJob job,
                             std::function<void()> handle_success) {
  ++job_count_;
  const auto completion = [this, next_phase, handle_success = std::move(handle_success),
                           self = shared_from_this()](const std::optional<Error>& error) {
    if (!error) handle_success();
    finish_job(next_phase, error);
  };
  submit_work(kind, std::move(job), completion);
}

void StagingTask::finish_job(Phase next_phase, const std::optional<Error>& error) {
  --job_count_;
  if (!error_) error_ = error;
  if (error && phase_ == Phase::kDiagnosis) error_ = Error(ErrorCode::kUnavailable, "{}", error->what());
  phase_ = next_phase;
  start_jobs();
}

void StagingTask::submit_step(const std::shared_ptr<RunningStep>& step) {
  submit_work(JobKind::kBulk, step->step.job,
              std::bind_front(&StagingTask::handle_step_result, shared_from_this(), step),
              step->step.memory_bytes);
}

// A step that waits for its retry counts as a job, so an outage of the store stops the pipeline.
void StagingTask::handle_step_result(const std::shared_ptr<RunningStep>& step,
                                     const std::optional<Error>& error) {
  EventLoop& loop = environment_.loop;
  if (error && may_retry_step(*step, *error)) {
    if (!step->first_failure_time) {
      step->first_failure_time = loop.get_time();
      ++retried_step_count_;
    }
    retry_callback_(error);
    loop.schedule_callback(loop.get_time() + step->retry_delay.take_delay(), [self = shared_from_this(), step,
                                                                              error] {
      self->may_retry_step(*step, *error) ? self->submit_step(step) : self->finish_job(Phase::kParts, error);
    });
    return;
  }
  if (!error) step->step.completion();
  if (!error && step->first_failure_time && --retried_step_count_ == 0 && callback_)
    retry_callback_(std::nullopt);
  finish_job(Phase::kParts, error);
}

// A failed task discards its upload, which may have thousands of parts. So a step is retried for as long as
// the task's retry would be delayed. See journal/store-overload.md.
bool StagingTask::may_retry_step(const RunningStep& step, const Error& error) const {
  if (!callback_ || error_ || !object_store_.is_remote() || error.get_code() != ErrorCode::kUnavailable ||
      !pipeline_->get_corrupt_ranges().empty())
    return false;
  const MonotonicTime now = environment_.loop.get_time();
  return now - step.first_failure_time.value_or(now) <
         std::min(*compute_transmission_time(written_bytes_, kMaximumWastedRate), kMaximumStagingRetryDelay);
}

void StagingTask::submit_work(JobKind kind, BlockingJob job, EventLoop::Completion completion,
                              std::uint64_t memory_bytes) {
  if (kind == JobKind::kBulk || is_small_upload_) {
    StagingRank rank = rank_;
    rank.is_payload_incomplete = !get_readable_ranges().contains_range({0, content_.payload_bytes});
    return queue_.submit_work(rank, std::move(job), std::move(completion), memory_bytes);
  }
  environment_.loop.submit_work(WorkLane::kRequest, std::move(job), std::move(completion));
}

// Once the parts of a plain file are written, only requests and syncs remain.
StagingTask::JobKind StagingTask::select_finishing_kind() const {
  const bool is_plain_file = !content_.is_directory && content_.compression != Compression::kZstd &&
                             !std::holds_alternative<Path>(source_);
  return is_plain_file ? JobKind::kRequest : JobKind::kBulk;
}

SpaceReservation StagingTask::compute_space_reservation() const {
  return {is_linked_ && !content_.is_directory ? 0 : output_->compute_missing_bytes(written_bytes_),
          get_readable_ranges().contains_range({0, content_.payload_bytes})};
}

// A file that awaits its next contact does not keep a complete one out of the store, nor a file its
// predecessor.
std::uint64_t StagingTask::count_reserved_bytes(bool is_payload_complete) const {
  std::uint64_t reserved_bytes = predecessor_bytes_;
  for (const auto& [name, other] : context_.space_reservations) {
    if (other.is_payload_complete || !is_payload_complete) reserved_bytes += other.size_bytes;
  }
  return reserved_bytes;
}

void StagingTask::check_space(std::uint64_t size_bytes, std::uint64_t reserved_bytes) const {
  if (size_bytes > subtract_saturating(free_bytes_, reserved_bytes)) {
    throw Error(ErrorCode::kStorageExhausted, "cannot stage {}: No space left on device for size_bytes={}",
                object_store_.format_location(descriptor_.key), content_.size_bytes);
  }
}

void StagingTask::reserve_space() {
  written_bytes_ = resumed_parts_.count_bytes();
  const SpaceReservation reservation = compute_space_reservation();
  try {
    check_space(reservation.size_bytes, count_reserved_bytes(reservation.is_payload_complete));
    if (reservation.size_bytes > part_bytes_) context_.space_reservations[staging_name_] = reservation;
  } catch (const Error& error) {
    error_ = error;
  }
}

bool StagingTask::uses_pipeline() const {
  const bool is_file_verbatim =
      content_.compression == Compression::kNone && content_.size_bytes == content_.payload_bytes;
  return !is_linked_ && !std::holds_alternative<Path>(source_) && content_.size_bytes > 0 &&
         content_.payload_bytes > 0 && (is_file_verbatim || content_.compression == Compression::kBlocks);
}

void StagingTask::start_pipeline_jobs() {
  if (!pipeline_) {
    PartPipeline::Options options{.open_reader = std::bind_front(&StagingTask::open_reader, this),
                                  .read_base = read_base_,
                                  .is_store_remote = object_store_.is_remote(),
                                  .total_unhashed_bytes = context_.total_unhashed_bytes};
    if (context_.base_cache && content_.base) {
      if (const auto base =
              context_.base_cache->find_entry(bases_.format_stream_key(), content_.base->sha256))
        options.read_base = std::bind_front(&BaseRangeCache::Entry::read_range, base, read_base_);
      if (retained_sequence_ != 0) {
        cache_entry_ = context_.base_cache->create_entry();
        options.cache_range = std::bind_front(&BaseRangeCache::Entry::write_range, cache_entry_);
      }
    }
    pipeline_.emplace(content_, *output_, std::move(options), std::move(resumed_parts_));
  }
  written_bytes_ = pipeline_->get_written_bytes();
  if (context_.space_reservations.contains(staging_name_))
    context_.space_reservations[staging_name_] = compute_space_reservation();
  save_progress_if_due();
  const IntervalSet readable_ranges = get_readable_ranges();
  while (job_count_ < queue_.get_maximum_running_job_count()) {
    std::optional<PartPipeline::Step> step = pipeline_->take_step(readable_ranges);
    if (!step) break;
    ++job_count_;
    submit_step(std::make_shared<RunningStep>(RunningStep{*std::move(step)}));
  }
  start_listed_jobs(resumption_jobs_);
  try {
    if (job_count_ == 0 && pipeline_->has_started_all_parts()) pipeline_->check_result();
  } catch (const Error& error) {
    error_ = error;
  }
}

void StagingTask::save_progress_if_due() {
  if (is_saving_progress_ || environment_.loop.get_time() < next_save_time_ ||
      written_bytes_ <
          saved_bytes_ + std::max(kMinimumProgressBytes, content_.size_bytes / kMaximumProgressCount))
    return;
  saved_bytes_ = written_bytes_;
  if (pipeline_->get_verified_parts().count_bytes() == 0) return;
  is_saving_progress_ = true;
  next_save_time_ = environment_.loop.get_time() + kMinimumProgressInterval;
  submit_job(
      JobKind::kRequest, phase_,
      [this, parts = pipeline_->get_verified_parts()] { output_->save_progress(parts); },
      [this] { is_saving_progress_ = false; });
}

void StagingTask::start_verification_jobs() {
  for (const Range& range : unverified_ranges_& get_readable_ranges()) {
    for (std::uint64_t index = divide_rounding_up(range.begin, part_bytes_);; ++index) {
      const Range part{index * part_bytes_, std::min((index + 1) * part_bytes_, content_.payload_bytes)};
      if (part.empty() || part.end > range.end) break;
      if (job_count_ >= kMaximumRunningStagingJobs) return;
      unverified_ranges_.remove_range(part);
      submit_job(JobKind::kBulk, phase_, [this, reader = open_reader(), part] {
        verifier_.verify_part(*reader, part, [](ByteView) {});
      });
    }
  }
}

void StagingTask::start_listed_jobs(std::deque<BlockingJob>& jobs) {
  for (; job_count_ < kMaximumRunningStagingJobs && !jobs.empty(); jobs.pop_front())
    submit_job(JobKind::kBulk, phase_, std::move(jobs.front()));
}

void StagingTask::release_resources() {
  pipeline_.reset();
  output_.reset();
  context_.space_reservations.erase(staging_name_);
  if (!cache_entry_) return;
  object_ ? context_.base_cache->add_entry(bases_.format_stream_key(), content_, cache_entry_)
          : context_.base_cache->discard_entry(cache_entry_);
  cache_entry_.reset();
}

void StagingTask::report_result(const StagingResult& result) {
  phase_ = Phase::kDone;
  release_resources();
  const Callback callback = callback_;  // The callback may cancel the task.
  callback(result);
}

// It is retried, because the custody store cannot repair a payload while a staged hard link to it exists.
void StagingTask::discard_staging() {
  if (job_count_ > 0) return;  // The last job's completion calls this again.
  release_resources();
  if (is_batched_) {
    if (!staging_name_.empty()) context_.batcher.discard_staging(std::exchange(staging_name_, {}));
    return;
  }
  EventLoop& loop = environment_.loop;
  submit_work(
      JobKind::kRequest,
      [this] {
        if (saved_bytes_ > 0) context_.staging_progress.remove_progress(staging_name_);
        object_store_.discard_staging(staging_name_);
        if (retained_sequence_ != 0)
          object_store_.discard_staging(format_visible_staging_name(staging_name_));
      },
      [&loop, self = shared_from_this()](const std::optional<Error>& error) {
        if (!error) return;
        spdlog::warn("discarding staging {} will be retried: {}", self->staging_name_, error->what());
        loop.schedule_callback(loop.get_time() + kDiscardRetryDelay, [self] { self->discard_staging(); });
      });
}

std::shared_ptr<PayloadReader> StagingTask::open_reader() const {
  if (const auto* payload = std::get_if<ForeignPayload>(&source_))
    return create_decrypting_reader(payload->reader, cipher_);
  const auto* id = std::get_if<TransferId>(&source_);
  if (!id || environment_.store.get_durable_ranges(*id).empty()) return nullptr;
  return create_decrypting_reader(environment_.store.open_reader(*id), cipher_);
}

// Returns false if the payload needs a base that the store lacks.
bool StagingTask::open_base() {
  if (!content_.base || std::holds_alternative<Path>(source_)) return true;
  read_base_ = bases_.open_base(*content_.base, base_damage_);
  is_base_missing_ = !read_base_;
  return !is_base_missing_;
}

// The link precedes verification, so that the object store notices any write after it. The payload of another
// transfer is copied, because a user who edits one visible file must not change a second.
void StagingTask::begin_object(const PayloadReader* reader, bool is_behind) {
  if (is_resent_base_) verify_or_remove_base(object_store_, descriptor_, content_.size_bytes);
  if (object_store_.is_remote() && descriptor_.key.starts_with("objects/"))
    check_sequence_is_free(object_store_, descriptor_.key);
  auto output = std::make_unique<StagingOutput>(
      object_store_, context_.staging_progress, content_, staging_name_, descriptor_,
      retained_sequence_ == 0
          ? descriptor_
          : bases_.prepare_retention(descriptor_, retained_sequence_, content_.size_bytes));
  resumed_parts_ = output->begin_writing(
      is_behind, /*may_resume=*/content_.size_bytes >= kMinimumProgressBytes && uses_pipeline());
  free_bytes_ = output->measure_free_bytes();
  std::ranges::move(output->take_resumption_jobs(), std::back_inserter(resumption_jobs_));
  output_ = std::move(output);
  if (resumed_parts_.count_bytes() > 0 || retained_sequence_ != 0) return;
  const auto* foreign_payload = std::get_if<ForeignPayload>(&source_);
  if (!reader || content_.compression != Compression::kNone ||
      (foreign_payload && !foreign_payload->may_be_linked))
    return;
  const std::optional<Path> path = reader->get_file_path();
  FileSystem& file_system = environment_.file_system;
  const std::optional<FileStatus> status = path ? file_system.get_status(*path) : std::nullopt;
  is_linked_ =
      status && status->size_bytes == content_.payload_bytes && output_->link_file(file_system, *path);
}

void StagingTask::write_small_file(const std::shared_ptr<PayloadReader>& reader,
                                   std::uint64_t reserved_bytes) {
  begin_object(reader.get(), /*is_behind=*/true);
  const Range payload_range{0, content_.payload_bytes};
  if (content_.compression == Compression::kNone) check_verbatim_content();
  if (!reader || (is_linked_ ? !HashChainVerifier(content_).read_verified_part(*reader, payload_range)
                             : !uses_pipeline()))
    throw Error(ErrorCode::kUnavailable, "the payload of {} is absent or corrupt", descriptor_.key);
  if (is_linked_) return;
  check_space(content_.size_bytes, reserved_bytes);
  PartPipeline pipeline(content_, *output_,
                        {.open_reader = [&] { return std::shared_ptr(reader); },
                         .total_unhashed_bytes = std::make_shared<std::uint64_t>()},
                        {});
  while (const std::optional<PartPipeline::Step> step = pipeline.take_step(payload_range)) {
    step->job();
    step->completion();
  }
  pipeline.check_result();
}

void StagingTask::check_verbatim_content() const {
  if (content_.sha256 != content_.payload_sha256 || content_.size_bytes != content_.payload_bytes)
    throw Error(ErrorCode::kInvalidArgument, "the manifest's file differs from its uncompressed payload");
}

// A finished object may be named by an intent, so no later process may take it over.
void StagingTask::finish_object() {
  if (saved_bytes_ > 0) context_.staging_progress.remove_progress(staging_name_);
  std::tie(object_, staged_base_) = output_->finish_objects(bases_);
}

void StagingTask::finish_bytes(PayloadReader* reader) {
  if (const auto* path = std::get_if<Path>(&source_)) {
    write_stream([&](const ByteSink& sink) { read_local_copy(*path, sink); });
  } else if (content_.payload_bytes == 0) {
    write_stream([](const ByteSink&) {});
  } else if (content_.compression == Compression::kZstd) {
    write_stream([&](const ByteSink& sink) { decompress_payload(reader, sink); });
  } else if (!pipeline_ || content_.compression == Compression::kNone) {
    check_verbatim_content();
  }
  std::ranges::move(output_->begin_unpacking(), std::back_inserter(unpacking_jobs_));
  if (unpacking_jobs_.empty()) finish_object();
}

void StagingTask::write_stream(const std::function<void(const ByteSink&)>& producer) {
  write_verified_parts(*output_, content_.size_bytes, content_.sha256, producer);
}

// The whole payload is already verified, so an invalid zstd stream is its sender's fault and not the disk's.
void StagingTask::decompress_payload(PayloadReader* reader, const ByteSink& sink) const {
  Decompressor decompressor(sink);
  const ByteSink input = [&](ByteView bytes) { decompressor.append_bytes(bytes); };
  if (!reader || !HashChainVerifier(content_).verify_part(*reader, {0, content_.payload_bytes}, input)) {
    throw Error(ErrorCode::kUnavailable, "the payload of {} changed after its verification", descriptor_.key);
  }
}

void StagingTask::read_local_copy(const Path& path, const ByteSink& sink) const {
  FileSystem& file_system = environment_.file_system;
  const std::optional<FileStatus> status = file_system.get_status(path);
  if (!status || status->is_special || status->is_directory != content_.is_directory) {
    throw Error(ErrorCode::kInvalidArgument, "{} is missing or has another file type", path.string());
  }
  if (!content_.is_directory) return BulkReader(file_system, path, CacheMode::kDirect).read_to_end(sink);
  // The store has the layout of another program's archive.
  const Path root = Path(object_store_.format_location(kStagingKey)).parent_path();
  const std::string key = path.lexically_normal().lexically_relative(root.lexically_normal());
  if (!key.starts_with("inbox/")) return TarPacker(file_system, path, CacheMode::kDirect).write_archive(sink);
  object_store_.read_object({key, content_.sha256, /*is_directory=*/true}, sink);
}

}  // namespace obt
