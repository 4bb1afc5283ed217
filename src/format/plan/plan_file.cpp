#include "format/plan/plan_file.h"

#include <fmt/format.h>

#include "base/config/csv_table.h"
#include "base/config/removed_node.h"
#include "base/config/text_values.h"
#include "format/plan/crosslink_plan.h"
#include "format/plan/node_name_index.h"

namespace obt {
namespace {

const std::vector<std::string_view> kColumns = {"node", "station",       "start",
                                                "end",  "downlink_mbps", "uplink_mbps"};

PlanRow parse_plan_row(const CsvRow& fields) {
  PlanRow row{.node = std::string(fields.get_required_text("node")),
              .station = std::string(fields.get_required_text("station")),
              .start = fields.parse_field("start", parse_time),
              .end = fields.parse_field("end", parse_time),
              .downlink = fields.get_mbps("downlink_mbps"),
              .uplink = fields.get_mbps("uplink_mbps"),
              .line_number = fields.get_line_number()};
  if (row.end <= row.start) throw make_interval_error(fields.get_text("start"), fields.get_text("end"));
  if (fields.has_column("contact_id"))
    row.offer = {std::string(fields.get_text("contact_id")),
                 fields.has_value("booked") && fields.get_boolean("booked")};
  return row;
}

// kNoNode skips the row.
using NameResolver = std::function<NodeId(std::string_view name, Role expected_role)>;

NameResolver create_strict_resolver(const ClusterConfig& cluster) {
  return std::bind_front(&NodeNameIndex::get_node_id, NodeNameIndex(cluster));
}

std::vector<Contact> read_contacts(const TextSource& source, const ClusterConfig& cluster, NodeId local_node,
                                   const NameResolver& resolve_name) {
  const auto resolve_node = [&](const CsvRow& fields, std::string_view column, Role expected_role) {
    return fields.parse_field(column,
                              [&](std::string_view name) { return resolve_name(name, expected_role); });
  };
  const bool needs_only_own_rows = local_node != kNoNode &&
                                   cluster.get_node(local_node).role == Role::kOrbital &&
                                   !cluster.has_crosslinks();
  std::vector<Contact> contacts;
  if (source.text && !needs_only_own_rows) contacts.reserve(std::ranges::count(*source.text, '\n'));
  read_csv_table(source, kColumns, [&](const CsvRow& fields) {
    const NodeId node = resolve_node(fields, "node", Role::kOrbital);
    if (needs_only_own_rows && node != local_node) return;
    const NodeId station = resolve_node(fields, "station", Role::kStation);
    if (node == kNoNode || station == kNoNode) return;
    const PlanRow row = parse_plan_row(fields);
    if (row.offer && fields.has_value("booked") && !row.offer->is_booked)
      throw Error(ErrorCode::kInvalidArgument,
                  "the contact is offered but not booked; `obt plan schedule` chooses among offers");
    contacts.push_back({node, station, row.start, row.end, row.downlink, row.uplink});
  });
  return contacts;
}

}  // namespace

Error make_interval_error(std::string_view start_text, std::string_view end_text) {
  return {ErrorCode::kInvalidArgument, "end {} is not after start {}", end_text, start_text};
}

void visit_plan_rows(const TextSource& source, const std::function<void(PlanRow)>& handle_row) {
  read_csv_table(source, kColumns, [&](const CsvRow& fields) { handle_row(parse_plan_row(fields)); });
}

std::vector<PlanRow> read_plan_rows(const TextSource& source) {
  std::vector<PlanRow> rows;
  visit_plan_rows(source, [&](PlanRow row) { rows.push_back(std::move(row)); });
  return rows;
}

std::vector<Contact> read_plan_contacts(const TextSource& source, const ClusterConfig& cluster) {
  return read_contacts(source, cluster, kNoNode, create_strict_resolver(cluster));
}

ContactPlan read_plan_file(const TextSource& source, const ClusterConfig& cluster, NodeId local_node) {
  return {0, read_contacts(source, cluster, local_node, create_strict_resolver(cluster))};
}

InitialPlan read_initial_plan(const ClusterConfig& cluster, NodeId local_node,
                              const std::map<std::string, NodeId>& former_names) {
  PlanFileErrors errors;
  std::vector<Contact> contacts;
  RelayPlan relay_plan;
  const NodeNameIndex names(cluster, former_names);
  const auto resolve_name = [&](const Path& path, std::string& error, std::string_view name, Role role) {
    if (names.contains(name)) return names.get_node_id(name, role);
    if (error.empty())
      error = fmt::format("{} names '{}', which the cluster file lacks", path.string(), escape_text(name));
    return kNoNode;
  };
  try {
    contacts =
        read_contacts(cluster.plan, cluster, local_node,
                      std::bind_front(resolve_name, std::cref(cluster.plan), std::ref(errors.contacts)));
  } catch (const Error& error) {
    errors.contacts = error.what();
  }
  try {
    if (cluster.has_crosslinks() && cluster.get_node(local_node).role != Role::kStation) {
      relay_plan.crosslinks = read_crosslink_table(cluster.crosslink_plan, [&](std::string_view name) {
        const NodeId id = resolve_name(cluster.crosslink_plan, errors.crosslinks, name, Role::kOrbital);
        return id == kNoNode ? std::nullopt : std::optional(id);
      });
    }
  } catch (const Error& error) {
    errors.crosslinks = error.what();
  }
  return {std::make_shared<ContactPlan>(0, std::move(contacts), std::move(relay_plan)), std::move(errors)};
}

ContactPlan parse_plan_text(std::string_view text, const ClusterConfig& cluster) {
  return read_plan_file(TextSource("plan", text), cluster);
}

std::vector<Contact> select_configured_contacts(std::span<const Contact> contacts,
                                                const ClusterConfig& cluster) {
  const auto has_role = [&](NodeId id, Role role) {
    const NodeConfig* node = cluster.find_node(id);
    return node != nullptr && node->role == role && !is_removed_node(*node);
  };
  std::vector<Contact> selected;
  std::ranges::copy_if(contacts, std::back_inserter(selected), [&](const Contact& contact) {
    return has_role(contact.node, Role::kOrbital) && has_role(contact.station, Role::kStation);
  });
  return selected;
}

std::vector<PlanRow> to_plan_rows(std::span<const Contact> contacts, const ClusterConfig& cluster) {
  const auto get_name = [&](NodeId id) {
    const NodeConfig* node = cluster.find_node(id);
    return node ? node->name : std::to_string(id);
  };
  std::vector<PlanRow> rows;
  for (const Contact& contact : contacts) {
    rows.push_back({get_name(contact.node), get_name(contact.station), contact.start, contact.end,
                    contact.downlink, contact.uplink});
  }
  return rows;
}

std::string format_plan_rows(std::span<const PlanRow> rows) {
  std::string text = fmt::format("{}{}\n", fmt::join(kColumns, ","),
                                 !rows.empty() && rows.front().offer ? ",contact_id,booked" : "");
  for (const PlanRow& row : rows) {
    text += fmt::format("{},{},{},{},{},{}", format_csv_field(row.node), format_csv_field(row.station),
                        format_time(row.start), format_time(row.end), row.downlink.to_mbps(),
                        row.uplink.to_mbps());
    if (row.offer)
      text += fmt::format(",{},{}", format_csv_field(row.offer->contact_id), row.offer->is_booked);
    text += '\n';
  }
  return text;
}

}  // namespace obt
