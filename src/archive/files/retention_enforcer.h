// Applies the retention policies to the orbital nodes that this gateway owns. Ownership only divides the
// work: any number of gateways may prune one stream. See journal/retention.md.
#pragma once

#include "archive/files/deletion_clearance.h"
#include "archive/files/file_retention.h"
#include "archive/files/retention_policies.h"
#include "base/core/retried_job.h"
#include "custody/messaging/peer_table.h"

namespace obt {

class RetentionEnforcer {
 public:
  // can_read_archive is false while the gateway catches up, or its store has a fault other than being full.
  RetentionEnforcer(const NodeContext& context, const PeerTable& peers, Catalog& catalog,
                    std::shared_ptr<ObjectStore> store, std::function<bool()> can_read_archive,
                    std::function<DeletionClearance()> get_clearance);

 private:
  // A stream is examined again only if it has a newer file, or when a time is reached.
  struct StreamCursor {
    std::uint64_t newest_sequence = 0;
    WallTime due_time = WallTime::max();
    bool ignores_new_files = false;                     // They cannot expire before due_time.
    std::map<std::string, std::string> damage_reasons;  // By path.

    OBT_FIELDS(newest_sequence, due_time, ignores_new_files)
  };
  struct NodeCursor {
    std::optional<Receipt> log_end;
    WallTime due_time;
    std::map<std::string, StreamCursor> streams;

    OBT_FIELDS(log_end, due_time, streams)
  };
  using NodeCursors = std::map<std::string, NodeCursor>;  // By name.
  // A group is examined again only if it has a new member, or when a time is reached.
  struct GroupCursor {
    std::string
        node_name;  // Of the newest step's lowest rank. Its owner applies the rules to the whole group.
    WallTime due_time;
    std::map<std::string, std::string> damage_reasons;  // By path.
  };
  using GroupCursors = std::map<GroupHistory, GroupCursor>;
  // In the local store, so that a restart does not examine every stream again.
  struct StoredCursors {
    LogPosition applied_position;
    WallTime clearing_time;
    NodeCursors nodes;

    OBT_FIELDS(applied_position, clearing_time, nodes)
  };
  struct Assignment {
    std::set<std::string> node_names;
    // Set for one gateway, which also takes the logs of all other names: those of renamed and removed nodes.
    std::optional<std::set<std::string>> configured_names;
    WallTime time;
    DeletionClearance clearance;
  };

  JobAttempt prepare_enforcement();
  void report_problems();
  void clear_cursors();
  void store_cursors();
  // These run on a worker thread.
  void enforce_policies(Assignment assignment);
  void select_tasks(const std::string& node_name, WallTime now, NodeCursor& cursor,
                    std::vector<RetentionTask>& tasks);
  // Returns the next cursors of the groups for which it appends a task.
  GroupCursors select_group_tasks(const Assignment& assignment, std::vector<RetentionTask>& tasks);
  void run_tasks(std::span<const RetentionTask> tasks, NodeCursors& cursors, GroupCursors& group_cursors,
                 WallTime now);

  const NodeContext& context_;
  const PeerTable& peers_;
  Catalog& catalog_;
  const std::shared_ptr<ObjectStore> store_;
  const PublishedFiles files_{catalog_, store_};
  const std::function<bool()> can_read_archive_;
  const std::function<DeletionClearance()> get_clearance_;
  std::set<std::string> damaged_paths_;
  // The loop's thread reads these only between attempts.
  RetentionPolicies policies_{*store_, catalog_};
  std::string wait_cause_;  // Why the last attempt has applied no policy.
  NodeNames node_names_;
  LogPosition applied_position_;
  WallTime clearing_time_;  // Of the cursors.
  bool have_cursors_changed_ = false;
  std::optional<std::vector<std::string>> log_names_;
  NodeCursors cursors_;
  GroupCursors group_cursors_;
  std::uint64_t last_member_cursor_ = 0;  // Of the catalog's events.
  std::uint64_t rebuild_count_ = 0;       // Of the catalog that has that cursor.
  RetriedJob job_;
};

}  // namespace obt
