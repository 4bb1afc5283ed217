// Checks a node's peers and problems, from what the running node knows.
#include <fmt/format.h>

#include "programs/cli/doctor/checks.h"
#include "programs/cli/text_format.h"

namespace obt {
namespace {

using enum CheckResult;

std::map<std::string, Json> index_documents(const Json& documents, const char* key) {
  std::map<std::string, Json> index;
  for (const Json& document : documents) index[document.at(key)] = document;
  return index;
}

Finding check_ground_peer(const NodeConfig& peer, const std::string& address, Json link) {
  const std::string check = "peer " + peer.name;
  if (link["state"] == "open")
    return {check, kOk,
            fmt::format("in contact, round trip {:.1f} ms", 1000 * link["round_trip_s"].get<double>())};
  return {check, kFailed, "no contact at " + address,
          fmt::format("Check the firewall for that address, and run on its machine: obt doctor --node {}",
                      peer.name)};
}

// An orbital node is usually out of contact.
Finding check_space_peer(const NodeConfig& peer, Json link, Json report, WallTime now) {
  const std::string check = "peer " + peer.name;
  if (link["state"] == "open") return {check, kOk, "in contact"};
  if (!report["report_time"].is_null()) {
    const std::string age = "last report " + format_relative_time(report["report_time"], now);
    if (report["has_current_plan"] == true) return {check, kOk, age};
    return {check, kWarning, age + ", with another plan",
            "Keep a contact of its old plan, in which it learns the new one."};
  }
  if (link["received_bytes"] > 0) return {check, kOk, "heard in an earlier pass"};
  return {check, kSkipped, "not heard yet"};
}

}  // namespace

std::vector<Finding> check_peers(const ClusterConfig& cluster, const NodeConfig& node,
                                 const NodeReplies& replies) {
  auto links = index_documents(replies.links.at("links"), "peer");
  auto reports = index_documents(replies.status.value("nodes", Json::array()), "name");
  std::vector<Finding> findings;
  for (const NodeConfig& peer : cluster.nodes) {
    // Stations contact each other on demand only.
    if (peer.id == node.id || (peer.role == node.role && node.role != Role::kArchive)) continue;
    if (node.role == Role::kOrbital && peer.role == Role::kArchive) continue;
    if (reports[peer.name]["state"] == "out_of_service") {
      findings.push_back({"peer " + peer.name, kSkipped, "out of service"});
    } else if (node.role == Role::kOrbital || peer.role == Role::kOrbital) {
      findings.push_back(
          check_space_peer(peer, links[peer.name], reports[peer.name], replies.status.at("time")));
    } else {
      findings.push_back(
          check_ground_peer(peer, cluster.get_peer_address(node.id, peer.id), links[peer.name]));
    }
  }
  return findings;
}

std::optional<Finding> check_encryption(const NodeReplies& replies) {
  std::size_t report_count = 0;
  std::vector<std::string> names;
  std::vector<std::string> plaintext_names;  // Without the key, release 0.5.0 pushes unencrypted.
  for (const Json& report : replies.status.value("nodes", Json::array())) {
    if (!report.contains("encrypts_payloads") || report["state"] == "out_of_service") continue;
    ++report_count;
    if (report["encrypts_payloads"] == false)
      (report.contains("follows_introduced_links") ? names : plaintext_names).push_back(report["name"]);
  }
  if (report_count == 0) return std::nullopt;
  if (names.empty() && plaintext_names.empty())
    return Finding{"encryption", kOk, "every orbital node that has reported encrypts its payloads"};
  return Finding{"encryption", kWarning,
                 plaintext_names.empty()
                     ? fmt::format("{} cannot push without the payload key", fmt::join(names, ", "))
                     : fmt::format("stations can read the payloads of {}", fmt::join(plaintext_names, ", ")),
                 "Run obt keygen where all keys are, reload the archive nodes with their new key files, and "
                 "run obt fleet apply."};
}

std::vector<Finding> list_problem_findings(const NodeReplies& replies) {
  std::vector<Finding> findings;
  for (const Json& group : replies.status.value("problems", Json::array())) {
    for (const Json& problem : group["examples"]) {
      findings.push_back({group["kind"], group["severity"] == "critical" ? kFailed : kWarning,
                          problem.value("node", "") + ": " + problem.value("message", ""),
                          problem.value("remedy", "")});
    }
  }
  return findings;
}

}  // namespace obt
