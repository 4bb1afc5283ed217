// The bytes of a download on disk. The large members of a tar archive go straight to files of their own, so
// that unpacking only renames them.
#pragma once

#include "base/platform/posix_file_system.h"
#include "format/content/containers/tar_header.h"
#include "format/content/tar_unpacker.h"

namespace obt {

class DownloadFiles {
 public:
  // The name of every file that it creates starts with that of `path`.
  DownloadFiles(Path path, bool is_archive);

  void read_stored_bytes(const ByteSink& sink);  // Those of an earlier run. Call it first.
  void append_bytes(ByteView bytes);
  void discard_bytes();  // The object is unusable afterwards.

  // Call one of these last. The result is durable.
  void sync_file() { main_file_->sync_data(); }
  void unpack_archive(const Path& destination);

 private:
  bool is_in_member() const { return offset_ < member_range_.end; }
  std::size_t limit_to_file(std::size_t size_bytes) const;
  void advance_offset(ByteView bytes);
  void begin_member(Range range, const Path& path);
  void copy_members_into_archive();

  PosixFileSystem file_system_;
  const Path path_;
  const std::unique_ptr<File> main_file_;
  std::uint64_t offset_ = 0;
  TarHeaderWalker walker_;
  Bytes header_;  // The part of the next header before offset_.
  std::map<std::uint64_t, ExtractedMember> members_;
  // Of the last member. A file that is no archive is its own only member.
  Range member_range_;
  std::optional<BulkWriter> member_writer_;
};

}  // namespace obt
