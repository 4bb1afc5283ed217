#include "programs/cli/upload.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <utility>

#include "base/platform/posix_file_system.h"
#include "format/content/containers/tar_header.h"
#include "format/content/tar_packer.h"
#include "programs/cli/source_version.h"

namespace obt {
namespace {

class FileReader {
 public:
  FileReader(FileDescriptor file, const std::string& name)
      : file_(std::move(file)), name_(name), operation_("read " + name) {
    // Files in /proc report size 0 whatever their content, so they are read like pipes.
    const off_t size = version_.status.st_size - lseek(file_.get(), 0, SEEK_CUR);
    if (S_ISREG(version_.status.st_mode) && size > 0) remaining_bytes_ = size;
    // With the default of 64 KiB, the writer and the reader mostly wait for each other.
    if (S_ISFIFO(version_.status.st_mode)) fcntl(file_.get(), F_SETPIPE_SZ, static_cast<int>(kMebibyte));
  }

  // Standard input shares its offset with the caller, and a node that reads the file itself does not move it.
  ~FileReader() {
    if (local_end_offset_) lseek(file_.get(), *local_end_offset_, SEEK_SET);
  }

  std::optional<std::uint64_t> get_remaining_bytes() const { return remaining_bytes_; }

  std::size_t read_bytes(MutableByteView buffer) {
    // libcurl's buffer starts 16 bytes into a page. Some AMD CPUs copy there much more slowly from the start
    // of a page, so a short first read shifts the offsets of all later ones.
    constexpr std::size_t kFirstReadBytes = 2048;
    if (std::exchange(is_first_read_, false) && remaining_bytes_ > buffer.size())
      buffer = buffer.first(std::min(buffer.size(), kFirstReadBytes));
    const std::size_t requested_size = std::min(buffer.size(), remaining_bytes_.value_or(SIZE_MAX));
    if (requested_size == 0) return 0;
    const std::size_t size = check_system_call(read(file_.get(), buffer.data(), requested_size), operation_);
    if (remaining_bytes_) *remaining_bytes_ -= size;
    if (size == 0 && remaining_bytes_ > 0) throw_source_changed(name_);
    if (size == 0 || remaining_bytes_ == 0) check_version();
    return size;
  }

  bool is_local() const { return remaining_bytes_ && is_local_regular_file(file_.get()); }

  void write_parts(const ByteSink& /*write_bytes*/, const FileRangeSink& write_file) {
    const std::uint64_t offset = lseek(file_.get(), 0, SEEK_CUR);
    local_end_offset_ = offset + *remaining_bytes_;
    write_file(file_.get(), {offset, offset + *remaining_bytes_});
  }

  void check_version() {
    if (S_ISREG(version_.status.st_mode) && detector_.has_changed(version_, file_.get()))
      throw_source_changed(name_);
    detector_.remove_watches();
  }

  bool needs_second_read() const { return remaining_bytes_ && !are_writes_timestamped(file_.get()); }

  // Reads the remaining bytes without moving the file's offset. This reader must outlive the result.
  ByteSource create_second_source() const {
    return [this, offset = lseek(file_.get(), 0, SEEK_CUR)](MutableByteView buffer) mutable {
      const ssize_t size =
          check_system_call(pread(file_.get(), buffer.data(), buffer.size(), offset), operation_);
      offset += size;
      return static_cast<std::size_t>(size);
    };
  }

 private:
  FileDescriptor file_;
  std::string name_;
  std::string operation_;
  WriteDetector detector_;
  FileVersion version_ = detector_.watch_file(file_.get());
  std::optional<std::uint64_t> remaining_bytes_;
  std::optional<off_t> local_end_offset_;
  bool is_first_read_ = true;
};

class DirectoryReader {
 public:
  explicit DirectoryReader(const Path& path)
      : packer_(file_system_, path), remaining_bytes_(packer_.compute_size_bytes()) {
    for (const TarEntry& entry : packer_.get_entries()) {
      if (entry.is_directory) continue;
      const FileDescriptor file = open_source_file(path / entry.path);
      versions_.emplace_back(path / entry.path, detector_.watch_file(file.get()));
      needs_second_read_ = needs_second_read_ || !are_writes_timestamped(file.get());
      if (entry.size_bytes >= kMinimumDirectFileBytes)
        is_local_ = is_local_ && is_local_regular_file(file.get());
    }
  }

