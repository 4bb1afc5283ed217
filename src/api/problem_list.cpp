#include "api/problem_list.h"

#include "roles/node/engine.h"

namespace obt {

ProblemGroup& ProblemList::ensure_group(ProblemKind kind) {
  const auto group = std::ranges::find(groups_, kind.name, &ProblemGroup::kind);
  if (group != groups_.end()) return *group;
  return *groups_.insert(
      std::ranges::upper_bound(groups_, kind.severity, std::greater(), &ProblemGroup::severity),
      {std::string(kind.name), kind.severity});
}

void ProblemList::add_problems(ProblemKind kind, std::vector<Problem> examples, std::uint64_t count) {
  if (examples.empty()) return;
  ProblemGroup& group = ensure_group(kind);
  group.count += std::max<std::uint64_t>(count, examples.size());
  for (Problem& problem : examples) {
    const auto is_same = [&](const Problem& other) {
      return other.node == problem.node && other.subject == problem.subject &&
             other.transfer_id == problem.transfer_id;
    };
    if (std::ranges::any_of(group.examples, is_same)) {
      --group.count;
    } else if (group.examples.size() < kMaximumProblemExampleCount || !has_problem(kind.name, problem.node)) {
      group.examples.push_back(std::move(problem));
    }
  }
}

void ProblemList::add_reported_problems(NodeId reporter, std::vector<ProblemGroup> groups) {
  for (ProblemGroup& group : groups) {
    for (Problem& problem : group.examples) {
      if (problem.node == kNoNode) problem.node = reporter;
    }
    add_problems({group.kind, group.severity}, std::move(group.examples), group.count);
  }
}

void ProblemList::remove_symptoms(std::string_view symptom_kind, std::string_view cause_kind) {
  const auto group = std::ranges::find(groups_, symptom_kind, &ProblemGroup::kind);
  if (group == groups_.end()) return;
  group->count -= std::erase_if(
      group->examples, [&](const Problem& problem) { return has_problem(cause_kind, problem.node); });
  if (group->examples.empty()) groups_.erase(group);
}

void ProblemList::erase_details() {
  for (ProblemGroup& group : groups_) {
    std::set<NodeId> nodes;
    for (const Problem& problem : std::exchange(group.examples, {})) {
      if (nodes.insert(problem.node).second)
        group.examples.push_back(
            {.node = problem.node, .message = "its details need a token for all streams"});
    }
  }
}

bool ProblemList::has_problem(std::string_view kind, NodeId node) const {
  const auto group = std::ranges::find(groups_, kind, &ProblemGroup::kind);
  return group != groups_.end() && std::ranges::count(group->examples, node, &Problem::node) > 0;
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
