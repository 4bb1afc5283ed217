// The conditions that an operator must know of. Whatever a node retries without limit is one of them.
#pragma once

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/core/fields.h"
#include "base/core/units.h"

namespace obt {

enum class Severity { kWarning, kCritical, kMaximum = kCritical };  // kCritical: data is at risk or stopped.

constexpr std::string_view to_string(Severity severity) {
  return severity == Severity::kCritical ? "critical" : "warning";
}

// The component that detects a kind defines it as a constant. docs/operations.md lists every kind.
struct ProblemKind {
  std::string_view name;  // In snake case. It is a metric label and part of the API.
  Severity severity = Severity::kWarning;
};

struct Problem {
  std::string subject;    // Distinguishes the problems of one kind: a stream, a peer's name or a path.
  NodeId node = kNoNode;  // The node that it concerns, if that is not the one that reports it.
  std::string message;
  std::string remedy;       // What the operator can do. A command in it works as shown.
  std::string transfer_id;  // If it concerns one transfer.

  OBT_FIELDS(subject, node, message, remedy, transfer_id)
};

struct ProblemGroup {
  std::string kind;
  Severity severity = Severity::kWarning;
  std::uint64_t count = 0;
  std::vector<Problem> examples;

  OBT_FIELDS(kind, severity, count, examples)
};

// Thread-safe. It logs an event when a problem appears and when it clears.
class ProblemRegistry {
 public:
  void report_problem(ProblemKind kind, Problem problem);  // Replaces the one of that kind and subject.
  void clear_problem(ProblemKind kind, const std::string& subject = "");
  std::vector<ProblemGroup> list_problems(std::size_t maximum_example_count) const;

 private:
  struct KindEntry {
    Severity severity = Severity::kWarning;
    std::map<std::string, Problem> problems;
  };

  mutable std::mutex mutex_;
  std::map<std::string_view, KindEntry> kinds_;
};

}  // namespace obt
