#include "archive/backup/log_copy.h"

#include <charconv>
#include <ranges>

#include "archive/publication/publication_log.h"
#include "archive/recovery/archive_identity.h"
#include "base/core/rounding.h"

namespace obt {
namespace {

constexpr std::size_t kIndexDigitCount = 12;
constexpr std::size_t kRecordsPerRead = 1024;
constexpr std::uint64_t kMaximumRepeatedDeletionCount = 16;

// Returns nullopt for a file that is not a record of a log.
std::optional<std::uint64_t> parse_record_index(const std::string& key) {
  const std::string name = Path(key).filename();
  std::uint64_t index = 0;
  const char* end = std::from_chars(name.data(), name.data() + name.size(), index).ptr;
  return end == name.data() + kIndexDigitCount ? std::optional(index) : std::nullopt;
}

void add_decision(LogContents& contents, const std::string& log_key, const Decision& decision,
                  bool is_committed, bool is_logged_in_destination) {
  const Manifest& manifest = decision.manifest;
  const bool has_file = decision.kind == DecisionKind::kPublish || decision.kind == DecisionKind::kRecover;
  if (is_committed && (has_file || decision.kind == DecisionKind::kAbandon))
    contents.decided_ids.insert(manifest.id);
  if (!has_file || !manifest.content || is_supply_stream(manifest.stream)) return;
  const std::string key = format_decided_key(Path(log_key).filename(), manifest, decision.sequence);
  std::vector<LoggedFile>& files = contents.files[key];
  if (!is_committed && std::ranges::any_of(files, &LoggedFile::is_committed)) return;
  std::erase_if(files, [&](const LoggedFile& file) { return !file.is_committed || file.id == manifest.id; });
  files.push_back({{key, manifest.content->sha256, manifest.content->is_directory},
                   manifest.id,
                   is_committed,
                   is_logged_in_destination});
  if (!is_committed || decision.kind != DecisionKind::kPublish) return;
  files.back().checkpoint = {.key = key,
                             .node_name = Path(log_key).filename(),
                             .stream = manifest.stream,
                             .sequence = decision.sequence,
                             .is_order_unproven = decision.is_order_unproven,
                             .member = manifest.content->group_member,
                             .sha256 = manifest.content->sha256,
                             .is_directory = manifest.content->is_directory};
}

// A file whose loss the archive has logged must not keep a mirror from protecting the others.
void allow_absence(LogContents& contents, const std::string& log_key, const Decision& decision) {
  const auto files =
      contents.files.find(format_decided_key(Path(log_key).filename(), decision.manifest, decision.sequence));
  if (files != contents.files.end() && files->second.size() == 1) files->second.front().is_committed = false;
}

}  // namespace

struct LogCopy::Record {
  std::uint64_t index = 0;
  std::optional<Bytes> original;
  std::optional<Bytes> copy;
  std::optional<Bytes> intent;  // It is read only if neither store has the commit.
  bool lacks_copied_intent = false;
};

LogCopy::LogCopy(StoreCopier& copier, const CopyCursor& cursor) : copier_(copier), cursor_(cursor) {
  if (cursor.log_ends.empty()) return;
  for (const auto& [log_key, end_index] : cursor.log_ends) logs_[log_key].begin_index = end_index;
  for (const LoggedFile& file : cursor.uncopied_files) contents_.files[file.descriptor.key].push_back(file);
  contents_.decided_ids.insert(cursor.spilled_ids.begin(), cursor.spilled_ids.end());
}

void LogCopy::read_new_records() {
  contents_.errors.clear();
  read_epochs();
  is_cursor_sufficient_ &= epoch_.number == cursor_.epoch;
  read_log(kDeletionLogKey, logs_[kDeletionLogKey]);
  for (ObjectStore* store : {&destination_, &source_}) {
    for (const std::string& log_key : list_log_keys(*store)) logs_.try_emplace(log_key);
  }
  KeyList log_keys;
  std::ranges::remove_copy(std::views::keys(logs_), std::back_inserter(log_keys),
                           std::string(kDeletionLogKey));
  copier_.visit_in_parallel(log_keys, kRecordThreadCount,
                            [&](const std::string& log_key) { read_log(log_key, logs_.at(log_key)); });
}

// An epoch names the ends of the logs, so it is read before them.
void LogCopy::read_epochs() {
  const KeyList copied_keys = destination_.list_descendants(kEpochsKey, 1);
  const std::uint64_t number = read_epoch_number(source_);
  epoch_keys_.clear();
  for (const std::string& key : copied_keys) {
    const std::optional<Bytes> copy = copier_.read_intact_record(destination_, key);
    if (copy && (!source_.find_absent_objects({key}).empty() ||
                 copier_.read_intact_record(source_, key).value_or(*copy) != *copy))
      throw make_divergence_error(destination_, key);
  }
  for (const std::string& key : source_.list_descendants(kEpochsKey, 1)) {
    const std::optional<Bytes> record = copier_.read_intact_record(source_, key);
    if (record && decode_record<Epoch>(key, *record).number <= number) epoch_keys_.push_back(key);
  }
  const std::string key = fmt::format("{}/{}", kEpochsKey, number);
  std::optional<Bytes> record = copier_.read_intact_record(source_, key);
  if (!record) record = copier_.read_intact_record(destination_, key);
  epoch_ = record ? decode_record<Epoch>(key, *record) : Epoch();
  if (record || number == 0) return;
  contents_.errors.emplace(key,
                           Error(ErrorCode::kMalformedData, "record {} is damaged: run `obt archive accept`",
                                 source_.format_location(key)));
}

// The record before the cursor is compared too. If it is equal, the stores have the same history.
void LogCopy::read_log(const std::string& log_key, Log& log) {
  const RecordLog source_log(source_, log_key);
  const std::uint64_t first_index = subtract_saturating(log.begin_index, 1);
  const std::string start_name =
      first_index == 0 ? "" : Path(source_log.format_key(first_index - 1, "~")).filename();
  std::set<std::string> copied_keys;
  std::set<std::string> snapshot_keys;
  IntervalSet indices = Range{first_index, log.begin_index};
  log.end_index = get_accepted_log(epoch_, log_key).end_index;
  for (ObjectStore* store : {&destination_, &source_}) {
    for (const std::string& name : store->list_later_children(log_key, start_name)) {
      const std::string key = fmt::format("{}/{}", log_key, name);
      const std::optional<std::uint64_t> index = parse_record_index(key);
      if (!index) continue;
      if (key.ends_with(kSnapshotSuffix)) snapshot_keys.insert(key);
      indices.add_range({*index, *index + 1});  // An intent may prove a commit that is absent.
      if (store == &destination_) copied_keys.insert(key);
      if (store == &source_)
        log.end_index = std::max(log.end_index, key == source_log.format_key(*index) ? *index + 1 : *index);
    }
  }
  for (const std::string& key : snapshot_keys) read_snapshot(key, copied_keys, log);
  for (const Range range : indices - log.intact_indices) {
    for (std::uint64_t begin = range.begin; begin < range.end; begin += kRecordsPerRead) {
      std::vector<Record> records(std::min<std::uint64_t>(kRecordsPerRead, range.end - begin));
      std::vector<BlockingJob> jobs;
      jobs.reserve(records.size());
      for (std::size_t offset = 0; offset < records.size(); ++offset) {
        jobs.emplace_back([&, offset] {
          records[offset] = read_record(source_log, begin + offset, copied_keys, log.end_index);
        });
      }
      (source_.is_remote() ? source_ : destination_).run_jobs(jobs);
      for (const Record& record : records) add_record(source_log, record, log);
    }
  }
  report_gaps(source_log, log);
}

void LogCopy::read_snapshot(const std::string& key, const std::set<std::string>& copied_keys, Log& log) {
  const bool is_copied = copied_keys.contains(key) &&
                         (copier_.trusts_destination() || copier_.read_intact_record(destination_, key));
  if (!is_copied && !copier_.read_intact_record(source_, key)) return;
  log.snapshot_index = std::max(log.snapshot_index, parse_record_index(key).value());
  const std::scoped_lock lock(mutex_);
  if (!is_copied) contents_.unwritten_logs[Path(key).parent_path()].try_emplace(key);
}

// end_index is the end of the source's log.
LogCopy::Record LogCopy::read_record(const RecordLog& source_log, std::uint64_t index,
                                     const std::set<std::string>& copied_keys,
                                     std::uint64_t end_index) const {
  const auto read_copy = [&](const std::string& key) {
    return copied_keys.contains(key) ? copier_.read_intact_record(destination_, key) : std::nullopt;
  };
  const std::string key = source_log.format_key(index);
  Record record{.index = index, .copy = read_copy(key)};
  record.original = copier_.read_intact_record(source_, key);
  if (record.copy &&
      (record.original ? !are_records_equal(key, *record.copy, *record.original) : index >= end_index))
    throw make_divergence_error(destination_, key);
  if (!key.starts_with(kPublicationLogsKey)) return record;

  const std::string intent_key = source_log.format_key(index, kIntentSuffix);
  if (record.copy) {
    record.lacks_copied_intent = !copier_.trusts_destination() && !read_copy(intent_key);
  } else if (!record.original && index < end_index) {
    copier_.try_job([&] { record.original = rebuild_commit(source_, intent_key); });
  }
  if (record.original || record.copy) return record;
  record.intent = read_copy(intent_key);
  record.lacks_copied_intent = !record.intent;
  if (std::optional<Bytes> intent = copier_.read_intact_record(source_, intent_key))
    record.intent = std::move(intent);
  return record;
}

void LogCopy::add_record(const RecordLog& source_log, const Record& record, Log& log) {
  const std::string& log_key = source_log.get_key();
  const std::string key = source_log.format_key(record.index);
  const std::string intent_key = source_log.format_key(record.index, kIntentSuffix);
  const std::optional<Bytes>& bytes = record.original ? record.original : record.copy;
  const Range indices{record.index, record.index + 1};
  if (bytes) log.intact_indices.add_range(indices);
  const std::scoped_lock lock(mutex_);
  if (record.index < log.begin_index) {
    is_cursor_sufficient_ &= record.copy || !record.original;
    return;
  }
  const bool is_lost = get_accepted_log(epoch_, log_key).lost_indices.contains_range(indices);
  UnwrittenRecords& unwritten_records = contents_.unwritten_logs[log_key];
  if (record.intent) {
    for (const Proposal& proposal : decode_record<IntentRecord>(intent_key, *record.intent).proposals)
      add_decision(contents_, log_key, proposal.decision, /*is_committed=*/false,
                   /*is_logged_in_destination=*/false);
    // An open batch names staged objects, which only the source has.
    if (is_lost && record.lacks_copied_intent) unwritten_records[intent_key] = record.intent;
  }
  if (!bytes) return;
  const bool is_commit = log_key.starts_with(kPublicationLogsKey);
  if (!record.copy) unwritten_records[key] = is_commit ? bytes : std::nullopt;
  if (record.lacks_copied_intent) unwritten_records[intent_key] = create_intent(key, *bytes);
  if (log_key == kDeletionLogKey && record.original && !is_lost)
    contents_.deletions[record.index] = decode_record<DeletionRecord>(key, *bytes);
  if (!is_commit) return;
  const auto commit = decode_record<CommitRecord>(key, *bytes);
  // The records before it may restate files whose deletions precede the cursor.
  is_cursor_sufficient_ &= commit.reopened_epoch == 0;
  for (const Decision& decision : commit.decisions) {
    add_decision(contents_, log_key, decision, /*is_committed=*/!is_lost, record.copy.has_value());
    if (decision.is_missing && copier_.get_options().is_mirror) allow_absence(contents_, log_key, decision);
  }
}

void LogCopy::report_gaps(const RecordLog& source_log, const Log& log) {
  const std::scoped_lock lock(mutex_);
  const IntervalSet gaps =
      Range{std::min(log.begin_index, log.end_index), log.end_index} - log.intact_indices;
  is_cursor_sufficient_ &= gaps.empty();
  for (const Range gap :
       gaps - Range{0, log.snapshot_index} - get_accepted_log(epoch_, source_log.get_key()).lost_indices) {
    const std::string key = source_log.format_key(gap.begin);
    contents_.errors.emplace(
        key, Error(ErrorCode::kNotFound, "record {} is missing or damaged{}: run `obt archive accept`",
                   source_.format_location(key),
                   gap.size() > 1 ? fmt::format(", and so are the next {}", gap.size() - 1) : ""));
  }
}

// Deletions follow the commits of the files that supersede the deleted ones.
void LogCopy::write_remaining_records(std::uint64_t end_deletion_index) {
  const UnwrittenRecords deletions = std::exchange(contents_.unwritten_logs[kDeletionLogKey], {});
  const auto log_keys = std::views::keys(contents_.unwritten_logs);
  copier_.visit_in_parallel(
      {log_keys.begin(), log_keys.end()}, kRecordThreadCount,
      [&](const std::string& log_key) { write_log_records(copier_, contents_.unwritten_logs.at(log_key)); });
  const std::uint64_t end_index = std::min(end_deletion_index, logs_.at(kDeletionLogKey).end_index);
  write_log_records(copier_, deletions, RecordLog(source_, kDeletionLogKey).format_key(end_index));
  for (const std::string& key : epoch_keys_) copier_.copy_record(key);
}

// Empty deletion records are all equal, so that log's cursor stays behind one that identifies its history.
void LogCopy::save_log_ends(std::uint64_t end_deletion_index, CopyCursor& next_cursor) const {
  next_cursor.epoch = epoch_.number;
  for (const auto& [log_key, log] : logs_) next_cursor.log_ends[log_key] = log.end_index;
  const Log& log = logs_.at(kDeletionLogKey);
  std::uint64_t index =
      std::max(log.begin_index, subtract_saturating(log.end_index, kMaximumRepeatedDeletionCount));
  for (const auto& [record_index, record] : contents_.deletions) {
    if (!record.ids.empty()) index = std::max(index, record_index + 1);
  }
  next_cursor.log_ends[kDeletionLogKey] = std::min(index, end_deletion_index);
}

}  // namespace obt
