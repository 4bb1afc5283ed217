#include "programs/cli/download.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <thread>

#include "base/platform/posix_file_system.h"
#include "base/platform/process_settings.h"
#include "base/platform/signal_descriptor.h"
#include "format/content/chunk_pipeline.h"
#include "format/content/tar_packer.h"
#include "format/manifest/hash_chain.h"
#include "programs/cli/download_files.h"
#include "programs/cli/standard_output.h"
#include "programs/cli/text_format.h"

namespace obt {
namespace {

constexpr Duration kReconnectInterval = 500ms;
constexpr Duration kReconnectTimeout = 60s;

// Holds a download until it is complete. A later run for the same destination finds it again.
// SIGINT, SIGTERM and SIGHUP take effect only after its destruction.
class DownloadDirectory {
 public:
  DownloadDirectory(const Path& destination, const std::string& sha256) {
    const Sha256Digest digest = compute_sha256(as_bytes(destination.filename().native()));
    path_ = destination.parent_path() / (".obt-get-" + format_hex(ByteView(digest).first(8)));
    const bool is_new = mkdir(path_.c_str(), S_IRWXU) == 0;
    if (!is_new && errno != EEXIST) {
      throw Error(ErrorCode::kIo, "cannot write to directory {}: {}", destination.parent_path().string(),
                  std::strerror(errno));
    }
    if (struct stat status{}; !is_new && (lstat(path_.c_str(), &status) != 0 || status.st_uid != geteuid()))
      throw Error(ErrorCode::kAlreadyExists, "{} belongs to another user: delete it first", path_.string());
    try {
      lock_.emplace(acquire_lock_file(path_ / "lock"));
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kIo) throw;
      // Some Lustre mounts have no flock(). A directory of this process needs none, but cannot be resumed.
      std::error_code ignored_error;
      if (is_new) std::filesystem::remove_all(path_, ignored_error);
      std::string private_path = path_.string() + "-XXXXXX";
      if (mkdtemp(private_path.data()) == nullptr) throw;
      path_ = private_path;
      return;
    }
    for (const auto& entry : std::filesystem::directory_iterator(path_)) {
      const Path name = entry.path().filename();
      if (name != "lock" && !name.native().starts_with(sha256))
        std::filesystem::remove_all(entry);  // Such as an earlier `latest`.
    }
  }
  ~DownloadDirectory() {
    lock_.reset();  // NFS cannot remove a directory that has an open file.
    std::error_code ignored_error;
    if (!is_kept_) std::filesystem::remove_all(path_, ignored_error);
    interrupts_.unblock_signals();
  }

  bool is_resumable() const { return lock_.has_value(); }
  void keep_contents() { is_kept_ = true; }
  Path get_path() const { return path_; }
  bool is_interrupted() const { return interrupts_.wait_for_signal(0s); }

 private:
  SignalDescriptor interrupts_{SIGINT, SIGTERM, SIGHUP};
  Path path_;
  std::optional<FileDescriptor> lock_;
  bool is_kept_ = false;
};

// Hashes and writes a file's bytes, and continues at the same offset when the connection breaks.
class Download {
 public:
  Download(ApiClient& client, const Json& transfer, ByteSink sink)
      : client_(client), transfer_(transfer), sink_(std::move(sink)) {
    retain_freed_memory();
  }

  std::uint64_t get_offset() const { return chunks_.get_size(); }
  void skip_bytes(ByteView bytes) {  // They are hashed, but not passed to the sink.
    skipped_bytes_ += bytes.size();
    chunks_.append_bytes(bytes);
  }

  // Writes the received bytes even if it throws.
  void fetch_remainder(const std::function<bool()>& is_cancelled) {
    std::exception_ptr error;
    for (const BlockingJob& step : std::to_array<BlockingJob>(
             {[&] { receive_remainder(is_cancelled); }, [&] { chunks_.finish_stream(); }})) {
      try {
        step();
      } catch (const Error&) {
        if (!error) error = std::current_exception();
      }
    }
    if (error) std::rethrow_exception(error);
  }

  bool is_intact() const { return transfer_["sha256"] == format_hex(chunks_.get_digest()); }
  void check_digest() const {
    if (is_intact()) return;
    throw Error(ErrorCode::kMalformedData, "{} is corrupt: sha256={}, expected {}",
                transfer_.value("path", transfer_.value("name", transfer_.value("object", ""))),
                format_hex(chunks_.get_digest()), transfer_["sha256"].get<std::string>());
  }

 private:
  void write_chunk(const Fragment& chunk) {
    const std::uint64_t begin = std::max<std::uint64_t>(chunk.offset, skipped_bytes_);
    if (begin < chunk.get_range().end) sink_(chunk.data.get_view().subspan(begin - chunk.offset));
  }

  void receive_remainder(const std::function<bool()>& is_cancelled) {
    std::optional<MonotonicTime> deadline;
    std::uint64_t retry_offset = 0;
    while (get_offset() == 0 || get_offset() < transfer_["size_bytes"]) {
      try {
        return client_.download_content(transfer_, get_offset(), [&](ByteView bytes) {
          chunks_.append_bytes(bytes);
          deadline = std::chrono::steady_clock::now() + kReconnectTimeout;
        });
      } catch (const ProxyUnavailableError&) {
        // The proxy may answer /health itself, so the request is repeated until the deadline.
        if (!deadline || !wait_for_node(*deadline, is_cancelled)) throw;
      } catch (const Error& error) {
        if (error.get_code() != ErrorCode::kUnavailable || !deadline || get_offset() == retry_offset ||
            !wait_for_node(*deadline, is_cancelled))
          throw;
        retry_offset = get_offset();
      }
    }
  }

