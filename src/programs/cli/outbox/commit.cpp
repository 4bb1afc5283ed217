#include "programs/cli/outbox/commit.h"

#include <regex>
#include <set>

#include "base/platform/system_random.h"
#include "format/content/tar_packer.h"
#include "format/manifest/manifest.h"
#include "format/manifest/push_names.h"
#include "programs/cli/outbox/pending_sync.h"
#include "programs/cli/source_version.h"

namespace obt {
namespace {

// The entries at and below `members`, and the directories that lead to them. Without members, all entries.
std::vector<TarEntry> list_member_entries(FileSystem& file_system, const Path& root,
                                          const std::vector<std::string>& members) {
  if (members.empty()) return TarPacker(file_system, root).get_entries();
  std::set<std::string> child_names;
  std::set<Path> parents;
  for (const Path member : members) {
    if (!file_system.get_status(root / member))
      throw Error(ErrorCode::kInvalidArgument, "member {} does not exist", (root / member).string());
    child_names.insert(*member.begin());
    for (Path parent = member.parent_path(); !parent.empty(); parent = parent.parent_path())
      parents.insert(parent);
  }
  std::vector<TarEntry> entries =
      TarPacker(file_system, root, CacheMode::kBuffered, {child_names.begin(), child_names.end()})
          .get_entries();
  std::erase_if(entries, [&](const TarEntry& entry) {
    for (Path path = entry.path; !path.empty(); path = path.parent_path()) {
      if (std::ranges::binary_search(members, path.native())) return false;
    }
    return !parents.contains(entry.path);
  });
  return entries;
}

// The entries of the source, starting with its root, whose path is empty.
std::vector<TarEntry> list_source(FileSystem& file_system, const CommitRequest& request) {
  const Path& path = request.source_path;
  const std::optional<FileStatus> status = file_system.get_status(path);
  if (!status) throw Error(ErrorCode::kNotFound, "{} does not exist", path.string());
  if (status->is_special)
    throw Error(ErrorCode::kInvalidArgument, "{} is neither a regular file nor a directory", path.string());
  if (!status->is_directory) {
    if (!request.member_names.empty())
      throw Error(ErrorCode::kInvalidArgument, "{} is no directory, so it has no members", path.string());
    return {{"", false, status->size_bytes, status->modification_stamp, status->is_executable}};
  }
  std::vector<TarEntry> entries = list_member_entries(file_system, path, request.member_names);
  entries.insert(entries.begin(), {.is_directory = true});
  return entries;
}

std::optional<std::string> find_added_entry(FileSystem& file_system, const CommitRequest& request,
                                            const std::vector<TarEntry>& captured_entries) try {
  std::set<std::string> captured_paths;
  for (const TarEntry& entry : captured_entries) captured_paths.insert(entry.path);
  for (const TarEntry& entry : list_source(file_system, request))
    if (!captured_paths.contains(entry.path)) return entry.path;
  return std::nullopt;
} catch (const Error&) {
  return std::nullopt;  // The job may have renamed or deleted the source.
}

void hold_commit(CheckpointOutbox& outbox, const CommitRequest& request,
                 const std::vector<TarEntry>& captured_entries, CheckpointOutbox::Reservation& reservation) {
  outbox.hold_entry(reservation, request.unconfirmed_action);
  if (request.wait_for_confirmation() || request.unconfirmed_action == UnconfirmedAction::kCommit) return;
  if (request.unconfirmed_action == UnconfirmedAction::kUngroup)
    return remove_from_group(reservation.entry.record);
  if (const auto path = find_added_entry(outbox.get_file_system(), request, captured_entries))
    throw CanceledCommitError(fmt::format("the job added {} after the capture", *path));
}

Path append_relative_path(const Path& root, const std::string& relative_path) {
  return relative_path.empty() ? root : root / relative_path;
}

bool is_within_directory(const Path& path, const Path& directory) {
  return (weakly_canonical(absolute(path)) / "")
      .native()
      .starts_with((weakly_canonical(absolute(directory)) / "").native());
}

// Other numbers, as in resnet50.pt or run_1, are often part of a name that each save overwrites.
bool has_step_counter(const std::string& name) {
  static const std::regex pattern(R"((epoch|step|iter|iteration|checkpoint|ckpt)[-_=.]?\d|^\d+(\.\w+)*$)",
                                  std::regex::icase);
  return std::regex_search(name, pattern);
}

void normalize_request(CommitRequest& request) {
  // Unlike lexically_normal(), this resolves ".." after a symbolic link correctly.
  Path path = absolute(request.source_path);
  while (path.has_relative_path() && (!path.has_filename() || path.filename() == "."))
    path = path.parent_path();
  request.source_path = path.filename() == ".." ? weakly_canonical(path) : path;
  if (request.name.empty()) request.name = request.source_path.filename();
  validate_file_name(request.name);
  validate_key_component(request.name);
  std::vector<std::string>& members = request.member_names;
  for (std::string& member : members) {
    if (member.ends_with('/')) member.pop_back();
    const std::string text = '/' + member + '/';
    if (text.find("//") != text.npos || text.find("/./") != text.npos || text.find("/../") != text.npos)
      throw Error(ErrorCode::kInvalidArgument,
                  "member \"{}\" is not the name of a child, or a path below one", member);
  }
  std::ranges::sort(members);
  members.erase(std::ranges::unique(members).begin(), members.end());
  if (request.idempotency_key.empty())
    request.idempotency_key =
        "outbox-" + format_hex(SystemRandom().draw_value<std::array<std::uint8_t, 16>>());
}

// Gives the outbox its own names for the source's files, and detects later writes through the source's.
class Capture {
 public:
  Capture(FileSystem& file_system, PendingSync& pending_sync, Path source_root, Path data_root)
      : file_system_(file_system),
        pending_sync_(pending_sync),
        source_root_(std::move(source_root)),
        data_root_(std::move(data_root)) {}

