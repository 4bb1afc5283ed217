// The Prometheus text of /metrics. docs/operations.md lists the metrics.
#pragma once

#include "api/overview.h"

namespace obt {

std::string format_prometheus_metrics(const Overview& overview, std::span<const PassRecord> recent_passes,
                                      std::span<const TransferStatus> newest_pushes);

}  // namespace obt
