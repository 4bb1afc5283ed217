// Waits for a transfer's outcome, with a progress bar if standard error is a terminal.
#pragma once

#include "programs/cli/client_session.h"

namespace obt {

// The end of a wait for the value of --timeout; never if it is empty.
MonotonicTime parse_wait_deadline(const std::string& timeout);

bool is_wait_over(MonotonicTime deadline);  // Whether the time for final responses has passed too.

// Waits for a node that is restarting. Returns false at `deadline`. Without one, it throws after a timeout.
bool wait_for_node(ClientSession& session, MonotonicTime deadline);

// Returns the transfer once it is final or failed, or at `deadline`. Keeps waiting while the node restarts.
// The result is null if the node has not answered, or is an archive node that has not heard of the transfer.
Json wait_for_transfer(ClientSession& session, const std::string& id, MonotonicTime deadline,
                       bool shows_progress = true);

bool is_final_or_failed(const Json& transfer);  // `transfer` may be null.

// pending_status is the result for a transfer that is queued, active or null.
ExitStatus get_exit_status(const Json& transfer, ExitStatus pending_status);

}  // namespace obt
