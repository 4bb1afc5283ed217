#include "publication/staging_task.h"

#include <spdlog/spdlog.h>

#include "content/tar_packer.h"
#include "content/zstd_stream.h"
#include "core/rounding.h"
#include "publication/part_writer.h"

namespace obt {
namespace {

constexpr std::uint64_t kMaximumConcurrentPartBytes = kMaximumRunningStagingJobs * kMinimumPartBytes;
constexpr std::uint64_t kMaximumSmallObjectBytes = kMebibyte;
constexpr Duration kDiscardRetryDelay = 2s;
constexpr Duration kBaseDamageLifetime = 60s;  // Checking a damaged copy again reads the whole file.

}  // namespace

StagingTask::StagingTask(PublisherContext& context, const StagingTarget& target, const Manifest& manifest,
                         StagingSource source, Callback callback)
    : environment_(context.environment),
      object_store_(context.object_store),
      is_small_upload_(object_store_.is_remote() && manifest.content->size_bytes <= kMaximumSmallObjectBytes),
      queue_(is_small_upload_ ? context.small_upload_queue : context.bulk_queue),
      descriptor_{target.key, manifest.content->sha256, manifest.content->is_directory},
      content_(std::holds_alternative<ForeignPayload>(source) ? *std::get<ForeignPayload>(source).content
                                                              : *manifest.content),
      bases_(object_store_, target.visible_prefix, manifest.stream),
      retained_sequence_(manifest.content->can_be_base && !context.is_inbox ? target.sequence : 0),
      is_resent_base_(is_supply_stream(manifest.stream) &&
                      manifest.stream.ends_with(format_hex(content_.sha256))),
      known_base_damage_(context.base_damage),
      rank_(compute_staging_rank(manifest, environment_.loop.get_time())),
      source_(std::move(source)),
      staging_name_(object_store_.create_staging_name()),
      base_staging_name_(retained_sequence_ == 0 ? "" : object_store_.create_staging_name()),
      part_bytes_(compute_part_bytes(content_.size_bytes)),
      callback_(std::move(callback)),
      verifier_(content_) {
  if (!std::holds_alternative<Path>(source_)) unread_ranges_.add_range({0, content_.payload_bytes});
}

void StagingTask::start_jobs() {
  if (!callback_) return discard_staging();
  if (phase_ == Phase::kBegin) {
    if (job_count_ == 0) start_first_job();
    return;
  }
  if (phase_ == Phase::kDone) return;
  if (is_base_missing_) return report_result(MissingBase{});
  if (!error_) phase_ == Phase::kParts ? start_part_jobs() : start_unpacking_jobs();
  if (job_count_ > 0) return;
  if (const IntervalSet ranges = verifier_.get_corrupt_ranges(); !ranges.empty())
    return report_result(ranges);
  if (error_) return handle_error();
  if (object_) return report_result(*object_);
  if (phase_ == Phase::kUnpacking) {
    submit_job(JobKind::kBulk, phase_, [this] { object_ = writer_->finish_object(); });
  } else if (unread_ranges_.empty()) {
    submit_job(select_finishing_kind(), Phase::kUnpacking,
               [this, reader = open_reader()] { finish_bytes(reader.get()); });
  }
}

void StagingTask::start_first_job() {
  // A resent base replaces an unreadable one, which may be the last copy until the payload is complete.
  const auto* id = std::get_if<TransferId>(&source_);
  if (is_resent_base_ && id != nullptr && environment_.store.get_durable_ranges(*id) != unread_ranges_)
    return;
  const MonotonicTime now = environment_.loop.get_time();
  std::erase_if(known_base_damage_,
                [&](const auto& item) { return now - item.second.second >= kBaseDamageLifetime; });
  if (content_.base && known_base_damage_.contains(content_.base->sha256))
    base_damage_ = known_base_damage_.at(content_.base->sha256).first;
  submit_job(
      JobKind::kRequest, Phase::kParts,
      [this, reader = open_reader()] {
        if (open_base()) begin_object(reader.get());
      },
      [this] { record_base_damage(); });
}

void StagingTask::handle_error() {
  if (!content_.base || error_->get_code() != ErrorCode::kNotFound) return report_result(*error_);
  error_ = Error(ErrorCode::kUnavailable, "{}", error_->what());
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
    --job_count_;
    if (!error) handle_success();
    if (!error_) error_ = error;
    phase_ = next_phase;
    start_jobs();
  };
  submit_work(kind, std::move(job), completion);
}

