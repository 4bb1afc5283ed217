// The payload directory: allocates file numbers, and deletes only the files that it can account for.
#pragma once

#include <set>

#include "custody/store/journal/journal.h"
#include "custody/store/payload/file_storage.h"

namespace obt {

// The journal table whose keys are the file numbers of removed payloads, until their files are gone.
inline constexpr std::uint32_t kRemovedFilesTable = 126;

// Call it on the loop's thread only.
class PayloadDirectory {
 public:
  PayloadDirectory(Path data_directory, std::shared_ptr<FileCache> file_cache, Journal& journal,
                   EventLoop& loop, DiskProblems& problems);

  // Start-up: load_removal() for each key of kRemovedFilesTable, then reconcile_files(), which blocks. It
  // deletes or quarantines the files that are not among `indexed_numbers`, and returns the numbers that have
  // no file.
  void load_removal(std::uint64_t file_number) { removed_numbers_.insert(file_number); }
  std::set<std::uint64_t> reconcile_files(const std::set<std::uint64_t>& indexed_numbers,
                                          bool has_lost_commits);

  PayloadFiles get_files(std::uint64_t file_number) const {
    return {file_cache_, data_directory_, file_number};
  }
  PayloadFiles allocate_files() { return get_files(next_file_number_++); }
  void mark_committed(const PayloadFiles& files);  // After the first commit that lists them.
  void record_removal(std::uint64_t file_number);  // Adds to the next commit.
  // After that commit.
  void remove_files(const std::shared_ptr<FileStorage>& storage, const std::function<void()>& completion);
  // Any thread may call the result, also after this object is destroyed.
  std::function<void()> create_removal_deferrer(const PayloadFiles& files);

 private:
  struct DeferredRemovals {
    std::mutex mutex;
    std::vector<PayloadFiles> files;
  };

  void submit_file_removal(std::uint64_t file_number, const std::function<void()>& removal,
                           const std::function<void()>& completion);
  void remove_unindexed_files(const PayloadFiles& files);
  void retry_deferred_removals();

  const Path data_directory_;
  const std::shared_ptr<FileCache> file_cache_;
  Journal& journal_;
  EventLoop& loop_;
  DiskProblems& problems_;
  std::uint64_t next_file_number_ = 1;
  std::set<std::uint64_t> removed_numbers_;
  std::shared_ptr<DeferredRemovals> deferred_removals_ = std::make_shared<DeferredRemovals>();
  Timer deferred_removal_timer_{loop_, [this] { retry_deferred_removals(); }};
};

}  // namespace obt
