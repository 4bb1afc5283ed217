// Follows the roles of the primary and its mirror, and takes a new mirror to its first complete copy.
//
// That copy ends in three steps, so that it has whatever was confirmed without it: the primary's role becomes
// kMirrored, each gateway acknowledges that, and a last pass copies what precedes those acknowledgments.
#pragma once

#include "archive/mirror/store_mirror.h"
#include "archive/recovery/archive_monitor.h"
#include "roles/gateway/mirror/mirror_repairer.h"
#include "roles/node/node_role.h"

namespace obt {

class MirrorSupervisor {
 public:
  MirrorSupervisor(const RoleServices& services, std::shared_ptr<GuardedStore> primary);

  void handle_tick(const std::function<MirrorRepairScope()>& get_repair_scope);  // Call it every second.
  void cancel_copies();

  // Null unless the cluster file names a mirror.
  const std::shared_ptr<StoreMirror>& get_mirror() const { return mirror_; }
  MirrorState get_primary_state() const { return primary_states_.get_state(); }
  // Whether confirmations wait for the mirror. A primary that was restored to the time of a first copy has
  // the role kFilling beside a complete mirror, so that role counts only once the mirror was polled.
  bool requires_mirror() const;
  // The gateway that copies what belongs to no orbital node.
  bool is_coordinator() const;
  // Why the attached mirror cannot be used, as of the last poll.
  std::optional<std::string> find_outage() const;
  bool has_foreign_record() const { return last_poll_.has_foreign_record; }  // That is then the outage.
  void request_cleanup() { is_cleanup_due_ = true; }  // A failed copy may have left staged objects.

 private:
  struct PollResult {
    std::optional<MirrorState> mirror_state;
    std::optional<std::string> outage;
    bool has_foreign_record = false;
    bool is_complete = false;  // Also if it cannot be used.
    bool lacks_epoch = false;
    bool has_acknowledged = false;
    bool has_cleaned = false;
  };

  void open_mirror();
  bool can_write_mirror() const;
  bool is_poll_due() const;
  void start_poll();
  void poll_mirror(StoreMirror& mirror, bool can_confirm, PollResult& result) const;  // On a worker thread.
  void start_pass();
  void fill_mirror(const MirrorState& primary_state);
  void complete_mirror();
  void submit_pass(std::function<void(StoreMirror&)> work, std::function<void()> handle_success);
  void update_problems();

  const NodeContext& context_;
  const PeerTable& peers_;
  ArchiveMonitor& monitor_;
  MirrorStateLog& primary_states_;
  Catalog& catalog_;
  FileSystem& file_system_;
  const std::shared_ptr<GuardedStore> primary_;
  const bool uses_threads_;
  const std::string name_ = context_.get_name(context_.self);

  MirrorRepairer repairer_{context_, primary_};
  std::shared_ptr<StoreMirror> mirror_;
  std::optional<std::string> opening_error_;
  PollResult last_poll_;
  std::optional<MonotonicTime> poll_start_time_;  // While a poll runs.
  std::optional<MonotonicTime> last_poll_time_;
  MonotonicTime next_history_check_time_;
  bool has_polled_ = false;  // Any mirror, since the start.
  bool is_cleanup_due_ = true;
  bool is_pass_running_ = false;
  MonotonicTime next_pass_time_;
  MonotonicTime next_unlogged_pass_time_;
  MonotonicTime next_forced_pass_time_;
  bool is_filled_ = false;
  std::optional<Duration> last_filling_duration_;
  std::optional<Error> pass_error_;
  std::vector<std::string> awaited_gateways_;
};

}  // namespace obt
