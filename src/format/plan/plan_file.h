// Reads and writes plan.csv. Readers throw kInvalidArgument with the file, line and cause.
#pragma once

#include <map>

#include "base/config/text_file.h"
#include "format/plan/contact_plan.h"

namespace obt {

// What a provider of rented antennas says about a contact.
struct Offer {
  std::string contact_id;  // Some providers assign one only to a booked contact.
  bool is_booked = false;
};

// A contact whose participants are not resolved against a cluster file.
struct PlanRow {
  std::string node;
  std::string station;
  WallTime start;
  WallTime end;
  BitRate downlink;
  BitRate uplink;
  std::size_t line_number = 0;  // 0 if it was not read from plan.csv.
  std::optional<Offer> offer;
};

Error make_interval_error(std::string_view start_text, std::string_view end_text);
void visit_plan_rows(const TextSource& source, const std::function<void(PlanRow)>& handle_row);
std::vector<PlanRow> read_plan_rows(const TextSource& source);
std::vector<Contact> read_plan_contacts(const TextSource& source, const ClusterConfig& cluster);
// Returns version 0. If `local_node` is an orbital node without crosslinks, only its own rows are read.
ContactPlan read_plan_file(const TextSource& source, const ClusterConfig& cluster,
                           NodeId local_node = kNoNode);

// Why a plan lacks rows of each of the cluster's two files, or empty.
struct PlanFileErrors {
  std::string contacts;
  std::string crosslinks;
};

struct InitialPlan {
  SharedPlan plan;
  PlanFileErrors errors;
};

// For a node's start, which an outdated file must not prevent. Skips the rows of unknown nodes. After any
// other error, the plan has no row of that file. A station needs no crosslinks.
InitialPlan read_initial_plan(const ClusterConfig& cluster, NodeId local_node,
                              const std::map<std::string, NodeId>& former_names = {});
ContactPlan parse_plan_text(std::string_view text, const ClusterConfig& cluster);

// Omits the contacts of nodes that have left `cluster`.
std::vector<Contact> select_configured_contacts(std::span<const Contact> contacts,
                                                const ClusterConfig& cluster);
// A participant that `cluster` lacks is named by its id.
std::vector<PlanRow> to_plan_rows(std::span<const Contact> contacts, const ClusterConfig& cluster);
std::string format_plan_rows(std::span<const PlanRow> rows);  // The text of plan.csv.

}  // namespace obt
