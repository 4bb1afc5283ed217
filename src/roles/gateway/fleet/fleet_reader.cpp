#include "roles/gateway/fleet/fleet_reader.h"

#include <ranges>

#include "archive/status/status_text.h"
#include "custody/ledger/custody_policy.h"

namespace obt {
namespace {

constexpr Duration kFollowerTimeout = 2s;  // That reply needs no worker thread.
constexpr std::size_t kMaximumRecentNodeCount = 4096;
constexpr std::size_t kMinimumRemotePageSize = 64;
constexpr std::size_t kMaximumRemotePageSize = 2048;

void append_warning(std::string& warnings, const std::string& warning) {
  if (warnings.find(warning) == std::string::npos) warnings += (warnings.empty() ? "" : "; ") + warning;
}

std::string explain_omission(const std::string& gateway_name, const Error& error) {
  return fmt::format("the transfers of the orbital nodes of {} are omitted: {}", gateway_name, error.what());
}

// A gateway that has taken over cannot tell whether the former owner has stopped, or still accepts transfers.
std::string explain_silent_owners(const NodeContext& context, const PeerTable& peers,
                                  const std::vector<NodeId>& orbital_nodes) {
  std::set<NodeId> silent_owners;
  for (const NodeId node : orbital_nodes) {
    const NodeId owner = peers.select_gateway(node);
    for (const NodeId gateway : peers.get_gateway_ranking(node)) {
      if (gateway == owner) break;
      if (gateway != context.self && !peers.is_open(gateway) && !context.policy->is_decommissioned(gateway))
        silent_owners.insert(gateway);
    }
  }
  if (silent_owners.empty()) return "";
  return format_node_names(context, std::vector(silent_owners.begin(), silent_owners.end())) +
         " is unreachable, and may know newer transfers or states";
}

// The other gateway has read its clock between start_time and end_time of this gateway's.
void convert_summary_times(FleetOverview& overview, WallTime start_time, WallTime end_time) {
  const Duration offset = overview.time - std::clamp(overview.time, std::min(start_time, end_time), end_time);
  for (NodeSummary& summary : overview.summaries) {
    summary.update_time -= offset;
    if (summary.clock_offset) *summary.clock_offset += offset;
  }
  if (!overview.summaries.empty()) overview.summaries.back().clock_offset = offset;
}

}  // namespace

Error TransferSearch::explain_absence(const TransferId& id, std::string_view gateway_name) const {
  if (!warning.empty())
    return {ErrorCode::kUnavailable, "transfer {} cannot be looked up: {}", to_string(id), warning};
  return {ErrorCode::kNotFound, "node {} has no record of transfer {}; {}", gateway_name, to_string(id),
          silent_gateways.empty() ? "the ground learns of a new transfer in its node's next contact"
                                  : silent_gateways + " is unreachable, and may know it"};
}

FleetReader::Assignments FleetReader::assign_nodes(bool excludes_self) const {
  Assignments assignments;
  if (!excludes_self) assignments[context_.self].is_requester = true;
  for (const NodeId gateway : peers_.get_open_gateways()) assignments[gateway];
  for (const NodeId node : context_.cluster.list_nodes(Role::kOrbital)) {
    NodeId gateway = peers_.select_gateway(node);
    if (gateway == context_.self && excludes_self) {
      const std::vector<NodeId>& ranking = peers_.get_gateway_ranking(node);
      const auto next = std::ranges::find_if(ranking, std::bind_front(&PeerTable::is_open, &peers_));
      if (next == ranking.end()) return {};
      gateway = *next;
    }
    assignments[gateway].nodes.push_back(node);
  }
  return assignments;
}

// A gateway's knowledge only grows, so an owner that has all of it when it replies omits nothing that any
// gateway in contact knew when the query began.
void FleetReader::collect_assignments(NodeId only_node, const std::function<void(Assignments)>& callback,
                                      int attempt_count) {
  if (peers_.get_open_gateways().empty()) return callback(assign_nodes(/*excludes_self=*/false));
  std::map<NodeId, FollowedNodeQuery> queries;
  for (auto& [gateway, assignment] : assign_nodes(/*excludes_self=*/false))
    queries[gateway] = {std::move(assignment), only_node};
  const auto handle_results = [=, this](Results<FollowedNodeQuery> results) {
    Assignments assignments = assign_nodes(/*excludes_self=*/false);
    const bool is_unchanged =
        std::ranges::equal(assignments, queries, [](const auto& left, const auto& right) {
          return left.first == right.first && left.second.nodes == right.second.assignment.nodes;
        });
    if (attempt_count > 1 && (!is_unchanged || has_contact_change(results)))
      return collect_assignments(only_node, callback, attempt_count - 1);
    for (auto& [gateway, result] : results) {
      for (FollowedNode& node : result.reply.nodes)
        assignments[peers_.select_gateway(node.node)].followed_nodes.push_back(std::move(node));
    }
    callback(std::move(assignments));
  };
  send_requests<FollowedNodeQuery>(queries, handle_results, kFollowerTimeout);
}

// The other gateway may have mounted the store elsewhere, and may have yet to read the last command, or an
// outcome that this gateway has already reported.
void FleetReader::localize_status(TransferStatus& status) const {
  if (!is_final(status.state) && catalog_.has_final_status(status.id))
    status = catalog_.find_status(status.id).value_or(status);
  if (!is_final(status.state)) apply_commands_(status);
  if (status.state == TransferState::kVisible && !status.path.empty())
    status.path = format_visible_path(context_.cluster, status);
}

// A gateway that lags behind the log can report the owner's outcome, and then become the owner itself.
void FleetReader::retain_outcome(TransferStatus& status) {
  if (!is_final(status.state)) {
    if (const auto outcome = unread_outcomes_.find(status.id); outcome != unread_outcomes_.end())
      status = outcome->second;
  } else if (catalog_.has_final_status(status.id)) {
    unread_outcomes_.erase(status.id);
  } else if (const auto known = catalog_.find_status(status.id); known && !is_final(known->state)) {
    if (unread_outcomes_.size() == kMaximumRecentNodeCount) unread_outcomes_.erase(unread_outcomes_.begin());
    unread_outcomes_[status.id] = status;
  }
}

void FleetReader::find_transfers(const TransferLookup& lookup, const Callback<TransferSearch>& callback) {
  if (lookup.ids.empty()) return callback({});
  NodeId node = kNoNode;
  if (const TransferId& id = lookup.ids.front(); lookup.ids.size() == 1) {
    node = catalog_.find_status(id).value_or(TransferStatus()).orbital_node;
    if (recent_nodes_.contains(id)) node = recent_nodes_.at(id);
  }
  if (node == kNoNode) return search_all_gateways(lookup, callback);
  const NodeId owner = peers_.select_gateway(node);
  std::map<NodeId, TransferLookup> lookups{{context_.self, lookup}};
  // The standby may have logged the outcome while the owner was paused or cut off.
  for (const NodeId follower : peers_.list_other_followers(node)) {
    if (peers_.is_open(follower)) lookups[follower] = lookup;
  }
  send_requests<TransferLookup>(lookups, [=, this](Results<TransferLookup> results) {
    // After a timeout, a second request would wait as long.
    if (const auto& result = results.at(owner);
        result.reply.transfers.empty() && result.failure != RpcFailure::kTimeout)
      return search_all_gateways(lookup, callback);
    callback(merge_lookups(std::move(results)));
  });
}

void FleetReader::search_all_gateways(const TransferLookup& lookup,
                                      const Callback<TransferSearch>& callback) {
  query_all_gateways<TransferLookup>(lookup, [this, callback](Results<TransferLookup> results) {
    callback(merge_lookups(std::move(results)));
  });
}

// A final status precedes a pending one, and then the owner's precedes the others.
RpcResult<TransferSearch> FleetReader::merge_lookups(Results<TransferLookup> results) {
  const auto get_precedence = [this](const FoundTransfer& transfer) {
    return std::tuple(is_final(transfer.status.state), !transfer.is_waiting,
                      transfer.gateway == peers_.select_gateway(transfer.status.orbital_node));
  };
  TransferSearch search;
  for (auto& [gateway, result] : results) {
    if (result.error && gateway == context_.self) return {{}, result.error};
    if (result.error && peers_.can_publish(gateway)) append_warning(search.warning, result.error->what());
    if (result.reply.is_catching_up) {
      append_warning(search.warning, fmt::format("node {} is still reading the archive's records",
                                                 context_.get_name(gateway)));
    }
    for (FoundTransfer& transfer : result.reply.transfers) {
      transfer.gateway = gateway;
      if (gateway != context_.self) localize_status(transfer.status);
      const auto [known, is_new] = search.transfers.try_emplace(transfer.status.id, transfer);
      if (!is_new && get_precedence(transfer) > get_precedence(known->second)) known->second = transfer;
    }
  }
  for (auto& [id, transfer] : search.transfers) retain_outcome(transfer.status);
  if (search.transfers.empty()) {
    std::vector<NodeId> gateways = context_.cluster.list_nodes(Role::kArchive);
    std::erase_if(gateways, [this](NodeId gateway) {
      return gateway == context_.self || peers_.is_open(gateway) ||
             context_.policy->is_decommissioned(gateway);
    });
    if (!gateways.empty()) search.silent_gateways = format_node_names(context_, gateways);
  }
  if (recent_nodes_.size() == kMaximumRecentNodeCount) recent_nodes_.clear();
  if (search.transfers.size() == 1)
    recent_nodes_[search.transfers.begin()->first] = search.transfers.begin()->second.status.orbital_node;
  return {std::move(search)};
}

void FleetReader::list_statuses(const CatalogQuery& query, ListingKind kind,
                                const Callback<StatusPage>& callback) {
  start_listing({query, kind, callback});
}

void FleetReader::start_listing(const Listing& listing) {
  const auto node = std::ranges::find(context_.cluster.nodes, listing.query.node_name, &NodeConfig::name);
  const NodeId only_node =
      node != context_.cluster.nodes.end() && node->role == Role::kOrbital ? node->id : kNoNode;
  if (listing.kind == ListingKind::kFiles)
    return assign_pages(listing, only_node, assign_nodes(/*excludes_self=*/true));
  collect_assignments(only_node, std::bind_front(&FleetReader::assign_pages, this, listing, only_node));
}

void FleetReader::assign_pages(Listing listing, NodeId only_node, Assignments assignments) {
  const CatalogQuery& query = listing.query;
  if (assignments.empty()) return listing.callback({{.is_catching_up = true}});
  if (listing.kind == ListingKind::kTransfers) {
    listing.page.warning = explain_silent_owners(
        context_, peers_,
        only_node != kNoNode ? std::vector{only_node} : context_.cluster.list_nodes(Role::kOrbital));
  }
  std::erase_if(assignments, [&](const auto& item) {
    return only_node != kNoNode ? std::ranges::count(item.second.nodes, only_node) == 0
                                : item.second.nodes.empty() && !item.second.is_requester;
  });
  for (auto& [gateway, assignment] : assignments) {
    StatusPageQuery& request = listing.next_queries[gateway] = {
        std::move(assignment), listing.kind, query, {query.states.begin(), query.states.end()}};
    if (gateway == context_.self && assignments.size() == 1) continue;
    // Twice an equal share usually saves a second round.
    request.query.limit =
        std::min(query.limit, 2 * std::clamp(query.limit / assignments.size(), kMinimumRemotePageSize / 2,
                                             kMaximumRemotePageSize / 2));
  }
  request_pages(std::make_shared<Listing>(std::move(listing)));
}

// It continues with each gateway whose next match can be among the highest ids.
void FleetReader::request_pages(const std::shared_ptr<Listing>& listing) {
  if (listing->matches.size() == listing->query.limit) {
    listing->page.is_truncated |= std::erase_if(listing->next_queries, [&](const auto& item) {
                                    return item.second.query.before <= listing->matches.begin()->first;
                                  }) > 0;
  }
  if (listing->next_queries.empty()) {
    listing->page.statuses.reserve(listing->matches.size());
    std::ranges::move(std::views::values(listing->matches), std::back_inserter(listing->page.statuses));
    return listing->callback({std::move(listing->page)});
  }
  // A reply within the call changes next_queries.
  const std::map<NodeId, StatusPageQuery> requests = listing->next_queries;
  send_requests<StatusPageQuery>(requests, [this, listing](Results<StatusPageQuery> results) {
    if (listing->attempt_count > 1 && has_contact_change(results))
      return start_listing({listing->query, listing->kind, listing->callback, listing->attempt_count - 1});
    for (auto& [gateway, result] : results) {
      if (result.error && gateway == context_.self) return listing->callback({{}, result.error});
      add_page(*listing, gateway, std::move(result));
    }
    request_pages(listing);
  });
}

void FleetReader::add_page(Listing& listing, NodeId gateway, RpcResult<StatusPage> result) {
  StatusPage& page = result.reply;
  append_warning(listing.page.warning,
                 result.error ? explain_omission(context_.get_name(gateway), *result.error) : page.warning);
  listing.page.is_catching_up |= page.is_catching_up;
  listing.page.absent_count += page.absent_count;
  if (page.is_truncated && !page.statuses.empty()) {
    listing.next_queries.at(gateway).query.before = page.statuses.front().id;
  } else {
    listing.next_queries.erase(gateway);
  }
  for (TransferStatus& status : page.statuses) {
    const TransferState listed_state = status.state;
    if (gateway != context_.self) localize_status(status);
    retain_outcome(status);
    const auto& states = listing.query.states;
    if (!is_final(listed_state) && is_final(status.state) && !states.empty() &&
        std::ranges::count(states, status.state) == 0)
      continue;
    const TransferId id = status.id;
    listing.matches.try_emplace(listing.matches.end(), id, std::move(status));
  }
  for (; listing.matches.size() > listing.query.limit; listing.page.is_truncated = true)
    listing.matches.erase(listing.matches.begin());
}

void FleetReader::collect_overview(const std::vector<std::string>& stream_prefixes,
                                   const Callback<FleetOverview>& callback) {
  query_all_gateways<OverviewQuery>(
      {.stream_prefixes = stream_prefixes},
      [this, callback, start_time = context_.get_wall_time()](Results<OverviewQuery> results) {
        FleetOverview overview;
        for (auto& [gateway, result] : results) {
          if (result.error && gateway == context_.self) return callback({{}, result.error});
          if (result.error && peers_.can_publish(gateway))
            append_warning(overview.warning, explain_omission(context_.get_name(gateway), *result.error));
          append_warning(overview.warning, result.reply.warning);
          convert_summary_times(result.reply, start_time, context_.get_wall_time());
          overview.is_catching_up |= result.reply.is_catching_up;
          merge_transfer_digest(overview.transfers, std::move(result.reply.transfers));
          std::ranges::move(result.reply.summaries, std::back_inserter(overview.summaries));
        }
        callback({std::move(overview)});
      });
}

}  // namespace obt
