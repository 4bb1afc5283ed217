#include "roles/gateway/fleet/fleet_responder.h"

#include <ranges>
#include <unordered_set>

#include "archive/status/status_text.h"
#include "base/config/text_values.h"
#include "custody/ledger/custody_policy.h"
#include "roles/common/command_checks.h"

namespace obt {
namespace {

constexpr std::size_t kMaximumUnloggedIdCount = 256;  // For each node.
constexpr std::size_t kMaximumNamedNodeCount = 3;

// A store that has stopped answering can occupy all threads of WorkLane::kRequest.
WorkLane select_query_lane(bool needs_store) { return needs_store ? WorkLane::kRequest : WorkLane::kRead; }

}  // namespace

bool FleetResponder::is_catching_up(const NodeAssignment& assignment) const {
  return !assignment.nodes.empty() &&
         (publication_.is_catching_up() ||
          !std::ranges::all_of(assignment.nodes, std::bind_front(&PullSource::has_history, &pulls_)));
}

std::vector<TransferId> FleetResponder::list_unlogged_ids(NodeId orbital_node) const {
  std::vector<TransferId> ids;
  // A standby usually has only pulls with tickets, and may have very many.
  if (ledger_.count_entries(orbital_node) <= pulls_.count_tickets(orbital_node)) return ids;
  const std::vector<CustodyEntry*> entries = ledger_.list_entries(orbital_node);
  for (const CustodyEntry* entry : std::views::reverse(entries)) {
    if (entry->manifest && !pulls_.find_ticket(*entry) && !catalog_.has_final_status(entry->id))
      ids.push_back(entry->id);
    if (ids.size() == kMaximumUnloggedIdCount) break;
  }
  return ids;
}

void FleetResponder::handle_follower_query(const FollowedNodeQuery& request,
                                           const ReplyHandler<FollowedNodeQuery>& send_reply) {
  std::set<NodeId> nodes;
  for (const std::vector<NodeId>& list : {pulls_.list_loaded_nodes(), ledger_.list_orbital_nodes()})
    nodes.insert(list.begin(), list.end());
  for (const NodeId node : request.assignment.nodes) nodes.erase(node);
  FollowedNodeQuery::Reply reply;
  for (const NodeId node : nodes) {
    if (!context_.is_orbital(node) || (request.only_node != kNoNode && node != request.only_node)) continue;
    FollowedNode followed{.node = node, .unlogged_ids = list_unlogged_ids(node)};
    for (LogEnd& log : logs_.list_log_ends({&node, 1})) {
      if (log.end.position.next_index > 0) followed.log_ends.push_back(std::move(log.end));
    }
    if (!followed.log_ends.empty() || !followed.unlogged_ids.empty())
      reply.nodes.push_back(std::move(followed));
  }
  send_reply({std::move(reply)});
}

std::string FleetResponder::check_followed_nodes(const NodeAssignment& assignment) {
  std::set<NodeId> outdated_nodes;
  for (const auto& [node, log_ends, unlogged_ids] : assignment.followed_nodes) {
    if (!context_.is_orbital(node)) continue;
    for (const Receipt& end : log_ends) {
      if (!logs_.require_log_end({node, end})) outdated_nodes.insert(node);
    }
    if (std::ranges::any_of(unlogged_ids, [this](const TransferId& id) { return !catalog_.find_status(id); }))
      outdated_nodes.insert(node);
  }
  if (outdated_nodes.empty()) return "";
  return fmt::format(
      "{} lacks newer transfers or states of {}, which another archive node knows",
      context_.get_name(context_.self),
      outdated_nodes.size() > kMaximumNamedNodeCount
          ? fmt::format("{} orbital nodes", outdated_nodes.size())
          : format_node_names(context_, std::vector(outdated_nodes.begin(), outdated_nodes.end())));
}

NodeNameFilter FleetResponder::create_filter(const NodeAssignment& assignment,
                                             bool includes_unknown_names) const {
  std::set<NodeId> listed_nodes(assignment.nodes.begin(), assignment.nodes.end());
  if (includes_unknown_names) {
    for (const NodeId node : context_.cluster.list_nodes(Role::kOrbital)) {
      if (listed_nodes.erase(node) == 0) listed_nodes.insert(node);
    }
    if (listed_nodes.empty()) return nullptr;
  }
  const auto names = std::make_shared<std::unordered_set<std::string>>();
  for (const NodeId node : listed_nodes) names->insert(to_lower_case(context_.get_name(node)));
  return
      [=](const std::string& name) { return names->contains(to_lower_case(name)) != includes_unknown_names; };
}

std::vector<NamedDataSet> FleetResponder::name_data_sets(const DataSetList& data_sets) const {
  std::vector<NamedDataSet> named_data_sets;
  for (const auto& data_set : data_sets) {
    const NodeId node = data_set->request.orbital_node;
    named_data_sets.push_back({data_set, context_.get_name(node), context_.policy->is_decommissioned(node)});
  }
  return named_data_sets;
}

void FleetResponder::add_command_fields(FoundTransfer& transfer) const {
  const TransferStatus& status = transfer.status;
  if (transfer.is_waiting) return pulls_.request_ticket(status.orbital_node, status.id);
  if (status.direction == Direction::kPull)
    transfer.last_ticket_number = pulls_.find_last_ticket_number(status.orbital_node);
  // The node may have applied a command that the store has lost without anybody noticing.
  if (const CustodyEntry* entry = ledger_.find_entry(status.id); entry != nullptr && entry->manifest)
    transfer.priority_version = compute_next_version(get_priority_register(*entry->manifest));
  try {
    if (is_final(status.state)) require_no_predecessors(catalog_, status);
  } catch (const Error& error) {
    transfer.predecessor_error = EncodedError::from_error(error);
  }
}

// A pull moves from its data set to the catalog, so the data sets are listed first.
void FleetResponder::handle_lookup(const TransferLookup& lookup,
                                   const ReplyHandler<TransferLookup>& send_reply) {
  DataSetList data_sets = pulls_.list_data_sets();
  std::erase_if(data_sets, [&](const auto& data_set) {
    return std::ranges::none_of(
        lookup.ids, [&](const TransferId& id) { return find_shard_index(*data_set, id).has_value(); });
  });
  const auto read_transfers = [this, ids = lookup.ids, named_data_sets = name_data_sets(data_sets),
                               is_behind = is_catching_up(lookup.assignment)] {
    TransferLookup::Reply reply{.is_catching_up = is_behind};
    for (const TransferId& id : ids) {
      if (std::optional<TransferStatus> status = catalog_.read_status(id)) {
        reply.transfers.push_back({*std::move(status)});
      } else if (auto pull = find_waiting_pull(named_data_sets, pulls_.get_shard_lists(), id)) {
        reply.transfers.push_back({*std::move(pull), /*is_waiting=*/true});
      }
    }
    return reply;
  };
  reply_from_worker<TransferLookup>(
      context_.loop, select_query_lane(!data_sets.empty()), read_transfers,
      [this, send_reply, is_for_command = lookup.is_for_command](RpcResult<TransferLookup::Reply> result) {
        for (FoundTransfer& transfer : result.reply.transfers) {
          if (is_for_command) add_command_fields(transfer);
        }
        send_reply(std::move(result));
      });
}

void FleetResponder::handle_page_query(const StatusPageQuery& request,
                                       const ReplyHandler<StatusPageQuery>& send_reply) {
  CatalogQuery query = request.query;
  query.states = {request.states.begin(), request.states.end()};
  query.limit = std::max<std::size_t>(query.limit, 1);
  // After a rename, the pulls of the former name are only where its node is followed.
  query.node_filter = create_filter(request.assignment, /*includes_unknown_names=*/true);
  if (request.kind == ListingKind::kFiles) {
    if (!publication_.lists_all_files() || archive_monitor_.get_obstacle())
      return send_reply({{.is_catching_up = true}});
    return reply_from_worker<StatusPageQuery>(
        context_.loop, WorkLane::kRequest,
        [this, query] { return StatusPage{PublishedFiles(catalog_, store_).list_files(query)}; }, send_reply);
  }
  std::vector<NamedDataSet> data_sets = name_data_sets(pulls_.list_data_sets());
  std::erase_if(data_sets, [&](const NamedDataSet& data_set) { return !may_match_query(data_set, query); });
  const std::optional<ArchiveObstacle>& obstacle = archive_monitor_.get_obstacle();
  const auto read_page = [this, query, data_sets, is_behind = is_catching_up(request.assignment),
                          warning = check_followed_nodes(request.assignment),
                          store_error = obstacle ? obstacle->message : ""] {
    StatusPage page{{catalog_.list_statuses(query)}, warning, is_behind};
    if (data_sets.empty()) return page;
    try {
      if (!store_error.empty()) throw Error(ErrorCode::kUnavailable, "{}", store_error);
      add_waiting_pulls(data_sets, pulls_.get_shard_lists(), query, page);
    } catch (const Error& error) {
      page.warning += fmt::format("{}the pulls of data sets that have no ticket yet are not listed: {}",
                                  warning.empty() ? "" : "; ", error.what());
    }
    return page;
  };
  reply_from_worker<StatusPageQuery>(context_.loop, select_query_lane(!data_sets.empty() && !obstacle),
                                     read_page, send_reply);
}

void FleetResponder::handle_overview_query(const OverviewQuery& request,
                                           const ReplyHandler<OverviewQuery>& send_reply) {
  const NodeAssignment& assignment = request.assignment;
  const auto overview =
      std::make_shared<FleetOverview>(FleetOverview{.time = context_.get_wall_time(),
                                                    .warning = check_followed_nodes(assignment),
                                                    .is_catching_up = is_catching_up(assignment)});
  if (!assignment.is_requester) {  // Its snapshot has them.
    overview->summaries = sources_.list_summaries();
    std::erase_if(overview->summaries,
                  [this](const NodeSummary& summary) { return !pulls_.is_loaded(summary.node); });
    overview->summaries.push_back(storage_.summarize_node());
  }
  std::vector<std::string> node_names;
  std::map<TransferState, std::uint64_t> waiting_counts;
  for (const NodeId node : assignment.nodes) {
    node_names.push_back(context_.get_name(node));
    waiting_counts[context_.policy->is_decommissioned(node) ? TransferState::kFailed
                                                            : TransferState::kQueued] +=
        pulls_.count_waiting_pulls(node, request.stream_prefixes);
  }
  const auto read_digest = [this, overview, node_names, waiting_counts,
                            stream_prefixes = request.stream_prefixes,
                            filter = create_filter(assignment, assignment.is_requester)] {
    overview->transfers = create_transfer_digest(catalog_, node_names, filter, stream_prefixes);
    for (const auto& [state, count] : waiting_counts) overview->transfers.counts.by_state[state] += count;
    return std::move(*overview);
  };
  reply_from_worker<OverviewQuery>(context_.loop, WorkLane::kRead, read_digest, send_reply);
}

void FleetResponder::handle_pending_query(const PendingPushQuery& request,
                                          const ReplyHandler<PendingPushQuery>& send_reply) {
  const std::set<NodeId> nodes(request.assignment.nodes.begin(), request.assignment.nodes.end());
  PendingPushQuery::Reply reply{.is_catching_up = (!nodes.empty() && publication_.is_catching_up()) ||
                                                  !check_followed_nodes(request.assignment).empty()};
  for (const NodeSummary& summary : sources_.list_summaries()) {
    if (!nodes.contains(summary.node)) continue;
    reply.reports.push_back({summary.node, context_.get_wall_time() - summary.update_time,
                             summary.push_backlog_bytes, !reply.is_catching_up});
  }
  const auto read_pushes = [this, nodes, reply = std::move(reply)]() mutable {
    reply.pushes = sum_pending_pushes(catalog_, nodes, Role::kArchive);
    return std::move(reply);
  };
  reply_from_worker<PendingPushQuery>(context_.loop, WorkLane::kRead, read_pushes, send_reply);
}

}  // namespace obt
