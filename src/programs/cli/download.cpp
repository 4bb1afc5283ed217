#include "programs/cli/download.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <thread>

#include "base/platform/posix_file_system.h"
#include "base/platform/process_settings.h"
#include "base/platform/signal_descriptor.h"
#include "base/platform/source_file.h"
#include "format/content/chunk_pipeline.h"
#include "format/content/tar_packer.h"
#include "format/manifest/hash_chain.h"
#include "programs/cli/download_files.h"
#include "programs/cli/standard_output.h"
#include "programs/cli/text_format.h"
#include "programs/cli/verified_output.h"

namespace obt {
namespace {

constexpr Duration kReconnectInterval = 500ms;
constexpr Duration kReconnectTimeout = 60s;

Path get_staging_path(const Path& destination) {
  const Sha256Digest digest = compute_sha256(as_bytes(destination.filename().native()));
  return destination.parent_path() / (".obt-get-" + format_hex(ByteView(digest).first(8)));
}

// Returns the null signal if signal_number is ignored, as under nohup. Linux queues even an ignored signal
// while it is blocked.
int filter_ignored_signal(int signal_number) {
  struct sigaction action {};
  sigaction(signal_number, nullptr, &action);
  return action.sa_handler == SIG_IGN ? 0 : signal_number;
}

// Holds a download until it is complete. A later run for the same destination finds it again.
// SIGINT, SIGTERM and SIGHUP take effect only after its destruction.
class DownloadDirectory {
 public:
  DownloadDirectory(const Path& destination, const std::string& sha256)
      : path_(get_staging_path(destination)) {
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
  SignalDescriptor interrupts_{filter_ignored_signal(SIGINT), filter_ignored_signal(SIGTERM),
                               filter_ignored_signal(SIGHUP)};
  Path path_;
  std::optional<FileDescriptor> lock_;
  bool is_kept_ = false;
};

bool wait_until_healthy(ApiClient& client, MonotonicTime deadline,
                        const std::function<bool()>& is_cancelled) {
  while (!is_cancelled() && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kReconnectInterval);
    if (client.is_healthy()) return true;
  }
  return false;
}

// Continues at the same offset when the connection breaks.
void receive_content(ApiClient& client, const Json& transfer, Range range, const ByteSink& sink,
                     const std::function<bool()>& is_cancelled) {
  const auto end = range.end < transfer["size_bytes"] ? std::optional(range.end) : std::nullopt;
  std::optional<MonotonicTime> deadline;
  std::uint64_t retry_offset = 0;
  const auto handle_bytes = [&](ByteView bytes) {
    if (end) bytes = bytes.first(std::min(bytes.size(), range.size()));
    sink(bytes);
    range.begin += bytes.size();
    deadline = std::chrono::steady_clock::now() + kReconnectTimeout;
  };
  while (range.begin == 0 || range.begin < range.end) {
    try {
      return client.download_content(transfer, range.begin, handle_bytes, end);
    } catch (const ProxyUnavailableError&) {
      // The proxy may answer /health itself, so the request is repeated until the deadline.
      if (!deadline || !wait_until_healthy(client, *deadline, is_cancelled)) throw;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kUnavailable || !deadline || range.begin == retry_offset ||
          !wait_until_healthy(client, *deadline, is_cancelled))
        throw;
      retry_offset = range.begin;
    }
  }
}

// Passes the member's content to `sink`, and then throws unless it is intact.
void receive_member(ApiClient& client, const Json& transfer, const Json& member, const ByteSink& sink,
                    const std::function<bool()>& is_cancelled) {
  retain_freed_memory();
  const Json span = member.value("span", Json());
  const Range range = span.is_null() ? Range{0, transfer["size_bytes"]} : Range{span["begin"], span["end"]};
  const std::uint64_t content_offset = member["offset"].get<std::uint64_t>() - range.begin;
  const Range content{content_offset, content_offset + member["size_bytes"].get<std::uint64_t>()};
  ChunkPipeline chunks(
      {.segment_bytes = span.is_null() ? kMaximumSegmentBytes : 0, .write_chunk = [&](const Fragment& chunk) {
         const Range part{std::max(chunk.offset, content.begin),
                          std::min(chunk.get_range().end, content.end)};
         if (part.begin < part.end)
           sink(chunk.data.get_view().subspan(part.begin - chunk.offset, part.size()));
       }});
  std::uint64_t crc = span.is_null() ? 0 : std::stoull(span["begin_crc64"].get<std::string>(), nullptr, 16);
  const auto handle_bytes = [&](ByteView bytes) {
    crc = compute_crc64(bytes, crc);
    chunks.append_bytes(bytes);
  };
  receive_content(client, transfer, range, handle_bytes, is_cancelled);
  chunks.finish_stream();
  const std::string checksum = span.is_null() ? format_hex(chunks.get_digest()) : fmt::format("{:016x}", crc);
  const std::string expected_checksum = span.is_null() ? transfer["sha256"] : span["end_crc64"];
  if (checksum == expected_checksum && chunks.get_size() == range.size()) return;
  throw Error(ErrorCode::kMalformedData,
              "{} is corrupt in the range [{}, {}), which holds {}: {}={}, expected {}",
              transfer["path"].get<std::string>(), range.begin, range.end, member["name"].get<std::string>(),
              span.is_null() ? "sha256" : "crc64", checksum, expected_checksum);
}

// Hashes and writes a file's bytes.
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
             {[&] {
                receive_content(client_, transfer_, {get_offset(), transfer_["size_bytes"]},
                                std::bind_front(&ChunkPipeline::append_bytes, &chunks_), is_cancelled);
              },
              [&] { chunks_.finish_stream(); }})) {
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

// A rename would destroy a device, a pipe or /dev/stdout instead of writing to it.
void reject_special_file(const Path& destination) {
  std::error_code no_link_error;
  if (!std::filesystem::is_other(destination) &&
      !std::filesystem::read_symlink(destination, no_link_error).native().starts_with("/proc/"))
    return;
  throw Error(ErrorCode::kAlreadyExists,
              "{0} is no regular file: to write to it, pass the destination - and append `> {0}`",
              destination.string());
}

// A directory with entries may be the result of the same command for an earlier checkpoint, whose files would
// stay at the paths where the caller expects the new ones.
bool is_parent_directory(const Path& target, const Json& file, const std::string& name) {
  if (!target.has_filename() || target.filename() == "." || target.filename() == "..") return true;
  if (!std::filesystem::is_directory(target)) return false;
  if (file["is_directory"] != true || std::filesystem::is_empty(target)) return true;
  throw Error(
      ErrorCode::kAlreadyExists,
      "{0} exists, and a directory is never replaced: delete it first, or write {0}/ to create {0}/{1}",
      target.string(), name);
}

Path complete_member_download(ApiClient& client, const Json& transfer, DownloadDirectory& staging) {
  const Json& member = transfer["member"];
  Path path = staging.get_path() / "member";
  DownloadFiles files(path, /*is_archive=*/false);
  receive_member(client, transfer, member, std::bind_front(&DownloadFiles::append_bytes, &files),
                 [&] { return staging.is_interrupted(); });
  if (member["is_executable"] == true) {
    const auto mode = static_cast<mode_t>(std::filesystem::status(path).permissions());
    std::filesystem::permissions(path, static_cast<std::filesystem::perms>(mode | (mode & 0444) >> 2));
  }
  files.sync_file();
  return path;
}

Path stage_download(ApiClient& client, const Json& transfer, DownloadDirectory& staging) {
  client.set_cancellation_check([&] { return staging.is_interrupted(); });
  // The client outlives `staging`.
  const std::shared_ptr<void> check_reset(
      nullptr, [&](void*) { client.set_cancellation_check([] { return false; }); });
  return (transfer.contains("member") ? complete_member_download : complete_download)(client, transfer,
                                                                                      staging);
}

}  // namespace

