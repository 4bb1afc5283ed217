#include "programs/planning/plan_prediction.h"

#include <cmath>
#include <numeric>
#include <set>

#include "base/core/parallel_jobs.h"
#include "base/core/split_mix.h"

namespace obt {
namespace {

constexpr std::size_t kSampledWaitCount = 100'000;
constexpr std::size_t kMinimumTrialCount = 4;
constexpr std::size_t kMaximumTrialCount = 400;
constexpr Duration kLongestUnscoredTail = 6h;
constexpr int kPeriodPerUnscoredTail = 5;
constexpr double kPublishedBytesPerSecond = 1e9;
constexpr double kLowestBytesPerSecond = 0.001;  // Less is the rounding error of a sum of rates.

// Times are seconds from the start of the period.
struct CapacityChange {
  double time = 0;
  double bytes_per_second = 0;  // Negative at the end of a row.
  std::size_t pass_index = 0;
};

struct SampledPush {
  double time = 0;
  double remaining_bytes = 0;
  double sent_time = INFINITY;
};

// A node, or a crosslink group.
struct PushQueue {
  std::vector<std::uint32_t> nodes;
  double node_bytes_per_second = INFINITY;
  std::vector<const Reservation*> reservations;
};

// Serves pushes in the order of their times, each at up to node_bytes_per_second.
class FluidServer {
 public:
  FluidServer(std::vector<SampledPush*> pushes, double node_bytes_per_second)
      : pushes_(std::move(pushes)), node_bytes_per_second_(node_bytes_per_second) {
    std::ranges::stable_sort(pushes_, {}, &SampledPush::time);
  }

  void serve_until(double end_time, double bytes_per_second) {
    while (time_ < end_time) {
      for (; next_index_ < pushes_.size() && pushes_[next_index_]->time <= time_; ++next_index_)
        waiting_.push_back(pushes_[next_index_]);
      double next_time =
          next_index_ < pushes_.size() ? std::min(end_time, pushes_[next_index_]->time) : end_time;
      visit_served_pushes(bytes_per_second, [&](const SampledPush& push, double rate) {
        next_time = std::min(next_time, time_ + push.remaining_bytes / rate);
      });
      bool has_completion = false;
      visit_served_pushes(bytes_per_second, [&](SampledPush& push, double rate) {
        if (time_ + push.remaining_bytes / rate <= next_time) {
          push.sent_time = next_time;
          has_completion = true;
        }
        push.remaining_bytes -= rate * (next_time - time_);
      });
      if (has_completion)
        std::erase_if(waiting_, [](const SampledPush* push) { return !std::isinf(push->sent_time); });
      time_ = next_time;
    }
  }

 private:
  void visit_served_pushes(double bytes_per_second, const auto& visit) {
    for (auto push = waiting_.begin(); push != waiting_.end() && bytes_per_second >= kLowestBytesPerSecond;
         ++push) {
      visit(**push, std::min(bytes_per_second, node_bytes_per_second_));
      bytes_per_second -= node_bytes_per_second_;
    }
  }

  std::vector<SampledPush*> pushes_;
  double node_bytes_per_second_;
  std::size_t next_index_ = 0;
  std::vector<SampledPush*> waiting_;
  double time_ = 0;
};

struct WaitSamples {
  std::vector<double> waits;
  double unfinished_count = 0;
  double age_seconds = 0;
  double age_integral = 0;
};

class QueueSampler {
 public:
  QueueSampler(const SchedulingProblem& problem, std::span<const Traffic> traffic, const PushQueue& queue)
      : problem_(problem),
        traffic_(traffic),
        queue_(queue),
        end_(to_seconds(problem.period.get_duration())),
        last_scored_time_(problem.period.end - std::min(kLongestUnscoredTail, problem.period.get_duration() /
                                                                                  kPeriodPerUnscoredTail)) {
    for (const Reservation* reservation : queue.reservations) {
      for (const Contact& row : problem.passes[reservation->pass_index].rows) {
        const WallTime start = std::max(row.start, reservation->interval.start);
        const WallTime end = std::min(row.end, reservation->interval.end);
        if (start >= end) continue;
        const double rate = std::min(queue.node_bytes_per_second, compute_capacity_bytes(row.downlink, 1s) *
                                                                      problem.get_goodput_fraction());
        changes_.push_back({to_seconds(start - problem.period.start), rate, reservation->pass_index});
        changes_.push_back({to_seconds(end - problem.period.start), -rate, reservation->pass_index});
        uplink_bytes_ += compute_capacity_bytes(row.uplink, end - start) * problem.get_goodput_fraction();
      }
    }
    std::ranges::stable_sort(changes_, {}, &CapacityChange::time);
  }

