// Logs the commands that operators give this gateway for transfers, and applies every gateway's to the
// ledger.
#pragma once

#include "custody/entry_table.h"
#include "status/status_publisher.h"
#include "transfer/command_log.h"
#include "transfer/messages.h"

namespace obt {

class CommandExecutor {
 public:
  CommandExecutor(const PeerTable& peers, MessageRouter& router, Ledger& ledger, Catalog& catalog,
                  StatusPublisher& statuses, CommandLog& log);

  // `callback` runs once the store has the command, or the transfer is final. Throws kNotFound.
  void submit_command(const LoggedCommand& command, StatusCallback callback, ErrorCallback error_callback);
  // Adds to a pending status the commands that its entry, or the gateway that sent it, may not reflect yet.
  void apply_commands(TransferStatus& status) const;

  ObserverList<CustodyEntry&> predecessor_observers;  // The entry's predecessors are to be abandoned.

 private:
  std::string find_abandoning_token(const TransferStatus& status) const;  // Its name, or "".
  void handle_logged_commands(const std::vector<TransferId>& ids);
  void update_entry(CustodyEntry& entry);
  void repeat_lost_priority(CustodyEntry& entry);
  void confirm_priority(CustodyEntry& entry);
  void reply_to_command(const LoggedCommand& command, TransferStatus status, const StatusCallback& callback);
  void log_pending_abandonments(const TransferStatus& successor);
  void notify_gateways(const CommandRecord& record);
  void handle_command_list(const MessageOrigin& origin, const CommandList& list);

  struct AppliedCommands {
    std::set<std::uint64_t> nonces;
    std::vector<std::uint64_t> signed_nonces;  // The values of Manifest::priority_nonce so far, in order.
    std::int32_t signed_priority = 0;          // Of the last manifest with the last of them.
    std::uint64_t manifest_revision = 0;  // When requested_priority was set, or confirmed by another gateway.
    std::optional<std::int32_t> confirmed_priority;  // It overrides the manifest of that revision.
  };

  const PeerTable& peers_;
  MessageRouter& router_;
  Ledger& ledger_;
  Catalog& catalog_;
  StatusPublisher& statuses_;
  CommandLog& log_;
  EntryTable<AppliedCommands> applied_commands_{ledger_};
  std::set<TransferId> successor_ids_;  // The pending transfers with a kAbandonPredecessors command.
};

}  // namespace obt
