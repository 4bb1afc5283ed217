#include "roles/gateway/push/chain_service.h"

#include "archive/publication/node_publisher.h"

namespace obt {
namespace {

constexpr ProblemKind kStreamsAwaitNode{"streams_await_node", Severity::kCritical};

}  // namespace

ChainService::ChainService(NodeContext& context, MessageRouter& router, StatusPublisher& statuses,
                           DecommissionList& decommissions, const GroundSurvey& survey, Publisher& publisher,
                           std::function<void(NodeId)> handle_history_change)
    : context_(context),
      router_(router),
      statuses_(statuses),
      decommissions_(decommissions),
      survey_(survey),
      publisher_(publisher),
      handle_history_change_(std::move(handle_history_change)) {
  router_.add_handler<ChainReport>(std::bind_front(&ChainService::handle_report, this));
}

void ChainService::handle_chain_decisions(NodeId orbital_node) {
  send_notice(orbital_node);
  handle_history_change_(orbital_node);
}

void ChainService::handle_obstacle(const CustodyEntry& entry, ObstacleKind kind) {
  std::set<TransferId>& waiting_ids = nodes_[entry.orbital_node].waiting_ids;
  if (kind == ObstacleKind::kUnlinkedChain || kind == ObstacleKind::kSurvey) {
    waiting_ids.insert(entry.id);
  } else {
    waiting_ids.erase(entry.id);
  }
}

void ChainService::remove_entry(const CustodyEntry& entry) {
  blockages_.erase_blockage(entry.id);
  nodes_[entry.orbital_node].waiting_ids.erase(entry.id);
}

bool ChainService::is_history_known(NodeId orbital_node, const BootId& boot_id) const {
  const auto node = nodes_.find(orbital_node);
  return node != nodes_.end() && node->second.boot_id == boot_id && !node->second.lineage.empty() &&
         publisher_.get_node(orbital_node).get_chains().is_open(node->second.lineage.back().chain);
}

Reason ChainService::explain_wait(NodeId orbital_node) const {
  return survey_.find_wait_reason(orbital_node)
      .value_or(Reason{ReasonCode::kWaitingForReport,
                       fmt::format("waiting for {} to confirm the order of its transfers",
                                   context_.get_name(orbital_node))});
}

Reason ChainService::explain_push_wait(const CustodyEntry& entry) const {
  Reason reason = explain_wait(entry.orbital_node);
  if (reason.code == ReasonCode::kWaitingForReport && decommissions_.is_decommissioned(entry.orbital_node)) {
    reason.text += fmt::format(
        "; to put this file into recovered/ instead, run: obt abandon {} --predecessors --node {}",
        to_string(entry.id), context_.get_name(context_.self));
  }
  return reason;
}

void ChainService::handle_report(const MessageOrigin& origin, const ChainReport& report) {
  if (!context_.is_orbital(origin.node) || report.lineage.empty()) return;
  decommissions_.handle_node_heard(origin.node);
  NodeState& node = nodes_[origin.node];
  node.lineage = report.lineage;
  node.blockage_tag = report.blockage_tag;
  publisher_.get_node(origin.node).set_disk_history(report.closed_chains, report.lineage);
  const bool is_new_boot = std::exchange(node.boot_id, origin.boot_id) != origin.boot_id;
  node.has_sent_wait_reason |=
      is_new_boot || report.has_wait_reason;  // Perhaps by another gateway or an earlier process.
  send_notice(origin.node);
  if (!is_new_boot) return;
  publisher_.get_node(origin.node).refresh_outcomes([this, orbital_node = origin.node] {
    send_notice(orbital_node);
  });
  handle_history_change_(origin.node);
}

void ChainService::send_notice(NodeId orbital_node) {
  NodeState& node = nodes_[orbital_node];
  if (node.lineage.empty()) return;
  const std::optional<ChainSummary> summary =
      publisher_.get_node(orbital_node).exchange_lineage(node.lineage);
  if (!summary) return;
  ChainNotice notice{*summary, survey_.find_wait_reason(orbital_node)};
  if (node.blockage_tag) notice.blockages = blockages_.list_blockages(orbital_node, publisher_);
  if (!notice.blockages.empty())
    notice.blockage_tag =
        std::hash<std::string_view>()(as_text(encode_tagged(ChainNotice{.blockages = notice.blockages})));
  const bool has_sent_wait_reason = std::exchange(node.has_sent_wait_reason, notice.wait_reason.has_value());
  if (has_sent_wait_reason || notice.wait_reason || notice.blockage_tag != node.blockage_tag.value_or(0) ||
      is_chain_closed(node.lineage.back().chain, *summary) ||
      apply_summary(node.lineage, *summary) != node.lineage)
    router_.send_message(orbital_node, notice);
}

void ChainService::handle_wait_change(NodeId orbital_node) {
  for (const TransferId& id : nodes_[orbital_node].waiting_ids) statuses_.schedule_update(id);
  const std::string name = context_.get_name(orbital_node);
  const std::optional<Reason> reason = survey_.find_wait_reason(orbital_node);
  if (!reason) return context_.problems.clear_problem(kStreamsAwaitNode, name);
  context_.problems.report_problem(
      kStreamsAwaitNode, {name, orbital_node, fmt::format("the streams of {} are {}", name, reason->text),
                          survey_.format_remedy(orbital_node)});
}

}  // namespace obt
