// Keeps the pushes of one node id in one publication log at a time, whatever its name is in each cluster
// file.
//
// Before a log decides for a node that another log has had, the gateway appends a departure to each such log.
// That finishes its open batch, and fails every append that was prepared earlier. The gateway then copies the
// node's cursors and chains into the new log.
//
// The marker NAME+ID below kLogNodesKey precedes each assignment, so a search reads only the logs that have
// had the id. It also reads a log without markers, as after an upgrade or a restore, and creates them.
#pragma once

#include "archive/publication/publication_log.h"

namespace obt {

// The commit's own change, or the one that its decisions imply if it is from release 0.3.0 or earlier.
std::optional<LogAssignmentChange> find_assignment_change(const LogAssignment& assignment,
                                                          const CommitRecord& commit);
void apply_assignment_change(SnapshotRecord& state, const CommitRecord& commit);

struct AssignmentRequest {
  NodeId node = kNoNode;
  std::string name;
  NodeId author = kNoNode;
  bool may_move = false;
};

struct AssignmentResult {
  // Set if no other log has had the node. The log's next batch must then contain this change.
  std::optional<LogAssignmentChange> pending_change;
  bool is_deferred = false;  // The node must move, and may_move is false.
};

// If neither member of the result is set, logs have grown: read on, and repeat the call if the log is still
// not assigned to the node. Blocks and throws Error.
AssignmentResult assign_log(ObjectStore& store, const AssignmentRequest& request);

// The logs that have had the node, according to `markers`, which are the children of kLogNodesKey.
std::set<std::string> list_marked_logs(std::span<const std::string> markers, NodeId node);

// These two block and throw Error.
bool has_log_had_node(ObjectStore& store, const std::string& name, NodeId node);
// For a name that no node has now. It throws kUnavailable if another gateway appends to that log meanwhile.
void restate_former_outcomes(ObjectStore& store, const std::string& name, NodeId author,
                             std::span<const PublicationOutcome> outcomes);

}  // namespace obt
