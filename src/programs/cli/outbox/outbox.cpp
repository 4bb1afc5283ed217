#include "programs/cli/outbox/outbox.h"

#include <fcntl.h>

#include <boost/endian/conversion.hpp>
#include <ranges>

#include "base/core/file_operations.h"
#include "base/wire/stored_value.h"
#include "format/content/tar_packer.h"
#include "programs/cli/source_version.h"

namespace obt {
namespace {

constexpr std::string_view kRemovedSuffix = ".removed";
constexpr std::size_t kRecordChecksumBytes = 4;

Bytes encode_outbox_record(const OutboxRecord& record) {
  Bytes bytes = encode_stored_value(record);
  const std::uint32_t checksum = compute_crc32c(bytes);
  bytes.resize(bytes.size() + kRecordChecksumBytes);
  boost::endian::store_little_u32(&bytes[bytes.size() - kRecordChecksumBytes], checksum);
  return bytes;
}

OutboxRecord read_outbox_record(FileSystem& file_system, const Path& path) {
  const Bytes bytes = read_whole_file(file_system, path);
  const ByteView value = ByteView(bytes).first(bytes.size() - std::min(bytes.size(), kRecordChecksumBytes));
  if (value.empty() || compute_crc32c(value) != boost::endian::load_little_u32(&bytes[value.size()]))
    throw Error(ErrorCode::kMalformedData, "{} has a wrong checksum", path.string());
  return decode_stored_value<OutboxRecord>(value);
}

FileDescriptor open_outbox_lock(const Path& directory, int access_mode) {
  const Path path = directory / "lock";
  return {open(path.c_str(), access_mode | O_CREAT | O_CLOEXEC, 0666), "open " + path.string()};
}

struct flock describe_byte_lock(short type, std::uint64_t offset) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(offset), .l_len = 1};
}

}  // namespace

void remove_from_group(OutboxRecord& record) {
  record.group_member.reset();
  if (is_resumable_name(record.name)) record.name.insert(0, "weights-only-");
}

CheckpointOutbox::CheckpointOutbox(FileSystem& file_system, Path directory, Mode mode)
    : file_system_(file_system), directory_(std::move(directory)) {
  if (mode == Mode::kCreateIfMissing) create_if_missing();
  if (!file_system_.get_status(entries_directory_))
    throw Error(ErrorCode::kNotFound, "{} is no outbox", directory_.string());
}

void CheckpointOutbox::create_if_missing() {
  if (file_system_.get_status(entries_directory_)) return;
  if (!file_system_.get_status(directory_)) {
    create_directories_durably(file_system_, directory_);
    // The checkpoint's own directory may be private.
    std::filesystem::permissions(directory_, std::filesystem::perms::owner_all);
  }
  // Another process may be creating the outbox too, or a power loss may have interrupted that.
  constexpr std::array kOwnNames = {"damaged", "entries", "lock",      "lost+found",
                                    "sources", "stream",  "stream.tmp"};
  for (const std::string& name : file_system_.list_directory(directory_)) {
    if (!name.starts_with('.') && std::ranges::count(kOwnNames, name) == 0)
      throw Error(ErrorCode::kInvalidArgument, "{} is no outbox, and is not empty: it contains {}",
                  directory_.string(), name);
  }
  file_system_.create_directory(entries_directory_);
}

std::vector<OutboxEntry> CheckpointOutbox::list_entries() const {
  return read_entries(lock_and_read_listing());
}

std::optional<CheckpointOutbox::Reservation> CheckpointOutbox::reserve_entry(const OutboxRecord& record,
                                                                             std::uint64_t limit_bytes,
                                                                             std::uint32_t keep_latest) {
  const FileDescriptor list_lock = lock_list();
  const Listing listing = read_listing();
  const std::vector<OutboxEntry> entries = read_entries(listing);
  std::uint64_t held_bytes = 0;
  std::uint32_t held_count = 0;
  for (const OutboxEntry& entry : std::views::reverse(entries)) {
    if (!is_committed(entry) && entry.state != OutboxState::kCommitting) continue;
    if (++held_count == keep_latest) break;
    held_bytes += entry.record.size_bytes;
  }
  if (held_bytes > 0 && held_bytes + record.size_bytes > limit_bytes) return std::nullopt;

  std::uint64_t index = 1;
  for (const auto* indexes : {&listing.indexes, &listing.removed_indexes})
    if (!indexes->empty()) index = std::max(index, indexes->back() + 1);
  std::optional<FileDescriptor> entry_lock = try_lock_entry(index);
  if (!entry_lock) throw Error(ErrorCode::kIo, "outbox {} has lost entry {}", directory_.string(), index);
  file_system_.create_directory(get_entry_path(index));
  file_system_.open_file(get_entry_path(index) / "intent", OpenMode::kCreateExclusive, CacheMode::kBuffered)
      ->write_at(0, encode_outbox_record(record));
  const bool is_source_known = remember_source(record.source_path);
  return Reservation{{.index = index, .record = record}, *std::move(entry_lock), is_source_known};
}

