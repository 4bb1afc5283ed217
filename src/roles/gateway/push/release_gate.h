// Gives the fleet's nodes permission to drop a copy of a decided push, or to publish it again. Each
// permission rests on PublishedFiles::read_file_states(), or on this process's own commit. With a mirror, a
// release also waits until the mirror has the same state.
#pragma once

#include "archive/files/published_files.h"
#include "archive/recovery/archive_monitor.h"
#include "archive/status/status_publisher.h"
#include "base/core/retried_job.h"

namespace obt {

class MirrorDriver;

class ReleaseGate {
 public:
  using StateHandler = std::function<void(const StoredFileState&)>;

  // handle_state gets the result of each read, for this gateway's own copy.
  ReleaseGate(const NodeContext& context, Ledger& ledger, Catalog& catalog, StatusPublisher& statuses,
              const ArchiveMonitor& monitor, MirrorDriver& mirror, std::shared_ptr<ObjectStore> store,
              StateHandler handle_state);

  // False from a rollback until the catalog says which files the store has lost.
  bool has_valid_outcomes() const;
  // Returns false if the commit does not allow a release yet. Then call request_read().
  bool record_own_commit(const TransferId& id);
  // The push has a final status. The read is repeated until it succeeds, and then while the push is watched.
  void request_read(const TransferId& id);
  // Whether the last read has forbidden the release of a copy.
  bool is_watched(const TransferId& id) const { return watched_pushes_.contains(id); }

  // Reads the decided pushes that another node asks about. Calls back after that, or after a short timeout.
  void prepare_reply(const std::vector<TransferId>& ids, std::function<void()> callback);
  // What to tell `holder` about a transfer for which the ledger has no entry.
  Holding describe_holding(NodeId holder, const TransferId& id);

 private:
  struct PendingReply {
    std::vector<TransferId> ids;
    std::function<void()> callback;
  };

  struct MirrorWait {
    StoredFileState state;
    std::uint64_t epoch = 0;
    bool is_confirmed = false;
  };

  bool is_awaiting_mirror(const TransferId& id) const;
  bool take_mirror_confirmation(const StoredFileState& state);
  void await_mirror(const StoredFileState& state);
  std::optional<TransferStatus> find_decided_push(const TransferId& id) const;
  bool can_read_store() const { return has_valid_outcomes() && monitor_.has_current_store(); }
  JobAttempt prepare_read();
  JobAttempt prepare_hashing();
  void apply_state(const StoredFileState& state);
  void update_watch(const StoredFileState& state);
  void record_condition(const TransferId& id, FileCondition condition);
  void send_replies(bool includes_unread);
  void reread_watched_pushes();

  const NodeContext& context_;
  Ledger& ledger_;
  Catalog& catalog_;
  StatusPublisher& statuses_;
  const ArchiveMonitor& monitor_;
  MirrorDriver& mirror_;
  const PublishedFiles files_;
  const StateHandler handle_state_;
  std::set<TransferId> requested_ids_;
  std::map<std::uint64_t, PendingReply> pending_replies_;
  std::uint64_t reply_count_ = 0;
  // Only for the signals that are being composed, so each has an expiry time.
  std::map<TransferId, std::pair<FileCondition, MonotonicTime>> recent_conditions_;
  MonotonicTime next_cleanup_time_;
  std::map<TransferId, std::set<NodeId>> waiting_holders_;  // They get a final notice once a read allows it.
  std::set<TransferId> watched_pushes_;
  TransferId last_reread_id_;
  std::map<TransferId, TransferStatus> unverified_pushes_;
  std::map<TransferId, MirrorWait> mirror_waits_;
  RetriedJob read_job_;
  RetriedJob hash_job_;  // A changed object must not delay the release of the others.
  Timer watch_timer_{context_.loop, [this] { reread_watched_pushes(); }};
};

}  // namespace obt
