// The part of an archive's copy that copies and removes visible and recovered files.
#pragma once

#include "archive/backup/log_copy.h"
#include "archive/backup/successor_check.h"

namespace obt {

inline constexpr const char* kObjectsKey = "objects";

// Methods block and throw Error.
class ArchiveFileCopy {
 public:
  // Frees space in the destination, which has deleted files with these digests. Returns whether it has.
  using DuplicateRemover = std::function<bool(const std::set<Sha256Digest>& digests)>;

  ArchiveFileCopy(StoreCopier& copier, const CopyCursor& cursor, LogContents& logs,
                  DuplicateRemover remove_duplicates);

  void list_unlogged_files();  // Call it first, unless the cursor has the ends of the logs.
  // Copies or verifies the files that are not deleted, unless an earlier call has tried them. Returns an
  // error for each file that should exist, and of which the destination has no intact copy.
  const CopyErrors& copy_new_files();
  // Copies the deleted files that the source, as a backup, keeps for lack of a successor.
  void copy_kept_predecessors();
  // The index of the first deletion that would remove a file of the destination before all its successors are
  // copied.
  std::uint64_t find_unsafe_deletion();
  void remove_deleted_files(std::uint64_t end_deletion_index);
  void record_complete_streams() const;
  // The files that are intact in the destination, or whose deletion remove_deleted_files() has applied.
  const std::map<Sha256Digest, std::string>& get_settled_files() const { return settled_files_; }
  // Returns false if a cursor cannot name a file that has failed, because no record does.
  bool save_unfinished_files(CopyCursor& next_cursor) const;

 private:
  struct Deletion {
    std::uint64_t index = 0;
    Sha256Digest sha256{};  // Zero if it is unknown.
  };

  void index_deletions();
  bool is_deleted(const LoggedFile& file) const { return deletion_indices_.contains(file.id); }
  bool are_all_deleted(const std::vector<LoggedFile>& files) const;
  void omit_trusted_files(std::set<std::string>& keys);
  void retry_files_without_space(const std::set<std::string>& keys);
  bool remove_expendable_files();
  std::optional<StagedCopy> stage_file(const std::string& key);
  void expose_file(const StagedCopy& copy);
  void discard_file(const StagedCopy& copy);
  void record_result(const std::string& key, const std::optional<Error>& error);
  std::optional<StagedCopy> stage_logged_file(const std::vector<LoggedFile>& files);
  void copy_unlogged_file(const std::string& key);
  std::set<std::string> list_stored_deleted_keys() const;
  KeyList list_unreplaced_vanished_keys() const;
  std::set<std::string> select_removable_keys(std::set<std::string> keys) const;
  std::set<std::string> list_removable_keys() const {
    return select_removable_keys(list_stored_deleted_keys());
  }
  std::set<std::string> list_unsafe_keys();
  // In kept_files.cpp.
  void index_replaced_files();
  std::vector<CheckpointFile> list_successor_candidates() const;
  bool verify_successor(const CheckpointFile& file);
  // Those of `keys` that a policy has deleted, and for which the destination has no proven successor.
  std::set<std::string> list_unreplaced_keys(const std::set<std::string>& keys);
  // Those of `keys` that are members of a group which has a later member in failed_keys.
  std::set<std::string> list_members_with_failures(const std::set<std::string>& keys,
                                                   const KeyList& failed_keys) const;
  // Those of stored_keys that are members of a step which the destination does not need.
  std::set<std::string> list_expendable_members(const std::set<std::string>& stored_keys);
  void save_replaced_files(CopyCursor& next_cursor) const;

  StoreCopier& copier_;
  const CopyCursor& cursor_;
  LogContents& logs_;
  DuplicateRemover remove_duplicates_;
  std::mutex mutex_;
  KeyList unlogged_keys_;
  std::map<std::string, Deletion> deletions_;  // By key.
  std::map<TransferId, std::uint64_t>
      deletion_indices_;  // Of each push's first deletion that is not revoked.
  std::set<std::string> intact_keys_;
  std::set<std::string> vanished_keys_;  // Neither store has these files, and their loss is recorded.
  std::set<std::string> unremoved_keys_;
  std::map<Sha256Digest, std::string> settled_files_;
  CopyErrors errors_;
  std::map<std::string, CheckpointFile> replaced_files_;   // The deleted files that need a successor, by key.
  std::map<std::string, CheckpointFile> deleted_members_;  // Likewise those that are members of groups.
  std::set<std::string> unread_keys_;                      // The part of intact_keys_ that is only trusted.
  std::map<std::string, CheckpointFile> damaged_successors_;  // In both stores.
  SuccessorCheck successors_{copier_, std::bind_front(&ArchiveFileCopy::verify_successor, this)};
};

}  // namespace obt
