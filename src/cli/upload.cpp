#include "cli/upload.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <utility>

#include "content/tar_packer.h"
#include "platform/file_descriptor.h"
#include "platform/posix_file_system.h"

namespace obt {
namespace {

class FileReader {
 public:
  FileReader(FileDescriptor file, const std::string& name)
      : file_(std::move(file)), name_(name), operation_("read " + name), initial_status_(get_status()) {
    // Files in /proc report size 0 whatever their content, so they are read like pipes.
    const off_t size = initial_status_.st_size - lseek(file_.get(), 0, SEEK_CUR);
    if (S_ISREG(initial_status_.st_mode) && size > 0) remaining_bytes_ = size;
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
    if ((size == 0 || remaining_bytes_ == 0) && has_changed()) {
      throw Error(ErrorCode::kInvalidArgument,
                  "{} changed while it was read, so it is refused; nothing was stored", name_);
    }
    return size;
  }

 private:
  struct stat get_status() const {
    struct stat status {};
    check_system_call(fstat(file_.get(), &status), operation_);
    return status;
  }

  bool has_changed() const {
    const auto get_version = [](const struct stat& status) {
      return std::tuple(status.st_size, status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
    };
    return remaining_bytes_ > 0 ||
           (S_ISREG(initial_status_.st_mode) && get_version(get_status()) != get_version(initial_status_));
  }

  FileDescriptor file_;
  std::string name_;
  std::string operation_;
  struct stat initial_status_;
  std::optional<std::uint64_t> remaining_bytes_;
  bool is_first_read_ = true;
};

class DirectoryReader {
 public:
  DirectoryReader(const Path& path, const std::vector<std::string>& member_names)
      : packer_(file_system_, path, CacheMode::kBuffered, member_names) {}

  std::uint64_t compute_size_bytes() const { return packer_.compute_size_bytes(); }
  std::size_t read_bytes(MutableByteView buffer) { return source_(buffer); }

 private:
  PosixFileSystem file_system_;
  TarPacker packer_;
  ByteSource source_ = packer_.create_source();
};

Upload open_file_upload(FileDescriptor file, const Path& path) {
  const auto reader = std::make_shared<FileReader>(std::move(file), path);
  return {path.filename(), false, reader->get_remaining_bytes(),
          std::bind_front(&FileReader::read_bytes, reader)};
}

Upload open_directory_upload(const Path& path, const std::vector<std::string>& member_names) {
  const auto reader = std::make_shared<DirectoryReader>(path, member_names);
  const Path name = (std::filesystem::absolute(path) / "").lexically_normal().parent_path().filename();
  return {name, true, reader->compute_size_bytes(), std::bind_front(&DirectoryReader::read_bytes, reader)};
}

}  // namespace

Upload open_upload(const Path& path, const std::vector<std::string>& member_names) {
  if (path == "-") return open_file_upload(FileDescriptor(dup(STDIN_FILENO), "read standard input"), "stdin");
  const std::string operation = "open " + path.string();
  FileDescriptor file(open(path.c_str(), O_RDONLY), operation);
  return std::filesystem::is_directory(path) ? open_directory_upload(path, member_names)
                                             : open_file_upload(std::move(file), path);
}

}  // namespace obt
