// Confirms to an orbital node that it knows every pull of a stream that is pending on the ground.
#pragma once

#include "transfer/gateway/manifest_collector.h"

namespace obt {

class PullAuditor {
 public:
  PullAuditor(CustodyAgent& agent, SourceTracker& sources, ManifestCollector& collector);

 private:
  struct Audit {
    PullAuditRequest request;
    BootId boot_id{};
    std::optional<PullAuditReply> reply;  // Set once the manifests are collected.
    bool is_answered = false;             // The audit outlives its reply, which may be lost.
  };

  void handle_request(const MessageOrigin& origin, const PullAuditRequest& request);
  void complete_audits(NodeId orbital_node);
  bool are_all_pulls_known(NodeId orbital_node, const Audit& audit) const;

  CustodyAgent& agent_;
  const SourceTracker& sources_;
  ManifestCollector& collector_;
  std::map<std::pair<NodeId, std::string>, Audit> audits_;  // By orbital node and stream.
};

}  // namespace obt
