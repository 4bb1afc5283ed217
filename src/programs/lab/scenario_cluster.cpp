#include "programs/lab/scenario_cluster.h"

#include <charconv>
#include <set>

namespace obt {
namespace {

constexpr std::string_view kTransferNamePrefix = "row-";

std::vector<LinkConfig> list_plain_links(const Scenario& scenario) {
  std::set<std::pair<NodeId, NodeId>> pairs;
  std::vector<LinkConfig> links;
  for (const ScenarioContact& contact : scenario.contacts) {
    if (pairs.emplace(contact.node, contact.station).second)
      links.push_back({.from = contact.node, .to = contact.station, .protocol = LinkProtocol::kPlainLtp});
  }
  return links;
}

}  // namespace

ClusterConfig create_cluster_config(const Scenario& scenario, const Path& directory) {
  ClusterConfig config;
  config.plan = directory / "plan.csv";
  if (scenario.has_crosslinks()) config.crosslink_plan = directory / "crosslink_plan.csv";
  config.key_directory = directory / "keys";
  config.archive = scenario.archive.value_or(ArchiveConfig{.store = directory / "archive"});
  config.ground_protocol = scenario.ground_protocol;
  if (scenario.protocol == LinkProtocol::kPlainLtp) {
    config.links = list_plain_links(scenario);
  } else {
    config.protocol = scenario.protocol.value_or(config.protocol);
  }
  for (const ScenarioNode& node : scenario.nodes) {
    config.nodes.push_back({.name = node.name,
                            .id = static_cast<NodeId>(config.nodes.size() + 1),
                            .role = node.role,
                            .data_directory = directory / "data" / node.name,
                            .storage_bytes = node.storage_bytes,
                            .backhaul = node.backhaul,
                            .traffic_weight = node.traffic_weight});
  }
  return config;
}

std::vector<Contact> create_plan_contacts(const std::vector<ScenarioContact>& rows, WallTime origin) {
  std::vector<Contact> contacts;
  contacts.reserve(rows.size());
  for (const ScenarioContact& row : rows) {
    contacts.push_back(
        {row.node, row.station, origin + row.start, origin + row.end, row.downlink, row.uplink});
  }
  return contacts;
}

std::vector<Crosslink> create_crosslink_plan(const Scenario& scenario, WallTime origin) {
  std::vector<Crosslink> crosslinks;
  crosslinks.reserve(scenario.crosslink_plan.size());
  for (const ScenarioCrosslink& row : scenario.crosslink_plan)
    crosslinks.push_back({row.node, row.peer, origin + row.start, origin + row.end, row.rate});
  return crosslinks;
}

std::string format_transfer_name(std::size_t transfer_index) {
  return fmt::format("{}{}.bin", kTransferNamePrefix, transfer_index + 1);
}

std::optional<std::size_t> parse_transfer_name(std::string_view name) {
  if (!name.starts_with(kTransferNamePrefix)) return std::nullopt;
  std::size_t row = 0;
  std::from_chars(name.data() + kTransferNamePrefix.size(), name.data() + name.size(), row);
  if (row == 0 || name != format_transfer_name(row - 1)) return std::nullopt;
  return row - 1;
}

Submission create_submission(const Scenario& scenario, std::size_t transfer_index, WallTime origin) {
  const ScenarioTransfer& transfer = scenario.transfers.at(transfer_index);
  Submission submission{.stream = transfer.stream,
                        .name = format_transfer_name(transfer_index),
                        .prefetch_bytes = transfer.prefetch_bytes,
                        .if_infeasible = transfer.if_infeasible,
                        .priority = transfer.priority,
                        .idempotency_key = format_transfer_name(transfer_index)};
  if (transfer.direction == Direction::kPush) submission.size_bytes = transfer.size_bytes;
  if (transfer.rank_count > 0) {
    submission.group_member = {.group = kScenarioGroup,
                               .step = transfer.step,
                               .run_id = "1",
                               .rank = transfer.rank,
                               .rank_count = transfer.rank_count};
  }
  if (transfer.deadline) submission.deadline = origin + *transfer.deadline;
  return submission;
}

}  // namespace obt
