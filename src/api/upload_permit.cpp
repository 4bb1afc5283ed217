#include "api/upload_permit.h"

#include <algorithm>

#include "api/upload_queue.h"
#include "base/core/parallel_jobs.h"

namespace obt {
namespace {

constexpr std::uint64_t kLargeUploadBytes = 16 * kMebibyte;
constexpr std::array<std::uint64_t, 3> kSizeClassLimits{kSmallUploadBytes, kLargeUploadBytes,
                                                        256 * kMebibyte};
constexpr Duration kSlowClientLag = 500ms;

// The last class is for unknown sizes.
std::size_t find_size_class(std::optional<std::uint64_t> size_bytes) {
  if (!size_bytes) return kSizeClassLimits.size() + 1;
  return std::ranges::lower_bound(kSizeClassLimits, *size_bytes) - kSizeClassLimits.begin();
}

}  // namespace

struct UploadPermit::SizeClass {
  std::mutex mutex;
  std::condition_variable release_condition;
  std::list<const UploadPermit*> permits;
};

UploadPermit::SizeClass& UploadPermit::select_size_class(std::optional<std::uint64_t> size_bytes) {
  static std::array<SizeClass, kSizeClassLimits.size() + 2> size_classes;
  return size_classes[find_size_class(size_bytes)];
}

// After the delegation, an exception runs the destructor.
UploadPermit::UploadPermit(const HttpRequest& request)
    : UploadPermit(request, select_size_class(request.body_bytes)) {
  // A wait for memory counts like a slow client, because the uploads that have it may need a permit to end.
  set_reading(true);
  memory_.emplace(request, find_size_class(request.body_bytes));
  if (set_reading(false)) wait_for_admission();
}

UploadPermit::UploadPermit(const HttpRequest& request, SizeClass& size_class)
    : request_(request), size_class_(size_class) {
  thread_count_ = std::max(1, count_usable_cores() / (wait_for_admission() + 1));
}

int UploadPermit::wait_for_admission() {
  const bool is_large = request_.body_bytes.value_or(UINT64_MAX) > kLargeUploadBytes;
  const int limit = std::max(kUploadPermitCount, is_large ? count_usable_cores() : 0);
  const auto count_active_uploads = [this]() -> int {
    return std::ranges::count_if(size_class_.permits, [](const UploadPermit* permit) {
      return permit->compute_client_lag() < kSlowClientLag;
    });
  };
  std::unique_lock lock(size_class_.mutex);
  size_class_.permits.remove(this);
  while (count_active_uploads() >= limit) {
    wait_for_other_uploads(request_, size_class_.release_condition, lock);
  }
  client_lag_ = 0s;
  update_time_ = std::chrono::steady_clock::now();
  const int active_count = count_active_uploads();
  size_class_.permits.push_back(this);
  return active_count;
}

UploadPermit::~UploadPermit() {
  const std::scoped_lock lock(size_class_.mutex);
  size_class_.permits.remove(this);
  size_class_.release_condition.notify_one();
}

std::size_t UploadPermit::read_body(const ByteSource& body, MutableByteView bytes) {
  set_reading(true);
  const std::size_t count = memory_->read_body(body, bytes);
  // A small file takes most of its memory after its last byte has arrived.
  if (set_reading(false) && count < bytes.size()) wait_for_admission();
  return count;
}

Duration UploadPermit::compute_client_lag() const {
  const Duration elapsed = std::chrono::steady_clock::now() - update_time_;
  return std::clamp<Duration>(client_lag_ + (is_reading_ ? elapsed : -elapsed), 0s, 2 * kSlowClientLag);
}

bool UploadPermit::set_reading(bool is_reading) {
  const std::scoped_lock lock(size_class_.mutex);
  client_lag_ = compute_client_lag();
  update_time_ = std::chrono::steady_clock::now();
  is_reading_ = is_reading;
  return client_lag_ >= kSlowClientLag;
}

}  // namespace obt