void CheckpointOutbox::seal_entry(Reservation& reservation, const std::function<void()>& verify_data) {
  OutboxEntry& entry = reservation.entry;
  const Path data_path = get_data_path(entry.index);
  const Upload upload = open_data(entry);
  entry.record.size_bytes = *upload.size_bytes;
  entry.record.crc64 = compute_source_crc64(upload.source);
  verify_data();
  entry.record.idempotency_key += fmt::format("-{:x}", entry.record.crc64);

  std::vector<Path> files;
  std::vector<Path> directories = {get_entry_path(entry.index)};
  (upload.is_directory ? directories : files).push_back(data_path);
  if (upload.is_directory) {
    const TarPacker packer(file_system_, data_path);
    for (const TarEntry& member : packer.get_entries())
      (member.is_directory ? directories : files).push_back(data_path / member.path);
  }
  file_system_.sync_paths(files, directories);
  // The process that created these directories may have ended before it synced them.
  for (const Path& directory : {directory_, entries_directory_, get_entry_path(entry.index)})
    create_directories_durably(file_system_, directory);
}

void CheckpointOutbox::hold_entry(const Reservation& reservation, UnconfirmedAction action) {
  OutboxRecord record = reservation.entry.record;
  if (action == UnconfirmedAction::kUngroup) remove_from_group(record);
  record.needs_source_check = action == UnconfirmedAction::kCheck;
  replace_file_durably(file_system_, get_entry_path(reservation.entry.index) / "held",
                       encode_outbox_record(record));
}

void CheckpointOutbox::commit_entry(Reservation& reservation) {
  write_record(reservation.entry);
  reservation.entry.state = OutboxState::kCommitted;
}

bool CheckpointOutbox::has_source_grown(const OutboxEntry& entry) const try {
  const TarPacker source(file_system_, entry.record.source_path);
  return std::ranges::any_of(source.get_entries(), [&](const TarEntry& member) {
    return !file_system_.get_status(get_data_path(entry.index) / member.path);
  });
} catch (const Error&) {
  return false;  // The source is a file, or the job has renamed or deleted it.
}

CheckpointOutbox::DrainResult CheckpointOutbox::drain_first_entry(const EntryHandler& handle_entry) {
  // An idle drainer must not create the lock file, because the job may be deleting this directory.
  if (!file_system_.get_status(entries_directory_)) return DrainResult::kEmpty;
  const Listing listing = read_listing().indexes.empty() ? Listing() : lock_and_read_listing();
  if (listing.indexes.empty()) {
    delete_removed_entries();
    return DrainResult::kEmpty;
  }
  const std::optional<FileDescriptor> entry_lock = try_lock_entry(listing.indexes.front());
  if (!entry_lock) return DrainResult::kLocked;
  std::optional<OutboxEntry> entry = read_entry(listing.indexes.front(), /*has_other_owner=*/false);
  if (!entry) return DrainResult::kRemoved;
  if (std::exchange(entry->record.needs_source_check, false)) {
    if (has_source_grown(*entry)) remove_from_group(entry->record);
    write_record(*entry);
  }
  if (!is_committed(*entry)) {
    handle_entry(*entry, nullptr);
  } else if (entry->record.idempotency_key.empty()) {
    // The error's code tells a damaged record from an unreadable one.
    try {
      read_outbox_record(file_system_, get_entry_path(entry->index) / "record");
    } catch (const Error& error) {
      throw DamagedEntryError(error.get_code(), "{}", entry->record.failure);
    }
    return DrainResult::kLocked;  // It is readable again.
  } else {
    try {
      const Upload upload = open_verified_data(*entry);
      handle_entry(*entry, &upload);
    } catch (const std::runtime_error& error) {
      try {
        if (std::exchange(entry->record.failure, error.what()) != error.what()) write_record(*entry);
      } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the first error is the one to report.
      }
      throw;
    }
  }
  remove_entry(entry->index);
  return DrainResult::kRemoved;
}

