#include "api/upload_permit.h"

#include <algorithm>

#include "core/parallel_jobs.h"

namespace obt {
namespace {

constexpr std::array<std::uint64_t, 3> kSizeClassLimits{256 * kKibibyte, 4 * kMebibyte, 64 * kMebibyte};
constexpr int kMinimumPermitCount = 16;  // Puts also wait for the store.
constexpr Duration kSlowClientLag = 2s;
constexpr Duration kPermitCheckInterval = 250ms;

}  // namespace

struct UploadPermit::SizeClass {
  std::mutex mutex;
  std::condition_variable release_condition;
  std::list<const UploadPermit*> permits;
};

UploadPermit::SizeClass& UploadPermit::select_size_class(std::optional<std::uint64_t> size_bytes) {
  static std::array<SizeClass, kSizeClassLimits.size() + 2> size_classes;  // The last is for unknown sizes.
  if (!size_bytes) return size_classes.back();
  return size_classes[std::ranges::lower_bound(kSizeClassLimits, *size_bytes) - kSizeClassLimits.begin()];
}

int UploadPermit::get_limit() { return std::max(kMinimumPermitCount, count_usable_cores()); }

UploadPermit::UploadPermit(const HttpRequest& request)
    : request_(request), size_class_(select_size_class(request.body_bytes)) {
  const auto count_active_uploads = [this]() -> int {
    return std::ranges::count_if(size_class_.permits, [](const UploadPermit* permit) {
      return permit->compute_client_lag() < kSlowClientLag;
    });
  };
  std::unique_lock lock(size_class_.mutex);
  while (count_active_uploads() >= get_limit()) {
    if (!request.is_connected()) throw Error(ErrorCode::kUnavailable, "the client disconnected");
    size_class_.release_condition.wait_for(lock, kPermitCheckInterval);
  }
  thread_count_ = std::max(1, count_usable_cores() / (count_active_uploads() + 1));
  update_time_ = std::chrono::steady_clock::now();
  size_class_.permits.push_back(this);
}

UploadPermit::~UploadPermit() {
  const std::scoped_lock lock(size_class_.mutex);
  size_class_.permits.remove(this);
  size_class_.release_condition.notify_one();
}

std::size_t UploadPermit::read_body(MutableByteView bytes) {
  set_reading(true);
  const std::size_t count = request_.read_body(bytes);
  set_reading(false);
  return count;
}

Duration UploadPermit::compute_client_lag() const {
  const Duration elapsed = std::chrono::steady_clock::now() - update_time_;
  return std::clamp<Duration>(client_lag_ + (is_reading_ ? elapsed : -elapsed), 0s, 2 * kSlowClientLag);
}

void UploadPermit::set_reading(bool is_reading) {
  const std::scoped_lock lock(size_class_.mutex);
  client_lag_ = compute_client_lag();
  update_time_ = std::chrono::steady_clock::now();
  is_reading_ = is_reading;
}

}  // namespace obt
