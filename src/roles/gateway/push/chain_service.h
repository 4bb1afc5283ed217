// Answers the chain reports of orbital nodes, and explains why a chain is not open.
#pragma once

#include "roles/gateway/push/blockage_table.h"
#include "roles/gateway/push/ground_survey.h"

namespace obt {

class ChainService {
 public:
  ChainService(NodeContext& context, MessageRouter& router, StatusPublisher& statuses,
               DecommissionList& decommissions, const GroundSurvey& survey, Publisher& publisher,
               std::function<void(NodeId)> handle_history_change);  // is_history_known() may have changed.

  // Whether the ledger has what ground nodes hold of the processes before boot_id, or need not wait for it.
  bool is_history_known(NodeId orbital_node, const BootId& boot_id) const;
  Reason explain_wait(NodeId orbital_node) const;
  Reason explain_push_wait(const CustodyEntry& entry) const;

  void handle_chain_decisions(NodeId orbital_node);
  void handle_obstacle(const CustodyEntry& entry, ObstacleKind kind);
  void handle_wait_change(NodeId orbital_node);
  void handle_status(const TransferStatus& status) { blockages_.update_blockage(status); }
  void remove_entry(const CustodyEntry& entry);

 private:
  struct NodeState {
    BootId boot_id{};
    Lineage lineage;  // As last reported.
    bool has_sent_wait_reason = false;
    std::optional<std::uint64_t> blockage_tag;  // As last reported.
    std::set<TransferId> waiting_ids;  // The first pushes of the streams that wait for a chain to open.
  };

  void handle_report(const MessageOrigin& origin, const ChainReport& report);
  void send_notice(NodeId orbital_node);

  NodeContext& context_;
  MessageRouter& router_;
  StatusPublisher& statuses_;
  DecommissionList& decommissions_;
  const GroundSurvey& survey_;
  Publisher& publisher_;
  const std::function<void(NodeId)> handle_history_change_;
  BlockageTable blockages_{context_};
  std::map<NodeId, NodeState> nodes_;
};

}  // namespace obt
