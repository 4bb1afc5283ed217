// What a gateway asks the others about their orbital nodes. See journal/gateway-partition.md.
//
// The requester divides the nodes by its own view of their owners, so the replies neither overlap nor omit a
// node while the gateways disagree. It first collects what the other gateways know about each node, so an
// owner that is behind them can say so.
#pragma once

#include "archive/files/published_files.h"
#include "archive/status/fleet_records.h"
#include "archive/status/pending_pushes.h"
#include "archive/status/transfer_digest.h"
#include "roles/gateway/fleet/gateway_rpc.h"

namespace obt {

// What a gateway knows about an orbital node whose owner, by the requester's view, is another gateway.
struct FollowedNode {
  NodeId node = kNoNode;
  std::vector<Receipt> log_ends;
  std::vector<TransferId> unlogged_ids;  // The newest pending transfers that no log has.

  OBT_FIELDS(node, log_ends, unlogged_ids)
};

struct NodeAssignment {
  std::vector<NodeId> nodes;
  bool is_requester = false;                 // It also counts the transfers of names that no node has.
  std::vector<FollowedNode> followed_nodes;  // From other gateways, about `nodes`.

  OBT_FIELDS(nodes, is_requester, followed_nodes)
};

struct FollowedNodeQuery {
  static constexpr GatewayMethod kMethod = GatewayMethod::kFollowedNodes;
  struct Reply {
    std::vector<FollowedNode> nodes;  // None of the assigned ones.

    OBT_FIELDS(nodes)
  };
  NodeAssignment assignment;
  NodeId only_node = kNoNode;

  OBT_FIELDS(assignment, only_node)
};

struct FoundTransfer {
  TransferStatus status;
  bool is_waiting = false;  // It is a pull of a data set that has no ticket yet.
  // These three are for commands. See LoggedCommand and require_no_predecessors().
  std::optional<std::uint64_t> last_ticket_number;
  std::uint64_t priority_version = 0;
  std::optional<EncodedError> predecessor_error;
  NodeId gateway = kNoNode;  // The requester sets it.

  OBT_FIELDS(status, is_waiting, last_ticket_number, priority_version, predecessor_error)
};

struct TransferLookup {
  static constexpr GatewayMethod kMethod = GatewayMethod::kTransferLookup;
  struct Reply {
    std::vector<FoundTransfer> transfers;
    bool is_catching_up = false;

    OBT_FIELDS(transfers, is_catching_up)
  };
  NodeAssignment assignment;  // The reply also has the transfers of other nodes.
  std::vector<TransferId> ids;
  bool is_for_command = false;  // A waiting pull then gets its ticket.

  OBT_FIELDS(assignment, ids, is_for_command)
};

struct StatusPage : FilePage {
  std::string warning;  // Why it omits transfers.
  bool is_catching_up = false;

  OBT_FIELDS(statuses, is_truncated, absent_count, warning, is_catching_up)
};

enum class ListingKind { kTransfers, kFiles, kMaximum = kFiles };  // Files are checked against the store.

struct StatusPageQuery {
  static constexpr GatewayMethod kMethod = GatewayMethod::kStatusPage;
  using Reply = StatusPage;
  NodeAssignment assignment;
  ListingKind kind = ListingKind::kTransfers;
  CatalogQuery query;
  std::vector<TransferState> states;  // Those of `query`, whose encoding omits them.

  OBT_FIELDS(assignment, kind, query, states)
};

struct FleetOverview {
  TransferDigest transfers;
  std::vector<NodeSummary> summaries;  // Of the gateway, and of the orbital nodes that it follows.
  WallTime time;                       // Of the clock that the summaries refer to.
  std::string warning;                 // Why it omits transfers.
  bool is_catching_up = false;

  OBT_FIELDS(transfers, summaries, time, warning, is_catching_up)
};

struct OverviewQuery {
  static constexpr GatewayMethod kMethod = GatewayMethod::kOverview;
  using Reply = FleetOverview;
  NodeAssignment assignment;
  std::vector<std::string> stream_prefixes;  // As in create_transfer_digest().

  OBT_FIELDS(assignment, stream_prefixes)
};

struct PendingPushQuery {
  static constexpr GatewayMethod kMethod = GatewayMethod::kPendingPushes;
  struct NodeReportAge {
    NodeId node = kNoNode;
    Duration age{};
    std::uint64_t push_backlog_bytes = 0;
    bool is_pending_known = false;

    OBT_FIELDS(node, age, push_backlog_bytes, is_pending_known)
  };
  struct Reply {
    std::vector<PendingPushes> pushes;
    std::vector<NodeReportAge> reports;  // Of the assigned nodes that have reported.
    bool is_catching_up = false;

    OBT_FIELDS(pushes, reports, is_catching_up)
  };
  NodeAssignment assignment;

  OBT_FIELDS(assignment)
};

}  // namespace obt
