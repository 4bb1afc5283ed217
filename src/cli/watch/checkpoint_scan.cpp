#include "cli/watch/checkpoint_scan.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstring>

#include "cli/watch/content_checks.h"
#include "cli/watch/file_completeness.h"
#include "manifest/hash_chain.h"

namespace obt {
namespace {

// A writer may remove its own lock or scratch file this soon after its last write.
constexpr Duration kCleanupTime = 2s;
constexpr std::array kTemporaryPatterns = {"tmp[-_.]*", ".*",          "*[-_.]tmp", "*.orbax-checkpoint-tmp*",
                                           "*.partial", "*.incomplete"};
constexpr std::size_t kPythonTemporaryNameBytes = 11;  // "tmp" and eight random characters.

bool has_temporary_name(const Path& path) {
  const std::string stem = path.stem();
  return (stem.starts_with("tmp") && stem.size() == kPythonTemporaryNameBytes) ||
         std::ranges::any_of(kTemporaryPatterns, std::bind_front(matches_pattern, path));
}

Checkpoint describe_checkpoint(const CheckpointScan& scan, const Path& path, const std::string& name,
                               const Inspection& inspection) {
  const FileTime time = *inspection.completion_time;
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
  return {name,      create_key(name), create_key(inode), path, time, std::filesystem::is_symlink(path),
          inspection};
}

// Returns whether `path` may contain further checkpoints.
bool append_checkpoint(const CheckpointScan& scan, const Path& path, const std::string& name,
                       ScanResult& result) {
  const Inspection inspection = scan.inspect_path(path);
  if (inspection.completion_time) {
    result.checkpoints.push_back(describe_checkpoint(scan, path, name, inspection));
  } else if (inspection.is_checkpoint) {
    result.wait_reasons[name] = inspection.find_wait_reason();
  } else if (has_tensor_extension(path)) {
    result.unmatched_tensor_file = path;
  }
  return !inspection.is_checkpoint || !inspection.member_names.empty();
}

void append_children(const CheckpointScan& scan, const Path& directory, const std::string& name_prefix,
                     ScanResult& result) {
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const std::string name = name_prefix + entry.path().filename().string();
    try {
      if (has_temporary_name(entry.is_symlink() ? std::filesystem::canonical(entry) : entry.path())) continue;
      if (append_checkpoint(scan, entry, name, result) && scan.is_recursive && entry.is_directory() &&
          !entry.is_symlink())
        append_children(scan, entry, name + "--", result);
    } catch (const std::runtime_error& error) {
      // Otherwise the job removed or renamed it during the scan.
      if (std::error_code ignored_error;
          std::filesystem::exists(entry.path(), ignored_error) && !name.ends_with("lost+found"))
        result.wait_reasons[name] = error.what();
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
  if (!std::filesystem::is_directory(checkpoint.path) || !checkpoint.inspection.member_names.empty())
    return false;
  const CheckpointTree tree = read_checkpoint_tree(checkpoint.path);
  if (!tree.removal_time || has_files_of_intact_checkpoint(tree, checkpoints)) return false;
  return *tree.removal_time - kCleanupTime > tree.change_time ||
         std::ranges::any_of(checkpoints, [&](const Checkpoint& other) {
           return other.inode_key != checkpoint.inode_key && is_completed_earlier(checkpoint, other) &&
                  other.completion_time <= tree.removal_time;
         });
}

}  // namespace

ScanResult CheckpointScan::scan_directory() const {
  ScanResult result;
  if (const Inspection inspection = inspect_path(directory / ""); !inspection.member_names.empty())
    result.checkpoints.push_back(describe_checkpoint(*this, directory / "", "final-model", inspection));
  append_children(*this, directory, "", result);
  std::ranges::sort(result.checkpoints, is_completed_earlier);
  return result;
}

std::string CheckpointScan::find_defect(const Checkpoint& checkpoint,
                                        const std::vector<Checkpoint>& checkpoints) const {
  const bool has_lost_files = is_partly_deleted(checkpoint, checkpoints);
  const Inspection inspection = inspect_path(checkpoint.path);
  if (inspection.completion_time != checkpoint.completion_time)
    throw Error(ErrorCode::kNotFound, "it was removed or rewritten after the scan");
  if (has_lost_files) return "files were deleted from it after it was finished";
  if (const std::string reason = inspection.find_wait_reason(); !reason.empty())
    throw Error(ErrorCode::kNotFound, "it changed after the scan: {}", reason);
  return inspection.find_defect();
}

}  // namespace obt
