// Measures the link layer alone, in virtual time, over rates, loss, delay and plan errors.
// Usage: link_sweep [ltp|compact] [SEED] [CASE_NAME_SUBSTRING]
#include "base/core/parallel_jobs.h"
#include "transport/link/test_network.h"

namespace obt {
namespace {

struct SweepCase {
  std::string name;
  std::vector<TestPass> passes;
  std::optional<std::vector<TestPass>> plan;  // Equal to `passes` if empty.
  bool is_duplex = false;
  std::size_t mtu = kDefaultMtu;
  std::size_t header_bytes = kIpv4UdpHeaderBytes;
  Duration maximum_stall{};  // Of each process, as on a loaded machine.
};

// The seed lengthens the passes by up to 0.65 s, the time of one segment at the lowest rate, so that a mean
// over seeds does not depend on how many whole segments fit.
void add_range_cases(std::vector<SweepCase>& cases, std::uint64_t seed) {
  const Duration extension = SeededRandom(seed).draw_duration(0s, 650ms);
  struct Impairment {
    double loss_fraction;
    Duration delay;
    double burst_packets;
  };
  for (const auto& [downlink, uplink] : {std::pair{3.0, 0.2}, {12, 0.5}, {60, 2}, {300, 20}, {1200, 0.2}}) {
    for (const auto& [loss, delay, burst] :
         {Impairment{0, 20ms, 1}, {0.08, 40ms, 1}, {0.05, 30ms, 10}, {0.3, 300ms, 1}}) {
      for (const Duration duration : {3s, 20s}) {
        cases.push_back({.name = fmt::format("{}/{} loss={} burst={} delay={}ms {}s", downlink, uplink, loss,
                                             burst, delay / 1ms, duration / 1s),
                         .passes = {{1s, 1s + duration + extension, downlink, uplink, loss, delay, burst}},
                         .is_duplex = true});
      }
    }
  }
}

void add_plan_error_cases(std::vector<SweepCase>& cases, double mbps, double uplink_mbps) {
  const auto create_pass = [&](Duration start, Duration end, double factor = 1, double loss = 0.05,
                               Duration delay = 30ms) {
    return TestPass{start, end, mbps * factor, uplink_mbps, loss, delay};
  };
  const auto add_case = [&](std::string_view name, std::vector<TestPass> passes,
                            std::vector<TestPass> plan) -> SweepCase& {
    return cases.emplace_back(
        SweepCase{fmt::format("{} {}", name, mbps), std::move(passes), std::move(plan)});
  };
  const TestPass steady = create_pass(1s, 21s);
  add_case("steady", {steady}, {steady});
  add_case("duplex", {create_pass(1s, 21s, 1, 0.08, 40ms)}, {steady}).is_duplex = true;
  add_case("short_pass", {create_pass(1s, 6s)}, {create_pass(1s, 6s)});
  add_case("late_and_cut_off", {create_pass(2s, 8s)}, {create_pass(1s, 9s)});
  add_case("2x_faster_than_plan", {steady}, {create_pass(1s, 21s, 0.5)});
  add_case("10x_faster_than_plan", {steady}, {create_pass(1s, 21s, 0.1)});
  add_case("2x_slower_than_plan", {create_pass(1s, 21s, 0.5)}, {steady});
  add_case("10x_slower_than_plan", {create_pass(1s, 21s, 0.1)}, {steady});
  add_case("unplanned", {steady}, {});
  add_case("dead_uplink", {{1s, 21s, mbps, 0}}, {steady});
  add_case("dead_uplink_bursts", {{1s, 21s, mbps, 0, 0.05, 30ms, 10}}, {steady});
  add_case("mtu_1100", {steady}, {steady}).mtu = 1100;
  add_case("mtu_9000", {steady}, {steady}).mtu = 9000;
  add_case("stalls_of_10ms", {steady}, {steady}).maximum_stall = 10ms;
  add_case("stalls_of_30ms", {steady}, {steady}).maximum_stall = 30ms;
  SweepCase& duplex_stalls = add_case("duplex_stalls_of_60ms", {steady}, {steady});
  duplex_stalls.is_duplex = true;
  duplex_stalls.maximum_stall = 60ms;
  add_case("stalls_2x_faster", {steady}, {create_pass(1s, 21s, 0.5)}).maximum_stall = 10ms;
  std::vector<TestPass> rate_steps;
  std::vector<TestPass> all_steps;
  for (int step = 0; step < 10; ++step) {
    const double elevation = std::min(step, 9 - step) / 4.0;
    rate_steps.push_back(create_pass(1s + step * 2s, 3s + step * 2s, 0.25 + 0.75 * elevation));
    all_steps.push_back(rate_steps.back());
    all_steps.back().loss_fraction = 0.08 - 0.05 * elevation;
    all_steps.back().delay = from_seconds(0.04 - 0.02 * elevation);
  }
  add_case("elevation_planned", all_steps, rate_steps);
  add_case("elevation_unplanned", all_steps, {create_pass(1s, 21s, 0.6)});
  const auto create_short_steps = [&](Duration shift) {
    return std::vector{create_pass(1s, 2s + shift, 0.25), create_pass(2s + shift, 3s + shift, 0.5),
                       create_pass(3s + shift, 5s + shift), create_pass(5s + shift, 6s + shift, 0.5),
                       create_pass(6s + shift, 7s, 0.25)};
  };
  add_case("short_steps_planned", create_short_steps(0s), create_short_steps(0s)).is_duplex = true;
  add_case("short_steps_late", create_short_steps(400ms), create_short_steps(0s)).is_duplex = true;
  add_case("short_steps_early", create_short_steps(-400ms), create_short_steps(0s)).is_duplex = true;
  add_case("short_steps_unplanned", create_short_steps(0s), {create_pass(1s, 7s, 0.5)}).is_duplex = true;
  add_case("delay_step", {create_pass(1s, 11s, 1, 0.03, 20ms), create_pass(11s, 21s, 1, 0.03, 40ms)},
           {steady});
  add_case("loss_step", {create_pass(1s, 11s, 1, 0.03), create_pass(11s, 21s, 1, 0.3)},
           {create_pass(1s, 21s, 0.5)});
}

void add_limiter_cases(std::vector<SweepCase>& cases, double mbps, RateLimiter limiter) {
  const TestPass pass{
      .end = 21s, .downlink_mbps = mbps, .downlink_limiter = limiter, .uplink_limiter = limiter};
  const std::string name = fmt::format(
      "modem {} {}ms {}", kLimiterKindNames.at(static_cast<int>(limiter.kind)), limiter.depth / 1ms, mbps);
  for (const double factor : {1.0, 0.3, 2.0, 5.0}) {
    const TestPass planned_pass{pass.start, pass.end, mbps * factor, pass.uplink_mbps * factor};
    cases.push_back({fmt::format("{} plan={}x", name, factor), {pass}, {{planned_pass}}, true});
  }
  cases.push_back({.name = name + " stalls", .passes = {pass}, .is_duplex = true, .maximum_stall = 1ms});
}

void add_modem_cases(std::vector<SweepCase>& cases) {
  for (const Duration depth : {1ms, 2ms, 5ms, 10ms, 15ms, 25ms}) add_limiter_cases(cases, 300, {depth});
  add_limiter_cases(cases, 600, {2ms, LimiterKind::kPolicer});
  add_limiter_cases(cases, 300, {50ms, LimiterKind::kPolicer});
  for (const double bit_error_rate : {1e-7, 1e-6, 5e-6}) {
    for (const std::size_t mtu : {1500, 9000}) {
      cases.push_back(
          {.name = fmt::format("modem bit_error_rate={} mtu={}", bit_error_rate, mtu),
           .passes =
               {{.end = 21s, .downlink_mbps = 300, .loss_fraction = 0, .bit_error_rate = bit_error_rate}},
           .mtu = mtu});
    }
  }
  for (const double mbps : {300, 1200}) {
    for (const Duration duration : {20s, 80s}) {
      const TestPass late_part{.start = 1s + duration / 8,
                               .end = 1s + duration,
                               .downlink_mbps = mbps,
                               .uplink_mbps = 0.0096,
                               .uplink_limiter = {1min}};
      cases.push_back({fmt::format("modem late_slow_uplink {} {}s", mbps, duration / 1s),
                       {{1s, late_part.start, mbps, 0}, late_part},
                       {{{1s, late_part.end, mbps, late_part.uplink_mbps}}}});
    }
  }
  const TestPass blind_pass{1s, 21s, 300, 0};
  cases.push_back({.name = "modem no_uplink", .passes = {blind_pass}});
  cases.push_back({.name = "modem no_uplink mtu=1400", .passes = {blind_pass}, .mtu = 1400});
  cases.push_back(
      {.name = "modem no_uplink ipv6", .passes = {blind_pass}, .header_bytes = kIpv6UdpHeaderBytes});
}

// Stalls the node for about a fifth of the time.
void schedule_stalls(TestNetwork& network, NodeId node, const SweepCase& sweep_case, std::uint64_t seed) {
  SeededRandom random(seed + node);
  for (Duration time{}; sweep_case.maximum_stall > 0s && time < sweep_case.passes.back().end;) {
    time += random.draw_duration(0s, 4 * sweep_case.maximum_stall);
    network.scheduler.schedule_at(time, [&network, node] { network.get_loop(node).pause(); });
    time += random.draw_duration(0s, sweep_case.maximum_stall);
    network.scheduler.schedule_at(time, [&network, node] { network.get_loop(node).resume(); });
  }
}

std::string run_case(const SweepCase& sweep_case, LinkProtocol protocol, std::uint64_t seed) {
  TestNetwork network(protocol, seed);
  network.header_bytes = sweep_case.header_bytes;
  network.set_plan(sweep_case.plan.value_or(sweep_case.passes));
  network.set_passes(sweep_case.passes, sweep_case.mtu);
  for (const NodeId node : {kOrbital, kStation}) schedule_stalls(network, node, sweep_case, seed);
  network.offer_bundles(kOrbital, kStation);
  if (sweep_case.is_duplex) network.offer_bundles(kStation, kOrbital);

  const Duration start = sweep_case.passes.front().start;
  const Duration end = sweep_case.passes.back().end;
  network.run_to(start);
  const std::uint64_t earlier_feedback_bytes = network.get_status(kStation, kOrbital).sent_feedback_bytes;
  network.run_to(end);
  const std::uint64_t feedback_bytes =
      network.get_status(kStation, kOrbital).sent_feedback_bytes - earlier_feedback_bytes;
  const auto close_count =
      std::ranges::count(network.get_record(kOrbital, kStation).states, ContactState::kClosed);
  network.run_to(end + 3s);  // Until the contact has closed and delivered its partial bundles.
  const ChannelCounters& counters = network.channels.at({kOrbital, kStation})->get_counters();
  return fmt::format("{:46} down={:.4f} up={:.4f} feedback_kbps={:<5.1f} queue_drops={:.3f} closes={}",
                     sweep_case.name, network.compute_efficiency(kOrbital, kStation),
                     sweep_case.is_duplex ? network.compute_efficiency(kStation, kOrbital) : 0,
                     feedback_bytes * 8 / to_seconds(end - start) / 1e3,
                     static_cast<double>(counters.queue_dropped_packets) / counters.serialized_packets,
                     close_count);
}

// The time from offering one file of 4 MiB on an idle link to its complete arrival.
std::string measure_file_latency(double mbps, LinkProtocol protocol, std::uint64_t seed) {
  constexpr std::size_t kFileCount = 40;
  constexpr std::size_t kBundlesPerFile = 64;
  const TestPass pass{.end = 1h, .downlink_mbps = mbps};
  TestNetwork network(protocol, seed);
  network.set_plan({pass});
  network.set_passes({pass});
  network.get_record(kOrbital, kStation).draw_payload_size = [] { return 64 * kKibibyte; };
  std::vector<Duration> latencies;
  while (latencies.size() < kFileCount) {
    network.scheduler.run_for(2s);
    const Duration start = network.scheduler.get_elapsed_time();
    std::multiset<std::uint64_t>& tokens = network.get_record(kStation, kOrbital).received_tokens;
    tokens.clear();
    network.offer_bundles(kOrbital, kStation, kBundlesPerFile);
    OBT_CHECK(network.scheduler.run_until([&] { return tokens.size() == kBundlesPerFile; }, 1min));
    latencies.push_back(network.scheduler.get_elapsed_time() - start);
  }
  std::ranges::sort(latencies);
  return fmt::format("file_latency {:<33} median_ms={} maximum_ms={}", mbps, latencies[kFileCount / 2] / 1ms,
                     latencies.back() / 1ms);
}

}  // namespace
}  // namespace obt

