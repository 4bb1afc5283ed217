#include "programs/cli/watch/checkpoint_tree.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/config/csv_table.h"
#include "base/platform/file_descriptor.h"
#include "base/platform/posix_file_system.h"
#include "format/content/tar_packer.h"
#include "format/manifest/hash_chain.h"
#include "programs/cli/source_version.h"
#include "programs/cli/watch/file_names.h"

namespace obt {
namespace {

// Links to directories can multiply the entries without bound.
constexpr std::size_t kMaximumEntryCount = 2'000'000;
// The kernel sets the times of a new entry up to this long before those of its directory.
constexpr Duration kCreationTime = 2s;

FileTime to_file_time(const statx_timestamp& time) {
  // The differences of any two results must fit a Duration.
  constexpr std::int64_t kMaximumSeconds = 7'000'000'000;
  return FileTime::clock::from_sys(
      WallTime(std::clamp<std::int64_t>(time.tv_sec, 0, kMaximumSeconds) * 1s + Duration(time.tv_nsec)));
}

class TreeReader {
 public:
  TreeReader(CheckpointTree& tree, const Path& marker) : tree_(tree), marker_(marker) {}

  // Returns the time at which the entry was last changed or added to its directory.
  FileTime append_entry(const Path& relative_path) {
    const std::size_t entry_number = ++entry_count_;
    if (entry_number > kMaximumEntryCount)
      throw Error(ErrorCode::kInvalidArgument, "it has over {} entries", kMaximumEntryCount);
    const Path path = tree_.get_path(relative_path);
    const FileMetadata metadata = read_metadata(path);
    if (metadata.is_file()) tree_.files[relative_path] = metadata;
    if (metadata.is_directory()) append_children(relative_path, metadata);
    // The clock has stepped back since the entry was added.
    if (metadata.birth_time && *metadata.birth_time > metadata.change_time + kCreationTime)
      return *metadata.birth_time + kCreationTime;
    struct statx status {};
    statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_TYPE | STATX_CTIME, &status);
    const bool is_unwritten =
        S_ISLNK(status.stx_mode) ||
        (metadata.is_directory() ? entry_count_ == entry_number : metadata.size_bytes == 0);
    return to_file_time(status.stx_ctime) + (is_unwritten && relative_path != marker_ ? kCreationTime : 0s);
  }

 private:
  // A directory is modified when an entry is added or removed. An addition also changes the entry itself.
  void append_children(const Path& relative_path, const FileMetadata& metadata) {
    std::optional<FileTime> addition_time;
    for (const auto& entry : std::filesystem::directory_iterator(tree_.get_path(relative_path)))
      addition_time = std::max<std::optional<FileTime>>(
          addition_time, append_entry(relative_path / entry.path().filename()));
    if (!addition_time) addition_time = metadata.birth_time;
    if (addition_time && metadata.write_time > addition_time)
      tree_.removal_time = std::max<std::optional<FileTime>>(tree_.removal_time, metadata.write_time);
  }

  CheckpointTree& tree_;
  const Path& marker_;
  std::size_t entry_count_ = 0;
};

// A checkpoint may consist of text alone, or even of its marker.
void select_state_files(CheckpointTree& tree, const Path& marker) {
  const auto select_files = [&](const FilePredicate& predicate) {
    bool has_state = false;
    for (auto& [file, metadata] : tree.files) has_state |= metadata.is_state = predicate(file, metadata);
    return has_state;
  };
  // These frameworks keep all state in tensor files. Any other file is the job's, such as a tokenizer or a
  // database.
  const bool has_framework_file =
      std::ranges::any_of(tree.files, [](const auto& entry) { return is_framework_file(entry.first); });
  if (select_files([&](const Path& file, const FileMetadata& metadata) {
        if (has_tensor_extension(file)) return !is_scratch_file(file);
        return !has_framework_file && file != marker && metadata.size_bytes > 0 && !is_sidecar_file(file);
      }))
    return;
  if (select_files([&](const Path& file, const FileMetadata&) {
        return file != marker && !is_scratch_file(file) && !is_log_file(file);
      }))
    return;
  select_files([&](const Path& file, const FileMetadata&) { return file == marker; });
}

std::string describe_content(const CheckpointTree& tree, const Path& file) {
  PosixFileSystem file_system;
  const std::uint64_t size_bytes = tree.files.at(file).size_bytes;
  std::uint64_t crc = 0;
  read_file_range(file_system, tree.get_path(file), {0, size_bytes},
                  [&](ByteView bytes) { crc = compute_crc64(bytes, crc); });
  return fmt::format("{}//{}/{}/", file.string(), size_bytes, crc);
}

}  // namespace

