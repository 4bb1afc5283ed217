// The ObjectStore in a directory, which several processes may share.
#pragma once

#include "archive/object_store/object_store.h"

namespace obt {

struct DirectoryStoreOptions {
  Path root;
  std::string owner_name;
  // Users delete objects without remove_object(), so the store looks for the tar layouts that they leave.
  bool collects_tar_layouts = false;
  bool mirrors_records = false;          // Each record survives the loss of one disk block.
  bool replaces_symbolic_links = false;  // See symbolic_links.h.
};

// Does no I/O. Directories are created on first use.
std::unique_ptr<ObjectStore> create_directory_store(const DirectoryStoreOptions& options,
                                                    FileSystem& file_system, RandomSource& random);

}  // namespace obt