void StagingTask::submit_work(JobKind kind, BlockingJob job, EventLoop::Completion completion) {
  if (kind == JobKind::kBulk || is_small_upload_)
    return queue_.submit_work(rank_, std::move(job), std::move(completion));
  environment_.loop.submit_work(WorkLane::kRequest, std::move(job), std::move(completion));
}

// Once the parts of a plain file are written, only requests and syncs remain.
StagingTask::JobKind StagingTask::select_finishing_kind() const {
  const bool is_plain_file = !content_.is_directory && content_.compression != Compression::kZstd &&
                             !std::holds_alternative<Path>(source_);
  return is_plain_file ? JobKind::kRequest : JobKind::kBulk;
}

void StagingTask::start_part_jobs() {
  if (content_.compression == Compression::kBlocks && !std::holds_alternative<Path>(source_))
    return start_decoding_jobs();
  IntervalSet readable_ranges = unread_ranges_;
  if (const auto* id = std::get_if<TransferId>(&source_))
    readable_ranges &= environment_.store.get_durable_ranges(*id);
  for (const Range& range : readable_ranges) {
    for (std::uint64_t index = divide_rounding_up(range.begin, part_bytes_);; ++index) {
      const Range part{index * part_bytes_, std::min((index + 1) * part_bytes_, content_.payload_bytes)};
      if (part.empty() || part.end > range.end) break;
      if (job_count_ >= 2 && job_count_ * part_bytes_ >= kMaximumConcurrentPartBytes) return;
      unread_ranges_.remove_range(part);
      submit_job(JobKind::kBulk, phase_,
                 [this, reader = open_reader(), part] { process_part(*reader, part); });
    }
  }
}

void StagingTask::start_decoding_jobs() {
  if (!pipeline_) {
    pipeline_.emplace(content_, verifier_, *writer_, std::bind_front(&StagingTask::open_reader, this),
                      read_base_);
  }
  IntervalSet missing_ranges = unread_ranges_;
  const auto* id = std::get_if<TransferId>(&source_);
  missing_ranges -= id != nullptr ? environment_.store.get_durable_ranges(*id) : unread_ranges_;
  const std::uint64_t readable_bytes =
      missing_ranges.empty() ? content_.payload_bytes : missing_ranges.front().begin;
  while (std::optional<DecodingPipeline::Step> step = pipeline_->take_step(readable_bytes))
    submit_job(JobKind::kBulk, phase_, std::move(step->job), std::move(step->completion));
  if (pipeline_->has_read_payload()) unread_ranges_.clear();
}

void StagingTask::start_unpacking_jobs() {
  while (job_count_ < kMaximumRunningStagingJobs && next_unpacking_index_ < unpacking_jobs_.size()) {
    submit_job(JobKind::kBulk, phase_, std::move(unpacking_jobs_[next_unpacking_index_++]));
  }
}

void StagingTask::report_result(const StagingResult& result) {
  phase_ = Phase::kDone;
  writer_.reset();
  const Callback callback = callback_;  // The callback may cancel the task.
  callback(result);
}

// It is retried, because the custody store cannot repair a payload while a staged hard link to it exists.
void StagingTask::discard_staging() {
  if (job_count_ > 0) return;  // The last job's completion calls this again.
  writer_.reset();
  EventLoop& loop = environment_.loop;
  submit_work(
      JobKind::kRequest,
      [this] {
        object_store_.discard_staging(staging_name_);
        if (retained_sequence_ != 0) object_store_.discard_staging(base_staging_name_);
      },
      [&loop, self = shared_from_this()](const std::optional<Error>& error) {
        if (!error) return;
        spdlog::warn("discarding staging {} will be retried: {}", self->staging_name_, error->what());
        loop.schedule_callback(loop.get_time() + kDiscardRetryDelay, [self] { self->discard_staging(); });
      });
}

