// A deduplication tool may replace a stored file with a symbolic link to an equal one, whose removal would
// then destroy both. So such links become hard links before a removal. See journal/symbolic-links.md.
#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "base/core/file_system.h"
#include "base/core/units.h"

namespace obt {

// Only a PosixFileSystem has symbolic links.
class SymbolicLinkReplacer {
 public:
  SymbolicLinkReplacer(FileSystem& file_system, Path root, std::function<Path()> create_temporary_path)
      : file_system_(file_system),
        root_(std::move(root)),
        create_temporary_path_(std::move(create_temporary_path)) {}

  // Throws if a link to the object could not be replaced. Blocks, and is thread-safe.
  void prepare_removal(const std::string& key);
  // The object may be about to displace the target of its link, so the next removal must not rely on an
  // earlier scan. Blocks, and is thread-safe.
  void notice_link(const std::string& key, bool is_directory);

 private:
  void replace_links();
  void replace_link(const Path& link, const Path& target);

  FileSystem& file_system_;
  const Path root_;
  const std::function<Path()> create_temporary_path_;
  std::mutex mutex_;
  MonotonicTime next_scan_time_;
  std::map<Path, std::string> failures_;  // Of the last scan, by the canonical path of the link's target.
};

}  // namespace obt