  bool wait_for_node(MonotonicTime deadline, const std::function<bool()>& is_cancelled) {
    while (!is_cancelled() && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(kReconnectInterval);
      if (client_.is_healthy()) return true;
    }
    return false;
  }

  ApiClient& client_;
  const Json& transfer_;
  const ByteSink sink_;
  std::atomic<std::uint64_t> skipped_bytes_ = 0;
  ChunkPipeline chunks_{{.write_chunk = std::bind_front(&Download::write_chunk, this)}};
};

// Appends to what an earlier run has left. Returns the path of the verified file, or of the unpacked
// directory.
Path complete_download(ApiClient& client, const Json& transfer, DownloadDirectory& staging) {
  Path path = staging.get_path() / transfer["sha256"].get<std::string>();
  const bool is_directory = transfer["is_directory"] == true;
  DownloadFiles files(path, is_directory);
  Download download(client, transfer, std::bind_front(&DownloadFiles::append_bytes, &files));
  files.read_stored_bytes(std::bind_front(&Download::skip_bytes, &download));
  const bool is_resumed = download.get_offset() > 0;
  if (is_resumed) fmt::print(stderr, "obt: resuming the download at offset {}\n", download.get_offset());
  try {
    download.fetch_remainder([&] { return staging.is_interrupted(); });
  } catch (const Error& error) {
    if (download.get_offset() == 0 || error.get_code() == ErrorCode::kNotFound || !staging.is_resumable())
      throw;
    staging.keep_contents();
    fmt::print(stderr, "obt: run the command again to resume the download in {}\n",
               staging.get_path().string());
    throw;
  }
  if (is_resumed && !download.is_intact()) {  // A power loss may have damaged the first part.
    files.discard_bytes();
    return complete_download(client, transfer, staging);
  }
  download.check_digest();
  if (is_directory) {
    path = staging.get_path() / "unpacked";
    files.unpack_archive(path);
  } else {
    files.sync_file();
  }
  return path;
}

// NFS and FUSE lack RENAME_NOREPLACE. There link() refuses an existing file, and rename() replaces no
// directory that has entries.
void move_download(const Path& staged_path, const Path& destination, RenameMode rename_mode) {
  if (rename_mode == RenameMode::kNoReplace) {
    if (renameat2(AT_FDCWD, staged_path.c_str(), AT_FDCWD, destination.c_str(), RENAME_NOREPLACE) == 0 ||
        link(staged_path.c_str(), destination.c_str()) == 0)
      return;
    if (std::filesystem::exists(std::filesystem::symlink_status(destination)))
      throw Error(ErrorCode::kAlreadyExists, "{} exists", destination.string());
  }
  PosixFileSystem().rename_path(staged_path, destination, RenameMode::kReplace);
}

Path stage_download(ApiClient& client, const Json& transfer, DownloadDirectory& staging) {
  client.set_cancellation_check([&] { return staging.is_interrupted(); });
  // The client outlives `staging`.
  const std::shared_ptr<void> check_reset(
      nullptr, [&](void*) { client.set_cancellation_check([] { return false; }); });
  return complete_download(client, transfer, staging);
}

}  // namespace

std::string compute_directory_sha256(const Path& directory) {
  PosixFileSystem file_system;
  return format_hex(compute_streamed_sha256(
      [&](const ByteSink& sink) { TarPacker(file_system, directory).write_archive(sink); }));
}

bool equals_download(ApiClient& client, const Json& transfer, const Path& directory) {
  DownloadDirectory staging(std::filesystem::absolute(directory), transfer["sha256"]);
  return compute_directory_sha256(stage_download(client, transfer, staging)) ==
         compute_directory_sha256(directory);
}

void download_to_path(ApiClient& client, const Json& transfer, const Path& destination,
                      RenameMode rename_mode) {
  PosixFileSystem file_system;
  const Path directory = std::filesystem::absolute(destination).parent_path();
  std::filesystem::create_directories(directory);
  DownloadDirectory staging(directory / destination.filename(), transfer["sha256"]);
  const Path staged_path = stage_download(client, transfer, staging);
  try {
    move_download(staged_path, destination, rename_mode);
  } catch (const Error& error) {
    staging.keep_contents();
    throw Error(error.get_code(), "{}; the verified download is kept as {}", error.what(),
                staged_path.string());
  }
  file_system.sync_directory(directory);
}

void check_destination(const Path& destination, const Json& file, bool should_replace) {
  if (!std::filesystem::exists(destination)) return;
  const bool can_replace = file["is_directory"] != true && !std::filesystem::is_directory(destination);
  if (can_replace && should_replace) return;
  throw Error(ErrorCode::kAlreadyExists, "{} exists: choose another destination, or {}", destination.string(),
              can_replace ? "replace it with --force" : "delete it first");
}

ExitStatus fetch_file(ClientSession& session, Json file, const std::string& name, const Path& target,
                      bool should_replace) {
  if (target == "-") {
    Download download(session.client, file, write_standard_output);
    download.fetch_remainder([] { return false; });
    download.check_digest();
    return ExitStatus::kSuccess;
  }
  validate_file_name(name);
  const bool is_parent = !target.has_filename() || std::filesystem::is_directory(target);
  const Path destination = is_parent ? target / name : target;
  check_destination(destination, file, should_replace);
  download_to_path(session.client, file, destination,
                   should_replace ? RenameMode::kReplace : RenameMode::kNoReplace);
  file["destination"] = destination;
  session.print_result(file,
                       format_table({{destination, format_bytes(file["size_bytes"]), "sha256 verified"}}));
  return ExitStatus::kSuccess;
}

}  // namespace obt
