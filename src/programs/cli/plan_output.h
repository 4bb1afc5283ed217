// The option and output formats that the `obt plan` commands share.
#pragma once

#include "api/json.h"
#include "programs/planning/pass_table.h"

namespace obt {

Json describe_plan_rows(std::span<const PlanRow> rows);
void print_plan_findings(std::FILE* stream, std::string_view severity, std::span<const std::string> findings);
// As plan.csv, or as `details` with "contacts" and "warnings". The warnings also go to standard error.
void print_plan(std::span<const PlanRow> rows, std::span<const std::string> warnings, bool use_json,
                const Json& details = Json::object());

// The same, on all cores.
void print_plan(std::span<const Pass> passes, const PassNames& names, std::span<const std::string> warnings,
                bool use_json, const Json& details = Json::object());

struct NameMapping {
  std::string old_name;
  std::string new_name;
};

NameMapping parse_name_mapping(const std::string& text);  // The value of --map.
WallTime parse_time_or_now(std::string_view text);        // A date alone is its midnight in UTC.

}  // namespace obt
