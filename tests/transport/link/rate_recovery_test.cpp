// The property that a link's rate returns within 2 s after any disturbance of delay, loss, rate or
// scheduling. OBT_RECOVERY_SEEDS=FIRST..END runs other seeds.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cmath>

#include "base/core/parallel_jobs.h"
#include "transport/link/test_network.h"

namespace obt {
namespace {

constexpr Duration kDisturbanceStart = 3s;
constexpr Duration kRecoveryDuration = 2s;
constexpr Duration kMeasurementDuration = 2s;
constexpr double kMinimumUtilization = 0.9;
// Lower, because it excludes the headers and counts only complete bundles.
constexpr double kMinimumEfficiency = 0.75;

enum class DisturbanceKind { kDelayRamp, kDelayStep, kJitter, kLoss, kRate, kStalls };
constexpr std::array kDisturbanceNames = {"delay_ramp", "delay_step", "jitter", "loss", "rate", "stalls"};

struct Disturbance {
  DisturbanceKind kind = DisturbanceKind::kDelayRamp;
  bool is_reverse = false;  // It affects the receiver and its reports.
  Duration duration{};
  double magnitude = 0;  // Seconds per second, seconds, or a fraction, depending on `kind`.
};

struct RecoveryCase {
  std::uint64_t seed = 1;
  NodeId sender = kOrbital;
  NodeId receiver = kStation;
  ChannelWindow forward{.rate = BitRate::from_mbps(50), .delay = 20ms};
  BitRate reverse_rate = BitRate::from_mbps(20);
  double plan_ratio = 1;  // The planned forward rate over the real one.
  bool is_idle = false;   // The sender has no data until the disturbances end.
  std::vector<Disturbance> disturbances;
};

RecoveryCase draw_case(std::uint64_t seed) {
  SeededRandom random(seed);
  const auto draw_logarithmic = [&](double minimum, double maximum) {
    return minimum * std::pow(maximum / minimum, random.draw_real(0, 1));
  };
  RecoveryCase result{.seed = seed};
  std::tie(result.sender, result.receiver) = random.draw_element(std::vector<std::pair<NodeId, NodeId>>{
      {kOrbital, kStation}, {kOrbital, kStation}, {kStation, kOrbital}, {kStation, kArchive}});
  const bool is_ground = result.receiver == kArchive;
  result.forward = {.rate = BitRate::from_mbps(draw_logarithmic(8, 300)),
                    .loss_fraction = random.draw_real(0, is_ground ? 0.01 : 0.08),
                    .delay = random.draw_duration(is_ground ? 2ms : 20ms, 40ms)};
  if (!is_ground) {
    result.forward.limiter = random.draw_element(
        std::vector<RateLimiter>{{}, {}, {}, {500ms}, {5ms}, {2ms, LimiterKind::kPolicer}});
  }
  result.reverse_rate = is_ground ? result.forward.rate : BitRate::from_mbps(draw_logarithmic(1, 20));
  result.plan_ratio = random.draw_element(std::vector{1.0, 1.0, 0.5, 2.0});
  result.is_idle = random.draw_bool(0.3);
  const std::array<std::pair<double, double>, kDisturbanceNames.size()> magnitude_ranges{
      {{0.05, 3}, {0.01, 3}, {0.005, 0.5}, {0.15, 1}, {0.0003, 0.7}, {0.01, 3}}};
  do {
    const std::size_t index = random.draw_integer(0, magnitude_ranges.size() - 1);
    result.disturbances.push_back({static_cast<DisturbanceKind>(index), random.draw_bool(0.4),
                                   random.draw_duration(100ms, 6s),
                                   std::apply(draw_logarithmic, magnitude_ranges.at(index))});
  } while (random.draw_bool(0.4));
  return result;
}

std::string describe_case(const RecoveryCase& test_case) {
  const ChannelWindow& forward = test_case.forward;
  std::string text = fmt::format(
      "seed={} nodes={}>{} mbps={:.0f}/{:.0f} loss={:.2f} delay_ms={} depth_ms={} plan_ratio={} is_idle={}",
      test_case.seed, test_case.sender, test_case.receiver, forward.rate.to_mbps(),
      test_case.reverse_rate.to_mbps(), forward.loss_fraction, forward.delay / 1ms,
      forward.limiter.depth / 1ms, test_case.plan_ratio, test_case.is_idle);
  for (const Disturbance& disturbance : test_case.disturbances) {
    text += fmt::format(" {}{}={:.3g}/{}ms", disturbance.is_reverse ? "reverse_" : "",
                        kDisturbanceNames.at(static_cast<std::size_t>(disturbance.kind)),
                        disturbance.magnitude, disturbance.duration / 1ms);
  }
  return text;
}

class RecoveryRun {
 public:
  explicit RecoveryRun(RecoveryCase test_case) : case_(std::move(test_case)) {
    const double planned_mbps = case_.forward.rate.to_mbps() * case_.plan_ratio;
    if (case_.receiver == kArchive) {
      network_.cluster.nodes.at(kStation - 1).backhaul = BitRate::from_mbps(planned_mbps);
      network_.start_node(kStation);
      network_.get_link(kStation).request_contact(kArchive, MonotonicTime::max());
    } else if (case_.sender == kOrbital) {
      network_.set_plan({{0s, 1h, planned_mbps, case_.reverse_rate.to_mbps()}});
    } else {
      network_.set_plan({{0s, 1h, case_.reverse_rate.to_mbps(), planned_mbps}});
    }
    network_.channels[{case_.sender, case_.receiver}] = create_channel(/*is_reverse=*/false);
    network_.channels[{case_.receiver, case_.sender}] = create_channel(/*is_reverse=*/true);
    network_.delay_datagram = std::bind_front(&RecoveryRun::delay_datagram, this);
    for (const Disturbance& disturbance : case_.disturbances) {
      end_time_ = std::max(end_time_, kDisturbanceStart + disturbance.duration);
      if (disturbance.kind == DisturbanceKind::kStalls) schedule_stalls(disturbance);
    }
  }