// NFS and FUSE lack RENAME_NOREPLACE. There link() refuses an existing file, and rename() replaces no
// directory that has entries.
void move_download(const Path& staged_path, const Path& destination, RenameMode rename_mode) {
  reject_special_file(destination);
  if (rename_mode == RenameMode::kNoReplace) {
    if (renameat2(AT_FDCWD, staged_path.c_str(), AT_FDCWD, destination.c_str(), RENAME_NOREPLACE) == 0 ||
        link(staged_path.c_str(), destination.c_str()) == 0)
      return;
    if (std::filesystem::exists(std::filesystem::symlink_status(destination)))
      throw Error(ErrorCode::kAlreadyExists, "{} exists", destination.string());
  }
  PosixFileSystem().rename_path(staged_path, destination, RenameMode::kReplace);
}

void discard_partial_download(const Path& destination) {
  const Path path = get_staging_path(destination);
  if (!std::filesystem::exists(path)) return;
  try {
    const DownloadDirectory staging(destination, /*sha256=*/"");
  } catch (const Error& error) {
    fmt::print(stderr, "obt: cannot remove {}: {}\n", path.string(), error.what());
  }
}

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
  reject_special_file(destination);
  if (!std::filesystem::exists(destination)) return;
  const bool can_replace = file["is_directory"] != true && !std::filesystem::is_directory(destination);
  if (can_replace && should_replace) return;
  throw Error(ErrorCode::kAlreadyExists, "{} exists: choose another destination, or {}", destination.string(),
              can_replace ? "replace it with --force" : "delete it first");
}

ExitStatus fetch_file(ClientSession& session, Json file, const std::string& name, const Path& target,
                      bool should_replace) {
  const Json fetched = file.value("member", file);
  if (target == "-") {
    write_verified_output([&](const ByteSink& sink) {
      if (file.contains("member"))
        return receive_member(session.client, file, fetched, sink, [] { return false; });
      Download download(session.client, file, sink);
      download.fetch_remainder([] { return false; });
      download.check_digest();
    });
    return ExitStatus::kSuccess;
  }
  validate_file_name(name);
  const Path destination = is_parent_directory(target, fetched, name) ? target / name : target;
  check_destination(destination, fetched, should_replace);
  download_to_path(session.client, file, destination,
                   should_replace ? RenameMode::kReplace : RenameMode::kNoReplace);
  file["destination"] = destination;
  session.print_result(file,
                       format_table({{destination, format_bytes(fetched["size_bytes"]),
                                      fetched.contains("span") ? "crc64 verified" : "sha256 verified"}}));
  return ExitStatus::kSuccess;
}

ExitStatus fetch_member(ClientSession& session, Json directory, const Path& name, const Path& target,
                        bool should_replace) {
  const Json member =
      session.client.get_json(format_members_path(directory["id"]), {{"name", name}})["members"].at(0);
  if (member["is_directory"] == true)
    throw UsageError(fmt::format("--member {} is a directory; name one of its files", name.string()));
  if (!member.contains("span") && directory["size_bytes"] > kMebibyte) {
    fmt::print(stderr,
               "obt: {} has no checksums of its members, so all of its {} are read to verify this one\n",
               directory["path"].get<std::string>(), format_bytes(directory["size_bytes"]));
  }
  directory["member"] = member;
  return fetch_file(session, std::move(directory), name.filename(), target, should_replace);
}

}  // namespace obt