  void add_entry(const TarEntry& entry, bool should_copy) {
    const Path source_path = append_relative_path(source_root_, entry.path);
    const Path data_path = append_relative_path(data_root_, entry.path);
    if (entry.is_directory) {
      file_system_.create_directory(data_path);
    } else if (should_copy || !try_link_file(source_path, data_path)) {
      copy_file(source_path, data_path, entry.is_executable);
    }
  }

  void verify_links() {
    for (const auto& [source_path, data_path, version] : links_) {
      const FileDescriptor file = open_source_file(data_path);
      if (detector_.has_changed(version, file.get()) ||
          (!are_writes_timestamped(file.get()) && detector_.has_had_writer(version, file.get())))
        throw Error(ErrorCode::kInvalidArgument,
                    "{} was written during the commit; if the job overwrites it, commit it with --copy",
                    source_path.string());
    }
  }

 private:
  struct Link {
    Path source_path;
    Path data_path;
    FileVersion version;
  };

  bool try_link_file(const Path& source_path, const Path& data_path) {
    const FileDescriptor file = open_source_file(source_path);
    if (pending_sync_.may_have_failed(file.get())) return false;
    const FileVersion version = detector_.watch_file(file.get());
    if (!version.is_watched() || detector_.has_had_writer(version, file.get())) return false;
    try {
      if (!file_system_.create_hard_link(is_symlink(source_path) ? canonical(source_path) : source_path,
                                         data_path))
        return false;
    } catch (const Error& error) {
      // Linux refuses a link to another user's file, and some file systems have no links.
      if (error.get_code() == ErrorCode::kIo) return false;
      throw;
    }
    links_.push_back({source_path, data_path, version});
    pending_sync_.add_file(file.get());
    return true;
  }

  void copy_file(const Path& source_path, const Path& data_path, bool is_executable) {
    const Upload upload = open_upload(source_path);
    const auto file = file_system_.open_file(
        data_path, is_executable ? OpenMode::kCreateExecutable : OpenMode::kCreateExclusive,
        CacheMode::kBuffered);
    const Buffer buffer = Buffer::allocate(kMebibyte);
    std::uint64_t offset = 0;
    while (const std::size_t size = upload.source(buffer.get_view())) {
      file->write_at(offset, buffer.get_view().first(size));
      offset += size;
    }
  }

  FileSystem& file_system_;
  PendingSync& pending_sync_;
  Path source_root_;
  Path data_root_;
  WriteDetector detector_;
  std::vector<Link> links_;
};

}  // namespace

std::optional<OutboxEntry> try_commit(CheckpointOutbox& outbox, CommitRequest request) {
  normalize_request(request);
  FileSystem& file_system = outbox.get_file_system();
  const std::vector<TarEntry> source_entries = list_source(file_system, request);
  OutboxRecord record{request.name, request.source_path, request.idempotency_key};
  record.group_member = request.group_member;
  for (const TarEntry& entry : source_entries) {
    record.size_bytes += entry.size_bytes;
    if (entry.is_executable) record.executable_paths.push_back(entry.path);
  }
  std::optional<CheckpointOutbox::Reservation> reservation = outbox.reserve_entry(
      record, request.limit_bytes.value_or(file_system.get_available_bytes(outbox.get_directory())),
      request.keep_latest);
  if (!reservation) return std::nullopt;
  const bool is_name_reused =
      reservation->is_source_known || !has_step_counter(request.source_path.filename());
  const bool should_copy = request.capture_mode == CaptureMode::kAutomatic
                               ? is_name_reused
                               : request.capture_mode == CaptureMode::kCopy;
  reservation->entry.record.has_reused_links = is_name_reused && !should_copy;
  try {
    PendingSync pending_sync(file_system, outbox.get_directory());
    Capture capture(file_system, pending_sync, request.source_path,
                    outbox.get_data_path(reservation->entry.index));
    // A job often updates a small file of its checkpoint, such as the result of an evaluation.
    std::uint64_t copy_budget_bytes = 64 * kMebibyte;
    for (const TarEntry& entry : source_entries) {
      const bool is_small = entry.size_bytes < std::min(request.small_file_bytes, copy_budget_bytes);
      if (is_small) copy_budget_bytes -= entry.size_bytes;
      capture.add_entry(entry, should_copy || is_small);
    }
    if (list_source(file_system, request) != source_entries) throw_source_changed(request.source_path);
    request.handle_capture(reservation->entry);
    outbox.seal_entry(*reservation, [&] {
      capture.verify_links();
      pending_sync.begin_sync();
    });
    pending_sync.finish_sync();
    if (request.wait_for_confirmation) hold_commit(outbox, request, source_entries, *reservation);
    outbox.commit_entry(*reservation);
  } catch (const std::exception&) {
    try {
      outbox.cancel_reservation(*reservation);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): a drainer removes the interrupted entry.
    }
    throw;
  }
  return reservation->entry;
}

void check_outbox_location(const Path& outbox_directory, const CommitRequest& request) {
  const std::vector<std::string>& members = request.member_names;
  for (const std::string& member : members.empty() ? std::vector<std::string>{""} : members) {
    const Path root = append_relative_path(request.source_path, member);
    if (is_within_directory(outbox_directory, root))
      throw Error(ErrorCode::kInvalidArgument, "{} contains the outbox", root.string());
  }
}

}  // namespace obt
