// The checks of `obt doctor`. None of them changes anything.
#pragma once

#include "api/client.h"

namespace obt {

enum class CheckResult { kOk, kSkipped, kWarning, kFailed };

struct Finding {
  std::string check;
  CheckResult result = CheckResult::kOk;
  std::string message;
  std::string remedy;
};

// What the node's API answered.
struct NodeReplies {
  Json status;
  Json links;
};

// host_checks.cpp: the machine on which the command runs. `replies` is null if the node does not answer.
Finding check_plan_file(const ClusterConfig& cluster, const NodeConfig& node, ContactPlan& plan);
Finding check_keys(const ClusterConfig& cluster, const NodeConfig& node, const NodeReplies* replies);
Finding check_clock(const NodeReplies* replies);
Finding check_data_directory(const NodeConfig& node, const NodeReplies* replies);
Finding check_socket_buffers(const NodeConfig& node, const ContactPlan& plan);
Finding check_object_store(const ClusterConfig& cluster, const NodeConfig& node, const NodeReplies* replies);

// peer_checks.cpp: what the running node knows.
std::vector<Finding> check_peers(const ClusterConfig& cluster, const NodeConfig& node,
                                 const NodeReplies& replies);
// Nullopt if the node has the report of no orbital node.
std::optional<Finding> check_encryption(const NodeReplies& replies);
std::vector<Finding> list_problem_findings(const NodeReplies& replies);

}  // namespace obt
