// Answers a user's question about the whole fleet, by asking the owners of the orbital nodes and merging
// their replies. If a contact closes meanwhile, it asks the next owners.
#pragma once

#include "roles/gateway/fleet/queries.h"

namespace obt {

struct TransferSearch {
  std::map<TransferId, FoundTransfer> transfers;
  std::string warning;          // Why a transfer that it lacks may exist, although all owners are in contact.
  std::string silent_gateways;  // Their names. They may know pushes that have reached no other gateway.

  Error explain_absence(const TransferId& id, std::string_view gateway_name) const;
};

class FleetReader {
 public:
  using Assignments = std::map<NodeId, NodeAssignment>;  // By gateway.
  template <typename Request>
  using Results = std::map<NodeId, RpcResult<typename Request::Reply>>;  // Likewise.
  template <typename Result>
  using Callback = std::function<void(RpcResult<Result>)>;  // It has an error only if this gateway fails.

  // apply_commands adds the logged commands that a pending status of another gateway may lack.
  FleetReader(const NodeContext& context, const PeerTable& peers, GatewayRpc& rpc, const Catalog& catalog,
              std::function<void(TransferStatus&)> apply_commands)
      : context_(context),
        peers_(peers),
        rpc_(rpc),
        catalog_(catalog),
        apply_commands_(std::move(apply_commands)) {}

  void find_transfers(const TransferLookup& lookup, const Callback<TransferSearch>& callback);
  // A listing of files asks only other gateways. It is for a gateway that has yet to read the logs.
  void list_statuses(const CatalogQuery& query, ListingKind kind, const Callback<StatusPage>& callback);
  void collect_overview(const std::vector<std::string>& stream_prefixes,
                        const Callback<FleetOverview>& callback);

  // Sends `request` to this gateway and to each open one, with its `assignment`.
  template <typename Request>
  void query_all_gateways(const Request& request, const std::function<void(Results<Request>)>& callback,
                          int attempt_count = kAttemptCount) {
    const auto send_assignments = [=, this](Assignments assignments) {
      std::map<NodeId, Request> requests;
      for (auto& [gateway, assignment] : assignments)
        requests.try_emplace(gateway, request).first->second.assignment = std::move(assignment);
      send_requests<Request>(requests, [=, this](Results<Request> results) {
        if (attempt_count > 1 && has_contact_change(results))
          return query_all_gateways(request, callback, attempt_count - 1);
        callback(std::move(results));
      });
    };
    if constexpr (std::is_same_v<Request, OverviewQuery> || std::is_same_v<Request, PendingPushQuery>) {
      collect_assignments(kNoNode, send_assignments);
    } else {
      send_assignments(assign_nodes(/*excludes_self=*/false));
    }
  }

  template <typename Request>
  void send_requests(const std::map<NodeId, Request>& requests,
                     const std::function<void(Results<Request>)>& callback,
                     Duration timeout = kReplyTimeout) {
    if (requests.empty()) return callback({});
    const auto results = std::make_shared<Results<Request>>();
    for (const auto& item : requests) {
      rpc_.send_request<Request>(item.first, item.second, timeout,
                                 [=, gateway = item.first, count = requests.size()](auto result) {
                                   results->emplace(gateway, std::move(result));
                                   if (results->size() == count) callback(std::move(*results));
                                 });
    }
  }

 private:
  static constexpr int kAttemptCount = 3;
  static constexpr Duration kReplyTimeout = 5s;

  struct Listing {
    CatalogQuery query;
    ListingKind kind = ListingKind::kTransfers;
    Callback<StatusPage> callback;
    int attempt_count = kAttemptCount;
    std::map<NodeId, StatusPageQuery> next_queries;  // Of the gateways that have further matches.
    std::map<TransferId, TransferStatus> matches;    // Those with the highest ids so far.
    StatusPage page;                                 // The other members of the result.
  };

  static bool has_contact_change(const auto& results) {
    return std::ranges::any_of(
        results, [](const auto& item) { return item.second.failure == RpcFailure::kContactChange; });
  }

  Assignments assign_nodes(bool excludes_self) const;
  // Like assign_nodes(), with the followed_nodes of only_node, or of all nodes if that is kNoNode.
  void collect_assignments(NodeId only_node, const std::function<void(Assignments)>& callback,
                           int attempt_count = kAttemptCount);
  void search_all_gateways(const TransferLookup& lookup, const Callback<TransferSearch>& callback);
  RpcResult<TransferSearch> merge_lookups(Results<TransferLookup> results);
  void start_listing(const Listing& listing);
  void assign_pages(Listing listing, NodeId only_node, Assignments assignments);
  void request_pages(const std::shared_ptr<Listing>& listing);
  void add_page(Listing& listing, NodeId gateway, RpcResult<StatusPage> result);
  void retain_outcome(TransferStatus& status);
  void localize_status(TransferStatus& status) const;

  const NodeContext& context_;
  const PeerTable& peers_;
  GatewayRpc& rpc_;
  const Catalog& catalog_;
  const std::function<void(TransferStatus&)> apply_commands_;
  std::map<TransferId, NodeId> recent_nodes_;  // Of single lookups, so that a wait asks only the owner.
  std::map<TransferId, TransferStatus> unread_outcomes_;  // Reported, while the catalog has them as pending.
};

}  // namespace obt
