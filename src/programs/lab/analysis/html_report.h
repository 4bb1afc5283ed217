// report.html: a run's figures and passes, drawn with the dashboard's components.
#pragma once

#include "programs/lab/analysis/report.h"

namespace obt {

void write_html_report(const Scenario& scenario, const Report& report, const Path& output_directory);

}  // namespace obt
