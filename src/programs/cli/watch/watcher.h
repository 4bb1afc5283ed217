// Pushes the whole checkpoints of a directory in order, and accounts for every other one.
#pragma once

#include "programs/cli/submission_options.h"
#include "programs/cli/watch/assessment.h"
#include "programs/cli/watch/commit_inference.h"
#include "programs/cli/watch/idle_report.h"

namespace obt {

struct ScanOutcome {
  std::optional<ErrorCode> error;  // What stopped the pushes. A refusal is kStorageExhausted.
  bool is_settling = false;        // A checkpoint may be ready within kFileSettleTime.
  bool has_left_out = false;       // A checkpoint that may be whole is not pushed.
  Duration scan_time{};
};

class Watcher {
 public:
  Watcher(ClientSession& session, const SubmissionOptions& options, const CheckpointScan& scan,
          WatchState state, Duration report_delay, bool awaits_stale_files)
      : session_(session),
        options_(options),
        scan_(scan),
        state_(std::move(state)),
        idle_report_(scan, report_delay),
        awaits_stale_files_(awaits_stale_files) {}

  ScanOutcome push_ready_checkpoints();  // Throws if the directory or the state file is unusable.
  void print_wait_reasons() { idle_report_.print_new_conditions(result_, wait_messages_); }
  bool has_skipped() const { return has_skipped_; }
  bool has_unmatched_model() const { return result_.has_unmatched_model; }
  bool has_found_other_framework() const { return idle_report_.has_found_other_framework(); }

 private:
  bool scan_checkpoints();  // Returns whether one is ready or has vanished.
  bool has_vanished(const SaveRecord& record) const;
  void update_unpushed();
  const UnreadablePath* find_unreadable_predecessor(const Checkpoint& checkpoint) const;
  std::optional<Path> find_awaited_file(const Checkpoint& checkpoint);
  bool is_overtaken(const Checkpoint& checkpoint) const;
  void report_waiting(const Checkpoint& checkpoint, const Assessment& assessment, ScanOutcome& outcome);
  void report_added_files(const Checkpoint& checkpoint, const SaveRecord& record);
  void report_skip(const SaveRecord& record, std::string_view cause);
  std::optional<ErrorCode> try_push(const Checkpoint& checkpoint, const Assessment& assessment);
  bool push_checkpoint(const Checkpoint& checkpoint, const Assessment& assessment);
  const SaveRecord* find_original(const Checkpoint& checkpoint);  // Valid until the state changes.
  bool may_be_copy(const Checkpoint& checkpoint, const Assessment& assessment) const;
  bool try_record_copy(const Checkpoint& checkpoint, const SaveRecord& original);
  const std::string& get_content_digest(const Checkpoint& checkpoint);
  std::optional<std::string> find_newer_push(const Checkpoint& checkpoint, const Json& last_push) const;
  std::string compute_idempotency_key(const Checkpoint& checkpoint, const SaveRecord& record) const;
  Assessor get_assessor() const { return {state_, result_.checkpoints}; }

  ClientSession& session_;
  const SubmissionOptions& options_;
  const CheckpointScan& scan_;
  WatchState state_;
  IdleReport idle_report_;
  const bool awaits_stale_files_;
  std::map<std::string, FileTime> delayed_save_times_;  // The first since the last push, by identity.
  RenameTracker rename_tracker_;
  ScanResult result_;                    // Of the last scan.
  std::vector<Assessment> assessments_;  // Of its checkpoints, before any of them was pushed.
  std::vector<std::string> wait_messages_;
  struct ContentDigest {
    std::string version;
    std::string digest;
  };
  std::map<std::string, ContentDigest> content_digests_;  // Of unpushed checkpoints, by identity.
  bool has_skipped_ = false;
};

}  // namespace obt
