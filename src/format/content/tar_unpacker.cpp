#include "format/content/tar_unpacker.h"

#include <archive.h>
#include <archive_entry.h>

#include <climits>
#include <utility>

#include "base/core/error.h"
#include "base/core/rounding.h"
#include "format/content/containers/tar_header.h"

namespace obt {
namespace {

constexpr std::uint64_t kJobBytes = 16 * kMebibyte;
constexpr std::size_t kMaximumHeaderReadBytes = 256 * kKibibyte;
constexpr std::uint64_t kMaximumSmallMemberBytes = 16 * kKibibyte;
constexpr std::size_t kMaximumBufferedHeaderBytes = 16 * kMebibyte;
constexpr std::uint64_t kMaximumEmptyArchiveBytes = 20 * kTarBlockBytes;  // One record of the default size.
constexpr std::size_t kMaximumExtentsPerJob = 32;
// A Path stores each of its components separately, in about 50 bytes.
constexpr std::size_t kMaximumSyncedComponentCount = 262'144;

Error make_entry_error(std::string_view name, std::string_view cause) {
  return Error(ErrorCode::kInvalidArgument, "tar entry \"{}\" {}", escape_text(name), cause);
}

// Drops "." and empty components, so the root becomes the empty path.
std::string parse_entry_path(std::string_view name) {
  if (name.starts_with('/')) throw make_entry_error(name, "has an absolute path");
  std::string path;
  for (const Path& component : Path(name)) {
    if (component == "..") throw make_entry_error(name, "has a '..' component");
    if (component.native().size() > NAME_MAX)
      throw make_entry_error(name, "has a component that is too long");
    if (!component.empty() && component != ".")
      path.append(path.empty() ? "" : "/").append(component.native());
  }
  if (path.size() > kMaximumTarPathBytes) throw make_entry_error(name, "has a path that is too long");
  return path;
}

// A range of one file's content.
struct Extent {
  std::string path;
  Range file_range;
  std::uint64_t tar_offset = 0;               // Of the file's first byte.
  WriteChecksums::Write* checksum = nullptr;  // Receives the CRC, unless it is null.
};

void copy_extents(FileSystem& file_system, const Path& tar_path, const std::vector<Extent>& extents) {
  for (const auto& [path, range, tar_offset, checksum] : extents) {
    BulkWriter writer(file_system, path);
    const Buffer buffer = allocate_file_buffer(range.begin, std::min(kBulkChunkBytes, range.size()));
    for (std::uint64_t offset = range.begin; offset < range.end; offset += buffer.size()) {
      const MutableByteView chunk = buffer.get_view().first(std::min(buffer.size(), range.end - offset));
      if (read_uncached(file_system, tar_path, tar_offset + offset, chunk) < chunk.size())
        throw Error(ErrorCode::kIo, "{} was truncated while it was unpacked", tar_path.string());
      if (checksum != nullptr) checksum->crc = compute_crc32c(chunk, checksum->crc);
      writer.write_at(offset, chunk);
    }
    writer.sync_data();
  }
}

class HeaderReader {
 public:
  // It fills the buffer from that offset, and returns fewer bytes only at the end of the archive.
  using InputReader = std::function<std::size_t(std::uint64_t offset, MutableByteView)>;

  HeaderReader(InputReader read_range, Range range)
      : read_range_(std::move(read_range)),
        range_(range),
        input_offset_(range.begin),
        content_end_(range.begin) {
    archive_read_support_format_tar(reader_.get());
    check_result(archive_read_open2(reader_.get(), this, nullptr, read_input, skip_input, nullptr));
  }

  // Returns false after the last entry.
  bool read_header() {
    archive_entry* entry = nullptr;
    if (check_result(archive_read_next_header(reader_.get(), &entry)) == ARCHIVE_EOF) return false;
    content_end_ = range_.begin + archive_filter_bytes(reader_.get(), 0);
    add_entry(entry);
    return true;
  }

  TarMembers read_members(std::size_t maximum_header_count) {
    while (header_count_ < maximum_header_count && read_header()) {
    }
    return std::move(members_);
  }

  std::uint64_t get_content_end() const { return content_end_; }  // Of the last entry, without its padding.

 private:
  // An exception must not unwind through libarchive, so check_result() rethrows it.
  static la_ssize_t read_input(archive* /*reader*/, void* context, const void** data) {
    auto& self = *static_cast<HeaderReader*>(context);
    try {
      std::size_t size =
          std::min<std::uint64_t>(self.read_bytes_, subtract_saturating(self.range_.end, self.input_offset_));
      self.input_buffer_.resize(size);
      if (size > 0) size = self.read_range_(self.input_offset_, self.input_buffer_);
      self.input_offset_ += size;
      self.read_bytes_ = std::min(2 * self.read_bytes_, kMaximumHeaderReadBytes);
      *data = self.input_buffer_.data();
      return size;
    } catch (...) {
      self.input_error_ = std::current_exception();
      return ARCHIVE_FATAL;
    }
  }

