#include "archive/status/storage_monitor.h"

#include <cmath>

#include "custody/store/disk_problems.h"
#include "custody/store/node_records.h"

namespace obt {
namespace {

constexpr std::string_view kPushTotalsRecord = "push_totals";
constexpr std::size_t kReportedExampleCount = 3;
constexpr double kFullStorageFraction = 0.9;
constexpr Duration kStorageCheckInterval = 2s;
// Usage rises with each checkpoint and falls with each pass, so only the trend of many orbits predicts.
constexpr Duration kTrendDuration = 24h;
constexpr std::size_t kMinimumSampleCount = 5;
constexpr std::size_t kMaximumSampleCount = 256;

std::string_view get_storage_remedy(Role role) {
  if (role == Role::kOrbital)
    return "Delete files from its inbox, abandon old pushes, or book more contacts.";
  return role == Role::kStation ? "Restore its path to the archive, or raise its storage_bytes."
                                : "Resolve what keeps files from being published, or enlarge its disk.";
}

}  // namespace

std::optional<Problem> find_storage_problem(const NodeSummary& summary, Role role) {
  const std::uint64_t pinned_bytes = summary.get_pinned_bytes();
  if (pinned_bytes < kFullStorageFraction * summary.capacity_bytes) return std::nullopt;
  if (summary.capacity_bytes == 0)
    return Problem{.message = "its disk has no free space", .remedy = "Delete other files from that disk."};
  const double percent = std::floor(100.0 * pinned_bytes / std::max(summary.capacity_bytes, pinned_bytes));
  return Problem{
      .message = fmt::format("{:.0f}% of its storage is full of data that cannot be evicted", percent),
      .remedy = std::string(get_storage_remedy(role))};
}

StorageMonitor::StorageMonitor(const NodeContext& context, const StorageBudget& storage)
    : context_(context),
      storage_(storage),
      earlier_totals_(read_node_record<PushTotals>(context.store, kPushTotalsRecord)),
      sample_interval_(kStorageCheckInterval) {
  check_timer_.arm_after(kStorageCheckInterval);
}

NodeSummary StorageMonitor::summarize_node() const {
  return {.node = context_.self,
          .update_time = context_.get_wall_time(),
          .plan_version = context_.plan->get_version(),
          .capacity_bytes = storage_.get_capacity_bytes(),
          .used_bytes = storage_.get_used_bytes(),
          .evictable_bytes = storage_.get_evictable_bytes(),
          .problems = context_.problems.list_problems(kReportedExampleCount),
          .version = OBT_VERSION,
          .key_id = context_.keys.get_key_id(),
          .accepted_key_ids = context_.keys.list_accepted_key_ids(),
          .public_keys_id = context_.keys.get_public_keys_id(),
          .growth_bytes_per_second = growth_bytes_per_second_,
          .push_totals = get_push_totals(),
          .fleet_version = context_.fleet_version,
          .key_proposal = context_.key_proposal,
          .payload_key_ids = context_.is_gateway(context_.self) ? context_.keys.list_payload_key_ids()
                                                                : std::vector<KeyId>(),
          .follows_introduced_links = true};
}

PushTotals StorageMonitor::get_push_totals() const {
  return {earlier_totals_.file_bytes + context_.counters.pushed_file_bytes,
          earlier_totals_.payload_bytes + context_.counters.pushed_payload_bytes};
}

void StorageMonitor::check_storage() {
  check_timer_.arm_after(kStorageCheckInterval);
  check_corruption();
  const NodeSummary summary = summarize_node();
  if (const auto problem = find_storage_problem(summary, context_.cluster.get_node(context_.self).role)) {
    context_.problems.report_problem(kStorageNearlyFull, *problem);
  } else {
    context_.problems.clear_problem(kStorageNearlyFull);
  }
  if (std::exchange(saved_file_bytes_, summary.push_totals.file_bytes) != summary.push_totals.file_bytes)
    put_node_record(context_.store, kPushTotalsRecord, summary.push_totals);
  if (samples_.empty() || context_.get_time() - samples_.back().time >= sample_interval_)
    add_sample(summary.get_pinned_bytes());
}

void StorageMonitor::check_corruption() {
  constexpr const char* kSubject = "discarded";  // The store reports what it can repair.
  const std::uint64_t corrupt_bytes = context_.counters.corrupt_bytes;
  if (std::exchange(reported_corrupt_bytes_, corrupt_bytes) != corrupt_bytes) {
    corruption_expiry_ = context_.get_time() + kCorruptionLifetime;
    context_.problems.report_problem(
        kDataCorrupted, {.subject = kSubject,
                         .message = fmt::format("{} bytes were corrupt and were discarded", corrupt_bytes),
                         .remedy = kCorruptionRemedy});
  } else if (context_.get_time() >= corruption_expiry_) {
    context_.problems.clear_problem(kDataCorrupted, kSubject);
  }
}

// The growth is the least-squares slope of evenly spaced samples.
void StorageMonitor::add_sample(std::uint64_t pinned_bytes) {
  samples_.push_back({context_.get_time(), pinned_bytes});
  while (samples_.back().time - samples_.front().time > kTrendDuration) samples_.pop_front();
  if (samples_.size() > kMaximumSampleCount) {
    for (std::size_t index = 0; 2 * index < samples_.size(); ++index) samples_[index] = samples_[2 * index];
    samples_.resize((samples_.size() + 1) / 2);
    sample_interval_ *= 2;
  }
  growth_bytes_per_second_ = 0;
  if (samples_.size() < kMinimumSampleCount || pinned_bytes <= samples_.front().pinned_bytes) return;
  const auto get_seconds = [this](const Sample& sample) {
    return to_seconds(sample.time - samples_[0].time);
  };
  double mean_seconds = 0;
  for (const Sample& sample : samples_) mean_seconds += get_seconds(sample) / samples_.size();
  double covariance = 0;
  double variance = 0;
  for (const Sample& sample : samples_) {
    const double deviation = get_seconds(sample) - mean_seconds;
    covariance += deviation * sample.pinned_bytes;
    variance += deviation * deviation;
  }
  // Usage that only rises has at most 1.5 times its mean slope. More comes from a peak that has passed.
  const double mean_slope = (pinned_bytes - samples_.front().pinned_bytes) / get_seconds(samples_.back());
  growth_bytes_per_second_ = std::clamp(covariance / variance, 0.0, 1.5 * mean_slope);
}

}  // namespace obt
