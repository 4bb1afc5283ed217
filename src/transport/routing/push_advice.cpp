#include "transport/routing/push_advice.h"

#include <algorithm>
#include <set>

#include "format/plan/relayed_contacts.h"
#include "transport/routing/capacity_model.h"

namespace obt {
namespace {

constexpr double kDefaultIngestBytesPerSecond = 500e6;
constexpr std::uint64_t kMinimumMeasuredPushBytes = 32 * kMebibyte;  // Syncs dominate a smaller push.
constexpr std::size_t kMeasuredPushCount = 4;
constexpr Duration kIngestLatency = 1s;
constexpr std::size_t kMaximumCandidatePassCount = 4096;
constexpr std::size_t kInitialEtaPassCount = 256;
constexpr double kEtaCapacityFactor = 2;  // Covers kShortPassSizeFactor, and smaller passes later.
// A push that barely fits, or that has no other pass soon, waits long if its first pass is short or fails.
constexpr double kShortPassProbability = 0.3;
constexpr double kShortPassSizeFactor = 1.1;
constexpr double kFailedPassProbability = 0.1;
constexpr double kRequiredGainFraction = 0.05;  // For a later time to replace an earlier one.

struct Candidate {
  WallTime push_time;
  std::optional<WallTime> eta;
  std::optional<WallTime> short_pass_eta;
  std::optional<WallTime> failed_pass_eta;
};

class Advisor {
 public:
  Advisor(const ClusterConfig& cluster, const ContactPlan& plan, const AdviceRequest& request)
      : cluster_(cluster),
        plan_(plan),
        request_(request),
        passes_(list_reachable_passes(plan, request.node, request.now, kMaximumCandidatePassCount)) {}

  // The wait falls while no pass is open, so the best time is just before a pass or at an end of the window.
  std::vector<Candidate> list_candidates() const {
    std::set<WallTime> times = {request_.now};
    for (const Pass& pass : passes_)
      times.insert(
          std::clamp(pass.start - request_.ingest_time, request_.now, request_.now + request_.window));
    std::vector<Candidate> candidates;
    for (const WallTime time : times) {
      // The work is the product of the two counts.
      if (candidates.size() * eta_pass_count_ > kMaximumCandidatePassCount * kInitialEtaPassCount) break;
      const WallTime ready_time = time + request_.ingest_time;
      const double size_bytes = estimate_backlog_bytes(ready_time) + request_.payload_bytes;
      const auto pass =
          std::ranges::find_if(passes_, [&](const Pass& other) { return other.end > ready_time; });
      candidates.push_back(
          {time, compute_eta(ready_time, size_bytes, eta_pass_count_),
           compute_eta(ready_time, size_bytes * kShortPassSizeFactor, eta_pass_count_),
           pass == passes_.end() ? std::nullopt : compute_eta(pass->end, size_bytes, eta_pass_count_)});
    }
    return candidates;
  }

 private:
  std::size_t count_required_passes() const {
    for (std::size_t count = kInitialEtaPassCount;; count *= 2) {
      const std::vector<Pass> passes = list_reachable_passes(plan_, request_.node, request_.now, count);
      if (passes.size() < count ||
          compute_eta(request_.now, kEtaCapacityFactor * (request_.backlog_bytes + request_.payload_bytes),
                      count))
        return count;
    }
  }

  double estimate_backlog_bytes(WallTime time) const {
    double capacity_bytes = 0;
    for (const Pass& pass : passes_)
      capacity_bytes += compute_pass_bytes(clip_pass(pass, request_.now, time), &Contact::downlink);
    return std::max(0.0,
                    request_.backlog_bytes - capacity_bytes * kPayloadFraction * (1 - kTypicalLossFraction));
  }

  std::optional<WallTime> compute_eta(WallTime ready_time, double size_bytes, std::size_t pass_count) const {
    const std::unique_ptr<Scheduler> scheduler = create_scheduler(cluster_, request_.node);
    scheduler->set_plan(std::make_shared<ContactPlan>(
        0, plan_.list_upcoming_pass_rows(request_.node, ready_time, pass_count),
        RelayPlan{.relayed_contacts = list_relayed_contacts(plan_, request_.node, ready_time, pass_count)}));
    const TransferDemand demand{.size_bytes = request_.payload_bytes,
                                .remaining_bytes = static_cast<std::uint64_t>(std::min(size_bytes, 0x1p63)),
                                .file_bytes = request_.size_bytes};
    return scheduler->compute_schedule(ready_time, Direction::kPush, {&demand, 1}).bookings.front().eta;
  }

  const ClusterConfig& cluster_;
  const ContactPlan& plan_;
  const AdviceRequest& request_;
  std::vector<Pass> passes_;
  std::size_t eta_pass_count_ = count_required_passes();
};

}  // namespace

void IngestMeter::record_push(std::uint64_t size_bytes, Duration duration) {
  if (size_bytes < kMinimumMeasuredPushBytes) return;
  const std::scoped_lock lock(mutex_);
  if (byte_rates_.size() == kMeasuredPushCount) byte_rates_.pop_front();
  byte_rates_.push_back(size_bytes / to_seconds(duration));
}

// The slowest rate counts, because a push that is ready late loses part of its pass.
Duration IngestMeter::estimate_ingest_time(std::uint64_t size_bytes) const {
  constexpr double kMaximumSeconds = 365 * 86400.0;
  const std::scoped_lock lock(mutex_);
  const double rate = byte_rates_.empty() ? kDefaultIngestBytesPerSecond : std::ranges::min(byte_rates_);
  return kIngestLatency + from_seconds(std::min(size_bytes / rate, kMaximumSeconds));
}

PushAdvice advise_push(const ClusterConfig& cluster, const ContactPlan& plan, const AdviceRequest& request) {
  std::vector<Candidate> candidates = Advisor(cluster, plan, request).list_candidates();
  PushAdvice advice{.push_time = request.now, .immediate_eta = candidates.front().eta};
  std::erase_if(candidates, [](const Candidate& candidate) { return !candidate.eta; });
  // Where the plan ends before a delayed push would finish, the longest known delay stands in.
  Duration longest_delay{};
  for (const Candidate& candidate : candidates)
    longest_delay = std::max(
        longest_delay,
        *std::max({candidate.eta, candidate.short_pass_eta, candidate.failed_pass_eta}) - *candidate.eta);
  double best_wait_seconds = kUnlimited;
  for (const Candidate& candidate : candidates) {
    const auto get_delay_seconds = [&](std::optional<WallTime> eta) {
      return to_seconds(eta ? *eta - *candidate.eta : longest_delay);
    };
    const double wait_seconds = to_seconds(*candidate.eta - candidate.push_time) +
                                kShortPassProbability * get_delay_seconds(candidate.short_pass_eta) +
                                kFailedPassProbability * get_delay_seconds(candidate.failed_pass_eta);
    if (wait_seconds >= best_wait_seconds * (1 - kRequiredGainFraction)) continue;
    best_wait_seconds = wait_seconds;
    advice.push_time = candidate.push_time;
    advice.eta = candidate.eta;
  }
  return advice;
}

}  // namespace obt
