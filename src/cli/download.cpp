#include "cli/download.h"

#include <cstring>

#include "cli/standard_output.h"
#include "content/tar_unpacker.h"
#include "core/parallel_jobs.h"
#include "manifest/hash_chain.h"
#include "platform/posix_file_system.h"
#include "platform/signal_descriptor.h"

namespace obt {
namespace {

constexpr int kUnpackingThreadCount = 32;  // The file system commits concurrent syncs together.

// SIGINT, SIGTERM and SIGHUP take effect only after its removal.
class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(const Path& parent) : path_(parent / ".obt-get-XXXXXX") {
    if (mkdtemp(path_.data()) == nullptr) {
      throw Error(ErrorCode::kIo, "cannot write to directory {}: {}", parent.string(), std::strerror(errno));
    }
  }
  ~TemporaryDirectory() {
    std::error_code ignored_error;
    if (!is_kept_) std::filesystem::remove_all(path_, ignored_error);
    interrupts_.unblock_signals();
  }

  void keep_contents() { is_kept_ = true; }
  Path get_path() const { return path_; }
  bool is_interrupted() const { return interrupts_.wait_for_signal(0s); }

 private:
  SignalDescriptor interrupts_{SIGINT, SIGTERM, SIGHUP};
  std::string path_;
  bool is_kept_ = false;
};

void download_verified(ApiClient& client, const Json& transfer, const ByteSink& sink) {
  Sha256Hasher hasher;
  client.download_content(transfer["id"], [&](ByteView bytes) {
    hasher.append_bytes(bytes);
    sink(bytes);
  });
  const std::string sha256 = format_hex(hasher.get_digest());
  if (transfer["sha256"] == sha256) return;
  throw Error(ErrorCode::kMalformedData, "{} is corrupt: sha256={}, expected {}",
              transfer.value("path", transfer["name"].get<std::string>()), sha256,
              transfer["sha256"].get<std::string>());
}

// NFS and FUSE lack RENAME_NOREPLACE, so this reserves the name with an empty entry, and replaces that.
void move_download(FileSystem& file_system, const Path& staged_path, const Path& destination,
                   RenameMode rename_mode) {
  if (rename_mode == RenameMode::kNoReplace) {
    if (!std::filesystem::is_directory(staged_path)) {
      file_system.open_file(destination, OpenMode::kCreateExclusive, CacheMode::kBuffered);
    } else if (!file_system.create_directory(destination)) {
      throw Error(ErrorCode::kAlreadyExists, "{} exists", destination.string());
    }
  }
  file_system.rename_path(staged_path, destination, RenameMode::kReplace);
}

}  // namespace

void download_to_path(ApiClient& client, const Json& transfer, const Path& destination,
                      RenameMode rename_mode) {
  PosixFileSystem file_system;
  const Path directory = std::filesystem::absolute(destination).parent_path();
  std::filesystem::create_directories(directory);
  TemporaryDirectory staging(directory);
  client.set_cancellation_check([&] { return staging.is_interrupted(); });
  Path staged_path = staging.get_path() / "content";
  const auto file = file_system.open_file(staged_path, OpenMode::kCreateExclusive, CacheMode::kBuffered);
  std::uint64_t offset = 0;
  download_verified(client, transfer, [&](ByteView bytes) {
    file->write_at(offset, bytes);
    offset += bytes.size();
  });
  client.set_cancellation_check([] { return false; });
  if (transfer["is_directory"] == true) {
    const Path tar_path = std::exchange(staged_path, staging.get_path() / "unpacked");
    const std::vector<BlockingJob> jobs = begin_unpacking(file_system, tar_path, staged_path);
    run_parallel_jobs(
        jobs.size(), [&](std::size_t index) { jobs[index](); }, kUnpackingThreadCount);
  } else {
    file->sync_data();
  }
  try {
    move_download(file_system, staged_path, destination, rename_mode);
  } catch (const Error& error) {
    staging.keep_contents();
    throw Error(error.get_code(), "{}; the verified download is kept as {}", error.what(),
                staged_path.string());
  }
  file_system.sync_directory(directory);
}

void download_to_standard_output(ApiClient& client, const Json& transfer) {
  download_verified(client, transfer, write_standard_output);
}

}  // namespace obt
