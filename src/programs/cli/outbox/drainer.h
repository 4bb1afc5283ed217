// Pushes the entries of an outbox to a node in order, and reports what prevents that.
#pragma once

#include <atomic>

#include "programs/cli/outbox/outbox.h"
#include "programs/cli/submission_options.h"

namespace obt {

class Drainer {
 public:
  // Throws UsageError if the outbox belongs to another stream.
  Drainer(ClientSession& session, const SubmissionOptions& options, CheckpointOutbox& outbox);

  void drain_until(const std::function<bool()>& should_stop);  // Retries every failure.
  // Waits for running commits, and retries a failure other than a damaged entry for `timeout`. Returns
  // kSuccess only if the outbox is empty.
  ExitStatus finish_draining(Duration timeout);
  void set_keep_latest(std::uint32_t entry_count) { keep_latest_ = entry_count; }  // From any thread.

 private:
  struct Failure {
    ExitStatus status;
    std::string message;
    std::uint64_t index;
    bool is_node_unavailable;
    bool is_content_lost = false;
    Duration retry_delay;
    MonotonicTime retry_time;
  };

  std::optional<CheckpointOutbox::DrainResult> drain_entry();  // nullopt after a failure, which it reports.
  void push_entry(const OutboxEntry& entry, const Upload* upload);
  void record_failure(const std::runtime_error& error, MonotonicTime start_time);
  bool quarantine_failed_entry();
  bool is_retry_due() const;

  ClientSession& session_;
  const SubmissionOptions& options_;
  CheckpointOutbox& outbox_;
  std::atomic<std::uint32_t> keep_latest_ = options_.keep_latest;
  std::optional<Failure> failure_;
  bool has_quarantined_entry_ = false;
};

// `obt watch --outbox`. Creates the outbox if it is missing.
ExitStatus drain_outbox(ClientSession& session, const SubmissionOptions& options, const Path& directory,
                        const std::function<bool()>& should_finish, Duration timeout);

std::string describe_entry(const OutboxEntry& entry);  // "entry 7 (checkpoint-70)"
std::string explain_entry_state(const OutboxEntry& entry);
// Like print_result(), but a failed write is no error, because the job that reads it may have been killed.
void print_progress(bool use_json, const Json& document, std::string_view text);
bool is_standard_input_closed();  // Discards the input that is available, without blocking.

}  // namespace obt
