#include "cli/watch/commit_inference.h"

#include "cli/watch/file_completeness.h"
#include "cli/watch/file_names.h"

namespace obt {
namespace {

constexpr Duration kTimestampTolerance = 10ms;  // Between the timestamps that one rename() sets.
constexpr Duration kMaximumCopyGap = 5s;        // From a copy's last write to its creation of the next file.

// As by `chmod -R` or `cp -al`, after which no ctime says anything.
bool has_changed_every_file(const Inspection& inspection, FileTime last_write_time) {
  return !inspection.tree.find_state_file([&](const Path& path, const FileMetadata& file) {
    return path != inspection.marker_name && file.change_time <= last_write_time;
  });
}

// Whether each state file was written after previous_time, and is whole by its format.
bool has_only_new_whole_files(const Inspection& inspection, FileTime previous_time) {
  return !inspection.tree.find_state_file([&](const Path& path, const FileMetadata& file) {
    return path != inspection.marker_name &&
           (file.write_time <= previous_time ||
            check_state_file_completeness(inspection.tree.get_path(path)) != Completeness::kComplete);
  });
}

// The last write of the state files that were created one after another since commit_time.
FileTime find_end_of_copy(const CheckpointTree& tree, FileTime commit_time) {
  std::multimap<FileTime, FileTime> write_times_by_birth;
  for (const auto& [path, file] : tree.files) {
    if (file.is_state && file.birth_time && *file.birth_time >= commit_time)
      write_times_by_birth.emplace(*file.birth_time, file.write_time);
  }
  for (const auto& [birth_time, write_time] : write_times_by_birth) {
    if (birth_time - commit_time <= kMaximumCopyGap) commit_time = std::max(commit_time, write_time);
  }
  return commit_time;
}

}  // namespace

FileTime infer_commit_time(const Inspection& inspection, const SaveRecord* record) {
  const CheckpointTree& tree = inspection.tree;
  const FileTime commit_time = inspection.commit_time;
  if (!inspection.marker_write_time) return commit_time;
  const FileTime known_time = record == nullptr ? commit_time : std::max(commit_time, record->write_time);
  if (record != nullptr && tree.compute_version(record->write_time) == record->version) return known_time;

  const FileTime last_write_time = tree.get_last_time(&FileMetadata::write_time);
  const std::size_t recorded_file_count = record == nullptr ? 0 : record->state_file_count;
  const bool has_ctime_evidence = !has_changed_every_file(inspection, last_write_time);
  if (inspection.marker_change_time >= last_write_time) {
    // The marker was copied over the previous one. A save of one file cannot be a mixture.
    const std::size_t file_count =
        std::ranges::count_if(tree.files, [](const auto& entry) { return entry.second.is_state; });
    if ((has_ctime_evidence || recorded_file_count == 1) && file_count >= recorded_file_count &&
        has_only_new_whole_files(inspection, known_time))
      return inspection.marker_change_time;
    // A new marker was the last entry that its directory gained.
    const FileMetadata parent = read_metadata(tree.get_path(inspection.marker_name).parent_path());
    if (has_ctime_evidence && (record == nullptr || commit_time > record->save_time) &&
        std::chrono::abs(parent.write_time - inspection.marker_change_time) <= kTimestampTolerance)
      return inspection.marker_change_time;
  }

  // A copy writes the marker in any order, and then renames the directory. No job resumes and saves the same
  // step again within kMaximumCopyGap, but it may overwrite a directory whose name has no step.
  const FileMetadata directory = read_metadata(tree.root);
  // A rename right after a copy's last, small file has the same timestamp as that file's creation.
  const bool may_hide_rename = tree.find_state_file([&](const Path&, const FileMetadata& file) {
    return file.birth_time == directory.change_time;
  }) && std::ranges::count_if(tree.files, [&](const auto& entry) {
          return entry.second.is_state && entry.second.write_time > commit_time;
        }) > 1;
  const bool may_be_renamed = (directory.change_time != directory.write_time || may_hide_rename) &&
                              directory.change_time >= last_write_time;
  if (record == nullptr && has_ctime_evidence && may_be_renamed &&
      (has_numbered_name(tree.root) || inspection.is_marker_oldest))
    return find_end_of_copy(tree, commit_time);
  return commit_time;
}

bool may_have_later_commit(const Inspection& inspection) {
  const FileTime last_write_time = inspection.tree.get_last_time(&FileMetadata::write_time);
  return inspection.marker_change_time > last_write_time ||
         (inspection.marker_write_time && read_metadata(inspection.tree.root).change_time > last_write_time);
}

void RenameTracker::update_commit_times(ScanResult& result, FileTime scan_start_time) {
  std::map<std::string, FileTime> rename_times;
  for (Checkpoint& checkpoint : result.checkpoints) {
    if (const auto entry = temporary_times_.find(checkpoint.identity); entry != temporary_times_.end()) {
      // An entry that the directory gained after its rename has overwritten the ctime.
      const FileMetadata& directory = checkpoint.metadata;
      rename_times_[entry->first] =
          directory.change_time == directory.write_time ? entry->second : directory.change_time;
    }
    const auto entry = rename_times_.find(checkpoint.identity);
    if (entry == rename_times_.end() || !checkpoint.inspection.marker_write_time) continue;
    checkpoint.inspection.commit_time = std::max(checkpoint.inspection.commit_time, entry->second);
    rename_times.insert(*entry);
  }
  rename_times_ = std::move(rename_times);
  temporary_times_.clear();
  for (const std::string& identity : result.temporary_identities)
    temporary_times_[identity] = scan_start_time;
}

}  // namespace obt
