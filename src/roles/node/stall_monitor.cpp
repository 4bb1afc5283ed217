#include "roles/node/stall_monitor.h"

#include <algorithm>
#include <utility>

namespace obt {
namespace {

// A client asks for the node's health after 30 s without progress.
constexpr Duration kStallCheckInterval = 4s;
constexpr Duration kStallTimeout = 20s;

}  // namespace

StallMonitor::StallMonitor(EventLoop& loop, ProblemRegistry& problems, std::vector<Path> directories)
    : problems_(problems), directories_(std::move(directories)), timer_(loop, [this] { check_calls(); }) {
  timer_.arm_after(kStallCheckInterval);
}

void StallMonitor::check_calls() {
  timer_.arm_after(kStallCheckInterval);
  std::map<BlockingCallId, int> earlier_counts = std::exchange(check_counts_, {});
  std::optional<Path> stalled_path;
  for (const auto& [id, path] : list_blocking_calls()) {
    const auto contains_path = [&text = path.native()](const Path& directory) {
      return (text + '/').starts_with((directory / "").native());
    };
    if (std::ranges::none_of(directories_, contains_path)) continue;
    check_counts_[id] = earlier_counts[id] + 1;
    if (earlier_counts[id] * kStallCheckInterval >= kStallTimeout) stalled_path = path;
  }
  if (!stalled_path) return problems_.clear_problem(kDiskStalled);
  problems_.report_problem(kDiskStalled,
                           {.message = fmt::format("an operation on {} has not returned for over {} s",
                                                   stalled_path->string(), kStallTimeout / 1s),
                            .remedy = "Check that disk or mount. The node continues once it responds."});
}

}  // namespace obt
