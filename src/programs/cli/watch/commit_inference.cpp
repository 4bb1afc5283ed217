#include "programs/cli/watch/commit_inference.h"

#include "programs/cli/watch/file_completeness.h"
#include "programs/cli/watch/file_names.h"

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

// Whether the marker or tracker still has the mtime with which it committed the recorded save.
bool is_marker_of_record(const Inspection& inspection, const SaveRecord& record) {
  const CheckpointTree& tree = inspection.tree;
  const FileTime time = inspection.marker_write_time
                            ? *inspection.marker_write_time
                            : read_metadata(tree.root.parent_path() / inspection.marker_name).write_time;
  return time >= record.save_time && !tree.find_state_file([&](const Path&, const FileMetadata& file) {
    return file.write_time > record.write_time && file.write_time - time <= time - record.write_time;
  });
}

// Whether the job has rewritten every state file after previous_time, and then copied the marker with its
// mtime over the previous one.
bool is_marker_copied_after_save(const Inspection& inspection, const SaveRecord* record,
                                 FileTime previous_time, bool has_ctime_evidence) {
  const CheckpointTree& tree = inspection.tree;
  const std::size_t file_count =
      std::ranges::count_if(tree.files, [](const auto& entry) { return entry.second.is_state; });
  if (record != nullptr &&
      (file_count < record->state_file_count || is_marker_of_record(inspection, *record)))
    return false;
  const bool is_marker_copied =
      inspection.marker_write_time &&
      (inspection.marker_write_time < read_metadata(tree.get_path(inspection.marker_name)).birth_time ||
       (record != nullptr && inspection.marker_write_time < record->save_time));
  if (!has_ctime_evidence && !is_marker_copied) return false;
  return !tree.find_state_file([&](const Path& path, const FileMetadata& file) {
    if (path == inspection.marker_name) return false;
    if (file.write_time <= previous_time) return true;
    const Completeness completeness = check_state_file_completeness(tree.get_path(path));
    if (completeness != Completeness::kUnknown) return completeness == Completeness::kTruncated;
    const bool is_renamed =
        file.birth_time > previous_time &&
        file.change_time <= read_metadata(tree.get_path(path).parent_path()).write_time + kTimestampTolerance;
    return !has_ctime_evidence && !is_renamed;
  });
}

// A rename also sets the directory's mtime. If a later entry has overwritten that, no state file may have
// been rewritten in place.
bool may_be_renamed_marker(const Inspection& inspection) {
  const Path marker = inspection.tree.get_path(inspection.marker_name);
  const Duration delay = read_metadata(marker.parent_path()).write_time - inspection.marker_change_time;
  if (delay <= kTimestampTolerance) return delay >= -kTimestampTolerance;
  return !inspection.tree.find_state_file([&](const Path&, const FileMetadata& file) {
    return file.write_time > inspection.commit_time && file.birth_time < inspection.commit_time;
  });
}

// A rename right after a copy's last, small file has the same timestamp as that file's creation. So has an
// overwrite that recreates its files, but that needs a name without a step, and starts with the weights.
bool may_hide_rename(const Inspection& inspection, const FileMetadata& directory) {
  const CheckpointTree& tree = inspection.tree;
  const auto is_uncommitted = [&](const Path&, const FileMetadata& file) {
    return file.is_state && file.write_time > inspection.commit_time;
  };
  if (!tree.find_state_file(
          [&](const Path&, const FileMetadata& file) { return file.birth_time == directory.change_time; }))
    return false;
  if (std::ranges::count_if(tree.files,
                            [&](const auto& entry) { return is_uncommitted(entry.first, entry.second); }) > 1)
    return has_numbered_name(tree.root) || inspection.is_marker_oldest;
  return tree.find_state_file(is_uncommitted) == Path("training_args.bin");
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
  if (inspection.tracked_tree) return commit_time;
  const FileTime known_time = record == nullptr ? commit_time : std::max(commit_time, record->write_time);
  if (record != nullptr && tree.compute_version(record->write_time) == record->version) return known_time;

  const FileTime last_write_time = tree.get_last_time(&FileMetadata::write_time);
  const bool has_ctime_evidence = !has_changed_every_file(inspection, last_write_time);
  const bool is_marker_changed_last = inspection.marker_change_time >= last_write_time;
  if (is_marker_changed_last &&
      is_marker_copied_after_save(inspection, record, known_time, has_ctime_evidence))
    return inspection.marker_change_time;
  if (!inspection.marker_write_time || !has_ctime_evidence) return commit_time;
  if (is_marker_changed_last && (record == nullptr || commit_time > record->save_time) &&
      may_be_renamed_marker(inspection))
    return inspection.marker_change_time;

  // A copy writes the marker in any order, and then renames the directory.
  const FileMetadata directory = read_metadata(tree.root);
  const bool may_be_renamed =
      (directory.change_time != directory.write_time || may_hide_rename(inspection, directory)) &&
      directory.change_time >= last_write_time;
  return record == nullptr && may_be_renamed ? find_end_of_copy(tree, commit_time) : commit_time;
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