  std::optional<std::uint64_t> get_remaining_bytes() const { return remaining_bytes_; }
  bool needs_second_read() const { return needs_second_read_; }
  ByteSource create_second_source() const { return packer_.create_source(); }

  std::size_t read_bytes(MutableByteView buffer) {
    const std::size_t size = source_(buffer);
    remaining_bytes_ -= size;
    if (size > 0 && remaining_bytes_ == 0) check_version();
    return size;
  }

  bool is_local() const { return is_local_ && has_mostly_large_files(packer_); }

  void write_parts(const ByteSink& write_bytes, const FileRangeSink& write_file) const {
    write_archive_parts(packer_, write_bytes, write_file);
  }

  // The packer compares modification times, which a writer can set back.
  void check_version() {
    for (const auto& [path, version] : versions_) {
      if (detector_.has_changed(version, open_source_file(path).get())) throw_source_changed(path);
    }
    detector_.remove_watches();
  }

 private:
  PosixFileSystem file_system_;
  TarPacker packer_;
  ByteSource source_ = packer_.create_source();
  std::uint64_t remaining_bytes_;
  WriteDetector detector_;
  std::vector<std::pair<std::string, FileVersion>> versions_;  // By path.
  bool needs_second_read_ = false;
  bool is_local_ = true;
};

template <typename Reader>
Upload create_upload(const std::shared_ptr<Reader>& reader, const Path& path, const Path& name) {
  Upload upload{name, std::is_same_v<Reader, DirectoryReader>, reader->get_remaining_bytes(),
                std::bind_front(&Reader::read_bytes, reader)};
  const bool needs_second_read = reader->needs_second_read();
  if (needs_second_read)
    upload.source =
        create_rereading_source(upload.source, reader->create_second_source(), *upload.size_bytes, path);
  if (!reader->is_local()) return upload;
  const auto confirm_content = [=](std::uint64_t crc) {
    reader->check_version();
    if (needs_second_read && compute_source_crc64(reader->create_second_source()) != crc)
      throw_source_changed(path);
  };
  upload.local_source = {std::bind_front(&Reader::write_parts, reader), confirm_content, needs_second_read};
  return upload;
}

Upload open_file_upload(FileDescriptor file, const Path& path) {
  return create_upload(std::make_shared<FileReader>(std::move(file), path), path, path.filename());
}

Upload open_directory_upload(const Path& path) {
  const Path name = (std::filesystem::absolute(path) / "").lexically_normal().parent_path().filename();
  return create_upload(std::make_shared<DirectoryReader>(path), path, name);
}

}  // namespace

bool has_mostly_large_files(const TarPacker& packer) {
  std::uint64_t large_bytes = 0;
  std::uint64_t other_bytes = 0;
  for (const TarEntry& entry : packer.get_entries())
    (entry.size_bytes >= kMinimumDirectFileBytes ? large_bytes : other_bytes) +=
        kTarBlockBytes + entry.size_bytes;
  return large_bytes > other_bytes;
}

void write_archive_parts(const TarPacker& packer, const ByteSink& write_bytes,
                         const FileRangeSink& write_file) {
  packer.write_parts(write_bytes, [&](const Path& path, std::uint64_t size_bytes) {
    write_file(open_source_file(path).get(), {0, size_bytes});
  });
}

Upload open_upload(const Path& path) {
  if (path == "-") return open_file_upload(FileDescriptor(dup(STDIN_FILENO), "read standard input"), "stdin");
  const std::string operation = "open " + path.string();
  FileDescriptor file(open(path.c_str(), O_RDONLY), operation);
  return std::filesystem::is_directory(path) ? open_directory_upload(path)
                                             : open_file_upload(std::move(file), path);
}

}  // namespace obt
