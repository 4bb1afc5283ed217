#include "base/core/problem.h"

#include <spdlog/spdlog.h>

#include <ranges>

namespace obt {

void ProblemRegistry::report_problem(ProblemKind kind, Problem problem) {
  const std::scoped_lock lock(mutex_);
  KindEntry& entry = kinds_[kind.name];
  entry.severity = kind.severity;
  const auto [position, is_new] = entry.problems.try_emplace(problem.subject);
  if (is_new) {
    spdlog::log(kind.severity == Severity::kCritical ? spdlog::level::err : spdlog::level::warn,
                R"(event={} subject="{}" message="{}")", kind.name, problem.subject, problem.message);
  }
  position->second = std::move(problem);
}

void ProblemRegistry::clear_problem(ProblemKind kind, const std::string& subject) {
  const std::scoped_lock lock(mutex_);
  const auto entry = kinds_.find(kind.name);
  if (entry == kinds_.end() || entry->second.problems.erase(subject) == 0) return;
  spdlog::info(R"(event=problem_cleared kind={} subject="{}")", kind.name, subject);
  if (entry->second.problems.empty()) kinds_.erase(entry);
}

std::vector<ProblemGroup> ProblemRegistry::list_problems(std::size_t maximum_example_count) const {
  const std::scoped_lock lock(mutex_);
  std::vector<ProblemGroup> groups;
  for (const auto& [name, entry] : kinds_) {
    groups.push_back({std::string(name), entry.severity, entry.problems.size()});
    for (const Problem& problem :
         entry.problems | std::views::values | std::views::take(maximum_example_count))
      groups.back().examples.push_back(problem);
  }
  return groups;
}

}  // namespace obt
