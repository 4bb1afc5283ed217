#include "archive/object_store/s3/curl_handle_pool.h"

#include <malloc.h>

#include <functional>

#include "base/core/error.h"

namespace obt {

CurlHandlePool::CurlHandlePool(Duration idle_timeout) try
    : idle_timeout_(idle_timeout),
      expiry_thread_(std::bind_front(&CurlHandlePool::close_expired_handles, this)) {
} catch (const std::system_error& error) {
  throw Error(ErrorCode::kUnavailable, "cannot start a thread: {}", error.what());
}

CurlHandle CurlHandlePool::acquire_handle() {
  const std::scoped_lock lock(mutex_);
  if (idle_handles_.empty()) return create_curl_handle();
  CurlHandle handle = std::move(idle_handles_.back().handle);
  idle_handles_.pop_back();
  return handle;
}

void CurlHandlePool::release_handle(CurlHandle handle) {
  const std::scoped_lock lock(mutex_);
  if (idle_handles_.empty()) condition_.notify_one();
  idle_handles_.push_back({std::move(handle), std::chrono::steady_clock::now() + idle_timeout_});
}

void CurlHandlePool::close_expired_handles(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    std::unique_lock lock(mutex_);
    if (!condition_.wait(lock, stop_token, [this] { return !idle_handles_.empty(); })) return;
    if (const MonotonicTime expiry = idle_handles_.front().expiry;
        expiry > std::chrono::steady_clock::now()) {
      condition_.wait_until(lock, stop_token, expiry, [] { return false; });
      continue;
    }
    CurlHandle handle = std::move(idle_handles_.front().handle);
    idle_handles_.pop_front();
    const bool is_last_handle = idle_handles_.empty();
    lock.unlock();
    handle.reset();
    if (is_last_handle) malloc_trim(0);  // An idle event loop has trimmed the heap earlier, and only once.
  }
}

}  // namespace obt
