#include "node/directory_fingerprint.h"

#include <sys/stat.h>

#include "platform/resolved_path.h"

namespace obt {

// A copy can have the same inode number, but not the same st_ctim.
std::uint64_t read_directory_fingerprint(const Path& data_directory) {
  const Path path = data_directory / "node_id";
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) throw_errno("stat", path);
  return (static_cast<std::uint64_t>(status.st_ctim.tv_sec) << 32) ^ status.st_ctim.tv_nsec;
}

}  // namespace obt
