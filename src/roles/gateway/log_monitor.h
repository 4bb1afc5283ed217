// Keeps a gateway up to date with what other gateways append to the logs of orbital nodes, at a rate of store
// requests that does not depend on the size of the fleet. See journal/log-notices.md.
//
// The gateway that appends a record sends it to the log's followers: all gateways for a publication log, and
// the owner and its standby for a pull log. Three mechanisms repair the loss of that notice:
// gateways exchange the ends of the logs, a node's new owner reads its logs, and each owner polls in turn.
#pragma once

#include "roles/gateway/log_notice.h"
#include "roles/gateway/pull/pull_source.h"
#include "roles/gateway/push/publication_driver.h"

namespace obt {

class LogMonitor {
 public:
  LogMonitor(const NodeContext& context, const PeerTable& peers, MessageRouter& router,
             const ArchiveMonitor& archive_monitor, ObjectStore& store, PublicationDriver& publication,
             PullSource& pulls);

  void handle_notice(const MessageOrigin& origin, const LogNotice& notice);
  void handle_log_end(const LogEnd& log);
  void handle_gateway_contact(NodeId gateway);  // The contact has opened.
  void handle_ownership_change();
  std::vector<LogEnd> list_log_ends(std::span<const NodeId> orbital_nodes);
  // Returns whether this gateway has applied the log up to log.end. If not, it reads the log.
  bool require_log_end(const LogEnd& log);

 private:
  void send_log_ends(NodeId gateway, std::span<const NodeId> orbital_nodes);
  void update_owned_nodes();
  void handle_tick();
  void poll_logs();

  const NodeContext& context_;
  const PeerTable& peers_;
  MessageRouter& router_;
  const ArchiveMonitor& archive_monitor_;
  ObjectStore& store_;
  PublicationDriver& publication_;
  PullSource& pulls_;
  const MonotonicTime start_time_ = context_.get_time();
  std::vector<NodeId> owned_nodes_;  // Sorted.
  std::size_t informed_count_ = 0;   // Of gateways.
  std::size_t polled_count_ = 0;
  bool is_polling_ = false;
  Timer ownership_timer_{context_.loop, [this] { update_owned_nodes(); }};
  Timer tick_timer_{context_.loop, [this] { handle_tick(); }};
};

}  // namespace obt
