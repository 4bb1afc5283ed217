#include "archive/object_store/s3/request_retries.h"

#include <sodium/randombytes.h>

#include <thread>

namespace obt {
namespace {

constexpr int kMaximumFailureCount = 6;
constexpr Duration kFailureRetryPeriod = 10s;
constexpr Duration kThrottlingRetryPeriod = 60s;
constexpr Duration kMaximumRetryDelay = 3200ms;

}  // namespace

bool RequestRetries::wait_for_retry(bool is_throttled) {
  const Duration period = is_throttled ? kThrottlingRetryPeriod : kFailureRetryPeriod;
  if (std::chrono::steady_clock::now() > start_time_ + period ||
      (!is_throttled && ++failure_count_ == kMaximumFailureCount))
    return false;
  // Without jitter, requests that were throttled together would return together.
  std::this_thread::sleep_for(delay_ * (100 + randombytes_uniform(51)) / 100);
  delay_ = std::min(2 * delay_, kMaximumRetryDelay);
  return true;
}

}  // namespace obt