  // Returns an empty string if the rate has returned.
  std::string check_recovery(Duration recovery_duration = kRecoveryDuration) {
    network_.run_to(case_.is_idle ? end_time_ : 1s);
    network_.offer_bundles(case_.sender, case_.receiver);
    network_.run_to(end_time_ + recovery_duration);
    const auto count_packet_bytes = [&] {
      return network_.get_status(case_.receiver, case_.sender).received_bytes;
    };
    const std::uint64_t earlier_bytes = count_packet_bytes();
    PeerRecord& record = network_.get_record(case_.receiver, case_.sender);
    record.received_payload_bytes = 0;
    network_.scheduler.run_for(kMeasurementDuration);
    const double capacity_bytes =
        compute_capacity_bytes(case_.forward.rate, kMeasurementDuration) * (1 - case_.forward.loss_fraction);
    const double utilization = (count_packet_bytes() - earlier_bytes) / capacity_bytes;
    const double efficiency = record.received_payload_bytes / capacity_bytes;
    if (utilization >= kMinimumUtilization && efficiency >= kMinimumEfficiency) return "";
    return fmt::format("utilization={:.3f} efficiency={:.3f} {}\n", utilization, efficiency,
                       describe_case(case_));
  }

  BitRate measure_idle_rate() {
    network_.run_to(end_time_ + kRecoveryDuration);
    return network_.get_status(case_.sender, case_.receiver).send_rate;
  }

 private:
  std::vector<Disturbance> list_active_disturbances(bool is_reverse, Duration time) const {
    std::vector<Disturbance> active;
    std::ranges::copy_if(case_.disturbances, std::back_inserter(active), [&](const Disturbance& each) {
      return each.is_reverse == is_reverse && time >= kDisturbanceStart &&
             time < kDisturbanceStart + each.duration;
    });
    return active;
  }

  std::shared_ptr<Channel> create_channel(bool is_reverse) {
    std::set<Duration> end_times{kDisturbanceStart, kUnlimitedDuration};
    for (const Disturbance& each : case_.disturbances) end_times.insert(kDisturbanceStart + each.duration);
    std::vector<ChannelWindow> windows;
    for (const Duration end_time : end_times) {
      ChannelWindow window = case_.forward;
      window.start = windows.empty() ? 0s : windows.back().end;
      window.end = end_time;
      if (is_reverse) window.rate = case_.reverse_rate;
      const double mbps = window.rate.to_mbps();
      for (const Disturbance& disturbance : list_active_disturbances(is_reverse, window.start)) {
        if (disturbance.kind == DisturbanceKind::kLoss) window.loss_fraction = disturbance.magnitude;
        if (disturbance.kind == DisturbanceKind::kRate)
          window.rate = BitRate::from_mbps(mbps * disturbance.magnitude);
      }
      windows.push_back(window);
    }
    return std::make_shared<Channel>(windows, kDefaultMtu, random_.draw_bits());
  }

