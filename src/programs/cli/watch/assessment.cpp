#include "programs/cli/watch/assessment.h"

#include <fmt/core.h>

#include <cstring>
#include <ranges>

#include "base/core/error.h"
#include "format/manifest/manifest.h"
#include "format/manifest/push_names.h"
#include "programs/cli/watch/commit_inference.h"
#include "programs/cli/watch/file_completeness.h"
#include "programs/cli/watch/file_names.h"
#include "programs/cli/watch/rank_files.h"

namespace obt {
namespace {

using enum Readiness;
using Kind = SaveRecord::Kind;

// A writer may remove its own lock or scratch file this soon after its last write.
constexpr Duration kCleanupTime = 2s;

const SaveRecord* find_last(const std::vector<SaveRecord>& records, const auto& predicate) {
  const auto record = std::find_if(records.rbegin(), records.rend(), predicate);
  return record == records.rend() ? nullptr : &*record;
}

const SaveRecord* find_save_before(const WatchState& state, const Checkpoint& checkpoint, FileTime time) {
  return find_last(state.get_archived(), [&](const SaveRecord& record) {
    return record.identity == checkpoint.identity && record.save_time < time;
  });
}

std::string compute_committed_layout(const Inspection& inspection) {
  return inspection.tree.compute_layout(std::bind_front(is_committed_file, inspection.commit_time));
}

bool has_only_gained_files(const Checkpoint& checkpoint, const SaveRecord& record) {
  return checkpoint.inspection.tree.compute_version(record.write_time) == record.version;
}

// A rank's file differs from another rank's only in its numbers.
bool has_gained_rank(const CheckpointTree& tree, FileTime previous_write_time) {
  std::set<std::string> kinds;
  for (const auto& [file, metadata] : tree.files) {
    if (metadata.is_state && metadata.write_time <= previous_write_time)
      kinds.insert(mask_numbers(file.string()));
  }
  return tree
      .find_state_file([&](const Path& file, const FileMetadata& metadata) {
        return metadata.write_time > previous_write_time &&
               (is_framework_file(file) || kinds.contains(mask_numbers(file.string())));
      })
      .has_value();
}

// A copy can give the marker an older mtime, but only a step of the clock gives it an older ctime. A final
// model's save time can exceed its marker's ctime without a step, so no state file may look restored either.
bool is_marked_after_clock_step(const Inspection& inspection, const SaveRecord& earlier) {
  return inspection.marker_write_time &&
         std::max(inspection.save_time, inspection.marker_change_time) < earlier.save_time &&
         !inspection.tree.find_state_file([&](const Path&, const FileMetadata& file) {
           return file.write_time < earlier.save_time && file.change_time > earlier.save_time &&
                  file.change_time <= FileTime::clock::now();
         });
}

// `cp -p` puts an earlier save back file by file, so that no file is newer than the marker.
bool may_be_partly_restored(const Checkpoint& checkpoint, const SaveRecord& current,
                            const SaveRecord& earlier) {
  if (!checkpoint.inspection.marker_write_time || current.version == earlier.version ||
      current.state_file_count != earlier.state_file_count || current.write_time > earlier.write_time)
    return false;
  return current.save_time == earlier.save_time ||
         checkpoint.inspection.tree.find_state_file([&](const Path&, const FileMetadata& metadata) {
           return metadata.change_time <= earlier.save_time;
         });
}

bool has_files_of(const CheckpointTree& tree, const Inspection& other) {
  return std::ranges::all_of(other.tree.files, [&](const auto& entry) {
    return entry.second.write_time > other.commit_time || is_scratch_file(entry.first) ||
           is_log_file(entry.first) || tree.files.contains(entry.first);
  });
}

bool follows_save(const FileMetadata& file, const SaveRecord& record) {
  return file.write_time >= record.save_time && file.write_time - kSidecarWriteTime <= record.save_time;
}

// A job writes a file with a number in its path, such as eval-100.json, only once, unless its times show
// more.
bool may_be_rewritten_sidecar(const Path& file, const FileMetadata& metadata) {
  if (metadata.is_state || is_scratch_file(file) || is_log_file(file) ||
      (has_appendable_format(file) && file.extension() != ".txt"))
    return false;
  return mask_numbers(file.native()) == file.native() ||
         metadata.birth_time.value_or(metadata.write_time) < metadata.write_time - kFileSettleTime;
}

// The first creation or write of a state file after previous_time. If that is FileTime::min(), a birth time
// may be that of an earlier save.
FileTime find_save_start_time(const Inspection& inspection, FileTime previous_time,
                              const std::set<Path>& excluded_files) {
  FileTime start_time = inspection.save_time;
  for (const auto& [file, metadata] : inspection.tree.files) {
    if (!metadata.is_state || metadata.write_time <= previous_time || excluded_files.contains(file)) continue;
    start_time = std::min(start_time, metadata.write_time);
    if (previous_time != FileTime::min() && metadata.birth_time > previous_time)
      start_time = std::min(start_time, *metadata.birth_time);
  }
  return start_time;
}

ReadinessReport describe_undecided_commit(const Inspection& inspection, const std::string& reason) {
  return {kUndecided, fmt::format("{}, and may belong to another save; if it does not, touch {}", reason,
                                  inspection.marker_name)};
}

}  // namespace

Assessment Assessor::assess_checkpoint(const Checkpoint& checkpoint) const {
  Assessment assessment;
  if (const SaveRecord* record = find_last_record(checkpoint); record && is_archived_as(checkpoint, *record))
    return {record};
  assessment.record = create_record(Kind::kPending, checkpoint);
  try {
    assessment.finding = check_completeness(checkpoint, assessment);
  } catch (const std::runtime_error& error) {
    assessment.finding = {kUnreadable, error.what()};
  }
  try {
    validate_file_name(checkpoint.name);
    validate_key_component(checkpoint.name);
  } catch (const Error& error) {
    assessment.finding = {kUndecided, fmt::format("the archive cannot take its name: {}", error.what())};
  }
  if (!assessment.finding.is_ready()) assessment.record = create_record(Kind::kWaiting, checkpoint);
  return assessment;
}

const SaveRecord* Assessor::find_last_record(const Checkpoint& checkpoint) const {
  const SaveRecord* record = find_last(
      state_.get_archived(), [&](const SaveRecord& other) { return other.identity == checkpoint.identity; });
  if (record != nullptr) return record;
  const std::string name = escape_text(checkpoint.name);
  return find_last(state_.get_archived(), [&](const SaveRecord& other) { return other.name == name; });
}

// With another inode, only the content can show that it is the same checkpoint.
bool Assessor::is_archived_as(const Checkpoint& checkpoint, const SaveRecord& record) const {
  const Inspection& inspection = checkpoint.inspection;
  if (record.identity != checkpoint.identity) return false;
  const bool is_marked_again =
      inspection.is_user_marker &&
      std::min(inspection.save_time, *inspection.marker_write_time) > record.save_time;
  if (is_marked_again || has_completed_sidecar(checkpoint, record)) return false;
  if (checkpoint.version == record.version) return true;
  const SaveRecord current = create_record(Kind::kPushed, checkpoint);
  // The job is deleting it. Without any tensor left, other files count as its state.
  if (current.state_file_count < record.state_file_count && current.write_time <= record.write_time)
    return true;
  if (current.file_count < record.file_count && current.sidecar_time <= record.sidecar_time) return true;
  if (!has_only_gained_files(checkpoint, record) || has_gained_rank(inspection.tree, record.write_time))
    return false;
  // Another tensor file may be a late part of the newest save. In an older one it is an evaluation's output.
  return find_newer_push(checkpoint) != nullptr ||
         !inspection.tree.find_state_file([&](const Path& file, const FileMetadata& metadata) {
           return metadata.write_time > record.write_time && has_tensor_extension(file);
         });
}

std::vector<Path> Assessor::list_completed_sidecars(const Checkpoint& checkpoint,
                                                    const SaveRecord& record) const {
  std::vector<Path> files;
  for (const auto& [file, metadata] : checkpoint.inspection.tree.files) {
    const bool is_outdated =
        (metadata.write_time > record.sidecar_time && state_.was_unfinished(record, file)) ||
        (follows_save(metadata, record) && state_.was_stale(record, file) &&
         !state_.is_unchanged(record, file, metadata.write_time));
    if (is_outdated && !is_unfinished_sidecar(checkpoint.inspection, file)) files.push_back(file);
  }
  return files;
}

bool Assessor::has_completed_sidecar(const Checkpoint& checkpoint, const SaveRecord& record) const try {
  return checkpoint.version == record.version && !list_completed_sidecars(checkpoint, record).empty();
} catch (const std::runtime_error&) {
  return true;  // check_completeness() reports the cause.
}

const SaveRecord* Assessor::find_previous_save(const Checkpoint& checkpoint) const {
  return find_save_before(state_, checkpoint, checkpoint.inspection.save_time);
}

bool Assessor::is_save_archived(const Checkpoint& checkpoint) const {
  const SaveRecord* record = find_last_record(checkpoint);
  return record != nullptr && record->identity == checkpoint.identity &&
         record->save_time == checkpoint.inspection.save_time &&
         !has_gained_rank(checkpoint.inspection.tree, record->write_time);
}

// A file belongs to the save that is nearer in time. One that a job writes shortly before its other files is
// not stale, because its next version belongs to the next save.
std::vector<Path> Assessor::list_stale_files(const Checkpoint& checkpoint) const {
  const Inspection& inspection = checkpoint.inspection;
  const SaveRecord* previous = find_previous_save(checkpoint);
  const std::set<Path> job_files = list_job_files(inspection);
  const FileTime start_time = find_save_start_time(
      inspection, previous == nullptr ? FileTime::min() : previous->write_time, job_files);
  const bool did_job_files_follow_marker = previous != nullptr &&
                                           previous->write_time > previous->save_time &&
                                           previous->layout == compute_framework_layout(inspection);
  const SaveRecord* second_previous =
      previous == nullptr ? nullptr : find_save_before(state_, checkpoint, previous->save_time);
  const auto is_stale = [&](const Path& file, const FileMetadata& metadata) {
    const FileTime time = metadata.write_time;
    const Duration age = start_time - time;
    const bool may_be_rewritten = job_files.contains(file) || may_be_rewritten_sidecar(file, metadata);
    if (previous == nullptr) return may_be_rewritten && age > kSidecarWriteTime;
    // It may have followed a save that has no record.
    if (did_job_files_follow_marker && job_files.contains(file) && time > previous->write_time &&
        age > kSidecarWriteTime)
      return true;
    const bool was_pushed_as_addition = metadata.is_state && !is_framework_file(file) &&
                                        time > previous->save_time && time <= previous->write_time;
    const Duration delay = time - previous->save_time;
    // This save may be early, so a file that was stale in `previous` is also judged by the preceding
    // interval. Without that limit, one misclassified file would remain stale in every later save.
    const bool is_usual_delay = second_previous != nullptr && state_.was_stale_in_save(*previous, file) &&
                                age > 0s && delay < (previous->save_time - second_previous->save_time) / 2;
    return (age > delay || is_usual_delay) &&
           (was_pushed_as_addition || (may_be_rewritten && follows_save(metadata, *previous)));
  };
  std::vector<Path> files;
  for (const auto& [file, metadata] : inspection.tree.files) {
    if (file != inspection.marker_name && is_stale(file, metadata)) files.push_back(file);
  }
  return files;
}

// Whether the save is that of `earlier`, and the job has since replaced only state files that were stale. A
// large file takes long, so the limit is half of the interval between the saves.
bool Assessor::has_replaced_stale_files(const Checkpoint& checkpoint, const SaveRecord* earlier) const {
  const CheckpointTree& tree = checkpoint.inspection.tree;
  if (earlier == nullptr || earlier->identity != checkpoint.identity ||
      earlier->save_time != checkpoint.inspection.save_time ||
      checkpoint.get_write_time() <= earlier->write_time)
    return false;
  const SaveRecord* previous = find_previous_save(checkpoint);
  const Duration maximum_delay = std::max<Duration>(
      kSidecarWriteTime, previous == nullptr ? 0s : (earlier->save_time - previous->save_time) / 2);
  return create_record(Kind::kPending, checkpoint).state_file_count == earlier->state_file_count &&
         !tree.find_state_file([&](const Path& file, const FileMetadata& metadata) {
           return metadata.write_time > earlier->write_time &&
                  (metadata.write_time - earlier->save_time > maximum_delay ||
                   !state_.was_stale(*earlier, file));
         });
}

ReadinessReport Assessor::check_commit(const Checkpoint& checkpoint, SaveRecord& record) const {
  const Inspection& inspection = checkpoint.inspection;
  ReadinessReport finding = check_uncommitted_files(inspection, inspection.commit_time);
  // A save that replaces a file leaves fewer committed files than a whole checkpoint has.
  if (finding.is_ready() ||
      (finding.readiness == kUndecided &&
       (is_recorded_layout(record.layout) || has_sibling_with_layout(checkpoint, record.layout))))
    return {};
  // An earlier save to this directory had the same files before its marker, so the job adds the others.
  if (find_last(state_.get_archived(), [&](const SaveRecord& other) {
        return other.identity == record.identity && other.layout == record.layout &&
               other.save_time < record.save_time && other.state_file_count == record.state_file_count;
      }) != nullptr)
    return {};
  const SaveRecord* earlier = find_pending_record(checkpoint);
  if (earlier == nullptr) earlier = find_last_record(checkpoint);
  if (has_replaced_stale_files(checkpoint, earlier)) return {};
  const FileTime commit_time = infer_commit_time(
      inspection, earlier != nullptr && earlier->identity == checkpoint.identity ? earlier : nullptr);
  if (check_uncommitted_files(inspection, commit_time).is_ready()) {
    record.layout = inspection.tree.compute_layout(std::bind_front(is_committed_file, commit_time));
    if (is_recent(commit_time, inspection.settle_time)) return {kSettling, "it has just changed"};
    return {kReady, finding.reason};
  }
  const std::set<Path> job_files = list_job_files(inspection);  // The job may write them after each marker.
  const auto tensor_file =
      inspection.tree.find_state_file([&](const Path& file, const FileMetadata& metadata) {
        // A copy in progress creates its files in any order, and an overwrite finds them there.
        const bool may_be_copied = earlier == nullptr && metadata.birth_time >= inspection.commit_time;
        return metadata.write_time > inspection.commit_time && has_tensor_extension(file) && !may_be_copied &&
               !job_files.contains(file);
      });
  if (finding.readiness == kUnfinished && tensor_file && !may_have_later_commit(inspection)) return finding;
  return describe_undecided_commit(inspection, finding.reason);
}

ReadinessReport Assessor::check_completeness(const Checkpoint& checkpoint, Assessment& assessment) const {
  const Inspection& inspection = checkpoint.inspection;
  SaveRecord& record = assessment.record;
  const SaveRecord* pending = find_pending_record(checkpoint);
  const bool was_whole = pending != nullptr && pending->version == record.version;
  // A tracker is empty for a moment, and may go back to an earlier step.
  if (!inspection.undeclared_reason.empty() && !(was_whole && inspection.tracked_tree))
    return {kUnfinished, inspection.undeclared_reason};
  ReadinessReport content_finding = check_file_contents(inspection);
  if (!content_finding.is_ready() && content_finding.readiness != kSettling) return content_finding;
  ReadinessReport commit_finding = check_commit(checkpoint, record);
  if (!commit_finding.is_ready()) return commit_finding;
  // The rename of a directory, which commit_time includes, does not commit an overwrite of a recorded save.
  const FileTime marker_time = inspection.marker_write_time
                                   ? std::max(*inspection.marker_write_time, inspection.save_time)
                                   : inspection.commit_time;
  for (const SaveRecord* earlier : {pending, find_last_record(checkpoint)}) {
    if (earlier == nullptr || earlier->identity != checkpoint.identity || inspection.tree.is_single_file() ||
        inspection.save_time > earlier->save_time || is_marked_after_clock_step(inspection, *earlier) ||
        has_replaced_stale_files(checkpoint, earlier))
      continue;
    const auto is_rewritten = [&](const Path& path, const FileMetadata& metadata) {
      return metadata.write_time > std::max(earlier->write_time, marker_time) &&
             (earlier->is_certainly_whole || !may_follow_marker(path));
    };
    if (const auto file = inspection.tree.find_state_file(is_rewritten);
        file && !has_only_gained_files(checkpoint, *earlier)) {
      const std::string reason =
          fmt::format("{} was written again after {}", file->string(), inspection.marker_name);
      const std::set<Path> job_files = list_job_files(inspection);
      if (inspection.tree.find_state_file([&](const Path& path, const FileMetadata& metadata) {
            return is_rewritten(path, metadata) && !job_files.contains(path);
          }))
        return {kUnfinished, reason};
      return describe_undecided_commit(inspection, reason);
    }
    if (may_be_partly_restored(checkpoint, record, *earlier)) {
      return {
          kUndecided,
          fmt::format("some of its files were replaced by older ones; if all belong to one save, touch {}",
                      inspection.marker_name)};
    }
  }
  ReadinessReport finding = check_ranks(checkpoint, record);
  if (!finding.is_ready()) return finding;
  assessment.is_partly_deleted = is_partly_deleted(checkpoint, record);
  if (assessment.is_partly_deleted) return {kUnfinished, "files were deleted from it after it was finished"};
  const FileTime change_time = inspection.tree.get_last_time(&FileMetadata::change_time);
  const FileTime commit_time = inspection.tracked_tree ? FileTime::min() : inspection.commit_time;
  if (!was_whole &&
      (is_recent(change_time, inspection.settle_time) || is_recent(commit_time, inspection.settle_time)))
    return {kSettling, "it has just changed"};
  if (finding.reason.empty()) finding = commit_finding;
  return finding.reason.empty() || !content_finding.is_ready() ? content_finding : finding;
}

ReadinessReport Assessor::check_ranks(const Checkpoint& checkpoint, SaveRecord& record) const {
  const Inspection& inspection = checkpoint.inspection;
  // The last write of an earlier save. A file that was added to this save is newer than its save time.
  FileTime previous_time = state_.get_old_write_time(checkpoint);
  const SaveRecord* pending = find_pending_record(checkpoint);
  for (const SaveRecord* earlier : {pending, find_last_record(checkpoint)}) {
    if (earlier != nullptr && earlier->save_time < inspection.save_time)
      previous_time = std::max(previous_time, earlier->write_time);
  }
  const bool was_whole = pending != nullptr && pending->version == record.version;
  const RankReport ranks = check_rank_files(inspection.tree, previous_time);
  if (!ranks.missing_reason.empty()) return {kUnfinished, ranks.missing_reason};
  record.world_size = ranks.world_size;
  record.uncounted_rank_file_count = ranks.is_count_recorded ? 0 : ranks.file_count;
  record.is_certainly_whole = was_whole ? pending->is_certainly_whole
                                        : record.uncounted_rank_file_count == 0 && !ranks.may_have_stale_file;
  if (inspection.tracked_tree && !was_whole) {
    const RankReport report = ranks.file_count > 0 ? ranks : check_megatron_files(inspection.tree);
    if (!report.missing_reason.empty()) return {kUnfinished, report.missing_reason};
    const auto stale_file = inspection.tree.find_state_file(
        [&](const Path&, const FileMetadata& metadata) { return metadata.write_time <= previous_time; });
    if (stale_file && ranks.file_count == 0 && inspection.tree.count_files("*.distcp") == 0)
      return {kUndecided, stale_file->string() + " is from the previous save"};
    if (ReadinessReport finding =
            compare_with_tracked(inspection, ranks.world_size > 0 || report.is_count_recorded);
        !finding.is_ready() && !is_recorded_layout(record.layout))
      return finding;
  }
  // Without a recorded count, the previous save is the evidence, until a later one confirms the new count.
  const auto is_previous = [&](const SaveRecord& other) {
    return other.kind != Kind::kWaiting && other.run == checkpoint.run &&
           other.save_time < inspection.save_time;
  };
  const SaveRecord* previous = find_last(state_.get_unpushed(), is_previous);
  if (previous == nullptr) previous = find_last(state_.get_archived(), is_previous);
  if (previous != nullptr && ranks.file_count > 0 && previous->world_size == ranks.world_size &&
      ranks.file_count < previous->uncounted_rank_file_count &&
      !has_sibling_with_layout(checkpoint, record.layout)) {
    return {kUndecided,
            fmt::format("it has {} files of ranks, {} had {}, and no file records how many there are",
                        ranks.file_count, previous->name, previous->uncounted_rank_file_count)};
  }
  return {kReady, record.is_certainly_whole ? "" : "its files do not show that every rank has written"};
}

// Rotation follows a later save, or comes long after the checkpoint's own.
bool Assessor::is_partly_deleted(const Checkpoint& checkpoint, const SaveRecord& record) const {
  const CheckpointTree& tree = checkpoint.inspection.tree;
  if (!checkpoint.inspection.member_names.empty()) return false;
  if (const SaveRecord* pending = find_pending_record(checkpoint);
      pending != nullptr && record.save_time <= pending->save_time &&
      !is_marked_after_clock_step(checkpoint.inspection, *pending)) {
    return record.file_count < pending->file_count ||
           (!has_only_gained_files(checkpoint, *pending) && !has_replaced_stale_files(checkpoint, pending));
  }
  // A file that is added later hides the removal from the times.
  if (!tree.removal_time && !state_.has_note("deleted " + checkpoint.identity + checkpoint.version))
    return false;
  // The removed entry was no part of the checkpoint, like an editor's swap file.
  if (std::ranges::any_of(checkpoints_, [&](const Checkpoint& other) {
        return other.identity != checkpoint.identity && other.inspection.undeclared_reason.empty() &&
               !other.inspection.tree.removal_time &&
               compute_committed_layout(other.inspection) == record.layout &&
               has_files_of(tree, other.inspection);
      }))
    return false;
  if (!tree.removal_time) return true;
  FileTime change_time = FileTime::min();
  for (const auto& [file, metadata] : tree.files) change_time = std::max(change_time, metadata.change_time);
  return *tree.removal_time - kCleanupTime > change_time ||
         std::ranges::any_of(checkpoints_, [&](const Checkpoint& other) {
           const FileTime time = other.inspection.save_time;
           return other.inspection.undeclared_reason.empty() && time > record.save_time &&
                  time <= tree.removal_time;
         });
}

const SaveRecord* Assessor::find_pending_record(const Checkpoint& checkpoint) const {
  return find_last(state_.get_unpushed(), [&](const SaveRecord& record) {
    return record.kind == Kind::kPending && record.identity == checkpoint.identity;
  });
}

bool Assessor::is_recorded_layout(const std::string& layout) const {
  const auto has_layout = [&](const SaveRecord& record) { return record.layout == layout; };
  return std::ranges::any_of(state_.get_archived(), has_layout) ||
         std::ranges::any_of(state_.get_unpushed(), has_layout);
}

bool Assessor::has_sibling_with_layout(const Checkpoint& checkpoint, const std::string& layout) const {
  return std::ranges::any_of(checkpoints_, [&](const Checkpoint& other) {
    return other.identity != checkpoint.identity && other.version != checkpoint.version &&
           other.run == checkpoint.run && other.inspection.undeclared_reason.empty() &&
           compute_committed_layout(other.inspection) == layout;
  });
}

const SaveRecord* Assessor::find_newer_push(const Checkpoint& checkpoint) const {
  // Runs do not wait for each other's ranks. A time in the future shows that the clock was set back.
  const FileTime save_time = checkpoint.inspection.save_time;
  const FileTime completion_time =
      std::max(save_time, checkpoint.inspection.tree.get_last_time(
                              &FileMetadata::write_time,
                              [](const Path& file, const FileMetadata&) { return may_follow_marker(file); }));
  const FileTime now = FileTime::clock::now();
  const SaveRecord* own_record = find_last_record(checkpoint);
  return find_last(state_.get_archived(), [&](const SaveRecord& record) {
    if (record.kind != Kind::kPushed || record.identity == checkpoint.identity || record.save_time > now)
      return false;
    // The order of the pushes decides between equal times, and after a step of the clock.
    if (own_record != nullptr && own_record->identity == checkpoint.identity &&
        save_time <= own_record->save_time)
      return &record > own_record || own_record->kind != Kind::kPushed;
    if (checkpoint.inspection.is_marker_oldest && record.run == checkpoint.run &&
        mask_numbers(record.name) == mask_numbers(checkpoint.name) &&
        strverscmp(record.name.c_str(), checkpoint.name.c_str()) < 0)
      return false;
    return record.save_time > (record.run == checkpoint.run ? save_time : completion_time);
  });
}

// Most formats give each save of a model the same size. A size that repeats is that of another model.
std::optional<std::uint64_t> Assessor::find_larger_expected_size(const Checkpoint& checkpoint) const {
  if (!checkpoint.inspection.tree.is_single_file() ||
      check_state_file_completeness(checkpoint.get_path()) != Completeness::kUnknown ||
      has_plausible_end(checkpoint.get_path()))
    return std::nullopt;
  const std::uint64_t size_bytes = checkpoint.inspection.tree.files.at({}).size_bytes;
  const std::uint64_t tolerance_bytes =
      std::min(kKibibyte, size_bytes / 100);  // For numbers of variable length.
  const std::string series = mask_numbers(escape_text(checkpoint.name));
  std::vector<std::uint64_t> sizes;
  for (auto record = state_.get_archived().rbegin(); record != state_.get_archived().rend(); ++record) {
    if (record->kind == Kind::kCopy || record->run != checkpoint.run || mask_numbers(record->name) != series)
      continue;
    if (std::max(record->size_bytes, size_bytes) - std::min(record->size_bytes, size_bytes) <=
        tolerance_bytes)
      return std::nullopt;
    if (record->kind == Kind::kPushed) sizes.push_back(record->size_bytes);
  }
  if (sizes.size() < 2 || sizes[0] != sizes[1] || size_bytes > sizes[0]) return std::nullopt;
  return sizes[0];
}

// Files that the original gained after its push do not count.
bool Assessor::has_additional_files(const Checkpoint& checkpoint, const SaveRecord& original) const {
  const auto current = std::ranges::find(checkpoints_, original.identity, &Checkpoint::identity);
  return create_record(Kind::kCopy, checkpoint).file_count >
         std::max(original.file_count,
                  current == checkpoints_.end() ? 0 : create_record(Kind::kCopy, *current).file_count);
}

// A new save with the content of the newest push cannot make an older checkpoint `latest`, so it is pushed.
const SaveRecord* Assessor::find_original(const Checkpoint& checkpoint, const std::string& content) const {
  const std::vector<SaveRecord>& records = state_.get_archived();
  const SaveRecord* newest =
      find_last(records, [](const SaveRecord& record) { return record.kind == Kind::kPushed; });
  const SaveRecord* own_record = find_last_record(checkpoint);
  const bool has_own_inode = own_record != nullptr && own_record->identity == checkpoint.identity;
  if (has_own_inode && checkpoint.inspection.is_user_marker &&
      checkpoint.inspection.save_time > own_record->save_time && checkpoint.version == own_record->version)
    return nullptr;  // Its marker was written again.
  return find_last(records, [&](const SaveRecord& record) {
    if (record.kind == Kind::kCopy) return false;
    const bool has_same_times = record.version == checkpoint.version;
    if (record.content == kUnknownDigest)
      return has_same_times && record.save_time >= checkpoint.inspection.save_time;
    // A job may keep its progress in text, beside a binary file that every save shares.
    if (record.content != content || !checkpoint.inspection.tree.has_sidecars(record.sidecars)) return false;
    if (has_same_times) return true;
    // A job that writes a file again, or restores its earlier content, has made that its newest checkpoint.
    if (record.has_location_of(checkpoint)) return !has_own_inode && own_record->content == content;
    return (newest == nullptr || newest->content != content) && !has_additional_files(checkpoint, record);
  });
}

}  // namespace obt
