#include "lab/simulator/simulation_case.h"

namespace obt {
namespace {

std::string format_contacts(const Scenario& scenario, std::string_view label,
                            const std::vector<ScenarioContact>& contacts) {
  std::string text;
  for (const ScenarioContact& contact : contacts) {
    if (contact.start > scenario.duration) continue;
    text += fmt::format(
        "{} {} {} start={:.3f} end={:.3f} downlink_mbps={:.2f} uplink_mbps={:.2f} loss={:.2f} delay={:.3f}\n",
        label, scenario.get_node(contact.node).name, scenario.get_node(contact.station).name,
        to_seconds(contact.start), to_seconds(contact.end), contact.downlink.to_mbps(),
        contact.uplink.to_mbps(), contact.loss_fraction, to_seconds(contact.delay));
  }
  return text;
}

std::string format_transfer(const Scenario& scenario, std::size_t index) {
  const ScenarioTransfer& transfer = scenario.transfers[index];
  std::string text =
      fmt::format("row {} time={:.3f} {} {} stream={} size_bytes={} priority={}", index + 1,
                  to_seconds(transfer.time), scenario.get_node(transfer.node).name,
                  to_string(transfer.direction), transfer.stream, transfer.size_bytes, transfer.priority);
  if (transfer.deadline) text += fmt::format(" deadline={:.3f}", to_seconds(*transfer.deadline));
  if (transfer.if_infeasible == InfeasiblePolicy::kRefuse) text += " if_infeasible=refuse";
  if (transfer.content == ContentKind::kText) text += " content=text";
  if (transfer.content == ContentKind::kCheckpoint) text += " content=checkpoint";
  if (transfer.ordered_by != kNoNode) text += " ordered_by=" + scenario.get_node(transfer.ordered_by).name;
  return text + "\n";
}

}  // namespace

std::string_view to_string(DeviceFaultType type) {
  constexpr std::array kNames{"power_loss",        "failed_sync", "failed_operation",
                              "full_disk",         "slow_disk",   "bit_flip",
                              "one_way_partition", "lost_block",  "store_outage"};
  return kNames.at(static_cast<std::size_t>(type));
}

std::string format_case(const SimulationCase& simulation_case) {
  const Scenario& scenario = simulation_case.scenario;
  std::string text = fmt::format(
      "seed={} duration={:.3f} protocol={} ground_protocol={} mtu={} reorder={:.2f} duplicate={:.2f} "
      "ground_loss={:.2f} "
      "work_delay={:.4f} store_on_gateway_disk={} overlap={}\n",
      scenario.seed, to_seconds(scenario.duration),
      scenario.protocol ? to_string(*scenario.protocol) : "default", to_string(scenario.ground_protocol),
      scenario.mtu, simulation_case.reorder_fraction, simulation_case.duplicate_fraction,
      simulation_case.ground_loss_fraction, to_seconds(simulation_case.maximum_work_delay),
      simulation_case.is_store_on_gateway_disk, simulation_case.overlaps_submissions);
  for (const ScenarioNode& node : scenario.nodes) {
    text += fmt::format("node {} id={}", node.name, &node - scenario.nodes.data() + 1);
    if (node.storage_bytes) text += fmt::format(" storage_bytes={}", *node.storage_bytes);
    if (node.backhaul) text += fmt::format(" backhaul_mbps={:.2f}", node.backhaul->to_mbps());
    text += "\n";
  }
  text += format_contacts(scenario, "plan", scenario.plan) +
          format_contacts(scenario, "contact", scenario.contacts);
  for (std::size_t index = 0; index < scenario.transfers.size(); ++index)
    text += format_transfer(scenario, index);
  return text;
}

}  // namespace obt
