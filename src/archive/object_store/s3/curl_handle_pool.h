// libcurl easy handles for reuse. Each keeps a connection, its buffers and three descriptors.
#pragma once

#include <condition_variable>
#include <list>
#include <mutex>
#include <thread>

#include "archive/object_store/s3/curl_handle.h"
#include "base/core/units.h"

namespace obt {

// Thread-safe.
class CurlHandlePool {
 public:
  explicit CurlHandlePool(Duration idle_timeout);  // Closes each handle that is unused for idle_timeout.

  CurlHandle acquire_handle();  // The most recently released one, so that the others expire; or a new one.
  void release_handle(CurlHandle handle);

 private:
  struct IdleHandle {
    CurlHandle handle;
    MonotonicTime expiry;
  };

  void close_expired_handles(const std::stop_token& stop_token);

  const Duration idle_timeout_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::list<IdleHandle> idle_handles_;  // In order of expiry.
  std::jthread expiry_thread_;
};

}  // namespace obt
