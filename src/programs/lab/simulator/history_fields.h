// The record types and field names of a history. A new member of SimulationCase needs one line here.
#pragma once

#include "programs/lab/scenario_file.h"
#include "programs/lab/simulator/simulation_case.h"

namespace obt {

struct NodeField {  // Its text is the node's name.
  NodeId& id;
  bool is_optional = false;
};

struct RowField {  // Its text is the `row` label of a transfer record.
  std::size_t& index;
};

using ReplacementPlans = decltype(Scenario::replacement_plans);

inline constexpr std::string_view kNodeRecordType = "node";
inline constexpr std::string_view kTransferRecordType = "transfer";
inline constexpr std::string_view kRowFieldName = "row";
inline constexpr std::string_view kPlanFieldName = "plan";

template <typename Enum>
std::vector<std::string_view> list_enum_names(Enum last_value) {
  std::vector<std::string_view> names;
  for (int index = 0; index <= static_cast<int>(last_value); ++index)
    names.push_back(to_string(static_cast<Enum>(index)));
  return names;
}

inline auto get_enum_names(Role) { return list_enum_names(Role::kArchive); }
inline auto get_enum_names(LinkProtocol) { return list_enum_names(LinkProtocol::kMaximum); }
constexpr const auto& get_enum_names(LimiterKind) { return kLimiterKindNames; }
constexpr const auto& get_enum_names(Direction) { return kDirectionNames; }
constexpr const auto& get_enum_names(InfeasiblePolicy) { return kInfeasiblePolicyNames; }
constexpr const auto& get_enum_names(ContentKind) { return kContentKindNames; }
constexpr const auto& get_enum_names(EventAction) { return kEventActionNames; }
constexpr const auto& get_enum_names(DeviceFaultType) { return kDeviceFaultNames; }
constexpr const auto& get_enum_names(FleetChangeType) { return kFleetChangeNames; }
constexpr const auto& get_enum_names(BaseFaultType) { return kBaseFaultNames; }
constexpr const auto& get_enum_names(StoreFaultType) { return kStoreFaultNames; }
constexpr const auto& get_enum_names(MirrorFaultType) { return kMirrorFaultNames; }

void visit_record_lists(SimulationCase& value, auto&& visit) {
  visit("settings", value);
  visit("drain_passes", value.drain_passes);
  visit(kNodeRecordType, value.scenario.nodes);
  visit("plan", value.scenario.plan);
  visit("replacement_plan", value.scenario.replacement_plans);
  visit("contact", value.scenario.contacts);
  visit("crosslink_plan", value.scenario.crosslink_plan);
  visit("crosslink", value.scenario.crosslinks);
  visit(kTransferRecordType, value.scenario.transfers);
  visit("directory", value.directory_rows);
  visit("event", value.scenario.events);
  visit("device_fault", value.device_faults);
  visit("base_fault", value.base_faults);
  visit("store_fault", value.store_faults);
  visit("mirror_fault", value.mirror_faults);
  visit("station_drain", value.station_drain);
  visit("priority_change", value.priority_changes);
  visit("decommission", value.decommissions);
  visit("stream_release", value.stream_releases);
  visit("file_deletion", value.file_deletions);
  visit("shard_put", value.shard_puts);
  visit("restore", value.restores);
  visit("station_addition", value.station_addition);
  visit("fleet_change", value.fleet_changes);
  visit("key_rotation", value.key_rotation_times);
}

void visit_fields(SimulationCase& value, auto&& visit) {
  visit("seed", value.scenario.seed);
  visit("duration", value.scenario.duration);
  visit("drain", value.scenario.drain);
  visit("must_drain", value.must_drain);
  visit("mtu", value.scenario.mtu);
  visit("uses_ipv6", value.scenario.uses_ipv6);
  visit("protocol", value.scenario.protocol);
  visit("ground_protocol", value.scenario.ground_protocol);
  visit("uses_data_sets", value.uses_data_sets);
  visit("overlaps_submissions", value.overlaps_submissions);
  visit("reorder_fraction", value.reorder_fraction);
  visit("duplicate_fraction", value.duplicate_fraction);
  visit("ground_loss_fraction", value.ground_loss_fraction);
  visit("maximum_work_delay", value.maximum_work_delay);
  visit("is_store_on_gateway_disk", value.is_store_on_gateway_disk);
  visit("deletes_pulled_files", value.deletes_pulled_files);
}

void visit_fields(DrainPasses& value, auto&& visit) {
  visit("first_pass_delay", value.delay);
  visit("downlink_mbps", value.downlink);
  visit("uplink_mbps", value.uplink);
}

void visit_fields(ScenarioNode& value, auto&& visit) {
  visit("name", value.name);
  visit("role", value.role);
  visit("storage_bytes", value.storage_bytes);
  visit("backhaul_mbps", value.backhaul);
  visit("backhaul_delay", value.backhaul_delay);
  visit("sync_delay", value.sync_delay);
  visit("traffic_weight", value.traffic_weight);
}

void visit_fields(ScenarioContact& value, auto&& visit) {
  visit("node", NodeField{value.node});
  visit("station", NodeField{value.station});
  visit("start", value.start);
  visit("end", value.end);
  visit("downlink_mbps", value.downlink);
  visit("uplink_mbps", value.uplink);
  visit("loss_fraction", value.loss_fraction);
  visit("delay", value.delay);
  visit("burst_packets", value.burst_packets);
  visit("downlink_limiter", value.downlink_limiter.kind);
  visit("downlink_limiter_depth", value.downlink_limiter.depth);
  visit("uplink_limiter", value.uplink_limiter.kind);
  visit("uplink_limiter_depth", value.uplink_limiter.depth);
  visit("bit_error_rate", value.bit_error_rate);
}

void visit_fields(ScenarioCrosslink& value, auto&& visit) {
  visit("node", NodeField{value.node});
  visit("peer", NodeField{value.peer});
  visit("start", value.start);
  visit("end", value.end);
  visit("mbps", value.rate);
  visit("loss_fraction", value.loss_fraction);
  visit("delay", value.delay);
  visit("burst_packets", value.burst_packets);
}

void visit_fields(ScenarioTransfer& value, auto&& visit) {
  visit("time", value.time);
  visit("node", NodeField{value.node});
  visit("direction", value.direction);
  visit("stream", value.stream);
  visit("size_bytes", value.size_bytes);
  visit("deadline", value.deadline);
  visit("if_infeasible", value.if_infeasible);
  visit("priority", value.priority);
  visit("content", value.content);
  visit("ordered_by", NodeField{value.ordered_by, true});
  visit("object", value.object);
  visit("prefetch_bytes", value.prefetch_bytes);
  visit("rank_count", value.rank_count);
  visit("step", value.step);
  visit("rank", value.rank);
}

void visit_fields(ScenarioEvent& value, auto&& visit) {
  visit("action", value.action);
  visit("time", value.time);
  visit("node", NodeField{value.target});
  visit("duration", value.duration);
  if (value.action == EventAction::kRollback) visit("snapshot_time", value.snapshot_time);
  if (value.action == EventAction::kClockSkew) visit("clock_offset", value.clock_offset);
  if (value.action == EventAction::kLoadPlan) visit(kPlanFieldName, value.plan_file);
  if (value.action == EventAction::kAbandon) visit(kRowFieldName, RowField{value.transfer_index});
}

void visit_fields(DeviceFault& value, auto&& visit) {
  visit("type", value.type);
  visit("time", value.time);
  visit("node", NodeField{value.node});
  visit("duration", value.duration);
  visit("peer", NodeField{value.peer, value.type != DeviceFaultType::kOneWayPartition});
  visit("waits_for_activity", value.waits_for_activity);
}

void visit_fields(BaseFault& value, auto&& visit) {
  visit("type", value.type);
  visit("time", value.time);
  visit("node", NodeField{value.orbital_node});
}

void visit_fields(StoreFault& value, auto&& visit) {
  visit("type", value.type);
  visit("time", value.time);
  visit("snapshot_time", value.snapshot_time);
  visit("duration", value.duration);
}

void visit_fields(MirrorFault& value, auto&& visit) {
  visit("type", value.type);
  visit("time", value.time);
  visit("duration", value.duration);
}

void visit_fields(StationDrain& value, auto&& visit) {
  visit("station", NodeField{value.station});
  visit("start", value.start);
  visit("end", value.end);
}

void visit_fields(PriorityChange& value, auto&& visit) {
  visit("time", value.time);
  visit("node", NodeField{value.node});
  visit(kRowFieldName, RowField{value.row_index});
  visit("priority", value.priority);
}

void visit_fields(Decommission& value, auto&& visit) {
  visit("time", value.time);
  visit("gateway", NodeField{value.gateway});
  visit("node", NodeField{value.node});
}

void visit_fields(StreamRelease& value, auto&& visit) {
  visit("time", value.time);
  visit("node", NodeField{value.node});
  visit(kRowFieldName, RowField{value.row_index});
}

void visit_fields(FileDeletion& value, auto&& visit) {
  visit("time", value.time);
  visit("node", NodeField{value.node});
  visit(kRowFieldName, RowField{value.row_index});
  visit("kept_count", value.kept_count);
}

void visit_fields(ShardPut& value, auto&& visit) {
  visit("time", value.time);
  visit(kRowFieldName, RowField{value.row_index});
  visit("is_replacement", value.is_replacement);
}

void visit_fields(PushRestore& value, auto&& visit) {
  visit("time", value.time);
  visit("node", NodeField{value.node});
  visit(kRowFieldName, RowField{value.row_index});
  visit("ordered_by", NodeField{value.ordered_by, true});
}

void visit_fields(StationAddition& value, auto&& visit) {
  visit("time", value.time);
  visit("station", NodeField{value.station});
  visit("reload_delay", value.reload_delay);
}

void visit_fields(FleetChange& value, auto&& visit) {
  visit("type", value.type);
  visit("time", value.time);
  visit("node", NodeField{value.node, /*is_optional=*/true});
}

void visit_fields(DirectoryRow& value, auto&& visit) { visit(kRowFieldName, RowField{value.row_index}); }

void visit_fields(Duration& value, auto&& visit) { visit("time", value); }

}  // namespace obt
