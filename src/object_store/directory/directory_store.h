// The ObjectStore in a directory, which several processes may share.
#pragma once

#include "object_store/object_store.h"

namespace obt {

struct DirectoryStoreOptions {
  Path root;
  std::string owner_name;
  // Keep a tar archive that packing its unpacked directory would not reproduce, for read_object().
  bool retains_noncanonical_tars = true;
  bool mirrors_records = false;  // Each record survives the loss of one disk block.
};

// Does no I/O. Directories are created on first use.
std::unique_ptr<ObjectStore> create_directory_store(const DirectoryStoreOptions& options,
                                                    FileSystem& file_system, RandomSource& random);

}  // namespace obt
