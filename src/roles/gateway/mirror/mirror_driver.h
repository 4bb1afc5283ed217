// Copies the logs of this gateway's orbital nodes to the mirror, and holds back releases and replies until
// the mirror has what they confirm. See journal/mirror.md.
#pragma once

#include <deque>

#include "archive/status/summary_table.h"
#include "roles/gateway/mirror/mirror_lag.h"
#include "roles/gateway/mirror/mirror_supervisor.h"

namespace obt {

// From a gateway to the others, every second while its copy of a publication log fails.
struct MirrorFailureNotice {
  static constexpr MessageType kType = MessageType::kMirrorFailureNotice;
  std::uint64_t attachment_id = 0;

  OBT_FIELDS(attachment_id)
};

class MirrorDriver {
 public:
  using PullLogLookup = std::function<std::string(NodeId orbital_node)>;
  // is_confirmed is false if the state of the push in the primary must be read again.
  using PushCallback = std::function<void(bool is_confirmed)>;

  MirrorDriver(const RoleServices& services, std::shared_ptr<GuardedStore> primary,
               const SummaryTable& summaries, PullLogLookup get_pull_log_key);

  // Whether confirmations wait for a mirror. Ask only after the primary has what is to be confirmed.
  bool is_required() const {
    return supervisor_.requires_mirror() || supervisor_.get_primary_state().role == MirrorRole::kSuperseded;
  }
  // Null unless is_required(). Throws kUnavailable with the cause while that mirror is known to be down.
  std::shared_ptr<StoreMirror> get_required_mirror() const;

  // `state` allows the release of its push. Calls back, never from within this call, once the mirror has that
  // state too or is detached. It retries without limit.
  void confirm_push(const StoredFileState& state, PushCallback callback);
  // Completes once the mirror has the log as far as this process has read it, or with the first error. It
  // completes at once unless is_required().
  void confirm_log(const std::string& log_key, EventLoop::Completion completion);
  // Returns a callback that calls confirm_log() before `callback`. It calls get_log_key() at that time.
  StatusCallback confirm_before_reply(std::function<std::string()> get_log_key, StatusCallback callback,
                                      ErrorCallback error_callback);

  void cancel_copies() { supervisor_.cancel_copies(); }

 private:
  struct Request {
    std::uint64_t end_index = 0;
    MonotonicTime time;
    std::optional<StoredFileState> file;
    PushCallback push_callback;  // Exactly one of these two is set.
    EventLoop::Completion completion;
  };
  struct Log {
    NodeId orbital_node = kNoNode;  // Its owner copies a publication log.
    std::uint64_t target_index = 0;
    std::uint64_t awaited_index = 0;  // A command on this gateway waits for the records before it.
    std::optional<std::uint64_t> mirrored_index;  // nullopt until a job has found it.
    std::map<std::uint64_t, Request> requests;    // By a number that ascends with their arrival.
    bool is_queued = false;
    bool is_running = false;
    MonotonicTime last_attempt_time;
    MonotonicTime retry_time;
    Duration retry_delay{};
    std::optional<Error> error;
    MonotonicTime error_time;  // Of the first failure in a row.

    bool has_work() const { return !requests.empty() || !mirrored_index || *mirrored_index < target_index; }
  };
  struct Job;

  void handle_tick();
  MirrorRepairScope get_repair_scope() const;
  void announce_failure();
  void handle_failure_notice(const MessageOrigin& origin, const MirrorFailureNotice& notice);
  bool should_copy_log(NodeId orbital_node, bool is_awaited) const;
  void follow_receipts();
  void verify_next_log();
  void reset_outdated_indices();
  void raise_target(const std::string& log_key, std::uint64_t end_index, NodeId orbital_node);
  void add_request(const std::string& log_key, NodeId orbital_node, Request request);
  void enqueue_log(const std::string& log_key);
  void start_jobs();
  void start_job(const std::string& log_key);
  static void run_job(Job& job);  // On a worker thread.
  void finish_job(const Job& job, const std::optional<Error>& error);
  void follow_awaited_logs(Log& waiting_log, const std::map<std::string, std::uint64_t>& awaited_ends);
  void fail_commands(Log& log, const std::string& cause, MonotonicTime latest_request_time);
  void end_all_requests();
  void update_lag_problems();

  const NodeContext& context_;
  const PeerTable& peers_;
  MessageRouter& router_;
  const ArchiveMonitor& monitor_;
  const PullLogLookup get_pull_log_key_;
  MirrorSupervisor supervisor_;
  MirrorLagReporter lag_reporter_;
  std::shared_ptr<StoreMirror> mirror_;  // The indices of logs_ are for this mirror and epoch_.
  std::uint64_t epoch_ = 0;
  std::map<std::string, Log> logs_;
  std::map<NodeId, MonotonicTime> failure_expiry_times_;  // Of the other gateways' notices.
  std::uint64_t request_count_ = 0;
  std::deque<std::string> publication_queue_;
  std::deque<std::string> record_queue_;  // These logs have no large files to wait for.
  std::size_t publication_job_count_ = 0;
  std::size_t record_job_count_ = 0;
  std::optional<MonotonicTime> last_success_time_;
  std::string last_verified_log_;
  MonotonicTime next_verification_time_;
  Timer tick_timer_{context_.loop, [this] { handle_tick(); }};
  Timer start_timer_{context_.loop, [this] { start_jobs(); }};
};

}  // namespace obt