int main(int argc, char** argv) {
  const obt::LinkProtocol protocol = obt::parse_link_protocol(argc > 1 ? argv[1] : "compact");
  const std::uint64_t seed = argc > 2 ? std::stoull(argv[2]) : 1;
  std::vector<obt::SweepCase> cases;
  obt::add_plan_error_cases(cases, 1200, 20);
  obt::add_plan_error_cases(cases, 80, 4);
  obt::add_plan_error_cases(cases, 24, 0.4);
  obt::add_modem_cases(cases);
  obt::add_range_cases(cases, seed);
  std::vector<std::function<std::string()>> jobs;
  for (const obt::SweepCase& sweep_case : cases) {
    if (argc > 3 && sweep_case.name.find(argv[3]) == std::string::npos) continue;
    jobs.emplace_back(std::bind_front(obt::run_case, sweep_case, protocol, seed));
  }
  for (const double mbps : {1200, 24}) {
    if (argc > 3 && argv[3] != std::string_view("file_latency")) continue;
    jobs.emplace_back(std::bind_front(obt::measure_file_latency, mbps, protocol, seed));
  }
  std::vector<std::string> results(jobs.size());
  obt::run_parallel_jobs(jobs.size(), [&](std::size_t index) { results[index] = jobs[index](); });
  for (const std::string& result : results) fmt::print("{}\n", result);
}
