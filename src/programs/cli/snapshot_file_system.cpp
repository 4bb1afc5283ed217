#include "programs/cli/snapshot_file_system.h"

#include <algorithm>
#include <set>

#include "base/core/error.h"
#include "programs/cli/source_version.h"

namespace obt {

class SnapshotFileSystem::SnapshotFile final : public File {
 public:
  // `file` is needed if the snapshot has no content.
  SnapshotFile(const Snapshot& snapshot, std::unique_ptr<File> file)
      : snapshot_(snapshot), file_(std::move(file)) {}

  std::size_t read_at(std::uint64_t offset, MutableByteView bytes) override {
    if (offset >= get_size()) return 0;
    bytes = bytes.first(std::min<std::uint64_t>(bytes.size(), get_size() - offset));
    if (!snapshot_.content) return file_->read_at(offset, bytes);
    std::copy_n(snapshot_.content->data() + offset, bytes.size(), bytes.data());
    return bytes.size();
  }
  std::uint64_t get_size() override { return snapshot_.status.size_bytes; }

  void write_at(std::uint64_t /*offset*/, ByteView /*bytes*/) override { throw_read_only(); }
  void sync_data() override { throw_read_only(); }
  void set_size(std::uint64_t /*size_bytes*/) override { throw_read_only(); }
  void punch_hole(Range /*range*/) override { throw_read_only(); }

 private:
  const Snapshot& snapshot_;
  std::unique_ptr<File> file_;
};

SnapshotFileSystem::SnapshotFileSystem(Path root, const VolatileFiles& files)
    : root_(std::move(root)), is_omitted_(files.is_omitted) {
  std::uint64_t total_bytes = 0;
  for (const Path& relative_path : files.paths) {
    const Path path = root_ / relative_path;
    const std::optional<FileStatus> status = disk_.get_status(path);
    if (!status) {
      snapshots_[path] = std::nullopt;
    } else if (total_bytes + status->size_bytes <= kMaximumSnapshotBytes) {
      snapshots_[path] = read_snapshot(path);
      total_bytes += status->size_bytes;
    } else if (files.is_appended(relative_path)) {
      snapshots_[path] = Snapshot{*status};
    }
  }
}

// Two equal reads show that the file had this content in between, whatever was appended to it.
std::optional<SnapshotFileSystem::Snapshot> SnapshotFileSystem::read_snapshot(const Path& path) try {
  constexpr int kAttemptCount = 10;
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    std::optional<FileStatus> status = disk_.get_status(path);
    if (!status) return std::nullopt;
    const auto file = disk_.open_file(path, OpenMode::kRead, CacheMode::kBuffered);
    // A short read has reached the end of the file, so it is no prefix of a longer, rewritten content.
    Bytes content(status->size_bytes + status->size_bytes / 8 + 4 * kKibibyte);
    status->size_bytes = file->read_at(0, content);
    if (status->size_bytes == content.size()) continue;
    content.resize(status->size_bytes);
    content.shrink_to_fit();
    const std::uint64_t crc = compute_crc64(content, 0);
    if (file->read_at(0, content) == content.size() && compute_crc64(content, 0) == crc)
      return Snapshot{*status, std::move(content)};
  }
  throw_source_changed(path);
} catch (const Error& error) {
  if (error.get_code() != ErrorCode::kNotFound) throw;
  return std::nullopt;
}

bool SnapshotFileSystem::has_snapshot_without_content() const {
  return std::ranges::any_of(snapshots_,
                             [](const auto& entry) { return entry.second && !entry.second->content; });
}

std::unique_ptr<File> SnapshotFileSystem::open_file(const Path& path, OpenMode mode, CacheMode cache_mode) {
  if (mode != OpenMode::kRead) throw_read_only();
  const auto entry = snapshots_.find(path);
  if (entry == snapshots_.end() || !entry->second) return disk_.open_file(path, mode, cache_mode);
  return std::make_unique<SnapshotFile>(
      *entry->second, entry->second->content ? nullptr : disk_.open_file(path, mode, cache_mode));
}

std::optional<FileStatus> SnapshotFileSystem::get_status(const Path& path) {
  const auto entry = snapshots_.find(path);
  if (entry == snapshots_.end()) return disk_.get_status(path);
  return entry->second ? std::optional(entry->second->status) : std::nullopt;
}

std::vector<std::string> SnapshotFileSystem::list_directory(const Path& path) {
  std::set<std::string> names;
  for (std::string& name : disk_.list_directory(path)) {
    const Path child = path / name;
    const bool is_omitted = is_omitted_ && is_omitted_(child.lexically_relative(root_)) &&
                            !disk_.get_status(child).value_or(FileStatus()).is_directory;
    if (!is_omitted && !has_snapshot(child)) names.insert(std::move(name));
  }
  const Path prefix = path / "";
  for (auto entry = snapshots_.lower_bound(prefix);
       entry != snapshots_.end() && entry->first.native().starts_with(prefix.native()); ++entry) {
    if (entry->second && entry->first == path / entry->first.filename())
      names.insert(entry->first.filename());
  }
  return {names.begin(), names.end()};
}

void SnapshotFileSystem::throw_read_only() { throw Error(ErrorCode::kIo, "a snapshot is read-only"); }

}  // namespace obt
