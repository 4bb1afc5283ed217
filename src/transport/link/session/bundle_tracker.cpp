#include "transport/link/session/bundle_tracker.h"

namespace obt {
namespace {

using BlindInterval = std::chrono::duration<std::int64_t, std::ratio<1, 20>>;

}  // namespace

std::optional<OutboundBundle> BundleTracker::take_bundle() {
  // Cleared before the call, because the client may call notify_bundle_ready() from within it.
  if (!std::exchange(may_have_bundle_, false)) return std::nullopt;
  std::optional<OutboundBundle> bundle = client_.take_bundle(peer_);
  if (!bundle) return std::nullopt;
  may_have_bundle_ = true;
  take_times_.emplace(bundle->token, loop_.get_time());
  if (!path_.has_feedback) {
    blind_end_tokens_[std::chrono::ceil<BlindInterval>(loop_.get_time())] = bundle->token + 1;
  }
  return bundle;
}

void BundleTracker::handle_bundle_outcome(std::uint64_t token, BundleOutcome outcome) {
  if (take_times_.erase(token) > 0) client_.handle_bundle_outcome(peer_, token, outcome);
}

void BundleTracker::handle_partial_delivery(std::uint64_t token, const IntervalSet& ranges) {
  if (take_times_.contains(token)) client_.handle_partial_delivery(peer_, token, ranges);
}

void BundleTracker::report_blind_loss(MonotonicTime end_time) {
  const auto end_tokens = std::exchange(blind_end_tokens_, {});
  const auto first_later = end_tokens.upper_bound(end_time);
  if (first_later == end_tokens.begin()) return;
  const std::uint64_t first_outstanding = take_times_.empty() ? UINT64_MAX : take_times_.begin()->first;
  client_.handle_blind_loss(peer_, std::min(std::prev(first_later)->second, first_outstanding));
}

void BundleTracker::report_lost_since(MonotonicTime take_time) {
  while (has_outstanding_bundles() && take_times_.rbegin()->second >= take_time) {
    handle_bundle_outcome(take_times_.rbegin()->first, BundleOutcome::kProbablyLost);
  }
}

void BundleTracker::report_unknown_outcomes() {
  while (has_outstanding_bundles())
    handle_bundle_outcome(take_times_.begin()->first, BundleOutcome::kUnknown);
}

}  // namespace obt
