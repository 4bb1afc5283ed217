#include "cli/watch/checkpoint_scan.h"

#include <fcntl.h>
#include <fnmatch.h>
#include <sys/stat.h>

#include <cstring>

#include "manifest/hash_chain.h"

namespace obt {
namespace {

// A writer may remove its own lock or scratch file this soon after its last write.
constexpr Duration kCleanupTime = 2s;
constexpr std::array kTemporaryPatterns = {"tmp[-_.]*", ".tmp*",       "*[-_.]tmp", "*.orbax-checkpoint-tmp*",
                                           "*.partial", "*.incomplete"};

bool has_temporary_name(const Path& path) {
  return std::ranges::any_of(kTemporaryPatterns, [&](const char* pattern) {
    return fnmatch(pattern, path.filename().c_str(), 0) == 0;
  });
}

Checkpoint describe_checkpoint(const CheckpointScan& scan, const Path& path, const std::string& name,
                               FileTime time) {
  const auto create_key = [&](const std::string& identity) {
    const std::string text = fmt::format("{}/{}/{}", scan.stream, identity, time.time_since_epoch().count());
    return "watch-" + format_hex(compute_sha256(as_bytes(text)));
  };
  struct statx status {};
  statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status);
  // Inode numbers are reused, so one identifies a checkpoint only together with its birth time.
  const std::string inode =
      (status.stx_mask & STATX_BTIME) == 0
          ? name
          : fmt::format("{}/{}/{}", status.stx_ino, status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
  return {name, create_key(name), create_key(inode), path, time, std::filesystem::is_symlink(path)};
}

void append_checkpoints(const CheckpointScan& scan, const Path& directory, const std::string& name_prefix,
                        std::vector<Checkpoint>& checkpoints) {
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const std::string name = name_prefix + entry.path().filename().string();
    try {
      if (has_temporary_name(entry.is_symlink() ? std::filesystem::canonical(entry) : entry.path())) continue;
      const Inspection inspection = scan.inspect_path(entry);
      if (inspection.completion_time) {
        checkpoints.push_back(describe_checkpoint(scan, entry, name, *inspection.completion_time));
      } else if (scan.is_recursive && !inspection.is_checkpoint && entry.is_directory() &&
                 !entry.is_symlink()) {
        append_checkpoints(scan, entry, name + "--", checkpoints);
      }
    } catch (const std::runtime_error&) {
      continue;  // The job removed or renamed it during the scan, or it is private, like lost+found.
    }
  }
}

bool is_completed_earlier(const Checkpoint& left, const Checkpoint& right) {
  const auto order = std::tie(left.completion_time, left.is_symbolic_link) <=>
                     std::tie(right.completion_time, right.is_symbolic_link);
  return order == 0 ? strverscmp(left.name.c_str(), right.name.c_str()) < 0 : order < 0;
}

// The removed entry was then no part of the checkpoint, like an editor's swap file.
bool has_files_of_intact_checkpoint(const CheckpointTree& tree, const std::vector<Checkpoint>& checkpoints) {
  return std::ranges::any_of(checkpoints, [&](const Checkpoint& other) {
    if (!std::filesystem::is_directory(other.path)) return false;
    const CheckpointTree other_tree = read_checkpoint_tree(other.path);
    return !other_tree.removal_time && other_tree.files == tree.files;
  });
}

// Rotation follows a later save, or comes long after the checkpoint's own.
bool is_partly_deleted(const Checkpoint& checkpoint, const std::vector<Checkpoint>& checkpoints) {
  if (!std::filesystem::is_directory(checkpoint.path)) return false;
  const CheckpointTree tree = read_checkpoint_tree(checkpoint.path);
  if (!tree.removal_time || has_files_of_intact_checkpoint(tree, checkpoints)) return false;
  return *tree.removal_time - kCleanupTime > tree.change_time ||
         std::ranges::any_of(checkpoints, [&](const Checkpoint& other) {
           return other.inode_key != checkpoint.inode_key && is_completed_earlier(checkpoint, other) &&
                  other.completion_time <= tree.removal_time;
         });
}

}  // namespace

std::vector<Checkpoint> CheckpointScan::list_checkpoints() const {
  std::vector<Checkpoint> checkpoints;
  append_checkpoints(*this, directory, "", checkpoints);
  std::ranges::sort(checkpoints, is_completed_earlier);
  return checkpoints;
}

std::string CheckpointScan::find_defect(const Checkpoint& checkpoint,
                                        const std::vector<Checkpoint>& checkpoints) const {
  const bool has_lost_files = is_partly_deleted(checkpoint, checkpoints);
  const Inspection inspection = inspect_path(checkpoint.path);
  if (inspection.completion_time != checkpoint.completion_time)
    throw Error(ErrorCode::kNotFound, "it was removed or rewritten after the scan");
  return has_lost_files ? "files were deleted from it after it was finished" : inspection.defect;
}

}  // namespace obt
