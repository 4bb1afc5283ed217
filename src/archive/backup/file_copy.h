// The part of an archive's copy that copies and removes visible and recovered files.
#pragma once

#include "archive/backup/log_copy.h"

namespace obt {

inline constexpr const char* kObjectsKey = "objects";

// Methods block and throw Error.
class ArchiveFileCopy {
 public:
  // Frees space in the destination, which has deleted files with these digests. Returns whether it has.
  using DuplicateRemover = std::function<bool(const std::set<Sha256Digest>& digests)>;

  ArchiveFileCopy(StoreCopier& copier, DuplicateRemover remove_duplicates)
      : copier_(copier), remove_duplicates_(std::move(remove_duplicates)) {}

  void list_unlogged_files(const LogContents& logs);  // Call it first.
  // Copies or verifies the files that are not deleted, unless an earlier call has tried them. Returns an
  // error for each file that should exist, and of which the destination has no intact copy.
  const CopyErrors& copy_new_files(const LogContents& logs);
  // The index of the first deletion that would remove a file of the destination before all its successors are
  // copied.
  std::uint64_t find_unsafe_deletion(const LogContents& logs) const;
  void remove_deleted_files(std::uint64_t end_deletion_index);
  void record_complete_streams(const LogContents& logs) const;
  // Whether the destination has that content as an intact file, or remove_deleted_files() has applied its
  // deletion.
  bool is_content_settled(const Sha256Digest& sha256) const { return settled_contents_.contains(sha256); }

 private:
  struct Deletion {
    std::uint64_t index = 0;
    Sha256Digest sha256{};  // Zero if it is unknown.
  };

  void index_deletions(const LogContents& logs);
  bool is_deleted(const LoggedFile& file) const { return deletion_indices_.contains(file.id); }
  bool are_all_deleted(const std::vector<LoggedFile>& files) const;
  void copy_files(const KeyList& keys, const LogContents& logs);
  bool remove_expendable_files(const LogContents& logs);
  void copy_file(const std::string& key, const LogContents& logs);
  void copy_logged_file(const std::vector<LoggedFile>& files);
  void copy_unlogged_file(const std::string& key);
  std::set<std::string> list_removable_keys() const;
  std::set<std::string> list_unsafe_keys(const LogContents& logs) const;

  StoreCopier& copier_;
  DuplicateRemover remove_duplicates_;
  std::mutex mutex_;
  KeyList unlogged_keys_;
  std::map<std::string, Deletion> deletions_;  // By key.
  std::map<TransferId, std::uint64_t>
      deletion_indices_;  // Of each push's first deletion that is not revoked.
  std::set<std::string> intact_keys_;
  std::set<Sha256Digest> settled_contents_;
  CopyErrors errors_;
};

}  // namespace obt
