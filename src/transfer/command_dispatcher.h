// Carries abandonments, priority changes and failure verdicts from the ground to orbital nodes.
#pragma once

#include "custody/ledger.h"
#include "messaging/mailbox_poster.h"
#include "transfer/messages.h"

namespace obt {

class CommandDispatcher {
 public:
  using FailureLookup = std::function<std::optional<Reason>(const TransferId&)>;

  CommandDispatcher(NodeContext& context, PeerTable& peers, MessageRouter& router, Ledger& ledger,
                    FailureLookup find_failure);

  void update_command(CustodyEntry& entry);  // Call it when the push has failed, or no longer has.
  void send_commands(NodeId orbital_node);   // Call it regularly while the node is in contact.

 private:
  std::optional<TransferCommand> find_command(const CustodyEntry& entry) const;
  CommandList list_commands(NodeId orbital_node) const;
  void remove_command(const CustodyEntry& entry);
  void handle_forwarded_commands(const MessageOrigin& origin, const CommandList& list);
  void post_commands();

  NodeContext& context_;
  PeerTable& peers_;
  MessageRouter& router_;
  Ledger& ledger_;
  FailureLookup find_failure_;
  MailboxPoster poster_{peers_, router_};
  std::map<NodeId, std::set<TransferId>> commanded_ids_;  // By orbital node. No set is empty.
  std::map<NodeId, std::pair<Bytes, MonotonicTime>> sent_lists_;
  Timer post_timer_{context_.loop, [this] { post_commands(); }};
};

}  // namespace obt
