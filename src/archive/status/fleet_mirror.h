// Shares pending statuses and refusals, which no log has, so that each gateway can show the whole fleet.
#pragma once

#include "archive/status/source_tracker.h"
#include "archive/status/status_publisher.h"
#include "archive/status/storage_monitor.h"
#include "custody/ledger/signal_sender.h"

namespace obt {

class FleetMirror {
 public:
  using StatusEditor = std::function<void(TransferStatus&)>;

  // apply_commands may change a pending status that comes from its owner.
  FleetMirror(NodeContext& context, const PeerTable& peers, MessageRouter& router, Ledger& ledger,
              const StorageMonitor& storage, ClaimAuditor& auditor, Catalog& catalog,
              StatusPublisher& statuses, StatusEditor apply_commands);

  void schedule_status(const TransferStatus& status);
  void schedule_summary();
  void handle_status_list(const MessageOrigin& origin, const StatusList& list);
  void handle_gateway_contact(NodeId gateway, ContactState state);
  void handle_gateway_query(const CustodyQuery& query);
  void query_inherited_transfers(NodeId orbital_node);
  void erase_unknown_transfers(NodeId node, const CustodySignal& signal);

 private:
  // The catalog events that another gateway may have missed while it was out of contact.
  struct EventBacklog {
    std::uint64_t after_cursor = 0;
    std::optional<MonotonicTime> send_time;
  };

  void send_status_lists(NodeId gateway, std::span<const TransferStatus> statuses);
  void record_backlog(NodeId gateway);
  void send_backlog(NodeId gateway);
  void send_statuses();
  void record_refusal(TransferStatus status);
  void audit_mirrored_statuses();
  bool is_mirrored_only(const TransferId& id) const;

  NodeContext& context_;
  const PeerTable& peers_;
  MessageRouter& router_;
  Ledger& ledger_;
  const StorageMonitor& storage_;
  ClaimAuditor& auditor_;
  Catalog& catalog_;
  StatusPublisher& statuses_;
  const StatusEditor apply_commands_;
  std::set<TransferId> unsent_ids_;
  // Mirrored from an owner that has become unreachable.
  std::map<NodeId, std::set<TransferId>> inherited_ids_;
  std::map<NodeId, EventBacklog> backlogs_;
  // Samples of the catalog's cursor. Events up to the first have reached the gateways that are in contact.
  std::uint64_t delivered_cursor_ = catalog_.get_last_serial();
  std::uint64_t sampled_cursor_ = delivered_cursor_;
  MonotonicTime sample_time_ = context_.get_time();
  std::vector<TransferId> unaudited_ids_;  // Of the current round.
  std::set<TransferId> unconfirmed_ids_;   // The owner has no manifest, and has sent no status since.
  Timer audit_timer_{context_.loop, [this] { audit_mirrored_statuses(); }};
  Timer send_timer_{context_.loop, [this] { send_statuses(); }};
};

}  // namespace obt
