#include "archive/status/pass_record.h"

#include <cmath>
#include <ranges>

#include "format/manifest/fragment.h"

namespace obt {
namespace {

constexpr double kDegradedCapacityFraction = 0.2;
constexpr Duration kPipelineTime = 1s;  // Payload counts up to this long after it was sent.
constexpr double kHeavyLossFraction = 0.15;
constexpr std::uint64_t kMinimumPacketCount = 20;
constexpr std::uint64_t kMinimumJudgedPacketCount = 200;
constexpr std::size_t kMaximumConcurrentPassCount = 8;  // Of one orbital node.

struct CauseText {
  std::string_view name;
  std::string_view explanation;
};

constexpr std::array<CauseText, static_cast<std::size_t>(PassCause::kMaximum) + 1> kCauseTexts{{
    {"none", ""},
    {"unknown", "a newer version of obt recorded the cause"},
    {"no_signal", "no packet arrived: a radio or the other end was down, or the plan is wrong"},
    {"no_uplink", "the station heard the orbital node, but was not heard"},
    {"station_down", "the station was not running"},
    {"station_unreachable", "the station was unreachable, and has not reported the outcome"},
    {"node_down", "the orbital node was not running"},
    {"late_start", "the contact began after its planned start"},
    {"early_cutoff", "the contact ended before its planned end"},
    {"interruption", "the contact was lost and regained"},
    {"packet_loss", "the link lost many packets"},
    {"low_rate", "data was waiting, but the rate stayed below the plan's"},
    {"station_full", "the station's storage was full"},
    {"station_draining", "the station was draining"},
    {"shards_not_cached", "the station had not received the requested shards from the archive"},
}};

bool has_heavy_loss(const PacketCounts& packets) {
  // The margin is several standard deviations, because loss comes in bursts.
  return packets.sent >= kMinimumJudgedPacketCount &&
         compute_loss_fraction(packets) > kHeavyLossFraction + 2 / std::sqrt(packets.sent);
}

PassCause find_shortfall_cause(const PassDirection& direction, Duration pass_duration) {
  if (direction.shortfall_bytes.empty()) return PassCause::kNone;
  const PassCause cause = std::ranges::max_element(direction.shortfall_bytes, {}, [](const auto& item) {
                            return item.second;
                          })->first;
  const bool is_timed = cause == PassCause::kLateStart || cause == PassCause::kEarlyCutoff;
  const double uncertainty =
      is_timed ? 0 : to_seconds(kPipelineTime) / to_seconds(std::max(pass_duration, kPipelineTime));
  // Payload counts only in whole segments, and one of them takes 5 s at 0.1 Mbit/s.
  const double tolerated_bytes = (kDegradedCapacityFraction + uncertainty) * direction.planned_bytes +
                                 (is_timed ? 0 : kMaximumSegmentBytes);
  return direction.get_lost_bytes() > tolerated_bytes ? cause : PassCause::kNone;
}

PassCause find_direction_cause(const PassDirection& direction, Duration pass_duration) {
  const PassCause cause = find_shortfall_cause(direction, pass_duration);
  // Repairing heavy loss costs more than the lost packets.
  const bool is_unexplained = cause == PassCause::kNone || cause == PassCause::kLowRate;
  return is_unexplained && has_heavy_loss(direction.packets) ? PassCause::kPacketLoss : cause;
}

}  // namespace

std::string_view to_string(PassCause cause) { return kCauseTexts.at(static_cast<std::size_t>(cause)).name; }

std::string_view explain_cause(PassCause cause) {
  return kCauseTexts.at(static_cast<std::size_t>(cause)).explanation;
}

std::uint64_t PassDirection::get_lost_bytes() const {
  double total_bytes = 0;
  for (const std::int64_t size_bytes : shortfall_bytes | std::views::values) total_bytes += size_bytes;
  return std::clamp<double>(total_bytes, 0, std::min<std::uint64_t>(planned_bytes, INT64_MAX));
}

void DirectionSample::operator+=(const DirectionSample& other) {
  payload_bytes += other.payload_bytes;
  planned_bytes += other.planned_bytes;
  packets.sent += other.packets.sent;
  packets.received += other.packets.received;
}

std::vector<PassSample> PassRecord::decode_samples() const {
  if (encoded_samples.empty()) return {};
  return decode_value<std::vector<PassSample>>(encoded_samples);
}

PassCause find_cause(const PassRecord& pass) {
  if (pass.failure != PassCause::kNone) return pass.failure;
  const Duration duration = pass.end - pass.start;
  const bool is_short = duration < kMinimumJudgedPassDuration;
  if (pass.is_open && is_short) return PassCause::kNone;
  if (pass.is_one_way && !is_short) return PassCause::kNoUplink;
  const PassCause cause = find_direction_cause(pass.downlink, duration);
  return cause != PassCause::kNone ? cause : find_direction_cause(pass.uplink, duration);
}

std::optional<double> compute_loss_fraction(const PacketCounts& packets) {
  if (packets.sent < kMinimumPacketCount) return std::nullopt;
  return std::max(0.0, 1 - static_cast<double>(packets.received) / packets.sent);
}

std::optional<Pass> find_planned_pass(const ContactPlan& plan, NodeId node, NodeId station, WallTime time) {
  for (Pass& pass : list_upcoming_passes(plan, node, time, kMaximumConcurrentPassCount)) {
    if (pass.station == station && pass.start <= time) return std::move(pass);
  }
  return std::nullopt;
}

std::uint64_t count_planned_bytes(const Pass& planned, BitRate Contact::*rate, WallTime start, WallTime end) {
  return compute_pass_bytes(clip_pass(planned, start, end), rate);
}

void set_planned_pass(PassRecord& pass, const Pass& planned) {
  pass.planned = {planned.start, planned.end};
  for (const DirectionMembers& direction : kPassDirections) {
    (pass.*direction.figures).planned_bytes =
        count_planned_bytes(planned, direction.rate, planned.start, pass.is_open ? pass.end : planned.end);
  }
}

PassRecord create_missed_pass(const Pass& planned, PassCause cause) {
  PassRecord pass{planned.node, planned.station, planned.start, planned.start};
  pass.is_missed = pass.downlink.is_saturated = pass.uplink.is_saturated = true;
  pass.failure = cause;
  close_pass(pass, planned, cause);
  return pass;
}

void close_pass(PassRecord& pass, const std::optional<Pass>& planned, PassCause cause) {
  pass.is_open = false;
  if (!planned) return;
  set_planned_pass(pass, *planned);
  for (const DirectionMembers& direction : kPassDirections) {
    PassDirection& figures = pass.*direction.figures;
    if (!figures.is_saturated) continue;
    figures.shortfall_bytes[cause] += std::llround(
        kFullPassFraction * count_planned_bytes(*planned, direction.rate, pass.end, planned->end));
  }
}

void fail_pass(PassRecord& pass, const ContactPlan& plan, PassCause cause) {
  pass.failure = cause;
  close_pass(pass, pass.planned ? find_planned_pass(plan, pass.node, pass.station, pass.end) : std::nullopt,
             cause);
}

}  // namespace obt
