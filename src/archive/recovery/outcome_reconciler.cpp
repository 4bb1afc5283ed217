#include "archive/recovery/outcome_reconciler.h"

#include "archive/publication/log_assignment.h"
#include "archive/publication/node_publisher.h"
#include "archive/status/status_text.h"
#include "custody/store/node_records.h"

namespace obt {
namespace {

constexpr ProblemKind kStreamsAwaitReport{"streams_await_report", Severity::kWarning};
constexpr Duration kProblemInterval = 1s;
constexpr Duration kQueryInterval = 20s;
constexpr Duration kShortQueryInterval = 3s;
constexpr Duration kReplyTimeout = 2s;
constexpr std::uint64_t kMaximumSequence = std::uint64_t{1} << 48;

std::string format_progress_record(const std::string& node_name) { return "outcome_cursor/" + node_name; }

// Begins the log of `name` again if the store has lost all of it, with the node's move to next_name. Blocks.
bool restate_departure(ObjectStore& store, const std::string& name, NodeId author, NodeId node,
                       const std::string& next_name) {
  const PublicationLog log(store, name, author);
  if (!store.list_children(log.get_key()).empty()) return false;
  const LogPosition start{.epoch = store.find_log_registry()->get_epoch()->number};
  if (log.read_batches(start, Takeover::kAnyBatch).end == start)
    log.append_batch(
        start, {.author = author, .assignment = LogAssignmentChange{.node = node, .next_name = next_name}});
  return has_log_had_node(store, name, node);
}

// Throws kInvalidArgument.
void validate_outcome(const TransferStatus& status) {
  validate_stream_name(status.stream);
  const bool has_file = status.state != TransferState::kAbandoned;
  if (has_file) validate_file_name(status.name);
  if (!is_logged_outcome(status) || (has_file && !status.content) || status.sequence > kMaximumSequence ||
      (status.state == TransferState::kVisible) != (status.sequence > 0)) {
    throw Error(ErrorCode::kInvalidArgument, "transfer {} has no valid outcome", to_string(status.id));
  }
}

}  // namespace

OutcomeReconciler::OutcomeReconciler(NodeContext& context, MessageRouter& router, ArchiveMonitor& monitor,
                                     const LogRecovery& recovery, CatalogIndexer& indexer, Catalog& catalog,
                                     std::shared_ptr<ObjectStore> store, Publisher& publisher,
                                     std::function<bool(NodeId)> is_survey_blocked)
    : context_(context),
      router_(router),
      monitor_(monitor),
      recovery_(recovery),
      indexer_(indexer),
      catalog_(catalog),
      store_(std::move(store)),
      publisher_(publisher),
      is_survey_blocked_(std::move(is_survey_blocked)) {
  for (const NodeId node : context_.cluster.list_nodes(Role::kOrbital))
    nodes_[node].progress =
        read_node_record<Progress>(context_.store, format_progress_record(context_.get_name(node)));
  router_.add_handler<OutcomeList>(std::bind_front(&OutcomeReconciler::handle_list, this));
  problem_timer_.arm_after(kProblemInterval);
}

void OutcomeReconciler::handle_new_epoch() {
  for (auto& [node, state] : nodes_) state.next_query_time = {};
  problem_timer_.arm_after(kProblemInterval);
}

// A gateway loads the logs that it takes over, which may be closed.
void OutcomeReconciler::handle_ownership_change() { problem_timer_.arm_after(kProblemInterval); }

std::optional<Reason> OutcomeReconciler::find_wait_reason(NodeId orbital_node) const {
  if (monitor_.get_epoch() == 0 || !context_.is_orbital(orbital_node) ||
      !publisher_.get_node(orbital_node).is_closed())
    return std::nullopt;
  const std::vector<NodeId> gateways = publisher_.get_node(orbital_node).list_awaited_gateways();
  return Reason{
      ReasonCode::kWaitingForReport,
      fmt::format("waiting for {} to report which files {} published before the archive was restored",
                  gateways.empty() ? context_.get_name(orbital_node) : format_node_names(context_, gateways),
                  gateways.empty() ? "it" : "were")};
}

void OutcomeReconciler::report_closed_logs() {
  for (const NodeId node : context_.cluster.list_nodes(Role::kOrbital)) {
    const NodePublisher* log = publisher_.find_node(node);
    if (log == nullptr) continue;
    const std::string name = context_.get_name(node);
    const std::optional<Reason> reason = find_wait_reason(node);
    if (reason) problem_timer_.arm_after(kProblemInterval);
    const std::vector<NodeId> gateways = log->list_awaited_gateways();
    // The node is not queried until the survey has linked its chain, and streams_await_node names that cause.
    if (!reason || !log->has_read_log() || (gateways.empty() && is_survey_blocked_(node))) {
      context_.problems.clear_problem(kStreamsAwaitReport, name);
      continue;
    }
    context_.problems.report_problem(
        kStreamsAwaitReport,
        {name, node, fmt::format("the streams of {} are {}", name, reason->text),
         fmt::format("{}, or if it is gone for good run: obt decommission {} --node {}",
                     gateways.empty() ? "wait for its next contact" : "start that archive node",
                     gateways.empty() ? name : context_.get_name(gateways.front()),
                     context_.get_name(context_.self))});
  }
}

void OutcomeReconciler::handle_report(NodeId orbital_node) {
  const NodeState& state = nodes_[orbital_node];
  const bool has_new_deletions = state.deletion_count != catalog_.get_deletion_count() && !state.nonce;
  if (!state.is_comparing && (has_new_deletions || context_.loop.get_time() >= state.next_query_time))
    send_query(orbital_node, /*are_statuses_requested=*/false);
}

void OutcomeReconciler::send_query(NodeId node, bool are_statuses_requested) {
  NodeState& state = nodes_[node];
  if (monitor_.get_obstacle() || !recovery_.is_finished()) return;
  state.next_query_time = context_.loop.get_time() + kReplyTimeout;
  if (state.progress.epoch != monitor_.get_epoch()) state.progress = {.epoch = monitor_.get_epoch()};
  state.deletion_count = catalog_.get_deletion_count();
  state.nonce = context_.random.draw_value<std::uint32_t>();
  router_.send_message(node, OutcomeQuery{*state.nonce, state.progress.cursor, are_statuses_requested,
                                          monitor_.get_receipt(publisher_.get_node(node).get_log_key()),
                                          state.has_deleted_files});
}

void OutcomeReconciler::handle_list(const MessageOrigin& origin, const OutcomeList& received_list) {
  const NodeId node = origin.node;
  NodeState& state = nodes_[node];
  if (state.nonce != received_list.nonce) return;
  OutcomeList list = received_list;
  for (TransferStatus& status : list.statuses) {
    validate_outcome(status);
    status.orbital_node = node;
    // Any other name may be a former one of the node, which assign_former_names() checks.
    if (std::ranges::count(context_.cluster.nodes, status.node_name, &NodeConfig::name) > 0)
      status.node_name = context_.get_name(node);
    status.is_deleted = false;
  }
  state.nonce.reset();
  state.is_comparing = true;
  if (list.statuses.empty()) return start_comparison(node, list);
  // An outcome counts as lost only once the catalog has the whole log, as the store has it now.
  // A pending status hides the outcome in the log of a former name, until that is loaded.
  const auto load_statuses = [this, node, list] {
    catalog_.load_statuses(list.ids, [this, node, list] { start_comparison(node, list); });
  };
  publisher_.get_node(node).refresh_outcomes([this, load_statuses] { indexer_.index_logs(load_statuses); });
}

void OutcomeReconciler::start_comparison(NodeId node, const OutcomeList& list) {
  CatalogQuery page_query{
      .node_name = publisher_.get_node(node).has_former_name() ? "" : context_.get_name(node),
      .direction = Direction::kPush,
      .states = {TransferState::kFailed},
      .before = nodes_[node].page_end_id};
  // Only a restore gives a published file another outcome.
  if (monitor_.get_epoch() > 0)
    page_query.states.insert({TransferState::kRecovered, TransferState::kAbandoned});
  const auto comparison =
      std::make_shared<Comparison>(Comparison{node, context_.get_name(node), list, std::move(page_query)});
  context_.loop.submit_work(
      WorkLane::kRequest,
      [this, comparison] {
        find_lost_outcomes(*comparison);
        compose_notice(*comparison);
        compare_deletions(*comparison);
      },
      [this, comparison](const std::optional<Error>& error) {
        nodes_[comparison->node].is_comparing = false;
        if (!error) handle_comparison(comparison);  // Otherwise the query is repeated.
      });
}

void OutcomeReconciler::find_lost_outcomes(Comparison& comparison) const {
  std::map<TransferId, std::string> former_names;  // Of a node that was renamed.
  // A gateway may have abandoned a published push before it noticed the loss of that record.
  std::set<TransferId> abandoned_ids;
  for (const TransferId& id : comparison.list.ids) {
    const std::optional<TransferStatus> status = catalog_.read_status(id);
    if (status && status->state == TransferState::kAbandoned && status->direction == Direction::kPush &&
        status->node_name == comparison.node_name && monitor_.get_epoch() > 0) {
      abandoned_ids.insert(id);
      comparison.unknown_ids.insert(id);
    }
    if (status && status->state == TransferState::kVisible && status->node_name != comparison.node_name)
      former_names[id] = status->node_name;
    // LogRecovery has not logged it, because it expects a copy. But this node has released its own.
    const bool may_be_unmirrored =
        status && status->is_missing && !status->is_deleted && monitor_.is_promotion_epoch();
    if (!status || !is_final(status->state) || former_names.contains(id) || may_be_unmirrored)
      comparison.unknown_ids.insert(id);
  }
  std::vector<TransferStatus> lost_statuses = comparison.list.statuses;
  std::erase_if(lost_statuses, [&](const TransferStatus& status) {
    // A node must not end another node's transfer, or one of its pulls.
    const std::optional<TransferStatus> pending = catalog_.find_status(status.id);
    return !comparison.unknown_ids.contains(status.id) ||
           (abandoned_ids.contains(status.id) && status.state != TransferState::kVisible) ||
           (pending &&
            (pending->orbital_node != status.orbital_node || pending->direction != status.direction));
  });
  assign_former_names(comparison, lost_statuses, former_names);
  if (!lost_statuses.empty()) comparison.restatements = create_restatements(files_, std::move(lost_statuses));
  std::erase_if(comparison.restatements, [&](const PublicationOutcome& outcome) {
    return outcome.is_missing && abandoned_ids.contains(outcome.manifest.id);
  });
  for (PublicationOutcome& outcome : comparison.restatements) {
    if (former_names.contains(outcome.manifest.id)) {
      outcome.node_name = former_names.at(outcome.manifest.id);
    } else if (outcome.is_missing) {
      comparison.notice.missing_ids.push_back(outcome.manifest.id);
    }
  }
}

// Restates each file that was published under a former name in that name's log, and adds it to former_names.
// Every status then has the current name.
void OutcomeReconciler::assign_former_names(const Comparison& comparison,
                                            std::span<TransferStatus> lost_statuses,
                                            std::map<TransferId, std::string>& former_names) const {
  std::map<std::string, std::vector<TransferStatus>> former_statuses;
  std::map<std::string, bool> is_former_name{{comparison.node_name, false}};
  for (TransferStatus& status : lost_statuses) {
    const TransferStatus reported = status;
    status.node_name = comparison.node_name;
    if (former_names.contains(status.id) || status.state != TransferState::kVisible) continue;
    if (!is_former_name.contains(reported.node_name))
      is_former_name[reported.node_name] = has_log_had_node(*store_, reported.node_name, comparison.node);
    if (!is_former_name.at(reported.node_name) && reported.node_name != comparison.node_name &&
        store_->find_absent_objects({format_file_key(reported)}).empty())
      is_former_name[reported.node_name] = restate_departure(*store_, reported.node_name, context_.self,
                                                             comparison.node, comparison.node_name);
    // During a rolling rename, the gateway may have had the new name before the node.
    if (!is_former_name.at(reported.node_name) ||
        store_->find_absent_objects({format_file_key(status)}).empty())
      continue;
    former_names[status.id] = reported.node_name;
    former_statuses[reported.node_name].push_back(reported);
  }
  for (auto& [name, statuses] : former_statuses) {
    restate_former_outcomes(*store_, name, context_.self, create_restatements(files_, std::move(statuses)));
    index_new_records(catalog_, *store_, name);
  }
}

// A notice can be lost, so the pages repeat in turns.
void OutcomeReconciler::compose_notice(Comparison& comparison) const {
  FileNotice& notice = comparison.notice;
  // A later restore may have undone an abandonment, or the file may have returned before its deletion.
  const auto is_abandonment_undone = [this](const TransferId& id) {
    const std::optional<TransferStatus> status = catalog_.read_status(id);
    return status && !status->path.empty() && get_reported_state(*status) != TransferState::kAbandoned;
  };
  if (std::ranges::any_of(comparison.list.abandoned_ids, is_abandonment_undone)) files_.apply_new_deletions();
  for (const TransferId& id : comparison.list.abandoned_ids) {
    if (!is_abandonment_undone(id)) continue;
    comparison.list.missing_ids.push_back(id);
    comparison.list.deleted_ids.push_back(id);
  }
  for (const TransferId& id : comparison.list.missing_ids) {
    const std::optional<TransferStatus> status = catalog_.read_status(id);
    if (status && !status->path.empty() && !status->is_missing)
      (status->state == TransferState::kRecovered ? notice.recovered_ids : notice.restored_ids).push_back(id);
    if (status && get_reported_state(*status) == TransferState::kAbandoned) notice.deleted_ids.push_back(id);
  }
  for (const TransferStatus& file : list_next_page(catalog_, comparison.page_query)) {
    if (file.node_name != comparison.node_name && file.orbital_node != comparison.node) continue;
    (get_reported_state(file) == TransferState::kRecovered ? notice.recovered_ids : notice.missing_ids)
        .push_back(file.id);
  }
}

// The node lists its files, so that the narrow uplink carries only the differences.
void OutcomeReconciler::compare_deletions(Comparison& comparison) const {
  comparison.has_deleted_files = has_deleted_pushes(catalog_, comparison.page_query.node_name);
  const auto is_deleted = [this](const TransferId& id) {
    const std::optional<TransferStatus> status = catalog_.read_status(id);
    return status && status->is_deleted;
  };
  std::ranges::copy_if(comparison.list.undeleted_ids, std::back_inserter(comparison.notice.deleted_ids),
                       is_deleted);
  std::ranges::remove_copy_if(comparison.list.deleted_ids,
                              std::back_inserter(comparison.notice.undeleted_ids), is_deleted);
}

void OutcomeReconciler::handle_comparison(const std::shared_ptr<Comparison>& comparison) {
  const NodeId node = comparison->node;
  if (comparison->unknown_ids.empty()) return advance_cursor(*comparison);
  if (comparison->list.statuses.empty()) return send_query(node, /*are_statuses_requested=*/true);
  nodes_[node].is_comparing = true;
  publisher_.get_node(node).restate_outcomes(comparison->restatements, [this, comparison] {
    nodes_[comparison->node].is_comparing = false;
    advance_cursor(*comparison);
  });
}

void OutcomeReconciler::advance_cursor(const Comparison& comparison) {
  const auto& [node, node_name, list, page_query, unknown_ids, restatements, notice, has_deleted_files] =
      comparison;
  NodeState& state = nodes_[node];
  if (state.progress.epoch != monitor_.get_epoch()) return;
  FileNotice node_notice = notice;
  // This gateway is about to publish such a file again, and the notice could arrive after that outcome.
  std::erase_if(node_notice.missing_ids, [this](const TransferId& id) {
    return monitor_.is_promotion_epoch() && !context_.store.get_durable_ranges(id).empty();
  });
  if (node_notice != FileNotice()) router_.send_message(node, node_notice);
  if (!notice.missing_ids.empty()) {
    // A station that has released such a push would refuse the copy that the node may still hold.
    for (const NodeId station : context_.cluster.list_nodes(Role::kStation))
      router_.send_message(station, FileNotice{notice.missing_ids});
  }
  state.page_end_id = page_query.before;
  const bool has_new_deletions =
      std::exchange(state.has_deleted_files, has_deleted_files) != has_deleted_files ||
      !notice.deleted_ids.empty();
  if (std::exchange(state.progress.cursor, list.cursor) != list.cursor)
    put_node_record(context_.store, format_progress_record(context_.get_name(node)), state.progress);
  if (!list.is_at_end) return send_query(node, /*are_statuses_requested=*/false);
  publisher_.get_node(node).reopen_log(state.progress.epoch);
  const bool has_missing_files = !list.missing_ids.empty() || !restatements.empty() || page_query.before;
  state.next_query_time = context_.loop.get_time() +
                          (has_missing_files || has_new_deletions ? kShortQueryInterval : kQueryInterval);
}

}  // namespace obt
