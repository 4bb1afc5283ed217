// One orbital node's streams and its publication log. It runs one log operation at a time.
#pragma once

#include <deque>

#include "publication/chain_publisher.h"
#include "publication/log_gap.h"
#include "publication/stream_publisher.h"

namespace obt {

// Methods with the names of Publisher's do what those do.
class NodePublisher {
 public:
  NodePublisher(PublisherContext& context, const NodeConfig& orbital_node,
                const SnapshotRecord& stored_state);

  void add_manifest(const Manifest& manifest);
  void abandon_predecessors(const Manifest& manifest);
  void refresh_outcomes(std::function<void()> callback);
  void restate_outcomes(const std::vector<PublicationOutcome>& outcomes, std::function<void()> callback);
  void restart_log();
  void resume_log();
  void set_disk_history(const ClosedChains& closed, const Lineage& lineage) {
    chain_publisher_.set_disk_history(closed, lineage);
  }
  std::optional<ChainSummary> exchange_lineage(const Lineage& lineage);
  // Replaces everything that was derived from the log, and reads on from there. Pending transfers stay.
  // No log operation may be running.
  void replace_state(const SnapshotRecord& snapshot);
  const ChainOrder& get_chains() const { return node_.chains; }
  const std::optional<std::string>& get_log_error() const { return log_error_; }

 private:
  using CandidatesByStream = std::map<std::string, std::vector<Candidate>>;

  struct BatchResult {
    std::optional<LogSegment> segment;  // Absent if the store has lost the last batch that was read.
    std::optional<LogGap> gap;          // After the segment.
  };

  StreamPublisher& get_stream(const std::string& name);  // Creates it if necessary.
  void add_lineage(const Lineage& lineage, LineageSource source);
  void add_manifest_lineage(const Manifest& manifest);
  void restore_state(const SnapshotRecord& snapshot);
  void request_update() { update_timer_.arm_after(0s); }
  void enqueue_stream(const std::string& name);
  void update_node();
  CandidatesByStream advance_streams();
  void advance_stream(const std::string& name, CandidatesByStream& candidates);
  std::size_t compute_batch_depth(
      const CandidatesByStream& candidates) const;  // In proposals for each stream.
  IntentRecord create_intent(const CandidatesByStream& candidates, std::optional<ChainUpdate> update) const;
  void start_batch_job(IntentRecord intent);
  void handle_batch_result(const BatchResult& result, std::size_t callback_count);
  void skip_gap(const LogGap& gap);
  void handle_segment(const LogSegment& segment);
  void apply_chain_update(const ChainUpdate& update);
  void apply_decision(const Decision& decision);
  void write_snapshot();
  void start_snapshot_search();
  void wait_for_open_batch();
  // Calls `on_success` unless `work` throws, in which case the log stays busy for a retry delay.
  void submit_log_job(std::function<void()> work, std::function<void()> on_success);
  void suspend_log(Duration duration);
  void schedule_poll();
  void poll_log();
  void schedule_last_batch_check();
  void trim_inbox_log();

  PublisherContext& context_;
  NodeLogState node_;
  PublicationLog log_;
  PublicationLogPosition position_;
  std::uint64_t trimmed_index_ = 0;
  std::map<std::string, StreamCursor> cursors_;
  ChainPublisher chain_publisher_;
  std::map<std::string, StreamPublisher> streams_;  // Those with pending transfers.
  // A bounded number of streams are active: they stage complete files, or have decisions to log. Other
  // streams that have changed wait in the queue.
  std::set<std::string> active_streams_;
  std::set<std::string> changed_active_streams_;
  std::set<std::string> proposing_streams_;  // Active ones that are advanced again when the log is idle.
  std::deque<std::string> stream_queue_;
  std::set<std::string> queued_streams_;
  std::set<std::string> blocked_streams_;  // By a missing manifest.
  std::map<TransferId, Decision> restatements_;
  std::vector<std::function<void()>> restatement_callbacks_;
  std::vector<std::function<void()>> refresh_callbacks_;
  bool is_caught_up_ = false;           // The last log operation reached the end of the log.
  bool has_searched_snapshot_ = false;  // Since it was last caught up.
  bool has_searched_gap_ = false;
  bool should_restart_ = false;
  bool is_recovering_ = false;  // From restart_log() to resume_log().
  bool is_log_busy_ = false;
  std::optional<std::string> log_error_;
  std::optional<MonotonicTime> takeover_time_;  // Set while the next batch is open on another gateway.
  RetryDelay retry_delay_;
  Timer update_timer_;
  Timer poll_timer_;
  Timer last_batch_timer_{context_.environment.loop, [this] { refresh_outcomes([] {}); }};
};

}  // namespace obt
