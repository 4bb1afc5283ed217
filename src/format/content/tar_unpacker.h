// Unpacks a tar archive of regular files and directories.
#pragma once

#include <map>

#include "format/content/payload/block_format.h"
#include "format/content/tar_packer.h"
#include "format/content/write_checksums.h"

namespace obt {

// A directory is implied if it has no header of its own. Each costs an inode and a path in memory.
inline constexpr std::size_t kImpliedDirectoryAllowance = 2048;
inline constexpr std::size_t kImpliedDirectoriesPerHeader = 16;

struct TarMember {
  bool is_directory = false;
  bool is_executable = false;
  std::uint64_t offset = 0;  // Of its content in the archive.
  std::uint64_t size_bytes = 0;

  OBT_FIELDS(is_directory, is_executable, offset, size_bytes)
};

using TarMembers = std::map<std::string, TarMember>;  // By relative path, with the implied directories.

// Reads only the headers. Throws kInvalidArgument if begin_unpacking() would refuse the archive.
TarMembers list_tar_members(FileSystem& file_system, const Path& tar_path);
// The same for the first entries in `range`, which has whole entries.
TarMembers list_tar_members(const RangeReader& read_range, Range range,
                            std::size_t maximum_header_count = SIZE_MAX);

// Passes the bytes of `source` on. Before it reports their end, it throws kInvalidArgument if
// begin_unpacking() would refuse the archive, or if that lacks its end marker.
ByteSource validate_tar_stream(ByteSource source);

// Whether `entries` have exactly the names, types, sizes and executable bits of `members`.
bool has_equal_members(const TarMembers& members, std::span<const TarEntry> entries);

// Syncs `root` and the entries below it, in memory that does not grow with their number or depth.
void sync_tree(FileSystem& file_system, const Path& root, std::span<const TarEntry> entries);

// A member whose content is in a file of its own. The archive needs only the missing ranges of it.
struct ExtractedMember {
  Path path;
  std::uint64_t size_bytes = 0;
  IntervalSet missing_ranges;
};

// What unpacking has created, for a later read-back.
struct UnpackedTree {
  TarMembers members;
  // Of the ranges that were copied from the archive, by relative path. Complete once the jobs have run.
  std::map<std::string, WriteChecksums> checksums;
};

// Checks the headers and creates the tree at `destination`, with its small files. The returned jobs write and
// sync the others. They create no links, write nothing outside `destination`, and write no more content
// than the archive's size. Throws kInvalidArgument if the archive is malformed or asks for any of those.
//
// extracted_members, by the offset of their content, are moved into the tree, and get their new paths.
// Nothing syncs a complete one. If one is no plain file of the archive, kInvalidArgument is thrown and none
// is moved. `tree` must outlive the jobs.
std::vector<BlockingJob> begin_unpacking(
    FileSystem& file_system, const Path& tar_path, const Path& destination,
    std::map<std::uint64_t, ExtractedMember>* extracted_members = nullptr, UnpackedTree* tree = nullptr);

}  // namespace obt
