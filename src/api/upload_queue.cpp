#include "api/upload_queue.h"

#include <atomic>

namespace obt {
namespace {

constexpr Duration kCheckInterval = 250ms;
constexpr Duration kWaitReportDuration = 2s;

std::atomic<MonotonicTime> wait_report_expiry;

}  // namespace

void wait_for_other_uploads(const HttpRequest& request, std::condition_variable& condition,
                            std::unique_lock<std::mutex>& lock) {
  if (!request.is_connected()) throw Error(ErrorCode::kUnavailable, "the client disconnected");
  wait_report_expiry = std::chrono::steady_clock::now() + kWaitReportDuration;
  condition.wait_for(lock, kCheckInterval);
}

bool has_queued_uploads() { return std::chrono::steady_clock::now() < wait_report_expiry.load(); }

}  // namespace obt
