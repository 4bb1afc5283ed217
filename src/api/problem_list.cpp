#include "api/problem_list.h"

#include "node/engine.h"

namespace obt {

ProblemGroup& ProblemList::ensure_group(ProblemKind kind) {
  const auto group = std::ranges::find(groups_, kind.name, &ProblemGroup::kind);
  if (group != groups_.end()) return *group;
  return *groups_.insert(
      std::ranges::upper_bound(groups_, kind.severity, std::greater(), &ProblemGroup::severity),
      {std::string(kind.name), kind.severity});
}

void ProblemList::add_problem(ProblemKind kind, const std::function<Problem()>& create_problem) {
  ProblemGroup& group = ensure_group(kind);
  ++group.count;
  if (group.examples.size() < kMaximumProblemExampleCount) group.examples.push_back(create_problem());
}

void ProblemList::add_reported_problems(NodeId reporter, const std::vector<ProblemGroup>& groups) {
  for (const ProblemGroup& reported : groups) {
    ProblemGroup& group = ensure_group({reported.kind, reported.severity});
    group.count += reported.count;
    for (Problem problem : reported.examples) {
      if (problem.node == kNoNode) problem.node = reporter;
      if (group.examples.size() < kMaximumProblemExampleCount) group.examples.push_back(std::move(problem));
    }
  }
}

std::uint64_t ProblemList::count_problems(ProblemKind kind) const {
  const auto group = std::ranges::find(groups_, kind.name, &ProblemGroup::kind);
  return group == groups_.end() ? 0 : group->count;
}

Json describe_problems(const ProblemList& problems, const NodeNameLookup& get_node_name) {
  Json groups = Json::array();
  for (const ProblemGroup& group : problems.get_groups()) {
    Json examples = Json::array();
    for (const Problem& problem : group.examples) {
      examples.push_back({{"node", get_node_name(problem.node)},
                          {"subject", problem.subject},
                          {"message", problem.message},
                          {"remedy", problem.remedy}});
      if (!problem.transfer_id.empty()) examples.back()["id"] = problem.transfer_id;
    }
    groups.push_back({{"kind", group.kind},
                      {"severity", to_string(group.severity)},
                      {"count", group.count},
                      {"examples", examples}});
  }
  return groups;
}

}  // namespace obt
