#include "content/tar_unpacker.h"

#include <archive.h>
#include <archive_entry.h>

#include <climits>
#include <set>
#include <utility>

#include "content/tar_packer.h"
#include "core/error.h"

namespace obt {
namespace {

constexpr std::uint64_t kJobBytes = 16 * kMebibyte;
constexpr std::size_t kMaximumExtentsPerJob = 32;

Error make_entry_error(std::string_view name, std::string_view cause) {
  return Error(ErrorCode::kInvalidArgument, "tar entry \"{}\" {}", escape_text(name), cause);
}

// Drops "." and empty components, so the root becomes the empty path.
Path parse_entry_path(std::string_view name) {
  if (name.starts_with('/')) throw make_entry_error(name, "has an absolute path");
  Path path;
  for (const Path& component : Path(name)) {
    if (component == "..") throw make_entry_error(name, "has a '..' component");
    if (component.native().size() > NAME_MAX)
      throw make_entry_error(name, "has a component that is too long");
    if (!component.empty() && component != ".") path /= component;
  }
  if (path.native().size() > kMaximumTarPathBytes)
    throw make_entry_error(name, "has a path that is too long");
  return path;
}

// A range of one file's content.
struct Extent {
  Path path;
  Range file_range;
  std::uint64_t tar_offset = 0;  // Of the file's first byte.
};

void copy_extents(FileSystem& file_system, const Path& tar_path, const std::vector<Extent>& extents) {
  for (const auto& [path, range, tar_offset] : extents) {
    BulkWriter writer(file_system, path);
    const Buffer buffer = allocate_file_buffer(range.begin, std::min(kBulkChunkBytes, range.size()));
    for (std::uint64_t offset = range.begin; offset < range.end; offset += buffer.size()) {
      const MutableByteView chunk = buffer.get_view().first(std::min(buffer.size(), range.end - offset));
      if (read_uncached(file_system, tar_path, tar_offset + offset, chunk) < chunk.size())
        throw Error(ErrorCode::kIo, "{} was truncated while it was unpacked", tar_path.string());
      writer.write_at(offset, chunk);
    }
    writer.sync_data();
  }
}

// Reads an archive's headers, and writes its small files.
class TreeBuilder {
 public:
  TreeBuilder(FileSystem& file_system, const Path& tar_path, Path destination,
              std::map<std::uint64_t, ExtractedMember>& extracted_members)
      : file_system_(file_system),
        destination_(std::move(destination)),
        extracted_members_(extracted_members),
        input_(file_system.open_file(tar_path, OpenMode::kRead, CacheMode::kBuffered)),
        input_size_(input_->get_size()) {}

  // Returns the extents that remain to be copied.
  std::vector<Extent> create_tree() {
    archive_read_support_format_tar(reader_.get());
    check_result(archive_read_open2(reader_.get(), this, nullptr, read_input, skip_input, nullptr));
    file_system_.create_directory(destination_);
    archive_entry* entry = nullptr;
    while (check_result(archive_read_next_header(reader_.get(), &entry)) != ARCHIVE_EOF) create_entry(entry);
    adopt_extracted_members();
    std::vector<Path> directories = {destination_};
    for (const Path& directory : directories_) directories.push_back(destination_ / directory);
    file_system_.sync_paths(small_files_, directories);
    return std::move(large_files_);
  }

 private:
  // An exception must not unwind through libarchive, so check_result() rethrows it.
  static la_ssize_t read_input(archive* /*reader*/, void* context, const void** data) {
    auto& builder = *static_cast<TreeBuilder*>(context);
    try {
      const std::size_t size = builder.input_->read_at(builder.input_offset_, builder.input_buffer_);
      builder.input_offset_ += size;
      *data = builder.input_buffer_.data();
      return size;
    } catch (const Error&) {
      builder.input_error_ = std::current_exception();
      return ARCHIVE_FATAL;
    }
  }

  static la_int64_t skip_input(archive* /*reader*/, void* context, la_int64_t size) {
    static_cast<TreeBuilder*>(context)->input_offset_ += size;
    return size;
  }

  // ARCHIVE_WARN reports a name that the locale cannot represent. Such a name is used byte for byte.
  int check_result(int result) const {
    if (input_error_) std::rethrow_exception(input_error_);
    if (result >= ARCHIVE_OK || result == ARCHIVE_WARN) return result;
    const char* cause = archive_error_string(reader_.get());
    throw Error(ErrorCode::kInvalidArgument, "invalid tar archive: {}", cause ? cause : "truncated input");
  }