std::shared_ptr<PayloadReader> StagingTask::open_reader() const {
  if (const auto* payload = std::get_if<ForeignPayload>(&source_)) return payload->reader;
  const auto* id = std::get_if<TransferId>(&source_);
  if (!id || environment_.store.get_durable_ranges(*id).empty()) return nullptr;
  return environment_.store.open_reader(*id);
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
void StagingTask::begin_object(const PayloadReader* reader) {
  if (is_resent_base_) verify_or_remove_base(object_store_, descriptor_, content_.size_bytes);
  writer_ = object_store_.begin_object(staging_name_, descriptor_);
  if (retained_sequence_ != 0) {
    writer_ = bases_.retain_file(
        std::move(writer_), base_staging_name_,
        {.sequence = retained_sequence_, .size_bytes = content_.size_bytes, .sha256 = content_.sha256});
  }
  if (!reader || content_.compression != Compression::kNone || !std::holds_alternative<TransferId>(source_))
    return;
  const std::optional<Path> path = reader->get_file_path();
  FileSystem& file_system = environment_.file_system;
  const std::optional<FileStatus> status = path ? file_system.get_status(*path) : std::nullopt;
  is_linked_ =
      status && status->size_bytes == content_.payload_bytes && writer_->link_file(file_system, *path);
}

void StagingTask::process_part(PayloadReader& reader, Range part) {
  if (is_linked_ || content_.compression != Compression::kNone) {
    verifier_.verify_part(reader, part, [](ByteView) {});
  } else if (const std::optional<Buffer> bytes = verifier_.read_verified_part(reader, part)) {
    writer_->write_part(part.begin / part_bytes_, part.begin, bytes->get_view());
  }
}

void StagingTask::finish_bytes(PayloadReader* reader) {
  if (const auto* path = std::get_if<Path>(&source_)) {
    write_stream([&](const ByteSink& sink) { read_local_copy(*path, sink); });
  } else if (content_.payload_bytes == 0) {
    write_stream([](const ByteSink&) {});
  } else if (pipeline_) {
    pipeline_->check_result();
  } else if (content_.compression == Compression::kZstd) {
    write_stream([&](const ByteSink& sink) { decompress_payload(reader, sink); });
  } else if (content_.sha256 != content_.payload_sha256 || content_.size_bytes != content_.payload_bytes) {
    throw Error(ErrorCode::kInvalidArgument, "the manifest's file differs from its uncompressed payload");
  }
  unpacking_jobs_ = writer_->begin_unpacking();
  if (unpacking_jobs_.empty()) object_ = writer_->finish_object();
}

void StagingTask::write_stream(const std::function<void(const ByteSink&)>& producer) {
  write_verified_parts(*writer_, content_.size_bytes, content_.sha256, producer);
}

// The whole payload is already verified, so an invalid zstd stream is its sender's fault and not the disk's.
void StagingTask::decompress_payload(PayloadReader* reader, const ByteSink& sink) const {
  Decompressor decompressor(sink);
  const ByteSink input = [&](ByteView bytes) { decompressor.append_bytes(bytes); };
  if (!reader || !ChainVerifier(content_).verify_part(*reader, {0, content_.payload_bytes}, input)) {
    throw Error(ErrorCode::kUnavailable, "the payload of {} changed after its verification", descriptor_.key);
  }
}

void StagingTask::read_local_copy(const Path& path, const ByteSink& sink) const {
  FileSystem& file_system = environment_.file_system;
  const std::optional<FileStatus> status = file_system.get_status(path);
  if (!status || status->is_special || status->is_directory != content_.is_directory) {
    throw Error(ErrorCode::kInvalidArgument, "{} is missing or has another file type", path.string());
  }
  if (content_.is_directory) return TarPacker(file_system, path, CacheMode::kDirect).write_archive(sink);
  BulkReader(file_system, path, CacheMode::kDirect).read_to_end(sink);
}

}  // namespace obt
