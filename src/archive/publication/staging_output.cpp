#include "archive/publication/staging_output.h"

#include <spdlog/spdlog.h>

#include "base/core/rounding.h"

namespace obt {
namespace {

constexpr std::uint64_t kMaximumQuickCopyBytes = 64 * kMebibyte;

}  // namespace

VerifiedParts StagingOutput::begin_writing(bool is_behind, bool may_resume) {
  std::optional<StagingProgress> progress = may_resume ? find_progress() : std::nullopt;
  const bool copies_base =
      progress ? progress->visible_writer_state.empty()
               : store_.is_remote() && (is_behind || content_.size_bytes <= kMaximumQuickCopyBytes);
  first_writer_ = create_writer(staging_name_, first_);
  if (has_base() && !copies_base)
    visible_writer_ = create_writer(format_visible_staging_name(staging_name_), visible_);
  return progress ? resume_staging(*std::move(progress)) : VerifiedParts();
}

// Release 0.4.0 wrote only the base to a directory.
std::optional<StagingProgress> StagingOutput::find_progress() const {
  for (StagingProgress& progress : progress_.load_progress(content_.payload_sha256)) {
    if (progress.descriptor == first_ && !store_.is_staged_by_process(progress.staging_name) &&
        (!has_base() || store_.is_remote() || !progress.visible_writer_state.empty()))
      return std::move(progress);
  }
  return std::nullopt;
}

std::unique_ptr<ObjectWriter> StagingOutput::create_writer(const std::string& name,
                                                           const ObjectDescriptor& descriptor) {
  std::unique_ptr<ObjectWriter> writer = store_.begin_object(name, descriptor);
  writer->set_final_size(content_.size_bytes);
  return writer;
}

// If only the first writer resumes, its parts are written again.
VerifiedParts StagingOutput::resume_staging(StagingProgress progress) {
  const bool is_resumed = first_writer_->resume_staging(progress.staging_name, progress.writer_state) &&
                          (!visible_writer_ || (progress.visible_key == visible_.key &&
                                                visible_writer_->resume_staging(
                                                    format_visible_staging_name(progress.staging_name),
                                                    progress.visible_writer_state)));
  progress_.remove_progress(progress.staging_name);
  if (!is_resumed) return {};
  spdlog::info("event=staging_resumed key={} staged_bytes={}", visible_.key, progress.parts.count_bytes());
  return std::move(progress.parts);
}

std::uint64_t StagingOutput::compute_missing_bytes(std::uint64_t written_bytes) const {
  const std::uint64_t missing_bytes = subtract_saturating(content_.size_bytes, written_bytes);
  if (!has_base()) return missing_bytes;
  return missing_bytes + (visible_writer_ ? missing_bytes : content_.size_bytes);
}

void StagingOutput::save_progress(const VerifiedParts& parts) {
  progress_.save_progress({staging_name_, first_, content_.payload_sha256, parts, first_writer_->save_state(),
                           visible_writer_ ? visible_writer_->save_state() : Bytes(), visible_.key});
}

void StagingOutput::write_part(std::size_t part_index, std::uint64_t offset, ByteView bytes) {
  if (!visible_writer_) return first_writer_->write_part(part_index, offset, bytes);
  store_.run_jobs(
      std::to_array<BlockingJob>({[&] { first_writer_->write_part(part_index, offset, bytes); },
                                  [&] { visible_writer_->write_part(part_index, offset, bytes); }}));
}

void StagingOutput::add_tar_members(const IntervalSet& members) {
  (visible_writer_ ? visible_writer_ : first_writer_)->add_tar_members(members);  // A base is not unpacked.
}

std::vector<BlockingJob> StagingOutput::collect_jobs(std::vector<BlockingJob> (ObjectWriter::*method)()) {
  std::vector<BlockingJob> jobs = std::invoke(method, first_writer_);
  if (visible_writer_) std::ranges::move(std::invoke(method, visible_writer_), std::back_inserter(jobs));
  return jobs;
}

std::pair<StagedObject, std::optional<StagedObject>> StagingOutput::finish_objects(const BaseStore& bases) {
  const StagedObject first = first_writer_->finish_object();
  if (!has_base()) return {first, std::nullopt};
  if (visible_writer_) return {visible_writer_->finish_object(), first};
  bases.retain_base(first);
  try {
    return {
        store_.stage_copy(format_visible_staging_name(staging_name_), visible_, first, content_.size_bytes),
        std::nullopt};
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kInvalidArgument && error.get_code() != ErrorCode::kNotFound) throw;
    throw Error(ErrorCode::kUnavailable, "the retained base changed while it was copied: {}", error.what());
  }
}

}  // namespace obt
