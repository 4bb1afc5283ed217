#include "custody/store/payload/payload_directory.h"

#include "base/core/file_operations.h"
#include "custody/store/quarantine.h"

namespace obt {
namespace {

constexpr Duration kDeferredRemovalInterval = 1s;

}  // namespace

PayloadDirectory::PayloadDirectory(Path data_directory, std::shared_ptr<FileCache> file_cache,
                                   Journal& journal, EventLoop& loop, DiskProblems& problems)
    : data_directory_(std::move(data_directory)),
      file_cache_(std::move(file_cache)),
      journal_(journal),
      loop_(loop),
      problems_(problems) {}

std::set<std::uint64_t> PayloadDirectory::reconcile_files(const std::set<std::uint64_t>& indexed_numbers,
                                                          bool has_lost_commits) {
  FileSystem& file_system = file_cache_->get_file_system();
  const Path directory = PayloadFiles::get_directory(data_directory_);
  create_directories_durably(file_system, directory);
  std::map<std::uint64_t, std::vector<Path>> paths_by_number;
  for (const std::uint64_t number : indexed_numbers) paths_by_number.try_emplace(number);
  for (const std::uint64_t number : removed_numbers_) paths_by_number.try_emplace(number);
  for (const std::string& name : file_system.list_directory(directory)) {
    if (const std::uint64_t number = PayloadFiles::parse_file_number(name))
      paths_by_number[number].push_back(directory / name);
  }

  std::set<std::uint64_t> missing_numbers;
  std::vector<Path> unaccounted_paths;
  for (const auto& [number, paths] : paths_by_number) {
    next_file_number_ = number + 1;
    const PayloadFiles files = get_files(number);
    if (indexed_numbers.contains(number)) {
      if (paths.empty()) missing_numbers.insert(number);
      if (std::ranges::count(paths, files.get_path(PayloadFile::kPending)) > 0) mark_committed(files);
    } else if (removed_numbers_.contains(number) || !files.may_hold_acknowledged_data(has_lost_commits)) {
      remove_unindexed_files(files);
    } else {
      std::ranges::copy(paths, std::back_inserter(unaccounted_paths));
    }
  }
  Quarantine(file_system, data_directory_).move_files(unaccounted_paths);
  return missing_numbers;
}

void PayloadDirectory::mark_committed(const PayloadFiles& files) {
  problems_.submit_removal([files] { files.remove_pending_file(); });
}

void PayloadDirectory::record_removal(std::uint64_t file_number) {
  removed_numbers_.insert(file_number);
  journal_.append_entry({kRemovedFilesTable, encode_value(file_number), Bytes()});
}

void PayloadDirectory::remove_files(const std::shared_ptr<FileStorage>& storage,
                                    const std::function<void()>& completion) {
  if (const MonotonicTime time = storage->get_earliest_removal_time(); time > loop_.get_time())
    return loop_.schedule_callback(time, [=, this] { remove_files(storage, completion); });
  submit_file_removal(
      storage->get_file_number(), [storage] { storage->remove_files(); }, completion);
}

void PayloadDirectory::remove_unindexed_files(const PayloadFiles& files) {
  submit_file_removal(
      files.get_file_number(), [files] { files.remove_files(); }, [] {});
}

// The key is erased by whichever commit comes next.
void PayloadDirectory::submit_file_removal(std::uint64_t file_number, const std::function<void()>& removal,
                                           const std::function<void()>& completion) {
  problems_.submit_removal(removal, [this, file_number, completion] {
    completion();
    if (removed_numbers_.erase(file_number) > 0)
      journal_.append_entry({kRemovedFilesTable, encode_value(file_number)});
  });
}

std::function<void()> PayloadDirectory::create_removal_deferrer(const PayloadFiles& files) {
  deferred_removal_timer_.arm_after(kDeferredRemovalInterval);
  return [removals = deferred_removals_, files] {
    const std::scoped_lock lock(removals->mutex);
    removals->files.push_back(files);
  };
}

// A deferrer may outlive the loop, so it cannot post to it. This polls for as long as one exists.
void PayloadDirectory::retry_deferred_removals() {
  if (deferred_removals_.use_count() > 1) deferred_removal_timer_.arm_after(kDeferredRemovalInterval);
  const std::scoped_lock lock(deferred_removals_->mutex);
  for (const PayloadFiles& files : std::exchange(deferred_removals_->files, {}))
    remove_unindexed_files(files);
}

}  // namespace obt
