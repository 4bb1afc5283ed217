// One pass as it was planned and as it happened, and why it fell short.
#pragma once

#include "format/plan/pass.h"
#include "transport/link/relay_report.h"

namespace obt {

// The values are stored and sent, so only append. pass_record.cpp has the names that the API shows.
enum class PassCause {
  kNone,
  kUnknown,  // From another version of obt.
  kNoSignal,
  kNoUplink,
  kStationDown,
  kStationUnreachable,
  kNodeDown,
  kLateStart,
  kEarlyCutoff,
  kInterruption,
  kPacketLoss,
  kLowRate,
  kStationFull,
  kStationDraining,
  kShardsNotCached,
  kMaximum = kShardsNotCached,
};

std::string_view to_string(PassCause cause);
std::string_view explain_cause(PassCause cause);

inline constexpr double kFullPassFraction = 0.95;  // Of a planned rate, which counts whole IP packets.
inline constexpr Duration kMinimumJudgedPassDuration = 3s;  // Of a pass that is still open.

// A record that starts further in the future is from a wrong clock, and says nothing of the latest pass.
inline constexpr Duration kToleratedPassClockOffset = 5s;

struct PassDirection {
  std::uint64_t planned_bytes = 0;  // While the pass is open, up to now.
  PacketCounts packets;
  Duration idle_time{};
  // The planned payload that did not cross while data was waiting. A faster or longer link counts negatively.
  std::map<PassCause, std::int64_t> shortfall_bytes;
  bool is_saturated = false;  // Data was waiting at the latest measurement.

  std::uint64_t get_lost_bytes() const;
  OBT_FIELDS(planned_bytes, packets, idle_time, shortfall_bytes, is_saturated)
};

// One direction during one PassRecord::sample_interval.
struct DirectionSample {
  std::uint64_t payload_bytes = 0;
  std::uint64_t planned_bytes = 0;
  PacketCounts packets;

  void operator+=(const DirectionSample& other);
  OBT_FIELDS(payload_bytes, planned_bytes, packets)
};

struct PassSample {
  DirectionSample downlink;
  DirectionSample uplink;

  OBT_FIELDS(downlink, uplink)
};

struct PassWindow {
  WallTime start;
  WallTime end;

  OBT_FIELDS(start, end)
};

struct PassId {
  WallTime start;
  NodeId node = kNoNode;
  NodeId station = kNoNode;

  auto operator<=>(const PassId&) const = default;
};

// The contacts of one planned pass, a missed pass, or one contact that the plan lacks.
struct PassRecord {
  NodeId node = kNoNode;
  NodeId station = kNoNode;
  WallTime start;  // Both are the planned start if the pass was missed.
  WallTime end;
  bool is_open = false;
  std::uint64_t downlink_bytes = 0;  // Payload that crossed the link.
  std::uint64_t uplink_bytes = 0;
  std::optional<PassWindow> planned;  // By the plan of its time.
  bool is_missed = false;
  PassCause failure = PassCause::kNone;  // Why it was missed, or why its measurement stopped.
  bool is_one_way = false;               // The orbital node never heard the station.
  PassDirection downlink;
  PassDirection uplink;
  Duration sample_interval{};
  Bytes encoded_samples;  // A vector of PassSample in the positional encoding, which takes little memory.
  // The part of the payload that was other nodes', by source. kNoNode stands for those beyond a limit.
  std::map<NodeId, RelayedBytes> relayed_bytes;

  PassId get_id() const { return {start, node, station}; }
  WallTime get_last_time() const { return planned && is_missed ? planned->end : end; }
  std::uint64_t get_lost_bytes() const { return downlink.get_lost_bytes() + uplink.get_lost_bytes(); }
  std::vector<PassSample> decode_samples() const;  // Throws kMalformedData.
  OBT_FIELDS(node, station, start, end, is_open, downlink_bytes, uplink_bytes, planned, is_missed, failure,
             is_one_way, downlink, uplink, sample_interval, encoded_samples, relayed_bytes)
};

// The members that belong to one direction.
struct DirectionMembers {
  BitRate Contact::*rate;
  std::uint64_t PassRecord::*payload_bytes;
  PassDirection PassRecord::*figures;
  DirectionSample PassSample::*sample;
  std::string_view name;
};
inline constexpr std::array<DirectionMembers, 2> kPassDirections{
    {{&Contact::downlink, &PassRecord::downlink_bytes, &PassRecord::downlink, &PassSample::downlink,
      "downlink"},
     {&Contact::uplink, &PassRecord::uplink_bytes, &PassRecord::uplink, &PassSample::uplink, "uplink"}}};

// kNone unless the pass failed, had heavy packet loss, or lost a fifth of one direction's capacity.
PassCause find_cause(const PassRecord& pass);
std::optional<double> compute_loss_fraction(const PacketCounts& packets);  // nullopt for too few packets.

// The planned pass of the pair that is under way at `time`.
std::optional<Pass> find_planned_pass(const ContactPlan& plan, NodeId node, NodeId station, WallTime time);
std::uint64_t count_planned_bytes(const Pass& planned, BitRate Contact::*rate, WallTime start, WallTime end);
void set_planned_pass(PassRecord& pass, const Pass& planned);
PassRecord create_missed_pass(const Pass& planned, PassCause cause);
// Attributes the planned capacity after pass.end to `cause`, in the directions in which data was waiting.
void close_pass(PassRecord& pass, const std::optional<Pass>& planned, PassCause cause);
// Closes a pass whose measurement has stopped.
void fail_pass(PassRecord& pass, const ContactPlan& plan, PassCause cause);

}  // namespace obt
