#include "programs/cli/watch/watcher.h"

#include <fmt/format.h>
#include <sys/file.h>

#include <ranges>

#include "base/config/text_file.h"
#include "base/core/file_operations.h"
#include "format/manifest/hash_chain.h"
#include "migration/legacy_watch_state.h"
#include "programs/cli/source_version.h"
#include "programs/cli/watch/series_proof.h"

namespace obt {
namespace {

constexpr std::string_view kRemedy =
    "If it is whole, use `obt push`. To archive each save, use `python -m obt` or `obt commit`";
constexpr std::string_view kStateHeader = "obt-watch-state 5";

std::set<std::uint64_t> compute_stamps(const std::map<Path, TarEntry>& entries) {
  std::set<std::uint64_t> stamps;
  for (const auto& [path, entry] : entries)
    stamps.insert(compute_crc64(
        as_bytes(fmt::format("{}/{}/{}", entry.path, entry.size_bytes, entry.modification_stamp)), 0));
  return stamps;
}

// The first step of a series is committed before anything shows how many parts it will have.
bool has_gained_parts(const Checkpoint& checkpoint, const WatchRecord& record) {
  return !record.part_names.empty() && checkpoint.part_names.size() > record.part_names.size() &&
         std::ranges::includes(compute_stamps(checkpoint.files->entries), record.stamps);
}

// Release 0.5.0 pushed each part by itself.
bool has_records_of_parts(const Checkpoint& checkpoint, std::span<const WatchRecord> records) {
  return !checkpoint.part_names.empty() &&
         std::ranges::all_of(checkpoint.part_names, [&](const std::string& name) {
           return std::ranges::count(records, checkpoint.name + std::string(kPathSeparator) + name,
                                     &WatchRecord::name) > 0;
         });
}

}  // namespace

ScanOutcome Watcher::commit_checkpoints() {
  std::optional<FileDescriptor> lock;
  if (exists(outbox_.get_directory())) lock.emplace(open_source_file(outbox_.get_directory()));
  if (lock) check_system_call(flock(lock->get(), LOCK_EX), "lock the state file");
  checkpoints_ = scan_checkpoints(settings_.directory, settings_.layout, settings_.is_recursive);
  load_state();
  drainer_.set_keep_latest(count_kept_files());
  const auto is_deleted = [&](const auto& entry) {
    return std::ranges::count(checkpoints_, entry.first, &Checkpoint::name) == 0;
  };
  for (const auto& [name, report] : reports_ | std::views::filter(is_deleted))
    if (!report.is_printed && std::ranges::count(records_, name, &WatchRecord::name) == 0)
      fmt::print(stderr, "obt: {} is not pushed: it was deleted or renamed first\n", escape_text(name));
  std::erase_if(reports_, is_deleted);
  std::erase_if(checksums_, is_deleted);

  // The newest is checked first, so a save that ends during these checks is not overtaken by a later one.
  std::vector<Checkpoint*> candidates;
  for (Checkpoint& checkpoint : std::views::reverse(checkpoints_)) {
    try {
      const auto record = std::ranges::find(records_, checkpoint.name, &WatchRecord::name);
      if (record != records_.end() ? matches_record(checkpoint, *record)
                                   : has_records_of_parts(checkpoint, records_))
        continue;
      if (checkpoint.files) checkpoint.verdict = check_name(checkpoint);
      if (checkpoint.verdict.kind == Verdict::kWhole) checkpoint.verdict = check_content(checkpoint);
    } catch (const std::runtime_error& error) {
      checkpoint.verdict = {Verdict::kUnproven, error.what()};
      checkpoint.is_unreadable = true;
    }
    candidates.push_back(&checkpoint);
  }

  ScanOutcome outcome;
  std::map<std::string, std::string> blockers;  // Names, by run.
  for (Checkpoint* checkpoint : std::views::reverse(candidates)) {
    try {
      if (checkpoint->is_unreadable && checkpoint->step)
        throw Error(ErrorCode::kIo, "{}", checkpoint->verdict.reason);
      // This scan may have committed its original.
      if (checkpoint->verdict.kind == Verdict::kWhole) checkpoint->verdict = check_name(*checkpoint);
      const auto& [kind, reason] = checkpoint->verdict;
      const MonotonicTime start_time = std::chrono::steady_clock::now();
      if (kind == Verdict::kUnfinished && !is_overtaken(*checkpoint)) {
        report_checkpoint(*checkpoint, "is not finished: " + reason, settings_.unfinished_report_delay);
      } else if (kind != Verdict::kWhole) {
        report_checkpoint(*checkpoint, fmt::format("is not pushed: {}. {}", reason, kRemedy),
                          checkpoint->files ? 0s : settings_.unfinished_report_delay);
        outcome.has_omitted = true;
      } else if (blockers.contains(checkpoint->step->run)) {
        report_checkpoint(*checkpoint, "is not pushed yet: it waits for " + blockers[checkpoint->step->run]);
      } else if (commit_checkpoint(*checkpoint)) {
        outcome.commit_time += std::chrono::steady_clock::now() - start_time;
      } else {
        report_checkpoint(*checkpoint, "is not pushed yet: the outbox is full");
        blockers.try_emplace(checkpoint->step->run, checkpoint->name);
        outcome.is_outbox_full = true;
      }
    } catch (const std::runtime_error& error) {
      report_checkpoint(*checkpoint, fmt::format("is not pushed yet: {}", error.what()));
      outcome.has_failed = true;
      if (checkpoint->step && !is_behind_last_commit(*checkpoint))
        blockers.try_emplace(checkpoint->step->run, checkpoint->name);
    }
  }
  return outcome;
}

void Watcher::load_state() {
  // A launcher that clears the directory may delete the state file before the checkpoints.
  if (!exists(settings_.state_path)) {
    std::erase_if(records_, [&](const WatchRecord& record) {
      const auto checkpoint = std::ranges::find(checkpoints_, record.name, &Checkpoint::name);
      return checkpoint == checkpoints_.end() || !matches_record(*checkpoint, record);
    });
    return;
  }
  records_.clear();
  if (is_legacy_watch_state(settings_.state_path)) return convert_legacy_state();
  read_text_lines(settings_.state_path, [&](std::string_view line, std::size_t line_number) {
    if (line_number == 1 && line == kStateHeader) return;
    const Json fields = Json::parse(line, nullptr, /*allow_exceptions=*/false);
    if (!fields.is_array() || fields.size() < 4)
      throw Error(ErrorCode::kMalformedData, "not a line of '{}'", kStateHeader);
    records_.push_back({fields[0], fields[1], fields[2], fields[3]});
    if (fields.size() > 4) fields[4].get_to(records_.back().part_names);
  });
}

void Watcher::convert_legacy_state() {
  LegacyWatchInput input{settings_.state_path, settings_.submission.stream};
  for (const Checkpoint& checkpoint : checkpoints_)
    if (checkpoint.files)
      input.checkpoints.push_back({checkpoint.name, checkpoint.path, checkpoint.files->entries});
  input.find_pushed_sha256 = [&](const std::string& name) {
    Json push = client_.get_json(
        "/v1/status",
        {{"stream", input.stream}, {"name", name}, {"direction", "push"}, {"limit", "1"}})["transfers"][0];
    return push["state"] != "refused" && push["sha256"].is_string() ? push["sha256"].get<std::string>() : "";
  };
  for (const auto& [name, files] : read_legacy_watch_state(input))
    records_.push_back({name, 0, 0, compute_stamps(files)});
  save_state();
}

void Watcher::save_state() const {
  std::string text = fmt::format("{}\n", kStateHeader);
  for (const WatchRecord& record : records_)
    text += Json::array({record.name, record.size_bytes, record.crc64, record.stamps, record.part_names})
                .dump(-1, ' ', true) +
            '\n';
  replace_file_durably(outbox_.get_file_system(), settings_.state_path, as_bytes(text));
}

// It may have lost files since, as in a rotation.
bool Watcher::matches_record(const Checkpoint& checkpoint, const WatchRecord& record) {
  return !checkpoint.files ||
         std::ranges::includes(record.stamps, compute_stamps(checkpoint.files->entries)) ||
         has_content_of(checkpoint, record);
}

bool Watcher::has_content_of(const Checkpoint& checkpoint, const WatchRecord& record) {
  const std::set<std::uint64_t> stamps = compute_stamps(checkpoint.files->entries);
  auto& [checksum_stamps, crc] = checksums_[checkpoint.name];
  if (record.crc64 == 0) return false;
  if (checksum_stamps != stamps) {
    const Upload upload = open_upload(checkpoint.path);
    if (upload.size_bytes != record.size_bytes) return false;
    crc = compute_source_crc64(upload.source);
    checksum_stamps = stamps;
  }
  return crc == record.crc64;
}

bool Watcher::is_behind_last_commit(const Checkpoint& checkpoint) const {
  for (const WatchRecord& record : std::views::reverse(records_)) {
    if (record.step && record.step->run == checkpoint.step->run)
      return checkpoint.step->numbers < record.step->numbers;
  }
  return false;
}

// An equal step is allowed, because one save may consist of model-5.pt and optimizer-5.pt.
Verdict Watcher::check_name(const Checkpoint& checkpoint) {
  if (!checkpoint.step) return {Verdict::kUnproven, "its name has no step, so it may be reused"};
  if (const auto record = std::ranges::find(records_, checkpoint.name, &WatchRecord::name);
      record != records_.end() && !has_gained_parts(checkpoint, *record))
    return {Verdict::kUnproven, "its files have changed since this name was pushed"};
  if (is_behind_last_commit(checkpoint))
    return {Verdict::kUnproven, "a higher step is already pushed (give a new job its own stream)"};
  for (const WatchRecord& record : records_) {
    if (record.step && record.step->numbers == checkpoint.step->numbers && has_content_of(checkpoint, record))
      return {Verdict::kUnproven, "it is a copy of " + record.name};
  }
  return {};
}

Verdict Watcher::check_content(const Checkpoint& checkpoint) const {
  constexpr std::size_t kComparedCommitCount = 3;
  PartNamesByStep committed_parts;
  for (const WatchRecord& record : std::views::reverse(records_)) {
    if (checkpoint.part_names.empty() || committed_parts.size() == kComparedCommitCount) break;
    if (is_same_series(checkpoint, record.name, record.step))
      committed_parts[record.name] = record.part_names;
  }
  return check_checkpoint(checkpoint, checkpoints_, settings_.layout, std::move(committed_parts));
}

// A step may consist of model-5.pt and optimizer-5.pt, and the first file of the next must not supersede
// them.
std::uint32_t Watcher::count_kept_files() const {
  constexpr std::size_t kCountedCommitCount = 64;
  if (settings_.submission.keep_latest == 0) return 0;
  std::map<std::pair<std::string, std::vector<std::uint64_t>>, std::set<std::string>> names_by_step;
  for (const Checkpoint& checkpoint : checkpoints_)
    if (checkpoint.files && checkpoint.step)
      names_by_step[{checkpoint.step->run, checkpoint.step->numbers}].insert(checkpoint.name);
  for (const WatchRecord& record : std::views::reverse(records_) | std::views::take(kCountedCommitCount))
    if (record.step) names_by_step[{record.step->run, record.step->numbers}].insert(record.name);
  std::size_t file_count = 1;
  for (const auto& [step, names] : names_by_step) file_count = std::max(file_count, names.size());
  return std::min<std::uint64_t>((settings_.submission.keep_latest + std::uint64_t{1}) * file_count - 1,
                                 UINT32_MAX);
}

bool Watcher::is_overtaken(const Checkpoint& checkpoint) const {
  return is_behind_last_commit(checkpoint) || std::ranges::any_of(checkpoints_, [&](const Checkpoint& other) {
           return other.step && other.step->run == checkpoint.step->run &&
                  other.step->numbers > checkpoint.step->numbers;
         });
}

bool Watcher::commit_checkpoint(const Checkpoint& checkpoint) {
  const std::set<std::uint64_t> stamps = compute_stamps(checkpoint.files->entries);
  // If the state file misses this commit, the node recognizes the key of the next.
  const std::string identity =
      fmt::format("{}/{}/{}", settings_.submission.stream, checkpoint.name, fmt::join(stamps, "/"));
  CommitRequest request{.source_path = checkpoint.path,
                        .name = checkpoint.name,
                        .limit_bytes = settings_.limit_bytes,
                        .idempotency_key = "watch-" + format_hex(compute_sha256(as_bytes(identity)))};
  request.handle_capture = [&](const OutboxEntry&) {
    if (compute_stamps(CheckpointFiles(checkpoint.path).entries) != stamps)
      throw_source_changed(checkpoint.path);
  };
  outbox_.create_if_missing();
  std::optional<OutboxEntry> entry = try_commit(outbox_, request);
  if (!entry) request.keep_latest = count_kept_files();  // Only a full outbox supersedes.
  if (request.keep_latest > 0) entry = try_commit(outbox_, request);
  if (!entry) return false;
  for (WatchRecord& record : records_)
    if (std::ranges::count(checkpoints_, record.name, &Checkpoint::name) == 0) record.stamps.clear();
  std::erase_if(records_, [&](const WatchRecord& record) { return record.name == checkpoint.name; });
  records_.push_back(
      {checkpoint.name, entry->record.size_bytes, entry->record.crc64, stamps, checkpoint.part_names});
  save_state();
  outbox_.supersede_entries(request.keep_latest, entry->index);
  return true;
}

void Watcher::report_checkpoint(const Checkpoint& checkpoint, const std::string& text, Duration delay) {
  const MonotonicTime now = std::chrono::steady_clock::now();
  Report& report = reports_[checkpoint.name];
  if (report.text != text) report = {text, now};
  if (now - report.first_time >= delay && !std::exchange(report.is_printed, true))
    fmt::print(stderr, "obt: {}\n", escape_text(checkpoint.name + " " + text));
}

}  // namespace obt
