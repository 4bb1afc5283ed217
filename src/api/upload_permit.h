// Bounds the number of active uploads. An upload waits only for others of a similar size, and for a slow
// client only if the memory of all uploads is at its limit.
#pragma once

#include <list>

#include "api/upload_memory.h"

namespace obt {

inline constexpr std::uint64_t kSmallUploadBytes = 256 * kKibibyte;
inline constexpr int kUploadPermitCount =
    16;  // For each size class. Large files get one for each core, if that is more.

class UploadPermit {
 public:
  // Blocks. Throws kUnavailable if the client disconnects meanwhile.
  explicit UploadPermit(const HttpRequest& request);
  UploadPermit(const UploadPermit&) = delete;
  UploadPermit& operator=(const UploadPermit&) = delete;
  ~UploadPermit();

  std::size_t read_body(const ByteSource& body, MutableByteView bytes);  // A short read is the last.
  int get_thread_count() const { return thread_count_; }                 // This upload's share of the cores.

 private:
  struct SizeClass;

  UploadPermit(const HttpRequest& request, SizeClass& size_class);
  static SizeClass& select_size_class(std::optional<std::uint64_t> size_bytes);
  int wait_for_admission();  // Returns the number of other active uploads.
  Duration compute_client_lag() const;
  bool set_reading(bool is_reading);  // Returns whether the client is slow.

  const HttpRequest& request_;
  SizeClass& size_class_;
  int thread_count_ = 1;
  std::optional<UploadMemory> memory_;
  // The mutex of size_class_ guards the remaining members.
  bool is_reading_ = false;
  MonotonicTime update_time_;
  Duration client_lag_{};  // Grows with the time in read_body(), and shrinks with the time outside it.
};

}  // namespace obt
