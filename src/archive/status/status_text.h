// The parts of a transfer's status that orbital nodes and gateways word alike.
#pragma once

#include "archive/publication/publisher.h"
#include "archive/status/transfer_status.h"
#include "base/config/cluster_config.h"
#include "base/core/problem.h"
#include "custody/ledger/custody_entry.h"
#include "custody/messaging/node_context.h"

namespace obt {

inline constexpr std::string_view kAbandonmentReason = "abandonment is requested";

TransferStatus describe_manifest(const Manifest& manifest);
TransferStatus describe_outcome(const PublicationOutcome& outcome);
void set_final_time(TransferStatus& status, WallTime final_time);  // And the fields that follow from it.
Reason explain_final_state(const TransferStatus& status);
// Lists or clears the problem for a call of PublisherClient::handle_store_error().
void report_store_error(ProblemRegistry& problems, const std::string& subject,
                        const std::optional<Error>& error);
// Adds or replaces the custodian. Empty ranges remove it.
void set_custodian(TransferStatus& status, NodeId node, const IntervalSet& ranges);
// Where a visible transfer is, on its orbital node or in the archive.
std::string format_visible_path(const ClusterConfig& cluster, const TransferStatus& status);
std::string format_file_key(
    const TransferStatus& status);  // That path within the store or the data directory.
TransferStatus copy_with_missing_flag(TransferStatus status, bool is_missing);
TransferStatus describe_unmirrored_push(TransferStatus status);  // As the pending push that users see.
std::string format_node_names(const NodeContext& context, std::span<const NodeId> nodes);
Reason explain_blocking(const TransferId& predecessor);
// No bytes remain to be sent: the transfer is queued behind its predecessor, or active with `activity`.
void describe_complete_payload(TransferStatus& status, const Reason& activity);

// Sets the deadline status of a pending transfer to kLate if its deadline is not after `now`.
void update_lateness(TransferStatus& status, WallTime now);

}  // namespace obt
