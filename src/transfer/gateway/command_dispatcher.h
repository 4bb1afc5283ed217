// Carries orders, abandonments, priority changes and failure verdicts from the ground to orbital nodes.
#pragma once

#include "transfer/gateway/failure_detector.h"

namespace obt {

// Whether the entry is a pull that was ordered from the ground, and that its orbital node has not confirmed.
bool is_unadopted_order(const CustodyEntry& entry);

class CommandDispatcher {
 public:
  CommandDispatcher(const RoleServices& services, StatusPublisher& statuses, SourceTracker& sources,
                    const FailureDetector& failures);

  // Books the node's pulls onto the plan, for the orders that it has not yet reported on.
  void estimate_bookings(NodeId orbital_node);
  Booking get_estimated_booking(const TransferId& id) const;

  // The latest order of this gateway for the stream that the node has not adopted.
  std::optional<TransferId> find_last_order(NodeId orbital_node, std::string_view stream) const;

 private:
  bool is_lost_pull(const CustodyEntry& entry) const;
  bool has_unknown_predecessor(const CustodyEntry& entry) const;
  bool awaits_predecessor(const CustodyEntry& entry) const;
  std::optional<TransferCommand> find_command(const CustodyEntry& entry) const;
  CommandList list_commands(NodeId orbital_node) const;
  void handle_change(CustodyEntry& entry);
  void handle_forwarded_commands(const MessageOrigin& origin, const CommandList& list);
  void send_to_node_in_contact(NodeId orbital_node);
  void post_commands();
  void post_node_commands(NodeId orbital_node);

  CustodyAgent& agent_;
  const Catalog& catalog_;
  StatusPublisher& statuses_;
  const SourceTracker& sources_;
  const FailureDetector& failures_;
  std::unordered_map<TransferId, Booking> estimated_bookings_;
  std::unordered_map<TransferId, Bytes> known_commands_;
  std::set<NodeId> changed_nodes_;
  std::map<NodeId, std::set<NodeId>> posted_stations_;  // By orbital node with pending commands.
  std::map<NodeId, std::pair<Bytes, MonotonicTime>> sent_lists_;
  Timer post_timer_{agent_.context.loop, [this] { post_commands(); }};
};

}  // namespace obt
