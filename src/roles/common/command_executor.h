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
  CommandExecutor(Ledger& ledger, Catalog& catalog, StatusPublisher& statuses, CommandLog& log,
                  Ledger::EntryHandler abandon_predecessors);

  // `status` may come from another gateway. `callback` runs once the store has the command, or the transfer
  // is final.
  void submit_command(const LoggedCommand& command, TransferStatus status, StatusCallback callback,
                      ErrorCallback error_callback);
  // Adds to a pending status the commands that its entry, or the gateway that sent it, may not reflect yet.
  void apply_commands(TransferStatus& status) const;
  void handle_logged_commands(const std::vector<TransferId>& ids);
  void handle_final_status(const TransferStatus& status);
  void erase_commands(const TransferId& id);  // The transfer is final.

  void update_entry(CustodyEntry& entry);  // It applies the logged commands.

 private:
  std::string find_abandoning_token(const TransferStatus& status) const;  // Its name, or "".

  void update_priority(CustodyEntry& entry);

  void reply_to_command(const LoggedCommand& command, TransferStatus status, const StatusCallback& callback);
  void log_pending_abandonments(const TransferStatus& successor);

  Ledger& ledger_;
  Catalog& catalog_;
  StatusPublisher& statuses_;
  CommandLog& log_;
  const Ledger::EntryHandler abandon_predecessors_;
  EntryTable<std::set<std::uint64_t>> applied_nonces_{ledger_};  // Of abandonments.
  std::set<TransferId> successor_ids_;  // The pending transfers with a kAbandonPredecessors command.
};

}  // namespace obt