  static la_int64_t skip_input(archive* /*reader*/, void* context, la_int64_t size) {
    auto& self = *static_cast<HeaderReader*>(context);
    self.input_offset_ += size;
    if (static_cast<std::uint64_t>(size) > kMaximumSmallMemberBytes) self.read_bytes_ = kTarBlockBytes;
    return size;
  }

  // ARCHIVE_WARN reports a name that the locale cannot represent. Such a name is used byte for byte.
  int check_result(int result) const {
    if (input_error_) std::rethrow_exception(input_error_);
    if (result >= ARCHIVE_OK || result == ARCHIVE_WARN) return result;
    const char* cause = archive_error_string(reader_.get());
    throw Error(ErrorCode::kInvalidArgument, "invalid tar archive: {}", cause ? cause : "truncated input");
  }

  void add_entry(archive_entry* entry) {
    const std::string name = archive_entry_pathname(entry) ? archive_entry_pathname(entry) : "";
    const std::string path = parse_entry_path(name);
    ++header_count_;
    if (archive_entry_filetype(entry) == AE_IFDIR) return add_directories(path);
    if (archive_entry_filetype(entry) != AE_IFREG || archive_entry_hardlink(entry)) {
      throw make_entry_error(name, "is neither a regular file nor a directory");
    }
    if (archive_entry_sparse_count(entry) > 0) throw make_entry_error(name, "is a sparse file");
    const TarMember member{.is_executable = (archive_entry_perm(entry) & S_IXUSR) != 0,
                           .offset = range_.begin + archive_filter_bytes(reader_.get(), 0),
                           .size_bytes = static_cast<std::uint64_t>(archive_entry_size(entry))};
    if (member.size_bytes > range_.end - member.offset)
      throw make_entry_error(name, "extends beyond the archive");
    content_end_ += member.size_bytes;
    add_directories(get_parent_name(path));
    if (path.empty() || !members_.emplace(path, member).second)
      throw make_entry_error(name, "is a duplicate");
  }

  static std::string get_parent_name(const std::string& path) {
    const std::size_t separator = path.rfind('/');
    return separator == std::string::npos ? "" : path.substr(0, separator);
  }

  void add_directories(std::string path) {
    for (; !path.empty(); path = get_parent_name(path)) {
      const auto [member, is_new] = members_.emplace(path, TarMember{.is_directory = true});
      if (!member->second.is_directory) throw make_entry_error(path, "is both a file and a directory");
      if (!is_new) break;
    }
    if (members_.size() > kImpliedDirectoryAllowance + header_count_ * (1 + kImpliedDirectoriesPerHeader)) {
      throw Error(
          ErrorCode::kInvalidArgument,
          "the first {} entries of the tar archive imply {} directories that have no entry; the limit "
          "is {}, plus {} for each entry",
          header_count_, members_.size() - header_count_, kImpliedDirectoryAllowance,
          kImpliedDirectoriesPerHeader);
    }
  }

  const InputReader read_range_;
  const Range range_;
  std::uint64_t input_offset_;
  std::uint64_t content_end_;
  std::size_t read_bytes_ = kTarBlockBytes;  // It grows while the members are small.
  Bytes input_buffer_;
  std::exception_ptr input_error_;
  TarMembers members_;
  std::size_t header_count_ = 0;
  std::unique_ptr<archive, decltype(&archive_read_free)> reader_{archive_read_new(), archive_read_free};
};

// libarchive pulls the headers from the source, and they wait in a buffer for the consumer. The content of
// large members bypasses both.
class TarStreamValidator {
 public:
  explicit TarStreamValidator(ByteSource source) : source_(std::move(source)) {}

  std::size_t read_bytes(MutableByteView bytes) {
    if (bytes.empty()) return 0;
    if (!headers_)
      headers_.emplace(std::bind_front(&TarStreamValidator::buffer_input, this), Range{0, INT64_MAX});
    while (has_entries_ && taken_bytes_ == buffer_.size() && source_offset_ >= headers_->get_content_end())
      has_entries_ = headers_->read_header();
    check_trailer();
    if (taken_bytes_ < buffer_.size()) {
      const std::size_t size = std::min(bytes.size(), buffer_.size() - taken_bytes_);
      std::ranges::copy(ByteView(buffer_).subspan(taken_bytes_, size), bytes.begin());
      taken_bytes_ += size;
      return size;
    }
    const std::uint64_t content_end = headers_->get_content_end();
    if (has_entries_)
      bytes = bytes.first(std::min<std::uint64_t>(bytes.size(), content_end - source_offset_));
    const std::size_t size = read_source(bytes);
    check_trailer();
    // libarchive takes an archive that stops between two entries for a whole one.
    if (size == 0 && source_offset_ < content_end + kTarBlockBytes)
      throw Error(ErrorCode::kInvalidArgument, "invalid tar archive: it is truncated after {} bytes",
                  source_offset_);
    return size;
  }

