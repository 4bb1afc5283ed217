// Fetches from the other ground nodes the manifests that show how far an orbital node's chains reach.
// No timeout ends the wait for a node that may hold older pushes: only its answer or an operator does.
#pragma once

#include "archive/publication/publisher.h"
#include "archive/status/summary_table.h"
#include "custody/messaging/outbox.h"
#include "roles/common/push/messages.h"
#include "roles/gateway/push/scope_registry.h"

namespace obt {

class GroundSurvey {
 public:
  GroundSurvey(CustodyAgent& agent, DecommissionList& decommissions, ScopeRegistry& scopes,
               const SummaryTable& summaries, const DiskMonitor& disk_monitor,
               std::function<void(NodeId orbital_node)> handle_wait_change);  // See find_wait_reason().

  // See PublisherClient. The ledger has delivered the events of the manifests when the callback runs.
  void start_survey(const SurveyRequest& request);
  void cancel_survey(NodeId orbital_node);
  std::vector<NodeId> list_awaited_silent_nodes(NodeId orbital_node) const;
  // Set while that list is not empty, or a push of the node has only a manifest with an invalid signature.
  std::optional<Reason> find_wait_reason(NodeId orbital_node) const;
  std::string format_remedy(NodeId orbital_node) const;  // Requires a wait reason.

  void handle_invalid_signature(const CustodyEntry& entry);
  void handle_contact_change(NodeId node);
  void handle_member_change();  // A node was added, removed, decommissioned or drained.

 private:
  struct OpenQuery : SurveyQuery {
    MonotonicTime start_time;
  };
  struct Survey {
    Survey(EventLoop& loop, std::function<void()> evaluate) : evaluation_timer(loop, std::move(evaluate)) {}

    SurveyRequest request;
    std::vector<NodeId> ground_nodes;  // When it started.
    bool has_skipped_stations = false;
    std::map<NodeId, OpenQuery> open_queries;
    // The nodes that have answered without continuity, each with whether that can change.
    std::map<NodeId, bool> discontinuous_nodes;
    // The store's word on the silent stations. It counts only if it was read after the last answer.
    std::set<NodeId> unrelated_stations;
    std::uint64_t lookup_nonce = 0;
    bool is_lookup_current = false;
    std::optional<MonotonicTime> lookup_time;
    std::vector<NodeId> awaited_silent_nodes;
    std::optional<TransferId> awaited_push;
    Timer evaluation_timer;
  };

  void open_query(NodeId node, NodeId orbital_node, const std::optional<TransferId>& after_id);
  void send_queries(NodeId node, const std::vector<NodeId>& orbital_nodes);
  void handle_reply(const MessageOrigin& origin, const SurveyReply& reply);
  OpenQuery* find_query(NodeId node, const SurveyReply& reply);
  bool is_awaited(const SurveyRequest& request, NodeId silent_node) const;
  bool has_unrecorded_pass(NodeId orbital_node, const ChainHeader& header, NodeId station) const;
  std::optional<TransferId> find_unverified_push(NodeId orbital_node);

  void look_up_stations(Survey& survey, const std::vector<NodeId>& silent_nodes);
  void evaluate_survey(NodeId orbital_node);

  const NodeContext& context_;
  PeerTable& peers_;
  MessageRouter& router_;
  Ledger& ledger_;
  BundleReceiver& receiver_;
  DecommissionList& decommissions_;
  ScopeRegistry& scopes_;
  const SummaryTable& summaries_;
  const DiskMonitor& disk_monitor_;
  const std::function<void(NodeId)> handle_wait_change_;
  MonotonicTime start_time_ = context_.get_time();
  std::map<NodeId, Survey> surveys_;
  std::map<NodeId, std::set<TransferId>> unverified_ids_;  // By orbital node.
  std::uint64_t last_nonce_ = 0;

  // Its items are the orbital nodes that a ground node has yet to answer for.
  Outbox<NodeId> queries_{
      context_.loop, {.batch_size = SIZE_MAX}, std::bind_front(&GroundSurvey::send_queries, this)};
};

}  // namespace obt
