// One stream's pending transfers: stages them in order, proposes decisions, and applies logged ones.
#pragma once

#include "archive/publication/log_state.h"
#include "archive/publication/publisher_context.h"
#include "archive/publication/staging_task.h"
#include "custody/order/stream_order.h"

namespace obt {

// What the streams of one orbital node share.
struct NodeLogState {
  NodeId id = kNoNode;
  std::string name;
  LogStateWriter writer;
  ChainOrder chains;
};

// A decision that can be logged now.
struct Candidate : OrderedTransfer {
  DecisionKind kind = DecisionKind::kPublish;
  std::optional<ChainEnd> recovered_push;  // See Decision.
};

struct StreamProgress {
  std::vector<Candidate> candidates;      // At most one batch.
  bool is_staging_complete_file = false;  // So it will request an update without further input.
  bool lacks_manifest = false;
};

// Methods with the names of Publisher's do what those do. Each `id` is of a pending transfer.
class StreamPublisher {
 public:
  // request_update asks the owner to call advance_stream() from a later callback.
  StreamPublisher(PublisherContext& context, NodeLogState& node, StreamCursor& cursor,
                  std::function<void()> request_update);

  void restore_abandonment(const Manifest& manifest);
  // Forgets what the log said of each pending transfer, because the cursor was replaced, and visits it.
  void reopen_transfers(const std::function<void(const Manifest&)>& visitor);
  std::vector<Manifest> list_abandonments() const;  // Those without a sequence number.
  // The last pending push of each chain that precedes the head once `update` is logged.
  std::vector<ChainEnd> list_chain_ends(const ChainUpdate& update) const;

  void add_manifest(const Manifest& manifest);
  void remove_manifest(const TransferId& id);
  void notify_progress(const TransferId& id);
  void request_abandonment(const TransferId& id);
  void abandon_predecessors(const TransferId& id);
  void set_source(const TransferId& id, StagingSource source);
  Obstacle find_obstacle(const TransferId& id) const;
  std::optional<TransferId> find_head(const TransferId& id) const;
  std::optional<MissingPush> find_missing_push() const;
  const Manifest& get_manifest(const TransferId& id) const { return transfers_.at(id).manifest; }
  const std::optional<std::string>& get_staging_error(const TransferId& id) const {
    return transfers_.at(id).staging_error;
  }
  NodeId get_node() const { return node_.id; }
  bool has_pending_transfers() const { return !transfers_.empty(); }
  bool has_undecided_transfers() const { return transfers_.size() > logged_abandonments_.size(); }

  StreamProgress advance_stream();  // Starts the staging that can start.
  Proposal make_proposal(const Candidate& candidate) const;
  // Stores the decision's effect. Returns its outcome, unless an earlier decision had it.
  std::optional<PublicationOutcome> apply_decision(const Decision& decision);
  void handle_lost_object(const TransferId& id);

 private:
  struct Transfer {
    Manifest manifest;
    StagingSource source;
    std::optional<Path> fallback_path;  // Where the transfer whose payload is `source` became visible.
    bool may_be_in_log = false;         // Its outcome is being looked up.
    bool is_superseded = false;
    std::uint64_t missing_sequence = 0;  // Of a superseded push that was visible until the store lost it.
    bool is_failed = false;
    std::uint64_t staged_sequence = 0;  // In the key of `task` and `object`; 0 for a recovered file's key.
    std::shared_ptr<StagingTask> task;
    std::optional<StagedObject> object;
    std::optional<std::string> staging_error;
    bool has_wasted_writes = false;  // An attempt has failed after writing parts.
    RetryDelay retry_delay;
    std::optional<MonotonicTime> retry_time;
    std::optional<MonotonicTime> comparison_retry_time;
    std::uint64_t compared_sequence = 0;   // The reserved sequence number whose file it is compared with.
    std::optional<bool> is_reserved_file;  // Unset while the comparison runs.
  };

  // What one pass over the stream has found in progress.
  struct StagingLoad {
    std::size_t task_count = 0;
    std::size_t unbatched_task_count = 0;
    std::uint64_t size_bytes = 0;
    std::uint64_t unreserved_bytes = 0;  // The space that tasks have yet to reserve in the store.
    bool has_complete_file = false;
    bool has_unwritten_file = false;  // A task still needs space in the store.
    bool is_matching_files = false;   // A push that is to be abandoned may turn out to be visible.
  };

  std::uint64_t infer_lost_sequence(const Manifest& manifest) const;
  void supersede_transfers();
  void start_lookup();
  void finish_lookup(const TransferId& id);
  void report_obstacle();
  bool is_to_be_abandoned(const TransferId& id) const;
  bool precedes_released_push(const TransferId& id) const;
  void prepend_unordered_candidates(std::vector<Candidate>& candidates, StagingLoad& load);
  std::vector<Candidate> list_ordered_candidates(StagingLoad& load);
  std::optional<Candidate> skip_recovered_push() const;
  std::optional<Candidate> skip_missing_pushes();
  std::size_t get_batch_size() const;

  // In stream_staging.cpp.
  bool is_source_complete(const Transfer& transfer) const;
  bool can_stage(const Transfer& transfer) const;
  bool advance_staging(Transfer& transfer, std::uint64_t sequence, StagingLoad& load);
  std::optional<bool> compare_with_reserved_file(Transfer& transfer, std::uint64_t sequence);
  void handle_staging_result(TransferId id, const StagingResult& result);
  void discard_successor_staging(const TransferId& id);
  static void reset_staging(Transfer& transfer);
  void block_staging(const TransferId& id);
  void set_staging_error(Transfer& transfer, const std::optional<Error>& error);
  void retry_staging(Transfer& transfer);
  void record_fallback_paths(const PublicationOutcome& outcome);

  PublisherContext& context_;
  NodeLogState& node_;
  StreamCursor& cursor_;
  std::function<void()> request_update_;
  Timer retry_timer_;
  StreamOrder order_;
  std::unordered_map<TransferId, Transfer> transfers_;
  std::set<TransferId> abandonment_requests_;
  std::set<TransferId> logged_abandonments_;  // Those without a sequence number.
  std::set<TransferId> ids_with_errors_;
  std::optional<TransferId> blocking_id_;  // It has failed, or lacks its base.
  std::set<TransferId> released_ids_;      // The arguments of abandon_predecessors().
  std::set<TransferId> recoverable_ids_;   // Superseded, and possibly complete.
  std::vector<TransferId> unchecked_ids_;  // Their lookup has not started.
  std::pair<TransferId, Obstacle> reported_obstacle_;
};

}  // namespace obt
