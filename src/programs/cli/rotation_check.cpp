#include "programs/cli/rotation_check.h"

#include <mutex>
#include <set>

#include "api/client.h"
#include "base/core/parallel_jobs.h"
#include "base/security/key_generation.h"

namespace obt {
namespace {

constexpr int kCheckConnectionCount = 128;

class DistributionCheck {
 public:
  DistributionCheck(const ClusterConfig& cluster, KeyState state) : cluster_(cluster), state_(state) {
    const FleetDocument document = read_fleet_document(cluster);
    fleet_version_ = get_fleet_version_number(document.header.version);
    for (const NodeConfig& node : cluster.nodes) {
      const std::vector<KeyRecord> records = read_key_records(get_key_paths(cluster, node).public_keys);
      for (const KeyRecord& record : records) {
        if (record.node != node.id || record.state != state) continue;
        pending_nodes_[node.name] = {format_hex(derive_key_id(record.key)),
                                     format_hex(compute_public_keys_id(records))};
        const FleetMember* member = document.find_member(node.id);
        is_document_current_ &=
            member != nullptr && std::ranges::count(member->identity.keys, record.key) > 0;
      }
    }
  }

  // An archive node answers for every node that has reported to it. Any other node answers for itself.
  void query_nodes(const std::vector<NodeId>& nodes) {
    run_parallel_jobs(
        nodes.size(), [&](std::size_t index) { query_node(cluster_.get_node(nodes[index])); },
        kCheckConnectionCount);
  }

  std::vector<NodeId> list_pending_nodes() const {
    std::vector<NodeId> nodes;
    nodes.reserve(pending_nodes_.size());
    for (const auto& [name, node] : pending_nodes_) nodes.push_back(cluster_.get_node(name).id);
    return nodes;
  }

  std::string format_pending_nodes() const {
    std::string text;
    for (const auto& [name, node] : pending_nodes_)
      text += fmt::format("  {}: expected key {}, but {}\n", name, node.expected_key_id, node.finding);
    return text;
  }

 private:
  struct PendingNode {
    std::string expected_key_id;
    std::string expected_public_keys_id;
    std::string finding;
  };

  void query_node(const NodeConfig& node) {
    try {
      const Json overview = ApiClient(cluster_, node).get_json("/v1/overview");
      const std::scoped_lock lock(mutex_);
      for (const Json& report : overview["nodes"]) apply_report(report);
    } catch (const Error& error) {
      const std::scoped_lock lock(mutex_);
      if (const auto entry = pending_nodes_.find(node.name);
          entry != pending_nodes_.end() && entry->second.finding.empty())
        entry->second.finding = fmt::format("no reachable archive node has its report ({})", error.what());
    }
  }

  void apply_report(const Json& report) {
    const auto entry = pending_nodes_.find(report["name"]);
    if (entry == pending_nodes_.end()) return;
    PendingNode& node = entry->second;
    const Json key_id = report.value("key_id", Json());
    const auto accepted_ids = report.value("accepted_key_ids", std::set<std::string>());
    const bool has_own_key = key_id == node.expected_key_id ||
                             (state_ == KeyState::kStaged && accepted_ids.contains(node.expected_key_id));
    const std::string public_keys_id = report.value("public_keys_id", "");
    const std::uint64_t fleet_version = report.value("fleet_version", 0);
    const bool has_peer_keys = fleet_version > 0 ? is_document_current_ && fleet_version == fleet_version_
                                                 : public_keys_id == node.expected_public_keys_id;
    // A node that was added during the rotation has keys that are newer than this node's own.
    // A decommissioned orbital node may return, and nobody could give it its files then.
    if ((report.value("state", "") == "out_of_service" && report["role"] != "orbital") ||
        (has_own_key && (state_ == KeyState::kActive || has_peer_keys))) {
      pending_nodes_.erase(entry);
    } else if (fleet_version > 0 && (has_own_key || !is_document_current_)) {
      node.finding = "it lacks a fleet document with the new keys; run `obt fleet apply`";
    } else if (has_own_key) {
      node.finding = public_keys_id.empty()
                         ? "its version of obt does not report whether it has its peers' keys"
                         : "its public_keys file is outdated";
    } else if (report.contains("report_time")) {
      node.finding = key_id.is_null() ? "its version of obt does not report keys"
                                      : fmt::format("it reported key {} at {}", key_id.get<std::string>(),
                                                    report["report_time"].get<std::string>());
    }
  }

  const ClusterConfig& cluster_;
  const KeyState state_;
  std::uint64_t fleet_version_ = 0;
  bool is_document_current_ = true;
  std::mutex mutex_;
  std::map<std::string, PendingNode> pending_nodes_;
};

}  // namespace

void check_distributed_keys(const ClusterConfig& cluster, KeyState state) {
  unsetenv("OBT_TOKEN");  // It is valid on one node, whereas the key directory has the token of each.
  DistributionCheck check(cluster, state);
  check.query_nodes(cluster.list_nodes(Role::kArchive));
  check.query_nodes(check.list_pending_nodes());
  if (check.list_pending_nodes().empty()) return;
  throw Error(ErrorCode::kUnavailable,
              "no key was changed, because this step would lock out the nodes that lack the previous one:\n{}"
              "Copy each its key directory, send it SIGHUP, and let it reach an archive node. "
              "To take the step regardless, add --force.",
              check.format_pending_nodes());
}

}  // namespace obt
