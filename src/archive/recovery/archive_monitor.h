// Decides whether a gateway may use its store: it must have the fleet's identity and the role of a primary,
// and match every receipt. See journal/archive-epochs.md.
#pragma once

#include "archive/mirror/mirror_state.h"
#include "archive/object_store/guarded_store.h"
#include "archive/recovery/archive_identity.h"
#include "custody/messaging/node_context.h"

namespace obt {

// Why a gateway cannot publish.
struct ArchiveObstacle {
  ProblemKind kind;
  std::string message;
  std::string remedy;
  bool is_store_full = false;  // The store is otherwise usable.
};

class ArchiveListener {
 public:
  virtual ~ArchiveListener() = default;
  virtual void handle_store_obstacle() {}  // ArchiveMonitor::get_obstacle() has changed.
  virtual void handle_new_epoch() {}       // Before the gateway writes in it.
  virtual void handle_probe_end() {}
};

class ArchiveMonitor {
 public:
  // Blocks for a first probe, which includes the migration.
  ArchiveMonitor(NodeContext& context, GuardedStore& store, StoreMigration migrate_store);
  void set_listener(ArchiveListener& listener) { listener_ = &listener; }  // For the later probes.

  const std::optional<ArchiveObstacle>& get_obstacle() const { return obstacle_; }
  bool is_store_identified() const { return is_store_identified_; }
  // Also false while the last probe could not read the store, which may have been restored meanwhile.
  bool has_current_store() const { return is_store_identified_ && is_store_readable_; }
  // Not empty while the store is rolled back. The gateway then neither writes nor releases.
  const std::vector<Receipt>& get_failed_receipts() const { return memory_.failed_receipts; }
  std::uint64_t get_epoch() const { return registry_.get_epoch()->number; }
  bool is_promotion_epoch() const { return registry_.get_epoch()->is_promotion; }
  Receipt get_receipt(const std::string& log_key) const;  // In this epoch.
  LogRegistry& get_registry() const { return registry_; }
  // Whether the logs of this epoch have the outcomes that only that gateway had.
  bool has_recovered(NodeId gateway) const { return get_recovered_epoch(gateway) >= get_epoch(); }
  // The same for this gateway and the newest epoch on its disk. After a restart, get_epoch() is 0 until a
  // probe succeeds.
  bool has_recovered_stored_epoch() const { return get_recovered_epoch(context_.self) >= memory_.epoch; }
  void record_recovery(NodeId gateway, std::uint64_t epoch);
  // Begins an epoch: the operator declares that the store is the archive, whatever it lacks.
  void accept_store(EventLoop::Completion completion);
  // The store's role. Each probe reads it, and so does each confirmation that waits for no mirror.
  MirrorStateLog& get_mirror_states() { return mirror_states_; }
  // Of the store's mirror, or 0 without one. nullopt unless the store is known to be the fleet's primary.
  std::optional<std::uint64_t> find_attachment_id() const;

 private:
  struct Memory {
    ArchiveIds ids;  // They identify the store while the cluster file has no id.
    std::uint64_t epoch = 0;
    std::vector<Receipt> failed_receipts;
    std::string store;  // Its location, once the fleet's move to it is logged.

    bool operator==(const Memory&) const = default;
    OBT_FIELDS(ids, kRetiredField<std::vector<Bytes>>, epoch, failed_receipts, store)
  };
  struct Probe {
    ArchiveIds expected_ids;
    std::optional<std::set<std::string>> closed_logs;  // Set if the probe is to begin an epoch.
    bool has_unlogged_move = false;  // This gateway has used the archive at another location.
    bool is_store_accessible = false;
    // The results.
    ArchiveIds store_ids;
    std::uint64_t store_format = kStoreFormat;
    std::shared_ptr<const Epoch> epoch;
    std::vector<Receipt> failed_receipts;
    bool has_compared_receipts = false;
    bool has_begun_epoch = false;

    bool has_expected_id() const {
      return std::ranges::find_first_of(store_ids, expected_ids) != store_ids.end();
    }
  };

  std::uint64_t get_recovered_epoch(NodeId gateway) const {
    return recovered_epochs_.contains(gateway) ? recovered_epochs_.at(gateway) : 0;
  }
  Probe create_probe();
  void start_probe();
  // These three run on a worker thread, one probe at a time.
  void run_probe(Probe& probe);
  void verify_receipts(Probe& probe);
  void update_move_log(Probe& probe);
  void finish_probe(Probe probe, const std::optional<Error>& error);
  void handle_probe_result(Probe probe);
  void handle_probe_timeout();
  ArchiveObstacle explain_identity(const Probe& probe) const;
  ArchiveObstacle explain_rollback(const Probe& probe) const;
  void report_unavailability(const std::string& cause, bool is_store_full = false);
  void set_obstacle(std::optional<ArchiveObstacle> obstacle);

  NodeContext& context_;
  GuardedStore& store_;
  LogRegistry& registry_;
  const StoreMigration migrate_store_;
  const std::string name_ = context_.get_name(context_.self);
  ArchiveListener null_listener_;
  ArchiveListener* listener_ = &null_listener_;
  MirrorStateLog mirror_states_;
  Memory memory_;
  std::map<NodeId, std::uint64_t> recovered_epochs_;
  std::optional<ArchiveObstacle> obstacle_;
  std::vector<EventLoop::Completion> acceptances_;
  std::uint64_t success_count_ = 0;  // The store's, when the last probe or its timeout started.
  std::optional<std::uint64_t> checked_failure_count_;  // For run_probe().
  std::optional<std::uint64_t> move_log_epoch_;         // Likewise. The epoch in which it has read that log.
  // Likewise. After any fault the migration is repeated, because a restore may have brought old records.
  std::atomic<bool> was_store_intact_ = false;
  std::uint64_t migrated_format_ = kStoreFormat;  // Lower only if the store had no space for the new number.
  bool is_store_identified_ = false;
  bool has_found_primary_ = false;  // At any time since the start.
  bool is_store_readable_ = false;
  bool is_probing_ = false;
  Timer probe_timer_{context_.loop, [this] { start_probe(); }};
  Timer timeout_timer_{context_.loop, [this] { handle_probe_timeout(); }};
};

}  // namespace obt
