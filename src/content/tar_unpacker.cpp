#include "content/tar_unpacker.h"

#include <archive.h>
#include <archive_entry.h>

#include <climits>
#include <set>
#include <utility>

#include "content/containers/tar_header.h"
#include "content/tar_packer.h"
#include "core/error.h"
#include "core/rounding.h"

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

void copy_extents(FileSystem& file_system, const Path& tar_path, const std::vector<Extent>& extents,
                  WriteChecksums* checksums) {
  const auto tar_file = file_system.open_file(tar_path, OpenMode::kRead, CacheMode::kDirect);
  const Buffer buffer = Buffer::allocate_aligned(kBulkChunkBytes + kDirectIoAlignment);
  for (const auto& [path, range, tar_offset] : extents) {
    BulkWriter writer(file_system, path);
    for (std::uint64_t offset = range.begin; offset < range.end; offset += kBulkChunkBytes) {
      const std::size_t size = std::min(kBulkChunkBytes, range.end - offset);
      const std::size_t misalignment = (tar_offset + offset) % kDirectIoAlignment;
      const MutableByteView blocks =
          buffer.get_view().first(round_up_to_multiple(misalignment + size, kDirectIoAlignment));
      if (tar_file->read_at(tar_offset + offset - misalignment, blocks) < misalignment + size) {
        throw Error(ErrorCode::kIo, "{} was truncated while it was unpacked", tar_path.string());
      }
      if (checksums != nullptr) checksums->add_write(offset, blocks.subspan(misalignment, size));
      writer.write_at(offset, blocks.subspan(misalignment, size));
    }
    writer.sync_data();
  }
}

// Reads an archive's headers, and writes its small files.
class TreeBuilder {
 public:
  TreeBuilder(FileSystem& file_system, const Path& tar_path, Path destination)
      : file_system_(file_system),
        destination_(std::move(destination)),
        extraction_directory_(get_extraction_directory(tar_path)),
        input_(file_system.open_file(tar_path, OpenMode::kRead, CacheMode::kBuffered)),
        input_size_(input_->get_size()) {}

  // Returns one extent for each file that is incomplete.
  std::vector<Extent> create_tree() {
    archive_read_support_format_tar(reader_.get());
    check_result(archive_read_open2(reader_.get(), this, nullptr, read_input, skip_input, nullptr));
    file_system_.create_directory(destination_);
    archive_entry* entry = nullptr;
    while (check_result(archive_read_next_header(reader_.get(), &entry)) != ARCHIVE_EOF) create_entry(entry);
    file_system_.remove_path(extraction_directory_);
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
    if (!is_executable && adopt_extracted_member({destination_ / path, {0, size_bytes}, tar_offset})) return;
    const auto file = file_system_.open_file(
        destination_ / path, is_executable ? OpenMode::kCreateExecutable : OpenMode::kCreateExclusive,
        CacheMode::kBuffered);
    if (size_bytes >= kMinimumDirectFileBytes)
      return large_files_.push_back({destination_ / path, {0, size_bytes}, tar_offset});
    Bytes content(size_bytes);
    if (input_->read_at(tar_offset, content) < size_bytes)
      throw Error(ErrorCode::kIo, "the tar archive was truncated while {} was unpacked", path.string());
    file->write_at(0, content);
    small_files_.push_back(destination_ / path);
  }

  bool adopt_extracted_member(Extent member) {
    if (member.file_range.size() < kJobBytes) return false;
    const Path path = extraction_directory_ / std::to_string(member.tar_offset);
    const std::optional<FileStatus> status = file_system_.get_status(path);
    if (!status || status->size_bytes > member.file_range.end) return false;
    file_system_.rename_path(path, member.path, RenameMode::kNoReplace);
    member.file_range.begin = status->size_bytes;
    large_files_.push_back(std::move(member));
    return true;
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
  Path extraction_directory_;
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

// It bypasses the page cache, whose readahead could keep stale pages of parts that are being written.
void MemberExtractor::extract_prefix(std::uint64_t size_bytes) {
  const auto file = file_system_.open_file(tar_path_, OpenMode::kRead, CacheMode::kDirect);
  const Buffer block = Buffer::allocate_aligned(kDirectIoAlignment);
  while (extract_member(size_bytes)) {
    const std::uint64_t begin = round_up_to_multiple(member_.end, kTarBlockBytes) + kTarBlockBytes;
    if (begin > size_bytes) return;
    const std::size_t misalignment = (begin - kTarBlockBytes) % block.size();
    if (file->read_at(begin - kTarBlockBytes - misalignment, block.get_view()) < block.size()) return;
    const ByteView header = block.get_view().subspan(misalignment, kTarBlockBytes);
    const std::optional<std::uint64_t> member_bytes = parse_tar_member_size(header);
    if (!member_bytes) return;
    member_ = {begin, begin + *member_bytes};
    extracted_bytes_ = 0;
  }
}

// Copies whole chunks, but never the last byte, so that a later job syncs the file under its final name.
// Returns whether the member is available in full.
bool MemberExtractor::extract_member(std::uint64_t available_bytes) {
  if (member_.size() >= kJobBytes) {
    const std::uint64_t end =
        (std::min(member_.end - 1, available_bytes) - member_.begin) / kBulkChunkBytes * kBulkChunkBytes;
    const Path directory = get_extraction_directory(tar_path_);
    file_system_.create_directory(directory);
    const Path path = directory / std::to_string(member_.begin);
    copy_extents(file_system_, tar_path_, {{path, {extracted_bytes_, end}, member_.begin}},
                 &checksums_[path]);
    extracted_bytes_ = end;
  }
  return member_.end <= available_bytes;
}

std::vector<BlockingJob> MemberExtractor::create_read_back_jobs() const {
  std::vector<BlockingJob> jobs;
  for (const auto& [path, checksums] : checksums_)
    std::ranges::move(checksums.create_read_back_jobs(file_system_, path), std::back_inserter(jobs));
  return jobs;
}

std::vector<BlockingJob> begin_unpacking(FileSystem& file_system, const Path& tar_path,
                                         const Path& destination) {
  std::vector<BlockingJob> jobs;
  std::vector<Extent> extents;
  std::uint64_t job_bytes = 0;
  const auto add_job = [&] {
    jobs.emplace_back(
        std::bind_front(copy_extents, std::ref(file_system), tar_path, std::exchange(extents, {}), nullptr));
    job_bytes = 0;
  };
  for (const Extent& file : TreeBuilder(file_system, tar_path, destination).create_tree()) {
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
