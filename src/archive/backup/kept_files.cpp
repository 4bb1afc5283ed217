// The part of ArchiveFileCopy that keeps a deleted checkpoint in the destination until that has a successor.
#include <ranges>

#include "archive/backup/file_copy.h"

namespace obt {

// A user's deletion of a file that a policy has deleted before needs no successor.
void ArchiveFileCopy::index_replaced_files() {
  replaced_files_.clear();
  deleted_members_.clear();
  const auto add_files = [this](std::span<const CheckpointFile> files, bool are_replaced) {
    for (const CheckpointFile& file : files) {
      if (are_replaced && deletions_.contains(file.key)) replaced_files_[file.key] = file;
      if (file.member) deleted_members_[file.key] = file;
    }
  };
  add_files(cursor_.replaced_files, /*are_replaced=*/true);
  for (const DeletionRecord& record : std::views::values(logs_.deletions)) {
    for (const std::string& key : record.keys) replaced_files_.erase(key);
    add_files(record.replaced_files, /*are_replaced=*/true);
    add_files(record.removed_members, /*are_replaced=*/false);
  }
}

// The commit of a deletion's successor may precede the cursor.
std::vector<CheckpointFile> ArchiveFileCopy::list_successor_candidates() const {
  std::vector<CheckpointFile> files = cursor_.later_files;
  for (const DeletionRecord& record : std::views::values(logs_.deletions))
    std::ranges::copy(record.successors, std::back_inserter(files));
  for (const LoggedFile& file : std::views::join(std::views::values(logs_.files))) {
    if (file.checkpoint && !is_deleted(file)) files.push_back(*file.checkpoint);
  }
  // Lineages are truncated, so only deleted steps may connect a candidate with the run of a kept file.
  std::map<std::pair<std::string, std::string>, RunGraph> graphs;  // By group and history.
  for (const CheckpointFile& file : files) {
    if (file.member) graphs[{file.member->group, file.member->history_id}].add_member(file);
  }
  std::erase_if(files, [this](const CheckpointFile& file) {
    return deletions_.contains(file.key) || errors_.contains(file.key);
  });
  for (CheckpointFile& file : files) {
    if (!file.member || file.member->rank != 0) continue;
    const std::set<std::string>& ancestors =
        graphs.at({file.member->group, file.member->history_id}).list_ancestors(format_run_key(file));
    file.continued_runs.assign(ancestors.begin(), ancestors.end());
  }
  return files;
}

// It reads a file that an earlier copy has written, and repairs it if the source's is intact.
bool ArchiveFileCopy::verify_successor(const CheckpointFile& file) {
  if (intact_keys_.contains(file.key) && !unread_keys_.contains(file.key) && logs_.files.contains(file.key) &&
      logs_.files.at(file.key).size() == 1)
    return true;
  const std::optional<Error> error = copier_.try_job([&] {
    copier_.copy_object({file.key, file.sha256, file.is_directory});
  });
  if (!error) return true;
  // The absence of a deleted file is no error.
  if (copier_.get_source().find_absent_objects({file.key}).empty()) {
    copier_.report_error(file.key, *error);
    const std::scoped_lock lock(mutex_);
    damaged_successors_[file.key] = file;
  }
  return false;
}

std::set<std::string> ArchiveFileCopy::list_unreplaced_keys(const std::set<std::string>& keys) {
  std::vector<CheckpointFile> files;
  for (const std::string& key : keys) {
    if (replaced_files_.contains(key)) files.push_back(replaced_files_.at(key));
  }
  if (files.empty()) return {};
  return successors_.list_unreplaced_keys(files, list_successor_candidates());
}

std::set<std::string> ArchiveFileCopy::list_members_with_failures(const std::set<std::string>& keys,
                                                                  const KeyList& failed_keys) const {
  // The last attempt and step with a failure, by group and history.
  std::map<std::pair<std::string, std::string>, std::pair<std::uint64_t, std::uint64_t>> failed_steps;
  const auto add_failure = [&](const CheckpointFile& file) {
    if (!file.member) return;
    auto& step = failed_steps[{file.member->group, file.member->history_id}];
    step = std::max(step, {file.member->attempt, file.member->step});
  };
  for (const std::string& key : failed_keys) {
    if (damaged_successors_.contains(key)) add_failure(damaged_successors_.at(key));
    if (!logs_.files.contains(key)) continue;
    for (const LoggedFile& file : logs_.files.at(key))
      add_failure(file.checkpoint.value_or(CheckpointFile()));
  }
  std::set<std::string> member_keys;
  for (const auto& [key, file] : deleted_members_) {
    const GroupMember& member = *file.member;
    if (keys.contains(key) &&
        std::pair(member.attempt, member.step) < failed_steps[{member.group, member.history_id}])
      member_keys.insert(key);
  }
  return member_keys;
}

// A deleted step counts as a successor here, because the destination keeps it until it has a successor too.
std::set<std::string> ArchiveFileCopy::list_expendable_members(const std::set<std::string>& stored_keys) {
  const auto identify_step = [](const CheckpointFile& file) {
    const GroupMember& member = *file.member;
    return std::tuple(member.group, member.history_id, member.attempt, member.step, format_run_key(file));
  };
  std::vector<CheckpointFile> files;
  // Whether the destination has each deleted rank.
  std::map<decltype(identify_step(files.front())), std::map<std::uint32_t, bool>> stored_ranks;
  for (const auto& [key, file] : deleted_members_) {
    stored_ranks[identify_step(file)][file.member->rank] |= stored_keys.contains(key);
    if (stored_keys.contains(key)) files.push_back(file);
  }
  std::vector<CheckpointFile> candidates = list_successor_candidates();
  std::ranges::copy_if(files, std::back_inserter(candidates),
                       [this](const CheckpointFile& file) { return replaced_files_.contains(file.key); });
  const std::set<std::string> unreplaced_keys = successors_.list_unreplaced_keys(files, candidates);
  std::set<std::string> keys;
  for (const CheckpointFile& file : files) {
    if (!unreplaced_keys.contains(file.key) ||
        std::ranges::count(std::views::values(stored_ranks.at(identify_step(file))), false) > 0)
      keys.insert(file.key);
  }
  return keys;
}

void ArchiveFileCopy::save_replaced_files(CopyCursor& next_cursor) const {
  for (const std::string& key : unremoved_keys_) {
    if (replaced_files_.contains(key)) next_cursor.replaced_files.push_back(replaced_files_.at(key));
  }
  if (next_cursor.replaced_files.empty()) return;
  Succession succession(list_successor_candidates());
  std::set<std::string> later_keys;
  for (const CheckpointFile& file : next_cursor.replaced_files) {
    std::ranges::copy_if(
        succession.list_later_files(file), std::back_inserter(next_cursor.later_files),
        [&](const CheckpointFile& later_file) { return later_keys.insert(later_file.key).second; });
  }
}

}  // namespace obt
