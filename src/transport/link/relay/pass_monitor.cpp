#include "transport/link/relay/pass_monitor.h"

namespace obt {
namespace {

constexpr BitRate kLowestMeasuredUplink{250'000};  // The additional reports take 5% of it.
constexpr Duration kReportRequestInterval = 80ms;
// Each is beyond a round trip. After the first, the holder requests a report in each update.
constexpr Duration kSuspectSilence = 60ms;
constexpr Duration kPassSilenceTimeout = 120ms;
constexpr Duration kPassEndTimeout = 200ms;
constexpr Duration kPlannedEndTimeout = 40ms;

}  // namespace

bool PassMonitor::has_ended_as_planned(const LinkStatus& link, WallTime planned_end) const {
  const WallTime wall_time = context_.environment.loop.get_wall_time();
  const WallTime heard_time = wall_time - (context_.environment.loop.get_time() - *link.last_heard_time);
  return wall_time > planned_end && heard_time < planned_end + link.round_trip_time;
}

PassMonitor::Liveness PassMonitor::measure_liveness(PeerLink& link, WallTime planned_end,
                                                    Measurement& measurement) const {
  const MonotonicTime now = context_.environment.loop.get_time();
  const Duration round_trip_time = link.get_status().round_trip_time;
  const Duration silence = now - std::max(*link.get_status().last_heard_time, measurement.start_time);
  const WallTime wall_time = context_.environment.loop.get_wall_time();
  const bool is_silent_since_end = has_ended_as_planned(link.get_status(), planned_end);
  if (now >= measurement.next_request_time || is_silent_since_end ||
      silence > kSuspectSilence + round_trip_time) {
    measurement.next_request_time = now + kReportRequestInterval;
    link.request_measurement();
  }
  if (silence > kPassEndTimeout + round_trip_time ||
      (is_silent_since_end && wall_time > planned_end + kPlannedEndTimeout + 2 * round_trip_time))
    return Liveness::kEnded;
  return is_silent_since_end || silence > kPassSilenceTimeout + round_trip_time ? Liveness::kSilent
                                                                                : Liveness::kHeard;
}

std::vector<ObservedPass> PassMonitor::observe_passes(const CircuitTable& circuits) {
  std::vector<ObservedPass> passes;
  std::map<NodeId, Measurement> previous_measurements = std::exchange(measurements_, {});
  for (const auto& [station, link] : stations_.get_links()) {
    if (!link.can_carry_relayed_contacts() || !context_.client.may_transmit(station)) continue;
    const PathExpectation expectation = link.build_expectation();
    const BitRate uplink =
        expectation.receive_rate > BitRate{} ? expectation.receive_rate : expectation.send_rate;
    ObservedPass pass{station,
                      {.planned_rate = expectation.send_rate},
                      {.planned_rate = uplink},
                      {link.get_status().sent_bytes, link.get_status().received_bytes},
                      expectation.window.value_or(PlannedWindow()).end};
    // A pass that has ended is measured until it is heard again, or its contact times out.
    const bool is_shared = circuits.has_pass(station) ? circuits.carries_other_sources(station)
                                                      : previous_measurements.contains(station);
    if (uplink >= kLowestMeasuredUplink &&
        (is_shared || has_ended_as_planned(link.get_status(), pass.planned_end))) {
      measurements_.insert(previous_measurements.extract(station));
      Measurement& measurement =
          measurements_.try_emplace(station, Measurement{context_.environment.loop.get_time()}).first->second;
      const Liveness liveness =
          measure_liveness(*stations_.find_link(station), pass.planned_end, measurement);
      if (liveness == Liveness::kEnded) continue;
      pass.downlink.is_silent = pass.uplink.is_silent = liveness == Liveness::kSilent;
    }
    if (const PathSample* sample = link.find_latest_sample()) {
      pass.downlink.packets = pass.uplink.packets = link.get_status().outbound_packets;
      pass.downlink.delay = sample->one_way_delay;
      pass.uplink.delay = sample->round_trip_time - sample->one_way_delay;
    }
    passes.push_back(pass);
  }
  std::ranges::sort(passes, {}, &ObservedPass::station);
  return passes;
}

}  // namespace obt
