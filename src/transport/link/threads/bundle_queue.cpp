#include "transport/link/threads/bundle_queue.h"

namespace obt {
namespace {

// The link stays full through a stall of the engine of this length.
constexpr Duration kLeadTime = 50ms;
constexpr std::uint64_t kMaximumLeadBytes = 64 * kMebibyte;
constexpr std::uint64_t kRefillsPerLeadTime = 3;

}  // namespace

BundleQueue::BundleQueue(EventLoop& loop, std::function<void(SupplyLimit)> announce_limit)
    : announce_limit_(std::move(announce_limit)),
      limit_timer_(loop, [this] { set_limit(taken_bytes_ + 1); }) {}

void BundleQueue::add_bundle(QueuedBundle bundle) {
  auto position = std::ranges::upper_bound(bundles_, bundle.urgency, std::greater(), &QueuedBundle::urgency);
  // An overtaken bundle waits until the urgent transfer ends, so documents inherit the new urgency.
  if (bundle.urgency > std::exchange(last_urgency_, bundle.urgency)) {
    const auto end = std::stable_partition(position, bundles_.end(), std::mem_fn(&QueuedBundle::is_document));
    for (; position != end; ++position) position->urgency = bundle.urgency;
  }
  bundles_.insert(position, std::move(bundle));
}

std::optional<OutboundBundle> BundleQueue::take_bundle(BitRate send_rate) {
  if (bundles_.empty()) {
    update_limit(send_rate, 0);
    return std::nullopt;
  }
  OutboundBundle outbound = std::move(bundles_.front());
  bundles_.pop_front();
  taken_bytes_ += outbound.bundle.size();
  update_limit(send_rate, outbound.bundle.size());
  return outbound;
}

// unsent_bytes were taken, but the pacer has yet to send them.
void BundleQueue::update_limit(BitRate send_rate, std::uint64_t unsent_bytes) {
  const std::uint64_t lead_bytes =
      std::clamp<std::uint64_t>(compute_capacity_bytes(send_rate, kLeadTime), 1, kMaximumLeadBytes);
  limit_timer_.cancel();
  if (unsent_bytes >= lead_bytes)
    return limit_timer_.arm_after(
        compute_transmission_time(unsent_bytes - lead_bytes, send_rate).value_or(0s));
  const std::uint64_t limit_bytes = taken_bytes_ + lead_bytes - unsent_bytes;
  if (limit_bytes_ <= taken_bytes_ || limit_bytes > limit_bytes_ + lead_bytes / kRefillsPerLeadTime)
    set_limit(limit_bytes);
}

void BundleQueue::set_limit(std::uint64_t limit_bytes) {
  limit_bytes_ = limit_bytes;
  announce_limit_({taken_bytes_, limit_bytes});
}

}  // namespace obt
