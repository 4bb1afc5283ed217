#include "archive/backup/log_copy.h"

#include <charconv>
#include <ranges>

#include "archive/publication/publication_log.h"
#include "archive/recovery/archive_identity.h"
#include "base/core/parallel_jobs.h"

namespace obt {
namespace {

constexpr std::size_t kIndexDigitCount = 12;
constexpr std::size_t kRecordsPerBatch = 1024;

// Returns nullopt for a file that is not a record of a log.
std::optional<std::uint64_t> parse_record_index(const std::string& key) {
  const std::string name = Path(key).filename();
  std::uint64_t index = 0;
  const char* end = std::from_chars(name.data(), name.data() + name.size(), index).ptr;
  return end == name.data() + kIndexDigitCount ? std::optional(index) : std::nullopt;
}

// A commit may have been rebuilt in a later format, and earlier releases rewrote a finished deletion.
Bytes normalize_record(const std::string& key, const Bytes& record) {
  if (key.starts_with(kPublicationLogsKey)) return encode_record(decode_record<CommitRecord>(key, record));
  if (!key.starts_with(kDeletionLogKey)) return record;
  auto deletion = decode_record<DeletionRecord>(key, record);
  deletion.is_finished = true;
  return encode_record(deletion);
}

void add_decision(LogContents& contents, const std::string& log_key, const Decision& decision,
                  bool is_committed) {
  const Manifest& manifest = decision.manifest;
  const bool has_file = decision.kind == DecisionKind::kPublish || decision.kind == DecisionKind::kRecover;
  if (is_committed && (has_file || decision.kind == DecisionKind::kAbandon))
    contents.decided_ids.insert(manifest.id);
  if (!has_file || !manifest.content || is_supply_stream(manifest.stream)) return;
  const std::string key = format_decided_key(Path(log_key).filename(), manifest, decision.sequence);
  std::vector<LoggedFile>& files = contents.files[key];
  if (!is_committed && std::ranges::any_of(files, &LoggedFile::is_committed)) return;
  std::erase_if(files, [&](const LoggedFile& file) { return !file.is_committed || file.id == manifest.id; });
  files.push_back(
      {{key, manifest.content->sha256, manifest.content->is_directory}, manifest.id, is_committed});
}

}  // namespace

struct LogCopy::Record {
  std::string key;
  std::uint64_t index = 0;
  bool is_decision = false;  // Not an intent or a snapshot.
  bool is_rebuilt = false;
  std::optional<Bytes> original;
  std::optional<Bytes> copy;
};

void LogCopy::read_new_records() {
  contents_.errors.clear();
  read_epochs();
  read_log(kDeletionLogKey);
  std::set<std::string> log_keys;
  for (ObjectStore* store : {&destination_, &source_})
    std::ranges::move(list_log_keys(*store), std::inserter(log_keys, log_keys.end()));
  log_keys.erase(kDeletionLogKey);
  for (const std::string& log_key : log_keys) read_log(log_key);
}

// An epoch names the ends of the logs, so it is read before them.
void LogCopy::read_epochs() {
  const KeyList copied_keys = list_keys(destination_, kEpochsKey, 1);
  const std::uint64_t number = read_epoch_number(source_);
  epoch_keys_.clear();
  for (const std::string& key : copied_keys) {
    const std::optional<Bytes> copy = copier_.read_intact_record(destination_, key);
    if (copy && (!source_.find_absent_objects({key}).empty() ||
                 copier_.read_intact_record(source_, key).value_or(*copy) != *copy))
      refuse_destination(key);
  }
  for (const std::string& key : list_keys(source_, kEpochsKey, 1)) {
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

void LogCopy::read_log(const std::string& log_key) {
  const RecordLog source_log(source_, log_key);
  Log& log = logs_[log_key];
  std::set<std::string> keys;
  std::uint64_t end_index = epoch_.logs[log_key].end_index;
  for (ObjectStore* store : {&destination_, &source_}) {
    for (const std::string& key : list_keys(*store, log_key, 1)) {
      const std::optional<std::uint64_t> index = parse_record_index(key);
      if (!index) continue;
      keys.insert({key, source_log.format_key(*index)});  // An intent may prove a commit that is absent.
      if (store == &destination_) continue;
      end_index = std::max(end_index, key == source_log.format_key(*index) ? *index + 1 : *index);
    }
  }
  KeyList new_keys;
  std::ranges::set_difference(keys, log.read_keys, std::back_inserter(new_keys));
  for (std::size_t begin = 0; begin < new_keys.size(); begin += kRecordsPerBatch) {
    std::vector<Record> records(std::min(kRecordsPerBatch, new_keys.size() - begin));
    run_parallel_jobs(
        records.size(),
        [&](std::size_t offset) {
          records[offset] = read_record(source_log, new_keys[begin + offset], end_index);
        },
        kRecordThreadCount);
    for (const Record& record : records) add_record(log_key, record);
  }
  const IntervalSet required_indices =
      Range{std::min(log.snapshot_index, end_index), end_index} - epoch_.logs[log_key].lost_indices;
  for (const Range gap : required_indices - log.intact_indices) {
    const std::string key = source_log.format_key(gap.begin);
    contents_.errors.emplace(
        key, Error(ErrorCode::kNotFound, "record {} is missing or damaged{}: run `obt archive accept`",
                   source_.format_location(key),
                   gap.size() > 1 ? fmt::format(", and so are the next {}", gap.size() - 1) : ""));
  }
}

// end_index is the end of the source's log.
LogCopy::Record LogCopy::read_record(const RecordLog& source_log, const std::string& key,
                                     std::uint64_t end_index) const {
  Record record{key, *parse_record_index(key)};
  record.is_decision = key == source_log.format_key(record.index);
  record.copy = copier_.read_intact_record(destination_, key);
  record.original = copier_.read_intact_record(source_, key);
  if (!record.is_decision) return record;
  if (record.copy && record.original) {
    if (record.copy != record.original &&
        normalize_record(key, *record.copy) != normalize_record(key, *record.original))
      refuse_destination(key);
  } else if (record.copy) {
    if (record.index >= end_index) refuse_destination(key);
  } else if (!record.original && record.index < end_index && key.starts_with(kPublicationLogsKey)) {
    const std::string intent_key = source_log.format_key(record.index, kIntentSuffix);
    record.is_rebuilt = !copier_.try_job([&] { record.original = rebuild_commit(source_, intent_key); });
  }
  return record;
}

// The records of a log arrive in the order of their keys, so a commit precedes its intent.
void LogCopy::add_record(const std::string& log_key, const Record& record) {
  const std::optional<Bytes>& bytes = record.original ? record.original : record.copy;
  if (!bytes) return;
  Log& log = logs_[log_key];
  const Range indices{record.index, record.index + 1};
  const bool is_lost = epoch_.logs[log_key].lost_indices.contains_range(indices);
  if (record.key.ends_with(kIntentSuffix) && !log.intact_indices.contains_range(indices)) {
    for (const Proposal& proposal : decode_record<IntentRecord>(record.key, *bytes).proposals)
      add_decision(contents_, log_key, proposal.decision, /*is_committed=*/false);
    // An intent without a commit names staged objects, which only the source has.
    if (!is_lost) return;
  }
  log.read_keys.insert(record.key);
  if (!record.copy) log.unwritten_records[record.key] = record.is_rebuilt ? record.original : std::nullopt;
  if (record.key.ends_with(kSnapshotSuffix)) log.snapshot_index = std::max(log.snapshot_index, record.index);
  if (!record.is_decision) return;
  log.intact_indices.add_range(indices);
  if (log_key == kDeletionLogKey && record.original && !is_lost)
    contents_.deletions[record.index] = decode_record<DeletionRecord>(record.key, *bytes);
  if (!log_key.starts_with(kPublicationLogsKey)) return;
  for (const Decision& decision : decode_record<CommitRecord>(record.key, *bytes).decisions)
    add_decision(contents_, log_key, decision, /*is_committed=*/!is_lost);
}

// Deletions follow the commits of the files that supersede the deleted ones.
void LogCopy::write_records(std::uint64_t end_deletion_index) {
  KeyList log_keys;
  std::ranges::remove_copy(std::views::keys(logs_), std::back_inserter(log_keys),
                           std::string(kDeletionLogKey));
  visit_in_parallel(log_keys, kRecordThreadCount,
                    [&](const std::string& log_key) { write_log(logs_.at(log_key), UINT64_MAX); });
  write_log(logs_.at(kDeletionLogKey), end_deletion_index);
  for (const std::string& key : epoch_keys_) copier_.copy_record(key);
}

void LogCopy::write_log(const Log& log, std::uint64_t end_index) {
  for (const auto& [key, rebuilt_record] : log.unwritten_records) {
    if (parse_record_index(key) >= end_index) return;
    const std::optional<Bytes> record =
        rebuilt_record ? rebuilt_record : copier_.read_intact_record(source_, key);
    if (!record)
      throw Error(ErrorCode::kNotFound, "record {} was lost during the copy", source_.format_location(key));
    copier_.write_record(key, *record);
  }
}

void LogCopy::refuse_destination(const std::string& key) const {
  throw Error(
      ErrorCode::kAlreadyExists,
      "{} is not from the source, so the destination is newer or another archive: copy to an empty store",
      destination_.format_location(key));
}

}  // namespace obt
