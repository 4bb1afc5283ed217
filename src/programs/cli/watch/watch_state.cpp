#include "programs/cli/watch/watch_state.h"

#include <sstream>
#include <utility>

#include "base/config/text_file.h"
#include "base/core/error.h"
#include "base/core/file_operations.h"
#include "base/platform/posix_file_system.h"
#include "format/manifest/hash_chain.h"
#include "programs/cli/watch/content_checks.h"
#include "programs/cli/watch/file_names.h"

namespace obt {
namespace {

using Kind = SaveRecord::Kind;

constexpr std::array<std::string_view, 4> kHeaders = {"obt-watch-state 1", "obt-watch-state 2",
                                                      "obt-watch-state 3", "obt-watch-state 4"};
constexpr std::array<std::string_view, 5> kKindNames = {"waiting", "whole", "pushed", "late", "copy"};

FileTime::rep get_count(FileTime time) { return time.time_since_epoch().count(); }

FileTime read_time(std::istream& fields) {
  FileTime::rep count = 0;
  fields >> count;
  return FileTime(FileTime::duration(count));
}

// A name may begin with a space.
std::string read_name(std::istream& fields) {
  std::string name;
  if (!std::getline(fields.ignore(), name)) throw Error(ErrorCode::kMalformedData, "the line is incomplete");
  return name;
}

std::string format_record(const SaveRecord& record) {
  return fmt::format("{} {} {} {} {} {} {} {} {} {} {} {} {:d} {} {} {} {}\n",
                     kKindNames.at(static_cast<int>(record.kind)), record.identity, record.version,
                     record.run, record.layout, record.content, record.sidecars, get_count(record.save_time),
                     get_count(record.write_time), get_count(record.sidecar_time), record.file_count,
                     record.state_file_count, record.is_certainly_whole, record.world_size,
                     record.uncounted_rank_file_count, record.size_bytes, record.name);
}

SaveRecord parse_record(Kind kind, std::istream& fields, bool has_size) {
  SaveRecord record{kind};
  fields >> record.identity >> record.version >> record.run >> record.layout >> record.content >>
      record.sidecars;
  for (FileTime* time : {&record.save_time, &record.write_time, &record.sidecar_time})
    *time = read_time(fields);
  fields >> record.file_count >> record.state_file_count >> record.is_certainly_whole >> record.world_size >>
      record.uncounted_rank_file_count;
  if (has_size) fields >> record.size_bytes;
  record.name = read_name(fields);
  return record;
}

std::string get_skip_note(const SaveRecord& record) {
  return fmt::format("skipped {} {}", record.identity, record.kind == Kind::kPending ? record.version : "");
}

std::string format_file_note(std::string_view kind, const SaveRecord& record, const Path& file) {
  return fmt::format("{} {} {} {} {}", kind, record.identity, record.version, get_count(record.sidecar_time),
                     file.string());
}

// A file that is moved in can leave sidecar_time unchanged, so only `sidecars` identifies the push.
std::string format_stale_note(const SaveRecord& record, const Path& file) {
  return format_file_note("stale " + record.sidecars, record, file);
}

std::string format_unchanged_note(const SaveRecord& record, const Path& file, FileTime write_time) {
  return fmt::format("unchanged {} {}", get_count(write_time), format_stale_note(record, file));
}

std::string format_stale_save_note(const SaveRecord& record, const Path& file) {
  return fmt::format("stale-save {} {} {}", record.identity, get_count(record.save_time), file.string());
}

void set_content_digests(SaveRecord& record, const CheckpointTree& tree) try {
  record.sidecars = tree.compute_sidecar_digests(record.save_time);
  record.content = tree.compute_content_digest();
} catch (const Error& error) {
  fmt::print(stderr, "obt: copies of {} will not be recognized: {}\n", record.name, error.what());
}

bool try_convert_version_3_record(SaveRecord& record, const Checkpoint& checkpoint) {
  constexpr std::array kFormerStatePatterns = {"*.gif", "*.jpeg", "*.mp4", "*.wandb", "*.wav", "*.webp"};
  CheckpointTree former_tree = checkpoint.inspection.tree;
  for (auto& [file, metadata] : former_tree.files) {
    if (metadata.size_bytes > 0 && !is_scratch_file(file) &&
        (matches_any_pattern(file, kFormerStatePatterns) || is_database_file(file)))
      metadata.is_state = true;
  }
  const SaveRecord current = create_record(record.kind, checkpoint, record.write_time);
  if (current.version == record.version || former_tree.compute_version(record.write_time) != record.version)
    return false;
  record.version = current.version;
  record.write_time = current.write_time;
  record.state_file_count = current.state_file_count;
  record.size_bytes = current.size_bytes;
  if (record.layout != kUnknownDigest) record.layout = current.layout;
  if (record.content != kUnknownDigest && record.version == checkpoint.version)
    set_content_digests(record, checkpoint.inspection.tree);
  return true;
}

}  // namespace

bool SaveRecord::has_location_of(const Checkpoint& checkpoint) const {
  return identity == checkpoint.identity || name == escape_text(checkpoint.name);
}

SaveRecord create_record(Kind kind, const Checkpoint& checkpoint, FileTime end_time) {
  SaveRecord record{.kind = kind,
                    .name = escape_text(checkpoint.name),
                    .identity = checkpoint.identity,
                    .version = std::string(kUnknownDigest),
                    .run = checkpoint.run};
  if (kind == Kind::kWaiting) return record;  // Its files are still changing.
  const Inspection& inspection = checkpoint.inspection;
  record.version = inspection.tree.compute_version(end_time);
  record.layout = inspection.tree.compute_layout(std::bind_front(is_committed_file, inspection.commit_time));
  record.save_time = inspection.save_time;
  record.write_time = record.sidecar_time = FileTime::min();
  for (const auto& [file, metadata] : inspection.tree.files) {
    if (metadata.write_time > end_time || (!metadata.is_state && is_scratch_file(file))) continue;
    ++record.file_count;
    record.state_file_count += metadata.is_state ? 1 : 0;
    record.size_bytes += metadata.is_state ? metadata.size_bytes : 0;
    if (metadata.is_state) record.write_time = std::max(record.write_time, metadata.write_time);
    // A log that keeps growing must not cause a write of the state file in each scan.
    if (kind != Kind::kPending) record.sidecar_time = std::max(record.sidecar_time, metadata.write_time);
  }
  return record;
}

WatchState::WatchState(Path path, std::string stream, std::string_view rule)
    : path_(std::move(path)), stream_(std::move(stream)) {
  if (std::filesystem::exists(path_)) read_text_lines(path_, std::bind_front(&WatchState::load_line, this));
  if (!rule_digest_.empty() && rule_digest_ != compute_digest(rule)) unpushed_.clear();
  rule_digest_ = compute_digest(rule);
  try {
    save_file();
  } catch (const Error& error) {
    throw Error(error.get_code(), "{}; name a writable state file with --state", error.what());
  }
}

void WatchState::add_archived(const SaveRecord& record) {
  archived_.push_back(record);
  std::erase_if(unpushed_, [&](const SaveRecord& other) { return other.identity == record.identity; });
  save_file();
}

void WatchState::set_unpushed(std::vector<SaveRecord> records) {
  if (records == unpushed_) return;
  unpushed_ = std::move(records);
  save_file();
}

bool WatchState::is_skipped(const SaveRecord& record) const { return has_note(get_skip_note(record)); }

void WatchState::mark_skipped(const SaveRecord& record, std::string_view cause) {
  skip_lines_.push_back(fmt::format("skipped {}: {}", record.name, escape_text(cause)));
  add_note(get_skip_note(record));
}

bool WatchState::was_unfinished(const SaveRecord& record, const Path& file) const {
  return has_note(format_file_note("unfinished", record, file));
}

void WatchState::mark_unfinished(const SaveRecord& record, const Path& file) {
  add_note(format_file_note("unfinished", record, file));
}

bool WatchState::was_stale(const SaveRecord& record, const Path& file) const {
  return has_note(format_stale_note(record, file));
}

bool WatchState::was_stale_in_save(const SaveRecord& record, const Path& file) const {
  return has_note(format_stale_save_note(record, file));
}

void WatchState::mark_stale(const SaveRecord& record, const std::vector<Path>& files) {
  const std::size_t note_count = notes_.size();
  for (const Path& file : files) {
    notes_.insert(compute_digest(format_stale_note(record, file)));
    notes_.insert(compute_digest(format_stale_save_note(record, file)));
  }
  if (notes_.size() != note_count) save_file();
}

bool WatchState::is_unchanged(const SaveRecord& record, const Path& file, FileTime write_time) const {
  return has_note(format_unchanged_note(record, file, write_time));
}

void WatchState::mark_unchanged(const SaveRecord& record, const CheckpointTree& tree,
                                const std::vector<Path>& files) {
  for (const Path& file : files) {
    notes_.erase(compute_digest(format_file_note("unfinished", record, file)));
    notes_.insert(compute_digest(format_unchanged_note(record, file, tree.files.at(file).write_time)));
  }
  std::erase_if(unpushed_, [&](const SaveRecord& other) { return other.identity == record.identity; });
  save_file();
}

bool WatchState::add_note(std::string_view text) {
  if (!notes_.insert(compute_digest(text)).second) return false;
  save_file();
  return true;
}

// From the name and from the inode, each with the time of the marker or else of the last write.
std::array<std::string, 2> WatchState::compute_old_keys(const Checkpoint& checkpoint) const {
  const FileTime time =
      checkpoint.inspection.marker_write_time.value_or(create_record(Kind::kPushed, checkpoint).sidecar_time);
  const auto create_key = [&](const std::string& identity) {
    return "watch-" +
           format_hex(compute_sha256(as_bytes(fmt::format("{}/{}/{}", stream_, identity, get_count(time)))));
  };
  if (!checkpoint.metadata.birth_time) return {create_key(checkpoint.name), create_key(checkpoint.name)};
  const Duration birth = FileTime::clock::to_sys(*checkpoint.metadata.birth_time).time_since_epoch();
  return {create_key(checkpoint.name),
          create_key(fmt::format("{}/{}/{}", checkpoint.metadata.inode, birth / 1s, (birth % 1s).count()))};
}

void WatchState::convert_old_keys(const std::vector<Checkpoint>& checkpoints) {
  if (old_keys_.empty()) return;
  const std::size_t record_count = archived_.size();
  for (const Checkpoint& checkpoint : checkpoints) {
    const Inspection& inspection = checkpoint.inspection;
    if (std::ranges::any_of(archived_,
                            [&](const SaveRecord& record) { return record.has_location_of(checkpoint); }))
      continue;
    FileTime end_time = get_old_write_time(checkpoint);
    if (end_time == FileTime::min()) {
      // The keys also cover what was skipped, which is judged anew.
      const std::string prefix = fmt::format("skipped {}: files were deleted", escape_text(checkpoint.name));
      const std::string other_prefix = fmt::format("skipped {}: it has only", escape_text(checkpoint.name));
      if (std::ranges::none_of(compute_old_keys(checkpoint),
                               [&](const auto& key) { return old_keys_.contains(key); }) ||
          std::ranges::any_of(skip_lines_, [&](const std::string& line) {
            return line.starts_with(prefix) || line.starts_with(other_prefix);
          }))
        continue;
      end_time = FileTime::max();
    }
    // A final model was pushed without its subdirectories.
    const bool is_partly_pushed =
        !inspection.member_names.empty() && std::ranges::any_of(inspection.tree.files, [](const auto& entry) {
          return entry.first.has_parent_path();
        });
    if (is_partly_pushed || inspection.save_time > end_time || inspection.tree.files.empty()) continue;
    SaveRecord& record = archived_.emplace_back(create_record(Kind::kPushed, checkpoint, end_time));
    record.is_certainly_whole = false;
    // The push may have been incomplete, so its layout is kept only to show that job files follow the marker.
    if (record.version != checkpoint.version || list_job_files(inspection).empty() ||
        record.layout != compute_framework_layout(inspection))
      record.layout = kUnknownDigest;
    if (record.version == checkpoint.version) set_content_digests(record, inspection.tree);
  }
  if (archived_.size() != record_count) save_file();
}

void WatchState::convert_version_3_records(const std::vector<Checkpoint>& checkpoints) {
  if (std::exchange(are_records_converted_, true)) return;
  bool has_changed = false;
  for (std::vector<SaveRecord>* records : {&archived_, &unpushed_}) {
    for (SaveRecord& record : *records) {
      if (record.size_bytes != 0 || record.kind == Kind::kWaiting) continue;  // Version 3 has no sizes.
      const auto checkpoint = std::ranges::find(checkpoints, record.identity, &Checkpoint::identity);
      if (checkpoint != checkpoints.end() && try_convert_version_3_record(record, *checkpoint))
        has_changed = true;
    }
  }
  if (has_changed) save_file();
}

FileTime WatchState::get_old_write_time(const Checkpoint& checkpoint) const {
  const auto entry = old_write_times_.find(escape_text(checkpoint.name));
  return entry == old_write_times_.end() ? FileTime::min() : entry->second;
}

std::optional<std::string> WatchState::find_old_pending_key(const Checkpoint& checkpoint) const {
  if (old_pending_keys_.empty()) return std::nullopt;
  const std::string key = compute_old_keys(checkpoint).front();
  const bool is_archived = std::ranges::any_of(
      archived_, [&](const SaveRecord& record) { return record.has_location_of(checkpoint); });
  return old_pending_keys_.contains(key) && !is_archived ? std::optional(key) : std::nullopt;
}

void WatchState::load_line(std::string_view line, std::size_t line_number) {
  if (line_number == 1) {
    if (std::ranges::count(kHeaders, line) == 0)
      throw Error(ErrorCode::kMalformedData, "expected '{}'", kHeaders.back());
    has_size_fields_ = line == kHeaders.back();
    return;
  }
  std::istringstream fields{std::string(line)};
  std::string first_field;
  std::string key;
  fields >> first_field;
  if (const auto* kind_name = std::ranges::find(kKindNames, first_field); kind_name != kKindNames.end()) {
    const auto kind = static_cast<Kind>(kind_name - kKindNames.begin());
    (kind <= Kind::kPending ? unpushed_ : archived_).push_back(parse_record(kind, fields, has_size_fields_));
  } else if (first_field == "skipped") {
    skip_lines_.emplace_back(line);
  } else if (first_field == "rule") {
    rule_digest_ = read_name(fields);
  } else if (first_field == "note") {
    notes_.insert(read_name(fields));
  } else if (first_field == "submitted") {
    old_pending_keys_.insert(read_name(fields));
  } else if (first_field == "pending") {
    std::string inode_key;
    fields >> key >> inode_key;
    old_pending_keys_.insert(key);
    const std::string unknown(kUnknownDigest);
    unpushed_.push_back(
        {.name = read_name(fields), .identity = inode_key, .version = unknown, .run = unknown});
  } else if (first_field == "written") {
    const FileTime time = read_time(fields);
    old_write_times_[read_name(fields)] = time;
  } else if (!first_field.empty()) {
    old_keys_.insert(first_field);
  }
}

void WatchState::save_file() const {
  std::string text = fmt::format("{}\nrule {}\n", kHeaders.back(), rule_digest_);
  for (const std::string& key : old_keys_) text += key + '\n';
  for (const std::string& key : old_pending_keys_) text += "submitted " + key + '\n';
  for (const auto& [name, time] : old_write_times_)
    text += fmt::format("written {} {}\n", get_count(time), name);
  for (const std::string& note : notes_) text += "note " + note + '\n';
  for (const std::string& line : skip_lines_) text += line + '\n';
  for (const SaveRecord& record : archived_) text += format_record(record);
  for (const SaveRecord& record : unpushed_) text += format_record(record);
  PosixFileSystem file_system;
  replace_file_durably(file_system, path_, as_bytes(text));
}

}  // namespace obt
