// Checks an observed run against the promises of docs/promises.md.
#pragma once

#include "programs/lab/analysis/run_index.h"

namespace obt {

enum class Promise {
  kIntegrity,      // Only complete, correct files are visible.
  kCustody,        // Signals follow durability, and data is freed only when it is safe elsewhere.
  kBoundedResend,  // Acknowledged ranges are not sent again.
  kStreamOrder,    // A file becomes visible after its predecessors.
  kNoSilentDrop,   // Every transfer has a truthful state.
  kLiveness,       // Everything drains once faults stop. Only the simulator checks this.
};
std::string_view to_string(Promise promise);

struct Violation {
  Promise promise = Promise::kIntegrity;
  Duration time{};
  std::optional<std::size_t> row_index;
  std::string message;
};
std::string format_violation(const Violation& violation);

// The limits of docs/promises.md, which no design can avoid.
enum class Limit {
  kDestroyedCopies,   // Bytes whose every copy is destroyed are lost.
  kForgottenFact,     // A fact that only lost disks knew is forgotten.
  kSilence,           // Silence looks like loss, and a returning disk like a new one.
  kUnnoticedRestore,  // A restore is unnoticed until a node with a newer receipt is heard.
};
std::string_view to_string(Limit limit);

// A row that would break a promise, had `fault` not taken it beyond a limit.
struct Exemption {
  Promise promise = Promise::kIntegrity;
  Limit limit = Limit::kDestroyedCopies;
  std::size_t row_index = 0;
  ObservedFault fault;
};
std::string format_exemption(const Scenario& scenario, const Exemption& exemption);

struct Findings {
  // Returns false, and adds nothing, if `fault` is null.
  bool add_exemption(Promise promise, Limit limit, std::size_t row_index, const ObservedFault* fault);

  std::vector<Violation> violations;
  std::vector<Exemption> exemptions;  // One for each row, promise and limit.
};

Findings check_promises(const RunIndex& run);  // All the checks below. Violations are sorted by time.

// Whether a problem of this kind may stay after its cause, until an operator acts or a period ends.
bool is_persistent_problem(std::string_view kind);

void check_integrity(const RunIndex& run, Findings& findings);
void check_custody(const RunIndex& run, Findings& findings);
void check_resends(const RunIndex& run, Findings& findings);
void check_stream_order(const RunIndex& run, Findings& findings);
void check_statuses(const RunIndex& run, Findings& findings);
void check_reasons(const RunIndex& run, Findings& findings);
void check_commands(const RunIndex& run, Findings& findings);

}  // namespace obt
