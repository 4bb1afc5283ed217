// The Prometheus text of /metrics. docs/operations.md lists the metrics.
#pragma once

#include "api/overview.h"
#include "api/risk_table.h"

namespace obt {

std::string format_prometheus_metrics(const Overview& overview, std::span<const PassRecord> recent_passes,
                                      std::span<const RiskRow> risks);

}  // namespace obt
