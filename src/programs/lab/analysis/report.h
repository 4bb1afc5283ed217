// The evaluation of a run: report.json and its summary for a terminal.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "programs/lab/analysis/metrics.h"
#include "programs/lab/analysis/promise_checker.h"

namespace obt {

struct Report {
  std::vector<RowOutcome> rows;  // Parallel to Scenario::transfers.
  Metrics metrics;
  std::vector<Violation> violations;
  std::vector<Exemption> exemptions;
};

Report evaluate_run(const Scenario& scenario, const Observation& observation);
nlohmann::ordered_json format_report_json(const Scenario& scenario, const Report& report);
std::string format_report_summary(const Scenario& scenario, const Report& report);
void write_report_file(const nlohmann::ordered_json& report, const Path& output_directory);

}  // namespace obt
