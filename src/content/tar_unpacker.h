// Unpacks a tar archive of regular files and directories.
#pragma once

#include "content/write_checksums.h"

namespace obt {

// Copies the large members out of an archive that is still being written, so that begin_unpacking() has
// little left to copy. A copy is named after its offset in the archive, so a misread header only wastes it.
class MemberExtractor {
 public:
  MemberExtractor(FileSystem& file_system, Path tar_path)
      : file_system_(file_system), tar_path_(std::move(tar_path)) {}

  void extract_prefix(std::uint64_t size_bytes);           // That much of the archive is written.
  std::vector<BlockingJob> create_read_back_jobs() const;  // Of the copies. Call it before begin_unpacking().

 private:
  bool extract_member(std::uint64_t available_bytes);

  FileSystem& file_system_;
  Path tar_path_;
  Range member_;  // The content of the last member whose header was read.
  std::uint64_t extracted_bytes_ = 0;
  std::map<Path, WriteChecksums> checksums_;
};

// Holds those copies. begin_unpacking() removes it.
inline Path get_extraction_directory(Path tar_path) { return tar_path += ".members"; }

// Checks the headers and creates the tree at `destination`, with its small files. The returned jobs write and
// sync the others. They create no links, write nothing outside `destination`, and write no more content
// than the archive's size. Throws kInvalidArgument if the archive is malformed or asks for any of those.
std::vector<BlockingJob> begin_unpacking(FileSystem& file_system, const Path& tar_path,
                                         const Path& destination);

}  // namespace obt
