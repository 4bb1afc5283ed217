// Repeats the source's publications in the destination, by the same steps: stage, intent, expose, commit.
// Functions block and throw Error.
#pragma once

#include "archive/backup/store_copier.h"

namespace obt {

// The records of one log that the destination lacks, by key. One without bytes is read from the source.
using UnwrittenRecords = std::map<std::string, std::optional<Bytes>>;
using UnwrittenLogs = std::map<std::string, UnwrittenRecords>;  // By the key of the log.

// They are called concurrently, and throw only if a whole store has failed.
struct FileCopySteps {
  std::function<std::optional<StagedCopy>(const std::string& key)> stage_file;
  std::function<void(const StagedCopy&)> expose_file;
  // Replaces expose_file if another gateway has already written the file's commit to a mirror.
  std::function<void(const StagedCopy&)> discard_file;
};

// Stages and exposes each of file_keys, with the batch that publishes it if `logs` has that. It writes and
// erases the records of each log up to the last batch for which it has staged a file, so the newest file in
// the destination's log is one that it has. A log whose write fails keeps its remaining records.
void follow_logs(const StoreCopier& copier, UnwrittenLogs& logs, std::set<std::string> file_keys,
                 const FileCopySteps& steps);
// Writes the records before end_key in order, so an interruption leaves no gap.
void write_log_records(const StoreCopier& copier, const UnwrittenRecords& records,
                       const std::optional<std::string>& end_key = std::nullopt);
bool are_records_equal(const std::string& key, const Bytes& first, const Bytes& second);  // Of a log.
Error make_divergence_error(const ObjectStore& destination, const std::string& key);
// The source's intent names the source's staging. This one names `objects`, and leads to the same commit.
Bytes create_intent(const std::string& commit_key, ByteView commit, std::span<const StagedCopy> objects = {});

}  // namespace obt
