// Decides whether a checkpoint is whole. A timestamp may refuse one, but proves nothing.
#pragma once

#include "format/content/tar_packer.h"

namespace obt {

struct Verdict {
  enum Kind {
    kWhole,
    kUnfinished,  // Its save may still be running.
    kUnproven,    // Waiting is unlikely to help.
  };
  Kind kind = kWhole;
  std::string reason;
};

// The files of a directory, or one file.
struct CheckpointFiles {
  explicit CheckpointFiles(const Path& path);  // Throws what TarPacker throws.

  std::size_t count_files(std::initializer_list<const char*> patterns) const;

  bool is_directory;
  Path root;                         // Of a single file, its parent.
  std::map<Path, TarEntry> entries;  // By path below `root`.
};

// Checks that no file is open for writing or truncated, and that every file exists that an index or a rank
// count names. A directory also needs its layout's marker.
Verdict check_files(const CheckpointFiles& files);
Verdict check_rank_files(const CheckpointFiles& files);  // A part of check_files().

using FileFilter = std::function<bool(const Path&)>;  // Of a path below CheckpointFiles::root.
// Refuses a selected file that was written after marker_path, as by a restarted job or an interrupted copy.
Verdict check_write_order(const CheckpointFiles& files, const Path& marker_path,
                          const FileFilter& precedes_marker);

}  // namespace obt
