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

  // An upload of unknown size reserves memory as it reads, and blocks like the constructor. Throws
  // kUnavailable if cancelled.
  std::size_t read_body(const ByteSource& body, MutableByteView bytes);

 private:
  std::size_t read_cancellably(const ByteSource& body, MutableByteView bytes);
  void reserve_memory(std::unique_lock<std::mutex>& lock, std::uint64_t body_bytes);
  bool fits_budget(std::uint64_t size_bytes) const;
  static void cancel_longest_stall(Duration stall_timeout);
  void set_read_start_time(MonotonicTime time);

  const HttpRequest& request_;
  const std::size_t size_class_;
  const Duration stall_timeout_;
  std::uint64_t received_bytes_ = 0;
  // One mutex guards the remaining members of all uploads.
  std::uint64_t size_bytes_ = 0;
  MonotonicTime read_start_time_ = MonotonicTime::max();
  bool is_cancelled_ = false;
};

}  // namespace obt
