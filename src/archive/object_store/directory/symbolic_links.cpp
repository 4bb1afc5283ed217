#include "archive/object_store/directory/symbolic_links.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdio>

#include "base/core/parallel_jobs.h"
#include "base/platform/file_descriptor.h"
#include "base/platform/posix_file_system.h"

namespace obt {
namespace {

constexpr std::array kLinkableTrees{"objects", "recovered", "bases", "shards"};
constexpr int kObjectDirectoryDepth = 3;  // Of TREE/NODE/STREAM/SEQUENCE below TREE.
// A scan serves the removals of this much time for each entry, so scans take at most about 5% of a core.
constexpr Duration kScanValidityPerEntry = 100us;
constexpr std::size_t kDirectoriesPerScanJob = 256;
constexpr int kScanThreadCount = 16;  // A cold scan waits for the disk.

bool is_within(const Path& path, const Path& directory) {
  return std::ranges::mismatch(directory, path).in1 == directory.end();
}

// Whether the link is at no path of an object, as a user's STREAM/latest is.
bool is_alias(const Path& link, int depth) {
  if (depth != kObjectDirectoryDepth) return depth < kObjectDirectoryDepth;
  return !std::isdigit(static_cast<unsigned char>(link.filename().native().front())) &&
         !link.parent_path().parent_path().native().ends_with("/shards/data");
}

struct TreeListing {
  std::vector<Path> directories;
  std::vector<Path> links;
  std::uint64_t entry_count = 0;

  // A directory can be removed at any time, and may be unreadable. No removal must fail because of that.
  void add_entries(const Path& directory, int depth) {
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
         entry.increment(error)) {
      ++entry_count;
      std::error_code type_error;
      if (!entry->is_symlink(type_error)) {
        if (entry->is_directory(type_error)) directories.push_back(entry->path());
      } else if (!is_alias(entry->path(), depth)) {
        links.push_back(entry->path());
      }
    }
  }
};

// Its `directories` is empty on return.
TreeListing list_symbolic_links(const Path& root) {
  TreeListing listing;
  for (const char* name : kLinkableTrees) listing.directories.push_back(root / name);
  for (int depth = 1; !listing.directories.empty(); ++depth) {
    const std::vector<Path> directories = std::exchange(listing.directories, {});
    std::vector<TreeListing> results((directories.size() - 1) / kDirectoriesPerScanJob + 1);
    const auto run_job = [&](std::size_t job_index) {
      for (std::size_t index = job_index; index < directories.size(); index += results.size())
        results[job_index].add_entries(directories[index], depth);
    };
    run_parallel_jobs(results.size(), run_job, kScanThreadCount);
    for (TreeListing& result : results) {
      std::ranges::move(result.directories, std::back_inserter(listing.directories));
      std::ranges::move(result.links, std::back_inserter(listing.links));
      listing.entry_count += result.entry_count;
    }
  }
  return listing;
}

}  // namespace

void SymbolicLinkReplacer::prepare_removal(const std::string& key) {
  if (dynamic_cast<PosixFileSystem*>(&file_system_) == nullptr ||
      std::ranges::count(kLinkableTrees, key.substr(0, key.find('/'))) == 0)
    return;
  const std::scoped_lock lock(mutex_);
  if (MonotonicTime::clock::now() >= next_scan_time_) replace_links();
  std::error_code error;
  const Path path = failures_.empty() ? Path() : canonical(root_ / key, error);
  for (const auto& [target, message] : failures_) {
    if (!error && (is_within(target, path) || is_within(path, target)))
      throw Error(ErrorCode::kIo, "{}", message);
  }
}

void SymbolicLinkReplacer::notice_link(const std::string& key, bool is_directory) {
  if (dynamic_cast<PosixFileSystem*>(&file_system_) == nullptr) return;
  const Path path = root_ / key;
  std::error_code error;
  bool has_link = is_symlink(path, error) || is_symlink(path.parent_path(), error);
  if (is_directory) {
    for (std::filesystem::recursive_directory_iterator entry(path, error), end;
         !has_link && !error && entry != end; entry.increment(error))
      has_link = entry->is_symlink(error);
  }
  if (!has_link) return;
  const std::scoped_lock lock(mutex_);
  next_scan_time_ = {};
}

void SymbolicLinkReplacer::replace_links() {
  const TreeListing listing = list_symbolic_links(root_);
  failures_.clear();
  for (const Path& link : listing.links) {
    std::error_code error;
    const Path target = canonical(link, error);
    const auto is_target_within = [&](const char* tree) {
      const Path directory = canonical(root_ / tree, error);
      return !error && is_within(target, directory);
    };
    // No removal destroys any other target. A link to its own ancestor has no finite copy.
    if (error || std::ranges::none_of(kLinkableTrees, is_target_within) ||
        is_within(canonical(link.parent_path(), error), target))
      continue;
    try {
      replace_link(link, target);
      spdlog::warn("event=symbolic_link_replaced path={} target={}", link.string(), target.string());
    } catch (const std::exception& failure) {
      failures_[target] =
          fmt::format("{} is a symbolic link to {}, and cannot be replaced with a hard link: {}",
                      link.string(), target.string(), failure.what());
    }
  }
  next_scan_time_ = MonotonicTime::clock::now() + kScanValidityPerEntry * listing.entry_count;
}

void SymbolicLinkReplacer::replace_link(const Path& link, const Path& target) {
  const Path temporary_path = create_temporary_path_();
  try {
    std::vector<Path> directories{temporary_path};
    if (is_directory(target)) {
      create_directory(temporary_path);
      using enum std::filesystem::directory_options;
      for (const auto& entry :
           std::filesystem::recursive_directory_iterator(target, follow_directory_symlink)) {
        const Path path = temporary_path / entry.path().lexically_relative(target);
        if (entry.is_directory()) {
          create_directory(directories.emplace_back(path));
        } else {
          create_hard_link(canonical(entry.path()), path);
        }
      }
      file_system_.sync_paths({}, directories);
    } else {
      create_hard_link(target, temporary_path);
      file_system_.sync_paths({&temporary_path, 1}, {});  // For its link count.
    }
    // rename() cannot replace a link with a directory. Either way, a link that was removed must not return.
    check_system_call(renameat2(AT_FDCWD, temporary_path.c_str(), AT_FDCWD, link.c_str(), RENAME_EXCHANGE),
                      "rename " + temporary_path.string());
    file_system_.sync_directory(link.parent_path());
  } catch (...) {
    file_system_.remove_path(temporary_path);
    throw;
  }
  file_system_.remove_path(temporary_path);
}

}  // namespace obt