 private:
  // libarchive stops at a zero block, so a zeroed header or a concatenation would hide the later entries.
  void check_trailer() const {
    if (has_entries_) return;
    const std::uint64_t entries_end = round_up_to_multiple(headers_->get_content_end(), kTarBlockBytes);
    if (nonzero_end_ > entries_end)
      throw Error(ErrorCode::kInvalidArgument,
                  "invalid tar archive: data follows the end marker at offset {}", entries_end);
    if (entries_end == 0 && source_offset_ > kMaximumEmptyArchiveBytes)
      throw Error(ErrorCode::kInvalidArgument, "invalid tar archive: its first {} bytes are all zero",
                  source_offset_);
  }

  std::size_t read_source(MutableByteView bytes) {
    const std::size_t size = is_at_end_ ? 0 : source_(bytes);
    if (!headers_ || source_offset_ >= headers_->get_content_end()) {
      std::size_t end = size;
      while (end > 0 && bytes[end - 1] == 0) --end;
      if (end > 0) nonzero_end_ = source_offset_ + end;
    }
    is_at_end_ = size == 0;
    source_offset_ += size;
    return size;
  }

  // libarchive may have skipped the padding of the last entry.
  std::size_t buffer_input(std::uint64_t offset, MutableByteView bytes) {
    if (taken_bytes_ == buffer_.size()) buffer_.resize(taken_bytes_ = 0);
    if (offset < source_offset_ || offset - source_offset_ + buffer_.size() > kMaximumBufferedHeaderBytes)
      throw Error(ErrorCode::kInvalidArgument, "invalid tar archive: the header at offset {} is too large",
                  offset);
    const std::size_t begin = buffer_.size() + (offset - source_offset_);
    std::size_t end = buffer_.size();
    buffer_.resize(begin + bytes.size());
    while (end < buffer_.size() && !is_at_end_) end += read_source(MutableByteView(buffer_).subspan(end));
    buffer_.resize(end);
    if (end <= begin) return 0;
    std::ranges::copy(ByteView(buffer_).subspan(begin), bytes.begin());
    return end - begin;
  }