  double get_uplink_bytes() const { return uplink_bytes_; }

  // One seed gives every plan the same push times and failed passes.
  void run_trial(std::uint64_t seed, WaitSamples& samples) const {
    SplitMix64 random(~seed);
    std::vector<std::vector<SampledPush>> pushes(queue_.nodes.size());
    std::vector<SampledPush*> all_pushes;
    for (std::size_t index = 0; index < pushes.size(); ++index) {
      double time = 0;
      for (const ExpectedPush& push : traffic_[queue_.nodes[index]].pushes) {
        if (push.time > last_scored_time_) break;
        const double offset = to_seconds(push.spread) * (2 * random.draw_fraction() - 1);
        time = std::clamp(to_seconds(push.time - problem_.period.start) + offset, time, end_);
        pushes[index].push_back({time, push.payload_bytes});
      }
      for (SampledPush& push : pushes[index]) all_pushes.push_back(&push);
    }
    FluidServer server(std::move(all_pushes), queue_.node_bytes_per_second);
    double bytes_per_second = 0;
    for (const CapacityChange& change : changes_) {
      if (is_failed(change.pass_index, seed)) continue;
      server.serve_until(change.time, bytes_per_second);
      bytes_per_second += change.bytes_per_second;
    }
    for (std::size_t index = 0; index < pushes.size(); ++index)
      record_waits(traffic_[queue_.nodes[index]], pushes[index], samples);
  }

 private:
  void record_waits(const Traffic& traffic, std::span<const SampledPush> pushes, WaitSamples& samples) const {
    double visible_time = 0;
    std::optional<double> safe_push_time;
    for (std::size_t index = 0; index < pushes.size(); ++index) {
      if (traffic.pushes[index].kind == PushKind::kBacklog) continue;
      const SampledPush& push = pushes[index];
      const double publication_seconds = traffic.pushes[index].payload_bytes / kPublishedBytesPerSecond;
      const double previous_time =
          std::exchange(visible_time, std::clamp(push.sent_time + publication_seconds, visible_time, end_));
      samples.waits.push_back(visible_time - push.time);
      if (std::isinf(push.sent_time)) ++samples.unfinished_count;
      if (safe_push_time) {
        samples.age_seconds += visible_time - previous_time;
        samples.age_integral +=
            (visible_time - previous_time) * (std::midpoint(previous_time, visible_time) - *safe_push_time);
      }
      safe_push_time = push.time;
    }
  }

  bool is_failed(std::size_t pass_index, std::uint64_t seed) const {
    return SplitMix64(compute_split_mix(seed, pass_index)).draw_fraction() <
           problem_.stations[problem_.passes[pass_index].station].failure_probability;
  }

