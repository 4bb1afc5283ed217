// Commits the checkpoints that a job's files prove whole and new, and names all others.
#pragma once

#include "programs/cli/outbox/commit.h"
#include "programs/cli/outbox/drainer.h"
#include "programs/cli/submission_options.h"
#include "programs/cli/watch/checkpoint_scan.h"

namespace obt {

// One line of the state file.
struct WatchRecord {
  std::string name;
  std::uint64_t size_bytes = 0;  // Of the upload.
  std::uint64_t crc64 = 0;       // 0 if an earlier release pushed it.
  // One hash of path, size and mtime for each file. They only spare reading the files again for crc64.
  std::set<std::uint64_t> stamps;
  std::set<std::string> part_names;  // As in Checkpoint.
  std::optional<Step> step = parse_step(name);
};

struct WatcherSettings {
  Path directory;
  Layout layout;
  bool is_recursive = false;
  Path state_path;
  SubmissionOptions submission;
  std::optional<std::uint64_t> limit_bytes;
  Duration unfinished_report_delay{};  // Every save is unfinished for a while.
};

struct ScanOutcome {
  bool has_omitted = false;  // Something may be a finished checkpoint, and is not committed.
  bool has_failed = false;
  bool is_outbox_full = false;
  Duration commit_time{};  // Spent on successful commits.
};

class Watcher {
 public:
  Watcher(const ClientSession& session, const WatcherSettings& settings, CheckpointOutbox& outbox,
          Drainer& drainer)
      : client_(session.cluster, session.node), settings_(settings), outbox_(outbox), drainer_(drainer) {
    drainer_.set_keep_latest(0);  // Until a scan has shown how many files a step has.
  }

  ScanOutcome commit_checkpoints();  // Several processes may share the state file.

 private:
  struct Report {
    std::string text;
    MonotonicTime first_time;
    bool is_printed = false;
  };

  void load_state();
  void convert_legacy_state();
  void save_state() const;
  bool matches_record(const Checkpoint& checkpoint, const WatchRecord& record);
  bool has_content_of(const Checkpoint& checkpoint, const WatchRecord& record);
  bool is_behind_last_commit(const Checkpoint& checkpoint) const;  // Requires a step, as is_overtaken() does.
  std::uint32_t count_kept_files() const;
  Verdict check_name(const Checkpoint& checkpoint);
  Verdict check_content(const Checkpoint& checkpoint) const;
  bool is_overtaken(const Checkpoint& checkpoint) const;
  bool commit_checkpoint(const Checkpoint& checkpoint);  // Returns false if the outbox is full.
  void report_checkpoint(const Checkpoint& checkpoint, const std::string& text, Duration delay = {});

  ApiClient client_;
  const WatcherSettings& settings_;
  CheckpointOutbox& outbox_;
  Drainer& drainer_;
  std::vector<Checkpoint> checkpoints_;
  std::vector<WatchRecord> records_;
  std::map<std::string, Report> reports_;                                               // By name.
  std::map<std::string, std::pair<std::set<std::uint64_t>, std::uint64_t>> checksums_;  // With stamps.
};

}  // namespace obt
