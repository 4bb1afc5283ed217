#include "api/upload_memory.h"

#include <algorithm>
#include <list>

#include "api/upload_queue.h"
#include "base/core/rounding.h"

namespace obt {
namespace {

// An upload buffers its body up to this size. A stalled `put` was measured at 25 MB.
constexpr std::uint64_t kMaximumBufferedBytes = 23 * kMebibyte;
constexpr std::uint64_t kOverheadBytes = kMebibyte;
constexpr std::size_t kIncrementBytes = kMebibyte;  // Of the reservation for a body of unknown size.
constexpr std::size_t kProgressBytes =
    128 * kKibibyte;  // An upload stalls while it has not sent this much more.
constexpr std::uint64_t kBudgetBytes = 576 * kMebibyte;
constexpr std::uint64_t kGuaranteedClassBytes = 48 * kMebibyte;  // So that no size class excludes another.

std::mutex budget_mutex;
std::condition_variable release_condition;
std::list<UploadMemory*> uploads;

}  // namespace

UploadMemory::UploadMemory(const HttpRequest& request, std::size_t size_class, Duration stall_timeout)
    : request_(request), size_class_(size_class), stall_timeout_(stall_timeout) {
  std::unique_lock lock(budget_mutex);
  reserve_memory(lock, request.body_bytes.value_or(kIncrementBytes));
  uploads.push_back(this);
}

UploadMemory::~UploadMemory() {
  const std::scoped_lock lock(budget_mutex);
  uploads.remove(this);
  release_condition.notify_all();
}

std::size_t UploadMemory::read_body(const ByteSource& body, MutableByteView bytes) {
  for (std::size_t offset = 0;;) {
    const MutableByteView part = bytes.subspan(offset, std::min(kProgressBytes, bytes.size() - offset));
    if (!request_.body_bytes) {
      std::unique_lock lock(budget_mutex);
      reserve_memory(lock, round_up_to_multiple(received_bytes_ + part.size(), kIncrementBytes));
    }
    const std::size_t count = read_cancellably(body, part);
    received_bytes_ += count;
    offset += count;
    if (count < part.size() || offset == bytes.size()) return offset;
  }
}

std::size_t UploadMemory::read_cancellably(const ByteSource& body, MutableByteView bytes) {
  set_read_start_time(std::chrono::steady_clock::now());
  try {
    const std::size_t count = body(bytes);
    set_read_start_time(MonotonicTime::max());
    return count;
  } catch (...) {
    set_read_start_time(MonotonicTime::max());
    throw;
  }
}

void UploadMemory::reserve_memory(std::unique_lock<std::mutex>& lock, std::uint64_t body_bytes) {
  const std::uint64_t size_bytes = std::min(body_bytes, kMaximumBufferedBytes) + kOverheadBytes;
  if (size_bytes <= size_bytes_) return;
  while (!fits_budget(size_bytes)) {
    if (request_.is_connected()) cancel_longest_stall(stall_timeout_);
    wait_for_other_uploads(request_, release_condition, lock);
  }
  size_bytes_ = size_bytes;
}

bool UploadMemory::fits_budget(std::uint64_t size_bytes) const {
  std::uint64_t total_bytes = size_bytes;
  std::uint64_t class_bytes = size_bytes;
  // The largest reservation of a class can always grow, or partial reservations would deadlock.
  bool is_largest = true;
  for (const UploadMemory* upload : uploads) {
    if (upload == this) continue;
    total_bytes += upload->size_bytes_;
    if (upload->size_class_ != size_class_) continue;
    class_bytes += upload->size_bytes_;
    is_largest = is_largest && upload->size_bytes_ <= size_bytes_;
  }
  return total_bytes <= kBudgetBytes || class_bytes <= kGuaranteedClassBytes || is_largest;
}

void UploadMemory::cancel_longest_stall(Duration stall_timeout) {
  if (std::ranges::any_of(uploads, &UploadMemory::is_cancelled_)) return;  // Its memory may suffice.
  UploadMemory* upload = std::ranges::min(uploads, {}, &UploadMemory::read_start_time_);
  if (upload->read_start_time_ > std::chrono::steady_clock::now() - stall_timeout) return;
  upload->is_cancelled_ = true;
  upload->request_.close_input();
}

void UploadMemory::set_read_start_time(MonotonicTime time) {
  const std::scoped_lock lock(budget_mutex);
  read_start_time_ = time;
  if (is_cancelled_) {
    throw Error(
        ErrorCode::kUnavailable,
        "the upload stalled while others waited for its memory, so it is cancelled; nothing was stored");
  }
}

}  // namespace obt
