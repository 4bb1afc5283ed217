#include "roles/gateway/push/ground_survey.h"

#include "archive/status/status_text.h"
#include "custody/store/node_records.h"
#include "format/plan/pass.h"

namespace obt {
namespace {

// A node counts as silent once its contact has been closed, or a query has been open, for this long.
constexpr Duration kContactOpeningTime = 1s;
constexpr Duration kReplyTime = 10s;
constexpr Duration kSilenceDetectionDelay = 10s;  // Of a dormant contact.
constexpr Duration kPushCheckInterval = 1s;
constexpr Duration kReplyBatchDelay = 50ms;  // An evaluation visits every open query.
constexpr Duration kLookupTimeout = 1s;      // Until then the silent stations are not reported as awaited.
constexpr Duration kLookupInterval = 2s;     // While the survey waits.

constexpr std::size_t kMaximumSearchedPasses = 256;
constexpr std::string_view kFirstStartTimeRecord = "first_start_time";

MonotonicTime convert_to_monotonic_time(const NodeContext& context, WallTime past_time) {
  const WallTime now = context.get_wall_time();
  return context.get_time() - (now - std::min(past_time, now));
}

// Returns when a gateway first started with this disk, and records the current time at that first start.
MonotonicTime ensure_first_start_time(const NodeContext& context) {
  const auto first_start_time = read_node_record<WallTime>(context.store, kFirstStartTimeRecord);
  if (first_start_time >= kEarliestSetClock) return convert_to_monotonic_time(context, first_start_time);
  put_node_record(context.store, kFirstStartTimeRecord, context.get_wall_time());
  return context.get_time();
}

}  // namespace

GroundSurvey::GroundSurvey(CustodyAgent& agent, DecommissionList& decommissions, ScopeRegistry& scopes,
                           const SummaryTable& summaries, const DiskMonitor& disk_monitor,
                           std::function<void(NodeId)> handle_wait_change)
    : context_(agent.context),
      peers_(agent.peers),
      router_(agent.router),
      ledger_(agent.ledger),
      receiver_(agent.receiver),
      decommissions_(decommissions),
      scopes_(scopes),
      summaries_(summaries),
      disk_monitor_(disk_monitor),
      handle_wait_change_(std::move(handle_wait_change)),
      start_time_(ensure_first_start_time(context_)) {
  router_.add_handler<SurveyReply>(std::bind_front(&GroundSurvey::handle_reply, this));
}

void GroundSurvey::handle_invalid_signature(const CustodyEntry& entry) {
  if (entry.direction == Direction::kPush) unverified_ids_[entry.orbital_node].insert(entry.id);
}

void GroundSurvey::handle_contact_change(NodeId node) {
  for (auto& [orbital_node, survey] : surveys_) {
    if (!survey.open_queries.contains(node)) continue;
    survey.open_queries.at(node).start_time = context_.get_time();
    queries_.add_item(node, orbital_node);
    survey.evaluation_timer.arm_after(0s);
  }
}

void GroundSurvey::handle_member_change() {
  const std::vector<NodeId> ground_nodes = peers_.list_other_ground_nodes();
  for (auto& [orbital_node, survey] : surveys_) {
    if (!std::ranges::includes(survey.ground_nodes, ground_nodes))
      start_survey(SurveyRequest(survey.request));
    survey.is_lookup_current = false;
    survey.lookup_time.reset();
    survey.lookup_nonce = 0;
    survey.evaluation_timer.arm_after(0s);
  }
}

// After a sign of a loss it asks every node, because a station's word on its scope may be a moment behind.
void GroundSurvey::start_survey(const SurveyRequest& request) {
  const NodeId orbital_node = request.orbital_node;
  Survey& survey =
      surveys_.try_emplace(orbital_node, context_.loop, [=, this] { evaluate_survey(orbital_node); })
          .first->second;
  survey.request = request;
  survey.ground_nodes = peers_.list_other_ground_nodes();
  survey.has_skipped_stations = survey.is_lookup_current = false;
  survey.lookup_nonce = 0;
  survey.lookup_time.reset();
  for (const NodeId node : survey.ground_nodes) {
    if (request.scope == SurveyScope::kUnrecordedPasses && scopes_.has_disclaimed(node, orbital_node)) {
      survey.has_skipped_stations = true;
    } else {
      open_query(node, orbital_node, std::nullopt);
    }
  }
  survey.evaluation_timer.arm_after(0s);
}

void GroundSurvey::cancel_survey(NodeId orbital_node) {
  const auto survey = surveys_.extract(orbital_node);
  if (!survey) return;
  for (const auto& [node, query] : survey.mapped().open_queries) queries_.remove_item(node, orbital_node);
  if (!survey.mapped().awaited_silent_nodes.empty() || survey.mapped().awaited_push)
    handle_wait_change_(orbital_node);
}

std::vector<NodeId> GroundSurvey::list_awaited_silent_nodes(NodeId orbital_node) const {
  const auto survey = surveys_.find(orbital_node);
  return survey == surveys_.end() ? std::vector<NodeId>() : survey->second.awaited_silent_nodes;
}

// An unrecorded pass is no evidence of a lost disk: the node may only have been switched off.
std::optional<Reason> GroundSurvey::find_wait_reason(NodeId orbital_node) const {
  const std::vector<NodeId> silent_nodes = list_awaited_silent_nodes(orbital_node);
  if (silent_nodes.empty()) {
    if (!surveys_.contains(orbital_node) || !surveys_.at(orbital_node).awaited_push) return std::nullopt;
    return Reason{ReasonCode::kWaitingForPredecessor,
                  fmt::format("waiting for push {}, whose stream is unknown because its manifest is signed "
                              "with a key that was replaced",
                              to_string(*surveys_.at(orbital_node).awaited_push))};
  }
  const std::string name = context_.get_name(orbital_node);
  const std::string cause = surveys_.at(orbital_node).request.scope == SurveyScope::kUnrecordedPasses
                                ? fmt::format(
                                      "has not reported whether it received transfers in a planned pass that "
                                      "{} has no record of, for example because it was off",
                                      name)
                                : fmt::format("may hold earlier transfers that {} lost with its disk", name);
  return Reason{ReasonCode::kWaitingForSilentNode,
                fmt::format("waiting for {}, which {}", format_node_names(context_, silent_nodes), cause)};
}

std::string GroundSurvey::format_remedy(NodeId orbital_node) const {
  const Survey& survey = surveys_.at(orbital_node);
  const std::string gateway_name = context_.get_name(context_.self);
  if (survey.awaited_silent_nodes.empty()) {
    return fmt::format("restore the earlier keys of {} on every node, or run: obt abandon {} --node {}",
                       context_.get_name(orbital_node), to_string(*survey.awaited_push), gateway_name);
  }
  return fmt::format("restore {0}, or if it is gone for good run: obt decommission {0} --node {1}",
                     context_.get_name(survey.awaited_silent_nodes.front()), gateway_name);
}

void GroundSurvey::open_query(NodeId node, NodeId orbital_node, const std::optional<TransferId>& after_id) {
  surveys_.at(orbital_node).open_queries[node] = {{++last_nonce_, orbital_node, after_id},
                                                  context_.get_time()};
  queries_.add_item(node, orbital_node);
}

void GroundSurvey::send_queries(NodeId node, const std::vector<NodeId>& orbital_nodes) {
  if (!peers_.is_open(node)) return;
  for (const NodeId orbital_node : orbital_nodes)
    router_.send_message<SurveyQuery>(node, surveys_.at(orbital_node).open_queries.at(node));
}

GroundSurvey::OpenQuery* GroundSurvey::find_query(NodeId node, const SurveyReply& reply) {
  const auto survey = surveys_.find(reply.orbital_node);
  if (survey == surveys_.end()) return nullptr;
  const auto query = survey->second.open_queries.find(node);
  return query != survey->second.open_queries.end() && query->second.nonce == reply.nonce ? &query->second
                                                                                          : nullptr;
}

void GroundSurvey::handle_reply(const MessageOrigin& origin, const SurveyReply& reply) {
  if (find_query(origin.node, reply) == nullptr) return;
  const SurveyReply page{.nonce = reply.nonce,
                         .orbital_node = reply.orbital_node,
                         .last_id = reply.last_id,
                         .has_continuity = reply.has_continuity};
  receiver_.receive_manifests(origin.node, reply.manifests, [this, node = origin.node, page] {
    OpenQuery* query = find_query(node, page);
    if (query == nullptr) return;
    if (page.last_id > query->after_id) return open_query(node, page.orbital_node, page.last_id);
    queries_.remove_item(node, page.orbital_node);
    Survey& survey = surveys_.at(page.orbital_node);
    survey.open_queries.erase(node);
    const bool was_discontinuous = survey.discontinuous_nodes.erase(node) > 0;
    if (page.has_continuity != true) survey.discontinuous_nodes[node] = page.has_continuity.has_value();
    survey.is_lookup_current = false;
    survey.lookup_nonce = 0;
    if (!was_discontinuous || page.has_continuity == true) survey.lookup_time.reset();
    const bool is_last = survey.open_queries.empty();
    survey.evaluation_timer.arm_after(is_last ? 0s : kReplyBatchDelay);
  });
}

bool GroundSurvey::is_awaited(const SurveyRequest& request, NodeId silent_node) const {
  if (request.scope != SurveyScope::kUnrecordedPasses) return request.scope == SurveyScope::kAllNodes;
  return std::ranges::any_of(request.headers, [&](const ChainHeader& header) {
    return has_unrecorded_pass(request.orbital_node, header, silent_node);
  });
}

// Whether the plan has a whole pass over the station, during its silence, of which the disk knows nothing.
// Crosslinks, also unplanned ones, can carry the node's pushes to the pass of any other orbital node.
bool GroundSurvey::has_unrecorded_pass(NodeId orbital_node, const ChainHeader& header, NodeId station) const {
  const WallTime now = context_.get_wall_time();
  const Duration silence = peers_.get_silence(station);
  // A silence that this process has not seen begin may be of any age. But a new node's plan may have old
  // passes, so for an empty disk only the passes since this gateway's first start count.
  const Duration uptime = peers_.get_state_age(context_.self);
  WallTime silence_start = now - silence - kSilenceDetectionDelay;
  if (silence >= uptime) {
    silence_start = header.recorded_time != WallTime()
                        ? header.recorded_time
                        : now - (context_.get_time() - start_time_) - kSilenceDetectionDelay;
  }
  const WallTime start_time =
      header.start_time < std::max(header.recorded_time, kEarliestSetClock) ? now : header.start_time;
  const std::vector<Pass> passes =
      list_upcoming_passes(*context_.plan, context_.cluster.has_crosslinks() ? station : orbital_node,
                           std::max(silence_start, header.recorded_time), kMaximumSearchedPasses);
  return std::ranges::any_of(passes, [&](const Pass& pass) {
    return pass.station == station && pass.start > header.recorded_time && pass.end <= start_time;
  });
}

std::optional<TransferId> GroundSurvey::find_unverified_push(NodeId orbital_node) {
  std::set<TransferId>& ids = unverified_ids_[orbital_node];
  std::erase_if(ids, [this](const TransferId& id) {
    const CustodyEntry* entry = ledger_.find_entry(id);
    return entry == nullptr || entry->manifest || entry->is_abandonment_requested;
  });
  return ids.empty() ? std::nullopt : std::optional(*ids.begin());
}

// A node without continuity may have lost its knowledge of a station that holds more than the store says.
void GroundSurvey::look_up_stations(Survey& survey, const std::vector<NodeId>& silent_nodes) {
  const NodeId orbital_node = survey.request.orbital_node;
  const bool has_own_continuity = scopes_.get_keeper().check_continuity();
  survey.lookup_time = context_.get_time();
  if (!has_own_continuity || !survey.discontinuous_nodes.empty()) {
    survey.unrelated_stations.clear();
    for (const auto& [node, can_change] : survey.discontinuous_nodes) {
      if (can_change && peers_.is_open(node)) open_query(node, orbital_node, std::nullopt);
    }
    return;
  }
  std::vector<NodeId> stations;
  std::ranges::copy_if(silent_nodes, std::back_inserter(stations),
                       [this](NodeId node) { return context_.is_station(node); });
  if (stations.empty()) return;
  const NodeSummary* summary = summaries_.find_summary(orbital_node);
  survey.lookup_nonce = ++last_nonce_;
  scopes_.find_unrelated_stations(
      orbital_node, /*is_node_upgraded=*/summary != nullptr && summary->fleet_version, std::move(stations),
      [this, orbital_node, nonce = last_nonce_](std::set<NodeId> unrelated_stations) {
        const auto entry = surveys_.find(orbital_node);
        if (entry == surveys_.end() || entry->second.lookup_nonce != nonce) return;
        entry->second.unrelated_stations = std::move(unrelated_stations);
        entry->second.is_lookup_current = true;
        entry->second.lookup_nonce = 0;
        entry->second.evaluation_timer.arm_after(0s);
      });
}

void GroundSurvey::evaluate_survey(NodeId orbital_node) {
  // The gateway has lost the time of its first start with its disk.
  if (disk_monitor_.was_disk_replaced()) start_time_ = convert_to_monotonic_time(context_, kEarliestSetClock);
  Survey& survey = surveys_.at(orbital_node);
  const MonotonicTime now = context_.get_time();
  std::vector<NodeId> silent_nodes;
  bool have_all_answered = !survey.has_skipped_stations;
  bool is_reply_due = false;
  for (const auto& [node, query] : survey.open_queries) {
    if (decommissions_.is_out_of_service(node)) continue;
    have_all_answered = false;
    const Duration time_to_silence = peers_.is_open(node) ? query.start_time + kReplyTime - now
                                                          : kContactOpeningTime - peers_.get_silence(node);
    if (time_to_silence > 0s) {
      is_reply_due = true;
      survey.evaluation_timer.arm_after(time_to_silence);
    } else if (is_awaited(survey.request, node)) {
      silent_nodes.push_back(node);
    }
  }
  bool is_complete = !is_reply_due && silent_nodes.empty();
  if (survey.request.scope == SurveyScope::kAllNodes && !silent_nodes.empty()) {
    const bool was_waiting = !survey.awaited_silent_nodes.empty();
    if (!is_reply_due && survey.lookup_nonce == 0 &&
        (!survey.lookup_time || now >= *survey.lookup_time + kLookupInterval))
      look_up_stations(survey, silent_nodes);
    const bool is_lookup_due = survey.lookup_nonce != 0 && now < *survey.lookup_time + kLookupTimeout;
    survey.evaluation_timer.arm_after(is_lookup_due ? kLookupTimeout : kLookupInterval);
    if (is_lookup_due && !was_waiting) return;
    std::erase_if(silent_nodes, [&](NodeId node) { return survey.unrelated_stations.contains(node); });
    have_all_answered = is_complete = !is_reply_due && silent_nodes.empty() && survey.is_lookup_current;
  }
  const std::optional<TransferId> push_id = survey.request.scope == SurveyScope::kReachableNodes
                                                ? std::nullopt
                                                : find_unverified_push(orbital_node);
  if (push_id) survey.evaluation_timer.arm_after(kPushCheckInterval);
  if (is_complete && !push_id) {
    ledger_.call_after_events(std::bind_front(survey.request.callback, have_all_answered));
    cancel_survey(orbital_node);
  } else if (survey.awaited_silent_nodes != silent_nodes || survey.awaited_push != push_id) {
    survey.awaited_silent_nodes = silent_nodes;
    survey.awaited_push = push_id;
    handle_wait_change_(orbital_node);
  }
}

}  // namespace obt
