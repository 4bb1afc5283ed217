// Reads what the nodes report through their APIs.
#pragma once

#include "api/client.h"
#include "programs/lab/runner/lab_cluster.h"

namespace obt {

TransferStatus parse_transfer_status(const Json& transfer);  // The fields that the analysis uses.

// Fills final_statuses and reported_traffic from every responsive node.
void collect_node_statuses(LabCluster& cluster, Observation& observation);

}  // namespace obt
