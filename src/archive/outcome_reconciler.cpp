#include "archive/outcome_reconciler.h"

#include "store/node_records.h"

namespace obt {
namespace {

constexpr Duration kQueryInterval = 20s;
constexpr Duration kMissingFileQueryInterval = 3s;
constexpr Duration kReplyTimeout = 2s;
constexpr std::uint64_t kMaximumSequence = std::uint64_t{1} << 48;

std::string format_progress_record(const std::string& node_name) { return "outcome_cursor/" + node_name; }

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
                                     std::shared_ptr<ObjectStore> store, Publisher& publisher)
    : context_(context),
      router_(router),
      monitor_(monitor),
      recovery_(recovery),
      indexer_(indexer),
      catalog_(catalog),
      files_(catalog, std::move(store)),
      publisher_(publisher) {
  for (const NodeId node : context_.cluster.list_nodes(Role::kOrbital))
    nodes_[node].progress =
        read_node_record<Progress>(context_.store, format_progress_record(context_.get_name(node)));
  router_.add_handler<OutcomeList>(std::bind_front(&OutcomeReconciler::handle_list, this));
  monitor_.generation_observers.add_observer([this] {
    for (auto& [node, state] : nodes_) state.next_query_time = {};
  });
}

void OutcomeReconciler::handle_report(NodeId orbital_node) {
  const NodeState& state = nodes_[orbital_node];
  if (!state.is_comparing && context_.loop.get_time() >= state.next_query_time)
    send_query(orbital_node, /*are_statuses_requested=*/false);
}

void OutcomeReconciler::send_query(NodeId node, bool are_statuses_requested) {
  NodeState& state = nodes_[node];
  state.next_query_time = context_.loop.get_time() + kReplyTimeout;
  if (!monitor_.is_store_open() || !recovery_.is_finished()) return;
  if (!monitor_.has_confirmation(node)) monitor_.request_reply(node);
  if (state.progress.generation != monitor_.get_generation()) state.progress = {monitor_.get_generation(), 0};
  state.nonce = context_.random.draw_value<std::uint32_t>();
  router_.send_message(node, OutcomeQuery{*state.nonce, state.progress.cursor, are_statuses_requested});
}

void OutcomeReconciler::handle_list(const MessageOrigin& origin, const OutcomeList& received_list) {
  const NodeId node = origin.node;
  NodeState& state = nodes_[node];
  if (state.nonce != received_list.nonce || !monitor_.has_confirmation(node)) return;
  OutcomeList list = received_list;
  for (TransferStatus& status : list.statuses) {
    validate_outcome(status);
    status.orbital_node = node;
    status.node_name = context_.get_name(node);
    status.is_deleted = false;
  }
  state.nonce.reset();
  state.is_comparing = true;
  if (list.statuses.empty()) return start_comparison(node, list);
  indexer_.index_logs([this, node, list] { start_comparison(node, list); });
}

void OutcomeReconciler::start_comparison(NodeId node, const OutcomeList& list) {
  const auto comparison = std::make_shared<Comparison>();
  context_.loop.submit_work(
      WorkLane::kRequest,
      [this, name = context_.get_name(node), list, comparison] {
        *comparison = compare_with_catalog(name, list);
      },
      [this, node, list, comparison](const std::optional<Error>& error) {
        NodeState& state = nodes_[node];
        state.is_comparing = false;
        // Only a rollback moves a published file to recovered/.
        if (!monitor_.is_rollback_reported() && list.missing_ids.empty())
          comparison->notice.recovered_ids.clear();
        if (!error && state.progress.generation == monitor_.get_generation())
          handle_comparison(node, list, *comparison);
      });
}

OutcomeReconciler::Comparison OutcomeReconciler::compare_with_catalog(const std::string& node_name,
                                                                      const OutcomeList& list) const {
  Comparison comparison{.notice = compare_missing_files(node_name, list)};
  std::map<TransferId, std::string> former_names;  // Of a node that was renamed.
  for (const TransferId& id : list.ids) {
    const std::optional<TransferStatus> status = catalog_.read_status(id);
    if (status && status->state == TransferState::kVisible && status->node_name != node_name)
      former_names[id] = status->node_name;
    if (!status || !is_final(status->state) || former_names.contains(id)) comparison.unknown_ids.insert(id);
    // A restored archive may have abandoned a push that the node lists as published.
    if (status && (status->is_missing || status->state == TransferState::kAbandoned))
      comparison.notice.missing_ids.push_back(id);
  }
  std::vector<TransferStatus> lost_statuses = list.statuses;
  std::erase_if(lost_statuses, [&](const TransferStatus& status) {
    // A node must not end another node's transfer, or one of its pulls.
    const std::optional<TransferStatus> pending = catalog_.find_status(status.id);
    return !comparison.unknown_ids.contains(status.id) ||
           (pending &&
            (pending->orbital_node != status.orbital_node || pending->direction != status.direction));
  });
  if (!lost_statuses.empty()) comparison.restatements = create_restatements(files_, std::move(lost_statuses));
  for (PublicationOutcome& outcome : comparison.restatements) {
    if (former_names.contains(outcome.manifest.id)) {
      outcome.node_name = former_names.at(outcome.manifest.id);
    } else if (outcome.is_missing) {
      comparison.notice.missing_ids.push_back(outcome.manifest.id);
    }
  }
  return comparison;
}

FileNotice OutcomeReconciler::compare_missing_files(const std::string& node_name,
                                                    const OutcomeList& list) const {
  FileNotice notice;
  for (const TransferId& id : list.missing_ids) {
    const std::optional<TransferStatus> status = catalog_.read_status(id);
    if (status && !status->path.empty() && !status->is_missing)
      (status->state == TransferState::kRecovered ? notice.recovered_ids : notice.restored_ids).push_back(id);
    if (status && get_reported_state(*status) == TransferState::kAbandoned)
      notice.abandoned_ids.push_back(id);
  }
  const CatalogQuery query{
      .node_name = node_name, .states = {TransferState::kRecovered}, .limit = kMaximumListedMissingIds};
  for (const TransferStatus& file : catalog_.list_statuses(query).statuses)
    notice.recovered_ids.push_back(file.id);
  if (catalog_.get_missing_count() == 0) return notice;
  // An earlier notice may have been lost.
  for (const TransferStatus& file : catalog_.list_missing_files(kMaximumListedMissingIds, node_name)) {
    if (std::ranges::count(list.missing_ids, file.id) == 0) notice.missing_ids.push_back(file.id);
  }
  return notice;
}

void OutcomeReconciler::handle_comparison(NodeId node, const OutcomeList& list,
                                          const Comparison& comparison) {
  if (comparison.unknown_ids.empty()) return advance_cursor(node, list, comparison.notice);
  if (list.statuses.empty()) return send_query(node, /*are_statuses_requested=*/true);
  const auto is_lost_file = [&](const PublicationOutcome& outcome) {
    return outcome.node_name == context_.get_name(node) && outcome.state != TransferState::kAbandoned;
  };
  if (!monitor_.is_rollback_reported() && std::ranges::any_of(comparison.restatements, is_lost_file))
    monitor_.report_rollback(
        fmt::format("{} knows of publications that its log lacks", context_.get_name(node)));
  nodes_[node].is_comparing = true;
  publisher_.restate_outcomes(node, comparison.restatements, [this, node, list, notice = comparison.notice] {
    nodes_[node].is_comparing = false;
    advance_cursor(node, list, notice);
  });
}

void OutcomeReconciler::advance_cursor(NodeId node, const OutcomeList& list, const FileNotice& notice) {
  if (notice != FileNotice()) router_.send_message(node, notice);
  if (!notice.missing_ids.empty()) {
    // A station that has released such a push would refuse the copy that the node may still hold.
    for (const NodeId station : context_.cluster.list_nodes(Role::kStation))
      router_.send_message(station, FileNotice{notice.missing_ids});
  }
  NodeState& state = nodes_[node];
  if (std::exchange(state.progress.cursor, list.cursor) != list.cursor)
    put_node_record(context_.store, format_progress_record(context_.get_name(node)), state.progress);
  if (!list.is_at_end) return send_query(node, /*are_statuses_requested=*/false);
  const bool has_missing_files = !list.missing_ids.empty() || !notice.missing_ids.empty();
  state.next_query_time =
      context_.loop.get_time() + (has_missing_files ? kMissingFileQueryInterval : kQueryInterval);
}

}  // namespace obt
