// The steps that the requests which delete by a rule have in common.
#include <fmt/ranges.h>

#include <thread>

#include "api/handlers.h"
#include "base/config/text_values.h"

namespace obt {
namespace {

constexpr Duration kClearanceTimeout = 10s;
constexpr Duration kClearanceCheckInterval = 50ms;

// find_doubt() returns why the request must wait, or an empty string.
DeletionClearance wait_for_clearance(NodeRuntime& node,
                                     const std::function<std::string(const DeletionClearance&)>& find_doubt) {
  for (Duration elapsed = 0s;; elapsed += kClearanceCheckInterval) {
    DeletionClearance clearance;
    node.run_on_engine([&](Engine& engine) { clearance = engine.get_deletion_clearance(); });
    const std::string doubt = find_doubt(clearance);
    if (doubt.empty()) return clearance;
    if (elapsed >= kClearanceTimeout)
      throw Error(ErrorCode::kUnavailable, "nothing is deleted, because {}", doubt);
    std::this_thread::sleep_for(kClearanceCheckInterval);
  }
}

}  // namespace

void ApiCall::wait_for_current_store(std::string DeletionClearance::*doubt) const {
  if (node.get_self().role == Role::kArchive) wait_for_clearance(node, std::mem_fn(doubt));
}

std::optional<WallTime> ApiCall::find_expiry_cutoff() const {
  if (!query.contains("older_than")) return std::nullopt;
  const Duration age = parse_parameter(query, "older_than", parse_age);
  // The archive keeps the originals of an inbox.
  if (node.get_self().role != Role::kArchive || age == 0s) return get_snapshot().time - age;
  const DeletionClearance clearance = wait_for_clearance(
      node, [](const DeletionClearance& state) { return state.clock_offset ? "" : kUnconfirmedClockText; });
  return clearance.get_expiry_time(get_snapshot().time) - age;
}

Error explain_partial_deletion(const Error& error, std::span<const std::string> deleted_names,
                               std::uint64_t deleted_count) {
  constexpr std::size_t kMaximumNameCount = 100;
  if (deleted_count == 0) return error;
  deleted_names = deleted_names.first(std::min(deleted_names.size(), kMaximumNameCount));
  return {
      error.get_code(), "{}. Before that, it has deleted {}{}", error.what(), fmt::join(deleted_names, ", "),
      deleted_count > deleted_names.size() ? fmt::format(" and {} more", deleted_count - deleted_names.size())
                                           : ""};
}

}  // namespace obt
