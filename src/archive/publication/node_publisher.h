// One orbital node's streams and its publication log. It runs one log operation at a time.
#pragma once

#include <deque>

#include "archive/publication/chain_publisher.h"
#include "archive/publication/stream_publisher.h"

namespace obt {

// Methods with the names of Publisher's do what those do.
class NodePublisher {
 public:
  NodePublisher(PublisherContext& context, const NodeConfig& orbital_node,
                const SnapshotRecord& stored_state);

  void add_manifest(const Manifest& manifest);
  void abandon_predecessors(const Manifest& manifest);
  // Reads what other gateways have logged. It finishes an interrupted publication soon afterwards.
  void refresh_outcomes(std::function<void()> callback = [] {});
  // Takes a batch from the gateway that has appended it. Unless it is the next one, the log is read instead.
  void apply_batch(const LogPosition& start, const LogPosition& end, const CommitRecord& commit);
  // Logs outcomes whose records the store has lost, before any other decision and without a guard.
  void restate_outcomes(const std::vector<PublicationOutcome>& outcomes, std::function<void()> callback);
  void reopen_log(std::uint64_t epoch);  // The node has reported all of its outcomes in that epoch.
  // Takes the chains of the node's disk, which restore their order if the log has lost it.
  void set_disk_history(const ClosedChains& closed, const Lineage& lineage);
  // Takes the lineage of the node's running process. Returns nullopt while the log is being read.
  std::optional<ChainSummary> exchange_lineage(const Lineage& lineage);

  // An epoch closes the log: it may lack outcomes, so it decides no push until its node has reported them.
  bool is_closed() const;
  std::vector<NodeId> list_awaited_gateways() const;   // A closed log also waits for their outcomes.
  bool has_read_log() const { return has_read_log_; }  // Until then, is_closed() may be a false positive.
  bool has_former_name() const { return assignment_.generation > 1; }
  const std::string& get_log_key() const { return log_.get_key(); }
  std::uint64_t get_log_end() const { return position_.next_index; }
  const ChainOrder& get_chains() const { return node_.chains; }
  const std::optional<std::string>& get_log_error() const { return log_error_; }

 private:
  using CandidatesByStream = std::map<std::string, std::vector<Candidate>>;

  StreamPublisher& get_stream(const std::string& name);  // Creates it if necessary.
  void add_lineage(const Lineage& lineage, LineageSource source);
  void add_manifest_lineage(const Manifest& manifest);
  void restore_state(const SnapshotRecord& snapshot);
  // Replaces everything that was derived from the log, and reads on from there. Pending transfers stay.
  void replace_state(const SnapshotRecord& snapshot);
  void request_update() { update_timer_.arm_after(0s); }
  void enqueue_stream(const std::string& name);
  void update_node();
  bool has_outdated_name() const;
  bool is_assigned() const;  // Whether this log may decide for the node.
  bool needs_assignment() const;
  void start_assignment();
  void apply_assignment(const CommitRecord& commit);
  void set_assignment(const LogAssignment& assignment);
  std::optional<ChainUpdate> propose_chain_update();
  CandidatesByStream advance_streams();
  void advance_stream(const std::string& name, CandidatesByStream& candidates);
  std::size_t compute_batch_depth(
      const CandidatesByStream& candidates) const;  // In proposals for each stream.
  IntentRecord create_intent(const CandidatesByStream& candidates, std::optional<ChainUpdate> update) const;
  void start_batch_job(IntentRecord intent);
  void handle_batch_result(const BatchSegment& segment, std::size_t callback_count);
  void handle_segment(const BatchSegment& segment);
  void apply_chain_update(const ChainUpdate& update);
  void apply_decision(const Decision& decision, bool is_appended = false);
  SnapshotRecord create_snapshot() const;
  void write_snapshot();
  void write_packs();
  void start_snapshot_search();
  void wait_for_open_batch();
  // Calls `on_success` unless `work` throws, in which case the log stays busy for a retry delay.
  void submit_log_job(std::function<void()> work, std::function<void()> on_success);
  void handle_log_error(const Error& error);
  void suspend_log(Duration duration);
  void schedule_poll();
  void poll_log();
  void trim_inbox_log();

  PublisherContext& context_;
  NodeLogState node_;
  PublicationLog log_;
  LogPosition position_;
  LogAssignment assignment_;
  std::optional<LogAssignmentChange> pending_assignment_;  // For the next batch.
  const bool is_assignable_;             // An inbox has one log, and a removed node's log orders nothing.
  bool has_new_lineage_ = false;         // Since the log was last assigned.
  bool is_assignment_deferred_ = false;  // Until the next poll.
  std::uint64_t reopened_epoch_ = 0;
  std::uint64_t reported_epoch_ = 0;  // The argument of reopen_log().
  std::uint64_t trimmed_index_ = 0;
  LogPosition packed_end_;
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
  std::set<std::string> blocked_streams_;      // By a missing manifest.
  std::optional<ChainOrder> previous_chains_;  // From before this epoch, until the log has them again.
  std::map<TransferId, Decision> restatements_;
  std::vector<std::function<void()>> restatement_callbacks_;
  std::vector<std::function<void()>> refresh_callbacks_;
  bool is_caught_up_ = false;           // The last log operation reached the end of the log.
  bool has_searched_snapshot_ = false;  // Since it was last caught up.
  bool has_read_log_ = false;
  bool has_disk_history_ = false;
  bool is_log_busy_ = false;
  std::optional<std::string> log_error_;
  std::optional<MonotonicTime> takeover_time_;  // Set while the next batch is open on another gateway.
  RetryDelay retry_delay_;
  Timer update_timer_;
  Timer poll_timer_;
};

}  // namespace obt
