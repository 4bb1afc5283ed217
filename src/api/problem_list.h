// The problems of one node or of the fleet, merged by kind.
#pragma once

#include "api/transfer_json.h"
#include "core/problem.h"

namespace obt {

// Counts all occurrences of each kind, and keeps the first few.
class ProblemList {
 public:
  void add_problem(ProblemKind kind, const std::function<Problem()>& create_problem);
  void add_reported_problems(NodeId reporter, const std::vector<ProblemGroup>& groups);

  std::uint64_t count_problems(ProblemKind kind) const;
  const std::vector<ProblemGroup>& get_groups() const { return groups_; }  // Critical kinds first.

 private:
  ProblemGroup& ensure_group(ProblemKind kind);

  std::vector<ProblemGroup> groups_;
};

Json describe_problems(const ProblemList& problems, const NodeNameLookup& get_node_name);

}  // namespace obt
