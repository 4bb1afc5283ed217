// What a scenario tells its nodes: the cluster configuration, plans and submissions.
#pragma once

#include "archive/status/submission.h"
#include "format/plan/contact_plan.h"
#include "format/plan/crosslink_plan.h"
#include "programs/lab/scenario.h"

namespace obt {

// Uses plan.csv, keys/, archive/ and data/NAME/ below `directory`. Leaves addresses and links empty.
ClusterConfig create_cluster_config(const Scenario& scenario, const Path& directory);

// `origin` is the wall time of the scenario's start.
std::vector<Contact> create_plan_contacts(const std::vector<ScenarioContact>& rows, WallTime origin);
std::vector<Crosslink> create_crosslink_plan(const Scenario& scenario, WallTime origin);

// The file name of a push, or the object name of a pull: "row-1.bin" for transfer_index 0.
std::string format_transfer_name(std::size_t transfer_index);
std::optional<std::size_t> parse_transfer_name(std::string_view name);
// The idempotency key is the transfer's name.
Submission create_submission(const Scenario& scenario, std::size_t transfer_index, WallTime origin);

}  // namespace obt