  // A FIFO buffer after the channel, which is flushed when the disturbance ends.
  Duration delay_datagram(NodeId sender, Duration time) {
    Duration& arrival_time = last_arrival_times_[sender];
    arrival_time = std::max(arrival_time, time);
    for (const Disturbance& disturbance : list_active_disturbances(sender != case_.sender, time)) {
      double factor = 0;
      if (disturbance.kind == DisturbanceKind::kDelayRamp) factor = to_seconds(time - kDisturbanceStart);
      if (disturbance.kind == DisturbanceKind::kDelayStep) factor = 1;
      if (disturbance.kind == DisturbanceKind::kJitter) factor = random_.draw_real(0, 1);
      arrival_time = std::max(arrival_time, std::min(time + from_seconds(factor * disturbance.magnitude),
                                                     kDisturbanceStart + disturbance.duration));
    }
    return arrival_time;
  }

  void schedule_stalls(const Disturbance& disturbance) {
    SimulatedEventLoop& loop = network_.get_loop(disturbance.is_reverse ? case_.receiver : case_.sender);
    const Duration end_time = kDisturbanceStart + disturbance.duration;
    const Duration longest_stall = from_seconds(disturbance.magnitude);
    for (Duration time = kDisturbanceStart; time < end_time;
         time += random_.draw_duration(0s, longest_stall / 4)) {
      network_.scheduler.schedule_at(time, [&loop] { loop.pause(); });
      time = std::min(end_time, time + random_.draw_duration(0s, longest_stall));
      network_.scheduler.schedule_at(time, [&loop] { loop.resume(); });
    }
  }

  const RecoveryCase case_;
  SeededRandom random_{case_.seed};
  TestNetwork network_{LinkProtocol::kCompact, case_.seed};
  Duration end_time_ = kDisturbanceStart;  // Of the last disturbance.
  std::map<NodeId, Duration> last_arrival_times_;
};

TEST(RateRecoveryTest, RateReturnsAfterRandomDisturbances) {
  std::uint64_t first_seed = 0;
  std::uint64_t end_seed = 40;
  if (const char* text = std::getenv("OBT_RECOVERY_SEEDS")) {
    const std::string range = text;
    first_seed = std::stoull(range);
    end_seed = std::stoull(range.substr(range.rfind('.') + 1));
  }
  std::vector<std::string> failures(end_seed - first_seed);
  run_parallel_jobs(failures.size(), [&](std::size_t index) {
    failures[index] = RecoveryRun(draw_case(first_seed + index)).check_recovery();
  });
  std::erase(failures, "");
  EXPECT_TRUE(failures.empty()) << fmt::format("{}", fmt::join(failures, ""));
}

// Expected to fail: the rate has returned after 2 s, but too few bundles are complete until 2 s later.
TEST(RateRecoveryTest, KnownIssueBundlesCompleteLateAfterSomeDisturbances) {
  std::string failures;
  for (const std::uint64_t seed : {271, 1579}) {
    failures += RecoveryRun(draw_case(seed)).check_recovery();
    EXPECT_EQ(RecoveryRun(draw_case(seed)).check_recovery(2 * kRecoveryDuration), "");
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failures, ""), "efficiency=");
}

TEST(RateRecoveryTest, IdleLinkRegainsItsRateWithoutData) {
  for (const Duration duration : {1s, 2s, 5s}) {
    RecoveryRun run({.disturbances = {{.duration = duration, .magnitude = 1.3}}});
    EXPECT_GE(run.measure_idle_rate().to_mbps(), 45) << "duration=" << duration / 1s;
  }
}

TEST(RateRecoveryTest, RateReturnsAfterADelayRampInEitherDirection) {
  for (const bool is_reverse : {false, true}) {
    RecoveryRun run({.is_idle = true, .disturbances = {{DisturbanceKind::kDelayRamp, is_reverse, 2s, 1.3}}});
    EXPECT_EQ(run.check_recovery(), "");
  }
}

}  // namespace
}  // namespace obt