void CheckpointOutbox::copy_reused_links() {
  for (const OutboxEntry& candidate : list_entries()) {
    if (!candidate.record.has_reused_links) continue;
    const std::optional<FileDescriptor> entry_lock = try_lock_entry(candidate.index);
    std::optional<OutboxEntry> entry = read_entry(candidate.index, !entry_lock);
    if (!entry_lock || !entry || !is_committed(*entry) || !entry->record.has_reused_links) continue;
    const Path copy_path = get_entry_path(entry->index) / "copy";
    try {
      replace_links(get_data_path(entry->index), copy_path);
    } catch (const Error&) {  // The links are as valid as before.
      file_system_.remove_path(copy_path);
    }
    entry->record.has_reused_links = false;
    write_record(*entry);
  }
}

void CheckpointOutbox::replace_links(const Path& path, const Path& copy_path) {
  const FileStatus status = file_system_.get_status(path).value_or(FileStatus());
  if (status.is_directory) {
    for (const std::string& name : file_system_.list_directory(path)) replace_links(path / name, copy_path);
  }
  if (status.is_directory || status.link_count == 1) return;
  file_system_.remove_path(copy_path);
  const auto source = file_system_.open_file(path, OpenMode::kRead, CacheMode::kBuffered);
  const auto copy = file_system_.open_file(copy_path, OpenMode::kCreateExclusive, CacheMode::kBuffered);
  const Buffer buffer = Buffer::allocate(kMebibyte);
  std::uint64_t offset = 0;
  while (const std::size_t size = source->read_at(offset, buffer.get_view())) {
    copy->write_at(offset, buffer.get_view().first(size));
    offset += size;
  }
  copy->sync_data();
  file_system_.rename_path(copy_path, path, RenameMode::kReplace);
  // The job may overwrite the old file now, so a power loss must not bring its link back.
  file_system_.sync_directory(path.parent_path());
}

OutboxEntry CheckpointOutbox::discard_entry(std::uint64_t index) {
  const auto make_missing_error = [&] {
    return Error(ErrorCode::kNotFound, "outbox {} has no entry {}", directory_.string(), index);
  };
  if (std::ranges::count(lock_and_read_listing().indexes, index) == 0) throw make_missing_error();
  const std::optional<FileDescriptor> entry_lock = try_lock_entry(index);
  if (!entry_lock) throw Error(ErrorCode::kUnavailable, "entry {} is being committed or pushed", index);
  const std::optional<OutboxEntry> entry = read_entry(index, /*has_other_owner=*/false);
  if (!entry) throw make_missing_error();
  remove_entry(index);
  return *entry;
}

std::optional<Path> CheckpointOutbox::quarantine_entry(std::uint64_t index) {
  const std::optional<FileDescriptor> entry_lock = try_lock_entry(index);
  if (!entry_lock || !read_entry(index, /*has_other_owner=*/false)) return std::nullopt;
  Path path = directory_ / "damaged" / get_entry_path(index).filename();
  create_directories_durably(file_system_, path.parent_path());
  if (file_system_.get_status(get_data_path(index))) {
    file_system_.rename_path(get_data_path(index), path, RenameMode::kReplace);
    file_system_.sync_directory(path.parent_path());
  }
  remove_entry(index);
  return path;
}

std::string CheckpointOutbox::bind_stream(const std::string& stream) {
  const FileDescriptor list_lock = lock_list();
  const Path path = directory_ / "stream";
  try {
    if (!file_system_.get_status(path)) replace_file_durably(file_system_, path, as_bytes(stream));
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kStorageExhausted) throw;
    return stream;  // Only a drainer can free the space.
  }
  return std::string(as_text(read_whole_file(file_system_, path)));
}

Path CheckpointOutbox::get_entry_path(std::uint64_t index) const {
  return entries_directory_ / fmt::format("{:08}", index);
}

Path CheckpointOutbox::get_removed_path(std::uint64_t index) const {
  return get_entry_path(index) += kRemovedSuffix;
}