  const SchedulingProblem& problem_;
  std::span<const Traffic> traffic_;
  const PushQueue& queue_;
  double end_;
  WallTime last_scored_time_;
  std::vector<CapacityChange> changes_;
  double uplink_bytes_ = 0;
};

std::vector<PushQueue> list_queues(const SchedulingProblem& problem,
                                   std::span<const Reservation> reservations) {
  std::vector<PushQueue> queues;
  std::vector<std::optional<std::size_t>> queue_indexes(problem.traffic.size());
  for (const CrosslinkGroup& group : problem.groups) {
    for (const std::uint32_t node : group.nodes) queue_indexes[node] = queues.size();
    queues.push_back(
        {group.nodes, compute_capacity_bytes(group.node_rate, 1s) * problem.get_goodput_fraction()});
  }
  for (std::uint32_t node = 0; node < queue_indexes.size(); ++node) {
    if (queue_indexes[node]) continue;
    queue_indexes[node] = queues.size();
    queues.push_back({{node}});
  }
  for (const Reservation& reservation : reservations)
    queues[*queue_indexes[problem.passes[reservation.pass_index].node]].reservations.push_back(&reservation);
  return queues;
}

Prediction summarize_samples(std::span<const WaitSamples> queue_samples) {
  WaitSamples total;
  std::vector<double>& waits = total.waits;
  for (const WaitSamples& samples : queue_samples) {
    waits.insert(waits.end(), samples.waits.begin(), samples.waits.end());
    total.unfinished_count += samples.unfinished_count;
    total.age_seconds += samples.age_seconds;
    total.age_integral += samples.age_integral;
  }
  Prediction prediction;
  if (waits.empty()) return prediction;
  std::ranges::sort(waits);
  prediction.mean_wait = from_seconds(std::reduce(waits.begin(), waits.end()) / waits.size());
  prediction.p99_wait = from_seconds(waits[waits.size() * 99 / 100]);
  prediction.unfinished_fraction = total.unfinished_count / waits.size();
  if (total.age_seconds > 0) prediction.mean_safe_age = from_seconds(total.age_integral / total.age_seconds);
  return prediction;
}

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
    if (!open_rows.empty() && time < change.time) {
      const std::size_t index = open_rows.rbegin()->second;
      if (reservations.empty() || reservations.back().pass_index != index ||
          reservations.back().interval.end != time)
        reservations.push_back({index, {time, time}});
      reservations.back().interval.end = change.time;
    }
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
  std::size_t push_count = 1;
  for (const Traffic& node_traffic : traffic) push_count += node_traffic.pushes.size();
  const std::size_t trial_count =
      std::clamp(kSampledWaitCount / push_count, kMinimumTrialCount, kMaximumTrialCount);
  const std::vector<PushQueue> queues = list_queues(problem, reservations);
  std::vector<WaitSamples> samples(queues.size());
  std::vector<double> daily_uplink_bytes(traffic.size());
  run_parallel_jobs(queues.size(), [&](std::size_t index) {
    const std::vector<std::uint32_t>& nodes = queues[index].nodes;
    const QueueSampler sampler(problem, traffic, queues[index]);
    for (std::size_t trial = 0; trial < trial_count; ++trial)
      sampler.run_trial(compute_split_mix(compute_split_mix(0, nodes.front()), trial), samples[index]);
    for (const std::uint32_t node : nodes)
      daily_uplink_bytes[node] = sampler.get_uplink_bytes() / nodes.size() / day_count;
  });
  Prediction prediction = summarize_samples(samples);
  for (const Reservation& reservation : reservations)
    prediction.daily_antenna_minutes += to_seconds(reservation.interval.get_duration()) / 60 / day_count;
  prediction.mean_daily_uplink_bytes =
      std::reduce(daily_uplink_bytes.begin(), daily_uplink_bytes.end()) / traffic.size();
  prediction.minimum_daily_uplink_bytes = std::ranges::min(daily_uplink_bytes);
  return prediction;
}

std::vector<Reservation> book_without_limits(const SchedulingProblem& problem) {
  std::vector<std::vector<std::size_t>> passes_by_node(problem.traffic.size());
  for (std::size_t index = 0; index < problem.passes.size(); ++index)
    passes_by_node[problem.passes[index].node].push_back(index);
  std::vector<std::vector<Reservation>> reservations_by_node(problem.traffic.size());
  run_parallel_jobs(passes_by_node.size(), [&](std::size_t node) {
    std::vector<RateChange> changes;
    for (const std::size_t index : passes_by_node[node]) {
      for (const Contact& row : problem.passes[index].rows) {
        changes.push_back({row.start, true, {row.downlink, index}});
        changes.push_back({row.end, false, {row.downlink, index}});
      }
    }
    append_fastest_rows(changes, reservations_by_node[node]);
  });
  std::vector<Reservation> reservations;
  for (const std::vector<Reservation>& part : reservations_by_node)
    reservations.insert(reservations.end(), part.begin(), part.end());
  return reservations;
}

}  // namespace obt
