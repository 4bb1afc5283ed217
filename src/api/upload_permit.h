// Bounds the memory of concurrent puts. A put waits only for puts of a similar size, and never for a slow
// client.
#pragma once

#include <list>

#include "api/http_server.h"

namespace obt {

class UploadPermit {
 public:
  // Blocks. Throws kUnavailable if the client disconnects meanwhile.
  explicit UploadPermit(const HttpRequest& request);
  UploadPermit(const UploadPermit&) = delete;
  UploadPermit& operator=(const UploadPermit&) = delete;
  ~UploadPermit();

  static int get_limit();  // For each size class.
  std::size_t read_body(MutableByteView bytes);
  int get_thread_count() const { return thread_count_; }  // This upload's share of the cores.

 private:
  struct SizeClass;

  static SizeClass& select_size_class(std::optional<std::uint64_t> size_bytes);
  Duration compute_client_lag() const;
  void set_reading(bool is_reading);

  const HttpRequest& request_;
  SizeClass& size_class_;
  int thread_count_ = 1;
  // The mutex of size_class_ guards the remaining members.
  bool is_reading_ = false;
  MonotonicTime update_time_;
  Duration client_lag_{};  // Grows with the time in read_body(), and shrinks with the time outside it.
};

}  // namespace obt
