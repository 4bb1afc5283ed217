#include "base/config/csv_table.h"
#include "base/config/toml_section.h"
#include "programs/lab/output_file.h"
#include "programs/lab/scenario_file.h"

namespace obt {
namespace {

constexpr std::string_view kPlanHeader = "node,station,start,end,downlink_mbps,uplink_mbps";

std::string format_seconds(std::optional<Duration> duration) {
  return duration ? fmt::format("{}", to_seconds(*duration)) : "";
}

std::string format_settings(const Scenario& scenario) {
  std::string text = fmt::format("name = {}\nseed = {}\nduration_s = {}\ndrain_s = {}\nmtu = {}\n",
                                 format_toml_string(scenario.name), static_cast<std::int64_t>(scenario.seed),
                                 to_seconds(scenario.duration), to_seconds(scenario.drain), scenario.mtu);
  if (scenario.uses_ipv6) text += "ip_version = 6\n";
  if (scenario.protocol) text += fmt::format("protocol = \"{}\"\n", to_string(*scenario.protocol));
  if (scenario.ground_protocol != Scenario().ground_protocol)
    text += fmt::format("ground_protocol = \"{}\"\n", to_string(scenario.ground_protocol));
  if (scenario.archive) {
    text +=
        fmt::format("\n[archive]\nstore = {}\nendpoint = {}\n", format_toml_string(scenario.archive->store),
                    format_toml_string(scenario.archive->endpoint));
  }
  for (const ScenarioNode& node : scenario.nodes) {
    text += fmt::format("\n[[nodes]]\nname = {}\nrole = \"{}\"\n", format_toml_string(node.name),
                        to_string(node.role));
    if (node.storage_bytes) text += fmt::format("storage_bytes = {}\n", *node.storage_bytes);
    if (node.traffic_weight != 1) text += fmt::format("traffic_weight = {}\n", node.traffic_weight);
    if (node.backhaul) text += fmt::format("backhaul_mbps = {}\n", node.backhaul->to_mbps());
    if (node.backhaul_delay > 0s)
      text += fmt::format("backhaul_delay_ms = {}\n", to_seconds(node.backhaul_delay * 1000));
    if (node.sync_delay > 0s) text += fmt::format("sync_delay_ms = {}\n", to_seconds(node.sync_delay * 1000));
  }
  return text;
}

std::string format_node(const Scenario& scenario, NodeId id) {
  return id == kNoNode ? "" : format_csv_field(scenario.get_node(id).name);
}

std::string format_window(const Scenario& scenario, const ScenarioContact& contact) {
  return fmt::format("{},{},{},{},{},{}", format_node(scenario, contact.node),
                     format_node(scenario, contact.station), to_seconds(contact.start),
                     to_seconds(contact.end), contact.downlink.to_mbps(), contact.uplink.to_mbps());
}

std::string format_plan(const Scenario& scenario, const std::vector<ScenarioContact>& plan) {
  std::string text = fmt::format("{}\n", kPlanHeader);
  for (const ScenarioContact& contact : plan) text += format_window(scenario, contact) + "\n";
  return text;
}

std::string format_contacts(const Scenario& scenario) {
  std::string text = fmt::format(
      "{},loss_percent,delay_ms,burst_packets,downlink_queue_ms,uplink_queue_ms,limiter,bit_error_rate\n",
      kPlanHeader);
  for (const ScenarioContact& contact : scenario.contacts) {
    text += fmt::format(
        "{},{:.10g},{},{},{},{},{},{}\n", format_window(scenario, contact), contact.loss_fraction * 100,
        to_seconds(contact.delay * 1000), contact.burst_packets,
        to_seconds(contact.downlink_limiter.depth * 1000), to_seconds(contact.uplink_limiter.depth * 1000),
        kLimiterKindNames.at(static_cast<int>(contact.downlink_limiter.kind)), contact.bit_error_rate);
  }
  return text;
}

enum class CrosslinkTable { kPlanned, kActual };

std::string format_crosslink_table(const Scenario& scenario, CrosslinkTable table) {
  const bool is_actual = table == CrosslinkTable::kActual;
  std::string text =
      fmt::format("node,peer,start,end,mbps{}\n", is_actual ? ",loss_percent,delay_ms,burst_packets" : "");
  for (const ScenarioCrosslink& row : is_actual ? scenario.crosslinks : scenario.crosslink_plan) {
    text += fmt::format("{},{},{},{},{}", format_node(scenario, row.node), format_node(scenario, row.peer),
                        to_seconds(row.start), to_seconds(row.end), row.rate.to_mbps());
    if (is_actual)
      text += fmt::format(",{:.10g},{},{}", row.loss_fraction * 100, to_seconds(row.delay * 1000),
                          row.burst_packets);
    text += '\n';
  }
  return text;
}

std::string format_transfers(const Scenario& scenario) {
  std::string text =
      "time,node,direction,stream,size_bytes,deadline,if_infeasible,priority,content,ordered_by,file,"
      "object\n";
  for (const ScenarioTransfer& transfer : scenario.transfers) {
    text += fmt::format(
        "{},{},{},{},{},{},{},{},{},{},{},{}\n", to_seconds(transfer.time),
        format_node(scenario, transfer.node), to_string(transfer.direction),
        format_csv_field(transfer.stream), transfer.size_bytes, format_seconds(transfer.deadline),
        kInfeasiblePolicyNames.at(static_cast<int>(transfer.if_infeasible)), transfer.priority,
        kContentKindNames.at(static_cast<int>(transfer.content)), format_node(scenario, transfer.ordered_by),
        format_csv_field(transfer.file.string()), format_csv_field(transfer.object));
  }
  return text;
}

std::string format_argument(const ScenarioEvent& event) {
  if (event.action == EventAction::kRollback) return format_seconds(event.snapshot_time);
  if (event.action == EventAction::kClockSkew) return format_seconds(event.clock_offset);
  if (event.action == EventAction::kAbandon) return std::to_string(event.transfer_index + 1);
  return format_csv_field(event.plan_file);
}

std::string format_events(const Scenario& scenario) {
  std::string text = "time,action,target,duration_s,argument\n";
  for (const ScenarioEvent& event : scenario.events) {
    text += fmt::format("{},{},{},{},{}\n", to_seconds(event.time), to_string(event.action),
                        format_node(scenario, event.target), format_seconds(event.duration),
                        format_argument(event));
  }
  return text;
}

}  // namespace

void write_scenario(const Scenario& scenario, const Path& directory) {
  write_output_file(directory / "scenario.toml", format_settings(scenario));
  write_output_file(directory / "plan.csv", format_plan(scenario, scenario.plan));
  write_output_file(directory / "contacts.csv", format_contacts(scenario));
  write_output_file(directory / "transfers.csv", format_transfers(scenario));
  write_output_file(directory / "events.csv", format_events(scenario));
  if (scenario.has_crosslinks()) {
    write_output_file(directory / "crosslink_plan.csv",
                      format_crosslink_table(scenario, CrosslinkTable::kPlanned));
    write_output_file(directory / "crosslinks.csv",
                      format_crosslink_table(scenario, CrosslinkTable::kActual));
  }
  for (const auto& [file_name, plan] : scenario.replacement_plans) {
    write_output_file(directory / file_name, format_plan(scenario, plan));
  }
}

}  // namespace obt
