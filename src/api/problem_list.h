// The problems of one node or of the fleet, merged by kind.
#pragma once

#include "api/transfer_json.h"
#include "base/core/problem.h"

namespace obt {

// Counts all occurrences of each kind, and keeps the first few and one of each node, for its alert. Several
// nodes may report the same one.
class ProblemList {
 public:
  // `count` includes the occurrences that `examples` omits.
  void add_problems(ProblemKind kind, std::vector<Problem> examples, std::uint64_t count);
  void add_problem(ProblemKind kind, Problem problem) { add_problems(kind, {std::move(problem)}, 1); }
  void add_reported_problems(NodeId reporter, std::vector<ProblemGroup> groups);
  // Removes the problems of symptom_kind that concern a node with a problem of cause_kind.
  void remove_symptoms(std::string_view symptom_kind, std::string_view cause_kind);
  void erase_details();  // They name streams and transfers. Each kind keeps its count and its nodes.

  bool has_problem(std::string_view kind, NodeId node) const;
  std::uint64_t count_problems(ProblemKind kind) const;
  const std::vector<ProblemGroup>& get_groups() const { return groups_; }  // Critical kinds first.

 private:
  ProblemGroup& ensure_group(ProblemKind kind);

  std::vector<ProblemGroup> groups_;
};

Json describe_problems(const ProblemList& problems, const NodeNameLookup& get_node_name);

}  // namespace obt
