// The files of one checkpoint, and what their times say about it.
#pragma once

#include <map>

#include "base/core/file_system.h"
#include "base/core/units.h"

namespace obt {

using FileTime = std::filesystem::file_time_type;

struct FileMetadata {
  std::filesystem::file_type type = std::filesystem::file_type::not_found;
  std::uint64_t size_bytes = 0;
  std::uint64_t inode = 0;
  FileTime write_time;                 // mtime, which a copy may retain.
  FileTime change_time;                // ctime.
  std::optional<FileTime> birth_time;  // If the file system records it.
  // State files identify a checkpoint: it stays the same one if other files come or change.
  bool is_state = false;

  bool is_file() const { return type == std::filesystem::file_type::regular; }
  bool is_directory() const { return type == std::filesystem::file_type::directory; }
};

// Follows links. Throws kIo unless the file can be examined or does not exist.
FileMetadata read_metadata(const Path& path);

using FilePredicate = std::function<bool(const Path&, const FileMetadata&)>;

struct CheckpointTree {
  Path root;
  std::map<Path, FileMetadata> files;    // Relative to the root. A single file has the empty path.
  std::optional<FileTime> removal_time;  // Set if a directory's last change was to lose an entry.

  Path get_path(const Path& file) const { return file.empty() ? root : root / file; }
  bool is_single_file() const { return files.contains({}); }
  std::size_t count_files(const std::string& pattern) const;
  std::optional<Path> find_state_file(const FilePredicate& predicate) const;
  // The latest `time` of a state file that satisfies `predicate`, or FileTime::min().
  FileTime get_last_time(FileTime FileMetadata::*time, const FilePredicate& predicate = nullptr) const;
  // A digest of the names, sizes and write times of the state files that were written by end_time.
  std::string compute_version(FileTime end_time = FileTime::max()) const;
  std::string compute_layout(const FilePredicate& predicate) const;  // Of the names of those state files.
  std::string compute_content_digest() const;                        // Reads every state file.
  // Digests of its other files except logs and scratch files, as text without spaces. Those that were written
  // after end_time are marked as optional.
  std::string compute_sidecar_digests(FileTime end_time) const;
  // Whether it has the files of `digests` with the same content. Optional ones may be absent.
  bool has_sidecars(const std::string& digests) const;
};

// `root` is a file or a directory, of which only member_names count if there are any.
CheckpointTree read_checkpoint_tree(const Path& root, const std::vector<std::string>& member_names = {},
                                    const Path& marker = {});

std::string compute_digest(std::string_view text);  // 128 bits, in hexadecimal.

}  // namespace obt
