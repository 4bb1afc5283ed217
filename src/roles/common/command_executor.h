// Logs the commands that operators give this gateway for transfers, and applies every gateway's to the
// ledger.
#pragma once

#include "archive/status/status_publisher.h"
#include "custody/ledger/entry_table.h"
#include "roles/common/command_log.h"
#include "roles/common/messages.h"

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
  void notify_gateways();

  struct PriorityCommand {
    std::uint64_t nonce = 0;
    std::int32_t priority = 0;  // It includes later changes in orbit, which keep the nonce.
    std::optional<std::uint64_t> signed_revision;  // Of a manifest with `nonce`.
  };
  struct AppliedCommands {
    std::set<std::uint64_t> nonces;
    std::uint64_t manifest_revision = 0;      // When requested_priority was set.
    std::set<std::uint64_t> priority_nonces;  // From the log and from manifests.
    PriorityCommand last_priority;
    bool has_signed_nonce = false;  // A node of release 0.3.0 signs none.

    void set_last_priority(const PriorityCommand& command) {
      last_priority = command;
      priority_nonces.insert(command.nonce);
    }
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
