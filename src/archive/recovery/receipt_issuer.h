// Gives a gateway's receipts to a few ground nodes for each log, and has those of every node compared with
// the store.
#pragma once

#include "archive/recovery/archive_monitor.h"
#include "archive/recovery/messages.h"
#include "custody/messaging/message_router.h"

namespace obt {

// Stations, and other gateways, that get the receipts of a log.
inline constexpr std::size_t kWitnessesPerRole = 4;

class ReceiptIssuer {
 public:
  ReceiptIssuer(NodeContext& context, PeerTable& peers, MessageRouter& router, ArchiveMonitor& monitor);

  void handle_contact_change(NodeId peer, ContactState state);
  void send_updates();  // After each probe.
  // Whether the store has matched the receipts of `peer` since this process started.
  bool has_confirmed_store(NodeId peer) const { return confirming_peers_.contains(peer); }

 private:
  void handle_report(const MessageOrigin& origin, const ReceiptReport& report);
  void record_confirmations();
  std::map<NodeId, std::vector<Receipt>> assign_raised_receipts();  // To their witnesses.

  NodeContext& context_;
  PeerTable& peers_;
  MessageRouter& router_;
  ArchiveMonitor& monitor_;
  LogRegistry& registry_;
  std::map<NodeId, std::vector<Receipt>> unanswered_reports_;  // Those that have superseded receipts.
  std::set<NodeId> reported_peers_;                            // Since their contacts opened.
  std::set<NodeId> informed_peers_;                            // They know announced_state_.
  // ReceiptUpdate::generation, is_recovering and attachment_id, and the receipt of the last move.
  std::tuple<std::uint64_t, bool, std::optional<std::uint64_t>, Receipt> announced_state_;
  std::map<NodeId, bool> uncompared_reports_;  // True if the report has preceded the running probe.
  std::set<NodeId> confirming_peers_;
};

}  // namespace obt
