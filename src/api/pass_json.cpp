#include "api/pass_json.h"

#include <ranges>

namespace obt {
namespace {

constexpr Duration kLookbackDuration = 1h;  // For the first rows of the passes that are under way.
constexpr Duration kLookaheadDuration = 2h;
constexpr Duration kRecordDelay = 20s;  // From the planned end of a missed pass until it has a record.
constexpr std::size_t kMaximumPlannedPassCount = 500;

std::optional<double> compute_mbps(std::uint64_t size_bytes, Duration duration) {
  if (duration <= 0s) return std::nullopt;
  return std::round(8e-3 * size_bytes / to_seconds(duration)) / 1000;
}

double round_seconds(Duration duration) {
  return to_seconds(std::chrono::round<std::chrono::milliseconds>(std::max<Duration>(duration, 0s)));
}

Json& get_field(Json& document, const DirectionMembers& direction, std::string_view name) {
  return document[fmt::format("{}_{}", direction.name, name)];
}

// Only an archive node knows the passes of other nodes.
std::vector<Pass> list_planned_passes(const FleetView& fleet, const PassQuery& query) {
  const WallTime now = fleet.snapshot.time;
  const std::vector<Contact>& contacts = fleet.snapshot.plan->get_contacts();
  const bool is_gateway = fleet.get_own_role() == Role::kArchive;
  std::vector<Contact> rows;
  std::copy_if(std::ranges::lower_bound(contacts, now - kLookbackDuration, {}, &Contact::start),
               std::ranges::lower_bound(contacts, now + kLookaheadDuration, {}, &Contact::start),
               std::back_inserter(rows), [&](const Contact& row) {
                 return query.matches_pair(row.node, row.station) &&
                        (is_gateway || row.node == fleet.get_self() || row.station == fleet.get_self());
               });
  std::vector<Pass> passes = group_passes(rows);
  std::erase_if(passes, [&](const Pass& pass) { return pass.end + kRecordDelay < now; });
  passes.resize(std::min(passes.size(), kMaximumPlannedPassCount));
  return passes;
}

}  // namespace

std::string format_pass_id(const PassId& id) {
  return fmt::format("{}-{}-{}", id.node, id.station, id.start.time_since_epoch().count());
}

PassId parse_pass_id(const std::string& text) {
  const std::size_t first = text.find('-');
  const std::size_t last = text.rfind('-');
  if (first == last)
    throw Error(ErrorCode::kInvalidArgument, "'{}' is not a pass id as `obt passes` prints it", text);
  return {WallTime(Duration(parse_integer<std::int64_t>(text.substr(last + 1)))),
          parse_integer<NodeId>(text.substr(0, first)),
          parse_integer<NodeId>(text.substr(first + 1, last - first - 1))};
}

Json describe_pass(const PassRecord& pass, const NodeNameLookup& get_node_name) {
  const PassCause cause = find_cause(pass);
  const bool is_comparable = pass.planned && !pass.is_missed;
  Json document{
      {"id", format_pass_id(pass.get_id())},
      {"node", get_node_name(pass.node)},
      {"station", get_node_name(pass.station)},
      {"planned", pass.planned ? Json::array({pass.planned->start, pass.planned->end}) : Json()},
      {"actual", pass.is_missed ? Json() : Json::array({pass.start, pass.end})},
      {"is_open", pass.is_open},
      {"is_missed", pass.is_missed},
      {"cause", to_string(cause)},
      {"cause_text", explain_cause(cause)},
      {"lost_bytes", pass.get_lost_bytes()},
      {"late_start_s", is_comparable ? Json(round_seconds(pass.start - pass.planned->start)) : Json()},
      {"cutoff_s",
       is_comparable && !pass.is_open ? Json(round_seconds(pass.planned->end - pass.end)) : Json()}};
  Json& relayed = document["relayed"] = Json::array();
  for (const auto& [source, bytes] : pass.relayed_bytes) {
    relayed.push_back({{"source", source == kNoNode ? Json() : Json(get_node_name(source))},
                       {"downlink_bytes", bytes.downlink},
                       {"uplink_bytes", bytes.uplink}});
  }
  const Duration duration = pass.end - pass.start;
  for (const DirectionMembers& direction : kPassDirections) {
    const PassDirection& figures = pass.*direction.figures;
    const std::uint64_t payload_bytes = pass.*direction.payload_bytes;
    get_field(document, direction, "bytes") = payload_bytes;
    get_field(document, direction, "efficiency") = is_comparable && figures.planned_bytes > 0
                                                       ? Json(1.0 * payload_bytes / figures.planned_bytes)
                                                       : Json();
    get_field(document, direction, "mbps") = compute_mbps(payload_bytes, duration);
    get_field(document, direction, "loss") = compute_loss_fraction(figures.packets);
    get_field(document, direction, "idle_s") =
        pass.sample_interval > 0s ? Json(round_seconds(std::min(figures.idle_time, duration))) : Json();
    get_field(document, direction, "lost_bytes") = figures.get_lost_bytes();
  }
  return document;
}

Json describe_samples(const PassRecord& pass) {
  Json documents = Json::array();
  Duration offset{};
  for (const PassSample& sample : pass.decode_samples()) {
    if (offset + pass.sample_interval > pass.end - pass.start) break;  // It is incomplete.
    Json& document = documents.emplace_back(
        Json{{"offset_s", to_seconds(offset)}, {"duration_s", to_seconds(pass.sample_interval)}});
    for (const DirectionMembers& direction : kPassDirections) {
      const DirectionSample& values = sample.*direction.sample;
      get_field(document, direction, "mbps") = compute_mbps(values.payload_bytes, pass.sample_interval);
      get_field(document, direction, "planned_mbps") =
          compute_mbps(values.planned_bytes, pass.sample_interval);
      get_field(document, direction, "loss") = compute_loss_fraction(values.packets);
    }
    offset += pass.sample_interval;
  }
  return documents;
}

Json describe_timeline(const FleetView& fleet, const PassQuery& query, std::span<const PassRecord> passes) {
  Json documents = Json::array();
  std::map<std::pair<NodeId, NodeId>, WallTime> recorded_times;  // The latest of each pair.
  for (const PassRecord& pass : std::views::reverse(passes)) {
    documents.push_back(describe_pass(pass, fleet.get_node_name));
    if (pass.start <= fleet.snapshot.time + kToleratedPassClockOffset)
      recorded_times[{pass.node, pass.station}] = pass.get_last_time();
  }
  for (const Pass& planned : list_planned_passes(fleet, query)) {
    if (planned.start < recorded_times[{planned.node, planned.station}]) continue;
    const PassRecord pass{.node = planned.node,
                          .station = planned.station,
                          .planned = PassWindow{planned.start, planned.end},
                          .is_missed = true};
    documents.emplace_back(describe_pass(pass, fleet.get_node_name))
        .update({{"id", nullptr}, {"is_missed", false}});
  }
  return documents;
}

}  // namespace obt