  void create_entry(archive_entry* entry) {
    const std::string name = archive_entry_pathname(entry) ? archive_entry_pathname(entry) : "";
    const Path path = parse_entry_path(name);
    if (archive_entry_filetype(entry) == AE_IFDIR) return create_directories(path);
    if (archive_entry_filetype(entry) != AE_IFREG || archive_entry_hardlink(entry)) {
      throw make_entry_error(name, "is neither a regular file nor a directory");
    }
    if (archive_entry_sparse_count(entry) > 0) throw make_entry_error(name, "is a sparse file");
    const auto size_bytes = static_cast<std::uint64_t>(archive_entry_size(entry));
    const auto tar_offset = static_cast<std::uint64_t>(archive_filter_bytes(reader_.get(), 0));
    if (size_bytes > input_size_ - tar_offset) throw make_entry_error(name, "extends beyond the archive");
    create_directories(path.parent_path());
    if (file_system_.get_status(destination_ / path)) throw make_entry_error(name, "is a duplicate");
    const bool is_executable = (archive_entry_perm(entry) & S_IXUSR) != 0;
    const auto file = file_system_.open_file(
        destination_ / path, is_executable ? OpenMode::kCreateExecutable : OpenMode::kCreateExclusive,
        CacheMode::kBuffered);
    if (const auto member = extracted_members_.find(tar_offset);
        member != extracted_members_.end() && member->second.size_bytes == size_bytes && !is_executable) {
      member_paths_[tar_offset] = destination_ / path;
      return;
    }
    if (size_bytes >= kMinimumDirectFileBytes)
      return large_files_.push_back({destination_ / path, {0, size_bytes}, tar_offset});
    Bytes content(size_bytes);
    if (input_->read_at(tar_offset, content) < size_bytes)
      throw Error(ErrorCode::kIo, "the tar archive was truncated while {} was unpacked", path.string());
    file->write_at(0, content);
    small_files_.push_back(destination_ / path);
  }

  void adopt_extracted_members() {
    if (member_paths_.size() != extracted_members_.size())
      throw Error(ErrorCode::kInvalidArgument, "an extracted member is no plain file of the tar archive");
    for (const auto& [tar_offset, path] : member_paths_) {
      ExtractedMember& member = extracted_members_.at(tar_offset);
      file_system_.rename_path(member.path, path, RenameMode::kReplace);
      member.path = path;
      for (const Range range : member.missing_ranges) large_files_.push_back({path, range, tar_offset});
    }
  }

  void create_directories(const Path& path) {
    if (path.empty() || directories_.contains(path)) return;
    create_directories(path.parent_path());
    if (!file_system_.create_directory(destination_ / path)) {
      throw make_entry_error(path.native(), "is both a file and a directory");
    }
    directories_.insert(path);
  }

  FileSystem& file_system_;
  Path destination_;
  std::map<std::uint64_t, ExtractedMember>& extracted_members_;
  std::map<std::uint64_t, Path> member_paths_;  // Where those belong.
  std::unique_ptr<File> input_;
  std::uint64_t input_size_;
  std::uint64_t input_offset_ = 0;
  std::array<std::uint8_t, kDirectIoAlignment> input_buffer_{};
  std::exception_ptr input_error_;
  std::vector<Extent> large_files_;
  std::vector<Path> small_files_;
  std::set<Path> directories_;  // Relative to destination_.
  std::unique_ptr<archive, decltype(&archive_read_free)> reader_{archive_read_new(), archive_read_free};
};

}  // namespace

std::vector<BlockingJob> begin_unpacking(FileSystem& file_system, const Path& tar_path,
                                         const Path& destination,
                                         std::map<std::uint64_t, ExtractedMember>* extracted_members) {
  std::map<std::uint64_t, ExtractedMember> no_members;
  TreeBuilder builder(file_system, tar_path, destination,
                      extracted_members ? *extracted_members : no_members);
  std::vector<BlockingJob> jobs;
  std::vector<Extent> extents;
  std::uint64_t job_bytes = 0;
  const auto add_job = [&] {
    jobs.emplace_back(
        std::bind_front(copy_extents, std::ref(file_system), tar_path, std::exchange(extents, {})));
    job_bytes = 0;
  };
  for (const Extent& file : builder.create_tree()) {
    for (std::uint64_t offset = file.file_range.begin; offset < file.file_range.end; offset += kJobBytes) {
      extents.push_back(
          {file.path, {offset, std::min(offset + kJobBytes, file.file_range.end)}, file.tar_offset});
      job_bytes += extents.back().file_range.size();
      if (job_bytes >= kJobBytes || extents.size() == kMaximumExtentsPerJob) add_job();
    }
  }
  if (!extents.empty()) add_job();
  return jobs;
}

}  // namespace obt
