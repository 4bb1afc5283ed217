// One stream's pending transfers: stages them in order, proposes decisions, and applies logged ones.
#pragma once

#include "order/stream_order.h"
#include "publication/publication_log.h"
#include "publication/publisher_context.h"
#include "publication/staging_task.h"

namespace obt {

// Methods with the names of Publisher's do what those do. Each `id` is of a pending transfer.
class StreamPublisher {
 public:
  // request_update asks the owner to call advance_stream() from a later callback.
  StreamPublisher(PublisherContext& context, std::string key_prefix, std::function<void()> request_update);

  // Neither calls the client. Pending transfers may have been decided before the restored position.
  void restore_position(const StreamPosition& position);
  void restore_abandonment(const Manifest& manifest);
  StreamSnapshot create_snapshot() const;

  void add_manifest(const Manifest& manifest);
  void remove_manifest(const TransferId& id);
  void notify_progress(const TransferId& id);
  void mark_orphaned(const TransferId& id);
  void request_abandonment(const TransferId& id);
  void set_source(const TransferId& id, StagingSource source);
  std::optional<TransferId> find_blocker(const TransferId& id) const;
  bool has_blocked_root() const { return order_.has_blocked_root(); }
  bool has_pending_transfers() const { return !transfers_.empty(); }
  bool has_staging_jobs() const;

  // Starts the staging and collection that can start. Returns at most one batch of the decisions that can be
  // logged now.
  std::vector<OrderedTransfer> advance_stream();
  Proposal make_proposal(const OrderedTransfer& candidate) const;
  // Stores the decision's effect. Returns its outcome, unless an earlier decision had it.
  std::optional<PublicationOutcome> apply_decision(const Decision& decision);
  void handle_lost_object(const TransferId& id);

  // The client's history of outcomes is bounded, so an old manifest that arrives again, or an old
  // predecessor, looks undecided. These ids must be searched for in the log.
  bool needs_lookup() const { return is_waiting_for_lookup_ || !unknown_predecessors_.empty(); }
  std::set<TransferId> list_lookup_ids() const;
  void finish_lookup(const std::set<TransferId>& ids);

 private:
  enum class Collection { kNotStarted, kRunning, kDone, kDoneForFork };

  struct Transfer {
    Manifest manifest;
    StagingSource source;
    std::optional<Path> fallback_path;  // Where the transfer whose payload is `source` became visible.
    bool may_be_in_log = false;
    bool is_abandoned = false;  // Logged, without a sequence number.
    bool is_failed = false;
    Collection collection = Collection::kNotStarted;
    std::uint64_t staged_sequence = 0;  // In the key of `task` and `object`.
    std::shared_ptr<StagingTask> task;
    std::optional<StagedObject> object;
    RetryDelay retry_delay;
    std::optional<MonotonicTime> retry_time;
  };

  // What one pass over the stream has found in progress.
  struct StagingLoad {
    std::size_t task_count = 0;
    std::uint64_t size_bytes = 0;
  };

  void update_transfer(const Manifest& manifest, bool is_predecessor_decided);
  void record_unknown_predecessor(const Manifest& manifest);
  void erase_transfer(const TransferId& id);
  void record_fallback_paths(const PublicationOutcome& outcome);
  void store_abandonment(const Manifest& manifest);
  std::string format_key(const Manifest& manifest, std::uint64_t sequence) const;
  bool confirm_position(Transfer& transfer, const OrderedTransfer& position);
  bool verify_order(const Transfer& transfer, const OrderedTransfer& position);
  void start_collection(Transfer& transfer, bool is_fork_evident);
  bool is_source_complete(const Transfer& transfer) const;
  bool can_stage(const Transfer& transfer) const;
  bool advance_staging(Transfer& transfer, std::uint64_t sequence, StagingLoad& load);
  void handle_staging_result(TransferId id, const StagingResult& result);
  static void reset_staging(Transfer& transfer);
  void retry_staging(Transfer& transfer);

  PublisherContext& context_;
  std::string key_prefix_;
  std::function<void()> request_update_;
  Timer retry_timer_;
  StreamOrder order_;
  std::weak_ptr<StagingTask> first_unfinished_task_;  // As of the last advance_stream().
  std::unordered_map<TransferId, Transfer> transfers_;
  std::set<TransferId> abandonment_requests_;
  std::set<TransferId> unknown_predecessors_;  // Those that may be in the log.
  bool is_waiting_for_lookup_ = false;
};

}  // namespace obt
