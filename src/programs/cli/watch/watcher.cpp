#include "programs/cli/watch/watcher.h"

#include <fmt/format.h>

#include <bit>
#include <climits>
#include <cstring>

#include "format/manifest/hash_chain.h"
#include "programs/cli/text_format.h"
#include "programs/cli/watch/file_names.h"

namespace obt {
namespace {

using enum Readiness;
using Kind = SaveRecord::Kind;

constexpr std::string_view kLateStreamSuffix = ".late";
// How long a whole checkpoint waits for what may never become one, because rotation may delete it meanwhile.
constexpr Duration kMaximumHoldTime = 15s;

void print_message(std::string_view name, std::string_view text) {
  fmt::print(stderr, "obt: {} {}\n", escape_text(name), escape_text(text));
}

// The digest keeps a truncated name distinct from `stream` and from the late streams of others.
std::string format_late_stream(const std::string& stream) {
  if (stream.size() + kLateStreamSuffix.size() <= NAME_MAX) return stream + std::string(kLateStreamSuffix);
  const std::string suffix = fmt::format("-{}{}", compute_digest(stream), kLateStreamSuffix);
  std::size_t prefix_bytes = NAME_MAX - suffix.size();
  while (std::countl_one<std::uint8_t>(stream[prefix_bytes]) == 1) --prefix_bytes;  // A UTF-8 continuation.
  return stream.substr(0, prefix_bytes) + suffix;
}

std::string compute_upload_sha256(const Upload& upload) {
  Sha256Hasher hasher;
  Bytes chunk(256 * kKibibyte);
  while (const std::size_t count = upload.source(chunk)) hasher.append_bytes({chunk.data(), count});
  return format_hex(hasher.get_digest());
}

bool is_live_push(const Json& push) {
  return (push["state"] == "queued" || push["state"] == "active" || push["state"] == "visible") &&
         !push.value("is_deleted", false);
}

// Lightning's save_last writes each checkpoint a second time, as last.ckpt or last-vN.ckpt. It need not be
// pushed if the stream's newest push has the same bytes, and is visible or on its way.
bool is_repeated_last_checkpoint(const Checkpoint& checkpoint, std::optional<std::uint64_t> size_bytes,
                                 const Json& push) {
  if (push.is_null() ||
      !matches_any_pattern(checkpoint.get_path(), std::array{"last.ckpt", "last-v[0-9]*.ckpt"}))
    return false;
  return is_live_push(push) && push["name"] != checkpoint.name &&
         push["size_bytes"] == size_bytes.value_or(0) &&
         push["sha256"] == compute_upload_sha256(open_upload(checkpoint.get_path()));
}

bool has_same_files(const Inspection& left, const Inspection& right) {
  return left.member_names == right.member_names &&
         left.tree.compute_version() == right.tree.compute_version() &&
         std::ranges::all_of(left.tree.files, [&](const auto& entry) {
           return is_scratch_file(entry.first) || right.tree.files.contains(entry.first);
         });
}

// A job goes on writing its logs during an upload. The files that it wrote last are the likeliest to change.
VolatileFiles list_volatile_files(const Inspection& inspection) {
  const CheckpointTree& tree = inspection.tree;
  // Until then, a new sidecar may be a part of the save, such as its tokenizer, and restarts the push.
  const bool is_timeout_expired = !is_recent(inspection.save_time, kSidecarWriteTime);
  VolatileFiles files{
      .is_appended = has_appendable_format, .is_omitted = [&tree, is_timeout_expired](const Path& file) {
        return !tree.files.contains(file) &&
               (is_scratch_file(file) || is_log_file(file) || (is_timeout_expired && is_sidecar_file(file)));
      }};
  for (const auto& [file, metadata] : tree.files) {
    if (!metadata.is_state) files.paths.push_back(file);
  }
  std::ranges::sort(files.paths, std::greater(),
                    [&](const Path& file) { return tree.files.at(file).write_time; });
  return files;
}

std::vector<Path> list_unfinished_sidecars(const Inspection& inspection) {
  std::vector<Path> files;
  for (const auto& [file, metadata] : inspection.tree.files) {
    if (is_unfinished_sidecar(inspection, file)) files.push_back(file);
  }
  return files;
}

// The scan counts an export below a final model as its member, but only the newest push is repeated for it.
std::optional<Path> find_unpushed_export(const Checkpoint& checkpoint, const SaveRecord& record) {
  if (checkpoint.inspection.member_names.empty() || record.version == checkpoint.version) return std::nullopt;
  return checkpoint.inspection.tree.find_state_file([&](const Path& file, const FileMetadata& metadata) {
    return metadata.write_time > record.write_time && is_model_weights_file(file);
  });
}

}  // namespace

ScanOutcome Watcher::push_ready_checkpoints() {
  const MonotonicTime start_time = std::chrono::steady_clock::now();
  // One scan can miss a checkpoint that finishes or is renamed during it, and yet see a later one.
  const bool needs_second_scan = scan_checkpoints();
  ScanOutcome outcome{.scan_time = std::chrono::steady_clock::now() - start_time};
  if (needs_second_scan) scan_checkpoints();
  update_unpushed();
  wait_messages_.clear();
  for (const UnreadablePath& path : result_.unreadable_paths) {
    wait_messages_.push_back(fmt::format("{} is unreadable: {}", path.name, path.error));
    outcome.has_left_out = true;
  }
  std::string blocker;      // The name of a checkpoint for which later ones wait.
  std::string active_name;  // Of one for which they wait for kMaximumHoldTime.
  for (std::size_t index = 0; index < result_.checkpoints.size(); ++index) {
    const Checkpoint& checkpoint = result_.checkpoints[index];
    // Each push is evidence for the checkpoints after it.
    Assessment assessment = assessments_[index].archived != nullptr || assessments_[index].finding.is_ready()
                                ? get_assessor().assess_checkpoint(checkpoint)
                                : assessments_[index];
    if (!outcome.error && may_be_copy(checkpoint, assessment)) {
      if (is_recent(checkpoint.get_write_time(), checkpoint.inspection.settle_time)) {
        outcome.is_settling = true;
      } else if (find_original(checkpoint) != nullptr) {
        assessment = {.record = create_record(Kind::kPending, checkpoint)};
      }
    }
    const Readiness readiness = assessment.finding.readiness;
    if (assessment.archived != nullptr) {
      report_added_files(checkpoint, *assessment.archived);
      if (const std::optional<Path> export_file = find_unpushed_export(checkpoint, *assessment.archived)) {
        wait_messages_.push_back(
            fmt::format("{} was pushed without the weights in {}; use `obt push` for them", checkpoint.name,
                        export_file->string()));
        outcome.has_left_out = true;
      }
    } else if (readiness != kReady) {
      report_waiting(checkpoint, assessment, outcome);
      const bool is_active = checkpoint.inspection.undeclared_reason.empty() &&
                             !assessment.is_partly_deleted &&
                             is_recent(checkpoint.get_write_time(), kFileSettleTime);
      if (readiness == kSettling || is_active) active_name = checkpoint.name;
      // A checkpoint that was just copied or renamed is old, and so are its successors.
      const bool has_settled_content =
          readiness == kSettling && !is_recent(checkpoint.get_write_time(), kFileSettleTime);
      if (blocker.empty() && (readiness == kUnreadable || has_settled_content)) blocker = checkpoint.name;
      if (readiness == kUnreadable && !outcome.error) outcome.error = ErrorCode::kIo;
    } else if (const UnreadablePath* path = find_unreadable_predecessor(checkpoint)) {
      wait_messages_.push_back(fmt::format("{} waits for {}", checkpoint.name, path->name));
    } else if (!blocker.empty() ||
               (!active_name.empty() && is_recent(checkpoint.inspection.save_time, kMaximumHoldTime))) {
      wait_messages_.push_back(
          fmt::format("{} waits for {}", checkpoint.name, blocker.empty() ? active_name : blocker));
      outcome.is_settling = true;
    } else if (const std::optional<Path> file = find_awaited_file(checkpoint)) {
      wait_messages_.push_back(fmt::format("{} waits for a rewrite of {}, which followed the previous save",
                                           checkpoint.name, file->string()));
      blocker = checkpoint.name;
    } else {
      outcome.error = try_push(checkpoint, assessment);
      if (outcome.error) blocker = checkpoint.name;
      if (!outcome.error) delayed_save_times_.erase(checkpoint.identity);
    }
  }
  return outcome;
}

bool Watcher::scan_checkpoints() {
  const FileTime start_time = FileTime::clock::now();
  result_ = scan_.scan_directory();
  rename_tracker_.update_commit_times(result_, start_time);
  state_.convert_old_keys(result_.checkpoints);
  state_.convert_version_3_records(result_.checkpoints);
  assessments_.clear();
  for (const Checkpoint& checkpoint : result_.checkpoints)
    assessments_.push_back(get_assessor().assess_checkpoint(checkpoint));
  return std::ranges::any_of(state_.get_unpushed(), std::bind_front(&Watcher::has_vanished, this)) ||
         std::ranges::any_of(assessments_, [](const Assessment& assessment) {
           return assessment.archived == nullptr && assessment.finding.is_ready();
         });
}

bool Watcher::has_vanished(const SaveRecord& record) const {
  return std::ranges::none_of(result_.unreadable_paths,
                              [&](const UnreadablePath& path) {
                                return (record.name + "--").starts_with(escape_text(path.name) + "--");
                              }) &&
         std::ranges::none_of(result_.checkpoints, [&](const Checkpoint& checkpoint) {
           if (record.kind == Kind::kWaiting) return record.has_location_of(checkpoint);
           return record.version == checkpoint.version || record.identity == checkpoint.identity;
         });
}

// A record of a whole checkpoint stays while its files change, as evidence of what it had.
void Watcher::update_unpushed() {
  constexpr std::string_view kCause = "it was removed or rewritten before the node confirmed it";
  std::vector<SaveRecord> records;
  std::set<std::string> identities;
  for (std::size_t index = 0; index < result_.checkpoints.size(); ++index) {
    const Checkpoint& checkpoint = result_.checkpoints[index];
    const Assessment& assessment = assessments_[index];
    if (!identities.insert(checkpoint.identity).second || assessment.archived != nullptr) continue;
    const auto& old_records = state_.get_unpushed();
    const auto old_record = std::ranges::find(old_records, checkpoint.identity, &SaveRecord::identity);
    const bool has_old_record = old_record != old_records.end();
    if (assessment.finding.is_ready()) {
      if (has_old_record && old_record->kind == Kind::kPending &&
          old_record->save_time < assessment.record.save_time &&
          old_record->version != assessment.record.version)
        report_skip(*old_record, kCause);
      if (!has_old_record || *old_record != assessment.record)
        state_.mark_stale(assessment.record, get_assessor().list_stale_files(checkpoint));
      records.push_back(assessment.record);
    } else if (has_old_record) {
      records.push_back(*old_record);
    } else if (checkpoint.inspection.undeclared_reason.empty()) {
      records.push_back(assessment.record);
    }
  }
  for (const SaveRecord& record : state_.get_unpushed()) {
    if (identities.contains(record.identity)) continue;
    if (has_vanished(record)) {
      report_skip(record,
                  record.kind == Kind::kPending ? kCause : "it was removed before it could be pushed");
    } else if (std::ranges::none_of(result_.checkpoints,
                                    std::bind_front(&SaveRecord::has_location_of, &record)) &&
               !result_.unreadable_paths.empty()) {
      records.push_back(record);
    }
  }
  std::erase_if(content_digests_, [&](const auto& entry) { return !identities.contains(entry.first); });
  state_.set_unpushed(std::move(records));
}

// Any directory may be unreadable, so it holds others back only if its name is like that of a checkpoint.
const UnreadablePath* Watcher::find_unreadable_predecessor(const Checkpoint& checkpoint) const {
  constexpr std::array kPatterns = {"*[0-9]*", "*checkpoint*", "*ckpt*", "*best*",
                                    "*last*",  "*latest*",     "*final*"};
  const auto path = std::ranges::find_if(result_.unreadable_paths, [&](const UnreadablePath& candidate) {
    const std::string name = escape_text(candidate.name);
    const bool is_earlier = mask_numbers(candidate.name) == mask_numbers(checkpoint.name)
                                ? strverscmp(candidate.name.c_str(), checkpoint.name.c_str()) < 0
                                : candidate.write_time <= checkpoint.inspection.save_time &&
                                      is_recent(checkpoint.inspection.save_time, kMaximumHoldTime);
    const std::size_t separator_index = candidate.name.rfind("--");
    return is_earlier &&
           matches_any_pattern(
               candidate.name.substr(separator_index == std::string::npos ? 0 : separator_index),
               kPatterns) &&
           std::ranges::none_of(state_.get_archived(), [&](const SaveRecord& record) {
             return record.name == name ||
                    (record.kind == Kind::kPushed && record.save_time > candidate.write_time &&
                     candidate.write_time != FileTime::min());
           });
  });
  return path == result_.unreadable_paths.end() ? nullptr : &*path;
}

// The wait avoids a second push. It ends well before the next save is due, and if that overwrites the
// checkpoint anyway, it is not delayed too.
std::optional<Path> Watcher::find_awaited_file(const Checkpoint& checkpoint) {
  const FileTime save_time = checkpoint.inspection.save_time;
  const SaveRecord* previous = get_assessor().find_previous_save(checkpoint);
  if (!awaits_stale_files_ || previous == nullptr ||
      !is_recent(save_time, std::min<Duration>(kMaximumHoldTime, (save_time - previous->save_time) / 2)))
    return std::nullopt;
  std::vector<Path> files = get_assessor().list_stale_files(checkpoint);
  // A file that has followed only one save may never be rewritten.
  std::erase_if(files, [&](const Path& file) { return !state_.was_stale_in_save(*previous, file); });
  if (files.empty() ||
      delayed_save_times_.try_emplace(checkpoint.identity, save_time).first->second != save_time)
    return std::nullopt;
  return files.front();
}

// Whether the job has finished a later save, so that this one is unlikely to end.
bool Watcher::is_overtaken(const Checkpoint& checkpoint) const {
  const bool is_declared = checkpoint.inspection.undeclared_reason.empty();
  for (std::size_t index = 0; index < result_.checkpoints.size(); ++index) {
    const Checkpoint& other = result_.checkpoints[index];
    const bool is_later_step = mask_numbers(other.name) == mask_numbers(checkpoint.name) &&
                               strverscmp(other.name.c_str(), checkpoint.name.c_str()) > 0;
    if (other.run == checkpoint.run && other.inspection.save_time > checkpoint.inspection.save_time &&
        assessments_[index].finding.is_ready() && (is_declared || is_later_step))
      return true;
  }
  return false;
}

void Watcher::report_waiting(const Checkpoint& checkpoint, const Assessment& assessment,
                             ScanOutcome& outcome) {
  const auto& [readiness, reason] = assessment.finding;
  const bool has_successor =
      (readiness == kUnfinished || readiness == kUndecided) && is_overtaken(checkpoint);
  const bool is_stopped = has_successor && !is_recent(checkpoint.get_write_time(), kFileSettleTime);
  outcome.is_settling = outcome.is_settling || readiness == kSettling || (has_successor && !is_stopped);
  if (readiness == kUndecided) {
    // Each change to a save that is archived and has a successor affects the exit status only once.
    if (!is_stopped || !get_assessor().is_save_archived(checkpoint)) {
      outcome.has_left_out = true;
    } else if (state_.add_note("changed " + checkpoint.identity + checkpoint.version)) {
      has_skipped_ = true;
    }
  }
  if (assessment.is_partly_deleted) state_.add_note("deleted " + checkpoint.identity + checkpoint.version);
  if ((is_stopped || assessment.is_partly_deleted) && !state_.is_skipped(assessment.record)) {
    report_skip(assessment.record, reason);
  } else {
    const char* state = readiness == kUnreadable ? "is unreadable" : "is not finished";
    wait_messages_.push_back(fmt::format("{} {}: {}", checkpoint.name,
                                         readiness == kUndecided ? "may be unfinished" : state, reason));
  }
}

void Watcher::report_added_files(const Checkpoint& checkpoint, const SaveRecord& record) {
  if (record.kind == Kind::kCopy) return;
  for (const auto& [file, metadata] : checkpoint.inspection.tree.files) {
    if (metadata.write_time <= record.sidecar_time || is_scratch_file(file) || is_log_file(file)) continue;
    if (state_.add_note(fmt::format("added {} {} {}", record.identity, record.version, file.string())))
      print_message(checkpoint.name,
                    fmt::format("was pushed before {} was written, and is not pushed again for that file",
                                file.string()));
  }
}

void Watcher::report_skip(const SaveRecord& record, std::string_view cause) {
  if (state_.is_skipped(record)) return;
  fmt::print(stderr, "obt: skipped {}: {}\n", record.name, escape_text(cause));
  has_skipped_ = true;
  state_.mark_skipped(record, cause);
}

std::optional<ErrorCode> Watcher::try_push(const Checkpoint& checkpoint, const Assessment& assessment) {
  try {
    return push_checkpoint(checkpoint, assessment) ? std::nullopt
                                                   : std::optional(ErrorCode::kStorageExhausted);
  } catch (const std::runtime_error& exception) {
    fmt::print(stderr, "obt: {}: {}\n", checkpoint.get_path().string(), exception.what());
    const auto* error = dynamic_cast<const Error*>(&exception);
    return error == nullptr ? ErrorCode::kIo : error->get_code();
  }
}

// Returns false if the node refuses it.
bool Watcher::push_checkpoint(const Checkpoint& checkpoint, const Assessment& assessment) {
  const Json pushes =
      session_.client
          .get_json("/v1/status", {{"stream", options_.stream}, {"direction", "push"}, {"limit", "1"}})
          .at("transfers");
  const Json last_push = pushes.empty() ? Json() : pushes.front();
  const SaveRecord* original = find_original(checkpoint);
  if (original != nullptr && try_record_copy(checkpoint, *original)) return true;
  SaveRecord record = assessment.record;
  record.content = get_content_digest(checkpoint);
  // The job may have begun other files while the state files were read.
  Checkpoint current = checkpoint;
  current.inspection = scan_.inspect_path(checkpoint.get_path());
  const std::vector<Path> unfinished_files = list_unfinished_sidecars(current.inspection);
  record.sidecars = current.inspection.tree.compute_sidecar_digests(record.save_time);
  record.sidecar_time = create_record(Kind::kPushed, current).sidecar_time;
  // The upload fails if a state file changes after this listing, so the check for earlier changes follows it.
  Upload upload = open_upload(checkpoint.get_path(), checkpoint.inspection.member_names,
                              list_volatile_files(current.inspection));
  if (const Inspection inspection = scan_.inspect_path(checkpoint.get_path());
      !has_same_files(checkpoint.inspection, current.inspection) ||
      !has_same_files(current.inspection, inspection) ||
      check_file_contents(inspection).readiness == kSettling)
    throw Error(ErrorCode::kUnavailable, "it changed after the scan");
  if (is_repeated_last_checkpoint(checkpoint, upload.size_bytes, last_push)) {
    print_message(checkpoint.name,
                  fmt::format("equals {}, which is already pushed", last_push["name"].get<std::string>()));
    record.kind = Kind::kCopy;
    state_.add_archived(record);
    return true;
  }
  upload.name = checkpoint.name;
  Submission submission = options_.create_submission();
  submission.idempotency_key = compute_idempotency_key(checkpoint, record);
  const std::optional<std::string> newer_name = find_newer_push(checkpoint, last_push);
  const std::optional<std::uint64_t> expected_bytes = get_assessor().find_larger_expected_size(checkpoint);
  record.kind = newer_name || expected_bytes || original != nullptr ? Kind::kLate : Kind::kPushed;
  if (original != nullptr) record.layout = kUnknownDigest;
  if (record.kind == Kind::kLate) submission.stream = format_late_stream(options_.stream);
  for (const Path& file : unfinished_files) state_.mark_unfinished(record, file);
  const std::vector<Path> stale_files = get_assessor().list_stale_files(current);
  state_.mark_stale(record, stale_files);
  Json transfer;
  try {
    transfer = push_upload(session_.client, upload, submission);
  } catch (const Error& error) {
    // The key covers the state files, so the node has this checkpoint, with other sidecars or in the other
    // stream.
    if (error.get_code() != ErrorCode::kAlreadyExists) throw;
    print_message(checkpoint.name, fmt::format("is already pushed: {}", error.what()));
    state_.add_archived(record);
    return true;
  }
  session_.print_result(
      transfer, format_table({{transfer["id"], transfer["name"], transfer["state"], transfer["reason"]}}));
  if (transfer["state"] == "refused") return false;
  if (original != nullptr) {
    print_message(checkpoint.name,
                  fmt::format("equals {}, so it went to the stream {} and does not become `latest`",
                              original->name, submission.stream));
  } else if (newer_name) {
    print_message(checkpoint.name,
                  fmt::format("is older than {}, so it went to the stream {} and does not become `latest`",
                              *newer_name, submission.stream));
    has_skipped_ = true;
  } else if (expected_bytes) {
    print_message(checkpoint.name,
                  fmt::format("may be truncated: it has {} bytes, and each of the two before it had {}, so "
                              "it went to the stream {} and does not become `latest`",
                              record.size_bytes, *expected_bytes, submission.stream));
    has_skipped_ = true;
  }
  for (const Path& file : unfinished_files) {
    print_message(
        checkpoint.name,
        fmt::format(
            "is pushed although {} is still being written; it is pushed again once that file is finished",
            file.string()));
  }
  // A slow save to a new, numbered directory also has old files.
  if (!stale_files.empty() &&
      (!has_numbered_name(checkpoint.get_path()) || get_assessor().find_previous_save(checkpoint) != nullptr))
    print_message(
        checkpoint.name,
        fmt::format("is pushed with {}, which may be from an earlier save; it is pushed again if the job "
                    "rewrites that soon",
                    stale_files.front().string()));
  for (const auto& [file, metadata] : current.inspection.tree.files) {
    if (is_database_file(file) &&
        metadata.write_time > std::max(record.write_time, checkpoint.inspection.commit_time))
      print_message(checkpoint.name,
                    fmt::format("is pushed with {}, which was written after {} and may hold a later state",
                                file.string(), checkpoint.inspection.marker_name));
  }
  if (!assessment.finding.reason.empty())
    print_message(checkpoint.name, fmt::format("is pushed although {}; it is pushed again if it changes",
                                               assessment.finding.reason));
  if (const auto& names = checkpoint.inspection.omitted_names; !names.empty())
    print_message(checkpoint.name,
                  fmt::format("is pushed without {}, which nothing shows to be part of the model",
                              fmt::join(names, ", ")));
  state_.add_archived(record);
  return true;
}

// A copy has new times in any order, so it can look unfinished.
bool Watcher::may_be_copy(const Checkpoint& checkpoint, const Assessment& assessment) const {
  const Readiness readiness = assessment.finding.readiness;
  const auto& records = state_.get_archived();
  return (readiness == kUndecided || readiness == kUnfinished) && !assessment.is_partly_deleted &&
         checkpoint.inspection.undeclared_reason.empty() && !checkpoint.inspection.tree.is_single_file() &&
         std::ranges::count(records, checkpoint.identity, &SaveRecord::identity) == 0 &&
         std::ranges::count(records, create_record(Kind::kCopy, checkpoint).state_file_count,
                            &SaveRecord::state_file_count) > 0;
}

const SaveRecord* Watcher::find_original(const Checkpoint& checkpoint) {
  try {
    return get_assessor().find_original(checkpoint, get_content_digest(checkpoint));
  } catch (const Error&) {
    return nullptr;  // A push reports the cause.
  }
}

// A copy with a new name and new times is pushed, because the archive may have deleted the original.
bool Watcher::try_record_copy(const Checkpoint& checkpoint, const SaveRecord& original) {
  if (original.version != checkpoint.version && !original.has_location_of(checkpoint)) return false;
  // Only sidecars were rewritten. The record of a copy would hide that of the checkpoint's own push.
  if (const SaveRecord* own_record = get_assessor().find_last_record(checkpoint);
      own_record != nullptr && own_record->identity == checkpoint.identity &&
      own_record->version == checkpoint.version) {
    state_.mark_unchanged(*own_record, checkpoint.inspection.tree,
                          get_assessor().list_completed_sidecars(checkpoint, *own_record));
    return true;
  }
  const std::string stream =
      original.kind == Kind::kLate ? format_late_stream(options_.stream) : options_.stream;
  const Json pushes =
      session_.client
          .get_json("/v1/status",
                    {{"stream", stream}, {"name", original.name}, {"direction", "push"}, {"limit", "1"}})
          .at("transfers");
  if (!pushes.empty() && !is_live_push(pushes.front()) && !original.has_location_of(checkpoint)) return false;
  print_message(checkpoint.name,
                fmt::format("equals {}, which is already pushed; this node cannot tell whether the archive "
                            "has deleted that since, in which case use `obt push`",
                            original.name));
  SaveRecord record = create_record(Kind::kCopy, checkpoint);
  record.content = get_content_digest(checkpoint);
  record.layout = kUnknownDigest;
  state_.add_archived(record);
  return true;
}

const std::string& Watcher::get_content_digest(const Checkpoint& checkpoint) {
  ContentDigest& entry = content_digests_[checkpoint.identity];
  if (entry.version != checkpoint.version)
    entry = {checkpoint.version, checkpoint.inspection.tree.compute_content_digest()};
  return entry.digest;
}

std::optional<std::string> Watcher::find_newer_push(const Checkpoint& checkpoint,
                                                    const Json& last_push) const {
  if (const SaveRecord* record = get_assessor().find_newer_push(checkpoint)) return record->name;
  if (last_push.is_null() || last_push["state"] == "refused") return std::nullopt;
  // The state file may have been lost. Then the node's last push is a later checkpoint that has no record.
  const FileTime submit_time = FileTime::clock::from_sys(last_push["submit_time"].get<WallTime>());
  for (const Checkpoint& other : result_.checkpoints) {
    if (last_push["name"] == other.name && other.inspection.save_time > checkpoint.inspection.save_time &&
        other.inspection.save_time < submit_time && get_assessor().find_last_record(other) == nullptr)
      return other.name;
  }
  return std::nullopt;
}

std::string Watcher::compute_idempotency_key(const Checkpoint& checkpoint, const SaveRecord& record) const {
  if (const std::optional<std::string> key = state_.find_old_pending_key(checkpoint)) return *key;
  const Inspection& inspection = checkpoint.inspection;
  const FileTime marker_time = inspection.is_user_marker ? *inspection.marker_write_time : FileTime();
  std::string text = fmt::format("{}/{}/{}/{}/{}", options_.stream, checkpoint.name, record.version,
                                 record.content, marker_time.time_since_epoch().count());
  // The same save is pushed again once an unfinished sidecar is whole.
  if (const SaveRecord* earlier = get_assessor().find_last_record(checkpoint);
      earlier != nullptr && earlier->identity == record.identity && earlier->version == record.version &&
      earlier->save_time == record.save_time)
    text += fmt::format("/{}", earlier->sidecar_time.time_since_epoch().count());
  return "watch-" + compute_digest(text);
}

}  // namespace obt
