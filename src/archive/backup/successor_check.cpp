#include "archive/backup/successor_check.h"

#include <ranges>

namespace obt {

std::set<std::string> SuccessorCheck::list_unreplaced_keys(std::span<const CheckpointFile> deleted_files,
                                                           std::span<const CheckpointFile> candidates) {
  if (deleted_files.empty()) return {};
  std::set<std::string> keys;
  for (const CheckpointFile& file : candidates) keys.insert(file.key);
  const std::set<std::string> absent_keys = copier_.get_destination().find_absent_objects(keys);
  Succession succession;
  for (const CheckpointFile& file : candidates) {
    if (!absent_keys.contains(file.key)) succession.add_file(file);
  }
  // The newest successors are nearly always intact, so they are read in parallel.
  std::map<std::string, CheckpointFile> newest_files;
  for (const CheckpointFile& file : deleted_files) {
    for (CheckpointFile& successor : succession.find_successor(file, [](const auto&) { return true; }))
      newest_files[successor.key] = successor;
  }
  const auto newest_keys = std::views::keys(newest_files);
  copier_.visit_in_parallel({newest_keys.begin(), newest_keys.end()}, kObjectThreadCount,
                            [&](const std::string& key) { is_intact(newest_files.at(key)); });
  keys.clear();
  for (const CheckpointFile& file : deleted_files) {
    if (!succession.has_successor(file, std::bind_front(&SuccessorCheck::is_intact, this)))
      keys.insert(file.key);
  }
  return keys;
}

bool SuccessorCheck::is_intact(const CheckpointFile& file) {
  std::unique_lock lock(mutex_);
  if (results_.contains(file.key)) return results_.at(file.key);
  lock.unlock();
  const bool result = verify_file_(file);
  lock.lock();
  return results_[file.key] = result;
}

}  // namespace obt
