// Carries abandonments, priority changes and failure verdicts from the ground to orbital nodes.
#pragma once

#include "archive/status/source_tracker.h"
#include "archive/status/status_publisher.h"
#include "custody/messaging/mailbox_poster.h"
#include "custody/messaging/outbox.h"
#include "roles/common/messages.h"

namespace obt {

class CommandDispatcher {
 public:
  using FailureLookup = std::function<std::optional<Reason>(const TransferId&)>;
  using PrefixLookup = std::function<std::optional<AbandonedPrefix>(const TransferId&)>;

  CommandDispatcher(EventLoop& loop, PeerTable& peers, MessageRouter& router, Ledger& ledger,
                    const SourceTracker& sources, StatusPublisher& statuses, FailureLookup find_failure,
                    PrefixLookup find_prefix);

  void update_command(const CustodyEntry& entry);  // Its request or its failure has changed.
  void remove_commands(const CustodyEntry& entry);
  void send_next_commands(NodeId orbital_node) { commands_.send_next_batch(orbital_node); }
  void set_wait_reason(const CustodyEntry& entry, const std::optional<Reason>& reason);

 private:
  bool needs_verdict(const CustodyEntry& entry) const;
  CommandList compose_list(const std::vector<TransferId>& ids) const;
  void send_commands(NodeId orbital_node, const std::vector<TransferId>& ids);
  void send_verdicts(NodeId orbital_node, const std::vector<TransferId>& ids);

  MessageRouter& router_;
  Ledger& ledger_;
  const SourceTracker& sources_;
  StatusPublisher& statuses_;
  FailureLookup find_failure_;
  PrefixLookup find_prefix_;
  MailboxPoster poster_;
  // Verdicts last until an operator acts, so they have their own outbox and delay no command.
  Outbox<TransferId> commands_;
  Outbox<TransferId> verdicts_;
  EntryTable<std::optional<Reason>> wait_reasons_{ledger_};  // A withdrawn one stays, as nullopt.
  EntryTable<Bytes> queued_messages_{ledger_};
};

}  // namespace obt
