#include "programs/cli/problem_text.h"

#include <fmt/format.h>

#include <set>

namespace obt {

std::string format_problems(const Json& groups) {
  constexpr std::size_t kShownExampleCount = 5;
  std::string text = groups.empty() ? "" : "\nProblems:\n";
  for (const Json& group : groups) {
    const std::size_t shown_count = std::min(group["examples"].size(), kShownExampleCount);
    for (std::size_t index = 0; index < shown_count; ++index) {
      const Json& problem = group["examples"][index];
      text += fmt::format("  {} {} on {}: {}\n", group.value("severity", ""), group.value("kind", ""),
                          problem.value("node", ""), problem.value("message", ""));
      if (const std::string remedy = problem["remedy"]; !remedy.empty()) text += "    " + remedy + "\n";
    }
    std::set<std::string> other_nodes;
    for (std::size_t index = shown_count; index < group["examples"].size(); ++index)
      other_nodes.insert(group["examples"][index].value("node", ""));
    if (const std::size_t count = group["count"]; count > shown_count) {
      text += fmt::format("  and {} more of kind {}{}{}\n", count - shown_count, group.value("kind", ""),
                          other_nodes.empty() ? "" : ", on ", fmt::join(other_nodes, ", "));
    }
  }
  return text;
}

}  // namespace obt