  const ByteSource source_;
  std::uint64_t source_offset_ = 0;
  std::uint64_t nonzero_end_ = 0;  // The offset after the last nonzero byte, apart from bypassed content.
  bool is_at_end_ = false;
  Bytes buffer_;  // It ends at source_offset_.
  std::size_t taken_bytes_ = 0;
  std::optional<HeaderReader> headers_;
  bool has_entries_ = true;
};

using ExtractedMembers = std::map<std::uint64_t, ExtractedMember>;

void check_extracted_members(const TarMembers& members, const ExtractedMembers& extracted_members) {
  const auto is_extracted = [&](const TarMembers::value_type& item) {
    const auto extracted = extracted_members.find(item.second.offset);
    return extracted != extracted_members.end() && extracted->second.size_bytes == item.second.size_bytes &&
           !item.second.is_executable;
  };
  if (std::ranges::count_if(members, is_extracted) != std::ssize(extracted_members))
    throw Error(ErrorCode::kInvalidArgument, "an extracted member is no plain file of the tar archive");
}

// Creates every member, and writes the small files. Returns the extents that remain to be copied, with
// relative paths. A parent sorts before its children.
std::vector<Extent> create_tree(FileSystem& file_system, const Path& tar_path, const Path& destination,
                                ExtractedMembers& extracted_members, UnpackedTree& tree) {
  const auto input = file_system.open_file(tar_path, OpenMode::kRead, CacheMode::kBuffered);
  std::vector<Extent> extents;
  std::vector<TarEntry> written_entries;
  file_system.create_directory(destination);
  for (const auto& [name, member] : tree.members) {
    const Path path = destination / name;
    // A file system that ignores case has more duplicates than the archive.
    if (file_system.get_status(path)) throw make_entry_error(name, "is a duplicate");
    if (member.is_directory) {
      file_system.create_directory(path);
      written_entries.push_back({.path = name, .is_directory = true});
      continue;
    }
    if (const auto extracted = extracted_members.find(member.offset); extracted != extracted_members.end()) {
      file_system.rename_path(extracted->second.path, path, RenameMode::kNoReplace);
      extracted->second.path = path;
      for (const Range range : extracted->second.missing_ranges)
        extents.push_back({name, range, member.offset});
      continue;
    }
    const auto file = file_system.open_file(
        path, member.is_executable ? OpenMode::kCreateExecutable : OpenMode::kCreateExclusive,
        CacheMode::kBuffered);
    if (member.size_bytes >= kMinimumDirectFileBytes) {
      extents.push_back({name, {0, member.size_bytes}, member.offset});
      continue;
    }
    Bytes content(member.size_bytes);
    if (input->read_at(member.offset, content) < content.size())
      throw Error(ErrorCode::kIo, "the tar archive was truncated while {} was unpacked", name);
    file->write_at(0, content);
    if (!content.empty()) tree.checksums[name].writes[0] = {content.size(), compute_crc32c(content)};
    written_entries.push_back({name});
  }
  sync_tree(file_system, destination, written_entries);
  return extents;
}

}  // namespace

TarMembers list_tar_members(const RangeReader& read_range, Range range, std::size_t maximum_header_count) {
  const auto read_input = [&](std::uint64_t offset, MutableByteView bytes) {
    read_range(offset, bytes);
    return bytes.size();
  };
  return HeaderReader(read_input, range).read_members(maximum_header_count);
}

ByteSource validate_tar_stream(ByteSource source) {
  return std::bind_front(&TarStreamValidator::read_bytes,
                         std::make_shared<TarStreamValidator>(std::move(source)));
}

TarMembers list_tar_members(FileSystem& file_system, const Path& tar_path) {
  const auto file = file_system.open_file(tar_path, OpenMode::kRead, CacheMode::kBuffered);
  const auto read_range = [&](std::uint64_t offset, MutableByteView bytes) {
    if (file->read_at(offset, bytes) < bytes.size())
      throw Error(ErrorCode::kIo, "{} was truncated while it was read", tar_path.string());
  };
  return list_tar_members(read_range, {0, file->get_size()});
}

bool has_equal_members(const TarMembers& members, std::span<const TarEntry> entries) {
  return members.size() == entries.size() && std::ranges::all_of(entries, [&](const TarEntry& entry) {
           const auto member = members.find(entry.path);
           return member != members.end() && member->second.is_directory == entry.is_directory &&
                  member->second.size_bytes == entry.size_bytes &&
                  member->second.is_executable == entry.is_executable;
         });
}

void sync_tree(FileSystem& file_system, const Path& root, std::span<const TarEntry> entries) {
  std::vector<Path> files;
  std::vector directories{root};
  std::size_t component_count = 0;
  for (const TarEntry& entry : entries) {
    const Path& path = (entry.is_directory ? directories : files).emplace_back(root / entry.path);
    component_count += std::distance(path.begin(), path.end());
    if (component_count < kMaximumSyncedComponentCount) continue;
    file_system.sync_paths(std::exchange(files, {}), std::exchange(directories, {}));
    component_count = 0;
  }
  file_system.sync_paths(files, directories);
}

std::vector<BlockingJob> begin_unpacking(FileSystem& file_system, const Path& tar_path,
                                         const Path& destination, ExtractedMembers* extracted_members,
                                         UnpackedTree* tree) {
  ExtractedMembers no_members;
  if (extracted_members == nullptr) extracted_members = &no_members;
  UnpackedTree unused_tree;
  UnpackedTree& result = tree != nullptr ? *tree : unused_tree;
  result = {list_tar_members(file_system, tar_path)};
  check_extracted_members(result.members, *extracted_members);
  std::vector<BlockingJob> jobs;
  std::vector<Extent> extents;
  std::uint64_t job_bytes = 0;
  const auto add_job = [&] {
    jobs.emplace_back(
        std::bind_front(copy_extents, std::ref(file_system), tar_path, std::exchange(extents, {})));
    job_bytes = 0;
  };
  for (const Extent& file : create_tree(file_system, tar_path, destination, *extracted_members, result)) {
    for (std::uint64_t offset = file.file_range.begin; offset < file.file_range.end; offset += kJobBytes) {
      const Range range{offset, std::min(offset + kJobBytes, file.file_range.end)};
      WriteChecksums::Write& checksum = result.checksums[file.path].writes[offset] = {range.size()};
      extents.push_back(
          {destination / file.path, range, file.tar_offset, tree != nullptr ? &checksum : nullptr});
      job_bytes += range.size();
      if (job_bytes >= kJobBytes || extents.size() == kMaximumExtentsPerJob) add_job();
    }
  }
  if (!extents.empty()) add_job();
  return jobs;
}

}  // namespace obt