FileMetadata read_metadata(const Path& path) {
  using enum std::filesystem::file_type;
  struct statx status {};
  const int result = statx(AT_FDCWD, path.c_str(), 0, STATX_BASIC_STATS | STATX_BTIME, &status);
  if (result != 0 && (errno == ENOENT || errno == ENOTDIR)) return {};
  if (result != 0) check_system_call(result, "examine " + path.string());
  FileMetadata metadata{S_ISREG(status.stx_mode) ? regular : unknown, status.stx_size, status.stx_ino,
                        to_file_time(status.stx_mtime), to_file_time(status.stx_ctime)};
  if (S_ISDIR(status.stx_mode)) metadata.type = directory;
  if ((status.stx_mask & STATX_BTIME) != 0) metadata.birth_time = to_file_time(status.stx_btime);
  return metadata;
}

std::size_t CheckpointTree::count_files(const std::string& pattern) const {
  return std::ranges::count_if(files,
                               [&](const auto& entry) { return matches_pattern(entry.first, pattern); });
}

std::optional<Path> CheckpointTree::find_state_file(const FilePredicate& predicate) const {
  for (const auto& [file, metadata] : files) {
    if (metadata.is_state && predicate(file, metadata)) return file;
  }
  return std::nullopt;
}

FileTime CheckpointTree::get_last_time(FileTime FileMetadata::*time, const FilePredicate& predicate) const {
  FileTime last_time = FileTime::min();
  for (const auto& [file, metadata] : files) {
    if (metadata.is_state && (!predicate || predicate(file, metadata)))
      last_time = std::max(last_time, metadata.*time);
  }
  return last_time;
}

std::string CheckpointTree::compute_version(FileTime end_time) const {
  std::string text;
  for (const auto& [file, metadata] : files) {
    if (metadata.is_state && metadata.write_time <= end_time) {
      text += fmt::format("{}//{}/{}/", file.string(), metadata.size_bytes,
                          metadata.write_time.time_since_epoch().count());
    }
  }
  return compute_digest(text);
}

std::string CheckpointTree::compute_layout(const FilePredicate& predicate) const {
  std::string text;
  for (const auto& [file, metadata] : files) {
    if (metadata.is_state && predicate(file, metadata)) text += file.string() + "//";
  }
  return compute_digest(text);
}

std::string CheckpointTree::compute_content_digest() const {
  std::string text;
  for (const auto& [file, metadata] : files) {
    if (metadata.is_state) text += describe_content(*this, file);
  }
  return compute_digest(text);
}

// Each field is NAME=CONTENT, followed by '?' if the file is optional.
std::string CheckpointTree::compute_sidecar_digests(FileTime end_time) const {
  constexpr std::size_t kMaximumTextBytes = 1024;  // More files share one digest.
  std::string text = ",";
  std::string all_digests;
  for (const auto& [file, metadata] : files) {
    if (metadata.is_state || is_scratch_file(file) || is_log_file(file)) continue;
    const std::string field = fmt::format("{:.8}={:.12}", compute_digest(file.native()),
                                          compute_digest(describe_content(*this, file)));
    all_digests += field;
    text += field + (metadata.write_time > end_time ? "?," : ",");
  }
  return text.size() <= kMaximumTextBytes ? text : compute_digest(all_digests);
}

bool CheckpointTree::has_sidecars(const std::string& digests) const {
  const std::string own_digests = compute_sidecar_digests(FileTime::max());
  return std::ranges::all_of(split_csv_line(digests, ','), [&](const std::string& field) {
    const auto has_text_before = [&](char separator) {
      return own_digests.find(field.substr(0, field.find(separator))) != std::string::npos;
    };
    return has_text_before('?') || (field.ends_with('?') && !has_text_before('='));
  });
}

CheckpointTree read_checkpoint_tree(const Path& root, const std::vector<std::string>& member_names,
                                    const Path& marker) {
  CheckpointTree tree{root};
  TreeReader reader(tree, marker);
  if (member_names.empty()) reader.append_entry({});
  for (const std::string& name : member_names) reader.append_entry(name);
  select_state_files(tree, marker);
  return tree;
}

std::string compute_digest(std::string_view text) {
  constexpr std::size_t kDigitCount = 32;
  return format_hex(compute_sha256(as_bytes(text))).substr(0, kDigitCount);
}

}  // namespace obt
