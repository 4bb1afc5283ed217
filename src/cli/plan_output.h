// The output formats that the `obt plan` commands share.
#pragma once

#include "api/json.h"
#include "plan/plan_file.h"

namespace obt {

Json describe_plan_rows(std::span<const PlanRow> rows);
void print_plan_warnings(std::FILE* stream, std::span<const std::string> warnings);

}  // namespace obt