FileDescriptor CheckpointOutbox::lock_list() const {
  FileDescriptor file = open_outbox_lock(directory_, O_RDWR);
  struct flock lock = describe_byte_lock(F_WRLCK, 0);
  check_system_call(TEMP_FAILURE_RETRY(fcntl(file.get(), F_OFD_SETLKW, &lock)),
                    "lock " + directory_.string());
  return file;
}

std::optional<FileDescriptor> CheckpointOutbox::try_lock_entry(std::uint64_t index) const {
  FileDescriptor file = open_outbox_lock(directory_, O_RDWR);
  struct flock lock = describe_byte_lock(F_WRLCK, index);
  const int result = fcntl(file.get(), F_OFD_SETLK, &lock);
  if (result != 0 && errno == EAGAIN) return std::nullopt;
  check_system_call(result, "lock " + directory_.string());
  return file;
}

CheckpointOutbox::Listing CheckpointOutbox::read_listing() const {
  Listing listing;
  for (const std::string& name : file_system_.list_directory(entries_directory_)) {
    const std::uint64_t index = std::strtoull(name.c_str(), nullptr, 10);
    if (index > 0 && name == get_entry_path(index).filename()) listing.indexes.push_back(index);
    if (name == get_removed_path(index).filename()) listing.removed_indexes.push_back(index);
  }
  std::ranges::sort(listing.indexes);
  std::ranges::sort(listing.removed_indexes);
  return listing;
}

// Without the lock, a listing could miss an entry that is created during it, and yet have a later one.
CheckpointOutbox::Listing CheckpointOutbox::lock_and_read_listing() const {
  const FileDescriptor list_lock = lock_list();
  return read_listing();
}

std::optional<OutboxEntry> CheckpointOutbox::read_entry(std::uint64_t index, bool has_other_owner) const {
  using enum OutboxState;
  const Path path = get_entry_path(index);
  OutboxEntry entry{.index = index};
  const bool is_hold_over =
      !has_other_owner && !file_system_.get_status(path / "record") && file_system_.get_status(path / "held");
  const Path record_path = path / (is_hold_over ? "held" : "record");
  const bool has_record = file_system_.get_status(record_path).has_value();
  try {
    entry.record = read_outbox_record(file_system_, has_record ? record_path : path / "intent");
  } catch (const Error& error) {
    if (!file_system_.get_status(path)) return std::nullopt;
    if (has_record) entry.record.failure = error.what();
  }
  if (!has_record) {
    entry.state = has_other_owner ? kCommitting : kInterrupted;
  } else {
    entry.state = entry.record.is_superseded     ? kSuperseded
                  : entry.record.failure.empty() ? kCommitted
                                                 : kBlocked;
  }
  return entry;
}

std::vector<OutboxEntry> CheckpointOutbox::read_entries(const Listing& listing) const {
  const FileDescriptor file = open_outbox_lock(directory_, O_RDONLY);
  std::vector<OutboxEntry> entries;
  for (const std::uint64_t index : listing.indexes) {
    struct flock lock = describe_byte_lock(F_WRLCK, index);
    check_system_call(fcntl(file.get(), F_OFD_GETLK, &lock), "lock " + directory_.string());
    if (std::optional<OutboxEntry> entry = read_entry(index, lock.l_type != F_UNLCK))
      entries.push_back(*std::move(entry));
  }
  return entries;
}

void CheckpointOutbox::write_record(const OutboxEntry& entry) {
  replace_file_durably(file_system_, get_entry_path(entry.index) / "record",
                       encode_outbox_record(entry.record));
}

// The file is a hint, so it needs no sync. It has one digest in each line, the newest first.
bool CheckpointOutbox::remember_source(const std::string& source_path) {
  constexpr std::size_t kMaximumSourceCount = 1024;
  const Path path = directory_ / "sources";
  const auto file = file_system_.open_file(path, OpenMode::kCreateIfMissing, CacheMode::kBuffered);
  const std::string line = fmt::format("{:016x}\n", compute_crc64(as_bytes(source_path), 0));
  const std::string text(as_text(read_whole_file(file_system_, path)));
  file->write_at(0, as_bytes((line + text).substr(0, kMaximumSourceCount * line.size())));
  return text.find(line) != text.npos;
}

