#include "programs/lab/analysis/promise_checker.h"

#include <set>

namespace obt {

std::string_view to_string(Promise promise) {
  constexpr std::array kNames{"integrity",    "custody",        "bounded_resend",
                              "stream_order", "no_silent_drop", "liveness"};
  return kNames.at(static_cast<std::size_t>(promise));
}

std::string format_violation(const Violation& violation) {
  const std::string row = violation.row_index ? fmt::format(", row {}", *violation.row_index + 1) : "";
  return fmt::format("{} at {:.3f} s{}: {}", to_string(violation.promise), to_seconds(violation.time), row,
                     violation.message);
}

std::string_view to_string(Limit limit) {
  constexpr std::array kNames{"destroyed_copies", "forgotten_fact", "silence", "unnoticed_restore"};
  return kNames.at(static_cast<std::size_t>(limit));
}

std::string format_exemption(const Scenario& scenario, const Exemption& exemption) {
  return fmt::format("{}, row {}: limit {}, after {}", to_string(exemption.promise), exemption.row_index + 1,
                     to_string(exemption.limit), format_fault(scenario, exemption.fault));
}

bool Findings::add_exemption(Promise promise, Limit limit, std::size_t row_index,
                             const ObservedFault* fault) {
  const auto is_same = [&](const Exemption& other) {
    return other.promise == promise && other.limit == limit && other.row_index == row_index;
  };
  if (fault != nullptr && std::ranges::none_of(exemptions, is_same))
    exemptions.push_back({promise, limit, row_index, *fault});
  return fault != nullptr;
}

Findings check_promises(const RunIndex& run) {
  Findings findings;
  for (const auto check : {check_integrity, check_custody, check_resends, check_stream_order, check_statuses,
                           check_reasons, check_commands}) {
    check(run, findings);
  }
  std::vector<Violation>& violations = findings.violations;
  std::ranges::stable_sort(violations, {}, &Violation::time);
  // One defect repeats for every fragment, so only the first violation of a promise is kept for each row.
  std::set<std::pair<Promise, std::size_t>> reported;
  std::erase_if(violations, [&](const Violation& violation) {
    return violation.row_index && !reported.emplace(violation.promise, *violation.row_index).second;
  });
  return findings;
}

}  // namespace obt
