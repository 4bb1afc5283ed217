// Lists the stations and orbital nodes whose latest passes failed. A later good pass ends the problem.
#pragma once

#include "archive/status/pass_history.h"

namespace obt {

inline constexpr ProblemKind kMissedPass{"missed_pass"};
inline constexpr ProblemKind kDegradedPass{"degraded_pass"};

class PassProblems {
 public:
  PassProblems(const NodeContext& context, PassHistory& history, ProblemRegistry& problems);

 private:
  void update_problems();
  ProblemKind report_problem(NodeId node, const std::vector<const PassRecord*>& failed_passes);

  const NodeContext& context_;
  const PassHistory& history_;
  ProblemRegistry& problems_;
  std::map<NodeId, ProblemKind> reported_kinds_;
  Timer update_timer_{context_.loop, [this] { update_problems(); }};
};

}  // namespace obt