// Unlike open_upload(), it ignores ctimes, which the job's rotation changes.
Upload CheckpointOutbox::open_data(const OutboxEntry& entry) const {
  const Path path = get_data_path(entry.index);
  if (file_system_.get_status(path).value_or(FileStatus()).is_directory) {
    const auto packer = std::make_shared<TarPacker>(file_system_, path);
    packer->set_executable_paths(entry.record.executable_paths);
    Upload upload{.is_directory = true, .size_bytes = packer->compute_size_bytes()};
    upload.source = [packer, source = packer->create_source()](MutableByteView bytes) {
      return source(bytes);
    };
    if (has_mostly_large_files(*packer))
      upload.local_source = {[packer](const auto&... sinks) { write_archive_parts(*packer, sinks...); }};
    return upload;
  }
  const std::shared_ptr<File> file = file_system_.open_file(path, OpenMode::kRead, CacheMode::kBuffered);
  return {.size_bytes = file->get_size(),
          .source =
              [file, offset = std::uint64_t{0}](MutableByteView bytes) mutable {
                const std::size_t size = file->read_at(offset, bytes);
                offset += size;
                return size;
              },
          .local_source = LocalSource{[path, file](const ByteSink&, const FileRangeSink& write_file) {
            write_file(open_source_file(path).get(), {0, file->get_size()});
          }}};
}

// The source throws instead of delivering its last bytes, so the node never accepts other content.
Upload CheckpointOutbox::open_verified_data(const OutboxEntry& entry) const {
  const auto run_read = [](const auto& read_data) {
    try {
      return read_data();
    } catch (const Error& error) {
      const bool is_gone =
          error.get_code() == ErrorCode::kNotFound || error.get_code() == ErrorCode::kMalformedData;
      throw DamagedEntryError(is_gone ? ErrorCode::kMalformedData : ErrorCode::kIo, "{}", error.what());
    }
  };
  const DamagedEntryError change_error(
      ErrorCode::kMalformedData,
      "its content differs from the commit; if the job overwrites {}, commit it with --copy",
      entry.record.source_path);
  Upload upload = run_read([&] { return open_data(entry); });
  if (upload.size_bytes != entry.record.size_bytes) throw DamagedEntryError(change_error);
  upload.name = entry.record.name;
  upload.source = [=, source = std::move(upload.source), remaining_bytes = entry.record.size_bytes,
                   expected_crc = entry.record.crc64, crc = std::uint64_t{0}](MutableByteView bytes) mutable {
    bytes = bytes.first(std::min<std::uint64_t>(bytes.size(), remaining_bytes));
    if (bytes.empty()) return std::size_t{0};
    const std::size_t size = run_read([&] { return source(bytes); });
    crc = compute_crc64(bytes.first(size), crc);
    remaining_bytes -= size;
    if (size == 0 || (remaining_bytes == 0 && crc != expected_crc)) throw DamagedEntryError(change_error);
    return size;
  };
  if (!is_on_local_file_system(run_read([&] { return open_source_file(get_data_path(entry.index)); }).get()))
    upload.local_source.reset();
  if (!upload.local_source) return upload;
  upload.local_source = {
      .write_parts = [=, write_parts = upload.local_source->write_parts](
                         const auto&... sinks) { run_read([&] { write_parts(sinks...); }); },
      .confirm_content =
          [=, expected_crc = entry.record.crc64](std::uint64_t crc) {
            if (crc != expected_crc) throw DamagedEntryError(change_error);
          },
      .needs_crc = true};
  return upload;
}

void CheckpointOutbox::remove_entry(std::uint64_t index) {
  {
    const FileDescriptor list_lock = lock_list();
    file_system_.rename_path(get_entry_path(index), get_removed_path(index), RenameMode::kReplace);
  }
  delete_removed_entries();
}

void CheckpointOutbox::delete_removed_entries() {
  const std::vector<std::uint64_t> indexes = read_listing().removed_indexes;
  std::vector<Path> paths;
  for (const std::uint64_t index : indexes) {
    const Path path = index == indexes.back() ? get_removed_path(index) / "data" : get_removed_path(index);
    if (file_system_.get_status(path)) paths.push_back(path);
  }
  // Otherwise a power loss could undo the rename, and leave a committed entry without its data.
  if (!paths.empty()) file_system_.sync_directory(entries_directory_);
  for (const Path& path : paths) file_system_.remove_path(path);
}

}  // namespace obt
