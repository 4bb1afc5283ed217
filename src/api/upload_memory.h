// Bounds the memory of all uploads together, whether they are active or stalled.
#pragma once

#include "api/http_server.h"

namespace obt {

class UploadMemory {
 public:
  // Blocks until the budget has room. Meanwhile it cancels uploads whose current read has lasted
  // stall_timeout. Throws kUnavailable if the client disconnects.
  UploadMemory(const HttpRequest& request, std::size_t size_class, Duration stall_timeout = 30s);
  UploadMemory(const UploadMemory&) = delete;
  UploadMemory& operator=(const UploadMemory&) = delete;
  ~UploadMemory();

  std::size_t read_body(const ByteSource& body, MutableByteView bytes);  // Throws kUnavailable if cancelled.

 private:
  bool fits_budget() const;
  static void cancel_longest_stall(Duration stall_timeout);
  void set_read_start_time(MonotonicTime time);

  const HttpRequest& request_;
  const std::size_t size_class_;
  const std::uint64_t size_bytes_;
  // One mutex guards the remaining members of all uploads.
  MonotonicTime read_start_time_ = MonotonicTime::max();
  bool is_cancelled_ = false;
};

}  // namespace obt
