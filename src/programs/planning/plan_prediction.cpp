#include "programs/planning/plan_prediction.h"

#include <cmath>
#include <numeric>
#include <set>

#include "base/core/split_mix.h"

namespace obt {
namespace {

constexpr std::size_t kSampledWaitCount = 100'000;
constexpr std::size_t kMinimumTrialCount = 4;
constexpr std::size_t kMaximumTrialCount = 400;
constexpr Duration kLongestUnscoredTail = 6h;
constexpr int kPeriodPerUnscoredTail = 5;
constexpr double kPublishedBytesPerSecond = 1e9;

// Times are seconds from the start of the period.
struct Segment {
  double start = 0;
  double end = 0;
  double bytes_per_second = 0;
  std::size_t pass_index = 0;
};

class WaitSampler {
 public:
  explicit WaitSampler(const SchedulingProblem& problem)
      : problem_(problem),
        end_(to_seconds(problem.period.get_duration())),
        last_scored_time_(problem.period.end - std::min(kLongestUnscoredTail, problem.period.get_duration() /
                                                                                  kPeriodPerUnscoredTail)) {}

  // One seed gives every plan the same push times and failed passes.
  void run_trial(const Traffic& traffic, std::span<const Segment> segments, std::uint64_t seed) {
    SplitMix64 random(~seed);
    double sent_time = 0;
    double visible_time = 0;
    std::optional<double> safe_push_time;
    for (const ExpectedPush& push : traffic.pushes) {
      if (push.time > last_scored_time_) break;
      const double offset = to_seconds(push.spread) * (2 * random.draw_fraction() - 1);
      const double push_time = std::clamp(to_seconds(push.time - problem_.period.start) + offset, 0.0, end_);
      sent_time = send_bytes(segments, std::max(sent_time, push_time), push.payload_bytes, seed);
      if (push.kind == PushKind::kBacklog) continue;
      const double previous_visible_time = std::exchange(
          visible_time, std::min(end_, sent_time + push.payload_bytes / kPublishedBytesPerSecond));
      waits_.push_back(visible_time - push_time);
      if (std::isinf(sent_time)) ++unfinished_count_;
      if (safe_push_time) {
        age_seconds_ += visible_time - previous_visible_time;
        age_integral_ += (visible_time - previous_visible_time) *
                         (std::midpoint(previous_visible_time, visible_time) - *safe_push_time);
      }
      safe_push_time = push_time;
    }
  }

  Prediction summarize_trials() {
    Prediction prediction;
    if (waits_.empty()) return prediction;
    std::ranges::sort(waits_);
    prediction.mean_wait = from_seconds(std::reduce(waits_.begin(), waits_.end()) / waits_.size());
    prediction.p99_wait = from_seconds(waits_[waits_.size() * 99 / 100]);
    prediction.unfinished_fraction = unfinished_count_ / waits_.size();
    if (age_seconds_ > 0) prediction.mean_safe_age = from_seconds(age_integral_ / age_seconds_);
    return prediction;
  }

 private:
  // Returns the time of the last byte, or infinity. Removes the segments that are over by then.
  double send_bytes(std::span<const Segment>& segments, double time, double size_bytes,
                    std::uint64_t seed) const {
    for (; !segments.empty(); segments = segments.subspan(1)) {
      const Segment& segment = segments.front();
      if (segment.end <= time || is_failed(segment.pass_index, seed)) continue;
      time = std::max(time, segment.start);
      const double capacity_bytes = (segment.end - time) * segment.bytes_per_second;
      if (capacity_bytes >= size_bytes) return time + size_bytes / segment.bytes_per_second;
      size_bytes -= capacity_bytes;
    }
    return INFINITY;
  }

  bool is_failed(std::size_t pass_index, std::uint64_t seed) const {
    return SplitMix64(compute_split_mix(seed, pass_index)).draw_fraction() <
           problem_.stations[problem_.passes[pass_index].station].failure_probability;
  }

  const SchedulingProblem& problem_;
  double end_;
  WallTime last_scored_time_;
  std::vector<double> waits_;
  double unfinished_count_ = 0;
  double age_seconds_ = 0;
  double age_integral_ = 0;
};

struct RateChange {
  WallTime time;
  bool is_start = false;
  std::pair<BitRate, std::size_t> rate_and_pass;

  auto operator<=>(const RateChange&) const = default;
};

void append_fastest_rows(std::vector<RateChange>& changes, std::vector<Reservation>& reservations) {
  std::ranges::sort(changes);
  std::set<std::pair<BitRate, std::size_t>> open_rows;
  WallTime time;
  for (const RateChange& change : changes) {
    if (!open_rows.empty() && time < change.time)
      reservations.push_back({open_rows.rbegin()->second, {time, change.time}});
    time = change.time;
    if (change.is_start) {
      open_rows.insert(change.rate_and_pass);
    } else {
      open_rows.erase(change.rate_and_pass);
    }
  }
}

}  // namespace

Prediction predict_plan(const SchedulingProblem& problem, std::span<const Traffic> traffic,
                        std::span<const Reservation> reservations) {
  const double day_count = problem.period.count_days();
  std::vector<std::vector<Segment>> segments(traffic.size());
  std::vector<double> daily_uplink_bytes(traffic.size());
  double antenna_seconds = 0;
  for (const auto& [index, interval] : reservations) {
    const Pass pass = clip_pass(problem.passes[index], interval.start, interval.end);
    antenna_seconds += to_seconds(interval.get_duration());
    daily_uplink_bytes[pass.node] +=
        compute_pass_bytes(pass, &Contact::uplink) * problem.get_goodput_fraction() / day_count;
    for (const Contact& row : pass.rows) {
      segments[pass.node].push_back(
          {to_seconds(row.start - problem.period.start), to_seconds(row.end - problem.period.start),
           compute_capacity_bytes(row.downlink, 1s) * problem.get_goodput_fraction(), index});
    }
  }

  std::size_t push_count = 1;
  for (const Traffic& node_traffic : traffic) push_count += node_traffic.pushes.size();
  const std::size_t trial_count =
      std::clamp(kSampledWaitCount / push_count, kMinimumTrialCount, kMaximumTrialCount);
  WaitSampler sampler(problem);
  for (std::size_t node = 0; node < traffic.size(); ++node) {
    std::ranges::stable_sort(segments[node], {}, &Segment::start);
    for (std::size_t trial = 0; trial < trial_count; ++trial)
      sampler.run_trial(traffic[node], segments[node], compute_split_mix(compute_split_mix(0, node), trial));
  }
  Prediction prediction = sampler.summarize_trials();
  prediction.daily_antenna_minutes = antenna_seconds / 60 / day_count;
  prediction.mean_daily_uplink_bytes =
      std::reduce(daily_uplink_bytes.begin(), daily_uplink_bytes.end()) / traffic.size();
  prediction.minimum_daily_uplink_bytes = std::ranges::min(daily_uplink_bytes);
  return prediction;
}

std::vector<Reservation> book_without_limits(const SchedulingProblem& problem) {
  std::vector<std::vector<RateChange>> changes_by_node(problem.traffic.size());
  for (std::size_t index = 0; index < problem.passes.size(); ++index) {
    for (const Contact& row : problem.passes[index].rows) {
      changes_by_node[row.node].push_back({row.start, true, {row.downlink, index}});
      changes_by_node[row.node].push_back({row.end, false, {row.downlink, index}});
    }
  }
  std::vector<Reservation> reservations;
  for (std::vector<RateChange>& changes : changes_by_node) append_fastest_rows(changes, reservations);
  return reservations;
}

}  // namespace obt
