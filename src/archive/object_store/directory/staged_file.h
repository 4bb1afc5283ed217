// The bytes of one object while they are written. The large members of a tar archive go straight into files
// of their own, and leave holes in the archive's file.
#pragma once

#include <mutex>

#include "archive/object_store/directory/checked_file.h"
#include "base/platform/foreign_write_watch.h"
#include "format/content/containers/tar_header.h"
#include "format/content/tar_unpacker.h"

namespace obt {

// Holds the members. Each is named after its offset in the archive.
inline Path get_member_directory(Path tar_path) { return tar_path += ".members"; }

class StagedFile {
 public:
  StagedFile(FileSystem& file_system, Path path, bool is_tar)
      : file_system_(file_system), path_(std::move(path)), is_tar_(is_tar) {}

  // These three are thread-safe. Without add_members(), a member is known once the headers before it are
  // written.
  void add_members(const IntervalSet& members);
  void write_at(std::uint64_t offset, ByteView bytes);
  Bytes save_state();  // Syncs the writes that have returned.

  // Call these before the first write.
  void set_final_size(std::uint64_t size_bytes) { final_size_bytes_ = size_bytes; }
  std::vector<BlockingJob> restore_state(ByteView state);  // The jobs read the restored writes back.

  // Call the remaining methods after the last write.
  void check_size() const;  // Throws kUnavailable if the file was deleted or replaced since its writes.
  bool has_several_writes() const { return !members_.empty() || file_->get_checksums().writes.size() > 1; }
  // Like obt::begin_unpacking(). The members move into the tree.
  std::vector<BlockingJob> begin_unpacking(const Path& destination);
  // The jobs throw kUnavailable if a file differs from what was written.
  std::vector<BlockingJob> create_read_back_jobs();
  // Call it after all jobs, with a new listing of the tree. Throws kUnavailable unless the tree equals the
  // archive, or has changed since that listing.
  void check_tree(const Path& destination, std::span<const TarEntry> entries) const;
  const TarMembers& get_members() const { return tree_.members; }

 private:
  struct Member {
    std::uint64_t size_bytes = 0;
    // It lacks the bytes that were written before the member was known, and so to the archive.
    std::unique_ptr<CheckedFile> file;
  };
  struct MemberState {
    std::uint64_t size_bytes = 0;
    WriteChecksums checksums;

    OBT_FIELDS(size_bytes, checksums)
  };
  struct State {
    WriteChecksums checksums;
    std::map<std::uint64_t, MemberState> members;  // By offset.

    OBT_FIELDS(checksums, members)
  };
  // A range of the archive that goes to one file.
  struct Extent {
    Range range;
    CheckedFile* file = nullptr;
    std::uint64_t member_offset = 0;          // 0 for the archive's file.
    std::optional<Range> preallocated_range;  // See CheckedFile::write_at().
  };

  void add_member(Range range, WriteChecksums checksums = {});
  void watch_files();  // Call it with mutex_ held, before a read-back that later writes may follow.
  void fill_holes();   // Copies the members into the archive's file.
  void read_headers(Range range, ByteView bytes);
  Extent create_extent(Range range, CheckedFile& file, Range file_range);
  std::vector<Extent> assign_extents(Range range, ByteView bytes);

  FileSystem& file_system_;
  const Path path_;
  const bool is_tar_;
  std::mutex mutex_;
  std::unique_ptr<CheckedFile> file_ = std::make_unique<CheckedFile>(file_system_, path_);
  std::map<std::uint64_t, Member> members_;                     // By offset.
  std::map<Path, std::unique_ptr<ForeignWriteWatch>> watches_;  // Of path_ and of its member directory.
  std::optional<std::uint64_t> foreign_write_count_;            // Before the first watch.
  TarHeaderWalker walker_;
  std::uint64_t final_size_bytes_ = 0;  // 0 if it is unknown.
  IntervalSet preallocated_ranges_;
  std::map<std::uint64_t, ExtractedMember> extracted_members_;
  UnpackedTree tree_;
  std::map<Path, std::uint64_t> modification_stamps_;  // Of complete members, before their read-back.
};

}  // namespace obt
