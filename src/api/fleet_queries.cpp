#include "api/fleet_queries.h"

#include <thread>

namespace obt {
namespace {

constexpr Duration kTicketTimeout = 30s;
constexpr Duration kMinimumLookupInterval = 20ms;
constexpr int kElapsedTimePerLookupInterval = 4;

bool is_called_on_gateway(const ApiCall& call) { return call.node.get_self().role == Role::kArchive; }

StatusPage list_fleet_statuses(const ApiCall& call, const CatalogQuery& query, ListingKind kind) {
  return run_fleet_query<StatusPage>(call, [&](Engine& engine, const auto& callback) {
    engine.get_fleet_reader().list_statuses(query, kind, callback);
  });
}

// Keeps the newest summary of each node, and this node's first.
void merge_summaries(std::vector<NodeSummary>& summaries, std::vector<NodeSummary> others) {
  std::ranges::move(others, std::back_inserter(summaries));
  const std::span other_nodes = std::span(summaries).subspan(1);
  std::ranges::stable_sort(other_nodes, [](const NodeSummary& left, const NodeSummary& right) {
    return std::tie(left.node, right.update_time) < std::tie(right.node, left.update_time);
  });
  summaries.resize(summaries.size() - std::ranges::unique(other_nodes, {}, &NodeSummary::node).size());
}

}  // namespace

TransferSearch find_transfers(const ApiCall& call, const TransferLookup& lookup) {
  TransferSearch search;
  TransferLookup fleet_lookup{.is_for_command = lookup.is_for_command};
  for (const TransferId& id : lookup.ids) {
    std::optional<TransferStatus> status = call.node.get_catalog().read_status(id);
    // Every gateway has the outcomes of all pushes.
    if (is_called_on_gateway(call) &&
        !(status && status->direction == Direction::kPush && is_final(status->state))) {
      fleet_lookup.ids.push_back(id);
    } else if (status) {
      search.transfers[id] = {.status = *std::move(status), .gateway = call.node.get_self().id};
    }
  }
  if (fleet_lookup.ids.empty()) return search;
  auto fleet_search = run_fleet_query<TransferSearch>(call, [&](Engine& engine, const auto& callback) {
    engine.get_fleet_reader().find_transfers(fleet_lookup, callback);
  });
  fleet_search.transfers.merge(search.transfers);
  return fleet_search;
}

std::optional<TransferStatus> wait_for_outcome(const ApiCall& call, const TransferId& id, Duration timeout) {
  const MonotonicTime start_time = std::chrono::steady_clock::now();
  while (true) {
    TransferSearch search = find_transfers(call, {.ids = {id}});
    if (search.transfers.empty()) return std::nullopt;
    FoundTransfer& transfer = search.transfers.begin()->second;
    const Duration elapsed = std::chrono::steady_clock::now() - start_time;
    if (has_outcome(get_reported_state(transfer.status)) || elapsed >= timeout)
      return std::move(transfer.status);
    if (transfer.gateway == call.node.get_self().id && !transfer.is_waiting &&
        !is_unmirrored(transfer.status)) {
      if (auto status = call.node.get_catalog().wait_for_outcome(id, timeout - elapsed)) return status;
    }
    std::this_thread::sleep_for(std::min(
        timeout - elapsed, std::max(kMinimumLookupInterval, elapsed / kElapsedTimePerLookupInterval)));
  }
}

void wait_for_ticket(const ApiCall& call, const TransferId& id) {
  for (const auto deadline = std::chrono::steady_clock::now() + kTicketTimeout;
       std::chrono::steady_clock::now() < deadline; std::this_thread::sleep_for(kMinimumLookupInterval)) {
    const TransferSearch search = find_transfers(call, {.ids = {id}, .is_for_command = true});
    // A pull with a new ticket has no status for a moment.
    if (search.transfers.contains(id) && !search.transfers.at(id).is_waiting) return;
  }
  throw Error(ErrorCode::kUnavailable,
              "the store has not yet recorded the ticket of pull {}; repeat the command", to_string(id));
}

StatusPage list_all_statuses(const ApiCall& call, const CatalogQuery& query) {
  const Catalog& catalog = call.node.get_catalog();
  if (!is_called_on_gateway(call)) return {{catalog.list_statuses(query)}};
  StatusPage page = list_fleet_statuses(call, query, ListingKind::kTransfers);
  // The owner reads a deletion that this gateway has just recorded only seconds later.
  for (TransferStatus& status : page.statuses) {
    if (catalog.get_deletion_count() > 0 && status.direction == Direction::kPush && !status.path.empty() &&
        !status.is_deleted)
      status.is_deleted = catalog.has_deletion(status.id);
  }
  return page;
}

std::optional<StatusPage> list_files_of_other_gateways(const ApiCall& call, const CatalogQuery& query) {
  StatusPage page = list_fleet_statuses(call, query, ListingKind::kFiles);
  return page.is_catching_up || !page.warning.empty() ? std::nullopt : std::optional(std::move(page));
}

Overview collect_local_overview(const ApiCall& call) {
  return build_overview(collect_fleet_view(call), create_transfer_digest(call.node.get_catalog(), {}, nullptr,
                                                                         call.token.stream_prefixes));
}

Overview collect_fleet_overview(const ApiCall& call) {
  if (!is_called_on_gateway(call)) return collect_local_overview(call);
  auto replies = run_fleet_query<FleetOverview>(call, [&](Engine& engine, const auto& callback) {
    engine.get_fleet_reader().collect_overview(call.token.stream_prefixes, callback);
  });
  FleetView fleet = collect_fleet_view(call);
  merge_summaries(fleet.snapshot.nodes, std::move(replies.summaries));
  fleet.snapshot.is_catching_up |= replies.is_catching_up;
  Overview overview = build_overview(std::move(fleet), replies.transfers);
  overview.warning = std::move(replies.warning);
  return overview;
}

}  // namespace obt
