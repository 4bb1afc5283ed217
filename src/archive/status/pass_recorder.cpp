#include "archive/status/pass_recorder.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <ranges>

#include "custody/messaging/planned_rate.h"

namespace obt {
namespace {

constexpr Duration kMeasurementInterval = 250ms;
constexpr Duration kFirstSampleInterval = 2 * kMeasurementInterval;
constexpr std::size_t kMaximumPassSampleCount = 48;
constexpr Duration kSilenceTimeout = 1s;  // Without an open contact. The last fragments are stored by then.
constexpr Duration kStartupDuration = 1500ms;  // A backlog within this time was waiting before the contact.
constexpr Duration kSaturatingBacklogTime = 1s;
constexpr std::size_t kMaximumListedSourceCount = 32;
constexpr std::size_t kDownlinkIndex = 0;

// Halves the resolution until `time` fits.
PassSample& ensure_sample(PassRecord& pass, std::vector<PassSample>& samples, WallTime time) {
  const Duration offset = std::max<Duration>(time - pass.start, 0s);
  for (; offset >= pass.sample_interval * std::int64_t{kMaximumPassSampleCount}; pass.sample_interval *= 2) {
    std::vector<PassSample> merged((samples.size() + 1) / 2);
    for (std::size_t index = 0; index < samples.size(); ++index) {
      merged[index / 2].downlink += samples[index].downlink;
      merged[index / 2].uplink += samples[index].uplink;
    }
    samples = std::move(merged);
  }
  const std::size_t index = offset / pass.sample_interval;
  samples.resize(std::max(samples.size(), index + 1));
  return samples[index];
}

}  // namespace

std::uint64_t compute_saturating_bytes(const NodeContext& context, NodeId orbital_node, Direction direction) {
  return compute_capacity_bytes(estimate_planned_rate(context, orbital_node, direction),
                                kSaturatingBacklogTime);
}

PassRecorder::PassRecorder(CustodyAgent& agent, PassHistory& history,
                           std::function<PassLoad(NodeId)> get_load)
    : agent_(agent), history_(history), get_load_(std::move(get_load)) {
  std::vector<PassRecord> open_passes;
  std::ranges::copy_if(history_.get_records() | std::views::values, std::back_inserter(open_passes),
                       &PassRecord::is_open);
  for (PassRecord& pass : open_passes) {
    fail_pass(pass, *context_.plan, downtime_cause_);
    history_.put_pass(std::move(pass));
  }
  agent_.peers.contact_observers.add_observer([this](NodeId peer, ContactState state) {
    if (state == ContactState::kOpen && (is_in_orbit_ || context_.is_orbital(peer))) begin_pass(peer);
  });
  agent_.receiver.stored_observers.add_observer(
      [this](NodeId peer, const CustodyEntry&, Range range) { handle_stored_range(peer, range); });
}

void PassRecorder::handle_stored_range(NodeId peer, Range range) {
  // Data that is sent blind arrives without an open contact.
  if (!measurements_.contains(peer) && context_.is_orbital(peer) &&
      agent_.link->get_status(peer).last_heard_time > context_.get_time() - kSilenceTimeout / 2) {
    begin_pass(peer);
  }
  if (const auto item = measurements_.find(peer); item != measurements_.end())
    item->second.stored_bytes += range.size();
}

void PassRecorder::begin_pass(NodeId peer) {
  if (agent_.link->get_status(peer).pass_holder != kNoNode) return;  // The pass is another node's.
  const auto [item, is_new] = measurements_.try_emplace(peer);
  if (!is_new) return;
  spdlog::info("event=pass_opened peer={}", context_.get_name(peer));
  const WallTime now = context_.get_wall_time();
  Measurement& measurement = item->second;
  measurement.time = context_.get_time();
  measurement.wall_clock_offset = now.time_since_epoch() - measurement.time.time_since_epoch();
  PassRecord& pass = measurement.pass;
  pass = {.node = is_in_orbit_ ? context_.self : peer,
          .station = is_in_orbit_ ? peer : context_.self,
          .start = now,
          .end = now,
          .is_open = true,
          .is_one_way = !is_in_orbit_,
          .sample_interval = kFirstSampleInterval};
  update_planned_pass(measurement);
  if (const std::optional<Pass>& planned = measurement.planned) {
    const PassRecord* earlier =
        history_.find_overlapping_pass(pass.node, pass.station, {planned->start, now});
    if (earlier != nullptr && !earlier->is_missed && earlier->planned &&
        earlier->planned->end > planned->start)
      resume_pass(measurement, *earlier);
  }
  const LinkStatus link = agent_.link->get_status(peer);
  for (std::size_t index = 0; index < kPassDirections.size(); ++index) {
    measurement.directions[index].totals = read_totals(measurement, link, index);
    measurement.directions[index].deducted_bytes = get_foreign_bytes(link, index);
  }
  measurement_timer_.arm_after(kMeasurementInterval);
}

// Takes back what close_pass() attributed to the rest of the planned pass.
void PassRecorder::resume_pass(Measurement& measurement, const PassRecord& earlier_part) {
  const WallTime now = measurement.pass.start;
  PassRecord& pass = measurement.pass = earlier_part;
  const bool was_down = std::exchange(pass.failure, PassCause::kNone) != PassCause::kNone;
  pass.is_open = true;
  pass.end = now;
  measurement.samples = pass.decode_samples();
  for (const DirectionMembers& direction : kPassDirections) {
    auto& shortfall_bytes = (pass.*direction.figures).shortfall_bytes;
    const std::int64_t remaining_bytes = std::llround(
        kFullPassFraction * count_planned_bytes(*measurement.planned, direction.rate, now, WallTime::max()));
    const std::int64_t closing_bytes =
        std::exchange(shortfall_bytes[was_down ? downtime_cause_ : PassCause::kEarlyCutoff], 0);
    shortfall_bytes[was_down ? downtime_cause_ : PassCause::kInterruption] +=
        std::max<std::int64_t>(closing_bytes - remaining_bytes, 0);
  }
}

// A new plan applies from now on. One that lacks the pass, such as the next day's, changes nothing.
void PassRecorder::update_planned_pass(Measurement& measurement) const {
  const ContactPlan& plan = *context_.plan;
  if (std::exchange(measurement.plan_version, plan.get_version()) == plan.get_version() &&
      measurement.planned)
    return;
  const WallTime now = measurement.to_wall_time(measurement.time);
  std::optional<Pass> planned = find_planned_pass(plan, measurement.pass.node, measurement.pass.station, now);
  if (!planned || (measurement.planned && measurement.planned->end <= now)) return;
  if (measurement.planned) {
    const std::array parts{clip_pass(*measurement.planned, WallTime::min(), now),
                           clip_pass(*planned, now, WallTime::max())};
    planned = group_passes(list_pass_rows(parts)).front();
  }
  measurement.planned = std::move(planned);
}

DirectionSample PassRecorder::read_totals(const Measurement& measurement, const LinkStatus& link,
                                          std::size_t index) {
  if ((index == kDownlinkIndex) != is_in_orbit_)
    return {.payload_bytes = measurement.stored_bytes, .packets = link.inbound_packets};
  return {.payload_bytes = agent_.get_flow(link.peer).get_delivered_bytes(),
          .packets = link.outbound_packets};
}

// The total of the contact's bundles that used the passes of other nodes.
std::uint64_t PassRecorder::get_foreign_bytes(const LinkStatus& link, std::size_t index) const {
  return (index == kDownlinkIndex) == is_in_orbit_ ? link.relayed_sent_bytes : link.relayed_received_bytes;
}

// Returns the sum over all sources.
RelayedBytes PassRecorder::record_relayed_traffic(PassRecord& pass, const LinkStatus& link) {
  RelayedBytes total;
  for (auto [source, bytes] : agent_.relays.take_traffic(link.peer)) {
    if (is_in_orbit_) bytes.downlink = std::llround(bytes.downlink * (1 - link.loss_fraction));
    const bool is_listed =
        pass.relayed_bytes.contains(source) || pass.relayed_bytes.size() < kMaximumListedSourceCount;
    pass.relayed_bytes[is_listed ? source : kNoNode] += bytes;
    total += bytes;
  }
  return total;
}

void PassRecorder::measure_passes() {
  for (auto item = measurements_.begin(); item != measurements_.end();) {
    const NodeId peer = item->first;
    Measurement& measurement = (item++)->second;
    LinkStatus link = agent_.link->get_status(peer);
    const bool is_relayed = link.pass_holder != kNoNode;  // Another node's pass has replaced this one.
    if (is_relayed) link.last_heard_time.reset();
    measure_pass(measurement, link);
    if (is_relayed ||
        (!agent_.peers.is_open(peer) && link.last_heard_time < context_.get_time() - kSilenceTimeout)) {
      end_pass(peer);
    } else if (has_next_pass_begun(measurement)) {
      end_pass(peer);
      begin_pass(peer);
    } else {
      history_.put_pass(measurement.pass);
      measurement_timer_.arm_after(kMeasurementInterval);
    }
  }
}

void PassRecorder::measure_pass(Measurement& measurement, const LinkStatus& link) {
  PassRecord& pass = measurement.pass;
  const bool was_heard = link.last_heard_time > measurement.time;
  const WallTime start = measurement.to_wall_time(std::exchange(measurement.time, context_.get_time()));
  const WallTime end = measurement.to_wall_time(measurement.time);
  if (link.last_heard_time) pass.end = std::max(pass.end, measurement.to_wall_time(*link.last_heard_time));
  // An orbital node sends its status once it hears the station.
  if (agent_.peers.find_status(link.peer) != nullptr) pass.is_one_way = false;
  update_planned_pass(measurement);
  if (measurement.planned) set_planned_pass(pass, *measurement.planned);

  const bool was_downlink_saturated = pass.downlink.is_saturated;
  const PassLoad load = was_heard && agent_.peers.is_open(link.peer)
                            ? get_load_(link.peer)
                            : PassLoad{{{pass.downlink.is_saturated}, {pass.uplink.is_saturated}}};
  const RelayedBytes relayed = record_relayed_traffic(pass, link);
  for (std::size_t index = 0; index < kPassDirections.size(); ++index) {
    const DirectionMembers& direction = kPassDirections[index];
    const DirectionSample totals = read_totals(measurement, link, index);
    const DirectionSample previous = std::exchange(measurement.directions[index].totals, totals);
    std::uint64_t& deducted_bytes = measurement.directions[index].deducted_bytes;
    const std::uint64_t contact_bytes = totals.payload_bytes - previous.payload_bytes;
    const std::uint64_t foreign_bytes =
        std::min(contact_bytes, subtract_saturating(get_foreign_bytes(link, index), deducted_bytes));
    deducted_bytes += foreign_bytes;
    const DirectionSample sample{
        contact_bytes - foreign_bytes + (index == kDownlinkIndex ? relayed.downlink : relayed.uplink),
        measurement.planned ? count_planned_bytes(*measurement.planned, direction.rate, start, end) : 0,
        {totals.packets.sent - previous.packets.sent, totals.packets.received - previous.packets.received}};
    ensure_sample(pass, measurement.samples, start + (end - start) / 2).*direction.sample += sample;
    pass.*direction.payload_bytes += sample.payload_bytes;
    PassDirection& figures = pass.*direction.figures;
    figures.packets.sent += sample.packets.sent;
    figures.packets.received += sample.packets.received;
    const bool was_saturated = std::exchange(figures.is_saturated, load[index].is_saturated);
    if (was_saturated && figures.is_saturated) {
      record_shortfall(measurement, index, sample, load[index], was_heard);
    } else {
      const double used_fraction =
          sample.payload_bytes / std::max(1.0, kFullPassFraction * sample.planned_bytes);
      figures.idle_time += from_seconds(to_seconds(end - start) * std::max(0.0, 1 - used_fraction));
    }
  }
  pass.encoded_samples = encode_value(measurement.samples);
  // The station cannot tell an empty queue from a stalled link.
  if (is_in_orbit_ && pass.downlink.is_saturated != was_downlink_saturated)
    agent_.signals.send_status(link.peer);
}

void PassRecorder::record_shortfall(Measurement& measurement, std::size_t index,
                                    const DirectionSample& sample, const LinkLoad& load, bool was_heard) {
  if (!measurement.planned) return;
  const DirectionMembers& direction = kPassDirections[index];
  const PassRecord& pass = measurement.pass;
  auto& shortfall_bytes = (measurement.pass.*direction.figures).shortfall_bytes;
  if (shortfall_bytes.empty() && pass.end - pass.start < kStartupDuration) {
    const bool was_running = measurement.to_wall_time(process_start_time_) <= measurement.planned->start;
    shortfall_bytes[was_running ? PassCause::kLateStart : downtime_cause_] =
        std::llround(kFullPassFraction *
                     count_planned_bytes(*measurement.planned, direction.rate, WallTime::min(), pass.start));
  }
  const double missing_bytes = kFullPassFraction * sample.planned_bytes - sample.payload_bytes;
  std::int64_t& silent_bytes = measurement.directions[index].silent_shortfall_bytes;
  if (!was_heard) {
    silent_bytes += std::llround(missing_bytes);
    return;
  }
  // A link that an obstacle stops sends few packets, so its silence is no interruption.
  const bool has_obstacle = load.obstacle != PassCause::kLowRate;
  if (silent_bytes != 0)
    shortfall_bytes[has_obstacle ? load.obstacle : PassCause::kInterruption] +=
        std::exchange(silent_bytes, 0);
  // The payload of the lost packets, as far as the plan had room for it.
  const double loss_ratio =
      static_cast<double>(subtract_saturating(sample.packets.sent, sample.packets.received)) /
      std::max<std::uint64_t>(sample.packets.received, 1);
  const double loss_bytes = std::clamp(missing_bytes, 0.0, loss_ratio * sample.payload_bytes);
  shortfall_bytes[PassCause::kPacketLoss] += std::llround(loss_bytes);
  shortfall_bytes[load.obstacle] += std::llround(missing_bytes - loss_bytes);
}

bool PassRecorder::has_next_pass_begun(const Measurement& measurement) const {
  const PassRecord& pass = measurement.pass;
  return measurement.planned && pass.end > measurement.planned->end &&
         find_planned_pass(*context_.plan, pass.node, pass.station, pass.end);
}

void PassRecorder::end_pass(NodeId peer) {
  Measurement measurement = std::move(measurements_.extract(peer).mapped());
  PassRecord& pass = measurement.pass;
  const Duration silence = measurement.to_wall_time(measurement.time) - pass.end;
  for (PassDirection* figures : {&pass.downlink, &pass.uplink}) {
    if (!figures->is_saturated) figures->idle_time = std::max<Duration>(figures->idle_time - silence, 0s);
  }
  close_pass(pass, measurement.planned, PassCause::kEarlyCutoff);
  spdlog::info("event=pass_closed peer={} downlink_bytes={} uplink_bytes={} lost_bytes={} cause={}",
               context_.get_name(peer), pass.downlink_bytes, pass.uplink_bytes, pass.get_lost_bytes(),
               to_string(find_cause(pass)));
  history_.put_pass(std::move(pass));
}

}  // namespace obt
